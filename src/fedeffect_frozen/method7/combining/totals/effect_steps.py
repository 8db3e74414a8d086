"""Steps in the effect along a number, found from the sums of its smooth features.

A step gives every wave of the cosine series a coefficient, in a pattern that says where it is. So each place
for one is a further regressor, known by its projection on the features. Bayes factors weigh the places, and
whether there is any step. journal/steps-in-profiles.md has the trials.
"""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, replace

import numpy as np

from ...combining.totals.effect_function import EffectFunction, Regression
from ...combining.transfer.logspace import log_total, shares
from ...exact import linalg
from ...exact.maths import Floats, expit, floats, log, normal_pdf, total
from ...messages.score.effect_traits import SCORES, Bins, NumberTrait, Trait

_PLACES = np.arange(-110, 111) / 50  # normal scores
_STRIDE = 4  # of a number's bins, in projecting a step
_RIDGE = 1e-4
_USUAL_HEIGHT = 0.4  # standard deviations of the outcome
_MOST_STEPS = 3
_WORTH_FITTING, _MOST_FITTED = 2.0, 2
"""Of the numbers whose best place has this log Bayes factor in a first look, so many get a second."""
_PRIOR_LOG_ODDS = -1.0
_CAUTION = 2.0
"""For intervals, the log odds of a step are raised by this."""
_TEMPERING = 0.5
"""The projections take a number's scores to be normal, so the place is less sure than the likelihood says."""
_TAIL = 0.025


@dataclass(frozen=True)
class Step:
    """The posterior of one step. Its arrays have an entry for each place."""

    trait: NumberTrait
    places: Floats
    log_odds: float
    """That there is such a step at all."""
    shares: Floats
    """The chance of each place, if there is."""
    heights: Floats
    height_variances: Floats
    projections: Floats
    """(features, places): the coefficients that come nearest to a step of height 1."""

    @property
    def chances(self) -> Floats:
        return self.shares * expit(self.log_odds)

    @property
    def coefficients(self) -> Floats:
        return linalg.matvec(self.projections, self.chances * self.heights)

    def at(self, bins: Mapping[Trait, Bins]) -> Floats:
        """(profiles, places): whether each is past the step."""
        its = bins[self.trait]
        return floats((SCORES[its - 1, None] > self.places) & (its > 0)[:, None])


@dataclass(frozen=True)
class SteppedFunction:
    """Some steps, and a smooth function of what they leave."""

    smooth: EffectFunction
    steps: tuple[Step, ...]

    @classmethod
    def fit(cls, sums: Regression, traits: Iterable[Trait]) -> "SteppedFunction":
        numbers = [each for each in traits if isinstance(each, NumberTrait) and each.column.continuous]
        projections = {each: _projections(sums, each) for each in numbers}
        smooth = EffectFunction.fit(sums)
        steps: list[Step] = []
        while len(steps) < _MOST_STEPS and (step := _likeliest_step(sums, smooth, projections)):
            steps.append(step)
            sums = sums.without(step.coefficients)
            smooth = EffectFunction.fit(sums)
            if step.log_odds < 0:
                break
        return cls(smooth, tuple(steps))

    @property
    def of_steps(self) -> Floats:
        """The steps' part of the features' coefficients."""
        return total([np.zeros(len(self.smooth.likely.mean)), *(each.coefficients for each in self.steps)], 0)

    def sharp_part(self, bins: Mapping[Trait, Bins], values: Floats) -> Floats:
        """What the steps add to each profile's effect, beyond their part of the coefficients."""
        heights = (linalg.matvec(step.at(bins), step.chances * step.heights) for step in self.steps)
        return sum(heights, -linalg.matvec(values, self.of_steps))

    def doubt(self, bins: Mapping[Trait, Bins], values: Floats) -> Floats:
        """(3, profiles): the variance from the steps' heights, and the allowances below and above for their
        places. Only what the smooth function would not make up for counts."""
        found = np.zeros((3, len(values)))
        for step in self.steps:
            left = step.at(bins) - linalg.matmul(values, self.smooth.followed(step.projections))
            effects = np.column_stack([left * step.heights, np.zeros(len(values))])
            errors = effects - linalg.matvec(effects[:, :-1], step.chances)[:, None]
            chance = expit(step.log_odds + _CAUTION)
            chances = np.append(step.shares * chance, 1 - chance)
            variance = linalg.matvec(left * left, chances[:-1] * step.height_variances)
            found += [variance, _tail_mean(-errors, chances), _tail_mean(errors, chances)]
        return found


