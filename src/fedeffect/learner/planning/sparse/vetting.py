"""Finds the groups of sites whose sums would spoil the sparse models.

Each total has noise on every column, so groups are opened apart only in the first step, and in a round that
is asked again because its total was impossible.
"""

from collections.abc import Sequence

import numpy as np

from fedeffect.exact import linalg
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.learner.planning.trust import median
from fedeffect.messages.learner.regressions import TREATMENT
from fedeffect.messages.learner.sparse.request import SHARE_UNIT, Request
from fedeffect.messages.sums import Total

_BEYOND_NOISE = 6.0
_MOST_ODD = 0.02  # of the columns. A site that missed the tally may have a few in far more patients
_LEAST_GROUPS = 3
_OPPOSED = -5.0
"""A z-score that takes the columns as independent. They are not, so it stands for about half as much."""


def is_impossible(request: Request, group: Total, tallied_rows: float) -> bool:
    """Whether no patients could give these sums."""
    rows = float(total(group.patients))
    name = {"count": "cells", "tally": "patients", "step": "gradient"}[request.stage]
    sums = group.sums[name]
    if request.stage == "step":
        excess = np.abs(sums) - request.shares * SHARE_UNIT * max(rows, tallied_rows)
    else:
        excess = np.maximum(-sums, sums - 2 * rows)
    is_odd = excess > 1 + _BEYOND_NOISE * np.sqrt(group.variances[name])
    return bool(np.count_nonzero(is_odd) > _MOST_ODD * is_odd.size)


def opposed(groups: Sequence[Total], spread: Floats) -> list[Total]:
    """In the first step, those where the codes favour the other arm than at most, as if arms were swapped.

    A large one would cancel the others' gradient, and leave them all unadjusted.
    """
    rows = floats([total(group.patients) for group in groups])
    gradients = [group.sums["gradient"][TREATMENT] - group.sums["change"][TREATMENT] for group in groups]
    noise = floats([group.variances["gradient"][TREATMENT] for group in groups])
    scores = floats(gradients) / np.sqrt(rows[:, None] * spread / 4 + 2 * noise)
    kept = list(range(len(groups)))
    found = []
    while len(kept) >= _LEAST_GROUPS:
        agreements = [_agreement(scores[at], scores[[each for each in kept if each != at]]) for at in kept]
        worst = int(np.argmin(agreements))
        if agreements[worst] > _OPPOSED:
            break
        found.append(groups[kept.pop(worst)])
    return found


def _agreement(own: Floats, others: Floats) -> float:
    """The median z-score of the products of one group's scores with each other group's."""
    lengths = np.sqrt(total(others * others) * linalg.dot(own, own)) + 1e-300
    return float(median(linalg.matvec(others, own) / lengths) * np.sqrt(len(own)))
