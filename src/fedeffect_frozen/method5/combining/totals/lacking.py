"""Weighs the evidence that sites which lack a covariate are biased.

A lab that a hospital never orders guides nobody there, but one that its extract leaves out does. So the bias
is either nothing, or about what the shared models foresee, or now and then anything. The gap between the
exposed sites' effect and the others' says which. journal/lacking-from-totals.md has the trials behind the
constants.
"""

import math
from collections.abc import Callable, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import numpy as np

from ...combining.totals.agreement import MOST_TIMES, Agreement
from ...combining.totals.figures import once_for_measure
from ...combining.totals.gaps import USUAL_SHARE
from ...combining.totals.omitted_bias import Foreseen
from ...combining.totals.reading import Reading
from ...combining.transfer.apart import between_sites
from ...combining.transfer.logspace import shares
from ...exact.maths import Z_95, Floats, floats, log, total
from ...messages.score.plan import Measure
from ...support.caching import cached_property

_PRIOR = floats([0.5, 0.47, 0.03])  # of no bias, of that which is foreseen, and of any
_UNSHARED = 0.7
"""Of the foreseen bias. It takes covariates to be independent, but the others usually stand in for a part."""
_IN_FULL = 0.35
"""An interval allows in full for a kind of bias that has this probability, and in part for a less likely
one."""
_MOST_LEARNED = 2.0  # times the part of a bias that is left in the gap
_SURE, _LIKELY = 0.95, 0.8
_OFF_CENTRE, _FAR_OFF_CENTRE = 1.5, 3.0
"""Sites are set aside if they are surely biased and move the headline by the first of these many standard
errors, or if they are likely to be and move it by the second."""
_LITTLE = 0.02  # of the outcome's standard deviation. No site is set aside over a smaller bias


@dataclass(frozen=True)
class Weighed:
    allowances: Floats
    """How far below the estimate, and how far above it, an unbiased one may lie."""
    probability: float = 0.0
    """That there is any bias."""


def weighed(gap: float, by_mix: float, chance: float, error: float, bias: float, most: float) -> Weighed:
    """For an estimate with this standard `error`, whose bias `gap` measures with the variance `chance`.

    The shared models have taken `by_mix` out of the gap. If there is a bias, they may have learned it as
    that.
    """
    bias *= _UNSHARED
    centres = floats([0.0, bias, bias])
    doubts = floats(
        [0.0, bias * bias + most * most / 4, MOST_TIMES * MOST_TIMES * (most * most + error * error)]
    )
    if math.isinf(chance):
        probabilities = _PRIOR * [1, 1, 0]
        heed = np.zeros(3)
    else:
        probabilities = shares(
            log(_PRIOR) - (np.square(gap - centres) / (doubts + chance) + log(doubts + chance)) / 2
        )
        heed = doubts / (doubts + chance)
    learned = np.median([0.0, by_mix, _MOST_LEARNED * gap])
    means = centres + heed * (floats([[gap], [gap + learned]]) - centres)
    further = Z_95 * (np.sqrt(error * error + (1 - heed) * doubts) - error)
    counted = np.clip((probabilities - _PRIOR[-1]) / (_IN_FULL - _PRIOR[-1]), 0.0, 1.0)
    sides = counted * floats([further + means, further - means])
    return Weighed(sides.max(axis=(1, 2)), 1 - float(probabilities[0]))


class _Side(NamedTuple):
    foreseen: Foreseen
    expected: float
    concentration: float  # the sum of the squares of its sites' shares


