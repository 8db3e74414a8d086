"""A file of chunks, each with several arrays (its fields), from which one field can be read by itself."""

from collections.abc import Iterable, Iterator, Sequence
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedeffect.support import checked

Fields = Sequence[NDArray[Any]]  # each is (k, rows), or (k, words) if it holds packed bits

_TRAILER = 8  # bytes at the file's end, which give the length of the index before them


class _Chunk(msgspec.Struct, frozen=True, array_like=True):
    offsets: tuple[int, ...]  # where each field starts
    widths: tuple[int, ...]


class _Index(msgspec.Struct, frozen=True):
    fields: tuple[tuple[str, int], ...]
    chunks: tuple[_Chunk, ...]
    note: bytes


def pieces(chunks: Iterable[Fields], note: bytes = b"") -> Iterator[NDArray[Any] | bytes]:
    """What to write."""
    written, kinds, offset = [], [], 0
    for fields in chunks:
        offsets, widths = [], tuple(field.shape[1] for field in fields)
        for field in fields:
            padding = bytes(-field.nbytes % 8)
            yield from (field, padding)
            offsets.append(offset)
            offset += field.nbytes + len(padding)
        kinds = [(field.dtype.name, len(field)) for field in fields]
        written.append(_Chunk(tuple(offsets), widths))
    index = msgspec.msgpack.encode(_Index(tuple(kinds), tuple(written), note))
    yield index + len(index).to_bytes(_TRAILER, "little")


class Spill:
    def __init__(self, path: Path) -> None:
        sums = checked.Checksums.stored_in(path)
        self._read, end = partial(sums.read, path), sums.size - _TRAILER
        length = int.from_bytes(self._read(end, _TRAILER).data, "little")
        self._index = msgspec.msgpack.decode(self._read(end - length, length).data, type=_Index)
        self.chunks, self.note = len(self._index.chunks), self._index.note

    def widths(self, field: int) -> list[int]:
        return [chunk.widths[field] for chunk in self._index.chunks]

    def stretch(self, number: int, field: int, start: int, stop: int) -> NDArray[Any]:
        """A part of the field's first line."""
        dtype = np.dtype(self._index.fields[field][0])
        offset = self._index.chunks[number].offsets[field] + start * dtype.itemsize
        return self._read(offset, (stop - start) * dtype.itemsize).view(dtype)

    def field(self, number: int, field: int) -> NDArray[Any]:
        chunk = self._index.chunks[number]
        (dtype, count), width = self._index.fields[field], chunk.widths[field]
        stored = self._read(chunk.offsets[field], count * width * np.dtype(dtype).itemsize)
        return stored.view(dtype).reshape(count, width)
