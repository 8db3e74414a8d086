"""What the dictionary says of a column's blanks, applied to its values."""

from bisect import bisect_left

import numpy as np
from numpy.typing import ArrayLike

from fedeffect.dictionary.model import Entry
from fedeffect.study.codes import as_number
from fedeffect.study.table import Labels, Values


def with_declared_blanks(values: Values, entry: Entry, missing: ArrayLike) -> Values:
    """The `missing` codes become blanks, and the blanks that mean zero become zero."""
    if isinstance(values, Labels):
        is_missing = np.isin([*map(as_number, values.levels), np.nan], missing)[values.codes]
        labels = _with_zeros(values) if entry.blank == "zero" else values
        return Labels(np.where(is_missing, np.int32(-1), labels.codes), labels.levels)
    filled = np.nan_to_num(values) if entry.blank == "zero" else values
    return np.where(np.isin(values, missing), np.nan, filled)


def _with_zeros(labels: Labels) -> Labels:
    """Text is read as numbers only if it is all numerals. A word cannot be zero."""
    if np.isnan([*map(as_number, labels.levels)]).any():
        return labels
    zero = next((level for level in labels.levels if as_number(level) == 0), "0")
    levels = tuple(sorted({*labels.levels, zero}))
    places = np.array([bisect_left(levels, level) for level in (*labels.levels, zero)], np.int32)
    return Labels(places[labels.codes], levels)
