"""Numbers different values in the order that they come, or pairs, as of a concept and a source concept."""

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
        self._known = self._slots, self._pairs  # which are looked up with no lock

    def pairs(self) -> Whole:
        """The concepts, and the source concepts."""
        return np.array([*self._numbers] or self._pairs[: self._count[0]], np.int64).reshape(-1, 2).T.copy()

    def codes(self, concepts: Whole | Places, sources: Whole | Places | None = None) -> Places:
        if not native.kernels:
            pairs = zip(concepts.tolist(), repeat(0) if sources is None else sources.tolist(), strict=False)
            with self._lock:
                return np.array(
                    [self._numbers.setdefault(pair, len(self._numbers)) for pair in pairs], np.int32
                )
        codes, (slots, known) = np.empty(len(concepts), np.int32), self._known
        new: slice | Whole = slice(None)
        if len(known) and len(codes):
            given = (
                each.view(np.uint8)
                for each in native.dense(concepts, concepts[:0] if sources is None else sources)
            )
            if not native.kernels.find_pairs(*given, slots, known, codes):
                return codes
            new = np.flatnonzero(codes < 0)
        firsts = concepts[new].astype(np.int64)
        with self._lock:
            codes[new] = self._numbered(
                firsts, 0 * firsts if sources is None else sources[new].astype(np.int64)
            )
            self._known = self._slots, self._pairs[: self._count[0]]
        return codes

    def _numbered(self, concepts: Whole, sources: Whole) -> Places:
        assert native.kernels
        codes, at = np.empty(len(concepts), np.int32), 0
        while at < len(codes):
            if self._count[0] == len(self._pairs):
                known, room = self.pairs(), 2 * len(self._pairs) or 1024
                self._pairs, self._slots = np.empty((room, 2), np.int64), np.zeros(4 * room, np.int32)
                self._count[0] = 0
                self._numbered(*known)
            given = concepts[at:], sources[at:]
            at += native.kernels.number_pairs(*given, self._count, self._slots, self._pairs, codes[at:])
        return codes
