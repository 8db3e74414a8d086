"""A site's moments of the proxies, and its bridges."""

from collections.abc import MutableSequence, Sequence

import numpy as np

from fedeffect.designs import score
from fedeffect.designs.proxies.site.site_bridges import SiteBridges, moment_parts, subgroup_parts
from fedeffect.designs.proxies.subgroups import bridged_subgroups, bridging_layout
from fedeffect.designs.proxies.sums import WEAK_PROXIES
from fedeffect.exact.maths import Floats
from fedeffect.exact.message import Message
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.protocol import NotEstimable
from fedeffect.messages.score.sealed import subgroup_counts
from fedeffect.messages.score.whole_subgroups import LEAST_INSIDE
from fedeffect.messages.sums import ARMS, Vector


class Score(score.Score):
    def census_parts(self, request: Message) -> dict[str, Floats]:
        return moment_parts(request, *self.fitting(request))

    def subgroups_vector(self, request: Message, patients: Sequence[int], lacks: Sequence[int]) -> Vector:
        sums = bridging_layout(request)
        counts, parts = np.zeros(sums.counts), {each.name: np.zeros(each.shape) for each in sums.parts}
        counts[list(ARMS)] = patients
        for each in bridged_subgroups(request):
            if not lacks[each.subgroup]:
                inside, its = subgroup_parts(each, *self.fitting(each.request))
                counts[list(subgroup_counts(each.subgroup))] = inside
                parts |= its
        return sums.pack(counts, parts)

    def rescoring(self, request: Message) -> SiteBridges:
        return SiteBridges.fit(request, *self.fitting(request))

    def subgroups_rescoring(self, request: Message, lacks: MutableSequence[int]) -> dict[int, SiteBridges]:
        """A subgroup with next to nobody outside it takes the cohort's bridges."""
        everyone = sum(PooledScore.read(request).plan.populations[0].rows)
        found = {}
        for each in bridged_subgroups(request):
            if lacks[each.subgroup]:
                continue
            if each.population_plan.has_findings:
                try:
                    found[each.subgroup] = SiteBridges.fit(each.request, *self.fitting(each.request), each)
                except NotEstimable:
                    lacks[each.subgroup] = WEAK_PROXIES
            elif sum(each.population_plan.rows) < LEAST_INSIDE * everyone:
                lacks[each.subgroup] = WEAK_PROXIES
        return found
