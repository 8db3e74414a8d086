"""The pages that a store's tables are made of. journal/event-store.md has the reasons.

A page has all the rows of some keys, in the order of the keys. A table's key is its first field, such as the
person. Each column is an array of the narrowest cells that hold it, and every read is checked.
"""

from collections.abc import Callable, Mapping
from itertools import count, pairwise
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace
from numpy.typing import NDArray

from fedeffect.data.omop import blocks
from fedeffect.data.omop.arrays import Places, Whole
from fedeffect.data.omop.blocks import Column
from fedeffect.data.omop.cdm import CdmTable
from fedeffect.data.omop.codings import Codings
from fedeffect.data.omop.store import Page
from fedeffect.data.sources.datetimes import raw

CODE = "code"
"""The column of an event's `Codings`, which stands for its concept and its source concept."""
NO_DAY = -(2**31)
EVER = 2**40
MOST_WORDS = 1 << 15
"""Of a page's column. All are read to find any, for many pages at once."""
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
