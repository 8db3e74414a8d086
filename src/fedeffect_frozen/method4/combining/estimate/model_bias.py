"""From the sites' `BiasEvidence`, the bias to take out of each site's scores, and an allowance for its error.

Only stored estimates of older methods take any out. Their constants were fitted to simulated networks:
journal/sharp-intervals.md and journal/small-studies.md.
"""

import math
from collections.abc import Sequence

import numpy as np

from ...combining.estimate.bias_allowance import CHANCE, bias_allowance, probed, unfound
from ...combining.sums.types import SiteSums
from ...exact.linalg import dot, matvec
from ...exact.maths import Floats, total
from ...messages.methods import BIAS_ONLY_WIDENS, SIGNED_BIAS
from ...messages.nuisance.design import DesignHeader
from ...messages.request import ScoreRequest
from ...messages.score.bias_evidence import (
    LEAST_REACH,
    SIZES,
    USUAL_REACH,
)
from ...messages.score.moments import pooled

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
_LEAST_SURE_REACH, HIDDEN = 10_000, 3.0
"""A search with fewer effective rows than the first may leave the second, in standard errors of bias, with no
sign of it."""
_REMOVED, _ALLOWED = 3.0, 2.6
"""Multiples of the probes' measure that are taken out and allowed for. The true bias runs from about half of
that measure to twenty times it, so half of what the learned terms imply is taken out too."""


def model_bias(request: ScoreRequest, sites: Sequence[SiteSums]) -> Floats:
    """(site, 2): the bias to take out, and a signed allowance for what is left."""
    if BIAS_ONLY_WIDENS.applies(request.method):
        return np.full((len(sites), 2), [0.0, bias_allowance(request, sites)])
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
    mean, missed = float(means[largest]), error * unfound(rows, signs[SIZES:], CHANCE)
    further = math.copysign(math.sqrt(mean * mean + missed * missed) - abs(mean), mean)
    return np.column_stack([sure * learned + _FIXED_SHARE * alone * fixed, doubts[largest] + further])


def may_hide_bias(request: ScoreRequest, sites: Sequence[SiteSums]) -> bool:
    """Whether a confounded study was too small for its search, and its method does not allow for that."""
    if not SIGNED_BIAS.applies(request.method) or BIAS_ONLY_WIDENS.applies(request.method):
        return False
    header, confounded = (
        DesignHeader.of(request.message),
        [site.rows for site in sites if any(site.bias[:SIZES])],
    )
    is_small = header.reach < _LEAST_SURE_REACH and header.plan.learned > 0
    return is_small and 2 * sum(confounded) > sum(site.rows for site in sites)


def _from_probes(
    sites: Sequence[SiteSums], rows: Floats, measured: Floats, terms: list[Floats]
) -> list[float]:
    """The bias and its allowance, for every site alike.

    They share their models, so their probes are pooled.
    """
    (seen, error), has_probe = probed(sites, rows, measured), measured != 0
    learned, least = matvec(terms, rows * has_probe / total(rows * has_probe)).tolist()
    doubt = [_ALLOWED * seen, _REMOVED * error, learned, least]
    return [_REMOVED * seen + learned / 2, math.sqrt(dot(doubt, doubt))]
