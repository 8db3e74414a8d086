"""Noise on a site's part of Table 1.

A patient is in every row of the table, so the noise hides all of a usual patient's values together. The
weighted means take the plain ones' noise, and their own need only hide what the weights add.

journal/table-one.md gives the reasons for the shares, the units and the floor on a count's error. The other
two floors are judgements.
"""

import math
from functools import lru_cache

import numpy as np

from ..exact.maths import Floats
from ..messages.cohort.encoding import Encoding, Number
from ..messages.score.baseline_terms import column_terms, term_count

_VALUE_UNIT, _SQUARE_UNIT = 2.0, 4.0
"""The units, in standard deviations, of a number's value and of its square. Its mean is then as precise as
that of a flag that half of the patients have."""
_EXTREME = 2.0
"""The furthest value in one column moves the sums at most this many times as far as a usual patient does."""


@lru_cache(maxsize=4)
def term_units(encoding: Encoding) -> tuple[Floats, float]:
    """Each term's noise as a multiple of a flag's, and how far a usual patient moves them all, so measured.

    A normal value's square has a variance of 2, and a patient's flags differ from their means by at most
    1 - 1 / levels in squared length, on average.
    """
    columns, units = column_terms(encoding), np.ones(term_count(encoding))
    of_number = 1 / (_VALUE_UNIT * _VALUE_UNIT) + 2 / (_SQUARE_UNIT * _SQUARE_UNIT)
    squares = [
        1 - 1 / max(len(terms.levels) + terms.column.blanks, 2)
        if terms.levels
        else of_number + terms.column.blanks / 8
        for terms in columns
    ]
    length = math.sqrt(max(math.fsum(squares), 1.0))
    for terms in columns:
        if isinstance(column := terms.column, Number):
            furthest = float(np.abs(terms.limits - column.mean).max()) / column.scale
            reaches = np.array([furthest, furthest * furthest]) / (_EXTREME * length)
            units[terms.filled] = np.maximum([_VALUE_UNIT, _SQUARE_UNIT], reaches)
    return units, length
