"""What the dictionary says of a column's blanks, applied to its values."""

import math
from bisect import bisect_left
from collections.abc import Collection

import numpy as np
from numpy.typing import ArrayLike

from ..dictionary.model import Entry
from ..study.codes import as_number
from ..study.table import Labels, Values, is_blank

NOES = frozenset(("n", "no", "false", "none", "absent", "negative"))
_OPPOSITES = {"y": "n", "yes": "no", "t": "f", "true": "false", "present": "absent", "positive": "negative"}


def with_declared_blanks(
    values: Values, entry: Entry, missing: ArrayLike, known: Collection[str] = ()
) -> Values:
    """The `missing` codes become blanks, and the blanks that mean zero become zero.

    `known` has the column's levels, where these values are too few to show how it spells zero.
    """
    if entry.blank == "zero" and as_number(zero_among(known) or "0") != 0 and is_blank(values).all():
        values = Labels(np.full(len(values), -1, np.int32), ())
    if isinstance(values, Labels):
        is_missing = np.isin([*map(as_number, values.levels), np.nan], missing)[values.codes]
        zero = zero_among(known or values.levels) if entry.blank == "zero" else None
        labels = _filled_with(zero, values) if zero else values
        return Labels(np.where(is_missing, np.int32(-1), labels.codes), labels.levels)
    filled = np.nan_to_num(values) if entry.blank == "zero" else values
    return np.where(np.isin(values, missing), np.nan, filled)


def zero_among(levels: Collection[str]) -> str | None:
    """How text with these values spells zero: as its numeral, or as its word for no. None if it has no one
    way, as `dead` and `alive` have none."""
    numerals = [level for level in levels if not math.isnan(as_number(level))]
    used = NOES.intersection(levels).union([level for level in numerals if as_number(level) == 0][:1])
    if spellings := used or {_OPPOSITES[level] for level in levels if level in _OPPOSITES}:
        return min(spellings) if len(spellings) == 1 else None
    return "0" if numerals or not levels else None


def _filled_with(zero: str, labels: Labels) -> Labels:
    levels = tuple(sorted({*labels.levels, zero}))
    places = np.array([bisect_left(levels, level) for level in (*labels.levels, zero)], np.int32)
    return Labels(places[labels.codes], levels)
