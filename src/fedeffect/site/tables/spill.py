"""Writes columns to disk as their batches arrive."""

from pathlib import Path
from typing import Any

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedeffect.site.tables.columns import Column, widen
from fedeffect.study.table import BLOCK_ROWS, Kind, to_precision

MAX_LEVELS = 32_767


class ColumnWriter:
    def __init__(self, path: Path, dtype: type = np.int8) -> None:
        self._path = path
        self._dtype: np.dtype[Any] = np.dtype(dtype)
        self._rows = 0
        self._kind: Kind = "blank"
        self._codes: dict[str, int] = {}
        self.problem: str | None = None
        self.has_infinity = False
        path.touch()

    def add(self, cells: Any) -> None:
        if self.problem:
            return
        is_text = pa.types.is_string(cells.type) or pa.types.is_dictionary(cells.type)
        stored = self._coded(cells) if is_text else self._numbers(cells)
        if stored.dtype.kind == "f" or stored.max(initial=-1) >= 0:
            kind: Kind = "text" if is_text else "number"
            if self._kind not in ("blank", kind):
                self.problem = "holds numbers in some files and text in others"
            self._kind = kind
        self.append(stored)

    def append(self, stored: NDArray[Any]) -> None:
        if stored.itemsize > self._dtype.itemsize:
            self._rewrite(stored.dtype)
        with self._path.open("ab") as file:
            file.write(widen(stored, self._dtype).data)
        self._rows += len(stored)

    def finish(self) -> Column:
        """Text codes are renumbered so that they follow the levels' order, not the rows'."""
        levels = tuple(sorted(self._codes))
        if levels:
            ranks = np.full(len(levels) + 1, -1, self._dtype)
            ranks[[self._codes[level] for level in levels]] = np.arange(len(levels))
            self._rewrite(self._dtype, ranks)
        return Column(self._path.name, self._dtype.name, self._kind, levels)

    def _numbers(self, cells: Any) -> NDArray[Any]:
        if pa.types.is_decimal(cells.type):
            cells = cells.cast(pa.string()).cast(pa.float64())
        elif pa.types.is_boolean(cells.type) or pa.types.is_null(cells.type):
            cells = cells.cast(pa.int8())
        given = cells.to_numpy(zero_copy_only=False)
        if given.dtype.kind in "iu" and given.min(initial=0) >= 0 and given.max(initial=0) <= 127:
            return given.astype(np.int8)
        numbers = to_precision(given)
        if numbers.dtype == np.float64:
            self.has_infinity |= bool(np.isinf(given).any())
            if not (np.abs(numbers) >= 2**24).any():
                numbers = numbers.astype(np.float32)
        if not _are_small(numbers[:64]):
            return numbers
        return np.nan_to_num(numbers, nan=-1).astype(np.int8) if _are_small(numbers) else numbers

    def _coded(self, cells: Any) -> NDArray[Any]:
        cells = cells.dictionary_encode()
        indices = cells.indices.cast(pa.int32()).fill_null(len(cells.dictionary)).to_numpy()
        used = np.flatnonzero(np.bincount(indices, minlength=len(cells.dictionary) + 1)[:-1])
        codes = np.full(len(cells.dictionary) + 1, -1)
        codes[used] = [
            -1 if level is None else self._codes.setdefault(level, len(self._codes))
            for level in cells.dictionary.take(used).to_pylist()
        ]
        if len(self._codes) > MAX_LEVELS:
            self.problem = f"has more than {MAX_LEVELS:,} different text values"
            self._codes.clear()
        return codes.astype(np.int8 if len(self._codes) <= 127 else np.int16).take(indices)

    def _rewrite(self, dtype: np.dtype[Any], recoding: NDArray[Any] | None = None) -> None:
        old, new = Column(self._path.name, self._dtype.name), self._path.with_suffix(".new")
        with new.open("wb") as file:
            for start in range(0, self._rows, BLOCK_ROWS):
                block = old.load(self._path.parent, start, min(start + BLOCK_ROWS, self._rows))
                file.write((widen(block, dtype) if recoding is None else recoding.take(block)).data)
        new.replace(self._path)
        self._dtype = dtype


def _are_small(numbers: NDArray[Any]) -> bool:
    return bool((np.isnan(numbers) | (np.clip(np.rint(numbers), 0, 127) == numbers)).all())
