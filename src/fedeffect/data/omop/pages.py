"""The pages that a store's tables are made of. journal/event-store.md has the reasons.

A page has all the rows of some keys, in the order of the keys. A table's key is its first field, such as the
person. Each column is an array of the narrowest cells that hold it, and every read is checked.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from itertools import pairwise
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace
from numpy.typing import NDArray

from fedeffect.data.omop.arrays import Places, Whole, ranges, take_ranges
from fedeffect.data.omop.store import Column, Page
from fedeffect.exact import native
from fedeffect.support.checked import Checksums

CODE = "code"
"""The column of an event's `Codings`, which stands for its concept and its source concept."""
NO_DAY = -(2**31)
EVER = 2**40
_ALIGNED = 8
_ZSTD = pa.ipc.IpcWriteOptions(compression="zstd")


_BLANK = Column(0, 0, has_blanks=True)


class Narrow(NamedTuple):
    """A column on its way to pages. Its `cells` are Arrow's if it has text."""

    column: Column
    words: Whole
    cells: Any


def narrowed(name: str, values: Any, is_listed: bool = False) -> Narrow:
    """From Arrow's chunks, which are not all blank. A column that `is_listed` has few different values."""
    has_blanks, words = values.null_count > 0, np.zeros(0, np.int64)
    if values.type == pa.string():
        return Narrow(_BLANK, words, values.combine_chunks())
    if values.type == pa.float64():
        values = pa.chunked_array([each.view(pa.int64()) for each in values.chunks])
    if name == "id" and not has_blanks and _counts_up(values):
        return Narrow(Column(0, 0, values[0].as_py(), 1), words, words)
    least, most = (each.as_py() for each in pc.min_max(values).values())
    if name == CODE:
        least, most = 0, max(most, 1 << 8)
    elif most - least >= (255 if is_listed else 2**62) or least == -(2**63):
        coded = values.dictionary_encode()
        words = np.append(np.zeros(int(has_blanks), np.int64), coded.chunks[-1].dictionary.to_numpy())
        values = pa.chunked_array([each.indices for each in coded.chunks])
        least, most = 0, len(words) - 1 - has_blanks
    base, at = least - has_blanks, 0
    cells = np.empty(len(values) * (most > base), np.min_scalar_type(most - base))
    for chunk in filter(len, values.chunks) if len(cells) else ():
        own, at = cells[at : at + len(chunk)], at + len(chunk)
        np.copyto(own, _raw(chunk), "unsafe")
        own -= np.array(base).astype(own.dtype)
        if chunk.null_count:
            own *= _bits(chunk.is_valid())
    return Narrow(Column(0, cells.itemsize * (most > base), base, 0, has_blanks, len(words)), words, cells)


def encode(
    given: Mapping[str, Narrow], rows: range | Whole, keys: Whole | None, starts: Whole
) -> tuple[Page, list[Any]]:
    """A page of those rows of the columns, with its bytes."""
    held = {"keys": [0] if keys is None else keys, "starts": starts}
    taken = {name: narrowed(name, pa.chunked_array([pa.array(each)])) for name, each in held.items()}
    taken |= {name: _taken(each, rows) for name, each in given.items()}
    columns, pieces, size = {}, list[Any](), 0
    for name, (column, *arrays) in taken.items():
        columns[name] = replace(column, at=size)
        for array in arrays:
            pieces += [array.view(np.uint8).data, bytes(-array.nbytes % _ALIGNED)]
            size += array.nbytes + len(pieces[-1])
    span = None if keys is None else (int(keys[0]), int(keys[-1]))
    return Page(None, len(rows), span, len(starts) - 1, columns, Checksums.of_pieces(pieces)), pieces


def _taken(given: Narrow, rows: range | Whole) -> Narrow:
    column, words, cells = given
    if column.step and isinstance(rows, range):
        return given._replace(column=replace(column, base=column.base + rows.start))
    if column.step:
        return Narrow(Column(0, 4, column.base), words, np.asarray(rows, np.uint32))
    if len(cells):
        cells = cells[rows.start : rows.stop] if isinstance(rows, range) else cells.take(rows)
    if isinstance(cells, np.ndarray):
        return Narrow(column, words, cells)
    batch, sink = pa.record_batch({"text": cells}), pa.BufferOutputStream()
    with pa.ipc.new_stream(sink, batch.schema, options=_ZSTD) as stream:
        stream.write_batch(batch)
    return Narrow(Column(0, sink.tell()), words, np.frombuffer(sink.getvalue(), np.uint8))


def _counts_up(values: Any) -> bool:
    if values[-1].as_py() - values[0].as_py() != len(values) - 1:
        return False
    chunks = [*map(_raw, filter(len, values.chunks))]
    return all((each[1:] > each[:-1]).all() for each in chunks) and all(
        a[-1] < b[0] for a, b in pairwise(chunks)
    )


def filled(numbers: Any) -> Whole:
    """Arrow's, with 0 for a blank."""
    return np.asarray((numbers.fill_null(0) if numbers.null_count else numbers).to_numpy(), np.int64)


def _raw(numbers: Any) -> NDArray[Any]:
    """A blank has any value."""
    width = numbers.type.byte_width
    return np.frombuffer(numbers.buffers()[1], f"i{width}", len(numbers), numbers.offset * width)


