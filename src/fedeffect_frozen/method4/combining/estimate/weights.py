"""The transfer matrix in a result: in full for a small network, and as two factors for a large one."""

import numpy as np

from ...combining.estimate.contributors import Contributors
from ...combining.estimate.types import Factors, Transfer, rounded_rows
from ...combining.transfer.posterior import LowRank
from ...exact.maths import Floats
from ...messages.methods import FACTORED_WEIGHTS

MOST_IN_FULL = 200  # sites, by judgement: the full matrix is simpler to read, but grows with their square
_LARGEST = 99_999  # factors are five-digit integers, good to 0.0002 in a weight (journal/large-estimates.md)


def weights_of(network: Contributors) -> Floats | LowRank:
    factored = len(network.names) > MOST_IN_FULL and FACTORED_WEIGHTS.applies(network.request.method)
    return network.borrowing.low_rank() if factored else network.borrowing.weights()


def published(names: tuple[str, ...], weights: Floats | LowRank) -> Transfer:
    if not isinstance(weights, LowRank):
        rows = rounded_rows(weights, 1e8 if len(names) <= MOST_IN_FULL else 1e5)
        return Transfer(names, tuple(map(tuple, rows.tolist())))
    steps = np.maximum(np.max(np.abs(weights.right), 0), 1e-100) / _LARGEST
    left = weights.left * steps
    unit = max(float(np.max(np.abs(left))), 1e-100) / _LARGEST
    borrower, lender = (np.rint(part).astype(np.int64) for part in (left / unit, weights.right / steps))
    used = borrower.any(0)
    first, second = (tuple(map(tuple, part[:, used].tolist())) for part in (borrower, lender))
    return Transfer(names, factors=Factors(first, second, unit))
