"""Effects in subgroups, and the differences between them."""

import math
from collections.abc import Callable
from functools import reduce
from itertools import combinations

import numpy as np
from msgspec import UNSET, UnsetType
from msgspec.structs import replace

from ...combining.estimate.contributors import Contributors, Pick, SiteEffects
from ...combining.estimate.estimands import (
    CONTROL,
    TREATED,
    arm_outcome,
    everyone,
    risk_ratio,
    shown_events,
)
from ...combining.estimate.intervals import around, critical, spanning
from ...combining.estimate.profiles import Profiles
from ...combining.estimate.types import Arm, Arms, Contrast, Interval, Range, Subgroup
from ...exact.maths import Floats, exp, log, total
from ...messages.methods import DESCRIPTIONS, OMISSIONS
from ...messages.score.moments import ROWS, Effect, without

Correlation = Callable[[Effect, Effect], float]


def subgroups(network: Contributors) -> dict[str, Subgroup]:
    parts, found = _parts(network), {}
    # Sidak's level holds for all the subgroups at once, however they overlap.
    together = (1 + float(exp(log(0.95) / max(len(parts), 1)))) / 2
    for name, part in parts.items():
        rows, omitted = int(total(part.figures[:, ROWS])), network.named(~part.released)
        column = network.request.basis.subgroup_column(name)
        one, joint = network.headline(part, column), network.headline(part, column, together)
        if one is None or joint is None:
            found[name] = Subgroup(None, None, None, rows, omitted)
        else:
            found[name] = Subgroup(
                one.estimate, one.low, one.high, rows, omitted, Range(joint.low, joint.high)
            )
        if DESCRIPTIONS.applies(network.request.method):
            ratio = risk_ratio(network, _inside(name)) if network.is_risk else None
            found[name] = replace(found[name], arms=_arms(network, name, part), risk_ratio=ratio)
    return found


def _arms(network: Contributors, name: str, part: SiteEffects) -> Arms | None:
    """A subgroup's arms, over the sites that released the subgroup, as its effect is."""
    index = sorted(network.request.question.subgroups).index(name)
    sites = [site for site, rows in zip(network.sums, part.figures[:, ROWS], strict=True) if rows]
    if not (tallies := [site.tallies[index] for site in sites if site.tallies is not None]):
        return None
    (*events, treated), rows = np.sum(tallies, axis=0).tolist(), int(total(part.figures[:, ROWS]))
    treated, noise = min(max(treated, 0), rows), math.fsum(site.tally_noise for site in sites)

    def describe(arm: int, size: int) -> Arm:
        counted = shown_events(events[arm], size, noise) if network.is_risk else None
        return Arm(arm_outcome(network, _inside(name), arm), size, counted)

    return Arms(treated=describe(TREATED, treated), control=describe(CONTROL, rows - treated))


def contrasts(network: Contributors, profiles: Profiles | None) -> tuple[Contrast, ...]:
    """Each subgroup against everyone else, and against each other subgroup."""
    parts, whole, shared = _parts(network), network.part(everyone).figures, _shared(profiles)
    found = []
    for name, part in parts.items():
        rest = SiteEffects(without(whole, part.figures), part.released)
        found.append(_contrast(network, (name, None), part, rest, _with_the_rest))
    for names in combinations(parts, 2):
        correlation = _correlation(shared, *map(network.request.basis.subgroup_column, names))
        found.append(_contrast(network, names, parts[names[0]], parts[names[1]], correlation))
    return tuple(filter(None, found))


def _parts(network: Contributors) -> dict[str, SiteEffects]:
    return {name: network.part(_inside(name)) for name in sorted(network.request.question.subgroups)}


def _inside(name: str) -> Pick:
    return lambda site: site.subgroups[name]


def _contrast(
    network: Contributors,
    names: tuple[str, str | None],
    first: SiteEffects,
    second: SiteEffects,
    correlation: Correlation,
) -> Contrast | None:
    """The difference of two effects, over the sites that have both, or it would also compare hospitals."""
    omitted: tuple[str, ...] | UnsetType = UNSET
    if OMISSIONS.applies(network.request.method):
        both = first.released & second.released
        first, second, omitted = first.only(both), second.only(both), network.named(~both)
    shown = _difference(network.readings(first), network.readings(second), correlation)
    shown = network.limited(shown, 2.0) if network.is_risk else shown
    return None if shown is None else Contrast(*names, shown, omitted)


def _with_the_rest(inside: Effect, outside: Effect) -> float:
    """The correlation of a subgroup's estimate with the rest's.

    They share no patients, but do share noise.
    """
    covariance = (inside.shared_noise - inside.added) / (inside.weight * outside.weight)
    return min(max(covariance / (inside.standard_error * outside.standard_error), -1.0), 0.99)


def _shared(profiles: Profiles | None) -> Floats | None:
    """The covariance of each subgroup's sum of scores with those of the basis's terms."""
    if profiles is None:
        return None
    sent = [site.basis.crossed for site in profiles.network.agreeing if site.basis is not None]
    crossed = [each[1] for each in sent if each is not None]
    return total(np.array(crossed), 0) if crossed else profiles.sums.noise[1:]


def _correlation(noise: Floats | None, i: int, j: int) -> Correlation:
    """The correlation of two subgroups' estimates, from the patients in both.

    Where it is unknown it is zero, which gives the wider interval.
    """
    if noise is None:
        return lambda a, b: 0.0
    spreads = noise[i - 1, i] * noise[j - 1, j]
    sampling = min(float(noise[i - 1, j]) / math.sqrt(spreads), 0.99) if spreads > 0 else 0.0
    return lambda a, b: (
        sampling * math.sqrt((1 - a.noise_variance / a.variance) * (1 - b.noise_variance / b.variance))
    )


def _difference(first: list[Effect], second: list[Effect], correlation: Correlation) -> Interval | None:
    if not first or not second:
        return None
    shown = []
    for at in range(max(len(first), len(second))):
        a, b = first[min(at, len(first) - 1)], second[min(at, len(second) - 1)]
        x, y = critical(a) * a.standard_error, critical(b) * b.standard_error
        margin = math.sqrt(x * x + y * y - 2 * correlation(a, b) * x * y) + a.allowance + b.allowance
        shown.append(around(a.estimate - b.estimate, margin))
    return reduce(spanning, shown)
