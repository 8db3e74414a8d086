"""Sorts spilled columns into the canonical row order, in memory that does not grow with the rows.

Keys are uniform hashes, so their leading bits cut the table into buckets of about equal size. One pass
deals rows into buckets, and a second sorts each bucket.
"""

import itertools
from collections.abc import Mapping, Sequence
from concurrent.futures import Executor
from functools import cached_property, partial
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact.random import Keys
from fedeffect.site.tables.columns import Column, put_in_place, write_at
from fedeffect.study.keys import content_hashes, separate_twins

KEYS = Column("keys", "uint64")
RUN_ROWS = 1 << 19
_DEALT_BYTES = 32
"""Of each row at a time. Dealing makes copies, which then need little room and reuse the same memory."""

Span = tuple[int, int]


def _ranking(keys: Keys) -> NDArray[np.intp]:
    """A stable argsort. Sorting values is much quicker, so each key carries its position in its last bits."""
    last_bits = np.uint64((1 << len(keys).bit_length()) - 1)
    tagged = keys & ~last_bits | np.arange(len(keys), dtype=np.uint64)
    tagged.sort()
    order = (tagged & last_bits).astype(np.intp)
    ranked = keys.take(order)
    if (ranked[1:] < ranked[:-1]).any():  # two keys differ only in those bits
        return order.take(np.argsort(ranked, kind="stable"))
    return order


class Sorter:
    def __init__(self, folder: Path, columns: Mapping[str, Column], rows: int, pool: Executor) -> None:
        self.folder, self.rows, self.pool = folder, rows, pool
        self._columns = columns
        self._stored = [*{column.file: column for column in columns.values()}.values(), KEYS]

    def sort_by_identifier(self) -> None:
        list(self.pool.map(self._sort_bucket, self._deal()))

    def sort_by_content(self) -> None:
        list(self.pool.map(self._store_content, self._runs()))
        if any(list(self.pool.map(self._number_twins, self._deal()))):
            self.sort_by_identifier()

    def _sort_bucket(self, span: Span) -> None:
        keys = KEYS.load(self.folder, *span)
        order = _ranking(keys)
        ranked = keys.take(order)
        if (repeats := ranked[1:] == ranked[:-1]).any():  # one patient's rows are ordered by their content
            tied = np.flatnonzero(np.r_[repeats, False] | np.r_[False, repeats])
            patient, rows = np.r_[0, np.cumsum(~repeats)][tied], order[tied]
            by_content = _ranking(self._content(span, rows))
            order[tied] = rows[by_content][_ranking(patient[by_content].astype(np.uint64) << 32)]
        self._reorder(span, order)

    def _number_twins(self, span: Span) -> bool:
        """Sort a bucket of content hashes, and say whether any had to be changed."""
        self._reorder(span, _ranking(KEYS.load(self.folder, *span)))
        ranked = KEYS.load(self.folder, *span)
        separated = separate_twins(ranked)
        write_at(self.folder / KEYS.file, [(span[0], separated)])
        return not np.array_equal(ranked, separated)

    def _runs(self) -> list[Span]:
        return [(start, min(start + RUN_ROWS, self.rows)) for start in range(0, self.rows, RUN_ROWS)]

    @cached_property
    def _byte_hashes(self) -> dict[str, Keys]:
        """For each file of a byte a row, what each byte adds to a row's hash, which is a sum over columns."""
        tables: dict[str, Keys] = {}
        for name, column in self._columns.items():
            if np.dtype(column.dtype).itemsize == 1:
                stored = np.arange(256).astype(column.dtype)
                if column.kind == "text":
                    stored = stored.clip(-1, len(column.levels) - 1)
                hashes = content_hashes([(name, column.decode(stored))], len(stored))
                tables[column.file] = hashes + tables.get(column.file, np.uint64(0))
        return tables

    def _content(self, span: Span, rows: slice | NDArray[np.intp] = slice(None)) -> Keys:
        hashes = np.zeros(span[1] - span[0], np.uint64)[rows]
        for file, table in self._byte_hashes.items():
            hashes += table.take(Column(file, "uint8").load(self.folder, *span)[rows])
        for name, column in self._columns.items():
            if column.file not in self._byte_hashes:
                values = column.decode(column.load(self.folder, *span)[rows])
                hashes += content_hashes([(name, values)], len(hashes))
        return hashes

    def _store_content(self, span: Span) -> None:
        write_at(self.folder / KEYS.file, [(span[0], self._content(span))])

    def _buckets(self, span: Span) -> NDArray[np.uint16]:
        leading = KEYS.load(self.folder, *span) >> np.uint64(32)
        return (leading * np.uint64(len(self._runs())) >> np.uint64(32)).astype(np.uint16)

    def _deal(self) -> list[Span]:
        """Move every row into its bucket, and return the buckets' spans."""
        runs = self._runs()
        if len(runs) <= 1:
            return runs
        counts = np.array([np.bincount(self._buckets(run), minlength=len(runs)) for run in runs])
        edges = np.r_[0, counts.sum(0).cumsum()]
        targets = edges[:-1] + counts.cumsum(0) - counts
        turns = np.cumsum([np.dtype(column.dtype).itemsize for column in self._stored]) // _DEALT_BYTES
        for turn in np.unique(turns):  # the keys go last
            columns = list(itertools.compress(self._stored, turns == turn))
            for column in columns:
                self._dealt(column).touch()
            list(self.pool.map(partial(self._deal_run, columns), runs, counts, targets))
            for column in columns:
                put_in_place(self._dealt(column), self.folder / column.file)
        return list(itertools.pairwise(edges.tolist()))

    def _deal_run(
        self, columns: Sequence[Column], run: Span, sizes: NDArray[np.intp], rows: NDArray[np.intp]
    ) -> None:
        order = np.argsort(self._buckets(run), kind="stable")
        slices = [slice(*ends) for ends in itertools.pairwise([0, *sizes.cumsum().tolist()])]
        for column in columns:
            dealt = column.load(self.folder, *run).take(order)
            pieces = [(row, dealt[piece]) for row, piece in zip(rows.tolist(), slices, strict=True)]
            write_at(self._dealt(column), pieces)

    def _dealt(self, column: Column) -> Path:
        return self.folder / f"{column.file}.dealt"

    def _reorder(self, span: Span, order: NDArray[np.intp]) -> None:
        for column in self._stored:
            write_at(self.folder / column.file, [(span[0], column.load(self.folder, *span).take(order))])
