"""Reads text such as '01' as the numbers that a condition makes of it, so that it is vetted as they are."""

import math

import numpy as np

from fedeffect.exact.maths import Floats
from fedeffect.study.codes import as_number
from fedeffect.study.table import Labels, Values


def as_numbers(values: Values) -> Floats | None:
    """None for text that is not all numerals."""
    if not isinstance(values, Labels):
        return values
    if not all(math.isfinite(as_number(level)) for level in values.levels):
        return None
    return np.array([*map(as_number, values.levels), np.nan])[values.codes]
