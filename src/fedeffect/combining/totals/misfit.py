"""Whether a Score round's plan suits the patients of the sites that missed the planning.

The models, the bounds, the limits on weights and the course of follow-up were all fixed without them. A plan
suits them if it would have been much the same with them. If not, no version is made from it, so a false
alarm costs time and never accuracy. What a site can mend alone is no misfit: it fits its own effects, and
takes its own steps in the model of histories. journal/answers-stand.md has the trials.
"""

import math
from collections.abc import Collection, Iterator, Mapping, Sequence
from dataclasses import dataclass

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from fedeffect.combining.estimate.types import Estimate
from fedeffect.combining.totals.figures import Pooled
from fedeffect.disclosure.counts import least_sure
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.exact.message import Message
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.protocol import MOST_UNPLANNED
from fedeffect.messages.score import census, sealed
from fedeffect.messages.score.plan import Measure
from fedeffect.messages.summaries import cohort_rows
from fedeffect.messages.sums import Total
from fedeffect.support.caching import cached_property

_MATERIAL = 0.05
"""Sites with less than this share of each arm leave no imbalance that matters."""
_MOST_GROWTH = 1.25
"""Of a count's share of the rows, over the share that was planned for."""
_FAR_MORE = 1.5
"""Of a subgroup's limit on weights. Beyond it, a new plan narrowed the interval by over a quarter."""
_SURE = 3.5  # standard deviations of chance and noise
_OF_STATED = 4.0  # the variance of the noise on a site's stated rows, at most, over that on a count
_LOST_FOR_EACH = 4  # who is followed to the horizon, at a site that the Census calls short
_OF_THE_MODELS = ("balance", "history_balance", "model_bias", "model_fit")


def misfits(
    request: Message,
    summaries: Mapping[str, Message],
    totals: Sequence[Total],
    estimate: Estimate,
    missed: Collection[str],
) -> list[str]:
    """What the plan has wrong, now that the sites which `missed` it have answered."""
    asked, opened = PooledScore.read(request), [each for each in totals if each.sums]
    scored = {site: summaries[site] for each in opened for site in each.sites}
    late = {site: scored[site] for site in sorted(scored.keys() & missed)}
    if not late:
        return []
    share = sum(map(cohort_rows, late.values())) / sum(map(cohort_rows, scored.values()))
    found = _Scored(asked, Pooled(asked.plan, opened), late, share).misfits(estimate)
    return ["size"] * (share > MOST_UNPLANNED) + [*dict.fromkeys(found)]


