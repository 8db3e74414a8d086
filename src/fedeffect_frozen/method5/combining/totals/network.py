"""The contributing sites' totals, and the rule by which every figure is stated.

A biased site and a truly different one give the same data. So where sites are unlike the rest, each figure is
worked out with them and without, and its interval spans both.
"""

import math
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass, fields, replace
from functools import reduce

import numpy as np

from ...combining.estimate.intervals import UPPER_95, spanning, within
from ...combining.estimate.types import Interval
from ...combining.totals.agreement import Agreement, Standing, is_impossible
from ...combining.totals.copies import inflation
from ...combining.totals.figures import Pooled
from ...combining.totals.lacking import Lacking
from ...combining.totals.reading import Reading
from ...combining.totals.stating import Contrast
from ...combining.totals.unlearned import unlearned_shares
from ...exact.linalg import dot
from ...exact.maths import Z_95, Floats, floats, total
from ...exact.message import Message
from ...messages.gaps import shares_of
from ...messages.pooled import PooledScore
from ...messages.score.plan import Measure, ScorePlan
from ...messages.sums import Total
from ...study.model import StudyError
from ...study.spelling import some_of
from ...support.caching import cached_property

_NOISY = "Its policy asks for so much noise that its sums would swamp those of the other sites."


@dataclass(frozen=True)
class Network:
    request: PooledScore
    summaries: Mapping[str, Message]
    agreement: Agreement
    batches: Sequence[Total]
    """Those that had enough patients to open."""

    @classmethod
    def of(cls, request: PooledScore, summaries: Mapping[str, Message], totals: Sequence[Total]) -> "Network":
        _require_covariates(request, summaries)
        opened = [each for each in totals if each.sums]
        network = cls._checked(request, summaries, Agreement.of(request, summaries), opened)
        if not (network.lacking and network.lacking.is_shown):
            return network
        agreement = network.agreement
        biased = {site: agreement.gaps.reason(request.question, site) for site in network.standing("exposed")}
        return cls._checked(request, summaries, agreement.without(biased), opened)

    @classmethod
    def _checked(
        cls, request: PooledScore, summaries: Mapping[str, Message], agreement: Agreement, opened: list[Total]
    ) -> "Network":
        batches = [each for each in opened if agreement.refused.keys().isdisjoint(each.sites)]
        network = cls(request, summaries, agreement, batches)
        headline = network._without(()).headline
        if headline is None and (noisy := network._swamping()):
            return cls._checked(request, summaries, agreement.without(dict.fromkeys(noisy, _NOISY)), opened)
        if headline is None and agreement.refused:
            reasons = some_of((f"{site}: {reason}" for site, reason in agreement.refused.items()), 2)
            raise StudyError(f"Too few sites can contribute. {reasons}")
        if headline is None:
            column = request.question.cluster
            few = f"patients, or too few clusters of {column!r}," if column else "patients"
            few += " within `trim`" * bool(request.question.trim)
            raise StudyError(f"The sites that answered have too few {few} in an arm, even together.")
        if is_impossible(headline):
            raise StudyError(
                "The sites' sums give a risk far outside 0 to 1, so the models or the computation are at "
                "fault, and nothing is published. Report it with the study's file."
            )
        return network

    def _swamping(self) -> list[str]:
        """The sites of the batches that give no effect by themselves, if some other batch does."""
        found: list[str] = []
        for batch in self.batches:
            if Pooled(self.plan, [batch]).means(self.plan.headline) is None:
                found += batch.sites
        return found if len(found) < len(self.sites) else []

    @property
    def plan(self) -> ScorePlan:
        return self.request.plan

    @cached_property
    def sites(self) -> list[str]:
        return sorted(site for batch in self.batches for site in batch.sites)

    @cached_property
    def lacks(self) -> Floats:
        """(sites, subgroups and other outcomes)."""
        return floats([self.summaries[site].arrays["lacks"] for site in self.sites])

    def standing(self, standing: Standing) -> list[str]:
        return sorted({*self.agreement.sites(standing)} & {*self.sites})

    def rows_of(self, site: str) -> int:
        return self.agreement.gaps.rows[site]

    @cached_property
    def everyone(self) -> Reading:
        return self._allowing(())

    @cached_property
    def lacking(self) -> Lacking | None:
        """None unless a contributing site lacks a covariate which may have guided its treatment."""
        if self.agreement.gaps.foreseen.keys().isdisjoint(self.sites):
            return None
        odd = self.standing("discordant") + self.standing("apart")
        exposed = self._without(odd + self.standing("agreeing"))
        return Lacking(
            self.agreement, self._without(odd), exposed, self._without(odd + self.standing("exposed"))
        )

    @cached_property
    def readings(self) -> list[Reading]:
        """The first gives each estimate. It leaves out only the discordant sites."""
        discordant = self.standing("discordant")
        apart = self.standing("apart")
        left_out = [discordant, []] if discordant else [[]]
        if apart:
            left_out.append(discordant + apart)
        if len(apart) == 2:
            left_out += [[*discordant, site] for site in apart]
        readings = [self._allowing(sites) if sites else self.everyone for sites in left_out]
        return [reading for reading in readings if reading.headline is not None]

    @cached_property
    def soundest(self) -> Reading:
        """Of the sites that are neither discordant nor exposed to a bias by what they lack."""
        if self.lacking is None or not self.standing("exposed") or self.lacking.measuring.headline is None:
            return self.readings[0]
        return self.lacking.measuring

    @cached_property
    def readings_of_like_patients(self) -> list[Reading]:
        """For figures whose bias from a lacking covariate is not weighed, and which span the soundest too."""
        return self.readings if self.soundest is self.readings[0] else [*self.readings, self.soundest]

    def state(self, show: Callable[[Reading], Interval | None]) -> Interval | None:
        shown = [found for found in map(show, self.readings) if found is not None]
        return reduce(spanning, shown) if shown else None

    def of_measure(self, measure: Measure, show: Callable[[Contrast], Interval | None]) -> Interval | None:
        def shown(reading: Reading) -> Interval | None:
            contrast = reading.contrast(measure)
            return None if contrast is None else show(contrast)

        return self.state(shown)

    def difference(self, measure: Measure, quantile: float = UPPER_95) -> Interval | None:
        return self.of_measure(measure, lambda contrast: contrast.difference(quantile))

    @cached_property
    def face_value(self) -> Contrast:
        assert self.everyone.headline is not None
        return self.everyone.headline

    @cached_property
    def consensus(self) -> Interval:
        """The headline, with each discordant site replaced by what the others imply for its patients."""
        discordant = self.standing("discordant")
        agreeing = self._allowing(discordant, for_everyone=False).headline if discordant else None
        if agreeing is None:
            return self.face_value.difference()
        own = [self.agreement.effects[site].headline for site in discordant]
        sizes = floats([effect.arms.denominators[0] for effect in own if effect is not None])
        moved = float(total(sizes) / (total(sizes) + agreeing.arms.denominators[0]))
        # Both parts rest on the same agreeing sites, so their errors add rather than their variances.
        return self.possible(mixed(agreeing.difference(), self.implied(discordant, sizes), moved))

    def implied(self, sites: Sequence[str], sizes: Floats) -> Interval:
        """What the other sites imply for the patients of these, which count by their `sizes`."""
        agreement = self.agreement
        borrowing = agreement.borrowing
        assert borrowing is not None
        others = self._allowing(sites, for_everyone=False).headline or self.face_value
        places = [agreement.places[site] for site in sites]
        shares = sizes / total(sizes)
        implied = float(dot(shares, (borrowing.implied + agreement.expected)[places]))
        variance = float(np.max(borrowing.implied_variance[places]))
        variance += borrowing.spread * borrowing.spread * float(dot(shares, shares))
        reach = Z_95 * math.sqrt(variance) + others.allowance
        ends = [implied, *(others.estimate + self._carried(sites, others)).tolist()]
        return Interval(
            *(floats([implied, min(ends) - reach, max(ends) + reach]) * others.scaling.scale).tolist()
        )

    @cached_property
    def headline(self) -> Interval:
        others = (reading.headline for reading in self.readings[1:])
        return reduce(spanning, (each.difference() for each in others if each), self.consensus)

    def possible(self, found: Interval) -> Interval:
        return within(found, -1.0, 1.0) if self.plan.headline.is_risk else found

    def _without(self, sites: Collection[str]) -> Reading:
        left_out = set(sites)
        batches = [batch for batch in self.batches if left_out.isdisjoint(batch.sites)]
        rows = {site: self.rows_of(site) for batch in batches for site in batch.sites}
        repeats = inflation(self.agreement.copies, rows)
        return Reading(
            Pooled(self.plan, batches, repeats),
            self.request.encoding,
            unlearned=unlearned_shares(self.request),
        )

    def _allowing(self, left_out: Sequence[str], *, for_everyone: bool = True) -> Reading:
        """A reading that allows for lacking covariates, and may allow for the patients that it leaves out."""
        reading = self._without(left_out)
        by_mix = np.zeros(2)
        if left_out and for_everyone and reading.headline is not None:
            share = sum(map(self.rows_of, left_out)) / sum(map(self.rows_of, self.sites))
            moves = share * self._carried(left_out, reading.headline)
            by_mix = np.maximum([-moves.min(), moves.max()], 0.0)

        def further(measure: Measure) -> Floats:
            by_gaps = self.lacking.allowances(measure) if self.lacking else 0.0
            return by_mix * (measure.outcome == 0) + by_gaps

        return widened(reading, further)

    def _carried(self, sites: Sequence[str], others: Contrast) -> Floats:
        """What the effect in these sites' patients may add to that of the `others`.

        The shared models give one figure, to within half of itself. An amount such as a cost may instead
        change by the same share everywhere. The sites' own outcomes play no part, since they are in doubt.
        """
        agreement = self.agreement
        rest = sorted({*self.sites} - {*sites}) or self.sites
        by_models = (agreement.expected_over(sites) - agreement.expected_over(rest)) * floats([0.5, 1.5])
        means = others.scaling.centre / others.scaling.scale + others.arms.values
        if others.is_risk or means.min() <= 0:
            return by_models
        higher = agreement.expected_outcome(sites) - agreement.expected_outcome(rest)
        return np.append(by_models, others.estimate * max(higher / float(total(means) / 2), -1.0))


