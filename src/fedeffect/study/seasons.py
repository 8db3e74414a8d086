"""Where a date falls in the year and in the week. Both repeat, so no search would find them in the date."""

import math

import numpy as np

from fedeffect.exact.maths import Floats, cos

SEASON_TERMS = 4
_YEAR = 365.2425  # days
_FIRST_MONDAY = 4  # days after 1970-01-01
_SATURDAY = 5


def season_term(term: int, days: Floats) -> Floats:
    """One of four numbers, each with a mean near 0 and a spread near 1, and 0 for a blank.

    The first two are the year's cosine and sine. Then come the day of the week, and whether it is a weekend.
    """
    known = np.nan_to_num(days)
    if term < 2:
        turns = np.mod(known, _YEAR) / _YEAR - term / 4
        values = math.sqrt(2) * cos(2 * math.pi * turns)
    else:
        weekday = np.mod(np.floor(known) - _FIRST_MONDAY, 7)
        values = (weekday - 3) / 2 if term == 2 else np.where(weekday >= _SATURDAY, 1.5, -0.5)
    return np.where(np.isnan(days), 0.0, values)
