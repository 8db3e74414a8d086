"""From the sites' `BiasEvidence`, how much bias their models may have left. It moves no estimate.

The multiples were fitted to simulated networks: journal/bugs/small-study-ward-rule.md.
"""

import math
from collections.abc import Iterator, Sequence

import numpy as np

from ...combining.estimate.unadjusted_flags import unadjusted_allowance
from ...combining.sums.types import SiteSums
from ...exact.linalg import dot, matvec
from ...exact.maths import Floats, log, total
from ...messages.nuisance.design import DesignHeader
from ...messages.request import ScoreRequest
from ...messages.score.bias_evidence import (
    LEAST_REACH,
    MOST_PROBE_ROWS,
    PROBE_FEATURES,
    SAMPLE_ROWS,
    SIZES,
    USUAL_REACH,
    outweighed_below,
)
from ...messages.score.moments import pooled

_LEARNED, _FIXED, _MEASURED = 1.5, 0.8, 5.0
"""Multiples of the bias that faint learned terms imply, that fixed ones do, and that the probes see."""
_FIXED_ALONE = 2.5  # where no site has the rows to search, and so few can send the sums of a rule either
_MISFIT_DOUBT, CHANCE, _CHANCE_IN_TRIAL = 0.65, 1.5, 2.5
"""The allowance, in standard errors, for each unit of the residual test's z score, after the second has been
taken from that score in quadrature. The third is taken where nothing else suggests any confounding."""
_UNSEEN, _MOST_UNSEEN = 14.0, 5.0
"""The chi-square of the confounding that a search may miss, for each unit of the covariates' log number; and
the most standard errors allowed for it."""
_TUNED_ROWS = 450
"""At each site, in the networks that set _MISFIT_DOUBT. A bias shows in the test as the root of this size."""


def bias_allowance(request: ScoreRequest, sites: Sequence[SiteSums]) -> float:
    """For every site alike, since they share their models. The kinds of evidence add in quadrature."""
    header, rows = DesignHeader.of(request.message), np.array([site.rows for site in sites])
    signs, error = np.array([s.bias for s in sites]).T, pooled([s.everyone for s in sites]).standard_error
    learned, fixed, least, _ = matvec(signs[:SIZES], rows / total(rows)).tolist()
    reach = max(header.reach, LEAST_REACH)
    doubts = [
        _LEARNED * learned * math.sqrt(math.sqrt(max(USUAL_REACH / reach, 1.0))),
        (_FIXED_ALONE if header.plan.learned and not header.reach else _FIXED) * fixed,
        least,
        error * max(_missed(header, rows, signs)),
        unadjusted_allowance(request, sites),
    ]
    if signs[SIZES - 1].any():
        doubts.append(_MEASURED * probed(sites, rows, signs[SIZES - 1])[0])
    return math.sqrt(dot(doubts, doubts))


def _missed(header: DesignHeader, rows: Floats, signs: Floats) -> Iterator[float]:
    """In the network's standard errors, the bias that the search may have missed: at all sites, and then at
    ever smaller ones alone.

    Small sites may share confounding that large ones lack, so they are judged as a study of their own. With a
    share p of the rows, one of their standard errors moves the estimate by the root of p of the network's.
    """
    whole, reach = float(total(rows)), header.reach
    while rows.any():
        held, tested = float(total(rows)), float(dot(rows, signs[SIZES] != 0))
        confounded = float(dot(signs[:SIZES].any(axis=0), rows / held))
        shown = unfound(rows, signs[SIZES:], CHANCE if confounded > 0.5 else _CHANCE_IN_TRIAL)
        if held < whole:
            shown *= math.sqrt(max(_TUNED_ROWS * held / float(dot(rows, rows)), 1.0))
        faint = confounded * _unseen(header, max(reach, LEAST_REACH), held)
        yield math.sqrt((tested * shown * shown + held * faint * faint) / whole)
        is_small = rows < outweighed_below(rows.max())
        rows, signs = rows[is_small], signs[:, is_small]
        reach = math.isqrt(int(total(rows) * rows.max(initial=0))) if rows.any() else 0


def _unseen(header: DesignHeader, reach: int, rows: float) -> float:
    """In standard errors, the bias of terms too faint for the search, which leave no evidence at all.

    A term of chi-square c in both models, on n rows, is a bias of c / n of the score's spread. The c that a
    search needs grows with the log of its candidates. A study that asked for no search is taken at its word.
    """
    needed = _UNSEEN * float(log(1 + len(header.plan.problem.covariates)))
    return min(needed * math.sqrt(rows) / reach, _MOST_UNSEEN) * bool(header.plan.learned)


def unfound(rows: Floats, tests: Floats, chance: float) -> float:
    """The allowance for the confounding that the sites' residuals still show, in standard errors."""
    misfits, noises = tests
    if not (tested := np.minimum(rows, SAMPLE_ROWS) * (misfits != 0)).any():
        return 0.0
    weights = tested / (1 + np.maximum(noises, 0.0))
    misfit = float(dot(weights, misfits)) / math.sqrt(dot(weights, tested))
    blur = math.sqrt(dot(tested, tested) / dot(weights, tested))  # with noise, a bias shows this much less
    return _MISFIT_DOUBT * math.sqrt(max(misfit * misfit - chance * chance, 0.0)) * blur


def probed(sites: Sequence[SiteSums], rows: Floats, measured: Floats) -> tuple[float, float]:
    """The probes' precision-weighted mean, shrunk to zero as far as chance explains it, and its error."""
    read, spread = np.minimum(rows, MOST_PROBE_ROWS), rows * [site.everyone.variance for site in sites]
    measures, variances = measured[measured != 0], (PROBE_FEATURES * spread / read / read)[measured != 0]
    shares = 1 / variances / total(1 / variances)
    mean = float(dot(shares, measures))
    variance = float(max(dot(shares * shares, variances), total(np.square(shares * (measures - mean)))))
    return mean * max(1 - variance / max(mean * mean, 1e-300), 0.0), math.sqrt(variance)
