"""The terms of Table 1, which the request's encoding alone decides.

A number has its standardised value and that value's square. A category has a flag for each level but the
first, which is what the others leave. Either has a flag for a blank, if any site has blanks in it. The last
term is 1 for everyone.
"""

from dataclasses import dataclass
from functools import lru_cache

import numpy as np

from fedeffect.exact.maths import Floats, floats
from fedeffect.messages.cohort.encoding import Category, Codes, Encoding, Number
from fedeffect.messages.learner.problem import CODE_LIMIT
from fedeffect.messages.score.baseline_terms import column_terms

SQUARE_UNIT = 4.0
"""A square is sent in these units, so that a far value moves its sum little more than the value's own."""
_FURTHEST = 8.0
"""In standard deviations. A value beyond this counts as this, so that it cannot show."""


@dataclass(frozen=True)
class TableColumn:
    column: Number | Category
    levels: tuple[str, ...]  # none for a number
    terms: slice

    @property
    def bins(self) -> int:
        return self.column.size if isinstance(self.column, Category) else 2 * CODE_LIMIT + 2

    def bins_of(self, codes: Codes) -> Codes:
        """A number's first bin is for a blank."""
        if isinstance(self.column, Category):
            return codes
        return np.maximum(codes, -CODE_LIMIT - 1) + (CODE_LIMIT + 1)

    @property
    def limits(self) -> Floats:
        """A number's lowest and highest values. One beyond a limit counts as that limit."""
        assert isinstance(self.column, Number)
        ends = np.clip(self.column.standard_values()[[0, -1]], -_FURTHEST, _FURTHEST)
        return self.column.mean + self.column.scale * ends

    def values(self) -> Floats:
        """(terms, bins)."""
        column = self.column
        bins = np.arange(self.bins)
        if isinstance(column, Number):
            standard = np.append(0.0, np.clip(column.standard_values(), -_FURTHEST, _FURTHEST))
            return floats([standard, standard * standard / SQUARE_UNIT, *[bins == 0] * column.blanks])
        is_blank = (bins == len(column.labels) - 1) & column.blanks
        places = np.where(is_blank, len(self.levels), np.minimum(bins, len(self.levels) - 1))
        return floats(places == np.arange(1, len(self.levels) + column.blanks)[:, None])


@lru_cache(maxsize=4)
def table_columns(encoding: Encoding) -> tuple[TableColumn, ...]:
    columns = []
    start = 0
    for each in column_terms(encoding):
        filled = 2 if isinstance(each.column, Number) else max(len(each.levels) - 1, 0)
        has_blanks = each.column.blanks and (isinstance(each.column, Number) or bool(each.levels))
        columns.append(TableColumn(each.column, each.levels, slice(start, start + filled + has_blanks)))
        start += filled + has_blanks
    return tuple(columns)


def term_count(encoding: Encoding) -> int:
    return max((column.terms.stop for column in table_columns(encoding)), default=0) + 1


def number_terms(encoding: Encoding) -> list[int]:
    """The places of the terms that are not flags."""
    numbers = [each for each in table_columns(encoding) if isinstance(each.column, Number)]
    return [each.terms.start + power for each in numbers for power in range(2)]
