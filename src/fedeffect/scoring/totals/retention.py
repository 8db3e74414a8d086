"""Which weights for censoring each of a plan's outcomes gets. Outcomes share them wherever they can."""

from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np

from fedeffect.cohort.rows import Alike, Block
from fedeffect.exact.fused import fused
from fedeffect.exact.maths import Floats, floats
from fedeffect.learner.interface import in_own_arm
from fedeffect.messages.score.plan import MOST_WEIGHT, Heaviest, Measure, ScorePlan
from fedeffect.scoring.totals.censoring import Censoring
from fedeffect.scoring.totals.intervals import Uncensored
from fedeffect.scoring.totals.loss import steepened
from fedeffect.scoring.totals.measures import WIDTHS
from fedeffect.scoring.totals.weighted import Retention
from fedeffect.study.conditions import Mask


@dataclass(frozen=True)
class Weighting:
    """Its arrays are (intervals, arms)."""

    end: Alike
    """The outcomes whose model of censoring it takes, or none for the main outcome's."""
    steepness: Floats
    factor: Floats
    uncensored: Uncensored

    @classmethod
    def of(cls, measure: Measure, censoring: Censoring, end: Alike = ()) -> "Weighting":
        evening = np.ones((2, len(WIDTHS))) if measure.plan.is_own else censoring.evening(measure)
        room = measure.if_even.clip_bound[:, None] / measure.plan.rows_each / evening
        by_arm = floats([loss.balanced(each) for loss, each in zip(censoring.arms, room, strict=True)])
        steepness, scale = by_arm.transpose(1, 2, 0)
        return cls(end, steepness, scale * evening.T, censoring.uncensored(evening))

    def retention(self, block: Block, needed: Floats | None) -> Retention:
        if needed is None:
            return Retention.of(np.ones((len(self.factor), len(block.first))))
        by_arm = self.steepness.T[..., None], self.factor.T[..., None]
        return Retention.of(_retained(block.treated, needed, *by_arm), self.uncensored)


@fused
def _retained(treated: Mask, needed: Floats, steepness: Floats, factor: Floats) -> Floats:
    return np.minimum(steepened(needed, in_own_arm(treated, steepness)), MOST_WEIGHT) * in_own_arm(
        treated, factor
    )


def weightings(plan: ScorePlan, ends: Mapping[Alike, Censoring]) -> dict[Alike, Weighting]:
    """By the further outcomes that get each, in place of the main one's. In `ends`, the empty key is its."""
    main = Weighting.of(plan.headline, ends[()])
    end_of = {place: end for end in ends for place in end}
    groups: dict[tuple[Alike, float, Heaviest], list[Measure]] = {}
    for measure in plan.measures():
        if measure.outcome and measure.has_hazards:
            key = end_of.get(measure.outcome - 1, ()), measure.outcome_plan.further_loss, measure.heaviest
            groups.setdefault(key, []).append(measure)
    found: dict[Alike, Weighting] = {}
    for (end, further_loss, _), measures in groups.items():
        weighting = Weighting.of(measures[0], ends[end], end)
        if end or further_loss or not np.array_equal(weighting.steepness, main.steepness):
            found[tuple(measure.outcome - 1 for measure in measures)] = weighting
    return found
