"""Row by row, estimates of the bias that the fitted models leave in the doubly robust score.

That bias is the product of the propensity's error and the outcome model's. Neither can be seen, but the
same product can be taken for any part of the models that was fitted: it is the bias which that part removed.
What a search misses lies just beyond the faintest terms that it found, so their part predicts it. A search of
few rows finds too little to judge by, so a share of all that is nonlinear is added. It falls as rows grow.
The shares are calibrated on simulated networks. They give an allowance, not a bound.
"""

from dataclasses import dataclass

import numpy as np

from fedeffect.estimation.nuisance.basis import SPARSE
from fedeffect.estimation.nuisance.design import Design
from fedeffect.estimation.nuisance.likelihood import Index
from fedeffect.estimation.nuisance.selection import project
from fedeffect.exact.maths import Floats, exp, log

BIAS_TERMS = 2

# The parts: learned terms whose Wald statistic was under 64, those under 256, and all that is nonlinear.
_WORTH_BELOW = (7, 9, 256)
_SHARES, _POWERS = np.array([2.0, 0.7, 1.0]), np.array([0.12, 0.12, 1.2])
_BLIND_ROWS, _SPARSE_ROWS = 4000, 18_000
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


def parts_of(design: Design, used: Index, coefficients: Floats, curvature: Floats) -> Floats:
    """(PARTS, terms): coefficients for one model's `Predictions.parts`, averaged over the arms."""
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
