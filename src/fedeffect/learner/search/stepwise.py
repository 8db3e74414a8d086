"""Adding and dropping features, judged by a quadratic model of the loss."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact import linalg
from fedeffect.exact.maths import Floats, total
from fedeffect.messages.learner.quadratic import factorise


def select(
    curvature: Floats,
    score: Floats,
    penalty: Floats,
    given: int,
    count: int,
    threshold: Floats,
    noisiness: Floats,
) -> dict[int, float]:
    """Forward selection of up to `count` features after the first `given`, with each one's excess gain.

    `score` is (models, features), taken where the other features' coefficients are zero and scaled to unit
    dispersion. `curvature` is (features, features). A feature's gain is its score statistic allowing for all
    that is already chosen, divided by its `noisiness` and summed over the models. Its excess over the
    threshold must be positive.
    """
    factor = factorise(curvature[:given, :given], penalty[:given])
    solved = linalg.solve_lower(factor, np.hstack([curvature[:given, given:], score[:, :given].T]))
    size = len(curvature) - given
    basis = np.vstack([solved[:, :size], np.zeros((min(count, size), size))])
    score = score[:, given:] - linalg.matmul(solved[:, size:].T, basis[:given])
    left = linalg.diagonal(curvature)[given:] - total(basis[:given] * basis[:given], axis=0)
    required, chosen = threshold.astype(np.float64), {}
    for row in range(given, len(basis)):
        information = np.maximum(left, 0) + penalty[given:]
        excess = total(score * score / noisiness, axis=0) / information - required
        best = int(excess.argmax())
        if excess[best] <= 0:
            break
        explained = linalg.matmul(basis[:row, best][None], basis[:row])[0]
        basis[row] = (curvature[given + best, given:] - explained) / np.sqrt(information[best])
        score = score - score[:, best, None] / np.sqrt(information[best]) * basis[row]
        left, required[best] = left - basis[row] * basis[row], np.inf
        chosen[given + best] = float(excess[best])
    return chosen


def eliminate(
    curvatures: Sequence[Floats],
    coefficients: Sequence[Floats],
    optional: Sequence[NDArray[np.bool_]],
    noisiness: Floats,
) -> tuple[list[int], Floats]:
    """Backward elimination: the optional features from the last dropped to the first, and their worth.

    All models share them. Each step drops the one with the least Wald statistic, divided by its `noisiness`
    and summed over the models, and that is its worth. The curvatures are at unit dispersion and include the
    penalty.
    """
    inverses = []
    for curvature, mask in zip(curvatures, optional, strict=True):
        order, given = np.argsort(mask, kind="stable"), np.count_nonzero(~mask)
        corner = factorise(curvature[np.ix_(order, order)], np.zeros(len(mask)))[given:, given:]
        half = linalg.solve_lower(corner, np.eye(len(corner)))
        inverses.append(linalg.matmul(half.T, half))
    covariance = np.array(inverses)
    values = np.array([row[mask] for row, mask in zip(coefficients, optional, strict=True)])
    names, costs = list(range(values.shape[1])), np.zeros(values.shape[1])
    for last in reversed(range(len(names))):
        variances = np.maximum(linalg.diagonal(covariance), 1e-300) * noisiness[:, names[: last + 1]]
        statistic = total(values * values / variances, axis=0)
        worst = int(statistic.argmin())
        swap, swapped = [worst, last], [last, worst]
        names[worst], names[last], costs[last] = names[last], names[worst], statistic[worst]
        values[:, swap], covariance[:, swap] = values[:, swapped], covariance[:, swapped]
        covariance[:, :, swap] = covariance[:, :, swapped]
        link = covariance[:, last, :last] / covariance[:, last, last, None]
        values = values[:, :last] - link * values[:, last, None]
        covariance, edge = covariance[:, :last, :last], covariance[:, last, None, :last]
        covariance -= link[:, :, None] * edge
    return names, costs


def project(curvature: Floats, coefficients: Floats, kept: NDArray[np.bool_], penalty: Floats) -> Floats:
    """The nearest coefficients, in the metric of the curvature, that are zero outside `kept`."""
    factor = factorise(curvature[np.ix_(kept, kept)], penalty[kept])
    nearest = coefficients * kept
    nearest[kept] += linalg.solve_factored(
        factor, linalg.matvec(curvature[np.ix_(kept, ~kept)], coefficients[~kept])
    )
    return nearest
