"""How far each group's totals are believed, so that a corrupt one cannot steer the models.

A group's statistic is compared with the median group's. It takes three groups to outvote one.
"""

from collections.abc import Sequence
from contextlib import suppress
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact import linalg
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.messages.learner.quadratic import factorise
from fedeffect.messages.sums import ARMS, Total

_DOUBTED, _REJECTED = 3.0, 9.0
"""Trust falls from 1 to 0 between these multiples of the usual statistic."""
_HARMLESS = 0.05
"""A large group can be told from the others by differences that do not matter. So this share of what the
whole model explains there is usual too. Swapped arms give a share of 4, and shuffled outcomes 1."""
_OWN_RULES = 0.1
"""For each row of a batch. Many small sites are seldom corrupt together, but may share a rule that large ones
lack. They cannot find it alone, so a batch that was not believed would stay confounded."""


@dataclass(frozen=True)
class Groups:
    """The totals that opened, each with the rows that its sites were asked to read, and its trust so far."""

    totals: Sequence[Total]
    rows: Floats
    trust: Floats

    def each(self, name: str) -> Floats:
        return np.array([group.sums[name] for group in self.totals])

    def sum(self, name: str) -> Floats:
        return self._weighted([group.sums[name] for group in self.totals], self.trust)

    def noise(self, name: str) -> Floats:
        """The variance of the noise on `sum`."""
        return self._weighted([group.variances[name] for group in self.totals], self.trust * self.trust)

    @property
    def trusted_rows(self) -> float:
        return float(linalg.dot(self.rows, self.trust))

    @property
    def treated_share(self) -> float:
        shares = floats(
            [group.patients[ARMS[1]] / total(group.patients[list(ARMS)]) for group in self.totals]
        )
        return float(linalg.dot(shares, self.rows * self.trust)) / self.trusted_rows

    @property
    def is_batch(self) -> Floats:
        return floats([len(group.sites) > 1 for group in self.totals])

    @property
    def allowed(self) -> Floats:
        """The score statistic that each group may have through rules of its own."""
        return _OWN_RULES * self.rows * self.is_batch

    def doubting(self, trust: Floats) -> "Groups":
        return Groups(self.totals, self.rows, np.minimum(self.trust, trust))

    def agreeing_on(self, name: str) -> "Groups":
        """The same groups, less any whose mean of this part is far from the others'."""
        means = self.each(name).reshape(len(self.rows), -1) / self.rows[:, None]
        distances = total(np.square(means - median(means))) * self.rows
        noise = floats([total(group.variances[name].ravel()) for group in self.totals]) / self.rows
        chance = _chance(self.rows)
        usual = float(median(distances / chance))
        return self.doubting(trust_of(distances / (usual * chance + noise + 1e-300)))

    def with_usual_effects(self, m: int, is_compared: NDArray[np.bool_]) -> "Groups":
        """The same groups, less any lone site whose own slopes in this model are far larger than the others'.

        A corrupt site's own effects absorb its disagreement, which then shows in nothing else. Those of
        a whole batch of sites are more likely to show what the shared model lacks.
        `is_compared` is (groups, own effects).
        """
        squares = total(self.each("own squares")[:, m] * is_compared)
        noise = total(floats([group.variances["own squares"][m] for group in self.totals]) * is_compared)
        freedom = total(self.each("own freedom")[:, m] * is_compared).clip(0.0) + 2 * np.sqrt(noise) + 1
        ratios = squares / freedom
        return self.doubting(np.maximum(trust_of(ratios / max(float(median(ratios)), 1.0)), self.is_batch))

    @staticmethod
    def _weighted(arrays: Sequence[Floats], weights: Floats) -> Floats:
        whole = np.zeros_like(arrays[0])
        for array, weight in zip(arrays, weights.tolist(), strict=True):
            whole = whole + weight * array
        return whole


def median(values: Floats) -> Floats:
    """Along the first axis."""
    ranked = np.sort(values, axis=0)
    return (ranked[(len(ranked) - 1) // 2] + ranked[len(ranked) // 2]) / 2


def trust_of(ratios: Floats) -> Floats:
    """From each group's statistic, over what is usual."""
    if len(ratios) < 3:
        return np.ones(len(ratios))
    return ((_REJECTED - ratios) / (_REJECTED - _DOUBTED)).clip(0, 1)


def unshared_terms(curvatures: Sequence[Floats]) -> NDArray[np.bool_]:
    """(groups, terms): those that few other groups have, such as a lab that only this one records.

    The median group knows nothing of such a term, so it has no vote on it.
    """
    diagonals = _diagonals(curvatures)
    shares = diagonals / total(diagonals)[:, None]
    return shares > _REJECTED * median(shares)


def _diagonals(curvatures: Sequence[Floats]) -> Floats:
    return np.array([linalg.diagonal(curvature).clip(1e-9) for curvature in curvatures])


def agreement(
    at: Floats, gradients: Floats, curvatures: Sequence[Floats], ridges: Floats, allowed: Floats
) -> Floats:
    """Trust from each group's score statistic at the median of the groups' own Newton steps from `at`.

    `ridges` are what each curvature needs to allow for its noise. One that is still not positive is a lie.
    So much of each statistic as is `allowed` is usual.
    """
    factors: dict[int, Floats] = {}
    for group, (curvature, ridge) in enumerate(zip(curvatures, ridges, strict=True)):
        with suppress(linalg.NotPositiveDefinite):
            factors[group] = linalg.cholesky(curvature + np.diag(ridge))
    trust = np.zeros(len(gradients))
    if not factors:
        return trust
    step = median(np.array([linalg.solve_factored(factors[group], gradients[group]) for group in factors]))
    positive = [curvatures[group] for group in factors]
    sizes = total(_diagonals(positive))
    statistics = []
    signals = []
    for group, is_free in zip(factors, unshared_terms(positive), strict=True):
        free = curvatures[group][:, is_free]  # the statistic allows these coefficients a variance of 1
        factor = factorise(curvatures[group] + linalg.matmul(free, free.T), ridges[group])
        pulls = linalg.matmul(curvatures[group], np.column_stack([step, at + step]))
        pulls[:, 0] -= gradients[group]
        statistic, signal = total(np.square(linalg.solve_lower(factor, pulls)), axis=0)
        statistics.append(statistic)
        signals.append(signal)
    chance = _chance(sizes)
    usual = max(float(median(floats(statistics) / chance)), len(at) / 2)
    trust[list(factors)] = trust_of(
        floats(statistics) / (usual * chance + _HARMLESS * floats(signals) + allowed[list(factors)])
    )
    return trust


def _chance(sizes: Floats) -> Floats:
    """How a group's statistic grows with its size, since the median errs too."""
    return 1 + sizes / median(sizes)
