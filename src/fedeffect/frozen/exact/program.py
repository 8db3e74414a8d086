"""Row-by-row arithmetic as a list of steps, which runs from inputs to sums on a tile of rows in cache.

`tracing` writes the steps. `_in_numpy` defines what they do, and the compiled interpreter is its twin.
Every step is one rounded operation on doubles, and sums are of whole numbers, so all paths agree to the bit.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace
from enum import IntEnum
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedeffect.frozen.caching import cached_property
from fedeffect.frozen.exact import native
from fedeffect.frozen.exact.maths import Floats

ONE = float(1 << 26)
"""Each row's term is rounded to a whole multiple of 1 / ONE before it is summed."""

CROSSED_LIMIT = 2047.0
"""The largest whole number that `Op.CROSS` takes. Such numbers' products add up without rounding."""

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


@dataclass(frozen=True)
class ProgramResults:
    sums: NDArray[Any]  # Python integers, in steps of 1 / ONE
    numbers: Floats
    shorts: NDArray[np.int16]
    gram: NDArray[np.int64]


@dataclass(frozen=True)
class Program:
    steps: NDArray[np.int32]
    constants: Floats  # constant k is the operand -1 - k
    tables: Floats

    @cached_property
    def _counts(self) -> list[int]:
        """Of the rows of doubles that it keeps, the rows of shorts, the sums, and the crossed columns."""
        ops, places = self.steps[:, 0], self.steps[:, 5]
        kinds = ops == Op.KEEP, ops == Op.KEEP_SHORT, (ops == Op.SUM) | (ops == Op.SUM_WHOLE), ops == Op.CROSS
        return [int(places[kind].max(initial=-1)) + 1 for kind in kinds]

    def without(self, numbers: Iterable[slice], shorts: Iterable[slice]) -> "Program":
        """The same, but it leaves these rows of its results unwritten."""
        ops, places, needed = self.steps[:, 0], self.steps[:, 5], np.ones(len(self.steps), bool)
        for op, spans in ((Op.KEEP, numbers), (Op.KEEP_SHORT, shorts)):
            for span in spans:
                needed &= (ops != op) | (places < span.start) | (places >= span.stop)
        return replace(self, steps=self.steps[needed])

    def run(self, numbers: Floats, shorts: NDArray[np.int16], octets: NDArray[np.uint8]) -> ProgramResults:
        """Runs on a block. If a term reaches 2^25, the kernel gives up and NumPy sums in larger integers."""
        rows, (doubles, narrow, sums, crossed) = numbers.shape[1], self._counts
        kept = np.empty((doubles, rows)), np.empty((narrow, rows), np.int16)
        halves, gram = np.zeros((2, sums), np.int64), np.zeros((crossed, crossed), np.int64)
        given = self.steps, self.constants, self.tables, numbers, shorts, octets
        if native.kernels and not native.kernels.run_program(*native.dense(*given), *kept, halves, gram):
            return ProgramResults(halves[0].astype(object) * 2**32 + halves[1].astype(object), *kept, gram)
        results = ProgramResults(np.zeros(halves.shape[1], object), *kept, gram)
        with np.errstate(all="ignore"):
            self._in_numpy((numbers, shorts, octets), results)
        return results

    def _in_numpy(self, inputs: tuple[NDArray[Any], ...], results: ProgramResults) -> None:
        rows = inputs[0].shape[1]
        held = {-1 - at: np.broadcast_to(value, rows) for at, value in enumerate(self.constants)}
        crossed = np.zeros((len(results.gram), rows))
        for op, target, first, second, third, place in self.steps.tolist():
            a, b, c = held[first], held[second], held[third]
            if op <= Op.BYTE:
                held[target] = inputs[op][place].astype(np.float64)
            elif op == Op.LOOK_UP:
                held[target] = self.tables[place + (_low_bits(a) & int(self.constants[-1 - second]) - 1)]
            elif op == Op.SUM:
                results.sums[place] += _exact_sum(a * b)
            elif op == Op.SUM_WHOLE:
                results.sums[place] += _exact_sum(a * (np.rint(b * ONE) / ONE))
            elif op == Op.CROSS:
                crossed[place] = np.rint(a)
            elif op == Op.KEEP:
                results.numbers[place] = a
            elif op == Op.KEEP_SHORT:
                results.shorts[place] = _low_bits(a)
            else:
                held[target] = ARITHMETIC[op](a, b, c)
        results.gram[:] = crossed @ crossed.T


def _low_bits(values: Floats) -> NDArray[np.int64]:
    return (values + WHOLE).view(np.int64)


def _exact_sum(terms: Floats) -> int:
    steps = np.rint(terms * ONE)
    if not np.isfinite(largest := np.abs(steps).max(initial=0.0)):
        raise OverflowError("a score is too large to be summed")
    return (
        int(steps.astype(np.int64).sum()) if largest * len(steps) < 2**62 else sum(map(int, steps.tolist()))
    )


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
