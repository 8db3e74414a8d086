"""Writes columns to disk as their pieces arrive."""

import re
from bisect import bisect_left
from collections.abc import Iterable, Iterator, Mapping
from contextlib import suppress
from itertools import islice
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fedeffect.exact.rows import Numbering, look_up
from fedeffect.site.tables.columns import StoredColumn, widen
from fedeffect.site.tables.scratch import Scratch
from fedeffect.study.dates import as_numbers, kind_of
from fedeffect.study.keys import text_hashes
from fedeffect.study.table import Kind, to_precision

MAX_LEVELS = 32_767  # codes are 16-bit
MAX_CHARACTERS, LONGEST_TEXT = 4_000_000, 10_000
"""Of a column's different text values in all, and of any one. Both are judgements, to bound memory."""
_LONGEST_IDENTIFIER = 128  # as SHA-512 is in hexadecimal
_POINT_ZERO = re.compile(r"-?(0|[1-9]\d*)\.0")
MOST_LISTED, LEAST_LISTED_ROWS = 4096, 50_000
"""A column with at most this many distinct numbers, in at least this many rows, is dictionary-encoded: each
row holds its number's index, or "place", in a list. journal/listed-columns.md gives both."""

# The sizes below are judgements.
_BLOCK_ROWS = 1 << 18
_ROOM = 2 * MOST_LISTED  # numbers are told apart by their bits, and NaN has many bit patterns
_LOOK_FIRST = 64  # values that are tried before the whole piece is tested for fitting in bytes
_HELD_BYTES = 1 << 15  # of a flag, in memory: a file for each of 1,000 flags costs more than decoding them


