"""Writes a table's rows as pages, in the order of its keys and in bounded memory.

Rows are sorted in runs as they come. If no two pages share a key, as in an export in the order of patients,
that is all. Otherwise the runs are merged.
"""

import threading
from collections.abc import Callable, Iterable, Iterator, Sequence
from concurrent.futures import Executor
from itertools import chain, pairwise
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from numpy.typing import NDArray

from fedeffect.data.omop import fields, pages
from fedeffect.data.omop.arrays import Whole, pieces_of, run_starts, sorted_with_order
from fedeffect.data.omop.cdm import CdmTable
from fedeffect.data.omop.codings import Codings
from fedeffect.data.omop.pages import CODE, Narrow
from fedeffect.data.omop.store import Page
from fedeffect.data.omop.stretches import Stretch
from fedeffect.support import checkpoints

RUN_ROWS = 1 << 20
"""Also those of a page. With fewer, calls cost more than cells do."""
TEXT_ROWS = 1 << 14  # of a page with text, which is read whole
FAN_IN = 256
"""The runs that are merged at once. With more, each gives too few rows to be worth a read."""
_KEY_ROWS = 16  # that a key counts for in a page, since all its keys are read to find one
_SAMPLED = 256  # rows, for each key that shows where to cut runs

Spare = Callable[[], Executor | None]
Map = Callable[..., Iterable[Any]]


class _Slice(NamedTuple):
    """Some of a page's keys."""

    page: Page
    first: int
    stop: int
    first_row: int


