"""Each site's effect after borrowing, and the exact weights behind it.

The constants are judgements, which trade intervals' width for coverage. journal/transfer-model.md has the
results for the model as a whole.
"""

from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from ...combining.transfer.borrowing_limits import allowed_share
from ...combining.transfer.evidence import LEVEL, Evidence, EvidenceSums, Flags, weigh_evidence
from ...combining.transfer.local_spread import squared_errors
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
from ...exact.maths import Floats, log, total

SPLIT_CAUTION = 3.5
"""For intervals, the log odds of having several families are raised by this."""
CAUTION = 1.0
"""For intervals, the prior density of the log spread grows as the spread to this power."""
MARGIN = 1.1
"""Variances are raised by this, as the predictions take the learned quantities as known."""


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

    def times(self, values: Floats) -> Floats:
        return matvec(self.left, matvec(transpose(self.right), values)) + self.own * values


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
    spread: float
    """The SD of core sites' effects about their family's prediction."""

    @property
    def model(self) -> HierarchicalModel:
        return self.shrinkages[0].model

    @property
    def residuals(self) -> tuple[Floats, Floats]:
        """Each site's level less the main family's fit for its patients, and that figure's variance."""
        evidence = self.evidence
        beta, covariance = self.model.families.function(int(self.labels[0]))
        fitted = matvec(evidence.mix, beta)
        unusual = evidence.mix - total(evidence.mix, 0) / evidence.sites
        doubt = dot(matmul(unusual, covariance), unusual)
        return evidence.own - fitted, evidence.variance + np.abs(doubt)

    @property
    def outlier_chance(self) -> Floats:
        """The probability that each site's level is an outlier, once its patient mix is allowed for."""
        return outlier_chances(*self.residuals, self.evidence.rows)

    def low_rank(self) -> LowRank:
        """W[s, t]: how far site s's effect moves if all of site t's scores move by one.

        The learned spreads and memberships are held fixed. Rows sum to one, with nothing renormalised.
        """
        left, right, own = zip(*(each.factors(self.evidence.mix) for each in self.shrinkages), strict=True)
        scaled = [influence[:, None] * part for influence, part in zip(self.influence, left, strict=True)]
        return LowRank(
            np.hstack(scaled), np.hstack(right), 1 + total(self.influence * (np.array(own) - 1), 0)
        )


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
    variance = np.maximum(variance, MARGIN * (1 - allowed * lean) * evidence.variance)

    best, unit = shrinkages[0], evidence.scaling.unit
    labels = np.argsort(-total(best.in_core, 0), kind="stable")
    family, main, predicted = np.argmax(best.in_family[:, labels], 1), labels[0], best.model.forecast
    own_family = np.arange(evidence.sites), labels[family]
    gap = predicted.level[own_family] - evidence.own
    local = squared_errors(evidence, family, gap, predicted.doubt[LEVEL][own_family], allowed * move)
    variance = np.maximum(variance, MARGIN * local)
    return Borrowing(
        evidence=evidence,
        shrinkages=shrinkages,
        influence=chance * allowed,
        labels=labels,
        family=family,
        effect=unit * effect,
        variance=unit * unit * variance,
        expected=unit * predicted.level[own_family],
        implied=unit * predicted.level[:, main],
        implied_variance=unit * unit * predicted.doubt[LEVEL, :, main],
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
