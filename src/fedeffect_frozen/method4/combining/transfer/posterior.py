"""Each site's effect after borrowing, and the exact weights behind it.

The constants are judgements, which trade intervals' width for coverage. journal/transfer-model.md has the
results for the model as a whole.
"""

from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from ...combining.transfer.borrowing_limits import allowed_share
from ...combining.transfer.evidence import (
    LEVEL,
    Evidence,
    EvidenceSums,
    Flags,
    weigh_evidence,
)
from ...combining.transfer.families import unknown_mix
from ...combining.transfer.logspace import log_add, log_total, shares
from ...combining.transfer.model import (
    HierarchicalModel,
    site_spread_likelihood,
    spread_prior,
    tail_spreads,
)
from ...combining.transfer.outliers import outlier_chances
from ...combining.transfer.search import fit
from ...exact.linalg import dot, matmul, matvec, transpose
from ...exact.maths import Floats, log, normal_cdf, total
from ...messages.methods import STEIN_LIMIT

SPLIT_CAUTION = 3.5
"""For intervals, the log odds of having several families are raised by this."""
CAUTION = 1.0
"""For intervals, the prior density of the log spread grows as the spread to this power."""
MARGIN = 1.1
"""Variances are raised by this, as the predictions take the learned quantities as known."""
GROSS = 6.0
"""In method 1's test, a site this many standard deviations out is no evidence on how far ordinary sites
differ."""
WARY = 0.1
"""In that test, the prior probability that the other sites do not differ at all."""


@dataclass(frozen=True)
class Shrinkage:
    """Each site's posterior under one model, in the evidence's units."""

    model: HierarchicalModel
    effect: Floats
    variance: Floats
    in_core: Floats
    """(site, family)."""
    in_family: Floats
    borrowed: Floats
    """(site, family): the weight on each family's prediction. The rest is on the site's own mean."""

    def factors(self, mix: Floats) -> tuple[Floats, Floats, Floats]:
        """The model's transfer matrix, as left right' + diag(own)."""
        families, leverage = self.model.families, self.model.forecast.leverage
        on_fit = self.borrowed / (1 - leverage)
        borrower = donor = np.zeros((len(mix), len(families.mean)))
        for k in range(families.count):
            design = families.design(k, mix)
            borrower = borrower + on_fit[:, k, None] * design
            donor = donor + families.precision[LEVEL, :, k, None] * design
        return matmul(borrower, families.covariance), donor, 1 - total(on_fit)


@dataclass(frozen=True)
class LowRank:
    """A square matrix, as left right' + diag(own)."""

    left: Floats
    right: Floats
    own: Floats

    def times(self, columns: Floats) -> Floats:
        return matmul(self.left, matmul(transpose(self.right), columns)) + self.own[:, None] * columns

    def row(self, index: int) -> Floats:
        return matvec(self.right, self.left[index]) + self.own * (np.arange(len(self.own)) == index)


@dataclass(frozen=True)
class Borrowing:
    """One entry a site, on the outcome's scale. Family 0 is the main one: it has the most sites.

    Effects average over the plausible models; families and predictions are the likeliest model's.
    """

    evidence: Evidence
    shrinkages: tuple[Shrinkage, ...]
    influence: Floats
    """(model, site): the model's probability, times the share of the site's move that is allowed."""
    labels: NDArray[np.intp]
    """The model's index of each family, from the one with most sites down."""
    family: NDArray[np.intp]
    effect: Floats
    variance: Floats
    expected: Floats
    """What the site's own family predicts for its patients, without it."""
    implied: Floats
    """What the main family predicts for its patients, without it."""
    implied_variance: Floats
    outside: Flags
    """Whether the site's probability of being in the main family's core is under 0.1."""
    spread: float
    """The SD of core sites' effects about their family's prediction."""

    @property
    def model(self) -> HierarchicalModel:
        return self.shrinkages[0].model

    @property
    def outlier_chance(self) -> Floats:
        """The probability that each site's level is an outlier, once its patient mix is allowed for."""
        evidence = self.evidence
        beta, covariance = self.model.families.function(int(self.labels[0]))
        fitted = matvec(evidence.mix, beta)
        unusual = evidence.mix - total(evidence.mix, 0) / evidence.sites
        doubt = dot(matmul(unusual, covariance), unusual) + unknown_mix(evidence, fitted[:, None])[:, 0]
        return outlier_chances(evidence.own - fitted, evidence.variance + np.abs(doubt), evidence.rows)

    @property
    def surprise(self) -> Floats:
        """The chance of a gap from `implied` as wide as the site's, by the spread that the others show."""
        return _surprise(self.evidence, self.model, int(self.labels[0]))

    def weights(self) -> Floats:
        """W[s, t]: how far site s's effect moves if all of site t's scores move by one.

        The learned spreads and memberships are held fixed. Rows sum to one, with nothing renormalised.
        """
        weights = np.diag(1 - total(self.influence, 0))
        for shrinkage, influence in zip(self.shrinkages, self.influence, strict=True):
            left, right, own = shrinkage.factors(self.evidence.mix)
            left, right = influence[:, None] * left, np.ascontiguousarray(transpose(right))
            weights += np.diag(influence * own)
            for start in range(0, len(left), 32):  # a few rows at a time stay in cache
                weights[start : start + 32] += matmul(left[start : start + 32], right)
        return weights

    def low_rank(self) -> LowRank:
        """The same weights, in a size that is linear in the sites."""
        left, right, own = zip(*(each.factors(self.evidence.mix) for each in self.shrinkages), strict=True)
        scaled = [influence[:, None] * part for influence, part in zip(self.influence, left, strict=True)]
        return LowRank(
            np.hstack(scaled), np.hstack(right), 1 + total(self.influence * (np.array(own) - 1), 0)
        )

    def main_function(self, psi: Floats) -> tuple[Floats, Floats]:
        """The main family's effect at rows of the basis, and its variance."""
        rows, unit = self.evidence.scaling.columns(psi), self.evidence.scaling.unit
        beta, covariance = self.model.families.function(int(self.labels[0]))
        return unit * dot(rows, beta), unit * unit * dot(matmul(rows, covariance), rows)


