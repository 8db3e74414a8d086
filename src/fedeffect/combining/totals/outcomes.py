"""The figures of one measure: its arms, its ratios, and the subgroups and outcomes that are made of them."""

from functools import partial

from msgspec import UNSET, structs

from fedeffect.combining.estimate.intervals import UPPER_95, spanning
from fedeffect.combining.estimate.types import (
    Arm,
    Arms,
    Estimands,
    Interval,
    NumberNeeded,
    Range,
    SecondaryOutcome,
    Subgroup,
)
from fedeffect.combining.totals import stating
from fedeffect.combining.totals.batches import added
from fedeffect.combining.totals.counts import shown_events
from fedeffect.combining.totals.hazards import Course
from fedeffect.combining.totals.network import Network
from fedeffect.combining.totals.ratios import CONTROL, TREATED
from fedeffect.combining.totals.untimed import mistimed
from fedeffect.exact.maths import total
from fedeffect.messages.score.plan import Measure
from fedeffect.messages.score.sealed import outcome_counts
from fedeffect.study.model import Estimand
from fedeffect.study.other_outcomes import other_outcomes


def arms(network: Network, measure: Measure) -> Arms | None:
    rows = _rows(network, measure)
    if rows is None:
        return None
    events = network.everyone.totals.part(f"events {measure.name}")

    def describe(arm: int) -> Arm:
        shown = None
        if events is not None:
            shown = shown_events(
                round(events.values[arm]), rows[arm], float(events.variances[arm]), events.min_cell
            )
        return Arm(network.of_measure(measure, partial(stating.Contrast.arm, arm=arm)), rows[arm], shown)

    return Arms(treated=describe(TREATED), control=describe(CONTROL))


def _rows(network: Network, measure: Measure) -> list[int] | None:
    """Another outcome's are those that are at risk of it and have it recorded."""
    if measure.outcome == 0:
        counted = network.everyone.totals.part(f"rows {measure.name}")
        return None if counted is None else [max(round(each), 0) for each in counted.values.tolist()]
    if parts := added(network.batches, "rows 0.0", f"absent {measure.name}"):
        everyone, absent = parts
        return [max(round(each), 0) for each in (everyone.values - absent.values).tolist()]
    batches = [batch for batch in network.batches if f"means {measure.name}" in batch.sums]
    if not batches:
        return None
    patients = total(
        [batch.patients[list(outcome_counts(network.plan, measure.outcome))] for batch in batches], 0
    )
    return [max(round(each), 0) for each in patients.tolist()]


def risk_ratio(network: Network, measure: Measure, quantile: float = UPPER_95) -> Interval | None:
    return network.of_measure(measure, lambda contrast: contrast.risk_ratio(quantile))


def rate_ratio(network: Network, measure: Measure) -> Interval | None:
    return network.of_ratio(Course.rate_ratio, measure)


def hazard_ratio(network: Network, measure: Measure, quantile: float = UPPER_95) -> Interval | None:
    return network.of_ratio(Course.hazard_ratio, measure, quantile)


def estimands(network: Network, headline: Interval, equal_hospitals: Interval | None) -> Estimands:
    main = network.plan.headline

    def restated(estimand: Estimand) -> Interval | None:
        if estimand == main.population_plan.estimand:
            return headline
        if not network.request.question.design.has_other_estimands:
            return None
        measures = (each for each in network.plan.measures() if each.is_restated)
        return network.difference(
            next(each for each in measures if each.population_plan.estimand == estimand)
        )

    found = Estimands(
        risk_ratio=risk_ratio(network, main),
        odds_ratio=network.of_measure(main, stating.Contrast.odds_ratio),
        number_needed_to_treat=number_needed(headline) if main.is_risk else None,
        treated=restated("att"),
        overlap=restated("overlap"),
        equal_hospitals=equal_hospitals,
        hazard_ratio=hazard_ratio(network, main),
        rate_ratio=rate_ratio(network, main),
    )
    if not network.request.question.secondary_outcomes:
        return found
    together = _for_every_outcome(network)
    return structs.replace(
        found,
        simultaneous=_range(spanning(headline, network.difference(main, together) or headline)),
        simultaneous_risk_ratio=_range(risk_ratio(network, main, together)),
        simultaneous_hazard_ratio=_range(hazard_ratio(network, main, together)),
    )


