"""Interval arithmetic: bounds on an operation's result, for each row, from bounds on its operands."""

from collections.abc import Sequence
from functools import reduce
from itertools import product
from typing import Any, NamedTuple

import numpy as np

from fedeffect.study.conditions import COMPARISONS

_LARGEST = float(np.finfo(np.float32).max)  # a derived column is blank beyond it
_MONOTONE: dict[str, Any] = {"+": np.add, "-": np.subtract, "*": np.multiply, "/": np.divide}
_MONOTONE |= {"floor": np.floor, "sqrt": np.sqrt, "ln": np.log, "least": np.fmin, "greatest": np.fmax}


class Range(NamedTuple):
    """Each row's bounds: NaN if the value is surely blank, and infinite if it may be anything or blank."""

    low: Any
    high: Any

    def straddles(self, value: float) -> Any:
        return (self.low <= value) & (value <= self.high) & (self.low < self.high)


ANYTHING = Range(-np.inf, np.inf)


@np.errstate(all="ignore")
def range_of(operator: str, operands: Sequence[Range]) -> Range:
    first, last = operands[0], operands[-1]
    wild = reduce(np.logical_or, (np.isinf(each.low) for each in operands))
    if operator in COMPARISONS:
        gap = Range(first.low - last.high, first.high - last.low)
        holds = np.where(np.isnan(gap.low), np.nan, COMPARISONS[operator](gap.low, 0))
        ends = [np.where(gap.straddles(0), end, holds) for end in (0, 1)]
    elif operator == "abs":
        ends = [np.where(first.straddles(0), 0, np.abs(first.low)), *np.abs(first)]
    elif operator == "coalesce":
        ends = [end for each in operands for end in each]
    elif len(operands) > 2:
        return range_of(operator, [first, range_of(operator, operands[1:])])
    else:
        ends = [_MONOTONE[operator](*corner) for corner in product(*operands)]
        if operator in ("/", "sqrt", "ln"):
            wild = wild | last.straddles(0)
    low, high = reduce(np.fmin, ends), reduce(np.fmax, ends)
    wild = wild | (np.fmax(-low, high) > _LARGEST)
    return Range(np.where(wild, -np.inf, low), np.where(wild, np.inf, high))
