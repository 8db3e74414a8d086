"""How finely each weighted sum is rounded. A count needs only `ONE`, but a weight may be of any size."""

from dataclasses import dataclass
from functools import lru_cache

import numpy as np

from fedeffect.exact.maths import Floats, floats
from fedeffect.exact.row_sums import FULL, ONE, steps_within
from fedeffect.messages.score.plan import CLIP_FACTOR, Measure, ScorePlan


@dataclass(frozen=True)
class Steps:
    """The whole steps in one unit of a measure's sums. Each follows the most that a patient can add to it."""

    weighted: Floats
    """For each arm's sums over its own patients' weights."""
    scored: Floats
    """For each arm's sums of scores, to which the other arm's patients add too."""
    members: float
    evidence: float

    @staticmethod
    @lru_cache(maxsize=2048)
    def of(measure: Measure) -> "Steps":
        predicted = measure.most_members * max(measure.outcome_plan.reach, 1.0)
        return Steps(
            steps_within(measure.most_weight),
            steps_within(predicted + measure.score_bound),
            float(steps_within(measure.most_members)),
            float(steps_within(CLIP_FACTOR * measure.evidence_noise)),
        )

    def of_ratio(self, kind: str) -> Floats:
        """For each of the `ratio_terms`."""
        if kind == "means":
            return floats([self.members, self.members, *self.scored, *self.weighted])
        if kind == "effects":
            return np.repeat([self.members, self.scored.min(), self.members], 2)
        return np.tile(self.weighted, 3)

    def of_kind(self, kind: str) -> Floats:
        """For the other parts, whose last axis runs over the arms."""
        if kind in ("evidence", "adjusted"):
            return floats(self.evidence)
        if kind in ("imbalance", "unseen", "uncarried"):
            return self.scored
        return np.square(self.weighted) / FULL if kind == "late" else floats(ONE)


def steps_of(plan: ScorePlan, part: str) -> Floats:
    """A part's name is its kind, and then its measure's name unless that is the headline."""
    kind, *words = part.split()
    return Steps.of(_by_name(plan).get(words[0] if words else "", plan.headline)).of_kind(kind)


@lru_cache(maxsize=16)
def _by_name(plan: ScorePlan) -> dict[str, Measure]:
    return {each.name: each for each in plan.measures()}
