"""Weighs the evidence that sites which lack a covariate are biased.

A lab that a hospital never orders guides nobody there, but one that its extract leaves out does. So the bias
is either nothing, or about what the shared models foresee, or now and then anything. The gap between the
unadjusted sites' effect and the others' says which. journal/lacking-from-totals.md has the trials behind the
constants.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from functools import partial
from typing import NamedTuple

import numpy as np

from fedeffect.combining.totals.carrying import Comparison, Scale, factors_between
from fedeffect.combining.totals.figures import once_for_measure
from fedeffect.combining.totals.hazards import LogRatio
from fedeffect.combining.totals.judging.agreement import Agreement
from fedeffect.combining.totals.judging.findings import Finding
from fedeffect.combining.totals.judging.missing_covariates import MOST_TIMES, USUAL_SHARE
from fedeffect.combining.totals.judging.omitted_bias import Foreseen
from fedeffect.combining.totals.reading import Reading
from fedeffect.combining.totals.stating import Contrast
from fedeffect.combining.transfer.heterogeneity import within_groups
from fedeffect.combining.transfer.logspace import shares
from fedeffect.exact.linalg import dot
from fedeffect.exact.maths import Z_95, Floats, floats, log, total
from fedeffect.messages.score.plan import Measure
from fedeffect.study.model import Question
from fedeffect.support.caching import cached_property

_PRIOR = floats([0.5, 0.47, 0.03])  # of no bias, of that which is foreseen, and of any
_IF_LEFT_OUT = floats([0.02, 0.95, 0.03])
"""The same, where the hospitals declare that their doctors know what the extract lacks."""
_IF_UNFORESEEN = floats([0.97, 1e-100, 0.03])  # the same, for a figure that has the headline's allowance too
_UNSHARED = 0.7
"""Of the foreseen bias. It takes covariates to be independent, but the others usually stand in for a part."""
_IN_FULL = 0.35
"""An interval allows in full for a kind of bias that has this probability, and in part for a less likely
one."""
_UNCHECKED = 2.0
"""Times the usual doubt, for an outcome that only the unadjusted sites record. Nothing could show a larger
bias there, so the interval allows for a covariate that explains about half of its standard deviation."""
_MOST_LEARNED = 2.0  # times the part of a bias that is left in the gap
_LIKELY, _WORTH_LEAVING = 2 / 3, 40.0
"""Sites are set aside if they are likely to be biased, and the odds of that, times the square of the standard
errors by which they then move the headline, pass the second figure."""
_OFF_CENTRE = 1.5  # standard errors. No site is set aside for moving the headline less
_LITTLE = 0.02  # of the outcome's standard deviation. No site is set aside over a smaller bias


@dataclass(frozen=True)
class Weighed:
    allowances: Floats
    """How far below the estimate, and how far above it, an unbiased one may lie."""
    probability: float = 0.0
    """That there is any bias."""
    correction: float = 0.0
    """The opposite of the bias, as far as the gap shows one and what is lacked could cause it."""


def weighed(
    gap: float, by_mix: float, chance: float, error: float, bias: float, most: float, prior: Floats
) -> Weighed:
    """For an estimate with this standard `error`, whose bias `gap` measures with the variance `chance`.

    The shared models have taken `by_mix` out of the gap. If there is a bias, they may have learned it as
    that.
    """
    bias *= _UNSHARED
    centres = floats([0.0, bias, bias])
    limit = MOST_TIMES * most
    doubts = floats([0.0, bias * bias + most * most / 4, limit * limit + np.square(MOST_TIMES * error)])
    if math.isinf(chance):
        probabilities = prior * [1, 1, 0]
        heed = np.zeros(3)
    else:
        probabilities = shares(
            log(prior) - (np.square(gap - centres) / (doubts + chance) + log(doubts + chance)) / 2
        )
        heed = doubts / (doubts + chance)
    learned = np.median([0.0, by_mix, _MOST_LEARNED * gap])
    means = centres + heed * (floats([[gap], [gap + learned]]) - centres)
    further = Z_95 * (np.sqrt(error * error + (1 - heed) * doubts) - error)
    counted = np.clip((probabilities - prior[-1]) / (_IN_FULL - prior[-1]), 0.0, 1.0)
    sides = counted * floats([further + means, further - means])
    probability = 1 - float(probabilities[0])
    if_biased = dot(probabilities, means[0].clip(-limit, limit)) / max(probability, 1e-100)
    shown = max(1 - probabilities[0] / prior[0], 0.0)
    return Weighed(sides.max(axis=(1, 2)), probability, -float(shown * if_biased))


class _Gap(NamedTuple):
    """By which some sites' effect exceeds what the adjusted sites imply for their patients."""

    size: float = 0.0
    by_mix: float = 0.0
    """What their mix of patients and their baselines add, and so is no part of it."""
    variance: float = math.inf

    def times(self, share: float) -> "_Gap":
        return _Gap(share * self.size, share * self.by_mix, share * share * self.variance)


