"""Numbers the different pairs of a concept and a source concept in a table, in the order that they come."""

import threading

import numpy as np

from fedeffect.data.omop.pages import Places, Whole
from fedeffect.exact import native


class Codings:
    """Safe for several threads."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._numbers: dict[tuple[int, int], int] = {}  # without the kernels
        self._pairs = np.zeros((0, 2), np.int64)
        self._slots = np.zeros(1, np.int32)
        self._count = 0

    def pairs(self) -> Whole:
        """The concepts, and the source concepts."""
        return np.array([*self._numbers] or self._pairs[: self._count], np.int64).reshape(-1, 2).T.copy()

    def codes(self, concepts: Whole, sources: Whole) -> Places:
        with self._lock:
            if not native.kernels:
                pairs, numbers = zip(concepts.tolist(), sources.tolist(), strict=True), self._numbers
                return np.array([numbers.setdefault(pair, len(numbers)) for pair in pairs], np.int32)
            if (most := self._count + len(concepts)) > len(self._pairs):
                known, room = self.pairs(), 1 << most.bit_length()
                self._pairs, self._slots = np.empty((room, 2), np.int64), np.zeros(2 * room, np.int32)
                self._count = 0
                self._add(*known)
            return self._add(concepts, sources)

    def _add(self, concepts: Whole, sources: Whole) -> Places:
        assert native.kernels
        codes = np.empty(len(concepts), np.int32)
        given = native.dense(concepts, sources, np.array([self._count]))
        self._count = native.kernels.number_pairs(*given, self._slots, self._pairs, codes)
        return codes
