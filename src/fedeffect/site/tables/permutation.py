"""Sorts some rows of a snapshot's files by their keys, in place, with one column in memory at a time.

Fetching rows at random from a whole column would miss the cache every time. So each tile of consecutive
rows is first grouped by its keys' leading bits, and each group then collects its rows from all the tiles.
"""

import itertools
from collections.abc import Sequence
from concurrent.futures import Executor
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact.random import Keys
from fedeffect.site.tables.columns import StoredColumn
from fedeffect.site.tables.scratch import Scratch

TILE_ROWS = 1 << 16
"""A tile of doubles fits a core's own cache, and a place in it fits two bytes: journal/cold-path.md."""
_COLUMNS_AT_ONCE = 2  # each is held whole

Span = tuple[int, int]


def ranking(keys: Keys) -> NDArray[np.intp]:
    """A stable argsort. Sorting values is much quicker, so each key carries its position in its last bits."""
    last_bits = np.uint64((1 << len(keys).bit_length()) - 1)
    tagged = keys & ~last_bits | np.arange(len(keys), dtype=np.uint64)
    tagged.sort()
    order = (tagged & last_bits).astype(np.intp)
    ranked = keys.take(order)
    if (ranked[1:] < ranked[:-1]).any():  # two keys differ only in those bits
        return order.take(np.argsort(ranked, kind="stable"))
    return order


def bucket_of(keys: Keys, buckets: int, within: int = 1) -> NDArray[np.unsignedinteger]:
    """Keys are uniform hashes, so their leading bits cut them into buckets of about equal size.

    If they all lie in one of `within` such buckets, that one is cut.
    """
    fraction = (keys >> np.uint64(32)).astype(np.uint32) * np.uint32(within)
    return (fraction * np.uint64(buckets) >> np.uint64(32)).astype(np.min_scalar_type(buckets))


def pieces(start: int, stop: int, rows: int) -> list[Span]:
    return [(at, min(at + rows, stop)) for at in range(start, stop, rows)]


class Permutation:
    """A sorting permutation. Creating it sorts the keys; `groups` are spans that split no equal keys."""

    def __init__(self, scratch: Scratch, keys: StoredColumn, span: Span, within: int, pool: Executor) -> None:
        self._scratch, self._start, self._rows, self._pool = scratch, span[0], span[1] - span[0], pool
        self._tiles = pieces(0, self._rows, TILE_ROWS)
        self._in_tile, self._from_tiles = np.empty(self._rows, np.uint16), np.empty(self._rows, np.uint32)
        held = np.empty(self._rows, np.uint64)

        def group(tile: Span) -> NDArray[np.intp]:
            given = self._scratch.load(keys, self._start + tile[0], self._start + tile[1])
            buckets = bucket_of(given, len(self._tiles), within)
            self._in_tile[slice(*tile)] = order = np.argsort(buckets, kind="stable")
            _take(given, order, held[slice(*tile)])
            return np.diff(np.searchsorted(buckets.take(order), np.arange(len(self._tiles) + 1)))

        def collect(place: Span, sizes: NDArray[np.intp], firsts: NDArray[np.intp]) -> bool:
            rows = np.repeat(firsts - (sizes.cumsum() - sizes), sizes) + np.arange(place[1] - place[0])
            found = held.take(rows)
            self._from_tiles[slice(*place)] = rows.take(order := ranking(found))
            self._scratch.write_at(keys.file, [(self._start + place[0], ranked := found.take(order))])
            return bool((ranked[1:] == ranked[:-1]).any())

        counts = np.array(list(pool.map(group, self._tiles)))
        firsts = (counts.cumsum() - counts.ravel()).reshape(counts.shape)
        self._places = list(itertools.pairwise([0, *counts.sum(0).cumsum().tolist()]))
        self.has_ties = any(list(pool.map(collect, self._places, counts.T, firsts.T)))
        self.groups = [(self._start + start, self._start + stop) for start, stop in self._places]

    def apply(self, columns: Sequence[StoredColumn]) -> None:
        waiting = iter(sorted(columns, key=lambda column: -np.dtype(column.dtype).itemsize))

        def work(_: int) -> None:
            room = np.empty(0, np.uint8)
            for column in waiting:
                size = self._rows * np.dtype(column.dtype).itemsize
                room = room if len(room) >= size else np.empty(size, np.uint8)
                self._move(column, room[:size].view(column.dtype))

        list(self._pool.map(work, range(_COLUMNS_AT_ONCE)))

    def _move(self, column: StoredColumn, held: NDArray[Any]) -> None:
        for start, stop in self._tiles:
            given = self._scratch.load(column, self._start + start, self._start + stop)
            _take(given, self._in_tile[start:stop], held[start:stop])
        moved = (
            (self._start + start, _take(held, self._from_tiles[start:stop])) for start, stop in self._places
        )
        self._scratch.write_at(column.file, moved)


def _take(values: NDArray[Any], rows: NDArray[Any], out: NDArray[Any] | None = None) -> NDArray[Any]:
    """`take` without bounds checks, which is about three times as quick. No row is out of range."""
    return values.take(rows, out=out, mode="wrap")
