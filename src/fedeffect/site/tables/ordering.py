"""Sorts spilled columns into the canonical row order, in bounded memory.

A table that is too long to hold a column of is first partitioned ("dealt") by its keys' leading bits.
"""

import itertools
from collections.abc import Mapping, Sequence
from concurrent.futures import Executor
from functools import partial

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact.random import Keys
from fedeffect.site.tables.columns import KEYS, StoredColumn
from fedeffect.site.tables.permutation import Permutation, Span, bucket_of, pieces, ranking
from fedeffect.site.tables.scratch import Scratch
from fedeffect.study.keys import content_keys, content_sums, separate_twins, tie_breakers
from fedeffect.support.caching import cached_property

RUN_ROWS = 1 << 19
"""The rows that a thread hashes or deals at a time, by judgement."""
PART_ROWS = 1 << 23
"""Sorting a part takes 14 bytes for each of its rows, or 22 with doubles: journal/cold-path.md."""
_DEALT_BYTES = 32
"""How much of each row is dealt at a time. Dealing copies files, so this bounds the extra disk space
(journal/reading-tables.md)."""


class Sorter:
    def __init__(
        self, scratch: Scratch, columns: Mapping[str, StoredColumn], rows: int, pool: Executor
    ) -> None:
        self.scratch, self.rows, self.pool = scratch, rows, pool
        self._columns, self._parts = columns, -(-rows // PART_ROWS)
        self._stored = [*{column.file: column for column in columns.values()}.values(), KEYS]

    def sort_by_identifier(self) -> None:
        list(self.pool.map(self._order_ties, self._sort()))

    def sort_by_content(self) -> None:
        list(self.pool.map(self._store_content, self._runs()))
        if tied := self._sort():
            list(self.pool.map(self._number_twins, tied))
            self.sort_by_identifier()

    def _sort(self) -> list[Span]:
        """Sorts by key. Returns spans of about a run each that cover all tied keys, and split no tie."""
        parts, tied = self._deal(), list[Span]()
        for part in (part for part in parts if part[1] > part[0]):
            permutation = Permutation(self.scratch, KEYS, part, len(parts), self.pool)
            permutation.apply(self._stored[:-1])
            if permutation.has_ties:
                runs = itertools.groupby(permutation.groups, lambda group: group[0] // RUN_ROWS)
                tied += itertools.pairwise([*(next(groups)[0] for _, groups in runs), part[1]])
        return tied

    def _order_ties(self, span: Span) -> None:
        """One patient's rows are ordered by their content."""
        keys = self.scratch.load(KEYS, *span)
        if (repeats := keys[1:] == keys[:-1]).any():
            order, tied = np.arange(len(keys)), np.flatnonzero(np.r_[repeats, False] | np.r_[False, repeats])
            patient = np.r_[0, np.cumsum(~repeats)][tied]
            by_content = ranking(tie_breakers(keys[tied], self._content(span, tied)))
            order[tied] = tied[by_content][ranking(patient[by_content].astype(np.uint64) << 32)]
            for column in self._stored[:-1]:
                self.scratch.write_at(column.file, [(span[0], self.scratch.load(column, *span).take(order))])

    def _number_twins(self, span: Span) -> None:
        self.scratch.write_at(KEYS.file, [(span[0], separate_twins(self.scratch.load(KEYS, *span)))])

    def _runs(self) -> list[Span]:
        return pieces(0, self.rows, RUN_ROWS)

    @cached_property
    def _byte_hashes(self) -> dict[str, Keys]:
        """For each file of a byte a row, what each byte adds to a row's hash, which is a sum over columns."""
        tables: dict[str, Keys] = {}
        for name, column in self._columns.items():
            if np.dtype(column.dtype).itemsize == 1:
                stored = np.arange(256).astype(column.dtype)
                if column.kind == "text":
                    stored = stored.clip(-1, len(column.levels) - 1)
                hashes = content_sums([(name, column.decode(stored))], len(stored))
                tables[column.file] = hashes + tables.get(column.file, np.uint64(0))
        return tables

    def _content(self, span: Span, rows: slice | NDArray[np.intp] = slice(None)) -> Keys:
        hashes = np.zeros(span[1] - span[0], np.uint64)[rows]
        for file, table in self._byte_hashes.items():
            hashes += table.take(self.scratch.load(StoredColumn(file, "uint8"), *span)[rows])
        for name, column in self._columns.items():
            if column.file not in self._byte_hashes:
                values = column.decode(self.scratch.load(column, *span)[rows])
                hashes += content_sums([(name, values)], len(hashes))
        return hashes

    def _store_content(self, span: Span) -> None:
        self.scratch.write_at(KEYS.file, [(span[0], content_keys(self._content(span)))])

    def _buckets(self, span: Span) -> NDArray[np.unsignedinteger]:
        return bucket_of(self.scratch.load(KEYS, *span), self._parts)

    def _deal(self) -> list[Span]:
        """Move every row into its part, and return the parts' spans."""
        if self._parts <= 1:
            return [(0, self.rows)]
        runs = self._runs()
        counts = np.array([np.bincount(self._buckets(run), minlength=self._parts) for run in runs])
        edges = np.r_[0, counts.sum(0).cumsum()]
        targets = edges[:-1] + counts.cumsum(0) - counts
        turns = np.cumsum([np.dtype(column.dtype).itemsize for column in self._stored]) // _DEALT_BYTES
        for turn in np.unique(turns):  # the keys go last
            columns = list(itertools.compress(self._stored, turns == turn))
            for column in columns:
                self.scratch.create(self._dealt(column))
            list(self.pool.map(partial(self._deal_run, columns), runs, counts, targets))
            for column in columns:
                self.scratch.rename(self._dealt(column), column.file)
        return list(itertools.pairwise(edges.tolist()))

    def _deal_run(
        self, columns: Sequence[StoredColumn], run: Span, sizes: NDArray[np.intp], rows: NDArray[np.intp]
    ) -> None:
        order = np.argsort(self._buckets(run), kind="stable")
        slices = [slice(*ends) for ends in itertools.pairwise([0, *sizes.cumsum().tolist()])]
        for column in columns:
            dealt = self.scratch.load(column, *run).take(order)
            self.scratch.write_at(
                self._dealt(column), zip(rows.tolist(), (dealt[each] for each in slices), strict=True)
            )

    def _dealt(self, column: StoredColumn) -> str:
        return f"{column.file}.dealt"