def _bits(flags: Any) -> NDArray[np.uint8]:
    bits = np.unpackbits(np.frombuffer(flags.buffers()[1], np.uint8), bitorder="little")
    return bits[flags.offset : flags.offset + len(flags)]


@dataclass(frozen=True)
class Stretch:
    """Some rows of a page that follow each other."""

    path: Path
    page: Page
    start: int
    stop: int

    def cells(self, name: str) -> NDArray[Any]:
        """None if all are the same."""
        column = self.page.columns.get(name)
        if not (column and column.width):
            return np.zeros(0, np.uint8)
        at = column.at + 8 * column.words + self.start * column.width
        return self._read(at, (self.stop - self.start) * column.width).view(f"u{column.width}")

    def whole(self, name: str, rows: Places | None = None) -> tuple[Whole, NDArray[Any] | None]:
        """The values of these rows, or of all, and their cells if 0 stands for a blank."""
        count = self.stop - self.start if rows is None else len(rows)
        column = self.page.columns.get(name, _BLANK)
        cells = self.cells(name)
        cells = np.zeros(count, np.uint8) if not len(cells) else cells if rows is None else cells.take(rows)
        if column.words:
            values = self._read(column.at, 8 * column.words).view(np.int64).take(cells)
        else:
            values = np.add(cells, column.base, dtype=np.int64, casting="unsafe")
        if column.step:
            values += self.start + (np.arange(count) if rows is None else rows)
        return values, cells if column.has_blanks else None

    def values(self, name: str, kind: Any, rows: Places | None = None) -> Any:
        """The same, as Arrow's."""
        if name not in self.page.columns:
            return pa.nulls(self.stop - self.start if rows is None else len(rows), kind)
        if kind == pa.string():
            column = self.page.columns[name]
            texts = pa.ipc.open_stream(self._read(column.at, column.width).data).read_next_batch()[0]
            return texts.take(self.start + (np.arange(self.stop - self.start) if rows is None else rows))
        values, cells = self.whole(name, rows)
        filled = None if cells is None else pa.py_buffer(np.packbits(cells != 0, bitorder="little"))
        data = values.astype(f"i{kind.byte_width}", copy=False)
        return pa.Array.from_buffers(kind, len(values), [filled, pa.py_buffer(data)])

    def count_days(self) -> Whole:
        """Its days, and the rows of each."""
        day, cells = self.page.columns.get("day", _BLANK), self.cells("day")
        counts = np.bincount(cells) if len(cells) else np.array([self.stop - self.start])
        held = np.flatnonzero(counts)
        return np.array([np.where((held == 0) & day.has_blanks, NO_DAY, held + day.base), counts[held]])

    def _read(self, at: int, size: int) -> NDArray[np.uint8]:
        return self.page.sums.read(self.path, at, size, base=self.page.at)


def keys_of(path: Path, page: Page, first: int = 0, stop: int | None = None) -> tuple[Whole, Whole]:
    """Those keys of the page, and where their rows start. The last start is the end of all."""
    stop = page.keys if stop is None else stop
    return Stretch(path, page, first, stop).whole("keys")[0], Stretch(path, page, first, stop + 1).whole(
        "starts"
    )[0]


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

    def only(self, own: Whole) -> "Excerpt":
        """Of the keys at these places."""
        firsts, lengths = self.starts[own], np.diff(self.starts)[own]
        codes, days = (take_ranges(each, firsts, lengths) if len(each) else each for each in self[4:])
        return Excerpt(
            self.stretch, self.keys[own], np.append(0, lengths.cumsum()), self.origins[own], codes, days
        )

    def pick(self, own: Whole, wanted: NDArray[np.bool_], earliest: Whole, latest: Whole) -> Places:
        """The rows of the keys at these places whose codes are wanted, and whose days lie between that key's.

        It gives four arrays: the rows, their keys' places in `own`, their codes and their days. `wanted` must
        be long enough for any code of two bytes.
        """
        day = self.stretch.page.columns.get("day", _BLANK)
        firsts, stops, origins = self.starts[own], self.starts[own + 1], self.origins[own]
        lengths = stops - firsts
        if native.kernels:
            found = np.empty((4, lengths.sum()), np.int32)
            cells = self.codes.view(np.uint8), self.days.view(np.uint8)
            layout = np.array([self.starts[-1], day.base, day.has_blanks], np.int64)
            given = firsts, stops, origins, earliest, latest, *cells, wanted, layout
            picked = found[:, : native.kernels.pick_rows(*given, found)]
            return picked if 2 * picked.size > found.size else picked.copy()  # or a few would hold it all
        at, owners = ranges(firsts, lengths), np.repeat(np.arange(len(own)), lengths)
        codes, days = (each[at] if len(each) else np.zeros_like(at) for each in self[4:])
        days = np.where((days == 0) & day.has_blanks, NO_DAY, days.astype(np.int64) + day.base)
        is_kept = wanted[codes] & (days >= earliest[owners]) & (days <= latest[owners])
        return np.array([each[is_kept] for each in (ranges(origins, lengths), owners, codes, days)], np.int32)
