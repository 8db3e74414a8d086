"""The hierarchical model, and one sweep of its fit.

A site is in one family. With probability 1 - tail_share it is in the family's *core*: each part of its
evidence strays from the family's function by a Gaussian amount, with one learned spread a part. Otherwise
it is in the *tail*, where it may stray by any amount. Tail sites borrow, but nobody borrows from them.

The priors are judgements, adjusted while the model was tried on the simulated networks of
journal/transfer-model.md. No trial of any one of them alone is recorded.
"""

from dataclasses import dataclass

import numpy as np

from ...combining.transfer.evidence import FOURIER, LEVEL, NAMED, Evidence, median
from ...combining.transfer.families import Families, Forecast, fit_families, forecast
from ...combining.transfer.family_prior import family_priors
from ...combining.transfer.logspace import log_add, log_total, shares
from ...exact.maths import Floats, exp, log, total
from ...messages.methods import LEAST_SPREAD

_TAIL_SD = np.array([0.0, 2.0, 6.0, 20.0, 80.0, 400.0, 4000.0])
"""The tail's scales, as multiples of a core site's whole error. The last reaches an outcome in the wrong
units."""
_TAIL_WEIGHT = np.array([0.0, 0.35, 0.3, 0.2, 0.1, 0.04, 0.01])  # each scale's prior probability
_ODD_SHAPE_WEIGHT = 0.1 * _TAIL_WEIGHT + 0.2 * (_TAIL_SD == 0)
"""The same for the level of a site whose shape strays. A few extreme scores make a small site's shape look
odd, so that alone says little about its level."""
_GRID_POINTS = 28  # values of the spread that are integrated over
_ORDINARY_MISFIT = 1.5 * 1.5  # see `_least_spread`, and journal/discordant-sites.md
NO_SPREAD = 0.5
"""The prior probability that like patients respond alike at every core site."""


@dataclass(frozen=True)
class Iterate:
    """The state of the fit, which one sweep hands to the next."""

    core: Floats
    """(site, family): the probability that the site is in the family's core."""
    spread: Floats
    ridge: Floats
    tail_share: float = 0.05
    price: float | None = None
    """What `core` and the tail sites add to the variational bound, or None in a first guess."""
    fixed: Floats | None = None
    """(site, family): 0 or 1, if the families are given rather than learned."""


@dataclass(frozen=True)
class HierarchicalModel:
    guess: Iterate
    families: Families
    forecast: Forecast
    log_core: Floats
    """(site, family): log probability of the core, given everything."""
    log_tail: Floats
    """(site, family, tail scale)."""
    spread_grid: Floats
    level_gain: Floats
    """(site, family, grid): how `log_core` would change, before normalising, at each spread of the level."""
    next: Iterate

    @property
    def bound(self) -> float:
        """A variational bound on the log evidence. It decides the number of families."""
        assert self.guess.price is not None
        return self.families.log_evidence + self.guess.price


def sweep(evidence: Evidence, guess: Iterate) -> HierarchicalModel:
    """Fit the families, then judge each site against what the others predict for it."""
    families = fit_families(evidence, guess.core, guess.spread, guess.ridge)
    predicted = forecast(evidence, families)
    now, log_core, log_tail, _ = _judge(evidence, guess, predicted, guess.spread)
    grid = _spread_grid(evidence)
    gain = _log_likelihood(evidence, predicted, grid) - now[..., None]
    belief = shares(total(site_spread_likelihood(log_core, log_tail, gain), -2) + log(spread_prior()))
    spread = exp(total(belief * log(grid)))
    if LEAST_SPREAD.applies(evidence.method):
        spread = np.maximum(spread, _least_spread(evidence, predicted))
    # Judge again: a core chosen under a wide spread would let odd sites donate under a narrow one.
    then, next_core, _, log_evidence = _judge(evidence, guess, predicted, spread)
    in_core = exp(np.maximum(next_core, -200.0))
    in_tail = evidence.sites - float(total(in_core.ravel()))
    following = Iterate(
        core=in_core,
        spread=spread,
        ridge=families.next_ridge,
        tail_share=min((in_tail + 0.5) / (evidence.sites + 20), 0.3),
        price=log_evidence - float(total((in_core * total(then, 0)).ravel())),
        fixed=guess.fixed,
    )
    return HierarchicalModel(guess, families, predicted, log_core, log_tail, grid, gain[LEVEL], following)


