"""Arrays with one column a row, kept in a file and read back by row range in bounded memory."""

import mmap
import os
import tempfile
from bisect import bisect_right
from collections.abc import Iterable, Iterator, Sequence
from functools import lru_cache
from pathlib import Path
from typing import Any, BinaryIO

import msgspec
import numpy as np
from numpy.typing import NDArray

Fields = Sequence[NDArray[Any]]
"""Each is (k, rows), or (k, bytes) if it holds flags as packed bits. The first is never packed."""

_TRAILER = 8


class _Chunk(msgspec.Struct, frozen=True, array_like=True):
    start: int
    stop: int
    offsets: tuple[int, ...]  # where each field starts, and then where the last one ends
    widths: tuple[int, ...]


class _Index(msgspec.Struct, frozen=True):
    fields: tuple[tuple[str, int], ...]
    chunks: tuple[_Chunk, ...]
    note: bytes


def create(path: Path, chunks: Iterable[Fields], note: bytes) -> None:
    """The file takes its name only when whole. It is not synced, as most are soon deleted."""
    path.parent.mkdir(parents=True, exist_ok=True)
    with tempfile.TemporaryDirectory(dir=path.parent) as folder:
        with Path(folder, "rows").open("wb") as file:
            _write(file, chunks, note)
        Path(file.name).replace(path)


def _write(file: BinaryIO, chunks: Iterable[Fields], note: bytes) -> None:
    written, kinds, start = [], [], 0
    for fields in chunks:
        offsets, widths = [file.tell()], tuple(field.shape[1] for field in fields)
        for field in fields:
            file.write(np.ascontiguousarray(field).data)
            file.write(bytes(-file.tell() % 8))
            offsets.append(file.tell())
        kinds = [(field.dtype.name, len(field)) for field in fields]
        written.append(_Chunk(start, start + widths[0], tuple(offsets), widths))
        start += widths[0]
    index = msgspec.msgpack.encode(_Index(tuple(kinds), tuple(written), note))
    file.write(index + len(index).to_bytes(_TRAILER, "little"))


class Spill:
    """Maps only the latest chunks, since pages that stay mapped count as the process's memory."""

    def __init__(self, path: Path) -> None:
        self._file = path.open("rb", buffering=0)
        end = self._file.seek(-_TRAILER, os.SEEK_END)
        length = int.from_bytes(self._file.read(_TRAILER), "little")
        index = msgspec.msgpack.decode(os.pread(self._file.fileno(), length, end - length), type=_Index)
        self._fields, self._chunks, self.note = index.fields, index.chunks, index.note
        self._stops = [chunk.stop for chunk in index.chunks]
        self._mapped = lru_cache(maxsize=2)(self._map)

    def close(self) -> None:
        self._mapped.cache_clear()
        self._file.close()

    def pieces(self, start: int, stop: int) -> Iterator[tuple[slice, "Piece"]]:
        """The chunks that a range crosses, each with its place in the range."""
        for chunk in self._chunks[bisect_right(self._stops, start) :]:
            low, high = max(start, chunk.start), min(stop, chunk.stop)
            if low >= stop:
                return
            if low < high:
                piece = Piece(self._mapped(chunk), low - chunk.start, high - chunk.start)
                yield slice(low - start, high - start), piece

    def _map(self, chunk: _Chunk) -> Fields:
        first = chunk.offsets[0] - chunk.offsets[0] % mmap.ALLOCATIONGRANULARITY
        data = mmap.mmap(
            self._file.fileno(), chunk.offsets[-1] - first, access=mmap.ACCESS_READ, offset=first
        )
        return [
            np.frombuffer(data, dtype, count * width, offset - first).reshape(count, width)
            for (dtype, count), offset, width in zip(self._fields, chunk.offsets, chunk.widths, strict=False)
        ]


class Piece:
    def __init__(self, arrays: Fields, start: int, stop: int) -> None:
        self._arrays, self._start, self._stop = arrays, start, stop

    def values(self, field: int, wanted: slice | list[int] = slice(None)) -> NDArray[Any]:
        return self._arrays[field][wanted, self._start : self._stop]

    def bits(self, field: int, wanted: slice | list[int] = slice(None)) -> NDArray[np.bool_]:
        packed = self._arrays[field][wanted, self._start // 8 : (self._stop + 7) // 8]
        skipped = self._start % 8
        return np.unpackbits(packed, axis=1)[:, skipped : skipped + self._stop - self._start].view(bool)
