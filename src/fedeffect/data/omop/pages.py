"""The pages that a store's tables are made of. journal/event-store.md has the reasons.

A page has all the rows of some keys, in the order of the keys. A table's key is its first field, such as the
person. Each column is an array of the narrowest cells that hold it, and every read is checked.
"""

from collections.abc import Callable, Mapping, Sequence
from itertools import count, pairwise
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace
from numpy.typing import NDArray

from fedeffect.data.omop import blocks
from fedeffect.data.omop.arrays import Places, Whole, ranges
from fedeffect.data.omop.blocks import Column
from fedeffect.data.omop.cdm import CdmTable
from fedeffect.data.omop.codings import Codings
from fedeffect.data.omop.store import Page
from fedeffect.data.sources.datetimes import raw
from fedeffect.exact import native

CODE = "code"
"""The column of an event's `Codings`, which stands for its concept and its source concept."""
NO_DAY = -(2**31)
EVER = 2**40
MOST_WORDS = 1 << 15
"""Of a page's column. All are read to find any, for many pages at once."""
_ALL = np.ones(1 << 16, bool)
_ZSTD = pa.ipc.IpcWriteOptions(compression="zstd")


class Narrow(NamedTuple):
    """A column on its way to pages. Its `cells` are Arrow's if it has text."""

    column: Column
    words: Whole
    cells: Any


def has_text(table: CdmTable) -> bool:
    return any(field.kind == "text" for field in table.fields.values())


def narrowed(name: str, values: Any, is_listed: bool = False) -> Narrow:
    """From Arrow's chunks, which are not all blank. A column that `is_listed` has few different values."""
    has_blanks, words = values.null_count > 0, np.zeros(0, np.int64)
    if values.type == pa.string():
        return Narrow(Column(0), words, values.combine_chunks())
    chunks = [*filter(len, values.chunks)]
    arrays = [*map(raw, chunks)]
    if name == "id" and not has_blanks and _counts_up(arrays):
        return Narrow(Column(0, base=int(arrays[0][0]), step=1), words, words)
    if values.type == pa.float64():
        least, most = -(2**63), 2**63 - 1
    elif has_blanks:
        least, most = (each.as_py() for each in pc.min_max(values).values())
    else:
        ends = [int(end) for each in arrays for end in (each.min(), each.max())]
        least, most = min(ends), max(ends)
    if name == CODE:
        least, most = 0, max(most, 1 << 8)
    elif is_listed and most - least >= 255 and (listed := _listed(chunks)):
        arrays, words = listed[0], np.append(np.zeros(int(has_blanks), np.int64), listed[1])
        least, most = 0, len(words) - 1 - has_blanks
    elif least == -(2**63):  # cells wrap round, from just after a value that no row has
        least = next(at + 1 for at in count(least + 1) if not any((each == at).any() for each in arrays))
        most = least + 2**63
    base, at = least - has_blanks, 0
    cells = np.empty(len(values) * (most > base), np.min_scalar_type(most - base))
    for chunk, array in zip(chunks, arrays, strict=True) if len(cells) else ():
        own, at = cells[at : at + len(chunk)], at + len(chunk)
        np.copyto(own, array, "unsafe")
        if base:
            own -= np.array(base).astype(own.dtype)
        if chunk.null_count:
            own *= _bits(chunk.is_valid())
    return Narrow(Column(0, base=base, most=most - base, has_blanks=has_blanks), words, cells)


def _listed(chunks: list[Any]) -> tuple[list[Places], Whole] | None:
    """Each row's place among the different values, and those, unless they are too many."""
    codings, places = Codings(), []
    for chunk in chunks:
        places.append(codings.codes(filled(chunk)))
        if places[-1].max() >= MOST_WORDS:
            return None
    return places, codings.pairs()[0]


