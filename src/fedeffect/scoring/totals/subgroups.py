"""The covariance of two subgroups' effects, which comes from the patients who are in both."""

from collections.abc import Sequence
from functools import cache
from itertools import combinations

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.rows import Block
from fedeffect.exact import whole
from fedeffect.exact.maths import Floats, floats
from fedeffect.exact.row_sums import Whole
from fedeffect.messages.score.plan import ScorePlan
from fedeffect.scoring.totals.measures import Modelled
from fedeffect.scoring.totals.weighted import WeightedRows

_LARGEST = 64.0  # usual patients at a bound


def _gain(plan: ScorePlan) -> float:
    """What brings an error to 13 bits. One that is cut makes the covariance err low."""
    furthest = max(float(measure.clip_bound.max()) for measure in plan.subgroups())
    usual = float(plan.headline.usual_weight.max()) * plan.outcomes[0].reach
    return whole.GRAM_LIMIT / min(furthest, _LARGEST * usual)


def shared_sums(plan: ScorePlan, block: Block, scored: Sequence[tuple[WeightedRows, Modelled]]) -> Whole:
    """The rows come as each subgroup's models score them."""
    gain = _gain(plan)
    furthest = floats([[measure.clip_bound.max()] for measure in plan.subgroups()])
    most = np.minimum(furthest * gain, whole.GRAM_LIMIT).astype(np.int16)
    everyone = scored[0][0]
    signed_gain = everyone.of_own_arm(floats([-gain, gain]))

    @cache
    def steps_of(first: int) -> NDArray[np.int16]:
        rows, outcome = scored[first]
        errors = rows.weights * outcome.recorded * outcome.residual * signed_gain
        return np.rint(errors.clip(-whole.GRAM_LIMIT, whole.GRAM_LIMIT)).astype(np.int16)

    outcomes = [id(outcome) for _, outcome in scored]  # most subgroups share theirs
    steps = np.array([steps_of(outcomes.index(each)) for each in outcomes])
    by_subgroup = everyone.by_patient(block.subgroups * steps).clip(-most, most)
    return whole.gram(by_subgroup.astype(np.int16, copy=False))[np.triu_indices(len(most), 1)]


def shared_parts(plan: ScorePlan, sums: Whole) -> dict[str, Floats]:
    names = (f"shared {first.name} {second.name}" for first, second in combinations(plan.subgroups(), 2))
    return dict(zip(names, sums / np.square(_gain(plan)), strict=True))
