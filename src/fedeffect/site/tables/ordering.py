"""Sorts spilled columns into the canonical row order, in memory that does not grow with the rows.

Keys are uniform hashes, so their leading bits cut the table into buckets of about equal size. One pass
deals rows into buckets, and a second sorts each bucket.
"""

import itertools
from collections.abc import Mapping
from concurrent.futures import Executor
from dataclasses import dataclass
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact.random import Keys
from fedeffect.site.tables.columns import Column, write_at
from fedeffect.study.keys import content_hashes, separate_twins

KEYS = Column("keys", "uint64")
RUN_ROWS = 1 << 18

Span = tuple[int, int]


@dataclass(frozen=True)
class Sorter:
    folder: Path
    columns: Mapping[str, Column]
    rows: int
    pool: Executor

    def sort_by_identifier(self) -> None:
        list(self.pool.map(self._sort_bucket, self._deal()))

    def sort_by_content(self) -> None:
        list(self.pool.map(self._store_content, self._runs()))
        if any(list(self.pool.map(self._number_twins, self._deal()))):
            self.sort_by_identifier()

    def _sort_bucket(self, span: Span) -> None:
        keys = KEYS.load(self.folder, *span)
        order = np.argsort(keys)
        if (np.diff(keys[order]) == 0).any():
            order = np.lexsort((self._content(span), keys))
        self._reorder(span, order)

    def _number_twins(self, span: Span) -> bool:
        """Sort a bucket of content hashes, and say whether any had to be changed."""
        self._reorder(span, np.argsort(KEYS.load(self.folder, *span)))
        ranked = KEYS.load(self.folder, *span)
        separated = separate_twins(ranked)
        write_at(self.folder / KEYS.file, [(span[0], separated)])
        return not np.array_equal(ranked, separated)

    def _runs(self) -> list[Span]:
        return [(start, min(start + RUN_ROWS, self.rows)) for start in range(0, self.rows, RUN_ROWS)]

    def _content(self, span: Span) -> Keys:
        values = ((name, column.read(self.folder, *span)) for name, column in self.columns.items())
        return content_hashes(values, span[1] - span[0])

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
        for column in self._stored():
            (self.folder / f"{column.file}.dealt").touch()
        list(self.pool.map(self._deal_run, runs, counts, targets))
        for column in self._stored():
            (self.folder / column.file).unlink()  # ext4 writes a file out at once if it replaces another
            (self.folder / f"{column.file}.dealt").rename(self.folder / column.file)
        return list(itertools.pairwise(edges.tolist()))

    def _deal_run(self, run: Span, sizes: NDArray[np.intp], rows: NDArray[np.intp]) -> None:
        order = np.argsort(self._buckets(run), kind="stable")
        slices = [slice(*ends) for ends in itertools.pairwise([0, *sizes.cumsum().tolist()])]
        for column in self._stored():
            dealt = column.load(self.folder, *run).take(order)
            pieces = [(row, dealt[piece]) for row, piece in zip(rows.tolist(), slices, strict=True)]
            write_at(self.folder / f"{column.file}.dealt", pieces)

    def _reorder(self, span: Span, order: NDArray[np.intp]) -> None:
        for column in self._stored():
            write_at(self.folder / column.file, [(span[0], column.load(self.folder, *span).take(order))])

    def _stored(self) -> list[Column]:
        return [KEYS, *self.columns.values()]
