"""Look-ups, packed bits and dictionary encoding, for which NumPy's general routines are slow."""

import numpy as np
from numpy.typing import NDArray

from fedeffect.frozen.exact import native
from fedeffect.frozen.exact.maths import Floats

Shorts = NDArray[np.int16]
Bytes = NDArray[np.uint8]
Words = NDArray[np.uint64]


def look_up(table: Shorts, codes: Shorts, out: Shorts | None = None) -> Shorts:
    """The table's entry at each code, modulo its length, which must be a power of two up to 2^16."""
    found = np.empty(len(codes), np.int16) if out is None else out
    if native.kernels:
        native.kernels.look_up(*native.dense(table, codes), found)
        return found
    return table.take(codes.astype(np.uint16) & np.uint16(len(table) - 1), out=found, mode="clip")


def decode(
    places: Bytes, tables: Shorts, plans: NDArray[np.int64], rows: NDArray[np.int32], out: Shorts
) -> None:
    """Looks up the given rows of several columns, each in a table of its own.

    A plan has five numbers: the byte at which the column starts in `places`; its width, 1 or 2; where its
    table starts; the table's length, a power of two from 256 up; and where its codes start in `out`.
    """
    if native.kernels:
        native.kernels.decode(*native.dense(places, tables, plans, rows), out)
        return
    for start, width, table, length, target in plans.tolist():
        column = places[start : start + width * (int(rows.max(initial=-1)) + 1)].copy().view(f"<u{width}")
        look_up(tables[table : table + length], column.take(rows).astype(np.int16), out[target:][: len(rows)])


def pack(masks: NDArray[np.bool_]) -> Words:
    """Along the last axis, lowest bit first, and with zeros to fill the last word."""
    packed = np.packbits(masks, axis=-1, bitorder="little")
    if masks.shape[-1] % 64 == 0 and masks.size:
        return np.ascontiguousarray(packed).view("<u8")
    words = np.zeros((*masks.shape[:-1], -(-masks.shape[-1] // 64)), "<u8")
    words.view(np.uint8)[..., : packed.shape[-1]] = packed
    return words


def unpack(words: Words, start: int, stop: int) -> NDArray[np.bool_]:
    bits = np.unpackbits(words.view(np.uint8)[..., start // 8 : -(-stop // 8)], axis=-1, bitorder="little")
    return bits[..., start % 8 : start % 8 + stop - start].view(bool)


def spread_bits(words: Words, plans: NDArray[np.int64], count: int, out: Shorts) -> None:
    """Writes runs of `count` bits as codes. A plan has a run's first bit, and where it starts in `out`."""
    if native.kernels:
        native.kernels.spread_bits(
            *native.dense(words.reshape(-1).view(np.uint8), plans), np.array([count]), out
        )
        return
    for start, target in plans.tolist():
        out[target : target + count] = unpack(words.reshape(-1), start, start + count)


def count_bits(words: Words) -> int:
    return int(np.bitwise_count(words).sum(dtype=np.int64))


def take_bits(masks: Words, chosen: Words) -> Words:
    """Of each packed mask, only the bits that are `chosen`."""
    if not native.kernels:
        return pack(unpack(masks, 0, 64 * len(chosen))[:, unpack(chosen, 0, 64 * len(chosen))])
    count = count_bits(chosen)
    taken = np.zeros((len(masks), count // 64 + 2), np.uint64)
    native.kernels.take_bits(*(each.view(np.int64) for each in (*native.dense(masks, chosen), taken)))
    return taken[:, : -(-count // 64)]


def pair_counts(masks: Words) -> NDArray[np.int64]:
    """For each two masks, the bits that are set in both. The upper triangle is left as zeros."""
    counts = np.zeros((len(masks), len(masks)), np.int64)
    if native.kernels:
        native.kernels.pair_counts(native.dense(masks)[0].view(np.int64), counts)
        return counts
    for at, mask in enumerate(masks):
        counts[at, : at + 1] = np.bitwise_count(masks[: at + 1] & mask).sum(axis=1)
    return counts


class Numbering:
    """Gives each distinct value a place, in order of first appearance, and counts its rows."""

    def __init__(self, room: int) -> None:
        """There is room for at most 2^15 values."""
        self._bits, self._counts, self._known = np.zeros(room, np.int64), np.zeros(room, np.int64), 0

    @property
    def values(self) -> Floats:
        return self._bits[: self._known].view(np.float64)

    @property
    def counts(self) -> NDArray[np.int64]:
        return self._counts[: self._known]

    def places(self, values: Floats) -> Shorts:
        """Raises OverflowError when the room runs out, after which it is of no more use."""
        bits, places = native.dense(values)[0].view(np.int64), np.empty(len(values), np.int16)
        if native.kernels:
            known = native.kernels.number_values(
                bits, np.array([self._known]), self._bits, self._counts, places
            )
        else:
            known = self._number(bits, places)
        if known < 0:
            raise OverflowError("too many distinct values")
        self._known = known
        return places

    def _number(self, bits: NDArray[np.int64], places: Shorts) -> int:
        both = np.r_[self._bits[: self._known], bits]
        distinct, first, which = np.unique(both, return_index=True, return_inverse=True)
        if len(distinct) > len(self._bits):
            return -1
        order = np.argsort(first)
        places[:], self._bits[: len(order)] = np.argsort(order)[which[self._known :]], distinct[order]
        self._counts += np.bincount(places, minlength=len(self._counts))
        return len(distinct)
