"""How much each site counts in each figure.

That is seldom its share of the rows. A small hospital may have most of the treated, most of a subgroup, or
the only records of an outcome. Only the summaries' open parts are read.
"""

import math
from collections.abc import Callable, Collection, Mapping
from dataclasses import dataclass

import numpy as np

from fedeffect.combining.totals.figures import once_for_measure
from fedeffect.combining.totals.reading import Reading
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.exact.message import Message
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.score.plan import Measure
from fedeffect.support.caching import cached_property

_SURE = 2.0  # standard deviations of the noise


@dataclass(frozen=True)
class Sizes:
    request: PooledScore
    summaries: Mapping[str, Message]
    own: Mapping[str, Reading]
    """Of the sites that have an effect of their own."""

    @cached_property
    def of(self) -> Callable[[Measure], dict[str, float]]:
        """Each site's part of the measure's population. A row of the whole cohort counts for 1 on average."""
        return once_for_measure(lambda measure: self._by_site(self._sizes(measure)))

    @cached_property
    def in_headline(self) -> dict[str, float]:
        return self.of(self.request.plan.headline)

    def share(self, sites: Collection[str], among: Collection[str], measure: Measure) -> float:
        sizes = self.of(measure)
        theirs, everyone = (math.fsum(sizes[site] for site in each) for each in (sites, among))
        return theirs / everyone if everyone else 0.0

    def variances(self, measure: Measure) -> list[dict[str, float]]:
        """Each site's part of the measure's variance, on some scale.

        The first takes outcomes to vary alike everywhere, and the second as each site's main outcome does.
        """
        by_arms = total(1 / self._arms)
        alike = self._sizes(measure) * self._in_population(measure) * by_arms
        errors = [own.headline.standard_error if own and own.headline else 0.0 for own in self._own]
        spreads = np.square(errors) / by_arms
        usual = np.median(spreads[spreads > 0]) if spreads.any() else 1.0
        return [self._by_site(alike), self._by_site(alike * np.where(spreads > 0, spreads, usual))]

    @cached_property
    def arms(self) -> dict[str, Floats]:
        """Rows. A site that is too small to state them is taken to treat the usual share."""
        return dict(zip(self.summaries, self._arms, strict=True))

    @cached_property
    def _arms(self) -> Floats:
        stated = floats([each.arrays["arms"] for each in self.summaries.values()])
        usual = np.maximum(floats(self.request.plan.headline.population_plan.rows), 1.0)
        return np.where(stated > 0, stated, self._rows[:, None] * usual / total(usual))

    @cached_property
    def _rows(self) -> Floats:
        return floats([each.arrays["rows"][0] for each in self.summaries.values()])

    @cached_property
    def _own(self) -> list[Reading | None]:
        return [*map(self.own.get, self.summaries)]

    @cached_property
    def _has(self) -> Floats:
        """(sites, subgroups and other outcomes)."""
        return floats([each.arrays["lacks"] == 0 for each in self.summaries.values()])

    def _by_site(self, values: Floats) -> dict[str, float]:
        return dict(zip(self.summaries, values.tolist(), strict=True))

    def _in_population(self, measure: Measure) -> Floats:
        """That of the measure's estimand, over the whole cohort."""
        if (estimand := measure.population_plan.estimand) == "ate":
            return self._rows
        control, treated = self._arms.T
        sizes = treated if estimand == "att" else control * treated / (control + treated)
        return floats(sizes * total(self._rows) / total(sizes))

    def _sizes(self, measure: Measure) -> Floats:
        sizes, subgroup = self._in_population(measure), measure.population_plan.subgroup
        if measure.outcome:
            return sizes * self._has[:, len(self.request.question.subgroups) + measure.outcome - 1]
        if subgroup is None:
            return sizes
        rows = self._rows * self._has[:, subgroup]
        shares = floats([self._clear_share(own, subgroup) for own in self._own])
        # The sites that show none of the subgroup share the rows that the plan leaves of it.
        usual = sum(measure.population_plan.rows) / sum(measure.plan.headline.population_plan.rows)
        left = max(float(usual * total(self._rows) - total(shares * rows)), 1.0)
        elsewhere = min(left / max(float(total(rows * (shares == 0))), 1.0), 1.0)
        return floats(sizes * self._has[:, subgroup] * np.where(shares > 0, shares, elsewhere))

    def _clear_share(self, own: Reading | None, subgroup: int) -> float:
        """Of a site's population that is in a subgroup, or 0 if noise could explain it."""
        mix = own.totals.part("mix") if own else None
        if mix is None or subgroup not in self._signs:
            return 0.0
        place, unit = self._signs[subgroup]
        everyone = float(mix.values[0])
        inside = (everyone + unit * float(mix.values[place])) / 2
        noise = math.sqrt(mix.variances[0] + unit * unit * mix.variances[place]) / 2
        return inside / max(everyone, inside) if inside > _SURE * noise else 0.0

    @cached_property
    def _signs(self) -> dict[int, tuple[int, float]]:
        """For each subgroup: the place of the feature that is 1 inside and -1 outside, and its unit."""
        if (features := self.request.features) is None:
            return {}
        return {
            trait.source: (at, float(features.scales[0] / features.scales[at]))
            for at, feature in enumerate(features.features)
            for trait in feature.traits
            if trait.column is None and feature.shapes == (*trait.plain,)
        }
