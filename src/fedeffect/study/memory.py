"""A table held in memory, for simulations and tests."""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import ArrayLike, NDArray

from fedeffect.exact.random import Keys, mix
from fedeffect.study.keys import cell_hashes, number_hashes, separate_twins, text_hashes
from fedeffect.study.model import IDENTIFIER
from fedeffect.study.table import Kind, Labels, Values, fold


@dataclass(frozen=True, eq=False)
class MemoryTable:
    row_keys: Keys
    columns: Mapping[str, NDArray[Any] | Labels]

    @classmethod
    def of(cls, columns: Mapping[str, ArrayLike | Labels]) -> "MemoryTable":
        """Blanks are NaN among numbers, and None or an empty string in text."""
        values = {fold(name): _values(column) for name, column in columns.items()}
        identifiers = values.pop(IDENTIFIER, None)
        content = np.sum([cell_hashes(name, _hashes(column)) for name, column in values.items()], axis=0)
        keys = separate_twins(content) if identifiers is None else mix(_hashes(identifiers))
        order = np.lexsort((content, keys))
        return cls(keys[order], {name: column[order] for name, column in values.items()})

    @property
    def rows(self) -> int:
        return len(self.row_keys)

    @property
    def kinds(self) -> Mapping[str, Kind]:
        return {name: _kind(column) for name, column in self.columns.items()}

    def keys(self, start: int, stop: int) -> Keys:
        return self.row_keys[start:stop]

    def read(self, column: str, start: int, stop: int) -> Values:
        values = self.columns[fold(column)][start:stop]
        return values if isinstance(values, Labels) else values.astype(np.float64)


def _values(column: ArrayLike | Labels) -> NDArray[Any] | Labels:
    if isinstance(column, Labels):
        return column
    array = np.asarray(column)
    if array.dtype.kind in "biu":
        return array
    if array.dtype.kind == "f":
        return np.where(np.isfinite(array), array, np.nan)
    cells = array.tolist()
    folded = {cell: fold(cell or "") for cell in set(cells)}
    levels = tuple(sorted(set(folded.values()) - {""}))
    position = {"": -1} | {level: code for code, level in enumerate(levels)}
    codes = {cell: position[level] for cell, level in folded.items()}
    return Labels(np.fromiter(map(codes.__getitem__, cells), np.int32, len(cells)), levels)


def _kind(column: NDArray[Any] | Labels) -> Kind:
    if isinstance(column, Labels):
        return "text"
    return (
        "blank"
        if column.dtype.kind == "f" and np.isnan(column[:1]).all() and np.isnan(column).all()
        else "number"
    )


def _hashes(column: NDArray[Any] | Labels) -> Keys:
    if isinstance(column, Labels):
        return text_hashes([*column.levels, ""])[column.codes]
    return number_hashes(column)
