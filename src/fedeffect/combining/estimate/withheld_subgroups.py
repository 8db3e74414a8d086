"""Profiles that say whether a patient is in a subgroup which no site could release.

The sums then show only the effect for like patients inside and outside it together. That stands for the
larger side, within a bound, and says nothing of the smaller.
journal/bugs/withheld-subgroup-widens-profiles.md has the trials.
"""

from dataclasses import dataclass

import numpy as np

from fedeffect.combining.estimate.contributors import Contributors
from fedeffect.combining.estimate.types import Interval
from fedeffect.exact.maths import Floats, total
from fedeffect.study.grammar import parse_condition

_FURTHEST = 2.0
"""By judgement, how far a subgroup's effect may be from the rest's, in the outcome's standard deviations.
For a risk, that is taken at its largest, which is a half."""


@dataclass(frozen=True)
class Withheld:
    network: Contributors
    psi: Floats
    """The profiles, with those subgroups left unspecified."""
    allowance: Floats
    causes: list[str | None]

    def answer(self, row: int, found: Interval) -> Interval | str:
        reach = float(self.allowance[row])
        widened = Interval(found.estimate, found.low - reach, found.high + reach)
        return self.causes[row] or self.network.possible(widened)


def leaving_open(network: Contributors, psi: Floats) -> Withheld:
    request, psi = network.request, psi.copy()
    allowance, causes = np.zeros(len(psi)), list[str | None]([None] * len(psi))
    sent = [site.basis for site in network.agreeing if site.basis and site.basis.gram is not None]
    mix = total(np.array([each.mix for each in sent]), 0)
    shares = mix / mix[0]
    for name, text in sorted(request.question.subgroups.items()):
        column = request.basis.subgroup_column(name)
        follows_modifiers = set(parse_condition(text).columns()) <= set(request.question.modifiers)
        if follows_modifiers or not all(column in each.levelled for each in sent):
            continue
        is_given = ~np.isnan(psi[:, column])
        is_rarer = np.abs(psi[:, column] - shares[column]) > 0.5
        for row in np.flatnonzero(is_rarer).tolist():
            causes[row] = f"No site could release the effect in subgroup {name!r}."
        # The rarer side may all be among the patients of the profile's rarest level.
        rarer = min(shares[column], 1 - shares[column])
        allowance += is_given * np.minimum(rarer / _rarest_level(network, shares, psi), 1.0)
        psi[:, column] = np.nan
    deviation = 0.5 if network.is_risk else request.encoding.outcome.scale
    return Withheld(network, psi, allowance * _FURTHEST * deviation, causes)


def _rarest_level(network: Contributors, shares: Floats, psi: Floats) -> Floats:
    """The least share of the patients that any one of each profile's levels has."""
    basis, least = network.request.basis, np.ones(len(psi))
    for source in basis.covariates:
        if columns := [*basis.levels(source).values()]:
            has = psi[:, columns]
            share = total(has * shares[columns]) + (1 - total(has)) * (1 - total(shares[columns]))
            least = np.fmin(least, np.maximum(share, 1e-9))
    return least
