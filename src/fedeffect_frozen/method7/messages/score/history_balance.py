"""The Score round's sums for the balance of the history's flags, before weighting and after.

Each is one contrast of the arms, and not a sum for each, which halves the size. The last entry is for a flag
that everyone has, which tells how far the arms' totals are from equal.

A flag that most patients have is summed over those who lack it. A sum's noise grows with the patients in it,
so every flag's noise is then about the same share of its standard deviation.
"""

import numpy as np

from ...exact.maths import Floats, floats
from ...messages.learner.sparse.columns import graded_noise
from ...messages.learner.sparse.model import SparseModel
from ...messages.learner.sparse.request import SHARE_UNIT
from ...messages.score.plan import ScorePlan
from ...messages.sums import Part
from ...study.conditions import Mask

NAME = "history balance"
_USUAL_DISTANCE = 0.5
"""It leaves room for a patient with five times the usual weight, whom balance depends on."""
_ROOM_TO_GROW, _LEAST_ROOM = 8, 2**21  # times the planned rows, and rows
_STEPS_IN_NOISE = 4  # bits
_LEAST_LACKING = 0.01  # a noisy share near 1 would give a flag no spread


def is_negated(shares: Floats) -> Mask:
    return shares > 0.5


def summed_shares(shares: Floats) -> Floats:
    """The share of the patients who are in each flag's sum."""
    return np.where(is_negated(shares), np.maximum(1 - shares, _LEAST_LACKING), shares)


def flag_noise(model: SparseModel) -> Floats:
    """In usual patients."""
    return graded_noise(_shares(model), _USUAL_DISTANCE)


def _shares(model: SparseModel) -> Floats:
    return np.append(summed_shares(floats(model.shares) * SHARE_UNIT), 1.0)


def arm_scales(plan: ScorePlan) -> Floats:
    """(2, arms): what a row adds before weighting, and for each unit of its weight.

    Either way a usual patient adds about 1, and the arms add as much as each other.
    """
    rows = np.maximum(floats([plan.eligible, plan.populations[0].rows]), 1.0)
    before, after = floats([-1.0, 1.0]) * np.sqrt(rows[:, ::-1] / rows) / plan.rows_hidden
    return np.array([before, after / plan.headline.usual_weight])


def balance_part(model: SparseModel, plan: ScorePlan) -> Part:
    """It has the bits for a contrast of all of a flag's patients, in a cohort far larger than was planned."""
    noise, rows = flag_noise(model), max(_ROOM_TO_GROW * sum(plan.eligible), _LEAST_ROOM)
    unit = np.ldexp(1.0, np.frexp(noise)[1] - _STEPS_IN_NOISE)
    return Part(NAME, (2, len(noise)), unit, np.array([noise, noise]), wraps=True).within(
        rows * _shares(model)
    )
