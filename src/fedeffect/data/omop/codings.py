"""Numbers the different pairs of a concept and a source concept in a table, in the order that they come."""

import threading
from itertools import repeat

import numpy as np

from fedeffect.data.omop.arrays import Places, Whole
from fedeffect.exact import native


class Codings:
    """Safe for several threads."""

    def __init__(self) -> None:
        self._lock = threading.Lock()
        self._numbers: dict[tuple[int, int], int] = {}  # without the kernels
        self._pairs = np.zeros((0, 2), np.int64)
        self._slots = np.zeros(1, np.int32)
        self._count = np.zeros(1, np.int64)

    def pairs(self) -> Whole:
        """The concepts, and the source concepts."""
        return np.array([*self._numbers] or self._pairs[: self._count[0]], np.int64).reshape(-1, 2).T.copy()

    def codes(self, concepts: Whole, sources: Whole | None) -> Places:
        with self._lock:
            if native.kernels:
                return self._numbered(concepts, concepts[:0] if sources is None else sources)
            pairs = zip(concepts.tolist(), repeat(0) if sources is None else sources.tolist(), strict=False)
            return np.array([self._numbers.setdefault(pair, len(self._numbers)) for pair in pairs], np.int32)

    def _numbered(self, concepts: Whole, sources: Whole) -> Places:
        assert native.kernels
        codes, at = np.empty(len(concepts), np.int32), 0
        while at < len(codes):
            if self._count[0] == len(self._pairs):
                known, room = self.pairs(), 2 * len(self._pairs) or 1024
                self._pairs, self._slots = np.empty((room, 2), np.int64), np.zeros(4 * room, np.int32)
                self._count[0] = 0
                self._numbered(*known)
            given = native.dense(concepts[at:], sources[at:])
            at += native.kernels.number_pairs(*given, self._count, self._slots, self._pairs, codes[at:])
        return codes