def encode(
    given: Mapping[str, Narrow],
    rows: range | Whole,
    keys: Whole | None,
    sizes: Whole,
    write: Callable[[NDArray[np.uint64]], int],
) -> Page:
    """A page of those rows of the columns. `write` gives the place in the file of the blocks that it took."""
    size = 0

    def written(column: Column, words: Whole, cells: NDArray[Any]) -> Column:
        nonlocal size
        if len(words):
            column = replace(column, words=written(Column(len(words)), words[:0], words))
        if not len(cells):
            return column
        seed, sealed = blocks.sealed(cells)
        size += sealed.nbytes
        return replace(column, width=cells.itemsize, at=write(sealed), seed=seed)

    held = {"keys": [0] if keys is None else keys, "sizes": sizes}
    columns = {
        name: written(*_taken(narrowed(name, pa.chunked_array([pa.array(each)])), range(len(sizes))))
        for name, each in held.items()
    }
    columns |= {name: written(*_taken(each, rows)) for name, each in given.items()}
    span = None if keys is None else (int(keys[0]), int(keys[-1]))
    return Page(None, len(rows), span, len(sizes), columns, size)


def _taken(given: Narrow, rows: range | Whole) -> Narrow:
    column, words, cells = replace(given.column, rows=len(rows)), *given[1:]
    if column.step and isinstance(rows, range):
        return Narrow(replace(column, base=column.base + rows.start), words, cells)
    if column.step:
        return Narrow(replace(column, step=0), words, np.asarray(rows, np.uint32))
    if len(cells):
        cells = cells[rows.start : rows.stop] if isinstance(rows, range) else cells.take(rows)
    if isinstance(cells, np.ndarray):
        return Narrow(column, words, cells)
    batch, sink = pa.record_batch({"text": cells}), pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, batch.schema, options=_ZSTD) as stream:
        stream.write_batch(batch)
    return Narrow(Column(sink.tell()), words, np.frombuffer(sink.getvalue(), np.uint8))


def _counts_up(arrays: list[NDArray[Any]]) -> bool:
    return (
        int(arrays[-1][-1]) - int(arrays[0][0]) == sum(map(len, arrays)) - 1
        and all((each[1:] > each[:-1]).all() for each in arrays)
        and all(a[-1] < b[0] for a, b in pairwise(arrays))
    )


def filled(numbers: Any) -> NDArray[Any]:
    """The bits of one array of Arrow's, with 0 for a blank."""
    return raw(numbers) * _bits(numbers.is_valid()) if numbers.null_count else raw(numbers)


def _bits(flags: Any) -> NDArray[np.uint8]:
    bits = np.unpackbits(np.frombuffer(flags.buffers()[1], np.uint8), bitorder="little")
    return bits[flags.offset : flags.offset + len(flags)]


