"""The layout of a site's checks on overlap and balance, which the request alone decides."""

from collections.abc import Iterator
from dataclasses import dataclass
from functools import lru_cache

import numpy as np

from ...messages.cohort.encoding import Category, Encoding
from ...messages.nuisance.problem import BLANK
from ...messages.score import off_basis_grids

LEADING_ROWS = off_basis_grids.ROWS
"""A site checks its first rows, which are a random sample. These are enough to measure a standardised
difference to 0.01, where the limit is 0.1, and a histogram to 0.2%."""

BINS = 20  # of the histogram of propensity scores
PROXY_FIGURES = 3  # the proxies' correlation, strength and imbalance

WITHHELD = np.iinfo(np.int16).min
THOUSAND = 1000  # standardised differences and shares of variance travel as whole thousandths

_BALANCE_LEVELS = 16
"""A category's levels that are checked singly, by judgement, to keep a summary small."""


@dataclass(frozen=True)
class BalanceTerm:
    name: str
    column: int
    code: int | None  # None: the number itself


@lru_cache(maxsize=4)
def balance_terms(encoding: Encoding) -> tuple[BalanceTerm, ...]:
    return tuple(_terms(encoding))


def _terms(encoding: Encoding) -> Iterator[BalanceTerm]:
    for index, column in enumerate(encoding.columns):
        if not isinstance(column, Category):
            yield BalanceTerm(column.name, index, None)
            yield from [BalanceTerm(f"{column.name} is blank", index, BLANK)] * column.blanks
            continue
        for level, label in enumerate(column.levels[:_BALANCE_LEVELS]):
            if level > 0 or len(column.levels) != 2:
                yield BalanceTerm(
                    column.name if column.levels == ("0", "1") else f"{column.name} = {label}", index, level
                )
        if len(column.levels) > _BALANCE_LEVELS:
            yield BalanceTerm(f"{column.name} = (other)", index, len(column.levels))
        yield from [BalanceTerm(f"{column.name} is blank", index, len(column.labels) - 1)] * column.blanks
