"""Whole numbers of up to 32 bits each, end to end, with the lowest bit first."""

import numpy as np
from numpy.typing import NDArray

Widths = NDArray[np.uint8]


class Packing:
    """Each number is taken modulo two to the power of its width, which is from 1 to 32."""

    def __init__(self, widths: Widths) -> None:
        ends = np.cumsum(widths, dtype=np.int64)
        self.words = -(-int(ends[-1:].sum()) // 32)
        self._unused = 32 - widths
        starts = ends - widths
        self._is_whole = not self._unused.any()
        self._word, self._bit = (starts >> 5).astype(np.int32), (starts & 31).astype(np.uint8)

    def unpacked(self, words: NDArray[np.int32]) -> NDArray[np.int32]:
        """Only the bits within each number's width are its own. `signed` clears the others."""
        if self._is_whole:
            return words
        padded = np.append(words, np.int32(0))
        pairs: NDArray[np.uint64] = np.ndarray(self.words, np.uint64, padded, strides=(4,))
        return (pairs.copy().take(self._word) >> self._bit).astype(np.int32)

    def signed(self, numbers: NDArray[np.int32]) -> NDArray[np.int32]:
        """Each number's remainder that is nearest to zero."""
        return numbers << self._unused >> self._unused
