"""Each subgroup's effect against everyone else's, and against each other subgroup's."""

import math
from dataclasses import replace
from functools import partial
from itertools import combinations

import numpy as np
from numpy.typing import ArrayLike

from fedeffect.combining.estimate.figure import Figure, independent_sum
from fedeffect.combining.estimate.types import Contrast, Interval
from fedeffect.combining.totals import stating
from fedeffect.combining.totals.batches import added
from fedeffect.combining.totals.network import Network
from fedeffect.combining.totals.outcomes import omitted, subgroup_measures
from fedeffect.combining.totals.reading import Reading
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.messages.score.plan import Measure
from fedeffect.study.grammar import parse_condition

_SURE = 4.0  # standard deviations of the noise


def contrasts(network: Network) -> tuple[Contrast, ...]:
    """Where everyone else is a subgroup too, one figure serves for both contrasts."""
    names = subgroup_measures(network)
    with_rest = {name: _contrast(network, name, None) for name in names}
    pairs = []
    for first, second in combinations(names, 2):
        pair = _contrast(network, first, second)
        pairs.append(pair)
        if pair and _split_the_cohort(network, first, second):
            gap = pair.difference
            opposite = Interval(-gap.estimate, -gap.high, -gap.low)
            with_rest[first] = Contrast(first, None, gap, pair.omitted)
            with_rest[second] = Contrast(second, None, opposite, pair.omitted)
    return tuple(filter(None, [*with_rest.values(), *pairs]))


def _contrast(network: Network, name: str, against: str | None) -> Contrast | None:
    measures = subgroup_measures(network)
    other = None if against is None else measures[against]
    left_out = {*omitted(network, measures[name]), *(omitted(network, other) if other else ())}
    difference = network.state(partial(_between, first=measures[name], second=other, left_out=left_out))
    return None if difference is None else Contrast(name, against, difference, tuple(sorted(left_out)))


def _split_the_cohort(network: Network, *names: str) -> bool:
    """Whether two subgroups of the same columns share no patient and leave none out, but for noise."""
    if len({parse_condition(network.request.question.subgroups[name]).columns() for name in names}) > 1:
        return False
    first, second = (subgroup_measures(network)[name].name for name in names)
    counted = (f"rows {each}" for each in (first, second, network.plan.headline.name))
    parts = added(network.batches, *counted, f"shared {first} {second}")
    if parts is None:
        return False
    one, other, everyone, shared = parts
    gaps = np.append(everyone.values - one.values - other.values, shared.values)
    noise = np.append(everyone.variances + one.variances + other.variances, shared.variances)
    return bool((np.abs(gaps) <= _SURE * np.sqrt(noise)).all())


def _between(reading: Reading, first: Measure, second: Measure | None, left_out: set[str]) -> Interval | None:
    """Both sides are for the same batches of sites."""
    batches = [batch for batch in reading.totals.batches if not left_out.issuperset(batch.sites)]
    if len(batches) < len(reading.totals.batches):
        reading = replace(reading, totals=replace(reading.totals, batches=batches))
    inside = reading.contrast(first)
    other = reading.contrast(second) if second else reading.whole_of(first).headline
    if inside is None or other is None:
        return None
    share = 0.0  # of the other side, that is the subgroup itself
    if second is None:
        share = float(inside.arms.denominators[0] / other.arms.denominators[0])
        covariance = share * _sampling(inside)
    else:
        covariance = _shared(reading, first, second) / (
            inside.arms.denominators[0] * other.arms.denominators[0]
        )
        covariance = min(covariance, math.sqrt(_sampling(inside) * _sampling(other)))
    if share >= 1:
        return None
    sampling = max(_sampling(inside) + _sampling(other) - 2 * covariance, 0.0)
    error = math.sqrt(sampling + total(inside.arms.noise + other.arms.noise)) / (1 - share)
    sides = inside.figure(), (other.figure() if second else _rest(inside, other, share)).times(-1.0)
    errors, critical = np.full(2, error * inside.scaling.scale), max(each.critical for each in sides)
    return replace(independent_sum(sides), errors=errors, critical=critical).interval()


def _rest(subgroup: stating.Contrast, whole: stating.Contrast, share: float) -> Figure:
    """The effect in everyone else, but for its error. It may hold all the bias that the subgroup does not.

    Matched or stratified means do not add up to the whole cohort's, but do without their imbalance.
    """

    def left(of_subgroup: ArrayLike, of_whole: ArrayLike) -> Floats:
        return (floats(of_whole) - share * floats(of_subgroup)) / (1 - share)

    value = left(*(each.estimate - each.arms.imbalance for each in (subgroup, whole)))
    below, above = allowances = np.maximum(left(subgroup.unmeasured, whole.unmeasured), whole.unmeasured)
    correction = np.clip(left(subgroup.correction, whole.correction), -below, above)
    found = Figure(float(value), np.zeros(2), whole.figure().critical, allowances)
    return found.corrected(float(correction)).times(whole.scaling.scale)


def _sampling(effect: stating.Contrast) -> float:
    """Its variance without the noise."""
    return max(effect.standard_error * effect.standard_error - float(total(effect.arms.noise)), 0.0)


def _shared(reading: Reading, first: Measure, second: Measure) -> float:
    """The squared errors of the patients who are in both subgroups. It errs low, which widens an interval."""
    part = reading.totals.part(f"shared {first.name} {second.name}")
    return 0.0 if part is None else max(float(part.values[0]) - math.sqrt(part.variances[0]), 0.0)