class Stretch(NamedTuple):
    """Pages whose rows are counted as one's. Only the blocks that hold the rows asked for are read."""

    path: Path
    pages: Sequence[Page]

    def columns(self, name: str) -> list[Column]:
        return [page.columns.get(name) or Column(page.rows, has_blanks=True) for page in self.pages]

    def keys(self) -> tuple[Whole, Whole]:
        """With the row at which each starts. The last start is the end of all."""
        keys, sizes = (blocks.read(self.path, self.columns(name))[0] for name in ("keys", "sizes"))
        starts = np.zeros(len(sizes) + 1, np.int64)
        np.cumsum(sizes, out=starts[1:])
        return keys, starts

    def whole(self, name: str, *rows: NDArray[Any]) -> tuple[Whole, NDArray[np.bool_] | None]:
        """As `blocks.read`. A blank is 0."""
        return blocks.read(self.path, self.columns(name), *rows)

    def values(self, name: str, kind: Any, *rows: NDArray[Any]) -> Any:
        """The same, as Arrow's."""
        if kind == pa.string():
            texts = pa.concat_arrays([self._texts(page, name) for page in self.pages])
            return texts.take(ranges(*rows) if rows[1:] else rows[0])
        values, filled = self.whole(name, *rows)
        bits = None if filled is None else pa.py_buffer(np.packbits(filled, bitorder="little"))
        data = values.astype(f"i{kind.byte_width}", copy=False)
        return pa.Array.from_buffers(kind, len(values), [bits, pa.py_buffer(data)])

    def _texts(self, page: Page, name: str) -> Any:
        if name not in page.columns:
            return pa.nulls(page.rows, pa.string())
        data, _ = blocks.read(self.path, [page.columns[name]], kind=np.uint8)
        return pa.ipc.open_stream(data.data).read_next_batch()[0]

    def narrow(self, name: str, *rows: NDArray[Any]) -> tuple[NDArray[Any], int]:
        """Codes or days in few bytes, and what to add to them. A blank day is 0. There may be no cells."""
        held = [page.columns[name] for page in self.pages if name in page.columns]
        if not held:
            return np.zeros(0, np.uint16), 0
        origin = min(each.base for each in held) - (name != CODE)
        kind = np.uint32 if max(each.base + each.most for each in held) - origin >> 16 else np.uint16
        return blocks.read(self.path, self.columns(name), *rows, kind=kind, origin=origin)[0], origin

    def days(self, rows: Places) -> Places:
        return blocks.read(self.path, self.columns("day"), rows, kind=np.int32, blank=NO_DAY)[0]

    def find(self, wanted: NDArray[np.bool_]) -> tuple[Whole, Places, Places, Places]:
        """The keys that have a wanted code. Then those rows, their owners among these keys, and codes."""
        rows, codes = blocks.find(self.path, self.columns(CODE), wanted)
        sizes, _ = blocks.read(self.path, self.columns("sizes"), kind=np.uint32)
        if native.kernels:
            owners, own = np.empty_like(rows), np.empty(len(rows), np.int64)
            own = own[: native.kernels.find_owners(sizes, rows, owners, own)]
        else:
            own, owners = np.unique(sizes.cumsum().searchsorted(rows, "right"), return_inverse=True)
        return self.whole("keys", own)[0], rows, owners.astype(np.int32, copy=False), codes

    def count_days(self) -> Whole:
        """Its days, and the rows of each."""
        cells, origin = self.narrow("day")
        if native.kernels and cells.itemsize == 2:
            native.kernels.count_cells(cells, counts := np.zeros(1 << 16, np.int64))
        else:
            counts = np.bincount(cells, minlength=1)
        counts[0] += sum(page.rows for page in self.pages) - len(cells)
        held = np.flatnonzero(counts)
        return np.array([np.where(held, held + origin, NO_DAY), counts[held]])


class Excerpt(NamedTuple):
    """The codes and days of some keys' rows in a stretch."""

    stretch: Stretch
    keys: Whole
    starts: Whole
    """Of each key's cells. The last is the end of all."""
    origins: Whole
    """Each key's first row in the stretch."""
    codes: NDArray[Any]
    days: NDArray[Any]
    day_origin: int

    def pick(self, own: Whole, wanted: NDArray[np.bool_] | None, earliest: Whole, latest: Whole) -> Places:
        """The rows of the keys at these places whose codes are wanted, and whose days lie between that key's.

        It gives four arrays: the rows, their keys' places in `own`, their codes and their days. `wanted` must
        be long enough for any code of two bytes, or else None for all.
        """
        firsts, stops, origins = self.starts[own], self.starts[own + 1], self.origins[own]
        lengths = stops - firsts
        if native.kernels:
            found = np.empty((4, lengths.sum()), np.int32)
            cells = self.codes.view(np.uint8), self.days.view(np.uint8)
            layout = np.array([self.starts[-1], self.day_origin, wanted is None], np.int64)
            given = (
                firsts,
                stops,
                origins,
                earliest,
                latest,
                *cells,
                _ALL if wanted is None else wanted,
                layout,
            )
            picked = found[:, : native.kernels.pick_rows(*given, found)]
            return picked if 2 * picked.size > found.size else picked.copy()  # or a few would hold it all
        at, owners = ranges(firsts, lengths), np.repeat(np.arange(len(own)), lengths)
        codes, days = (each[at] if len(each) else np.zeros_like(at) for each in (self.codes, self.days))
        days = np.where(days, days.astype(np.int64) + self.day_origin, NO_DAY)
        is_kept = (wanted is None or wanted[codes]) & (days >= earliest[owners]) & (days <= latest[owners])
        return np.array([each[is_kept] for each in (ranges(origins, lengths), owners, codes, days)], np.int32)