@dataclass(frozen=True)
class UnadjustedBias:
    """The readings of the sites that agree: of all, of those that lack covariates, and of the rest."""

    agreement: Agreement
    both: Reading
    unadjusted: Reading
    adjusted: Reading

    @cached_property
    def of_measure(self) -> Callable[[Measure], Weighed]:
        return once_for_measure(self._of_measure)

    def of_figure(self, figure: Comparison, measure: Measure) -> Weighed:
        """For a figure of this measure's patients, of which no shared model foresees the bias.

        What the unadjusted sites' baseline could explain of its gap is allowed for, but not corrected.
        """
        both, unadjusted, adjusted = map(figure, (self.both, self.unadjusted, self.adjusted))
        sway, shared = (self._foreseen_in(each, measure).sway for each in (self.both, self.adjusted))
        most = sway * USUAL_SHARE * measure.outcome_plan.spread
        if unadjusted is None or adjusted is None:
            return _for(both, _Gap(), 0.0, most * (_UNCHECKED if unadjusted else 1.0), self._prior)
        variance = float(total(np.square([unadjusted.standard_error, adjusted.standard_error])))
        gaps = unadjusted.estimate - factors_between(unadjusted, adjusted) * adjusted.estimate
        in_network = _in_network(unadjusted, adjusted, shared, sway)
        whole, unexplained = (
            _for(both, _Gap(float(gap), 0.0, variance).times(in_network), 0.0, most, self._prior)
            for gap in (gaps[Scale.DIFFERENCE], np.clip(0.0, gaps.min(), gaps.max()))
        )
        return replace(whole, correction=unexplained.correction)

    def shown_in(self, figure: Callable[[Reading], Contrast | LogRatio | None], measure: Measure) -> Floats:
        """The allowances for a bias that only this figure's own gap shows.

        A confounder may move the early risks and the hazards, though nearly everyone's event comes by the
        horizon.
        """
        readings = self.both, self.unadjusted, self.adjusted
        both, unadjusted, adjusted = map(figure, readings)
        whole, theirs, others = (each.while_followed(measure) for each in readings)
        if not (both and unadjusted and adjusted and whole and theirs and others):
            return np.zeros(2)
        times = np.ones(1)
        if isinstance(unadjusted, Contrast) and isinstance(adjusted, Contrast):
            times = factors_between(unadjusted, adjusted)
        gaps = unadjusted.estimate - times * adjusted.estimate
        concentration = sum(self._concentration(_sites(each)) for each in readings[1:])
        between = self._between * concentration * np.square(both.standard_error / self._headline_error)
        variance = float(total(np.square([unadjusted.standard_error, adjusted.standard_error])) + between)
        gap = _Gap(float(np.clip(0.0, gaps.min(), gaps.max())), 0.0, variance).times(_share(theirs, others))
        most = self._foreseen_in(self.both, measure).sway * USUAL_SHARE * measure.outcome_plan.spread
        most *= both.standard_error / whole.standard_error
        return weighed(*gap, both.standard_error, 0.0, most, _IF_UNFORESEEN).allowances

    @cached_property
    def _headline_error(self) -> float:
        return self.both.headline.standard_error if self.both.headline else math.inf

    def findings(self, question: Question) -> list[Finding]:
        sites = sorted(_sites(self.unadjusted)) if self._is_shown() else []
        return [Finding(site, "faulty", self.agreement.missing.reason(question, site)) for site in sites]

    def _is_shown(self) -> bool:
        """Whether the unadjusted sites are biased by what they lack, and by enough to matter."""
        main = self.both.totals.plan.headline
        both = self.both.headline
        unadjusted, adjusted = self._headlines
        if not (both and unadjusted and adjusted):
            return False
        sites = _sites(self.unadjusted)
        gap = self._gap(sites, unadjusted, adjusted)
        foreseen = self.agreement.missing.over(sites)
        if np.sign(gap.size) * foreseen.bias < -foreseen.most / 2:  # what they lack works the other way
            return False
        bias = min(abs(gap.size + gap.by_mix), MOST_TIMES * foreseen.most)
        # Where sites truly differ, setting sound ones aside would move the headline too.
        by_spread = self._between * self._concentration(_sites(self.both))
        errors = _share(unadjusted, adjusted) * bias / math.sqrt(np.square(both.standard_error) + by_spread)
        if bias < _LITTLE * main.outcome_plan.spread or errors < _OFF_CENTRE:
            return False
        probability = self.of_measure(main).probability
        return probability > _LIKELY and probability * errors * errors > _WORTH_LEAVING * (1 - probability)

    @cached_property
    def _prior(self) -> Floats:
        return self._prior_at([site for site in _sites(self.both) if site in self.agreement.missing.foreseen])

    def _prior_at(self, sites: Sequence[str]) -> Floats:
        """By the share of these sites' patients for whom the columns are declared to be left out."""
        missing = self.agreement.missing
        share = missing.sizes.share(
            missing.left_out.intersection(sites), sites, self.both.totals.plan.headline
        )
        return _PRIOR + (_IF_LEFT_OUT - _PRIOR) * share

    def at_site(self, site: str) -> Weighed:
        """For a site's own effect. Its doctors may have known what those at other sites did not."""
        agreement = self.agreement
        if site not in agreement.missing.foreseen:
            return Weighed(np.zeros(2))
        foreseen = agreement.missing.foreseen[site]
        own = agreement.effects[site].headline
        assert own is not None
        gap = _Gap()
        if (adjusted := self._headlines[1]) and self._shared <= foreseen.most / 2:
            gap = self._gap([site], own, adjusted)
        found = _for(own, gap, foreseen.bias, foreseen.most, self._prior_at([site]))
        return replace(found, correction=float(self.corrections[agreement.places[site]]))

    @cached_property
    def corrections(self) -> Floats:
        """The headline's correction, shared among the sites' own effects by what is foreseen for each."""
        agreement = self.agreement
        most = floats([agreement.missing.foreseen.get(site, Foreseen()).most for site in agreement.names])
        in_all = self.of_measure(self.both.totals.plan.headline).correction
        return most * (in_all / max(self._foreseen.most, 1e-100))

    @cached_property
    def _foreseen(self) -> Foreseen:
        return self.agreement.missing.over(_sites(self.both))

    @cached_property
    def _shared(self) -> float:
        """The most bias that the adjusted sites have too."""
        return self.agreement.missing.over(_sites(self.adjusted)).most

    def _foreseen_in(self, reading: Reading, measure: Measure) -> Foreseen:
        opened = reading.totals.part(f"means {measure.name}")
        return self.agreement.missing.over(sorted(opened.sites) if opened else (), measure)

    def _of_measure(self, measure: Measure) -> Weighed:
        figure = partial(Reading.while_followed, measure=measure)
        if measure.outcome:  # no model tells how much of its gap is the sites' mix of patients
            return replace(self.of_figure(figure, measure), correction=0.0)
        foreseen, shared = (self._foreseen_in(each, measure) for each in (self.both, self.adjusted))
        # What they lack may matter in a subgroup alone.
        if_alone = self._foreseen.most * math.sqrt(
            sum(measure.plan.headline.population_plan.rows) / sum(measure.population_plan.rows)
        )
        unadjusted, adjusted = (
            self._headlines if measure.is_headline else map(figure, (self.unadjusted, self.adjusted))
        )
        gap = _Gap()
        if unadjusted and adjusted:
            in_network = _in_network(unadjusted, adjusted, shared.most, foreseen.most)
            gap = self._gap(_sites(self.unadjusted), unadjusted, adjusted).times(in_network)
        return _for(figure(self.both), gap, foreseen.bias, max(foreseen.most, if_alone), self._prior)

    @cached_property
    def _headlines(self) -> list[Contrast | None]:
        return [self._least_noisy(self.unadjusted), self._least_noisy(self.adjusted)]

    def _least_noisy(self, side: Reading) -> Contrast | None:
        """A batch has noise to suit the whole network, so a few sites' own sums can have far less."""
        main = side.totals.plan.headline
        batch = side.while_followed(main)
        own = [self.agreement.effects[site] for site in _sites(side) if site in self.agreement.effects]
        if batch is None or len(own) < len(_sites(side)):
            return batch
        arms = replace(side.totals, batches=[each.totals.batches[0] for each in own]).means(main)
        return replace(batch, arms=arms) if arms and total(arms.noise) < total(batch.arms.noise) else batch

    def _gap(self, sites: Sequence[str], theirs: Contrast, adjusted: Contrast) -> _Gap:
        """In the main outcome. It is as unsure as the scale on which the adjusted sites' effect carries."""
        agreement = self.agreement
        baselines = agreement.unbiased_baselines
        (expected, times, concentration), (usual, usual_times, usual_concentration) = (
            self._patients(sites),
            self._adjusted_patients,
        )
        by_scale = (expected - usual)[baselines.likely]
        by_mix = float(by_scale.max() + by_scale.min()) / 2
        carried = float((times / usual_times)[baselines.likely].max()) * adjusted.standard_error
        errors = [theirs.standard_error, carried, by_mix / 10, by_scale.max() - by_mix]
        variance = float(total(np.square(errors))) + self._between * (concentration + usual_concentration)
        return _Gap(theirs.estimate - adjusted.estimate - by_mix, by_mix, variance)

    @cached_property
    def _adjusted_patients(self) -> tuple[Floats, Floats, float]:
        return self._patients(_sites(self.adjusted))

    def _patients(self, sites: Sequence[str]) -> tuple[Floats, Floats, float]:
        """Their expected effect and its factor, on each scale; and the sum of their sites' squared shares."""
        agreement = self.agreement
        baselines = agreement.unbiased_baselines
        return (
            agreement.mean_over(sites, agreement.by_models + baselines.by_scale),
            1 + agreement.mean_over(sites, baselines.factors - 1),
            self._concentration(sites),
        )

    def _concentration(self, sites: Sequence[str]) -> float:
        sizes = floats([self.agreement.sizes.in_headline[site] for site in sites])
        return float(total(np.square(sizes / total(sizes))))

    @cached_property
    def _between(self) -> float:
        """The variance of the true effects between sites on one side."""
        levels = dict(zip(self.agreement.names, self.agreement.levels, strict=True))
        sides = []
        for reading in (self.unadjusted, self.adjusted):
            if side := [levels[site] for site in _sites(reading) if site in levels]:
                estimates, errors, _, _ = floats(side).T
                sides.append((estimates, 1 / (errors * errors)))
        return within_groups(sides)


def _for(effect: Contrast | None, gap: _Gap, bias: float, most: float, prior: Floats) -> Weighed:
    return weighed(*gap, effect.standard_error, bias, most, prior) if effect else Weighed(np.zeros(2))


def _in_network(unadjusted: Contrast, adjusted: Contrast, shared: float, in_all: float) -> float:
    """The network's bias for each unit of the gap, which misses what the adjusted sites share of it."""
    return _share(unadjusted, adjusted) / max(1 - shared / max(in_all, 1e-100), 0.01)


def _share(unadjusted: Contrast, adjusted: Contrast) -> float:
    sizes = total([unadjusted.arms.denominators, adjusted.arms.denominators])
    return float(sizes[0] / total(sizes))


def _sites(reading: Reading) -> Sequence[str]:
    return [site for batch in reading.totals.batches for site in batch.sites]