@dataclass(frozen=True)
class Lacking:
    """The readings of the sites that agree: of all, of those that are exposed to a bias, and of the rest."""

    agreement: Agreement
    both: Reading
    exposed: Reading
    measuring: Reading

    def allowances(self, measure: Measure) -> Floats:
        return self._weighed(measure).allowances

    @cached_property
    def _weighed(self) -> Callable[[Measure], Weighed]:
        return once_for_measure(self._weigh)

    @cached_property
    def _sides(self) -> tuple[_Side, _Side, _Side]:
        """All of the sites, the exposed, and the measuring."""
        return self._side(self.both), self._side(self.exposed), self._side(self.measuring)

    def _side(self, reading: Reading) -> _Side:
        sites = _sites(reading)
        if not sites:
            return _Side(Foreseen(), 0.0, 0.0)
        rows = floats([self.agreement.gaps.rows[site] for site in sites])
        concentration = float(total(np.square(rows / total(rows))))
        return _Side(self.agreement.gaps.over(sites), self.agreement.expected_over(sites), concentration)

    @cached_property
    def is_shown(self) -> bool:
        """Whether the exposed sites are biased by what they lack, and by enough to matter."""
        main = self.both.totals.plan.headline
        if self.both.headline is None:
            return False
        gap, by_mix, _, share = self._gap(main)
        if not share:
            return False
        bias = min(abs(gap + by_mix), MOST_TIMES * self._sides[1].foreseen.most)
        errors = share * bias / self.both.headline.standard_error
        if bias < _LITTLE * main.what.spread or errors < _OFF_CENTRE:
            return False
        return self._weighed(main).probability > (_LIKELY if errors > _FAR_OFF_CENTRE else _SURE)

    def at_site(self, site: str) -> Floats:
        """The allowances of a site's own effect. Its doctors may have known what those at other sites did
        not."""
        agreement = self.agreement
        if site not in agreement.gaps.foreseen:
            return np.zeros(2)
        foreseen = agreement.gaps.foreseen[site]
        own = agreement.levels[agreement.places[site]]
        theirs = self.measuring.headline
        measuring = self._sides[2]
        gap = 0.0
        by_mix = 0.0
        chance = math.inf
        if theirs is not None and measuring.foreseen.most <= foreseen.most / 2:
            usual = measuring.expected
            gap = own.estimate - (theirs.estimate - usual)
            by_mix = agreement.expected_over([site]) - usual
            chance = float(total(np.square([own.standard_error, theirs.standard_error]))) + self._between
        return weighed(gap, by_mix, chance, own.standard_error, foreseen.bias, foreseen.most).allowances

    def _weigh(self, measure: Measure) -> Weighed:
        whole = self.both.while_followed(measure)
        if whole is None:
            return Weighed(np.zeros(2))
        both, _, measuring = self._sides
        foreseen = both.foreseen
        gap, by_mix, chance, share = self._gap(measure)
        if share:  # the gap shows only the part of the bias that the measuring sites do not share
            share /= max(1 - measuring.foreseen.most / max(foreseen.most, 1e-100), 0.01)
            chance *= share * share
        if measure.outcome:
            bias = 0.0
            most = foreseen.sway * USUAL_SHARE * measure.what.spread
        else:  # a subgroup may hold all of it
            bias = foreseen.bias
            most = foreseen.most * math.sqrt(sum(measure.plan.headline.whom.rows) / sum(measure.whom.rows))
        return weighed(share * gap, share * by_mix, chance, whole.standard_error, bias, most)

    def _gap(self, measure: Measure) -> tuple[float, float, float, float]:
        """The exposed sites' gap for like patients, what their mix adds, its variance, and their share."""
        exposed = self.exposed.while_followed(measure)
        measuring = self.measuring.while_followed(measure)
        if exposed is None or measuring is None:
            return 0.0, 0.0, math.inf, 0.0
        gap = exposed.estimate - measuring.estimate
        chance = float(total(np.square([exposed.standard_error, measuring.standard_error])))
        by_mix = 0.0
        if measure.outcome == 0:
            _, first, second = self._sides
            by_mix = first.expected - second.expected
            gap -= by_mix
            chance += by_mix * by_mix / 100 + self._between * (first.concentration + second.concentration)
        sizes = total([exposed.arms.denominators, measuring.arms.denominators])
        return gap, by_mix, chance, float(sizes[0] / total(sizes))

    @cached_property
    def _between(self) -> float:
        """The variance of the true effects between sites on one side."""
        levels = dict(zip(self.agreement.names, self.agreement.levels, strict=True))
        squares = 0.0
        degrees = 0
        for reading in (self.exposed, self.measuring):
            side = [levels[site] for site in _sites(reading) if site in levels]
            if len(side) > 1:
                estimates, errors = floats([(level.estimate, level.standard_error) for level in side]).T
                squares += (len(side) - 1) * between_sites(estimates, 1 / (errors * errors))
                degrees += len(side) - 1
        return squares / max(degrees, 1)


def _sites(reading: Reading) -> Sequence[str]:
    return [site for batch in reading.totals.batches for site in batch.sites]
