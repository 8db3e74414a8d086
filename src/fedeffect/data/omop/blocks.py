"""Columns of whole numbers on disk, in blocks so small that one patient's cells can be read and checked alone.

Each block ends with its checksum, which also covers its place and the hash of its whole column.
"""

import os
from collections.abc import Sequence
from pathlib import Path
from typing import Any

import numpy as np
from msgspec import Struct
from numpy.typing import NDArray
from xxhash import xxh3_64_intdigest

from fedeffect.data.omop.arrays import Whole, ranges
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
    """The values, less `origin`, in some ranges of rows or in all, as if the columns were one. Raises `Damaged`.

    With no `lengths`, each range is one row. It also gives which rows are filled, if they are read as whole
    words and any may be blank.
    """
    edges = np.cumsum([0, *(each.rows for each in columns)])
    if firsts is None:
        firsts, lengths = edges[:1], edges[-1:]
    lengths = np.ones(len(firsts), np.int64) if lengths is None else lengths
    values = np.empty(lengths.sum(), kind)
    is_told = values.itemsize == 8 and any(each.has_blanks for each in columns)
    filled = np.empty(len(values) * is_told, bool)
    listed = [each.words or Column(0) for each in columns]
    words = read(path, listed)[0] if any(each.rows for each in listed) else edges[:0]
    word_edges = np.cumsum([0, *(each.rows for each in listed)])
    with checked.opened(path) as file:
        if native.kernels:
            layout = [
                (first, each.rows, each.at, each.seed, each.width, each.base - origin, each.step, each.has_blanks, *own)
                for each, first, *own in zip(columns, edges, word_edges, word_edges[1:], strict=False)
            ]
            given = np.array([file, blank, values.itemsize]), np.array(layout, np.int64).reshape(-1, 10), words
            fault = native.kernels.read_cells(
                *given, *native.dense(np.asarray(firsts, np.int64), lengths), values.view(np.uint8), filled
            )
            if fault:
                raise checked.Damaged(path) if fault == _DAMAGED else OSError(fault, os.strerror(fault))
        else:
            rows = ranges(firsts, lengths)
            for column, first, word in zip(columns, edges, word_edges, strict=False):
                at = np.flatnonzero((rows >= first) & (rows < first + column.rows))
                if len(at):
                    cells = _cells(path, file, column)[rows[at] - first]
                    found = words[word + cells] if column.words else cells + np.int64(column.base - origin)
                    is_filled = (cells != 0) | (not column.has_blanks)
                    values[at] = np.where(is_filled, found + column.step * (rows[at] - first), blank)
                    filled[at[: len(filled)]] = is_filled[: len(filled)]
    return values, filled if is_told else None


def _cells(path: Path, file: int, column: Column) -> Whole:
    if not column.width:
        return np.zeros(column.rows, np.int64)
    blocks = np.empty((-(-column.rows * column.width // (8 * _WORDS)), _WORDS + 1), np.uint64)
    is_whole = os.preadv(file, [blocks.data], column.at) == blocks.nbytes
    if not is_whole or (blocks[:, -1] != _checksums(blocks[:, :-1], column.seed)).any():
        raise checked.Damaged(path)
    return blocks[:, :-1].ravel().view(f"u{column.width}")[: column.rows].astype(np.int64)
