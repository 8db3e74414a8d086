"""The families' effect functions, given which sites inform them, and what they predict for each site.

Family k has coefficients beta_k = mu + gamma_k. The common part mu has a flat prior on its intercept, which
is why transfer weights sum to one, and a ridge prior on its slopes. With several families, gamma_k adds
a level and slopes of the family's own. The ridge variances are learned.

Their starting values and floors are judgements. journal/transfer-model.md has the whole model's errors.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from ...combining.transfer.evidence import LEVEL, PARTS, SHAPE, Evidence, median
from ...exact.linalg import (
    cholesky,
    diagonal,
    dot,
    log_determinant,
    matmul,
    matvec,
    solve_lower,
    transpose,
)
from ...exact.maths import Floats, log, total

FIRST_RIDGE = np.array([0.03 * 0.03, 0.05 * 0.05, 0.02 * 0.02])
"""Starting prior variances of a coefficient: a common slope, a family's level, and its slopes."""
_FLOOR_BY_NETWORK = np.array([0.3, 0.0, 0.0])
"""Floors on those variances, to be divided by the network's rows."""
_FLOOR_BY_SITE = np.array([0.0, 4.0, 0.02])  # further floors, as multiples of the median site's variance
_LEAST_DONATION = 1e-2  # a hundredth of a patient keeps every leave-one-out fit proper

Groups = NDArray[np.int_]


@dataclass(frozen=True)
class Families:
    """The Gaussian posterior of (mu, gamma_1, ..., gamma_K)."""

    count: int
    columns: int
    mean: Floats
    covariance: Floats
    precision: Floats
    """(part, site, family): the weight with which each site's evidence entered."""
    next_ridge: Floats
    log_evidence: float

    def design(self, family: int, psi: Floats) -> Floats:
        """Rows that turn the stacked parameters into the family's effects at `psi`."""
        rows = np.zeros((*psi.shape[:-1], len(self.mean)))
        places, columns = _layout(family, self.count, self.columns)
        rows[..., places] = psi[..., columns]
        return rows

    def function(self, family: int) -> tuple[Floats, Floats]:
        """The mean and covariance of beta_k."""
        mean, covariance = self.mean[: self.columns].copy(), self.covariance[: self.columns].copy()
        if self.count == 1:
            return mean, covariance
        own = self._own(family)
        covariance += self.covariance[own]
        return mean + self.mean[own], covariance[:, : self.columns] + covariance[:, own]

    def own_covariance(self, family: int) -> Floats:
        """That of beta_k, less the mean of all the families' coefficients."""
        identity = np.eye(self.columns)
        usual = total([self.design(other, identity) for other in range(self.count)], 0) / self.count
        rows = self.design(family, identity) - usual
        return matmul(matmul(rows, self.covariance), transpose(rows))

    def _own(self, family: int) -> slice:
        return slice((family + 1) * self.columns, (family + 2) * self.columns)


@dataclass(frozen=True)
class Forecast:
    """What each family, without a site's own evidence, predicts for it."""

    level: Floats
    """(site, family): the effect on the site's patients."""
    leverage: Floats
    """(site, family): the weight that the site's own level had in the family's fit to it."""
    misfit: Floats
    """(part, site, family): the squared error of the prediction."""
    doubt: Floats
    """(part, site, family): the prediction's variance, in each direction."""