def _least_spread(evidence: Evidence, predicted: Forecast) -> Floats:
    """Each part's spread at which the middle site is 1.5 standard deviations out.

    While a grossly biased site still bends the fit, every site misses it. A spread that fell at once
    would put them all in the tail, and leave nobody to fit to.
    """
    misfit = predicted.misfit / np.maximum(evidence.degrees, 1.0)[:, :, None]
    needed = np.min(misfit / _ORDINARY_MISFIT - predicted.doubt, -1) - evidence.variance
    return np.array([median(part) for part in needed])


def _judge(
    evidence: Evidence, guess: Iterate, predicted: Forecast, spread: Floats
) -> tuple[Floats, Floats, Floats, float]:
    """Each part's log likelihood in the core; log probabilities of core and tail; and the log evidence."""
    parts = _log_likelihood(evidence, predicted, spread[:, None, None])[..., 0]
    core = total(parts, 0) + log(1 - guess.tail_share)
    if evidence.off_support is not None:
        core -= 1e6 * evidence.off_support[:, None]
    tail = _tail(evidence, predicted, spread, parts) + log(guess.tail_share)
    either = log_add(core, log_total(tail))
    prior, log_evidence = _family_priors(evidence, guess, either)
    prior = prior - log_total(prior + either)[:, None]
    return parts, prior + core, prior[..., None] + tail, log_evidence


def tail_spreads(evidence: Evidence, spread: Floats) -> Floats:
    """(part, site, tail scale)."""
    return (evidence.variance + spread[:, None])[..., None] * (_TAIL_SD * _TAIL_SD) + spread[:, None, None]


def spread_prior(none: float = NO_SPREAD) -> Floats:
    return (1 - none) / _GRID_POINTS + none * (np.arange(_GRID_POINTS) == 0)


def site_spread_likelihood(log_core: Floats, log_tail: Floats, gain: Floats) -> Floats:
    """(site, grid): the site's log predictive density at each spread, up to a constant."""
    outside = log_total(log_tail.reshape(len(log_tail), -1))
    return log_add(log_total(log_core[..., None] + gain, -2), outside[:, None])


def _family_priors(evidence: Evidence, guess: Iterate, log_likelihood: Floats) -> tuple[Floats, float]:
    if guess.fixed is not None:
        prior = np.where(guess.fixed > 0, 0.0, -1e9)
        return prior, float(total(log_total(prior + log_likelihood)))
    counts = total(guess.core, 0) + 0.5
    return family_priors(evidence.rows, log_likelihood, counts / total(counts), evidence.method)


def _spread_grid(evidence: Evidence) -> Floats:
    """Variances from far below what the best-measured site could detect, up to two score SDs."""
    low = log(np.min(evidence.variance) / 25)
    return exp(low + (log(4.0) - low) * np.arange(_GRID_POINTS) / (_GRID_POINTS - 1))


def _log_likelihood(evidence: Evidence, predicted: Forecast, spread: Floats) -> Floats:
    """(part, site, family, choice), for choices of spread that broadcast to (part, site, choice)."""
    variance = (evidence.variance[:, None] + predicted.doubt)[..., None] + np.atleast_2d(spread)[..., None, :]
    return -0.5 * (predicted.misfit[..., None] / variance + evidence.degrees[..., None, None] * log(variance))


def _tail(evidence: Evidence, predicted: Forecast, spread: Floats, core: Floats) -> Floats:
    """(site, family, tail scale of the level). A tail site strays in its level, in a shape, or in both."""
    wide = _log_likelihood(evidence, predicted, tail_spreads(evidence, spread))
    strayed = log_total(wide + log(_TAIL_WEIGHT))
    ordinary, odd = core[NAMED] + core[FOURIER], log_add(core[FOURIER], strayed[FOURIER]) + strayed[NAMED]
    odd = log_add(odd, core[NAMED] + strayed[FOURIER]) - log(3.0)
    shapes = log_add(ordinary[..., None] + log(0.7 * _TAIL_WEIGHT), odd[..., None] + log(_ODD_SHAPE_WEIGHT))
    return wide[LEVEL] + shapes