@dataclass(frozen=True)
class _Scored:
    asked: PooledScore
    everyone: Pooled
    late: Mapping[str, Message]
    late_share: float

    def misfits(self, estimate: Estimate) -> Iterator[str]:
        plan = self.asked.plan
        for measure in plan.measures():
            planned = (
                floats(measure.population_plan.rows)
                * total(self._rows)
                / sum(plan.headline.population_plan.rows)
            )
            rows, events = (self.everyone.part(f"{kind} {measure.name}") for kind in ("rows", "events"))
            if rows and (
                measure.population_plan.is_barred or self._exceeds(rows.values, planned, rows.variances)
            ):
                if measure.population_plan.subgroup is None:
                    yield "arms"
                elif measure.population_plan.is_barred or self._lacks_room(measure, rows.values):
                    yield "subgroups"
            if measure.population:
                continue
            expected = total(planned) * measure.outcome_plan.recorded * measure.outcome_plan.mean
            expected *= (measure.outcome and plan.room) or 1.0
            if events and self._exceeds(total(events.values), expected, total(events.variances)):
                yield "events"
        if self._cuts_frequent_patients():
            yield "rows"
        cut = self.everyone.part("cut")
        if cut and self._cuts_a_tail(cut.values[:, 0], float(cut.variances.max())):
            yield "bounds"
        if plan.is_survival and (self._follows_longer() or self._is_first_to_stop_short()):
            yield "follow_up"
        if any(summary.arrays["odd"].any() for summary in self.late.values()):
            yield "units"
        if self._is_material():
            failed = {check.name for check in estimate.diagnostics if check.verdict == "fail"}
            yield from (name for name in _OF_THE_MODELS if name in failed)

    @cached_property
    def _rows(self) -> Floats:
        counted = self.everyone.part(f"rows {self.asked.plan.headline.name}")
        assert counted is not None
        return np.maximum(counted.values, 1.0)

    def _is_material(self) -> bool:
        arms = total([floats(summary.arrays["arms"]) for summary in self.late.values()], 0)
        return max(self.late_share, float((arms / self._rows).max())) > _MATERIAL

    def _exceeds(self, found: Floats, planned: Floats, noise: Floats) -> bool:
        """`planned` was scaled up from the other sites' counts, with their chance and their noise."""
        plan, growth = self.asked.plan, 1 / (1 - min(self.late_share, MOST_UNPLANNED))
        of_census = np.square(growth * census.NOISE) * max(len(plan.subgroups()), 1)
        variances = np.maximum(found, 0.0) * plan.rows_each * (growth - 1) + noise + of_census
        return bool((found > np.maximum(_MOST_GROWTH * planned, planned + _SURE * np.sqrt(variances))).any())

    def _lacks_room(self, subgroup: Measure, rows: Floats) -> bool:
        """Whether these rows need a higher limit on weights than `_MOST_GROWTH` of the planned ones get.

        They need what a study with no other subgroup gets. Any more comes with the noise that hides a patient
        in several, so it counts only if it is far more.
        """
        plan = replace(self.asked.plan, room=UNSET, cuts=UNSET, repeats=UNSET)
        control, treated = (
            rows.clip(1.0) * sum(plan.headline.population_plan.rows) / total(self._rows)
        ).tolist()
        populations = [*plan.populations]
        populations[subgroup.population] = found = replace(subgroup.population_plan, rows=(control, treated))
        (alone,) = replace(plan, populations=(populations[0], found)).subgroups()
        usual = replace(plan, populations=tuple(populations)).measures()[subgroup.population]
        needed = np.maximum(alone.clip_bound / math.sqrt(_MOST_GROWTH), usual.clip_bound / _FAR_MORE)
        return bool((needed > subgroup.if_even.clip_bound).any())

    def _cuts_frequent_patients(self) -> bool:
        """Whether the limits left many rows uncounted, or were set without many that may need more."""
        late = math.fsum(map(cohort_rows, self.late.values()))
        stated = late / self.late_share
        if self.asked.plan.has_frequent_patients:
            return census.are_many_rows(late, stated, 0.0)
        counted = self.everyone.part("rows 0.0")
        assert counted is not None
        noise = float(total(counted.variances)) / len(self.everyone.batches) * _OF_STATED * len(counted.sites)
        return census.are_many_rows(min(stated - float(total(self._rows)), late), stated, noise)

    def _cuts_a_tail(self, cut: Floats, noise: float) -> bool:
        """Whether default bounds cut so many patients that the Census would have widened them."""
        outcomes = (self.asked.encoding.outcome, *self.asked.encoding.others)
        least = least_sure(3 * noise, _SURE)
        pairs = zip(outcomes, cut, strict=False)
        return any(outcome.bounds_from == "profile" and count >= least for outcome, count in pairs)

    def _follows_longer(self) -> bool:
        plan = self.asked.plan
        followed, course = self.everyone.part("followed"), self.everyone.course(plan.headline)
        if followed is None or course is None:
            return False
        event_free = np.prod(np.clip(1 - (course.events + course.competing) / course.exposed, 0.0, 1.0), 1)
        planned = self._rows * event_free * floats(plan.uncensored)[:, -1]
        return self._exceeds(followed.values[sealed.REACHED], planned, followed.variances[sealed.REACHED])

    def _is_first_to_stop_short(self) -> bool:
        """Whether a late site follows few to the horizon, where the plan has no sums for such sites."""
        if self.asked.plan.has_short_sites:
            return False
        for site, summary in self.late.items():
            own = (
                self.asked.own_total(site, summary, plan) if (plan := self.asked.own_plan(summary)) else None
            )
            if own and own.sums:
                (lost, reached), noise = own.sums["followed"], own.variances["followed"].max()
                if (lost > _LOST_FOR_EACH * (reached + _SURE * math.sqrt(noise))).any():
                    return True
        return False
