"""A site's table as the dictionary says to read it."""

from collections.abc import Mapping
from dataclasses import replace

import numpy as np
from msgspec import json
from numpy.typing import NDArray

from fedeffect.cohort.table.cache import CachedTable, TableCache
from fedeffect.dictionary.blanks import with_declared_blanks
from fedeffect.dictionary.model import Entry
from fedeffect.dictionary.origins import origin_of
from fedeffect.exact.maths import Floats
from fedeffect.messages.protocol import NotEstimable
from fedeffect.study.codes import as_text
from fedeffect.study.table import Kind, Labels, Listed, Table, Values, spans, to_precision

MOST_CODES = 100_000  # different numbers in a column that is declared to hold codes
_SAMPLED_ROWS = 1 << 16
_NEIGHBOURS, _STANDS_OUT = 10, 3  # values on each side, and times as many rows as the commonest of them


class AsDeclared(CachedTable):
    """Codes for a blank are blank, blanks that mean zero are zero, and numbers that are codes are text."""

    def __init__(
        self, table: Table, entries: Mapping[str, Entry], mark: str, table_cache: TableCache | None
    ) -> None:
        """`mark` stands for this site in the entries."""
        self._mark = mark
        self._changed = {
            column: entry
            for column, entry in sorted(entries.items())
            if column in table.kinds
            and entry.changes_values_at(mark, holds_numbers=table.kinds[column] in ("number", "blank"))
        }
        changes = tuple((column, json.encode(entry).decode()) for column, entry in self._changed.items())
        super().__init__(table, table_cache and replace(table_cache, derived=changes))
        self.kinds = {**table.kinds, **{column: self._kind(column) for column in self._changed}}
        self._missing: dict[str, Floats] = {}
        self._codes: dict[str, tuple[Floats, Labels]] = {}

    def read(self, column: str, start: int, stop: int) -> Values:
        if column not in self._changed:
            return super().read(column, start, stop)
        values = self._cleaned(column, start, stop)
        if isinstance(values, Labels) or self.kinds[column] != "text":
            return values
        numbers, labels = self._codes_of(column)
        return labels[np.searchsorted(numbers, values)]

    def flag(self, column: str, start: int, stop: int) -> NDArray[np.bool_] | None:
        return None if column in self._changed else super().flag(column, start, stop)

    def listed(self, column: str) -> Listed | None:
        return None if column in self._changed else super().listed(column)

    def _kind(self, column: str) -> Kind:
        entry = self._changed[column]
        stored = self._table.kinds[column]
        if entry.is_lacking_at(self._mark):
            return "blank"
        if stored == "blank" and entry.blank == "zero":
            stored = "number"
        return "text" if stored == "number" and entry.is_coded else stored

    def _cleaned(self, column: str, start: int, stop: int) -> Values:
        entry = self._changed[column]
        values = super().read(column, start, stop)
        if entry.is_lacking_at(self._mark):
            return np.full(len(values), np.nan)
        if self.kinds[column] in ("date", "time"):
            return values
        return with_declared_blanks(values, entry, self._missing_of(column))

    def _missing_of(self, column: str) -> Floats:
        """Its codes for a blank, as the table holds them.

        In a hospital's own units a code may be a true value, as a creatinine of 99 is in micromoles.
        """
        if column not in self._missing:
            codes = self._changed[column].missing or ()
            held = to_precision(np.array(codes, float)).astype(np.float64)
            if codes and (origin := origin_of(self._table, column)).scale != 1:
                values = np.asarray(self._table.read(column, 0, _SAMPLED_ROWS))
                held = np.append(
                    held, [code for code in origin.scaled(codes) if not _is_ordinary(code, values)]
                )
            self._missing[column] = held
        return self._missing[column]

    def _codes_of(self, column: str) -> tuple[Floats, Labels]:
        """The column's rising numbers, and each one's text. A blank sorts after them all."""
        if column not in self._codes:
            numbers = np.zeros(0)
            for span in spans(self._table):
                values = np.asarray(self._cleaned(column, *span))
                numbers = np.union1d(numbers, values[~np.isnan(values)])
                if len(numbers) > MOST_CODES:
                    raise NotEstimable(
                        f"The dictionary says that {column!r} holds codes, but it has too many different "
                        "numbers here."
                    )
            levels, places = np.unique(np.array([*map(as_text, numbers)], str), return_inverse=True)
            labels = Labels(np.append(places, -1).astype(np.int32), tuple(levels.tolist()))
            self._codes[column] = numbers, labels
        return self._codes[column]


def _is_ordinary(number: float, values: Floats) -> bool:
    """Whether it lies among the values, and is about as common as those beside it."""
    distinct, counts = np.unique(values, return_counts=True)
    below, above = counts[distinct < number][-_NEIGHBOURS:], counts[distinct > number][:_NEIGHBOURS]
    is_among = len(below) == len(above) == _NEIGHBOURS
    return is_among and counts[distinct == number].sum() <= _STANDS_OUT * max(below.max(), above.max())
