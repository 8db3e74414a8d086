"""A table in which some columns' codes for unknown are read as blank."""

from collections.abc import Mapping
from dataclasses import replace

import numpy as np

from fedeffect.cohort.table.cache import CachedTable, TableCache
from fedeffect.study.table import Listed, Table, Values


class WithoutCodes(CachedTable):
    def __init__(
        self, table: Table, codes: Mapping[str, list[float]], table_cache: TableCache | None
    ) -> None:
        changes = tuple((column, f"without {each}") for column, each in sorted(codes.items()))
        super().__init__(table, table_cache and replace(table_cache, derived=changes))
        self._codes = codes

    def read(self, column: str, start: int, stop: int) -> Values:
        values = super().read(column, start, stop)
        if column not in self._codes:
            return values
        return np.where(np.isin(np.asarray(values), self._codes[column]), np.nan, np.asarray(values))

    def listed(self, column: str) -> Listed | None:
        return None if column in self._codes else super().listed(column)
