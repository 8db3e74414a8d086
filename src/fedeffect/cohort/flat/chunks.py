"""An encoded cohort's chunks, by row range. The first are read from disk, and the rest made on demand.

Models read the leading rows in every round. Later rows are read once, so to store them would only add work.
"""

from bisect import bisect_right
from collections.abc import Callable, Iterator, Sequence
from functools import cache, lru_cache, partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.flat.packing import KEPT, ROWS, SPAN
from fedeffect.cohort.flat.spill import Fields, Spill
from fedeffect.exact.rows import unpack


class Chunks:
    """Caches the latest few chunks. Of a stored one, it reads only the fields that are asked for."""

    def __init__(self, stops: Sequence[int], stored: Spill, make: Callable[[int], Fields], held: int) -> None:
        """`stops` has the cohort row at which each chunk ends, and `make` gives a chunk by its number."""

        def fields(number: int) -> Callable[[int], NDArray[Any]]:
            return (
                cache(partial(_read, stored, number)) if number < stored.chunks else make(number).__getitem__
            )

        self.stops, self._held = stops, lru_cache(maxsize=held)(fields)

    def close(self) -> None:
        self._held.cache_clear()

    def pieces(self, start: int, stop: int) -> Iterator[tuple[slice, "Piece"]]:
        """The chunks that a range crosses, each with its place in the range."""
        for number in range(bisect_right(self.stops, start), len(self.stops)):
            first = self.stops[number - 1] if number else 0
            low, high = max(start, first), min(stop, self.stops[number])
            if low >= stop:
                return
            if low < high:
                yield slice(low - start, high - start), Piece(self._held(number), low - first, high - first)


class Piece:
    """A range of one chunk's rows. `whole` gives a field for all of the chunk."""

    def __init__(self, field: Callable[[int], NDArray[Any]], start: int, stop: int) -> None:
        self.whole, self.start, self.stop = field, start, stop

    def values(self, field: int) -> NDArray[Any]:
        return self.whole(field)[:, self.start : self.stop]

    def bits(self, field: int) -> NDArray[np.bool_]:
        return unpack(self.whole(field), self.start, self.stop)


def _read(stored: Spill, number: int, field: int) -> NDArray[Any]:
    if field != ROWS:
        return stored.field(number, field)
    start, stop = stored.field(number, SPAN)[0].tolist()
    return np.flatnonzero(unpack(stored.field(number, KEPT)[0], 0, stop - start))[None] + start
