"""Shows a SAS data set to its reader without the pages that a batch of rows does not need.

The library reaches a row by reading every page before it, which for each batch in turn takes quadratic time.
Only a page that plainly holds nothing but live rows is ever left out. The library reads all others itself.
"""

import io
import os
import struct
from typing import Any, BinaryIO

import numpy as np
from numpy.typing import NDArray

_SHIFTED = 0x33  # a header byte that marks 64-bit words, or four bytes of padding
_SUBHEADERS, _PLAIN_ROWS = 0x0000, 0x0100  # types of page
_CUT_OFF, _COMPRESSED_ROW = 1, 4  # types of subheader
_UNKNOWN = -1


class SasPages:
    def __init__(self, file: BinaryIO, rows: int) -> None:
        """Indexes a file whose header the library has accepted. `rows` is the library's count."""
        self._file, lead = file.fileno(), file.read(256)
        self._order, self._word = "<" if lead[37] else ">", "Q" if lead[32] == _SHIFTED else "I"
        at, sizes = 196 + 4 * (lead[35] == _SHIFTED), struct.Struct(f"{self._order}II{self._word}")
        self._start, self.size, count = sizes.unpack_from(lead, at)
        self._header, self._count_at = os.pread(self._file, self._start, 0), at + 8
        if self._start + count * self.size > os.fstat(self._file).st_size:
            raise EOFError
        self._rows = np.array([self._rows_in(self.read(page)) for page in range(count)], np.int64)
        self._uncounted = rows - int(self._rows.clip(0).sum())
        if self._uncounted < 0:
            self._rows[:] = _UNKNOWN

    def read(self, page: int) -> bytes:
        return os.pread(self._file, self.size, self._start + page * self.size)

    def around(self, start: int, stop: int) -> tuple[io.RawIOBase, int]:
        """A smaller file that holds the rows from `start` to `stop`, and the position of the first in it."""
        is_counted, ends = self._rows != _UNKNOWN, self._rows.clip(0).cumsum()
        before = is_counted & (ends + self._uncounted <= start)
        kept = np.flatnonzero(~before & ~(is_counted & (ends - self._rows >= stop)))
        header = bytearray(self._header)
        struct.pack_into(self._order + self._word, header, self._count_at, len(kept))
        return _Excerpt(bytes(header), self, kept), start - int(self._rows[before].sum())

    def _rows_in(self, page: bytes) -> int:
        word = struct.calcsize(self._word)
        kind, blocks, subheaders = struct.unpack_from(f"{self._order}HHH", page, 4 * word)
        if kind == _PLAIN_ROWS and not subheaders:
            return int(blocks)
        kinds = page[6 * word + 8 :: 3 * word][:subheaders]
        rows = kinds.count(_COMPRESSED_ROW)
        is_plain = kind == _SUBHEADERS and rows and rows + kinds.count(_CUT_OFF) == subheaders
        return rows if is_plain else _UNKNOWN


class _Excerpt(io.RawIOBase):
    def __init__(self, header: bytes, pages: SasPages, kept: NDArray[np.intp]) -> None:
        self._header, self._pages, self._kept, self._at = header, pages, kept, 0
        self._size = len(header) + len(kept) * pages.size

    def seek(self, offset: int, whence: int = os.SEEK_SET) -> int:
        self._at = offset + (0, self._at, self._size)[whence]
        return self._at

    def readinto(self, buffer: Any) -> int:
        start, stop = self._at, min(self._at + len(buffer), self._size)
        while self._at < stop:
            page, within = divmod(self._at - len(self._header), self._pages.size)
            piece = self._header[self._at :] if page < 0 else self._pages.read(self._kept[page])[within:]
            if not (piece := piece[: stop - self._at]):
                break
            buffer[self._at - start : self._at - start + len(piece)] = piece
            self._at += len(piece)
        return self._at - start