class ColumnWriter:
    """Starts at a bit a row, and rewrites what it has whenever a value needs a wider type."""

    def __init__(self, scratch: Scratch, file: str) -> None:
        self._scratch, self._file = scratch, file
        self._dtype: np.dtype[Any] = np.dtype(bool)
        self._rows = 0
        self._held, self._spilled = np.zeros(0, np.uint8), 0  # a flag's last bytes, and how many are on disk
        self._kind: Kind = "blank"
        self._codes: dict[str, int] = {}
        self._characters = 0
        self._numbering: Numbering | None = None  # while the file holds places
        self._is_varied = False  # it has too many numbers for that
        self.problem: str | None = None
        self.has_infinity = False
        self.fingerprints: StoredColumn | None = None
        """For text with too many values, a hash of each row's, unless it is too long to be an identifier."""

    def add(self, cells: Any) -> None:
        if self.fingerprints:
            self._add_fingerprints(cells)
        if self.problem or not len(cells):
            return
        kind: Kind
        if pa.types.is_string(cells.type) or pa.types.is_dictionary(cells.type):
            kind, stored = "text", self._coded(cells)
        elif pa.types.is_temporal(cells.type):
            exact = as_numbers(cells.to_numpy(zero_copy_only=False))
            kind, stored = kind_of(exact), _single_if_exact(np.asarray(exact))
        else:
            kind, stored = "number", self._numbers(cells)
        if cells.null_count < len(cells) and (stored.dtype.kind in "bf" or stored.max() >= 0):
            if self._kind not in ("blank", kind):
                self.problem = f"holds a {self._kind} in some rows and a {kind} in others"
            self._kind = kind
        self._append(stored)

    @property
    def is_flag(self) -> bool:
        return self._dtype.kind == "b" and self._rows > 0

    def finish(self) -> StoredColumn:
        """Codes and places are renumbered so that they follow the values' order, not the rows'."""
        if not self._rows:
            self._scratch.create(self._file)
        if self._numbering:
            if len(np.unique(self._numbering.values)) <= MOST_LISTED:
                return self._finish_places(self._numbering)
            self._store_as(self._dtype)
        spelt = _without_point_zero([*self._codes])
        levels, dtype = tuple(sorted({*spelt})), np.promote_types(self._dtype, np.int8)
        if levels:
            table = np.full(1 << len(spelt).bit_length(), -1, np.int16)
            table[[*self._codes.values()]] = [bisect_left(levels, level) for level in spelt]
            self._rewrite(look_up(table, codes.astype(np.int16)).astype(dtype) for codes in self._stored())
        if self._dtype != np.int8 or self._rows < LEAST_LISTED_ROWS:
            return StoredColumn(self._file, dtype.name, self._kind, levels)
        counts = np.sum([*map(_byte_counts, self._stored())], 0, np.int64)
        return StoredColumn(self._file, dtype.name, self._kind, levels, counts=counts.tobytes())

    def _finish_places(self, numbering: Numbering) -> StoredColumn:
        values, ranks = np.unique(numbering.values, return_inverse=True)
        values[np.isnan(values)] = np.nan
        dtype, counts = (
            np.dtype(np.uint8 if len(values) <= 256 else np.int16),
            np.zeros(len(values), np.int64),
        )
        np.add.at(counts, ranks, numbering.counts)
        table = np.pad(ranks, (0, _ROOM - len(ranks))).astype(np.int16)
        self._rewrite(look_up(table, places).astype(dtype, copy=False) for places in self._stored())
        return StoredColumn(
            self._file, dtype.name, self._kind, values=values.tobytes(), counts=counts.tobytes()
        )

    def blocks(self) -> Iterator[NDArray[Any]]:
        """All that has been written."""
        for block in self._stored():
            yield self._numbering.values.take(block) if self._numbering else block

    def _stored(self) -> Iterator[NDArray[Any]]:
        dtype = "int16" if self._numbering else self._dtype.name
        for start in range(0, self._rows, _BLOCK_ROWS):
            stop = min(start + _BLOCK_ROWS, self._rows)
            if self.is_flag:
                yield np.unpackbits(self._packed(start // 8, -(-stop // 8)), count=stop - start).view(bool)
            else:
                yield self._scratch.load(StoredColumn(self._file, dtype), start, stop)

    def _append(self, stored: NDArray[Any]) -> None:
        dtype = self._dtype if np.can_cast(stored.dtype, self._dtype) else stored.dtype
        if dtype.kind == "f" and not self._is_varied and self._rows + len(stored) >= LEAST_LISTED_ROWS:
            with suppress(OverflowError):
                self._append_places(stored, dtype)
                return
            self._is_varied = True
        if dtype != self._dtype or self._numbering:
            self._store_as(dtype)
        if self._dtype.kind == "b":
            self._append_bits(stored)
        else:
            self._scratch.append(self._file, widen(stored, self._dtype))
        self._rows += len(stored)

    def _append_bits(self, bits: NDArray[np.bool_]) -> None:
        held = self._held
        if odd := self._rows % 8:
            held, bits = held[:-1], np.concatenate([np.unpackbits(held[-1:], count=odd).view(bool), bits])
        self._held = held = np.concatenate([held, np.packbits(bits)])
        if len(held) > _HELD_BYTES:
            if not self._spilled:
                self._scratch.create(self._file)
            self._scratch.append(self._file, held[:-1])
            self._held, self._spilled = held[-1:].copy(), self._spilled + len(held) - 1

    def _packed(self, start: int, stop: int) -> NDArray[np.uint8]:
        held = self._held[max(start - self._spilled, 0) : max(stop - self._spilled, 0)]
        if start >= self._spilled:
            return held
        spilled = self._scratch.load(StoredColumn(self._file, "uint8"), start, min(stop, self._spilled))
        return np.append(spilled, held)

    def _store_as(self, dtype: np.dtype[Any]) -> None:
        self._rewrite(widen(block, dtype) for block in self.blocks())
        self._dtype, self._numbering = dtype, None

    def _append_places(self, numbers: NDArray[Any], dtype: np.dtype[Any]) -> None:
        """Raises OverflowError if there are too many values, with the file still as `blocks` reads it."""
        numbering = self._numbering or Numbering(_ROOM)

        def places(block: NDArray[Any]) -> NDArray[np.int16]:
            return numbering.places(widen(block, np.dtype(np.float64)))

        if not self._numbering:
            self._rewrite(map(places, self.blocks()))
        self._numbering, self._dtype = numbering, dtype
        self._scratch.append(self._file, places(numbers))
        self._rows += len(numbers)

    def _numbers(self, cells: Any) -> NDArray[Any]:
        if pa.types.is_decimal(cells.type):
            cells = cells.cast(pa.string()).cast(pa.float64())
        elif pa.types.is_boolean(cells.type) or pa.types.is_null(cells.type):
            cells = cells.cast(pa.int8())
        if cells.null_count:  # Arrow would fill them in more slowly, and make doubles of small integers
            is_single = cells.type.bit_width <= (32 if pa.types.is_floating(cells.type) else 16)
            cells = cells.cast(pa.float32() if is_single else pa.float64(), safe=False).fill_null(np.nan)
        given = cells.to_numpy(zero_copy_only=False)
        if given.dtype.kind in "iu" and given.min() >= 0 and given.max() <= 127:
            return _narrowest(given.astype(np.int8, copy=False))
        numbers = to_precision(given)
        if numbers.dtype == np.float64:
            self.has_infinity |= bool(np.isinf(given).any())
            if not (np.abs(numbers) >= 2**24).any():
                numbers = numbers.astype(np.float32)
        if _as_bytes(numbers[:_LOOK_FIRST]) is None or (small := _as_bytes(numbers)) is None:
            return numbers
        return _narrowest(small)

    def _coded(self, cells: Any) -> NDArray[Any]:
        """Text as integer codes. The caller must have made null any dictionary value that no row has."""
        cells, known = cells.dictionary_encode(), len(self._codes)
        codes = [
            -1 if level is None else self._codes.setdefault(level, len(self._codes))
            for level in cells.dictionary.to_pylist()
        ]
        lengths = [*map(len, islice(reversed(self._codes), len(self._codes) - known))]
        self._characters += sum(lengths)
        is_long = self._characters > MAX_CHARACTERS or max(lengths, default=0) > LONGEST_TEXT
        if is_long or len(self._codes) > MAX_LEVELS:
            self.problem = f"has more than {MAX_LEVELS:,} different text values, or long ones such as notes"
            self._begin_fingerprints(cells)
            self._codes.clear()
        table = np.array(codes, np.int64).astype(np.int8 if len(self._codes) <= 127 else np.int16)
        return pa.array(table).take(cells.indices).fill_null(-1).to_numpy()

    def _begin_fingerprints(self, cells: Any) -> None:
        if self._kind in ("text", "blank") and max(map(len, self._codes)) <= _LONGEST_IDENTIFIER:
            self.fingerprints = StoredColumn(f"{self._file}-fingerprints", "float64")
            self._scratch.create(self.fingerprints.file)
            known = _fingerprints(pa.array([*self._codes, None], pa.string()))
            for codes in self._stored():
                self._scratch.append(self.fingerprints.file, known[codes])
            self._add_fingerprints(cells)

    def _add_fingerprints(self, cells: Any) -> None:
        assert self.fingerprints
        coded = cells if pa.types.is_dictionary(cells.type) else cells.cast(pa.string()).dictionary_encode()
        if (pc.max(pc.utf8_length(coded.dictionary)).as_py() or 0) > _LONGEST_IDENTIFIER:
            self.fingerprints = None
            return
        hashes = np.append(_fingerprints(coded.dictionary), np.nan)
        self._scratch.append(
            self.fingerprints.file, hashes[coded.indices.cast(pa.int64()).fill_null(-1).to_numpy()]
        )

    def _rewrite(self, blocks: Iterable[NDArray[Any]]) -> None:
        self._scratch.create(new := f"{self._file}.new" if self._rows else self._file)
        for block in blocks:
            self._scratch.append(new, block)
        if self._rows:
            self._scratch.rename(new, self._file)


def bundle_flags(scratch: Scratch, file: str, flags: Mapping[str, ColumnWriter]) -> dict[str, StoredColumn]:
    """Up to eight flags in one byte a row, so that sorting moves them all at the price of one."""
    scratch.create(file)
    for blocks in zip(*(writer.blocks() for writer in flags.values()), strict=True):
        bundle = np.zeros(len(blocks[0]), np.uint8)
        for block in reversed(blocks):
            bundle += bundle
            bundle += block.view(np.uint8)
        scratch.append(file, bundle)
    return {name: StoredColumn(file, "uint8", bit=bit) for bit, name in enumerate(flags)}


def _fingerprints(texts: Any) -> NDArray[np.float64]:
    hashes = (text_hashes(texts.fill_null("")) >> np.uint64(11)).astype(np.float64)
    return np.where(texts.is_null().to_numpy(zero_copy_only=False), np.nan, hashes)


def _byte_counts(block: NDArray[np.int8]) -> NDArray[np.int64]:
    """The count of each byte value. Counting pairs of bytes takes half as long."""
    even = len(block) - len(block) % 2
    twos = np.bincount(block[:even].view(np.uint16), minlength=1 << 16).reshape(256, 256)
    return twos.sum(0) + twos.sum(1) + np.bincount(block[even:].view(np.uint8), minlength=256)


def _single_if_exact(numbers: NDArray[np.float64]) -> NDArray[Any]:
    single = numbers.astype(np.float32)
    return single if np.array_equal(single, numbers, equal_nan=True) else numbers


def _as_bytes(numbers: NDArray[Any]) -> NDArray[np.int8] | None:
    """The numbers as bytes, with -1 for a blank. None unless each is blank or a whole number up to 127."""
    blank = np.isnan(numbers)
    with np.errstate(invalid="ignore"):
        small = numbers.astype(np.int8)
    if not (blank | ((small == numbers) & (small >= 0))).all():
        return None
    return small | -blank.view(np.int8)


def _narrowest(small: NDArray[np.int8]) -> NDArray[Any]:
    return small.view(bool) if small.view(np.uint8).max() <= 1 else small


def _without_point_zero(levels: list[str]) -> list[str]:
    """pandas writes whole numbers with .0 beside a blank: throughout, or in the chunks that have one.

    Where any other decimal occurs, 428.0 is a code of its own.
    """
    whole = [level.removesuffix(".0") if _POINT_ZERO.fullmatch(level) else level for level in levels]
    has_twins = len({*whole}) < len(levels) and not any("." in level for level in whole)
    return whole if has_twins or all(map(_POINT_ZERO.fullmatch, levels)) else levels
