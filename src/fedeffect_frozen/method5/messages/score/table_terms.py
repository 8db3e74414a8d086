"""The terms of Table 1, which the request's encoding alone decides.

A number has its standardised value and that value's square. A category has a flag for each level but the
first, which is what the others leave. Either ends with a flag for a blank. The last term is 1 for
everyone.
"""

from dataclasses import dataclass
from functools import lru_cache

import numpy as np

from ...exact.maths import Floats, floats
from ...messages.cohort.encoding import Category, Encoding, Number
from ...messages.learner.problem import CODE_LIMIT

OTHER = "(other)"
SQUARE_UNIT = 4.0
"""A square is sent in these units, so that a far value moves its sum little more than the value's own."""
_MOST_LEVELS, _MOST_LEVELS_IN_ALL = 64, 1024
"""Named levels, commonest first, for one category and for all. A printed table has no use for more."""


@dataclass(frozen=True)
class TableColumn:
    column: Number | Category
    levels: tuple[str, ...]  # none for a number
    terms: slice

    @property
    def bins(self) -> int:
        return self.column.size if isinstance(self.column, Category) else 2 * CODE_LIMIT + 2

    def limits(self, reach: float) -> Floats:
        """A number's lowest and highest values. One beyond a limit counts as that limit."""
        assert isinstance(self.column, Number)
        ends = np.clip(self.column.standard_values()[[0, -1]], -reach, reach)
        return self.column.mean + self.column.scale * ends

    def values(self, reach: float) -> Floats:
        """(terms, bins)."""
        column = self.column
        bins = np.arange(self.bins)
        if isinstance(column, Number):
            standard = np.zeros(self.bins)
            if reach:
                standard[1:] = np.clip(column.standard_values(), -reach, reach)
            return floats([standard, standard * standard / SQUARE_UNIT, bins == 0])
        is_blank = (bins == len(column.labels) - 1) & column.blanks
        places = np.where(is_blank, -1, np.minimum(bins, len(self.levels) - 1))
        return floats([*(places == np.arange(1, len(self.levels))[:, None]), is_blank])


@lru_cache(maxsize=4)
def table_columns(encoding: Encoding) -> tuple[TableColumn, ...]:
    categories = sum(isinstance(column, Category) and column.size > 3 for column in encoding.columns)
    most = min(max(_MOST_LEVELS_IN_ALL // max(categories, 1), 4), _MOST_LEVELS)
    columns = []
    start = 0
    for column in encoding.columns:
        levels: tuple[str, ...] = ()
        filled = 2
        if isinstance(column, Category):
            has_other = column.other or len(column.levels) > most
            levels = (*column.levels[:most], *[OTHER] * has_other)
            filled = max(len(levels) - 1, 0)
        columns.append(TableColumn(column, levels, slice(start, start + filled + 1)))
        start += filled + 1
    return tuple(columns)


def term_count(encoding: Encoding) -> int:
    return max((column.terms.stop for column in table_columns(encoding)), default=0) + 1