def borrow(sums: EvidenceSums, off_support: Flags | None = None) -> Borrowing:
    """The sites must come in a canonical order. `off_support` sites are kept out of every core."""
    evidence = replace(weigh_evidence(sums), off_support=off_support)
    fitted = fit(evidence)
    scores = np.array([(score, score + SPLIT_CAUTION * (m.families.count > 1)) for score, m in fitted])
    chance, cautious = shares(transpose(scores))[..., None]
    shrinkages = tuple(_shrink(evidence, model) for _, model in fitted)
    effects, variances = np.array([(each.effect, each.variance) for each in shrinkages]).swapaxes(0, 1)
    move = total(chance * effects, 0) - evidence.own
    lean = total(chance * np.array([total(each.borrowed) for each in shrinkages]), 0)
    allowed = allowed_share(evidence, move, lean)
    effect = evidence.own + allowed * move
    variance = MARGIN * total(cautious * (variances + (effects - effect) * (effects - effect)), 0)
    if STEIN_LIMIT.applies(evidence.method):
        variance = np.maximum(variance, MARGIN * (1 - allowed * lean) * evidence.variance)

    best, unit = shrinkages[0], evidence.scaling.unit
    labels = np.argsort(-total(best.in_core, 0), kind="stable")
    family, main, predicted = np.argmax(best.in_family[:, labels], 1), labels[0], best.model.forecast
    return Borrowing(
        evidence=evidence,
        shrinkages=shrinkages,
        influence=chance * allowed,
        labels=labels,
        family=family,
        effect=unit * effect,
        variance=unit * unit * variance,
        expected=unit * predicted.level[np.arange(evidence.sites), labels[family]],
        implied=unit * predicted.level[:, main],
        implied_variance=unit * unit * predicted.doubt[LEVEL, :, main],
        outside=best.model.next.core[:, main] < 0.1,
        spread=unit * float(np.sqrt(best.model.guess.spread[LEVEL])),
    )


def _shrink(evidence: Evidence, model: HierarchicalModel) -> Shrinkage:
    """Average the usual normal shrinkage over the site's family, the core's spread and the tail's scales."""
    predicted, points = model.forecast, len(model.spread_grid)
    grid = np.broadcast_to(model.spread_grid, (evidence.sites, points))
    spreads = np.concatenate([grid, tail_spreads(evidence, model.guess.spread)[LEVEL]], 1)
    noise = evidence.variance[:, None, None]
    lean = noise / (noise + predicted.doubt[LEVEL, :, :, None] + spreads[:, None])
    means = evidence.own[:, None, None] + lean * (predicted.level - evidence.own[:, None])[..., None]
    chance = _components(model, log(spread_prior()))
    effect = total(total(chance * means))
    # The error is judged under a prior that leans to wider spreads, which few sites cannot rule out.
    cautious = _components(model, 0.5 * CAUTION * log(model.spread_grid))
    error = means - effect[:, None, None]
    variance = total(total(cautious * ((1 - lean) * noise + error * error)))
    return Shrinkage(
        model, effect, variance, total(chance[..., :points]), total(chance), total(chance * lean)
    )


def _components(model: HierarchicalModel, log_prior: Floats) -> Floats:
    """(site, family, core at each spread then each tail scale): posterior probabilities."""
    belief = shares(
        log_prior + total(site_spread_likelihood(model.log_core, model.log_tail, model.level_gain), 0)
    )
    core = model.log_core[..., None] + model.level_gain
    outside = log_total(model.log_tail.reshape(len(core), -1))
    weight = log(belief) - log_add(log_total(core, 1), outside[:, None])
    logs = np.concatenate([core + weight[:, None], model.log_tail + log_total(weight)[:, None, None]], -1)
    return shares(logs.reshape(len(logs), -1)).reshape(logs.shape)


def _surprise(evidence: Evidence, model: HierarchicalModel, main: int) -> Floats:
    """Each site's p-value, averaged over the spreads that the other sites allow, as in Student's t test."""
    each = site_spread_likelihood(model.log_core, model.log_tail, model.level_gain)
    variance = (evidence.variance + model.forecast.doubt[LEVEL, :, main])[:, None] + model.spread_grid
    usual = evidence.variance + model.forecast.doubt[LEVEL, :, main] + model.guess.spread[LEVEL]
    each[model.forecast.misfit[LEVEL, :, main] > GROSS * GROSS * usual] = 0.0
    belief = shares(log(spread_prior(WARY)) + total(each, 0) - each)
    return dot(belief, 2 * normal_cdf(-np.sqrt(model.forecast.misfit[LEVEL, :, main, None] / variance)))
