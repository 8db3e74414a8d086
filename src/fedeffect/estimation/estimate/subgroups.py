"""Effects in subgroups, and the differences between them."""

import math
from collections.abc import Callable
from itertools import combinations

import numpy as np
from msgspec import UNSET, UnsetType

from fedeffect.estimation.estimate.intervals import around, critical, spanning
from fedeffect.estimation.estimate.network import Network, Pick
from fedeffect.estimation.estimate.omissions import Has
from fedeffect.estimation.estimate.profiles import Profiles
from fedeffect.estimation.estimate.types import Contrast, Interval, Range, Subgroup
from fedeffect.estimation.methods import OMISSIONS
from fedeffect.estimation.score.moments import Effect
from fedeffect.estimation.score.view import SiteSums
from fedeffect.exact.maths import exp, log, total

Correlation = Callable[[Effect, Effect], float]


def subgroups(network: Network) -> dict[str, Subgroup]:
    names = sorted(network.request.question.subgroups)
    # Sidak's level holds for all the subgroups at once, however they overlap.
    together = (1 + float(exp(log(0.95) / max(len(names), 1)))) / 2
    found = {}
    for name in names:
        parts = dict(zip(network.names, map(_inside(name), network.sums), strict=True))
        rows = sum(part.rows for part in parts.values() if part is not None)
        omitted = tuple(site for site, part in parts.items() if part is None)
        column = network.request.basis.subgroup_column(name)
        one, joint = (
            network.headline(_inside(name), column),
            network.headline(_inside(name), column, together),
        )
        if one is None or joint is None:
            found[name] = Subgroup(None, None, None, rows, omitted)
        else:
            found[name] = Subgroup(
                one.estimate, one.low, one.high, rows, omitted, Range(joint.low, joint.high)
            )
    return found


def contrasts(network: Network, profiles: Profiles | None) -> tuple[Contrast, ...]:
    """Each subgroup against everyone else, and against each other subgroup."""
    names = sorted(network.request.question.subgroups)
    pairs = [*((name, None) for name in names), *combinations(names, 2)]
    return tuple(filter(None, (_contrast(network, profiles, *pair) for pair in pairs)))


def _contrast(network: Network, profiles: Profiles | None, name: str, against: str | None) -> Contrast | None:
    """Over the sites that have both sides, or it would also compare one set of hospitals with another."""
    sides = _inside(name), _outside(name) if against is None else _inside(against)
    omitted: tuple[str, ...] | UnsetType = UNSET
    if OMISSIONS.applies(network.request.method):

        def has_both(site: SiteSums) -> bool:
            return site.subgroups[name] is not None and site.subgroups[against or name] is not None

        sides, omitted = (_where(has_both, sides[0]), _where(has_both, sides[1])), network.without(has_both)
    correlation = _with_the_rest if against is None else _correlation(profiles, name, against)
    shown = _difference(network.readings(sides[0]), network.readings(sides[1]), correlation)
    return None if shown is None else Contrast(name, against, shown, omitted)


def _where(has: Has, pick: Pick) -> Pick:
    return lambda site: pick(site) if has(site) else None


def _inside(name: str) -> Pick:
    return lambda site: site.subgroups[name]


def _outside(name: str) -> Pick:
    return lambda site: None if (part := site.subgroups[name]) is None else site.everyone.without(part)


def _with_the_rest(inside: Effect, outside: Effect) -> float:
    """The correlation of their estimates, which share no patients but do share noise."""
    covariance = (inside.shared_noise - inside.added) / (inside.weight * outside.weight)
    return min(max(covariance / (inside.standard_error * outside.standard_error), -1.0), 0.99)


def _correlation(profiles: Profiles | None, first: str, second: str) -> Correlation:
    """Of two subgroups' estimates, from the patients in both. Zero, where it is unknown, is the safe side."""
    if profiles is None:
        return lambda a, b: 0.0
    basis, noise = profiles.network.request.basis, profiles.sums.noise[1:]
    sent = [site.basis.crossed for site in profiles.network.agreeing if site.basis is not None]
    if crossed := [each[1] for each in sent if each is not None]:
        noise = total(np.array(crossed), 0)
    i, j = basis.subgroup_column(first), basis.subgroup_column(second)
    spreads = noise[i - 1, i] * noise[j - 1, j]
    sampling = min(float(noise[i - 1, j]) / math.sqrt(spreads), 0.99) if spreads > 0 else 0.0
    return lambda a, b: (
        sampling * math.sqrt((1 - a.noise_variance / a.variance) * (1 - b.noise_variance / b.variance))
    )


def _difference(first: list[Effect], second: list[Effect], correlation: Correlation) -> Interval | None:
    if not first or not second:
        return None
    shown = []
    for a, b in ((first[0], second[0]), (first[-1], second[-1])):
        x, y = critical(a) * a.standard_error, critical(b) * b.standard_error
        margin = math.sqrt(x * x + y * y - 2 * correlation(a, b) * x * y) + a.allowance + b.allowance
        shown.append(around(a.estimate - b.estimate, margin))
    return spanning(*shown)
