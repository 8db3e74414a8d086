"""From the Census round's totals to the network's moments of the proxies."""

from collections.abc import Sequence

import numpy as np
from msgspec.structs import replace

from fedeffect.designs import plan as default
from fedeffect.designs.proxies.moments import MomentPlan, Moments
from fedeffect.designs.proxies.subgroups import Bridged, bridged_subgroups
from fedeffect.designs.proxies.terms import CONSTANT, Terms
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.message import Message
from fedeffect.messages.request import header_of, with_header
from fedeffect.messages.score.sealed import subgroup_counts
from fedeffect.messages.sums import Layout, Total
from fedeffect.planning.score_plan import Counted

_LEAST_SHARE = 0.05  # of the patients, at the sites that have both of two measures


class Plan(default.Plan):
    has_findings = counts_subgroups_again = True

    def findings(self, request: Message, totals: Sequence[Total]) -> Message:
        return _moments(MomentPlan.of(request), [each for each in totals if each.sums]).message()

    def with_subgroups(self, request: Message, totals: Sequence[Total]) -> Message:
        header = header_of(request)
        assert header.totals is not None
        populations, extended = [*header.totals.populations], request
        for each in bridged_subgroups(request):
            opened = [_of_subgroup(each, batch) for batch in totals if each.name("proxy gram") in batch.sums]
            if opened:
                extended |= _moments(each.plan, opened).message(each.subgroup)
                populations[populations.index(each.population_plan)] = replace(
                    each.population_plan, has_findings=True
                )
        plan = replace(header.totals, populations=tuple(populations))
        return with_header(extended, replace(header, totals=plan, bridging=False))


def _of_subgroup(bridged: Bridged, batch: Total) -> Total:
    """As if the subgroup were the cohort."""
    names = [part.name for part in bridged.plan.parts()]
    sums, variances = (
        {name: each[bridged.name(name)] for name in names} for each in (batch.sums, batch.variances)
    )
    return Total(batch.sites, batch.patients[list(subgroup_counts(bridged.subgroup)[:2])], sums, variances)


def _moments(plan: MomentPlan, totals: Sequence[Total]) -> Moments:
    """Each mean is over the sites that have its measures."""
    terms = plan.terms
    counted = Counted(Layout(plan.parts()), totals)
    gram = _symmetric(counted.sums("proxy gram"), terms.size)

    patients = np.maximum(counted.patients, 1.0)
    weights = np.maximum(gram[:, CONSTANT, CONSTANT], 1.0)
    squares = np.maximum(counted.sums("proxy squared weights"), weights * weights / patients)
    rows = weights * weights / (squares + counted.variances("proxy gram")[:, 0])

    absent, everyone = counted.surely("proxy absent"), counted.sums("proxy absent")[:, :1, :1].clip(1.0)
    absent[:, 0, 0] = 0.0
    shares, of_both = _having(terms, absent / everyone), _having(terms, total(absent, 0) / total(everyone, 0))
    gap = counted.sums("proxy gap") / (weights[:, None] * shares[:, CONSTANT])

    sums = _symmetric(counted.sums("proxy even"), terms.linear) / of_both[: terms.linear, : terms.linear]
    count = float(np.clip(sums[CONSTANT, CONSTANT], 1.0, total(patients)))
    even = Moments.of_even_sums(sums, count * count / (count + counted.variances("proxy even")[0]), terms)
    return Moments(gram / (weights[:, None, None] * shares), gap, np.maximum(rows, 1.0), even)


def _having(terms: Terms, lacking: Floats) -> Floats:
    """For each two terms, the share of the patients whose sites have both."""
    shares = np.maximum(1 - (lacking + lacking.swapaxes(-1, -2)) / 2, _LEAST_SHARE)
    return shares[..., terms.owner[:, None], terms.owner]


def _symmetric(triangle: Floats, size: int) -> Floats:
    first, second = np.triu_indices(size)
    square = np.zeros((*triangle.shape[:-1], size, size))
    square[..., first, second] = triangle
    square[..., second, first] = triangle
    return square