def _projections(sums: Regression, trait: NumberTrait) -> Floats:
    """(features, places), by least squares over a normal law of the number's scores."""
    own = [at for at, each in enumerate(sums.features) if each.traits == (trait,)]
    blank = [at for at in own if sums.features[at].shapes == (trait.blank,)]
    own = [at for at in own if at not in blank and not sums.features[at].shapes[0].continues]
    scores = SCORES[::_STRIDE]
    terms = floats([np.ones(len(scores)), *(sums.features[at].shapes[0].values[1::_STRIDE] for at in own)])
    weighted = terms * normal_pdf(scores) * (np.abs(scores) < SCORES[-1])
    gram = linalg.matmul(weighted, terms.T)
    gram += _RIDGE * gram[0, 0] * np.eye(len(gram))
    found = np.zeros((len(sums.features), len(_PLACES)))
    found[[0, *own]] = linalg.solve(gram, linalg.matmul(weighted, scores[:, None] > _PLACES))
    found[blank] = -found[0]
    return found / sums.scales[:, None]


def _likeliest_step(
    sums: Regression, smooth: EffectFunction, projections: Mapping[NumberTrait, Floats]
) -> Step | None:
    """The first look gives a number no waves. The second learns the smooth part's prior with the step taken
    out, since a prior that was learned with it in would explain it."""
    looks = []
    for trait, its in projections.items():
        is_smooth = floats([each.traits != (trait,) or each.order <= 2 for each in sums.features[1:]])
        if not is_smooth.all():
            looks.append(_weighed(sums, smooth, smooth.variances * is_smooth, trait, its))
    looks.sort(key=lambda look: -look[0].max())
    steps = []
    for log_factors, first in looks[:_MOST_FITTED]:
        if log_factors.max() < _WORTH_FITTING:
            break
        best = first.shares.argmax()
        rest = EffectFunction.fit(sums.without(first.projections[:, best] * first.heights[best]))
        _, step = _weighed(sums, smooth, rest.variances, first.trait, projections[first.trait])
        steps.append(replace(step, log_odds=step.log_odds - float(log(len(looks)))))
    return max(steps, key=lambda step: step.log_odds, default=None)


def _weighed(
    sums: Regression, smooth: EffectFunction, variances: Floats, trait: NumberTrait, projections: Floats
) -> tuple[Floats, Step]:
    """Each place's log Bayes factor under these prior variances, and the step with them against `smooth`."""
    likelihood = smooth.likelihood
    scores, information = likelihood.of_further(projections, variances)
    prior = np.square(_USUAL_HEIGHT * sums.spread)
    doubt = prior / (1 + information * prior)
    log_factors = (scores * scores * doubt + log(doubt / prior)) / 2
    commonness = log(shares(-_PLACES * _PLACES / 4))
    gain = likelihood.log_marginal(variances) - likelihood.log_marginal(smooth.variances)
    chances = shares(_TEMPERING * log_factors + commonness)
    # A step between two places is at neither, so each lends some of its chance to its neighbours.
    chances = (2 * chances + np.append(chances[1:], 0.0) + np.append(0.0, chances[:-1])) / 4
    kept = chances > 1e-4
    log_odds = _PRIOR_LOG_ODDS + gain + float(log_total(log_factors + commonness))
    its = (each[..., kept] for each in (chances / total(chances[kept]), scores * doubt, doubt, projections))
    return log_factors, Step(trait, _PLACES[kept], log_odds, *its)


def _tail_mean(values: Floats, chances: Floats) -> Floats:
    """Of each row's highest values, down to a chance of `_TAIL` in all."""
    order = np.argsort(-values, axis=1, kind="stable")
    weights = np.diff(np.minimum(np.add.accumulate(chances[order], axis=1), _TAIL), axis=1, prepend=0.0)
    return np.maximum(linalg.dot(np.take_along_axis(values, order, axis=1), weights) / _TAIL, 0.0)
