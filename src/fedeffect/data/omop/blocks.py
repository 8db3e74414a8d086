"""Columns on disk, in blocks so small that one patient's cells can be read and checked alone.

Each block ends with its checksum, which also covers its place and the hash of its whole column.
A reading raises `Damaged`.
"""

import os
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from fedeffect.data.omop.arrays import Places, Whole, ranges
from fedeffect.exact import native
from fedeffect.support import checked

_WORDS = 64  # of 8 bytes, before a block's checksum. This and the next are in exact/c/blocks.h too
_ODD = np.uint64(0x9E3779B97F4A7C15)
_KEYS = np.arange(1, _WORDS + 1, dtype=np.uint64) ** 3 * _ODD
_DAMAGED = -1


class Column(Struct, frozen=True, array_like=True):
    """A value is its cell, plus `base`, plus `step` times its row. If it `has_blanks`, their cell is 0."""

    rows: int
    width: int = 0
    """Of a cell, in bytes."""
    base: int = 0
    most: int = 0
    """No cell is larger."""
    step: int = 0
    has_blanks: bool = False
    words: "Column | None" = None
    """If there are any, a cell chooses one of them."""
    at: int = 0
    seed: int = 0


def sealed(cells: NDArray[Any]) -> tuple[int, NDArray[np.uint64]]:
    """The column's seed, and its blocks."""
    data = cells.view(np.uint8)
    seed = xxh3_64_intdigest(data.data) >> 1
    blocks = np.empty((-(-len(data) // (8 * _WORDS)), _WORDS + 1), np.uint64)
    if native.kernels:
        native.kernels.seal_cells(data, np.array([seed]), blocks.reshape(-1).view(np.uint8))
    else:
        blocks[:, :-1] = np.pad(data, (0, -len(data) % (8 * _WORDS))).view(np.uint64).reshape(-1, _WORDS)
        blocks[:, -1] = _checksums(blocks[:, :-1], seed)
    return seed, blocks


def _checksums(words: NDArray[np.uint64], seed: int) -> NDArray[np.uint64]:
    """XXH3's step, which is UMAC's hash NH plus the word itself."""
    keyed = words ^ _KEYS
    sums = (words + (keyed & 0xFFFFFFFF) * (keyed >> 32)).sum(1, np.uint64)
    return sums + np.arange(len(words), dtype=np.uint64) * _ODD + np.uint64(seed)


def read(
    path: Path,
    columns: Sequence[Column],
    firsts: NDArray[Any] | None = None,
    lengths: NDArray[Any] | None = None,
    *,
    kind: Any = np.int64,
    origin: int = 0,
    blank: int = 0,
) -> tuple[NDArray[Any], NDArray[np.bool_] | None]:
    """The values, less `origin`, in some ranges of rows or in all, as if the columns were one.

    With no `lengths`, each range is one row. It also gives which rows are filled, if they are read as whole
    words and any may be blank.
    """
    layout = _layout(columns, origin)
    if firsts is None:
        firsts, lengths = np.array([[0], [sum(each.rows for each in columns)]])
    lengths = np.ones(len(firsts), np.int64) if lengths is None else lengths
    values = np.empty(lengths.sum(), kind)
    is_told = values.itemsize == 8 and any(each.has_blanks for each in columns)
    filled = np.empty(len(values) * is_told, bool)
    listed = [each.words for each in columns if each.words]
    words = read(path, listed)[0] if listed else np.zeros(0, np.int64)
    with checked.opened(path) as file:
        if native.kernels:
            given = (
                np.array([file, blank, values.itemsize]),
                layout,
                words,
                np.asarray(firsts, np.int64),
                lengths,
            )
            _check(path, native.kernels.read_cells(*native.dense(*given), values.view(np.uint8), filled))
        else:
            rows = ranges(firsts, lengths)
            for column, (first, *_, word, _) in zip(columns, layout, strict=True):
                if len(at := np.flatnonzero((rows >= first) & (rows < first + column.rows))):
                    cells = _cells(path, file, column)[rows[at] - first]
                    found = words[word + cells] if column.words else cells + np.int64(column.base - origin)
                    is_filled = (cells != 0) | (not column.has_blanks)
                    values[at] = np.where(is_filled, found + column.step * (rows[at] - first), blank)
                    if is_told:
                        filled[at] = is_filled
    return values, filled if is_told else None


def find(path: Path, columns: Sequence[Column], wanted: NDArray[np.bool_]) -> Places:
    """The rows whose cells are wanted, and those cells. Each has two or four bytes, and no base."""
    if not native.kernels:
        cells, _ = read(path, columns)
        return np.array([rows := np.flatnonzero(wanted[cells]), cells[rows]], np.int32)
    found = np.empty((2, sum(each.rows for each in columns)), np.int32)
    with checked.opened(path) as file:
        _check(path, native.kernels.find_cells(count := np.array([file]), _layout(columns), wanted, found))
    return found[:, : count[0]].copy()


def verify(path: Path, column: Column) -> None:
    for each in filter(None, (column, column.words)):
        read(path, [Column(each.rows, each.width, at=each.at, seed=each.seed)], kind=np.uint8)


def _layout(columns: Sequence[Column], origin: int = 0) -> Whole:
    """As the kernels take it."""
    found, first, word = [], 0, 0
    for each in columns:
        stop = word + (each.words.rows if each.words else 0)
        where = first, each.rows, each.at, each.seed, each.width
        found.append((*where, each.base - origin, each.step, each.has_blanks, word, stop))
        first, word = first + each.rows, stop
    return np.array(found, np.int64).reshape(-1, 10)


def _check(path: Path, fault: int) -> None:
    if fault:
        raise checked.Damaged(path) if fault == _DAMAGED else OSError(fault, os.strerror(fault))


def _cells(path: Path, file: int, column: Column) -> Whole:
    if not column.width:
        return np.zeros(column.rows, np.int64)
    blocks = np.empty((-(-column.rows * column.width // (8 * _WORDS)), _WORDS + 1), np.uint64)
    is_whole = os.preadv(file, [blocks.data], column.at) == blocks.nbytes
    if not is_whole or (blocks[:, -1] != _checksums(blocks[:, :-1], column.seed)).any():
        raise checked.Damaged(path)
    return blocks[:, :-1].ravel().view(f"u{column.width}")[: column.rows].astype(np.int64)
