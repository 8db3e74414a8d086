"""The layout of a site's part of Table 1, which the request's encoding alone decides.

A term is a function of one covariate, and a site sends each term's mean in each arm, before and after
weighting. A number has its standardised value and that value's square, and a category has a flag for each
level. Either ends with a flag for a blank, if any site has blanks in it.
"""

from dataclasses import dataclass
from functools import lru_cache

import numpy as np

from ...exact.maths import Floats
from ...messages.cohort.encoding import Category, Encoding, Number
from ...messages.nuisance.problem import CODE_LIMIT

OTHER = "(other)"

_MOST_LEVELS, _MOST_LEVELS_IN_ALL = 64, 1024
"""Named levels, commonest first, for one category and for all. By judgement, a printed table has no use for
more, and a summary stays small."""
_SAMPLE_ROWS, _LEAST_ARM_ROWS = 65_536, 4096
"""The rows that a large site describes, and the fewest in an arm. Its means are then right to about 0.006
standard deviations, and a rare arm's to 0.016."""


@dataclass(frozen=True)
class ColumnTerms:
    column: Number | Category
    levels: tuple[str, ...]  # none for a number
    start: int  # among all the columns' terms

    @property
    def filled(self) -> slice:
        """The terms of the patients who have a value."""
        return slice(self.start, self.start + (len(self.levels) if isinstance(self.column, Category) else 2))

    @property
    def whole(self) -> slice:
        return slice(self.start, self.filled.stop + self.column.blanks)

    @property
    def limits(self) -> Floats:
        """A number's lowest and highest encodable values. A value beyond a limit counts as that limit."""
        assert isinstance(self.column, Number)
        return self.column.decode([-CODE_LIMIT, CODE_LIMIT])


@lru_cache(maxsize=4)
def column_terms(encoding: Encoding) -> tuple[ColumnTerms, ...]:
    found: list[ColumnTerms] = []
    categories = sum(isinstance(column, Category) and column.size > 3 for column in encoding.columns)
    most = min(max(_MOST_LEVELS_IN_ALL // max(categories, 1), 4), _MOST_LEVELS)
    for column in encoding.columns:
        levels: tuple[str, ...] = ()
        if isinstance(column, Category):
            has_other = column.other or len(column.levels) > most
            levels = (*column.levels[:most], *[OTHER] * has_other)
        found.append(ColumnTerms(column, levels, found[-1].whole.stop if found else 0))
    return tuple(found)


def term_count(encoding: Encoding) -> int:
    return max((terms.whole.stop for terms in column_terms(encoding)), default=0)


def sampled_rows(rows: Floats) -> Floats:
    """How many of each arm's rows a site describes: all, or at a large site a random sample."""
    in_proportion = np.ceil(rows * _SAMPLE_ROWS / (rows[..., :1] + rows[..., 1:]))
    return np.minimum(rows, np.maximum(in_proportion, _LEAST_ARM_ROWS))
