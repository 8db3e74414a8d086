"""A subgroup's own bridges, since the hidden confounder may act on its patients in another way.

Once the Census has given each subgroup's size, one more Census takes its moments, as if it were the cohort.
"""

import math
from dataclasses import dataclass, replace
from functools import lru_cache

import numpy as np

from ...designs.proxies.moments import MomentPlan
from ...exact.maths import floats
from ...exact.message import Message
from ...messages.learner import subgroup_models
from ...messages.request import header_of
from ...messages.score.census import NOISE
from ...messages.score.plan import PopulationPlan
from ...messages.score.sealed import part, subgroup_counts
from ...messages.sums import Layout, Part


@dataclass(frozen=True)
class Bridged:
    """A subgroup, and the request with the models that score it."""

    subgroup: int
    population_plan: PopulationPlan
    request: Message

    @property
    def plan(self) -> MomentPlan:
        return MomentPlan.of(self.request, self.population_plan)

    def name(self, of_part: str) -> str:
        return f"{of_part} {self.subgroup}"


@lru_cache(maxsize=2)
def bridged_subgroups(request: Message) -> tuple[Bridged, ...]:
    plan = header_of(request).totals
    assert plan is not None
    headline, *model_sets = subgroup_models.separated(request)
    return tuple(
        Bridged(
            subgroup, each.population_plan, headline if each.model_set is None else model_sets[each.model_set]
        )
        for subgroup, each in enumerate(plan.subgroups())
        if not each.population_plan.is_barred
    )


def bridging_layout(request: Message) -> Layout:
    """The subgroups share one allowance of privacy. Each opens only with enough patients inside and out."""
    bridged = bridged_subgroups(request)
    sharing = math.sqrt(max(len(bridged), 1))

    def of_subgroup(each: Bridged, whole: Part) -> Part:
        noise = np.broadcast_to(sharing * floats(whole.noise), whole.shape)
        return replace(part(each.name(whole.name), noise), needs=subgroup_counts(each.subgroup))

    parts = tuple(of_subgroup(each, whole) for each in bridged for whole in each.plan.parts())
    return Layout(parts, subgroup_counts(len(header_of(request).question.subgroups))[0], NOISE * sharing)
