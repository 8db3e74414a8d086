"""The contributing sites' totals, and the rule by which every figure is stated.

A biased site and a truly different one give the same data. So where sites are unlike the rest, each figure is
worked out with them and without, and its interval spans both.
"""

import math
from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from dataclasses import dataclass, fields, replace
from functools import partial, reduce
from itertools import chain

import numpy as np

from fedeffect.combining.estimate.figure import Figure, mixed
from fedeffect.combining.estimate.intervals import UPPER_95, spanning, within
from fedeffect.combining.estimate.types import Interval
from fedeffect.combining.totals.carrying import Comparison, Omitting, Scale
from fedeffect.combining.totals.figures import Pooled, once_for_measure
from fedeffect.combining.totals.hazards import RatioOf
from fedeffect.combining.totals.judging.agreement import Agreement
from fedeffect.combining.totals.judging.faults import is_impossible, swamping_noise
from fedeffect.combining.totals.judging.findings import Standing
from fedeffect.combining.totals.judging.judge import judge
from fedeffect.combining.totals.judging.shared_patients import inflation
from fedeffect.combining.totals.judging.unadjusted_bias import UnadjustedBias, Weighed
from fedeffect.combining.totals.reading import Reading
from fedeffect.combining.totals.stating import Contrast
from fedeffect.combining.totals.unlearned import unlearned_shares
from fedeffect.exact.linalg import dot
from fedeffect.exact.maths import Z_95, Floats, floats, total
from fedeffect.exact.message import Message
from fedeffect.messages.gaps import shares_of
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.score.plan import Measure, ScorePlan
from fedeffect.messages.sums import Total
from fedeffect.study.model import StudyError
from fedeffect.study.spelling import some_of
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
        _require_covariates(request, summaries)
        agreement = judge(request, summaries)
        opened = [agreement.miscodings.sound_parts(each) for each in totals if each.sums]
        network = cls._checked(request, summaries, agreement, opened)
        if network.lacking and (biased := network.lacking.findings(request.question)):
            return cls._checked(request, summaries, network.agreement.given(biased), opened)
        return network

    @classmethod
    def _checked(
        cls, request: PooledScore, summaries: Mapping[str, Message], agreement: Agreement, opened: list[Total]
    ) -> "Network":
        excluded = agreement.verdicts.excluded
        batches = [each for each in opened if excluded.keys().isdisjoint(each.sites)]
        network = cls(request, summaries, agreement, batches)
        headline = network.without(()).headline
        if headline is None and (noisy := swamping_noise(request.plan, batches)):
            return cls._checked(request, summaries, agreement.given(noisy), opened)
        if headline is None and excluded:
            reasons = some_of((f"{site}: {reason}" for site, reason in excluded.items()), 2)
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

    def standing(self, *standings: Standing) -> list[str]:
        """The contributing sites that have one of these."""
        return sorted({*self.agreement.verdicts.sites(*standings)} & {*self.sites})

    def rows_of(self, site: str) -> int:
        return self.agreement.missing.rows[site]

    def share_of(self, sites: Collection[str], measure: Measure | None = None) -> float:
        """Of a measure's population, or the headline's."""
        return self.agreement.sizes.share(sites, self.sites, measure or self.plan.headline)

    @cached_property
    def everyone(self) -> Reading:
        return self._allowing(())

    @cached_property
    def lacking(self) -> UnadjustedBias | None:
        """None unless a contributing site lacks a covariate which may have guided its treatment."""
        if self.agreement.missing.foreseen.keys().isdisjoint(self.sites):
            return None
        odd = self.standing("discordant", "outlying")
        unadjusted = self.without(odd + self.standing("agreeing"))
        return UnadjustedBias(
            self.agreement, self.without(odd), unadjusted, self.without(odd + self.standing("unadjusted"))
        )

    @cached_property
    def _cuts(self) -> list[Omitting]:
        cuts = map(self._cut, self.agreement.verdicts.left_out(self.sites))
        return [cut for cut in cuts if cut.reading.headline is not None]

    def _cut(self, left_out: Sequence[str]) -> Omitting:
        if not left_out:
            return Omitting(self.everyone, self.everyone, None)
        theirs = self.without({*self.sites} - {*left_out})
        return Omitting(self._allowing(left_out), self._allowing(left_out, for_everyone=False), theirs)

    @cached_property
    def readings(self) -> list[Reading]:
        """The first gives each estimate. It leaves out only the discordant sites."""
        return [cut.reading for cut in self._cuts]

    @cached_property
    def soundest(self) -> Reading:
        """Of the sites that are neither discordant nor unadjusted."""
        if self.lacking is None or not self.standing("unadjusted") or self.lacking.adjusted.headline is None:
            return self.readings[0]
        return self.lacking.adjusted

    @cached_property
    def readings_of_like_patients(self) -> list[Reading]:
        """For figures whose bias from a lacking covariate is not weighed, and which span the soundest too."""
        return self.readings if self.soundest is self.readings[0] else [*self.readings, self.soundest]

    def multiples(self, reading: Reading) -> list[float]:
        """What a reading's effect in like patients may be multiplied by, at the baselines of every site.

        The likeliest is first.
        """
        agreement = self.agreement
        kept = [site for batch in reading.totals.batches for site in batch.sites]
        excess = agreement.baselines.factors - 1
        times = (1 + agreement.mean_over(self.sites, excess)) / (1 + agreement.mean_over(kept, excess))
        scales = [scale for cut, scale in self._stand_ins if cut.reading is reading]
        return [float(times[scale or Scale.DIFFERENCE]) for scale in scales] or [1.0]

    def state(self, show: Callable[[Reading], Interval | None]) -> Interval | None:
        return _spanned(map(show, self.readings))

    def of_figure(self, figure: Comparison, show: Callable[[Contrast], Interval | None]) -> Interval | None:
        found = (cut.contrast(figure, scale) for cut, scale in self._stand_ins)
        return _spanned(show(each) for each in found if each)

    @cached_property
    def _stand_ins(self) -> list[tuple[Omitting, Scale | None]]:
        """The ways of standing in for the sites that are left out. The nearest to the consensus is first."""
        likely = self.agreement.baselines.likely
        first, *others = ([(cut, scale) for scale in cut.scales(likely)] for cut in self._cuts)

        def distance(stand_in: tuple[Omitting, Scale | None]) -> float:
            cut, scale = stand_in
            found = cut.contrast(lambda reading: reading.headline, scale)
            return abs(found.difference().estimate - self.consensus.estimate) if found else math.inf

        return [*sorted(first, key=distance), *chain(*others)]

    def of_measure(self, measure: Measure, show: Callable[[Contrast], Interval | None]) -> Interval | None:
        return self.of_figure(lambda reading: reading.contrast(measure), show)

    def weighing_gaps(self, figure: Comparison) -> Comparison:
        """For a figure that a lacking covariate may bias where it does not bias the headline."""
        if self.lacking is None:
            return figure
        weighed = self.lacking.of_figure(figure, self.plan.headline)

        def corrected(reading: Reading) -> Contrast | None:
            found = figure(reading)
            if found is None:
                return None
            further = np.maximum(weighed.allowances - found.allowances, 0.0)
            return replace(found.corrected(0.0, further), correction=weighed.correction)

        return corrected

    def heeding_gaps(self, figure: Comparison) -> Comparison:
        """For a figure of the headline's curves, which has its share of the headline's allowances."""
        if self.lacking is None:
            return figure
        least = self.lacking.shown_in(figure, self.plan.headline)

        def allowing(reading: Reading) -> Contrast | None:
            found = figure(reading)
            return found and found.corrected(0.0, np.maximum(least - found.allowances, 0.0))

        return allowing

    def of_ratio(
        self,
        ratio: RatioOf,
        measure: Measure,
        quantile: float = UPPER_95,
        show: Callable[[Figure], Interval | None] = Figure.exponentiated,
    ) -> Interval | None:
        """Of hazards or of rates."""
        least = np.zeros(2)
        if self.lacking:
            least = self.lacking.shown_in(lambda reading: reading.plain_ratio(ratio, measure), measure)
        found = (reading.log_ratio(ratio, measure, quantile) for reading in self.readings)
        return _spanned(show(each.allowing(least)) for each in found if each)

    def difference(self, measure: Measure, quantile: float = UPPER_95) -> Interval | None:
        return self.of_measure(measure, lambda contrast: contrast.difference(quantile))

    @cached_property
    def face_value(self) -> Contrast:
        assert self.everyone.headline is not None
        return self.everyone.headline

    @cached_property
    def consensus(self) -> Figure:
        """The headline, with each discordant site replaced by what the others imply for its patients."""
        discordant = self.standing("discordant")
        agreeing = self._allowing(discordant, for_everyone=False).headline if discordant else None
        if agreeing is None:
            return self.face_value.figure()
        own = [self.agreement.effects[site].headline for site in discordant]
        sizes = floats([effect.arms.denominators[0] for effect in own if effect is not None])
        moved = float(total(sizes) / (total(sizes) + agreeing.arms.denominators[0]))
        return mixed(agreeing.figure(), self.implied(discordant, sizes), moved)

    def implied(self, sites: Sequence[str], sizes: Floats) -> Figure:
        """What the other sites imply for the patients of these, which count by their `sizes`."""
        agreement = self.agreement
        borrowing = agreement.borrowing
        assert borrowing is not None
        others = self._allowing(sites, for_everyone=False).headline or self.face_value
        places = [agreement.places[site] for site in sites]
        shares = sizes / total(sizes)
        baselines = agreement.baselines
        implied = float(dot(shares, (borrowing.implied + agreement.expected)[places])) + others.correction
        by_scale = dot(shares, (baselines.by_scale - baselines.shifts_if_replaced)[:, places])
        times = dot(shares, np.where(baselines.is_doubtful, 1.0, baselines.factors)[:, places])
        times /= agreement.mean_over(self._rest(sites), baselines.factors)
        variance = float(np.max(borrowing.implied_variance[places]))
        variance += borrowing.spread * borrowing.spread * float(dot(shares, shares))
        most = max(times[baselines.likely].max(), 1.0)
        ends = [
            implied,
            *(implied + by_scale[baselines.likely]),
            *(others.estimate + self._carried(sites, others)),
        ]
        centres = floats([min(ends), max(ends)]) - implied
        errors, allowances = np.full(2, math.sqrt(variance)), np.full(2, others.allowance)
        return Figure(implied, errors * most, Z_95, allowances * most, centres).times(others.scaling.scale)

    @cached_property
    def headline(self) -> Figure:
        if len(self._cuts) == 1:
            return self.consensus
        found = (cut.contrast(lambda reading: reading.headline, scale) for cut, scale in self._stand_ins)
        return reduce(Figure.spanning, (each.figure() for each in found if each), self.consensus)

    def stated(self, effect: Figure) -> Interval:
        """An effect on the main outcome."""
        return self.possible(effect.interval())

    def possible(self, found: Interval) -> Interval:
        return within(found, -1.0, 1.0) if self.plan.headline.is_risk else found

    def without(self, sites: Collection[str]) -> Reading:
        """The other sites' sums, with only the allowances that those give."""
        left_out = set(sites)
        batches = [batch for batch in self.batches if left_out.isdisjoint(batch.sites)]
        repeats = once_for_measure(partial(self._repeats, batches)) if self.agreement.copies else None
        return Reading(
            Pooled(self.plan, batches, repeats),
            self.request.encoding,
            unlearned=unlearned_shares(self.request),
            remedy=self.request.question.design.remedy,
        )

    def _repeats(self, batches: Sequence[Total], measure: Measure) -> float:
        sites = [site for batch in batches if f"means {measure.name}" in batch.sums for site in batch.sites]
        return max(
            inflation(self.agreement.copies, {site: variances[site] for site in sites})
            for variances in self.agreement.sizes.variances(measure)
        )

    def _allowing(self, left_out: Sequence[str], *, for_everyone: bool = True) -> Reading:
        """A reading that allows for lacking covariates, and may allow for the patients that it leaves out."""
        reading = self.without(left_out)
        by_mix = np.zeros(2)
        if left_out and for_everyone and reading.headline is not None:
            moves = self._carried(left_out, reading.headline)
            by_mix = np.maximum([-moves.min(), moves.max()], 0.0)

        def further(measure: Measure) -> Weighed:
            by_gaps = self.lacking.of_measure(measure) if self.lacking else Weighed(np.zeros(2))
            share = self.share_of(left_out, measure) if by_mix.any() else 0.0
            by_sites = (share * by_mix + self.agreement.by_swaps) * (measure.outcome == 0)
            return replace(by_gaps, allowances=by_gaps.allowances + by_sites)

        return widened(reading, further)

    def _rest(self, sites: Collection[str]) -> list[str]:
        return sorted({*self.sites} - {*sites}) or self.sites

    def _carried(self, sites: Sequence[str], others: Contrast) -> Floats:
        """What the effect in these sites' patients may add to that of the `others`.

        The shared models give one figure, to within half of itself. An amount such as a cost may instead
        change by the same share everywhere. The sites' own outcomes play no part, since they are in doubt.
        """
        agreement = self.agreement
        rest = self._rest(sites)
        theirs, usual = (agreement.mean_over(each, agreement.by_models) for each in (sites, rest))
        by_models = (theirs - usual) * floats([0.5, 1.5])
        means = others.scaling.centre / others.scaling.scale + others.arms.values
        if others.is_risk or means.min() <= 0:
            return by_models
        higher = agreement.expected_outcome(sites) - agreement.expected_outcome(rest)
        return np.append(by_models, others.estimate * max(higher / float(total(means) / 2), -1.0))


def _spanned(intervals: Iterable[Interval | None]) -> Interval | None:
    shown = [each for each in intervals if each is not None]
    return reduce(spanning, shown) if shown else None


def _require_covariates(request: PooledScore, summaries: Mapping[str, Message]) -> None:
    filled = floats([shares_of(summary.arrays["filled"]) for summary in summaries.values()]).max(axis=0)
    blank = [repr(name) for name, has in zip(request.question.covariates, filled, strict=True) if not has]
    if blank and request.question.intake.is_mapped:
        raise StudyError(
            f"No site that answered has any values of {some_of(blank, 5)}. Map the column, or take it out of "
            "the study's covariates."
        )


@dataclass(frozen=True, kw_only=True)
class _Widened(Reading):
    further: Callable[[Measure], Weighed]

    def while_followed(self, measure: Measure) -> Contrast | None:
        found = super().while_followed(measure)
        if found is None:
            return None
        weighed = self.further(measure)
        return found.corrected(weighed.correction, weighed.allowances)


def widened(reading: Reading, further: Callable[[Measure], Weighed]) -> Reading:
    """The reading, with a correction to each effect and further allowances below and above it."""
    return _Widened(**{each.name: getattr(reading, each.name) for each in fields(Reading)}, further=further)
