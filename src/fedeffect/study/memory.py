"""A table held in memory, for simulations and tests."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import ArrayLike, NDArray

from fedeffect.exact.random import Keys
from fedeffect.study.dates import AS_OFFSETS, Temporal, as_numbers, kind_of
from fedeffect.study.keys import (
    content_keys,
    content_sums,
    fold_texts,
    separate_twins,
    text_hashes,
    tie_breakers,
)
from fedeffect.study.model import IDENTIFIER
from fedeffect.study.table import Kind, Labels, Listed, Values, fold, to_precision
from fedeffect.support.caching import cached_property


@dataclass(frozen=True, eq=False)
class MemoryTable:
    row_keys: Keys
    columns: Mapping[str, NDArray[Any] | Labels]

    @classmethod
    def of(cls, columns: Mapping[str, ArrayLike | Labels]) -> "MemoryTable":
        """Blanks are NaN among numbers, and None or an empty string in text.

        Dates are datetime64, and times of day timedelta64.
        """
        given = {fold(name): column for name, column in columns.items()}
        identifiers = given.pop(IDENTIFIER, None)
        values = {name: _values(column) for name, column in given.items()}
        rows = len(next(iter(values.values())))
        content = content_sums(((name, _widened(column)) for name, column in values.items()), rows)
        if identifiers is None:
            keys = content_keys(content)
            ranked = np.argsort(keys)
            keys[ranked] = separate_twins(keys[ranked])
        else:
            keys = text_hashes(fold_texts(pa.array(identifiers)))
        order = np.lexsort((tie_breakers(keys, content), keys))
        return cls(keys[order], {name: column[order] for name, column in values.items()})

    @property
    def rows(self) -> int:
        return len(self.row_keys)

    @cached_property
    def kinds(self) -> Mapping[str, Kind]:
        return {name: _kind(column) for name, column in self.columns.items()}

    def keys(self, start: int, stop: int) -> Keys:
        return self.row_keys[start:stop]

    def read(self, column: str, start: int, stop: int) -> Values:
        return _widened(self.columns[fold(column)][start:stop])

    def flag(self, column: str, start: int, stop: int) -> NDArray[np.bool_] | None:
        values = self.columns[fold(column)]
        return values[start:stop] if isinstance(values, np.ndarray) and values.dtype == bool else None

    def offsets(self, column: str, start: int, stop: int) -> Values | None:
        return self.read(AS_OFFSETS + column, start, stop) if AS_OFFSETS + column in self.columns else None

    def listed(self, column: str) -> Listed | None:
        return None


def _widened(values: NDArray[Any] | Labels) -> Values:
    return values if isinstance(values, Labels) else np.array(values, np.float64)


def _values(column: ArrayLike | Labels) -> NDArray[Any] | Labels:
    if isinstance(column, Labels):
        return column
    array = np.asarray(column)
    if array.dtype.kind in "biu":
        return array
    if array.dtype.kind in "Mm":
        return as_numbers(array)
    if array.dtype.kind == "f":
        return to_precision(array)
    cells = array.tolist()
    folded = {cell: fold(cell or "") for cell in set(cells)}
    levels = tuple(sorted(set(folded.values()) - {""}))
    position = {"": -1} | {level: code for code, level in enumerate(levels)}
    codes = {cell: position[level] for cell, level in folded.items()}
    return Labels(np.fromiter(map(codes.__getitem__, cells), np.int32, len(cells)), levels)


def _kind(column: NDArray[Any] | Labels) -> Kind:
    if isinstance(column, Labels):
        return "text"
    if isinstance(column, Temporal):
        return kind_of(column)
    return (
        "blank"
        if column.dtype.kind == "f" and np.isnan(column[:1]).all() and np.isnan(column).all()
        else "number"
    )
