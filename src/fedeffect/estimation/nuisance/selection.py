"""Forward selection of features from a quadratic model of the loss."""

import numpy as np

from fedeffect.estimation.nuisance.newton import factorise
from fedeffect.exact import linalg
from fedeffect.exact.maths import Floats, total


def select(
    curvature: Floats, score: Floats, penalty: Floats, given: int, count: int, toll: float | Floats
) -> list[int]:
    """Up to `count` features to add to the first `given`, best first.

    `score` is (models, features), taken where the other features' coefficients are zero and scaled to unit
    dispersion. `curvature` is (features, features). A feature's gain is its score statistic allowing for
    all that is already chosen, summed over the models, and must exceed its toll.
    """
    factor = factorise(curvature[:given, :given], penalty[:given])
    solved = linalg.solve_lower(factor, np.hstack([curvature[:given, given:], score[:, :given].T]))
    size = len(curvature) - given
    basis = np.vstack([solved[:, :size], np.zeros((min(count, size), size))])
    score = score[:, given:] - linalg.matmul(solved[:, size:].T, basis[:given])
    left = linalg.diagonal(curvature)[given:] - total(basis[:given] * basis[:given], axis=0)
    price, chosen = np.broadcast_to(toll, len(curvature))[given:].astype(np.float64), []
    for row in range(given, len(basis)):
        information = np.maximum(left, 0) + penalty[given:]
        profit = total(score * score, axis=0) / information - price
        best = int(profit.argmax())
        if profit[best] <= 0:
            break
        explained = linalg.matmul(basis[:row, best][None], basis[:row])[0]
        basis[row] = (curvature[given + best, given:] - explained) / np.sqrt(information[best])
        score = score - score[:, best, None] / np.sqrt(information[best]) * basis[row]
        left, price[best] = left - basis[row] * basis[row], np.inf
        chosen.append(given + best)
    return chosen
