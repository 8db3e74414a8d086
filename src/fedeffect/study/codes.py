"""How a number and its text compare. A code may be text at one site, and a number at another.

Text equals the number that it reads as. A number is spelt in its fewest digits, so the zeros of '038.9' or
'428.0' are lost to it.
"""

import functools
import math
import re
from collections.abc import Iterable, Mapping

import numpy as np

from fedeffect.study.table import to_precision

_SPELT = re.compile(r"-?(0|[1-9]\d*)(\.\d*[1-9]|\.0)?")  # pandas ends a whole number with .0
_ZEROS = re.compile(r"(-?)(?:0(?=\d))*+(\d++)(?:(\.\d*[1-9])0*+|\.0*+)?")
_IN_DIGITS = 1e-9, 1e22  # the sizes of number that are spelt with no exponent; a judgement


def as_number(text: str) -> float:
    """The number as a table would hold it, or NaN."""
    try:
        return float(to_precision(float(text)))
    except ValueError:
        return math.nan


def as_text(number: float) -> str:
    """The fewest digits that `as_number` reads as the same number."""
    held = to_precision([number])[0]
    if held and not _IN_DIGITS[0] < abs(held) < _IN_DIGITS[1]:
        return str(held)
    return np.format_float_positional(held, trim="-")


def are_spelt_numbers(levels: tuple[str, ...]) -> bool:
    """Whether numerals are as numbers are spelt, so that they may have been saved as numbers once.

    A spreadsheet respells them cell by cell, so other cells, such as V58.61 or a dash, show nothing.
    """
    return bool(_by_number(levels))


def is_numeral(level: str) -> bool:
    return bool(_ZEROS.fullmatch(level))


def among(texts: Iterable[str], levels: tuple[str, ...]) -> tuple[str, ...]:
    """The texts as a column with these levels has them. If it may have been numbers, it equals as they do."""
    if not (spellings := _by_number(levels)):
        return tuple(texts)
    exact = set(levels)
    return tuple(text if text in exact else spellings.get(_without_zeros(text), text) for text in texts)


def may_be_another_code(text: str, level: str, known: Iterable[str]) -> bool:
    """Unless the `known` codes have one width, 4111 may be 04111 without its zero, or a code of its own."""
    is_shorter = text != level and text.isdigit() and level.isdigit()
    return is_shorter and any(each.isdigit() and len(each) != len(text) for each in known)


@functools.lru_cache(maxsize=64)
def _by_number(levels: tuple[str, ...]) -> Mapping[str, str]:
    numerals = [level for level in levels if is_numeral(level)]
    return {_without_zeros(each): each for each in numerals} if all(map(_SPELT.fullmatch, numerals)) else {}


def _without_zeros(text: str) -> str:
    """A numeral without the zeros that a number does not keep. Other text is unchanged."""
    return "".join(parts.groups("")) if (parts := _ZEROS.fullmatch(text)) else text