def _require_covariates(request: PooledScore, summaries: Mapping[str, Message]) -> None:
    filled = floats([shares_of(summary.arrays["filled"]) for summary in summaries.values()]).max(axis=0)
    blank = [repr(name) for name, has in zip(request.question.covariates, filled, strict=True) if not has]
    if blank and not request.question.is_omop:
        raise StudyError(
            f"No site that answered has any values of {some_of(blank, 5)}. Map the column, or take it out of "
            "the study's covariates."
        )


@dataclass(frozen=True, kw_only=True)
class _Widened(Reading):
    further: Callable[[Measure], Floats]

    def while_followed(self, measure: Measure) -> Contrast | None:
        found = super().while_followed(measure)
        if found is None:
            return None
        below, above = (floats(found.allowances) + self.further(measure)).tolist()
        return replace(found, allowances=(below, above))


def widened(reading: Reading, further: Callable[[Measure], Floats]) -> Reading:
    """The reading, with further allowances below and above each effect."""
    return _Widened(**{each.name: getattr(reading, each.name) for each in fields(Reading)}, further=further)


def mixed(first: Interval, second: Interval, share_of_second: float) -> Interval:
    def between(one: float, other: float) -> float:
        return one + share_of_second * (other - one)

    return Interval(
        between(first.estimate, second.estimate),
        between(first.low, second.low),
        between(first.high, second.high),
    )