def fit_families(evidence: Evidence, core: Floats, spread: Floats, ridge: Floats) -> Families:
    """`core[s, k]` is the share of site s that donates to family k; `spread` is each part's variance."""
    count = core.shape[1]
    columns = evidence.columns
    noise = evidence.variance + spread[:, None]
    precision = core / noise[:, :, None]
    precision[LEVEL] += _LEAST_DONATION
    groups = _groups(count, columns)
    information, pull, square = np.zeros((len(groups), len(groups))), np.zeros(len(groups)), 0.0
    for family in range(count):
        form = evidence.weighted(LEVEL, precision[LEVEL, :, family])
        form += evidence.weighted(SHAPE, precision[SHAPE, :, family])
        places, sources = _layout(family, count, columns)
        information[np.ix_(places, places)] += form[np.ix_(sources, sources)]
        pull[places] += form[sources, -1]
        square += form[-1, -1]
    information += np.diag(1e-11 * diagonal(information) * (groups >= 0))
    # The common variances are learned with one family and then held, so that splits compete fairly.
    learned = (np.arange(len(ridge)) == 0) == (count == 1)
    for _ in range(3 if count == 1 else 1):
        prior = np.append(1 / ridge, 0.0)[groups]
        mean, covariance, log_marginal = _posterior(information, pull, prior)
        ridge = np.where(learned, _next_ridge(evidence, groups, ridge, mean, covariance), ridge)
    noise_term = dot(total(evidence.degrees * log(noise), 0), total(core))
    log_evidence = log_marginal - 0.5 * float(square + noise_term)
    return Families(count, columns, mean, covariance, precision, ridge, log_evidence)


def _posterior(information: Floats, pull: Floats, prior: Floats) -> tuple[Floats, Floats, float]:
    lower = cholesky(information + np.diag(prior))
    half = solve_lower(lower, np.eye(len(pull)))
    whitened = matvec(half, pull)
    log_marginal = 0.5 * float(total(log(prior[1:])) - log_determinant(lower) + dot(whitened, whitened))
    return matvec(transpose(half), whitened), matmul(transpose(half), half), log_marginal


def _next_ridge(
    evidence: Evidence, groups: Groups, ridge: Floats, mean: Floats, covariance: Floats
) -> Floats:
    """MacKay's update, with a floor, because a variance that falls to zero can never rise again."""
    member = groups == np.arange(len(ridge))[:, None]
    used = np.maximum(total(member) - matvec(member, diagonal(covariance)) / ridge, 0.0)
    least = _FLOOR_BY_NETWORK / total(evidence.rows) + _FLOOR_BY_SITE * median(evidence.variance)
    return np.maximum((matvec(member, mean * mean) + 0.1 * ridge) / (used + 0.1), least)


def forecast(evidence: Evidence, families: Families) -> Forecast:
    """Leave-one-out predictions, so that no site vouches for itself.

    With leverage h, a residual grows by 1 / (1 - h) and so does the prediction's variance. That is exact
    for the level. For a shape it takes the leverage to be equal in all directions.
    """
    shape = (len(PARTS), evidence.sites, families.count)
    misfit, doubt, fitted = np.empty(shape), np.empty(shape), np.empty(shape[1:])
    for family in range(families.count):
        beta, covariance = families.function(family)
        fitted[:, family] = matvec(evidence.mix, beta)
        doubt[LEVEL, :, family] = evidence.uncertainty(LEVEL, covariance)
        misfit[SHAPE, :, family] = evidence.misfit(SHAPE, beta)
        doubt[SHAPE, :, family] = evidence.uncertainty(SHAPE, covariance)
    doubt /= np.maximum(evidence.degrees, 1.0)[:, :, None]
    leverage = families.precision * doubt
    others = np.maximum(1 - leverage, 1e-10)
    residual = evidence.own[:, None] - fitted
    misfit[LEVEL] = residual * residual
    doubt /= others
    level = evidence.own[:, None] - residual / others[LEVEL]
    return Forecast(level, 1 - others[LEVEL], misfit / (others * others), doubt)


def _layout(family: int, count: int, columns: int) -> tuple[list[int], list[int]]:
    """The stacked parameters that make up beta_k, and the column that each belongs to."""
    own = range(columns if count > 1 else 0)
    return [*range(columns), *((family + 1) * columns + j for j in own)], [*range(columns), *own]


def _groups(count: int, columns: int) -> Groups:
    """Each parameter's place in the ridge variances, with -1 for the flat intercept."""
    own = [1, *[2] * (columns - 1)] if count > 1 else []
    return np.array([-1, *[0] * (columns - 1), *own * count])
