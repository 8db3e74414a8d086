"""Look-ups, packed bits and dictionary encoding, for which NumPy's general routines are slow."""

import numpy as np
from numpy.typing import NDArray

Shorts = NDArray[np.int16]
Words = NDArray[np.uint64]


def look_up(table: Shorts, codes: Shorts, out: Shorts | None = None) -> Shorts:
    """The table's entry at each code, modulo its length, which must be a power of two up to 2^16."""
    found = np.empty(len(codes), np.int16) if out is None else out
    return table.take(codes.astype(np.uint16) & np.uint16(len(table) - 1), out=found, mode="clip")


def unpack(words: Words, start: int, stop: int) -> NDArray[np.bool_]:
    bits = np.unpackbits(words.view(np.uint8)[..., start // 8 : -(-stop // 8)], axis=-1, bitorder="little")
    return bits[..., start % 8 : start % 8 + stop - start].view(bool)
