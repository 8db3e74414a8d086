"""The effect for patients with given traits, each modifier's curve, and whether the effect varies at all."""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from dataclasses import dataclass, replace
from functools import reduce
from itertools import compress

import numpy as np

from ...combining.estimate.intervals import multiplied, spanning
from ...combining.estimate.types import Interval, ModifierPoint, Omission
from ...combining.totals.network import Network
from ...combining.totals.profile_fit import ProfileFit, ProfileSums
from ...exact.maths import Floats, chi2_tail, floats
from ...messages.cohort.encoding import Number
from ...messages.gaps import gaps_of, shares_of
from ...messages.learner.problem import CODE_UNIT
from ...messages.score.effect_features import EffectFeatures
from ...messages.score.effect_traits import Bins, LevelTrait, NumberTrait, Trait, is_misread_if_odd
from ...study.conditions import ColumnMismatch, Mask
from ...study.dates import TEMPORAL
from ...study.grammar import parse_condition

_POINTS = 0.4 * np.arange(-4, 5)  # normal scores


@dataclass(frozen=True)
class Profiles:
    network: Network
    features: EffectFeatures
    sums: Sequence[ProfileSums]
    """For each of the network's readings."""

    @classmethod
    def of(cls, network: Network) -> "Profiles | None":
        features = network.request.features
        if features is None:
            return None
        found = (ProfileSums.of(reading, features) for reading in network.readings_of_like_patients)
        sums = [each for each in found if each is not None]
        return cls(network, features, sums) if sums else None

    def at(self, bins: Mapping[Trait, Bins]) -> list[Interval]:
        """The mean effect among patients with these traits, whatever their others."""
        readings = []
        for sums in self.sums:
            found = self.by_knowing_sites(sums, bins, lambda its: ProfileFit(its, bins).intervals())
            readings += [
                [multiplied(each, by) for each in found] for by in self.network.multiples(sums.reading)
            ]
        return [self.network.possible(reduce(spanning, row)) for row in zip(*readings, strict=True)]

    def by_knowing_sites(
        self, sums: ProfileSums, bins: Mapping[Trait, Bins], fit: Callable[[ProfileSums], list[Interval]]
    ) -> list[Interval]:
        """The fit without the sites that know only some of these traits, which would pass for the others.

        A profile with a blank is like those sites' patients, and so is fitted with them.
        """
        partial = self.knowing_some(bins).intersection(self.network.agreement.names)
        totals = sums.reading.totals
        batches = [each for each in totals.batches if partial.isdisjoint(each.sites)]
        if len(batches) == len(totals.batches):
            return fit(sums.for_traits(bins))
        knowing = ProfileSums.of(
            replace(sums.reading, totals=replace(totals, batches=batches)), self.features
        )
        is_filled = np.all([each > 0 for each in bins.values()], axis=0).tolist()
        fits = zip(*(fit(each.for_traits(bins)) for each in (sums, knowing or sums)), strict=True)
        return [pair[filled] for pair, filled in zip(fits, is_filled, strict=True)]

    def knowing_some(self, traits: Iterable[Trait]) -> set[str]:
        """The sites that are blank in some of these traits, but not in all."""
        blank = [self._blank_in(trait) for trait in traits]
        return set.union(*blank) - set.intersection(*blank)

    def _blank_in(self, trait: Trait) -> set[str]:
        network = self.network
        if trait.column is None:
            return set(compress(network.sites, network.lacks[:, trait.source]))
        gaps = gaps_of(
            floats([shares_of(network.summaries[site].arrays["filled"]) for site in network.sites])
        )
        return {*compress(network.sites, (trait.source in gap for gap in gaps)), *self.off_scale(trait)}

    def curve(self, modifier: str) -> tuple[ModifierPoint, ...]:
        trait = next((each for each in self.features.traits if each.column and each.name == modifier), None)
        if trait is None:
            return ()
        if isinstance(trait, NumberTrait):
            values = _points(trait.column)
            labels = values.tolist()
            bins = {trait: trait.bins(trait.column.encode(values)), **dict(self._decided(modifier, values))}
        else:
            assert trait.column is not None
            labels = [*trait.column.levels[: trait.named], *trait.column.labels[-1:] * trait.column.blanks]
            bins = {trait: np.arange(1, len(labels) + 1) % (trait.named + 1)}
        if not labels:
            return ()
        return tuple(compress(map(ModifierPoint, labels, self.at(bins)), self.seen(trait, bins[trait])))

    def seen(self, trait: Trait, bins: Bins) -> Mask:
        """Which of these bins surely hold enough patients to have an effect."""
        first = self.sums[0]
        if trait.column is None:
            return np.array([False, *self._compared(trait)])[bins]
        is_counted = isinstance(trait, LevelTrait) | (bins == 0)
        return ~is_counted | np.isin(bins, [each for its, each in first.seen if its is trait])

    def variation(self) -> tuple[float | None, int, float | None]:
        """A test of whether the effect varies: its statistic, degrees of freedom and p-value."""
        statistic, degrees = self.sums[0].for_traits(self.features.traits).wald()
        return (statistic, degrees, chi2_tail(statistic, degrees)) if degrees else (None, 0, None)

    def off_scale(self, trait: Trait) -> list[str]:
        """The sites whose patients count as blank in a modifier, since they code it unlike the network."""
        if trait.column is None or not is_misread_if_odd(trait.column):
            return []
        return [
            site for site in self.network.sites if self.network.summaries[site].arrays["odd"][trait.source]
        ]

    def omissions(self) -> Iterator[Omission]:
        for trait in self.features.traits:
            if trait.column and (left_out := sorted(self._blank_in(trait))):
                yield Omission(f"modifiers.{trait.name}", tuple(left_out))

    def _compared(self, subgroup: Trait) -> tuple[bool, bool]:
        """Whether there is an effect outside a subgroup, and inside. If it is withheld, the larger has
        one."""
        plan = self.network.plan
        measure = next(each for each in plan.measures() if each.population_plan.subgroup == subgroup.source)
        if self.sums[0].reading.contrast(measure) is not None:
            return True, True
        if measure.population_plan.is_barred:
            return False, False
        is_most = 2 * sum(measure.population_plan.rows) > sum(plan.populations[0].rows)
        return not is_most, is_most

    def _decided(self, modifier: str, values: Floats) -> Iterator[tuple[Trait, Bins]]:
        """The subgroups that read only this number, with their bins at these values."""
        for trait in self.features.traits:
            if trait.column:
                continue
            condition = parse_condition(self.network.request.question.subgroups[trait.name])
            if {*condition.columns()} != {modifier}:
                continue
            # The encoding does not say whether these are dates or times. The constants fit only one kind.
            for kind in (np.ndarray, *TEMPORAL.values()):
                with suppress(ColumnMismatch):
                    yield trait, 1 + condition.evaluate({modifier: values.view(kind)}).holds.astype(np.intp)
                    break


def _points(column: Number) -> Floats:
    """A number's few values, or else some across its range, with the fewest digits that keep them in
    place."""
    if not column.continuous:
        return floats(column.knots)
    spaced = column.decode(_POINTS * CODE_UNIT)
    values = np.clip(spaced, *column.bounds)
    slack = np.gradient(spaced) / 10
    tried = (floats([float(f"{value:.{digits}g}") for value in values]) for digits in range(3, 17))
    return np.unique(next((each for each in tried if (np.abs(each - values) <= slack).all()), values))