def _for_every_outcome(network: Network) -> float:
    return stating.for_all_of(1 + len(network.request.question.secondary_outcomes or ()))


def subgroup_measures(network: Network) -> dict[str, Measure]:
    return dict(zip(sorted(network.request.question.subgroups), network.plan.subgroups(), strict=True))


def other_measures(network: Network) -> dict[str, Measure]:
    measures = [each for each in network.plan.measures() if each.outcome]
    return dict(
        zip((other.text for other in other_outcomes(network.request.question)), measures, strict=True)
    )


def measures_by_part(network: Network) -> dict[str, Measure]:
    """The subgroups and the further outcomes, by their paths in the result."""
    controls = network.request.question.negative_controls
    measures = {f"subgroups.{name}": each for name, each in subgroup_measures(network).items()}
    for name, measure in other_measures(network).items():
        measures[f"{'negative_controls' if name in controls else 'secondary_outcomes'}.{name}"] = measure
    return measures


def omitted(network: Network, measure: Measure) -> tuple[str, ...]:
    """The sites that lack its column, or whose batch had too few of its patients to open."""
    subgroups = len(network.request.question.subgroups)
    place = subgroups + measure.outcome - 1 if measure.outcome else measure.population_plan.subgroup
    opened = added(network.batches, f"means {measure.name}")
    inside = opened[0].sites if opened else set()
    pairs = zip(network.sites, network.lacks[:, place].tolist(), strict=True)
    return tuple(site for site, lacks in pairs if lacks or site not in inside)


def subgroups(network: Network) -> dict[str, Subgroup]:
    measures = subgroup_measures(network)
    found = {}
    for name, measure in measures.items():
        effect = network.difference(measure)
        by_arm = arms(network, measure)
        rows = by_arm.treated.rows + by_arm.control.rows if by_arm else 0
        left_out = omitted(network, measure)
        if effect is None:
            found[name] = Subgroup(None, None, None, rows, left_out, None, by_arm, None)
            continue
        found[name] = Subgroup(
            effect.estimate,
            effect.low,
            effect.high,
            rows,
            left_out,
            _range(network.difference(measure, stating.for_all_of(len(measures)))),
            by_arm,
            risk_ratio(network, measure),
            hazard_ratio(network, measure) if measure.has_hazards else UNSET,
            rate_ratio(network, measure) if measure.has_hazards else UNSET,
        )
    return found


def secondary_outcomes(network: Network) -> dict[str, SecondaryOutcome]:
    names = network.request.question.secondary_outcomes or ()
    measures = other_measures(network)
    together = _for_every_outcome(network)
    found = dict.fromkeys(names, SecondaryOutcome(None, None, None, None, None, None))
    for name in found.keys() - mistimed(network):
        measure = measures[name]
        cut = network.everyone.cut(measure.outcome)
        found[name] = SecondaryOutcome(
            effect=network.difference(measure),
            risk_ratio=risk_ratio(network, measure),
            hazard_ratio=hazard_ratio(network, measure),
            rate_ratio=rate_ratio(network, measure),
            arms=arms(network, measure),
            simultaneous=_range(network.difference(measure, together)),
            simultaneous_risk_ratio=_range(risk_ratio(network, measure, together)),
            simultaneous_hazard_ratio=_range(hazard_ratio(network, measure, together)),
            outcome_bounds=cut.bounds() if cut else None,
        )
    return found


def _range(found: Interval | None) -> Range | None:
    return None if found is None else Range(found.low, found.high)


def number_needed(effect: Interval) -> NumberNeeded | None:
    if abs(effect.estimate) < 1e-12:
        return None
    more = effect.estimate > 0
    near, far = (effect.low, effect.high) if more else (-effect.high, -effect.low)
    return NumberNeeded(
        "more" if more else "fewer", 1 / abs(effect.estimate), 1 / far, 1 / near if near > 1e-12 else None
    )
