"""What some batches of sites together say of each measure."""

from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass, replace
from functools import cache, partial
from typing import TypeVar

import numpy as np

from fedeffect.combining.totals.batches import Noisy, added
from fedeffect.combining.totals.borrowed_course import PARTS, with_borrowed_course
from fedeffect.combining.totals.hazards import Course, shared_competing, with_counted_competing
from fedeffect.combining.totals.positivity import barred_tails
from fedeffect.combining.totals.ratios import Clusters, Expectations, TwoArms, two_arms, with_effects
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.messages.score import sealed
from fedeffect.messages.score.plan import Measure, ScorePlan
from fedeffect.messages.score.sealed import COMPETING, DENOMINATORS, EVENTS, NUMERATORS
from fedeffect.messages.sums import Total
from fedeffect.support.caching import cached_property

T = TypeVar("T")

UNSHARED = 0.5  # at most, of the sampling variance of two estimates of one risk from the same rows
_SURE = 2.5  # deviations, beyond which their gap is taken for a bias of the weights
_MOST_SPENT = 0.9  # of the rows' degrees of freedom


@dataclass(frozen=True)
class Pooled:
    """Its figures are in standardised units, and None where too few patients let their sums open."""

    plan: ScorePlan
    batches: Sequence[Total]
    repeats: Callable[[Measure], float] | None = None
    """What variances are multiplied by, since several sites hold the same patients."""

    @cached_property
    def part(self) -> Callable[[str], Noisy | None]:
        return cache(self._part)

    def _part(self, name: str) -> Noisy | None:
        found = added(self.batches, name)
        return None if found is None else found[0]

    @cached_property
    def rows(self) -> Floats:
        """In each arm."""
        counted = self.part("rows 0.0")
        return np.maximum(floats(self.plan.populations[0].rows) if counted is None else counted.values, 1.0)

    @cached_property
    def barred(self) -> Callable[[float], Floats]:
        """`barred_tails`, for a design effect."""
        tails = self.part("tails")
        assert tails is not None
        return cache(partial(barred_tails, tails, sealed.tail_chances(self.plan), float(total(self.rows))))

    @cached_property
    def means(self) -> Callable[[Measure], TwoArms | None]:
        """Each arm's adjusted mean, or its risk by the horizon."""
        return once_for_measure(self._means)

    @cached_property
    def course(self) -> Callable[[Measure], Course | None]:
        return once_for_measure(self._course)

    def _means(self, measure: Measure) -> TwoArms | None:
        arms = self._scored(measure)
        if arms is None or measure.outcome_plan.kind != "survival":
            return arms
        if measure.outcome and not (measure.borrows_course or measure.has_sum_bounds):
            return self._steadied(measure, arms)
        parts = added(self.batches, *(f"{kind} 0.{measure.outcome}" for kind in PARTS))
        everyone = self._scored(self.plan.headline) if measure.population else arms
        if not (parts and everyone and (followed := self.part("followed"))):
            return arms
        reached = followed.values[sealed.REACHED] / np.sqrt(followed.variances[sealed.REACHED] + 0.1)
        unseen, lateness, uncarried = parts
        return with_borrowed_course(arms, everyone, unseen, lateness, uncarried, reached)

    def _steadied(self, measure: Measure, risks: TwoArms) -> TwoArms:
        """A rare outcome's risks, less the part of their noise that its hazards show.

        The main outcome's curve is moved to end at its risks, so those must not depend on it.
        """
        part, course = self.part(f"means {measure.name}"), self.course(measure)
        if part is None or course is None:
            return risks
        by_hazards = course.risks(len(course.edges) - 1)
        noise = part.variances[NUMERATORS] / np.square(risks.denominators)
        gap = by_hazards.values - risks.values
        by_chance = noise + by_hazards.noise + UNSHARED * np.diag(risks.sampling)
        gain = noise / np.maximum(by_chance, np.square(gap / _SURE))
        left = risks.noise - gain * (2 - gain) * noise + gain * gain * by_hazards.noise
        one_event = np.minimum(risks.noise, np.square(measure.usual_weight / risks.denominators))
        return replace(risks, values=risks.values + gain * gap, noise=np.maximum(left, one_event))

    def _scored(self, measure: Measure) -> TwoArms | None:
        part = self.part(f"means {measure.name}")
        if part is None or measure.population_plan.is_barred:
            return None
        known = self._expectations(measure)
        inflation = known.inflation * self._inflation(measure, len(part.sites))
        known = replace(known, inflation=inflation, shares_denominator=self.plan.has_frequent_patients)
        arms = two_arms(part, known)
        if arms and (effects := self.part(f"effects {measure.name}")):
            arms = with_effects(arms, effects, measure.usual_effect, known)
        if arms and (imbalance := self.part(f"imbalance {measure.name}")):
            arms = _as_weighted(arms, imbalance, measure.outcome_plan.mean)
        return arms

    def given_subgroups(self, model_set: int) -> "Pooled":
        """With the whole cohort's sums under this set of models in place of the headline's."""
        return self.with_parts(
            {name: sealed.given_subgroups(name, model_set) for name in sealed.GIVEN_SUBGROUPS}
        )

    def with_parts(self, others: Mapping[str, str]) -> "Pooled":
        """With other parts in place of some, wherever a batch has them."""

        def renamed(parts: Mapping[str, Floats]) -> dict[str, Floats]:
            return {name: parts.get(others.get(name, name), parts[name]) for name in parts}

        batches = [
            replace(each, sums=renamed(each.sums), variances=renamed(each.variances)) for each in self.batches
        ]
        return replace(self, batches=batches)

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
        intervals = self.of_endings(parts[1])
        if self.plan.has_competing and measure.is_headline and (competing := self.part("competing 0.0")):
            intervals = with_counted_competing(intervals, competing, np.diff(measure.edges))
        course = Course.of(floats(measure.edges), rates, intervals, measure.scale)
        course = replace(
            course, shared_competing=self._shared_competing, restores_lost=bool(self.plan.restores_lost)
        )
        late = self.part(f"late {measure.name}")
        return course.with_late_weights(parts[0], late, floats(self.plan.uncensored)) if late else course

    @cached_property
    def _shared_competing(self) -> Floats | float:
        headline = self.plan.headline
        known = replace(self._expectations(headline), centre=headline.usual_rate, is_rate=True)
        parts = added(self.batches, "rates 0.0", "leaving 0.0")
        events, either = (two_arms(each, known) for each in parts) if parts else (None, None)
        return shared_competing(events, either) if events and either else 0.0

    def of_endings(self, part: Noisy) -> Noisy:
        """An interval or timing part. With no competing event in the study, that row holds only noise."""
        if self.plan.has_competing:
            return part
        kept = (np.arange(len(part.values)) != COMPETING)[:, None, None]
        return replace(part, values=part.values * kept, variances=part.variances * kept)

    def _expectations(self, measure: Measure) -> Expectations:
        return Expectations(
            centre=measure.outcome_plan.mean,
            usual_weight=measure.usual_weight,
            spread=None if measure.is_risk else measure.outcome_plan.spread,
            clusters=self._clusters(measure),
            inflation=self.repeats(measure) if self.repeats else 1.0,
            most_weight=2.0 if measure.has_sum_bounds and not self.plan.rows_in_cluster else np.inf,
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

    def _inflation(self, measure: Measure, sites: int) -> float:
        """A further outcome's model spends next to nothing but each site's level."""
        of_main = self.part("freedom")
        assert of_main is not None  # it opens before any other
        freedom = sites if measure.outcome else of_main.values[0]
        spent = freedom / (self.rows[0] + self.rows[1]) / measure.outcome_plan.recorded
        return 1 / (1 - min(max(float(spent), 0.0), _MOST_SPENT))


def once_for_measure(work: Callable[[Measure], T]) -> Callable[[Measure], T]:
    """For the measures of one plan."""
    found: dict[str, T] = {}

    def recalled(measure: Measure) -> T:
        if measure.name not in found:
            found[measure.name] = work(measure)
        return found[measure.name]

    return recalled


def _as_weighted(adjusted: TwoArms, imbalance: Noisy, centre: float) -> TwoArms:
    """The weighted rows' own means."""
    weights, predictions = imbalance.values
    sums = (adjusted.values - centre) * adjusted.denominators + predictions
    values = centre + sums / np.maximum(adjusted.denominators + weights, adjusted.denominators / 2)
    control, treated = (values - adjusted.values).tolist()
    return replace(adjusted, values=values, imbalance=treated - control)


def _with_counted_events(rates: TwoArms, centre: float, ratio: Noisy, intervals: Noisy) -> TwoArms:
    """A ratio part gives the events as its numerator plus `centre` times its denominator. Where the rate is
    high, the intervals' sum has less noise, so the two are averaged by their precision."""
    noise = ratio.variances[NUMERATORS] + centre * centre * ratio.variances[DENOMINATORS]
    share = noise / np.maximum(noise + total(intervals.variances[EVENTS]), 1e-300)
    counted = total(intervals.values[EVENTS]) / rates.denominators
    combined = noise * (1 - share) / np.square(rates.denominators)
    values = rates.values + share * (counted - rates.values)
    return replace(rates, values=values, noise=np.maximum(combined, rates.noise * (1 - share)))
