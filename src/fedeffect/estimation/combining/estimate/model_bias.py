"""From the sites' `BiasEvidence`, the bias to take out of each site's scores, and an allowance for its error.

The constants were fitted to simulated networks: journal/sharp-intervals.md and journal/small-studies.md.
"""

import math
from collections.abc import Sequence

import numpy as np

from fedeffect.estimation.combining.sums.types import SiteSums
from fedeffect.estimation.messages.methods import BIAS_ONLY_WIDENS, SIGNED_BIAS
from fedeffect.estimation.messages.nuisance.design import DesignHeader
from fedeffect.estimation.messages.request import ScoreRequest
from fedeffect.estimation.messages.score.bias_evidence import (
    LEAST_REACH,
    MOST_PROBE_ROWS,
    PROBE_FEATURES,
    SAMPLE_ROWS,
    SIZES,
    USUAL_REACH,
)
from fedeffect.estimation.messages.score.moments import pooled
from fedeffect.exact.linalg import dot, matvec
from fedeffect.exact.maths import Floats, total

_SLIGHT = 0.5
"""The bias that the learned terms imply is allowed for in full, but taken out only in part: half of it at
this many standard errors, and more if it is larger. A search of the usual size finds a few faint terms even
where it leaves no bias."""
_FIXED_SHARE, _FIXED_DOUBT, _HINT_DOUBT = 0.8, 1.7, 0.6
"""Multiples of the bias that the fixed terms imply. The first is taken out and the second allowed for if a
search of the usual size learned no terms. With many learned terms, or a small search, none is taken out and
the third is allowed for."""
_FEW_TERMS = 6
"""The number of learned terms that is half way between those two cases."""
_MISFIT_DOUBT, _CHANCE = 0.65, 1.5
"""The allowance, in standard errors, for each unit of the residual test's z score, after the second has been
taken from that score in quadrature."""
_LEAST_SURE_REACH, HIDDEN = 10_000, 3.0
"""A search with fewer effective rows than the first may leave the second, in standard errors of bias, with no
sign of it."""
_REMOVED, _ALLOWED = 3.0, 2.6
"""Multiples of the probes' measure that are taken out and allowed for. The true bias runs from about half of
that measure to twenty times it, so half of what the learned terms imply is taken out too."""


def model_bias(request: ScoreRequest, sites: Sequence[SiteSums]) -> Floats:
    """(site, 2): the bias to take out, and a signed allowance for what is left."""
    found = _expected_bias(request, sites)
    if not BIAS_ONLY_WIDENS.applies(request.method):
        return found
    rows = np.array([site.rows for site in sites])
    bias, doubt = matvec(found.T, rows / total(rows)).tolist()
    return np.full((len(sites), 2), [0.0, max(abs(bias), abs(doubt))])


def _expected_bias(request: ScoreRequest, sites: Sequence[SiteSums]) -> Floats:
    rows, signs = np.array([site.rows for site in sites]), np.array([site.bias for site in sites]).T
    learned, fixed, least, measured = signs[:SIZES]
    if measured.any():
        return np.full((len(sites), 2), _from_probes(sites, rows, measured, [learned, least]))
    reach = max(DesignHeader.of(request.message).reach, LEAST_REACH)
    found = int(np.count_nonzero(request.message.arrays["nuisance.worth"]))
    size = min(reach / USUAL_REACH, 1.0)
    alone, learned = size / (1 + found / _FEW_TERMS), learned / math.sqrt(size)
    doubts = [learned, (_HINT_DOUBT + (_FIXED_DOUBT - _HINT_DOUBT) * alone) * fixed, least]
    means = matvec(doubts, rows / total(rows))
    largest, error = np.argmax(np.abs(means)), pooled([site.everyone for site in sites]).standard_error
    slight = _SLIGHT * size * error
    sure = means[0] * means[0] / (means[0] * means[0] + slight * slight + 1e-300)
    # Every site has the same part of the misfit's allowance, which adds to the network's in quadrature.
    mean, unfound = float(means[largest]), error * _unfound(rows, *signs[SIZES:])
    further = math.copysign(math.sqrt(mean * mean + unfound * unfound) - abs(mean), mean)
    return np.column_stack([sure * learned + _FIXED_SHARE * alone * fixed, doubts[largest] + further])


def may_hide_bias(request: ScoreRequest, sites: Sequence[SiteSums]) -> bool:
    """Whether the treatment is confounded, and the study was too small for the search that it wanted."""
    if not SIGNED_BIAS.applies(request.method):
        return False
    header, confounded = (
        DesignHeader.of(request.message),
        [site.rows for site in sites if any(site.bias[:SIZES])],
    )
    is_small = header.reach < _LEAST_SURE_REACH and header.plan.learned > 0
    return is_small and 2 * sum(confounded) > sum(site.rows for site in sites)


def _unfound(rows: Floats, misfits: Floats, noises: Floats) -> float:
    """The allowance for the confounding that the sites' residuals still show, in standard errors."""
    if not (tested := np.minimum(rows, SAMPLE_ROWS) * (misfits != 0)).any():
        return 0.0
    weights = tested / (1 + np.maximum(noises, 0.0))
    misfit = float(dot(weights, misfits)) / math.sqrt(dot(weights, tested))
    blur = math.sqrt(dot(tested, tested) / dot(weights, tested))  # with noise, a bias shows this much less
    return _MISFIT_DOUBT * math.sqrt(max(misfit * misfit - _CHANCE * _CHANCE, 0.0)) * blur


def _from_probes(
    sites: Sequence[SiteSums], rows: Floats, measured: Floats, terms: list[Floats]
) -> list[float]:
    """The bias and its allowance, for every site alike.

    They share their models, so their probes are pooled.
    """
    probed = measured != 0
    read, variance = np.minimum(rows, MOST_PROBE_ROWS), rows * [site.everyone.variance for site in sites]
    seen, error = _pooled(measured[probed], (PROBE_FEATURES * variance / read / read)[probed])
    learned, least = matvec(terms, rows * probed / total(rows * probed)).tolist()
    doubt = [_ALLOWED * seen, _REMOVED * error, learned, least]
    return [_REMOVED * seen + learned / 2, math.sqrt(dot(doubt, doubt))]


def _pooled(measures: Floats, variances: Floats) -> tuple[float, float]:
    """The precision-weighted mean, shrunk to zero as far as chance explains it, and its standard error."""
    shares = 1 / variances / total(1 / variances)
    mean = float(dot(shares, measures))
    variance = float(max(dot(shares * shares, variances), total(np.square(shares * (measures - mean)))))
    return mean * max(1 - variance / max(mean * mean, 1e-300), 0.0), math.sqrt(variance)
