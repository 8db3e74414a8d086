"""Arrays with one column a row, kept in a file and read back by row range in bounded memory."""

from bisect import bisect_right
from collections.abc import Callable, Iterable, Iterator, Sequence
from functools import cache, lru_cache, partial
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedeffect import checked
from fedeffect.exact.rows import unpack

Fields = Sequence[NDArray[Any]]
"""Each is (k, rows), or (k, words) if it holds packed bits. The first is never packed."""

_TRAILER = 8


class _Chunk(msgspec.Struct, frozen=True, array_like=True):
    start: int
    stop: int
    offsets: tuple[int, ...]  # where each field starts
    widths: tuple[int, ...]


class _Index(msgspec.Struct, frozen=True):
    fields: tuple[tuple[str, int], ...]
    chunks: tuple[_Chunk, ...]
    note: bytes


def create(path: Path, chunks: Iterable[Fields], note: bytes) -> None:
    """The file takes its name only when whole. It is not synced, as most are soon deleted."""
    path.parent.mkdir(parents=True, exist_ok=True)
    checked.write(path, _pieces(chunks, note))


def _pieces(chunks: Iterable[Fields], note: bytes) -> Iterator[NDArray[Any] | bytes]:
    written, kinds, start, offset = [], [], 0, 0
    for fields in chunks:
        offsets, widths = [], tuple(field.shape[1] for field in fields)
        for field in fields:
            padding = bytes(-field.nbytes % 8)
            yield from (field, padding)
            offsets.append(offset)
            offset += field.nbytes + len(padding)
        kinds = [(field.dtype.name, len(field)) for field in fields]
        written.append(_Chunk(start, start + widths[0], tuple(offsets), widths))
        start += widths[0]
    index = msgspec.msgpack.encode(_Index(tuple(kinds), tuple(written), note))
    yield index + len(index).to_bytes(_TRAILER, "little")


class Spill:
    """Holds only the latest chunks, and of those only the fields that were asked for."""

    def __init__(self, path: Path, held: int = 2) -> None:
        sums = checked.Checksums.stored_in(path)
        self._read, end = partial(sums.read, path), sums.size - _TRAILER
        length = int.from_bytes(self._read(end, _TRAILER).data, "little")
        index = msgspec.msgpack.decode(self._read(end - length, length).data, type=_Index)
        self._fields, self._chunks, self.note = index.fields, index.chunks, index.note
        self.stops = [chunk.stop for chunk in index.chunks]
        self._held = lru_cache(maxsize=held)(lambda chunk: cache(partial(self._field, chunk)))

    def close(self) -> None:
        self._held.cache_clear()

    def pieces(self, start: int, stop: int) -> Iterator[tuple[slice, "Piece"]]:
        """The chunks that a range crosses, each with its place in the range."""
        for chunk in self._chunks[bisect_right(self.stops, start) :]:
            low, high = max(start, chunk.start), min(stop, chunk.stop)
            if low >= stop:
                return
            if low < high:
                piece = Piece(self._held(chunk), low - chunk.start, high - chunk.start)
                yield slice(low - start, high - start), piece

    def _field(self, chunk: _Chunk, field: int) -> NDArray[Any]:
        (dtype, count), width = self._fields[field], chunk.widths[field]
        stored = self._read(chunk.offsets[field], count * width * np.dtype(dtype).itemsize)
        return stored.view(dtype).reshape(count, width)


class Piece:
    def __init__(self, field: Callable[[int], NDArray[Any]], start: int, stop: int) -> None:
        self.whole, self.start, self.stop = field, start, stop

    def values(self, field: int, wanted: slice | list[int] = slice(None)) -> NDArray[Any]:
        return self.whole(field)[wanted, self.start : self.stop]

    def bits(self, field: int, wanted: slice | list[int] = slice(None)) -> NDArray[np.bool_]:
        return unpack(self.whole(field)[wanted], self.start, self.stop)
