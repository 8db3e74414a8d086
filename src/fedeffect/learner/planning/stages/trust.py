"""How far each group's totals are believed, so that a corrupt one cannot steer the models.

A group's statistic is compared with the median group's. It takes three groups to outvote one.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from fedeffect.exact import linalg
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.messages.sums import ARMS, Total

_DOUBTED, _REJECTED = 3.0, 9.0
"""Trust falls from 1 to 0 between these multiples of the usual statistic."""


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

    def doubting(self, trust: Floats) -> "Groups":
        return Groups(self.totals, self.rows, np.minimum(self.trust, trust))

    def agreeing_on(self, name: str) -> "Groups":
        """The same groups, less any whose mean of this part is far from the others'."""
        means = self.each(name).reshape(len(self.rows), -1) / self.rows[:, None]
        distances = total(np.square(means - median(means))) * self.rows
        noise = floats([total(group.variances[name].ravel()) for group in self.totals]) / self.rows
        usual = float(median(distances / self.expected))
        return self.doubting(trust_of(distances / (usual * self.expected + noise + 1e-300)))

    @property
    def expected(self) -> Floats:
        """How a squared distance from the median grows with a group's size: the median errs too."""
        return 1 + self.rows / median(self.rows)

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


def agreement(groups: Groups, gradients: Floats, curvatures: Sequence[Floats], ridges: Floats) -> Floats:
    """Trust from each group's score statistic at the median of the groups' own Newton steps.

    `ridges` are what each curvature needs to allow for its noise. One that is still not positive is a lie.
    """
    factors: dict[int, Floats] = {}
    for at, (curvature, ridge) in enumerate(zip(curvatures, ridges, strict=True)):
        try:
            factors[at] = linalg.cholesky(curvature + np.diag(ridge))
        except linalg.NotPositiveDefinite:
            continue
    trust = np.zeros(len(gradients))
    if not factors:
        return trust
    middle = median(np.array([linalg.solve_factored(factors[at], gradients[at]) for at in factors]))
    statistics = []
    for at, factor in factors.items():
        score = gradients[at] - linalg.matvec(curvatures[at], middle)
        whitened = linalg.solve_lower(factor, score[:, None])[:, 0]
        statistics.append(linalg.dot(whitened, whitened) / len(score) / groups.expected[at])
    trust[list(factors)] = trust_of(floats(statistics) / max(float(median(floats(statistics))), 0.5))
    return trust
