"""Files whose every block is compared with its checksum each time that it is read.

A failing disk can hand back wrong bytes with no error, at any time after a file was written or verified.
"""

import errno
import os
import secrets
from collections.abc import Iterable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass
from functools import partial
from pathlib import Path
from typing import Any, BinaryIO

import numpy as np
from numpy.typing import NDArray
from xxhash import xxh3_64_digest, xxh3_64_intdigest

from fedeffect.support.disk import UNREADABLE

BLOCK_BYTES = 1 << 15
"""Smaller blocks cost more in calls, and larger ones in bytes read for nothing: journal/damaged-sites.md."""

UNFINISHED = "unfinished-"
"""Begins the name of a file that is being written, or that a crash left behind."""

_SUM_BYTES = _SIZE_BYTES = 8
_PIECE_BYTES = 16 * BLOCK_BYTES
_LOST = (errno.ENOENT, *UNREADABLE)

Bytes = NDArray[np.uint8]


class Damaged(OSError):
    """A file is missing, unreadable, or not what was written."""

    def __init__(self, path: Path) -> None:
        super().__init__(f"{path} is damaged")
        self.path = path


@dataclass(frozen=True)
class Checksums:
    """The checksums of a file's first `size` bytes, one for each block."""

    size: int
    blocks: bytes

    @classmethod
    def of(cls, path: Path) -> "Checksums":
        """Computes them from a file that does not carry its own."""
        with opened(path) as file:
            return cls.of_pieces(iter(partial(os.read, file, _PIECE_BYTES), b""))

    @classmethod
    def of_pieces(cls, pieces: Iterable[bytes | memoryview]) -> "Checksums":
        size, sums, rest = 0, [], b""
        for piece in (memoryview(each) for each in pieces):
            size, lead = size + len(piece), -len(rest) % BLOCK_BYTES
            rest += piece[:lead]
            if len(piece) >= lead:
                whole = len(piece) - (len(piece) - lead) % BLOCK_BYTES
                sums += [_sums(memoryview(rest)), _sums(piece[lead:whole])]
                rest = bytes(piece[whole:])
        return cls(size, b"".join([*sums, _sums(memoryview(rest))]))

    @classmethod
    def stored_in(cls, path: Path) -> "Checksums":
        """Reads those that `write` put at the end of a file."""
        with opened(path) as file:
            end = os.fstat(file).st_size - _SUM_BYTES - _SIZE_BYTES
            footer = os.pread(file, _SIZE_BYTES + _SUM_BYTES, max(end, 0))
            size = int.from_bytes(footer[:_SIZE_BYTES], "little")
            length = -(-size // BLOCK_BYTES) * _SUM_BYTES
            if size + length == end:
                found = cls(size, os.pread(file, length, size))
                if found._footer(path) == footer:
                    return found
        raise Damaged(path)

    def read(self, path: Path, offset: int, length: int, into: Bytes | None = None, base: int = 0) -> Bytes:
        """Reads and verifies a range of the file. Whole blocks go `into` an array with no copy.

        If the checksums cover only a stretch of the file, `base` is where that begins.
        """
        if length <= 0:
            return np.empty(0, np.uint8)
        first, last = offset // BLOCK_BYTES, -(-(offset + length) // BLOCK_BYTES)
        start = first * BLOCK_BYTES
        if offset + length > self.size:
            raise ValueError(f"{path} has only {self.size} bytes")
        size = min(last * BLOCK_BYTES, self.size) - start
        blocks = into if into is not None and size == length else np.empty(size, np.uint8)
        with opened(path) as file:
            is_whole = os.preadv(file, [blocks.data], base + start) == len(blocks)
        if not is_whole or _sums(blocks.data) != self.blocks[first * _SUM_BYTES : last * _SUM_BYTES]:
            raise Damaged(path)
        wanted = blocks[offset - start : offset - start + length]
        if into is not None and into is not blocks:
            into[:] = wanted
        return wanted

    def pieces(self, path: Path, offset: int = 0) -> Iterator[Bytes]:
        """Reads on to the end."""
        for start in range(offset, self.size, _PIECE_BYTES):
            yield self.read(path, start, min(_PIECE_BYTES, self.size - start))

    def _footer(self, path: Path) -> bytes:
        """The size, and a hash that covers the file's name, so that no file can pass for another."""
        seal = xxh3_64_digest(self.blocks, xxh3_64_intdigest(path.name.encode(), self.size))
        return self.size.to_bytes(_SIZE_BYTES, "little") + seal


@dataclass(frozen=True)
class FixedWidthFile:
    """A file with the same number of bytes for each row."""

    path: Path
    sums: Checksums
    rows: int

    @classmethod
    def at(cls, path: Path, rows: int) -> "FixedWidthFile":
        return cls(path, Checksums.stored_in(path), rows)

    @property
    def width(self) -> int:
        return self.sums.size // self.rows

    def read(self, start: int, stop: int, into: Bytes | None = None) -> Bytes:
        width = self.width
        return self.sums.read(self.path, start * width, (stop - start) * width, into)


def write(path: Path, pieces: Iterable[NDArray[Any] | bytes]) -> None:
    """Writes a file that carries its own checksums. It takes its name only when whole, and is not synced."""
    unfinished = path.with_name(f"{UNFINISHED}{secrets.token_hex(8)}")
    try:
        with unfinished.open("xb") as file:
            sums = copy(pieces, file)
            file.write(sums.blocks + sums._footer(path))
        unfinished.replace(path)
    except BaseException:
        unfinished.unlink(missing_ok=True)
        raise


def copy(pieces: Iterable[NDArray[Any] | bytes], file: BinaryIO) -> Checksums:
    def written() -> Iterator[bytes | memoryview]:
        for piece in pieces:
            flat = piece if isinstance(piece, bytes) else piece.ravel().view(np.uint8).data
            file.write(flat)
            yield flat

    return Checksums.of_pieces(written())


def read(path: Path, offset: int = 0, length: int | None = None) -> Bytes:
    """Reads from a file that `write` made; by default, to its end."""
    sums = Checksums.stored_in(path)
    return sums.read(path, offset, sums.size - offset if length is None else length)


def _sums(data: memoryview) -> bytes:
    return b"".join([xxh3_64_digest(data[at : at + BLOCK_BYTES]) for at in range(0, len(data), BLOCK_BYTES)])


@contextmanager
def opened(path: Path) -> Iterator[int]:
    """For reading. A file that is lost or unreadable is `Damaged`."""
    try:
        file = os.open(path, os.O_RDONLY)
        try:
            yield file
        finally:
            os.close(file)
    except OSError as error:
        if error.errno in _LOST:
            raise Damaged(path) from error
        raise
