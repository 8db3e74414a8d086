"""Row-by-row arithmetic as a list of steps, which runs from inputs to sums on a tile of rows in cache.

`tracing` writes the steps. `_in_numpy` defines what they do, and the compiled interpreter is its twin.
Every step is one rounded operation on doubles, and sums are of whole numbers, so all paths agree to the bit.
"""

from collections.abc import Callable
from enum import IntEnum

import numpy as np
from numpy.typing import NDArray

from ..exact.maths import Floats

WHOLE = 1.5 * 2**52
"""Adding it rounds a double to a whole number, which is then its lowest bits."""


class Op(IntEnum):
    """A step is (op, target, a, b, c, place). Operands are registers, or constants if negative."""

    NUMBER = 0  # row `place` of the doubles
    SHORT = 1  # of the 16-bit inputs
    BYTE = 2  # of the unsigned bytes
    ADD = 3
    SUBTRACT = 4
    MULTIPLY = 5
    DIVIDE = 6
    MULTIPLY_ADD = 7  # a b + c, rounded twice
    LESSER = 8
    GREATER = 9
    LESS = 10  # 1 if a < b, and otherwise 0
    EQUAL = 11
    SELECT = 12  # b if a is not 0, and otherwise c
    ROOT = 13
    POWER = 14  # 2^a, for a whole a within 1022 of zero
    EXPONENT = 15  # the whole part of log2 |a|, for a normal a
    LOOK_UP = 16  # tables[place + (a, rounded, modulo b)], for a constant b that is a power of two
    RUN = 17  # the total of a over a run of rows, at the row where b is not 0, which ends it; elsewhere 0
    SUM = 18  # adds a b to sum `place`
    SUM_WHOLE = 19  # likewise, but rounds b first; a is a whole number within the constant c of zero
    CROSS = 20  # a, rounded, is column `place` of the matrix whose Gram matrix is returned
    KEEP = 21  # writes a to row `place` of the doubles that are returned
    KEEP_SHORT = 22  # likewise a's lowest 16 bits, once it is rounded


def _low_bits(values: Floats) -> NDArray[np.int64]:
    return (values + WHOLE).view(np.int64)


def _runs(values: Floats, ends: Floats, _: Floats) -> Floats:
    """Each run is added in the order of its rows."""
    last, totals = ends != 0, np.zeros(len(values))
    totals[last] = np.bincount(np.cumsum(last) - last, values)[: np.count_nonzero(last)]
    return totals


ARITHMETIC: dict[int, Callable[[Floats, Floats, Floats], Floats]] = {
    Op.ADD: lambda a, b, _: a + b,
    Op.SUBTRACT: lambda a, b, _: a - b,
    Op.MULTIPLY: lambda a, b, _: a * b,
    Op.DIVIDE: lambda a, b, _: a / b,
    Op.MULTIPLY_ADD: lambda a, b, c: a * b + c,
    Op.LESSER: lambda a, b, _: np.where(a < b, a, b),
    Op.GREATER: lambda a, b, _: np.where(a > b, a, b),
    Op.LESS: lambda a, b, _: (a < b).astype(np.float64),
    Op.EQUAL: lambda a, b, _: (a == b).astype(np.float64),
    Op.SELECT: lambda a, b, c: np.where(a != 0, b, c),
    Op.ROOT: lambda a, *_: np.sqrt(a),
    Op.POWER: lambda a, *_: (_low_bits(a) + 1023 << 52).view(np.float64),
    Op.EXPONENT: lambda a, *_: ((a + 0.0).view(np.int64) >> 52 & 2047) - 1023.0,
    Op.RUN: _runs,
}