class Writer:
    """Of one file. Safe for several threads."""

    def __init__(self, table: CdmTable, path: Path) -> None:
        self.table, self.path = table, path
        self.codings = Codings()
        self._has_text = pages.has_text(table)
        self._listed = [
            name
            for name, field in table.fields.items()
            if field.kind == "number" or (field.column.endswith("concept_id") and not table.is_vocabulary)
        ]
        self._lock = threading.Lock()
        self._size = 0
        path.touch()

    def write(self, batches: Iterable[Any], most_rows: float, spare: Spare = lambda: None) -> list[Page]:
        """If there is a `spare` thread, it writes each run while the next is read."""
        written: list[Page] = []
        future, last = None, list[Any]()
        for run in chain(self._cut(batches, most_rows), [[]]):
            checkpoints.check()
            if future:
                written += self._run(last) if future.cancel() else future.result()
            future, last = pool.submit(self._run, run) if run and (pool := spare()) else None, run
            if run and not future:
                written += self._run(run)
        return written

    def _cut(self, batches: Iterable[Any], most_rows: float) -> Iterator[list[Any]]:
        """A run ends with the last row of a key, if the next is in sight."""
        waiting, count = [], 0
        for batch in batches:
            waiting.append(batch)
            if (count := count + len(batch)) >= most_rows:
                keys = batch[self.table.key or 0]
                is_cut = self.table.key and not keys.null_count and len(keys)
                cut = run_starts(keys.to_numpy())[-1] if is_cut else 0
                cut = cut or len(batch)
                run, waiting, count = [*waiting[:-1], batch[:cut]], [batch[cut:]], len(batch) - cut
                yield run
        if count:
            yield waiting

    def _coded(self, rows: Any) -> Any:
        """An event's concept and source concept become one code."""
        if not (self.table.is_coded and "concept" in rows.column_names):
            return rows
        given = [name for name in ("concept", "source") if name in rows.column_names]
        codes = [
            self.codings.codes(*map(pages.filled, each.columns)) for each in rows.select(given).to_batches()
        ]
        return rows.drop_columns(given).append_column(CODE, pa.chunked_array(codes, pa.int32()))

    def _run(self, batches: list[Any]) -> list[Page]:
        rows, key = self._coded(pa.concat_tables(batches, promote_options="permissive")), self.table.key
        batches.clear()
        written = []
        if keyless := rows[key].null_count if key else len(rows):
            columns = self._narrowed(rows.filter(rows[key].is_null()) if key else rows)
            written.append(pages.encode(columns, range(keyless), None, np.array([keyless]), self._append))
            if keyless == len(rows):
                return written
            rows = rows.filter(rows[key].is_valid())
        (keys, starts, order), columns = _sorted(rows[key]), self._narrowed(rows)
        del rows
        weights = starts + np.arange(len(starts)) * _KEY_ROWS * (not self._has_text)
        size = TEXT_ROWS if self._has_text else -(-weights[-1] // max(weights[-1] // RUN_ROWS, 1))
        for piece in pieces_of(weights, size):
            own = starts[piece.start : piece.stop + 1]
            written.append(
                pages.encode(columns, order[own[0] : own[-1]], keys[piece], np.diff(own), self._append)
            )
        return written

    def _narrowed(self, rows: Any) -> dict[str, Narrow]:
        return {
            name: pages.narrowed(name, values, name in self._listed)
            for name, values in zip(rows.column_names, rows.columns, strict=True)
            if name != self.table.key and values.null_count < len(values)
        }

    def _append(self, blocks: NDArray[np.uint64]) -> int:
        with self._lock:
            at, self._size = self._size, self._size + blocks.nbytes
        with self.path.open("r+b") as file:
            file.seek(at)
            file.write(blocks.data)
        return at

    def in_order(self, written: Sequence[Page], most_rows: int, each: Map) -> list[Page]:
        """Those pages' rows, as the file will now hold them. `each` thread holds about `most_rows`."""
        keyed = sorted((page for page in written if page.span), key=lambda page: page.span or ())
        is_apart = all(a[1] < b[0] for a, b in pairwise(page.span for page in keyed if page.span))
        weight = sum(page.rows + _KEY_ROWS * page.keys * (not self._has_text) for page in keyed)
        are_full = len(keyed) <= 8 + 4 * weight // (TEXT_ROWS if self._has_text else RUN_ROWS)
        keyless = [page for page in written if not page.span]
        if is_apart and are_full and sum(page.size for page in written) == self._size:
            return keyed + keyless
        runs = _runs([page for page in written if page.span])
        while True:
            former = self.path.rename(self.path.with_suffix(".runs"))
            self._size = 0
            self.path.touch()
            merges = -(-len(runs) // FAN_IN)
            groups = ([page for run in runs[at::merges] for page in run] for at in range(merges))
            runs = [self._merged(former, group, most_rows >> 2 * self._has_text, each) for group in groups]
            keyless = self.write(
                (self._rows(former, [_Slice(page, 0, page.keys, 0)]) for page in keyless), RUN_ROWS
            )
            former.unlink()
            if merges <= 1:
                return [page for run in runs for page in run] + keyless

    def _merged(self, path: Path, merged: Sequence[Page], most_rows: int, each: Map) -> list[Page]:
        """Each range of keys is sorted by itself. A key with more rows than may be held has several pages."""

        def sample(page: Page) -> Whole:
            keys, starts = Stretch(path, [page]).keys()
            return keys[np.searchsorted(starts, np.arange(0, page.rows, _SAMPLED), "right") - 1]

        step = max(most_rows // _SAMPLED, 1)
        chosen = np.sort(np.concatenate([*each(sample, merged)]))[::step]
        huge = chosen[1:][chosen[1:] == chosen[:-1]]
        firsts = np.union1d(chosen, huge[huge < 2**63 - 1] + 1)
        ranged: list[list[_Slice]] = [[] for _ in firsts]
        for page in merged:
            keys, starts = Stretch(path, [page]).keys()
            cuts = np.append(np.searchsorted(keys, firsts), page.keys)
            for at in np.flatnonzero(np.diff(cuts)).tolist():
                ranged[at].append(_Slice(page, int(cuts[at]), int(cuts[at + 1]), int(starts[cuts[at]])))

        def of_range(at: int) -> list[Page]:
            is_huge = firsts[at] in huge
            groups = (
                [[own] for own in ranged[at]] if is_huge or self._has_text else filter(None, [ranged[at]])
            )
            return self.write((self._rows(path, own) for own in groups), most_rows if is_huge else np.inf)

        return [page for own in each(of_range, range(len(firsts))) for page in own]

    def _rows(self, path: Path, slices: Sequence[_Slice]) -> Any:
        stretch = Stretch(path, [each.page for each in slices])
        first, stop, first_row, *held = np.array(
            [(*each[1:], each.page.keys, each.page.rows) for each in slices]
        ).T
        key_bases, row_bases = (each.cumsum() - each for each in held)
        keys, sizes = (stretch.whole(name, key_bases + first, stop - first)[0] for name in ("keys", "sizes"))
        rows = row_bases + first_row, np.add.reduceat(sizes, (stop - first).cumsum() - (stop - first))
        names = {name for page in stretch.pages for name in page.columns}
        kinds = {CODE: pa.int32(), **fields.types(self.table)}
        columns = {name: stretch.values(name, kind, *rows) for name, kind in kinds.items() if name in names}
        if key := self.table.key:
            columns[key] = (
                np.repeat(keys, sizes) if slices[0].page.span else pa.nulls(sizes.sum(), pa.int64())
            )
        return pa.table(columns)


def _runs(written: Sequence[Page]) -> list[list[Page]]:
    """Pages that follow each other in the order of their keys."""
    runs: list[list[Page]] = []
    last = np.inf
    for page in written:
        assert page.span
        if page.span[0] <= last:
            runs.append([])
        runs[-1].append(page)
        last = page.span[1]
    return runs


def _sorted(given: Any) -> tuple[Whole, Whole, range | Whole]:
    """The different keys among Arrow's, where each starts, and the order of the rows."""
    chunks, keys, starts, count = [*map(pages.filled, filter(len, given.chunks))], [], [], 0
    for chunk in chunks:
        keys.append(chunk.take(own := run_starts(chunk)))
        starts.append(own + count)
        count += len(chunk)
        if (keys[-1][1:] < keys[-1][:-1]).any() or (keys[1:] and keys[-1][0] < keys[-2][-1]):
            rows, order = sorted_with_order(np.concatenate(chunks, dtype=np.int64))
            own = run_starts(rows)
            return rows[own], np.append(own, len(rows)), order
    own = run_starts(found := np.concatenate(keys, dtype=np.int64))
    return found[own], np.append(np.concatenate(starts)[own], count), range(count)
