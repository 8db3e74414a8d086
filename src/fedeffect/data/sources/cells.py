"""Reads cells of any stored type as the kind of value that their column is known to hold.

A cell is read as it was meant, or raises ArrowInvalid. None becomes a blank or another value.
"""

import re
from collections.abc import Iterable
from contextlib import suppress
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fedeffect.data.sources import datetimes
from fedeffect.data.sources.texts import as_text, count_rounded, without_zero_decimals
from fedeffect.study.table import fold, to_precision

UNREADABLE = (pa.ArrowInvalid, pa.ArrowNotImplementedError, pa.ArrowTypeError, UnicodeError)
NO_DECIMAL_MARK = 'has numbers whose points may mark decimals or thousands. Set `decimal` to "." or ","'
_GROUPED = r"^[-+]?[1-9]\d?\d?([{}]\d\d\d)+"
_MARKED, _PLAIN = r"^[-+]?\d*[.,][\d.,]*\d$", r"^[-+]?\d*\.?\d+$"
NUMERAL = r"-?\d+(\.\d+)?(e[-+]?\d{1,2})?"
MOST_ROUND = 10  # rows whose identifier may truly end in many zeros; a judgement


class LostDigits(pa.ArrowInvalid):  # type: ignore[misc]
    """Long ids were saved as a spreadsheet or a floating-point column rounds them."""


def is_string(kind: Any) -> bool:
    return kind in (pa.string(), pa.large_string(), pa.string_view())


def is_among(texts: Any, blanks: Iterable[str]) -> Any:
    """The texts must be folded. 9 and 9.0 are one code."""
    listed = pa.array(["", *map(fold, blanks)])
    if pc.match_substring_regex(listed, r"^-?\d").true_count:
        texts, listed = without_zero_decimals(texts), without_zero_decimals(listed)
    return pc.is_in(texts, listed)


def blanked(cells: Any, blanks: Iterable[str]) -> Any:
    return pc.if_else(is_among(as_text(cells), blanks), None, cells)


def without_codes(numbers: Any, blanks: Iterable[str], decimal: str | None) -> Any:
    """A code for a blank is compared as a number, however either is written or stored."""
    written = (fold(each).replace(",", ".") if decimal == "," else fold(each) for each in blanks)
    if not (codes := [float(each) for each in written if re.fullmatch(NUMERAL, each)]):
        return numbers
    rounded = to_precision(numbers.cast(pa.float64(), safe=False).to_numpy(zero_copy_only=False))
    is_code = np.isin(rounded, to_precision(np.array(codes)))
    return pc.if_else(is_code, None, numbers) if is_code.any() else numbers


def as_numbers(cells: Any, decimal: str | None) -> Any:
    """Text must be folded. True and false are 1 and 0."""
    if not is_string(cells.type):
        return cells.cast(pa.float64(), safe=False)
    cells = with_points(cells, decimal)
    try:
        return cells.cast(pa.float64())
    except pa.ArrowInvalid:
        digits = pc.replace_substring(pc.replace_substring(cells, "true", "1"), "false", "0")
        return digits.cast(pa.float64())


def with_points(texts: Any, decimal: str | None) -> Any:
    """Numbers as Arrow reads them. The other mark is dropped where it separates thousands, and is unreadable
    anywhere else."""
    if decimal is None:
        return texts
    other = "," if decimal == "." else "."
    is_grouped = pc.match_substring_regex(texts, rf"{_GROUPED.format(other)}([{decimal}]\d+)?$")
    texts = pc.if_else(is_grouped, *(pc.replace_substring(texts, other, each) for each in ("", "'")))
    return pc.replace_substring(texts, decimal, ".")


def decimal_marks(texts: Any) -> set[str] | None:
    """Those with which all of the numerals are numbers. Both fit 1.250. None if no numeral has a mark."""
    if not len(marked := texts.filter(pc.match_substring_regex(texts, _MARKED))):
        return None
    return {
        mark for mark in ".," if not pc.match_substring_regex(with_points(marked, mark), _PLAIN).false_count
    }


def as_ids(cells: Any) -> Any:
    """Whole numbers of 64 bits. An unsigned one keeps its bits, so that no two become one."""
    if pa.types.is_floating(cells.type):
        numbers = pc.if_else(pc.is_nan(cells), None, cells).cast(pa.float64())
        if (pc.max(pc.abs(numbers)).as_py() or 0) >= 2 ** (53 if cells.type == pa.float64() else 24):
            raise LostDigits
        return numbers.cast(pa.int64())
    if pa.types.is_integer(cells.type):
        return cells.cast(pa.int64(), safe=False)
    if pa.types.is_decimal(cells.type):
        with suppress(pa.ArrowInvalid):
            return cells.cast(pa.int64())
    texts = pc.ascii_rtrim(without_zero_decimals(as_text(cells)), ".")
    for kind in (pa.int64(), pa.uint64()):
        with suppress(pa.ArrowInvalid):
            return as_ids(texts.cast(kind))
    if count_rounded(texts) > max(MOST_ROUND, len(texts) / 2):
        raise LostDigits
    is_short = pc.match_substring(texts, "e")  # as R writes 100000, and Java a decimal 0
    if not is_short.true_count:
        raise pa.ArrowInvalid
    short = as_ids(pc.if_else(is_short, texts, None).cast(pa.float64()))
    return pc.coalesce(short, as_ids(pc.if_else(is_short, None, texts)))


def as_dates(cells: Any, order: str | None) -> Any:
    """On their own clock. Eight digits are a date too, and so is one whose time is in an unknown form."""
    if datetimes.is_moment(cells.type):
        moments = datetimes.from_typed(cells)
    else:
        texts = pc.replace_substring_regex(as_text(cells), r"^(\d{4})(\d\d)(\d\d)(\.0+)?$", r"\1-\2-\3")
        texts = datetimes.with_ends_of_time(texts)
        days = pc.replace_substring_regex(texts, r"^(\d{4}[-/]\d\d[-/]\d\d)[-+ tz].*", r"\1")
        texts = pc.if_else(pc.match_substring_regex(texts, datetimes.LOOKS_LIKE), texts, days)
        if pc.match_substring_regex(texts, datetimes.LOOKS_LIKE).false_count:
            raise pa.ArrowInvalid
        moments = datetimes.from_text(texts, order)
    if moments.type != datetimes.DATE:
        raise pa.ArrowInvalid
    return moments
