"""What some batches of sites together say of each measure."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from functools import cache
from typing import TypeVar

import numpy as np

from ...combining.totals.batches import Noisy, added
from ...combining.totals.hazards import Course
from ...combining.totals.ratios import Clusters, Expectations, TwoArms, two_arms
from ...combining.totals.short_sites import risks_of_everyone
from ...exact.maths import floats, total
from ...messages.score import sealed
from ...messages.score.plan import FINE_EDGES, Measure, ScorePlan
from ...messages.score.sealed import COMPETING, DENOMINATORS, EVENTS, NUMERATORS
from ...messages.sums import Total
from ...support.caching import cached_property

T = TypeVar("T")

_EVENTS_OF_PRIOR = 50.0  # the plan draws a hazard towards constant about as firmly as so many events would
_MOST_SPENT = 0.9  # of the rows' degrees of freedom


@dataclass(frozen=True)
class Pooled:
    """Its figures are in standardised units, and None where too few patients let their sums open."""

    plan: ScorePlan
    batches: Sequence[Total]
    repeats: float = 1.0
    """What variances are multiplied by, since several sites hold the same patients."""

    @cached_property
    def part(self) -> Callable[[str], Noisy | None]:
        return cache(self._part)

    def _part(self, name: str) -> Noisy | None:
        found = added(self.batches, name)
        return None if found is None else found[0]

    @cached_property
    def means(self) -> Callable[[Measure], TwoArms | None]:
        """Each arm's adjusted mean, or its risk by the horizon."""
        return once_for_measure(self._means)

    @cached_property
    def course(self) -> Callable[[Measure], Course | None]:
        return once_for_measure(self._course)

    def _means(self, measure: Measure) -> TwoArms | None:
        if not measure.has_means:
            course = self.course(measure)
            if course and (short := self.part(f"short {measure.name}")):
                return risks_of_everyone(course, short)
            return None if course is None else course.risks(len(course.edges) - 1)
        part = self.part(f"means {measure.name}")
        if part is None:
            return None
        known = self._expectations(measure)
        if measure.outcome:
            return two_arms(part, known)
        known = replace(known, inflation=self.repeats * self._inflation())
        arms = two_arms(part, known)
        return arms and self._with_borrowed_course(arms)

    def _course(self, measure: Measure) -> Course | None:
        parts = added(self.batches, f"rates {measure.name}", f"intervals {measure.name}")
        if parts is None:
            return None
        rates = two_arms(
            parts[0], replace(self._expectations(measure), centre=measure.usual_rate, is_rate=True)
        )
        if rates is None:
            return None
        rates = _with_counted_events(rates, measure.usual_rate, *parts)
        edges = measure.edges
        scale = floats(self.plan.time_scale)[np.searchsorted(FINE_EDGES, edges)]
        course = Course.of(edges, rates, self.of_endings(parts[1]), scale if measure.outcome == 0 else edges)
        late = self.part(f"late {measure.name}")
        return course.with_late_weights(parts[0], late) if late else course

    def of_endings(self, part: Noisy) -> Noisy:
        """An interval or timing part. With no competing event in the study, that row holds only noise."""
        if self.plan.has_competing:
            return part
        kept = (np.arange(len(part.values)) != COMPETING)[:, None, None]
        return replace(part, values=part.values * kept, variances=part.variances * kept)

    def _with_borrowed_course(self, risks: TwoArms) -> TwoArms:
        """Where follow-up stops short, the later risk rests on the ratio of late events to early ones among
        the patients who were followed for longer. This adds that ratio's sampling error."""
        parts = added(self.batches, "unseen events", "events 0.0", "followed")
        if parts is None:
            return risks
        unseen, seen, followed = (np.maximum(each.values, 0.0) for each in parts)
        reached = total(followed[sealed.REACHED]) / (total(followed.ravel()) + 1)
        borrowed = np.clip(risks.values, 0.0, 1.0) * unseen / (unseen + seen + 1)
        relative_variance = 4 / (reached * total(seen) + _EVENTS_OF_PRIOR)
        return replace(risks, sampling=risks.sampling + borrowed[:, None] * borrowed * relative_variance)

    def _expectations(self, measure: Measure) -> Expectations:
        return Expectations(
            centre=measure.what.mean,
            usual_weight=measure.usual_weight,
            spread=None if measure.is_risk else measure.what.spread,
            clusters=self._clusters(measure),
            inflation=self.repeats,
        )

    def _clusters(self, measure: Measure) -> Clusters | None:
        """An arm's effective number of clusters is fewer where their weights are unequal."""
        part = self.part(f"means {measure.population}.0") if self.plan.rows_in_cluster else None
        if part is None:
            return None
        weights = part.values[sealed.DENOMINATORS]
        least = np.sqrt(part.variances[sealed.SQUARED_WEIGHTS]) + measure.usual_weight
        effective = weights * weights / np.maximum(part.values[sealed.SQUARED_WEIGHTS], least)
        return Clusters(np.maximum(effective, 1.0), len(part.sites))

    def _inflation(self) -> float:
        parts = added(self.batches, "freedom", "rows 0.0")
        assert parts is not None  # they open before any other
        freedom, rows = parts
        spent = freedom.values[0] / (rows.values[0] + rows.values[1]) / self.plan.outcomes[0].recorded
        return 1 / (1 - min(max(float(spent), 0.0), _MOST_SPENT))


def once_for_measure(work: Callable[[Measure], T]) -> Callable[[Measure], T]:
    """For the measures of one plan."""
    found: dict[str, T] = {}

    def recalled(measure: Measure) -> T:
        if measure.name not in found:
            found[measure.name] = work(measure)
        return found[measure.name]

    return recalled


def _with_counted_events(rates: TwoArms, centre: float, ratio: Noisy, intervals: Noisy) -> TwoArms:
    """A ratio part gives the events as its numerator plus `centre` times its denominator. Where the rate is
    high, the intervals' sum has less noise, so the two are averaged by their precision."""
    noise = ratio.variances[NUMERATORS] + centre * centre * ratio.variances[DENOMINATORS]
    share = noise / np.maximum(noise + total(intervals.variances[EVENTS]), 1e-300)
    counted = total(intervals.values[EVENTS]) / rates.denominators
    combined = noise * (1 - share) / np.square(rates.denominators)
    values = rates.values + share * (counted - rates.values)
    return replace(rates, values=values, noise=np.maximum(combined, rates.noise * (1 - share)))
