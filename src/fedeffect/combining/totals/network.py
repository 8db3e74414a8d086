"""The contributing sites' totals, and the rule by which every figure is stated.

A biased site and a truly different one give the same data. So where sites are unlike the rest, each figure is
worked out with them and without, and its interval spans both.
"""

import math
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import dataclass
from functools import reduce

import numpy as np

from fedeffect.combining.estimate.intervals import UPPER_95, around, spanning, within
from fedeffect.combining.estimate.types import Interval
from fedeffect.combining.totals.agreement import Agreement, Standing
from fedeffect.combining.totals.figures import Pooled
from fedeffect.combining.totals.lacking import Measuring, allowing_for
from fedeffect.combining.totals.reading import Reading
from fedeffect.combining.totals.stating import Contrast
from fedeffect.exact.linalg import dot
from fedeffect.exact.maths import Z_95, floats, total
from fedeffect.exact.message import Message
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.score.plan import Measure, ScorePlan
from fedeffect.messages.sums import Total
from fedeffect.study.model import StudyError
from fedeffect.support.caching import cached_property


@dataclass(frozen=True)
class Network:
    request: PooledScore
    summaries: Mapping[str, Message]
    agreement: Agreement
    batches: Sequence[Total]
    """Those that had enough patients to open."""

    @classmethod
    def of(cls, request: PooledScore, summaries: Mapping[str, Message], totals: Sequence[Total]) -> "Network":
        network = cls(
            request, summaries, Agreement.of(request, summaries), [each for each in totals if each.sums]
        )
        if network.everyone.headline is None:
            column = request.question.cluster
            few = f"patients, or too few clusters of {column!r}," if column else "patients"
            raise StudyError(f"The sites that answered have too few {few} in an arm, even together.")
        return network

    @property
    def plan(self) -> ScorePlan:
        return self.request.plan

    @cached_property
    def sites(self) -> list[str]:
        return sorted(site for batch in self.batches for site in batch.sites)

    def standing(self, standing: Standing) -> list[str]:
        return sorted({*self.agreement.sites(standing)} & {*self.sites})

    def rows_of(self, site: str) -> int:
        return int(self.summaries[site].arrays["rows"][0])

    @cached_property
    def everyone(self) -> Reading:
        return allowing_for(self.measuring, self._without(()))

    @cached_property
    def lacking(self) -> list[str]:
        """The contributing sites that lack a covariate which may have guided their treatment."""
        return [site for site in self.sites if self.agreement.is_lacking(site)]

    @cached_property
    def measuring(self) -> Measuring | None:
        """None if no site lacks a covariate, or too few have them all."""
        if not self.lacking:
            return None
        reading = self._without([*self.lacking, *self.standing("discordant")])
        if reading.headline is None:
            return None
        if any(site in self.agreement.unseen for site in self.lacking):
            return Measuring(reading, may_confound=True)  # no table shows the balance of what they miss
        covariates = self.request.question.covariates
        return Measuring.of(
            reading, {covariates[at] for site in self.lacking for at in self.agreement.gaps[site]}
        )

    @cached_property
    def readings(self) -> list[Reading]:
        """The first gives each estimate. It leaves out only the discordant sites."""
        discordant = self.standing("discordant")
        left_out = [discordant, []] if discordant else [[]]
        if apart := self.standing("apart"):
            left_out.append(discordant + apart)
        readings = [
            allowing_for(self.measuring, self._without(sites)) if sites else self.everyone
            for sites in left_out
        ]
        return [reading for reading in readings if reading.headline is not None]

    @cached_property
    def readings_of_like_patients(self) -> list[Reading]:
        """For curves and profiles, which hold the patients fixed, and so span the measuring sites' own."""
        if self.measuring is None:
            return self.readings
        return [*self.readings, self.measuring.reading]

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
        agreeing = self.readings[0].headline
        assert agreeing is not None
        agreement = self.agreement
        places = [agreement.names.index(site) for site in self.standing("discordant")]
        if not places or agreement.borrowing is None or self.readings[0] is self.everyone:
            return agreeing.difference()
        own = [agreement.own[at].headline for at in places]
        sizes = floats([effect.arms.denominators[0] for effect in own if effect is not None])
        shares = sizes / total(sizes)
        borrowing = agreement.borrowing
        implied = float(dot(shares, (borrowing.implied + agreement.expected)[places]))
        variance = float(np.max(borrowing.implied_variance[places]))
        variance += borrowing.spread * borrowing.spread * float(dot(shares, shares))
        scale = agreeing.scaling.scale
        replaced = around(implied * scale, (Z_95 * math.sqrt(variance) + agreeing.allowance) * scale)
        moved = float(total(sizes) / (total(sizes) + agreeing.arms.denominators[0]))
        # Both parts rest on the same agreeing sites, so their errors add rather than their variances.
        return self.possible(mixed(agreeing.difference(), replaced, moved))

    @cached_property
    def headline(self) -> Interval:
        others = self.difference(self.plan.headline)
        assert others is not None
        return spanning(self.consensus, others)

    def possible(self, found: Interval) -> Interval:
        return within(found, -1.0, 1.0) if self.plan.headline.is_risk else found

    def _without(self, sites: Collection[str]) -> Reading:
        left_out = set(sites)
        batches = [batch for batch in self.batches if left_out.isdisjoint(batch.sites)]
        return Reading(Pooled(self.plan, batches), self.request.encoding)


def mixed(first: Interval, second: Interval, share_of_second: float) -> Interval:
    def between(one: float, other: float) -> float:
        return one + share_of_second * (other - one)

    return Interval(
        between(first.estimate, second.estimate),
        between(first.low, second.low),
        between(first.high, second.high),
    )
