"""Row by row, estimates of the bias that the fitted models leave in the doubly robust score.

That bias is the product of the propensity's error and the outcome model's. Neither can be seen, but the
same product can be taken for any part of the models that was fitted: it is the bias which that part removed.
What a search misses lies just beyond the faintest terms that it found, so their part predicts it. A search of
few rows finds too little to judge by, so a share of all that is nonlinear is added. It falls as rows grow.
The shares are calibrated on simulated networks. They give an allowance, not a bound.
"""

import math
from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from fedeffect.estimation.nuisance.basis import SPARSE
from fedeffect.estimation.nuisance.design import Design
from fedeffect.estimation.nuisance.likelihood import Index
from fedeffect.estimation.nuisance.newton import Fit
from fedeffect.estimation.nuisance.plan import search_rows
from fedeffect.estimation.nuisance.selection import project
from fedeffect.estimation.nuisance.terms import directions_of
from fedeffect.exact.linalg import dot, matvec
from fedeffect.exact.maths import Floats, exp, log

BIAS_TERMS = 2

# The parts: learned terms whose Wald statistic was under 64, those under 256, and all that is nonlinear.
_WORTH_BELOW = (7, 9, 256)
_SHARES, _POWERS = np.array([2.0, 0.7, 1.0]), np.array([0.12, 0.12, 1.2])
_BLIND_ROWS, _SPARSE_ROWS = 4000, 18_000
_STRAINED_ONSET, _USUAL_ONSET, _CROWD_RAMP, _MANY_DIRECTIONS = 50.0, 250.0, 100.0, 7.5
_CROWD_ROWS, _CROWD_POWER = 20_000, 0.42
_NOISE, _NOISE_PER_TERM = 300, 20  # over the study's rows, what chance adds to the logit's variance
PARTS = len(_WORTH_BELOW)


@dataclass(frozen=True)
class Predictions:
    """By model: its mean for each row, or (2, rows) for control and treated if it is by arm.

    For a model that guides the map, `slopes` is the derivative of those means in the linear predictor, and
    `parts` is (PARTS, rows): what the predictor would lose if each part were dropped and the rest refitted.
    Each is scaled by the root of its share.
    """

    means: dict[str, Floats]
    slopes: dict[str, Floats]
    parts: dict[str, Floats]


def shares(reach: int) -> Floats:
    """What a search of so many rows may leave, as a share of the bias that each part removed."""
    return _SHARES * exp(_POWERS * log(_BLIND_ROWS / max(reach, _BLIND_ROWS)))


def parts_of(design: Design, fit: Fit, guides: Sequence[int], rows: int) -> Floats:
    """(guides, PARTS, terms): coefficients for `Predictions.parts`, from a fit to so many rows.

    The first guide is the treatment, and the second the outcome.
    """
    parts = np.array([_parts(design, design.used[m], fit.coefficients[m], fit.curvature[m]) for m in guides])
    if len(guides) > 1:
        parts[:, :-1] *= math.sqrt(_crowding(design, fit, guides, parts[:2, 0], rows))
        parts[0] *= _confounded(design, fit, guides[0])
    return parts


def _crowding(design: Design, fit: Fit, guides: Sequence[int], faintest: Floats, rows: int) -> float:
    """How much more than usual lies beyond the faint terms.

    Their bias, as a chi-square at the search's rows, says how crowded the threshold was. A few terms there
    are the end of a list. A crowd is the edge of a shape that these terms can only nibble at. Small searches
    are always crowded, and their shares already allow for it.
    """
    curvature, (first, second) = fit.curvature[guides[0]], faintest[:, design.used[guides[0]]]
    weights = [fit.curvature[m][0, 0] / fit.dispersion[m] for m in guides[:2]]
    product = abs(float(dot(first, matvec(curvature, second)))) / max(curvature[0, 0], 1e-9)
    crowd = product * math.sqrt(weights[0] * weights[1]) * design.reach / max(rows, 1)
    most = float(exp(_CROWD_POWER * log(max(design.reach / _CROWD_ROWS, 1.0))))
    onset = _STRAINED_ONSET if _strained(design) else _USUAL_ONSET
    return 1 + (most - 1) * min(max((crowd - onset) / _CROWD_RAMP, 0.0), 1.0)


def _strained(design: Design) -> bool:
    """Whether the search needed most of its directions or its second layer, where it is least thorough."""
    sites = design.reach / search_rows(design.plan.problem)
    directions = directions_of(
        term for term, worth in zip(design.learned, design.worth, strict=True) if worth
    )
    strong = (
        term for term, worth in zip(design.learned, design.worth, strict=True) if worth >= _WORTH_BELOW[1]
    )
    deep = any(source[-1][0] > design.columns.treatment for source in directions_of(strong))
    return deep or len(directions) >= _MANY_DIRECTIONS * max(sites * sites, 1.0)


def _confounded(design: Design, fit: Fit, treatment: int) -> float:
    """0 if the propensity varies no more than noise would make it, as in a trial; 1 from twice that."""
    coefficients, curvature = fit.coefficients[treatment, design.used[treatment]], fit.curvature[treatment]
    moments = matvec(curvature, coefficients) / max(curvature[0, 0], 1e-9)
    variance = float(dot(moments, coefficients) - moments[0] * moments[0])
    return min(
        max(variance * design.plan.rows / (_NOISE + _NOISE_PER_TERM * len(design.learned)) - 1, 0.0), 1.0
    )


def _parts(design: Design, used: Index, coefficients: Floats, curvature: Floats) -> Floats:
    """One model's, averaged over the arms."""
    worth = dict(zip(design.learned, design.worth.tolist(), strict=True))
    worth |= dict.fromkeys(design.ladders, _WORTH_BELOW[-2])
    plain = [tuple(atom for atom in design.terms[at] if atom != design.columns.arm) for at in used]
    levels = np.array([worth.get(term, _WORTH_BELOW[-1]) for term in plain])
    parts, penalty = np.zeros((PARTS, len(design.terms))), np.ones(len(used))
    for part, below in zip(parts, _WORTH_BELOW, strict=True):
        part[used] = coefficients[used] - project(curvature, coefficients[used], levels >= below, penalty)
    parts *= np.sqrt(shares(design.reach))[:, None]
    if (flags := design.prior.group[used] == SPARSE).any():  # too many to fit without shrinking them
        theirs = coefficients[used] - project(curvature, coefficients[used], ~flags, penalty)
        parts[-1, used] += theirs * np.sqrt(min(_SPARSE_ROWS / max(design.plan.rows, 1), 1.0))
    return parts * [design.columns.arm not in term for term in design.terms]


def bias_terms(predictions: Predictions, treatment: str, outcome: str) -> Floats:
    """(BIAS_TERMS, rows). An average score's allowance is the sum of these terms' absolute averages.

    To first order, errors a and b in the two linear predictors bias the score by a b ((1 - e) m1' + e m0').
    """
    propensity, (control, treated) = predictions.means[treatment], predictions.slopes[outcome]
    weight = (1 - propensity) * treated + propensity * control
    faintest, faint, curved = predictions.parts[treatment] * predictions.parts[outcome] * weight
    return np.array([faintest + faint, curved])
