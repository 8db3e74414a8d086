"""Gives a column of any type as folded text, so that a code is spelt alike from every source."""

from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from fedeffect.data.sources import datetimes
from fedeffect.study.keys import fold_texts

EXACT_BELOW = 2.0**53
"""A double holds every whole number up to this."""
_DOUBLE_DIGITS = 15
_LEAST_ROUNDED_POWER = 8  # R writes a shorter number so, as 1e+05, only where that is exact


def as_text(cells: Any) -> Any:
    if pa.types.is_timestamp(cells.type):
        return datetimes.as_text(cells)
    if pa.types.is_decimal(cells.type):
        return without_trailing_zeros(cells.cast(pa.string()))
    return _from_floats(cells.cast(pa.float64())) if pa.types.is_floating(cells.type) else fold_texts(cells)


def _from_floats(numbers: Any) -> Any:
    """Whole numbers are written in full. A fraction that single precision holds may have been saved in it."""
    numbers = pc.if_else(pc.is_finite(numbers), numbers, None)
    is_whole = pc.and_(pc.equal(numbers, pc.floor(numbers)), pc.less(pc.abs(numbers), EXACT_BELOW))
    digits = pc.if_else(is_whole, numbers, None).cast(pa.int64()).cast(pa.string())
    if not is_whole.false_count:
        return digits
    single = numbers.cast(pa.float32(), safe=False)
    fractions = pc.if_else(pc.equal(single, numbers), single.cast(pa.string()), numbers.cast(pa.string()))
    return pc.coalesce(digits, fractions)


def without_trailing_zeros(texts: Any) -> Any:
    """2.50 as 2.5, and 1.0 as 1."""
    return pc.replace_substring_regex(texts, r"^(-?\d+)(?:\.0*|(\.\d*[1-9])0+)$", r"\1\2")


def without_zero_decimals(texts: Any) -> Any:
    """pandas writes 1 as 1.0 in a column that has a blank."""
    return pc.replace_substring_regex(texts, r"^(-?\d+)\.0+$", r"\1")


def count_rounded(texts: Any) -> int:
    """The long numbers that have lost their last digits, as a spreadsheet's 1.23457E+12 or a double's."""
    if not pa.types.is_string(texts.type) or not pc.match_substring(texts, "e+").true_count:
        return 0
    parts = pc.extract_regex(texts, r"^\d[.,]?(?P<digits>\d*)e\+(?P<power>\d{1,3})$").drop_null()
    digits, power = pc.utf8_length(parts.field("digits")), parts.field("power").cast(pa.int32())
    is_short = pc.and_(pc.less(digits, power), pc.greater_equal(power, _LEAST_ROUNDED_POWER))
    return int(pc.or_(is_short, pc.greater_equal(power, _DOUBLE_DIGITS)).true_count)
