"""A fixed-size stand-in for a set of patients, from which the distance between two sets can be bounded.

Each patient falls in one of `BUCKETS` buckets, and each row has a pseudo-random weight, both decided by the
row's key alone. A set's sketch is its total weight in each bucket. Two sets that differ in d patients then
differ in at most d buckets, whatever their size, and whether or not they come from the same extract. Every
error is on the safe side: a collision makes two sets look closer, never further apart.
"""

import hashlib
from collections.abc import Sequence
from dataclasses import dataclass
from functools import reduce

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact.random import Keys, hash64, mix
from fedeffect.study.conditions import Mask

BUCKETS = 512
"""Sets exactly 11 patients apart look closer one time in ten; sets 13 apart, almost never."""

_SALT = hash64("sketch")
_SETS_A_PASS = 5


@dataclass(frozen=True, eq=False)
class Sketch:
    """Linear in the set: the sketch of a disjoint union is the sum of the sketches."""

    weights: NDArray[np.int64]
    size: float
    """Patients, where one with r rows counts 1/r for each that is in the set. So sets that differ in d
    patients differ in size by at most d, which lets an index on size find every near one."""
    rows: int

    def __add__(self, other: "Sketch") -> "Sketch":
        return Sketch(self.weights + other.weights, self.size + other.size, self.rows + other.rows)

    def __sub__(self, other: "Sketch") -> "Sketch":
        return Sketch(self.weights - other.weights, self.size - other.size, self.rows - other.rows)

    def with_blanks(self, blanks: "Sketch") -> "Sketch":
        """Blank is a third value of an outcome, so its rows get a weight of their own."""
        return self + Sketch(3 * blanks.weights, blanks.size, blanks.rows)

    @property
    def patients(self) -> int:
        """At least this many different patients; exact where each has one row."""
        return max(int(self.size + 1e-6), int(np.count_nonzero(self.weights)))

    @property
    def name(self) -> bytes:
        """Equal for equal sets, and in practice for no others."""
        return hashlib.sha256(self.weights.astype("<i8").tobytes()).digest()[:16]

    @property
    def marks(self) -> NDArray[np.uint8]:
        """What is kept for good: one byte a bucket."""
        return self.weights.astype(np.uint8)


EMPTY = Sketch(np.zeros(BUCKETS, np.int64), 0.0, 0)


@dataclass(frozen=True, eq=False)
class Arms:
    """A set of a study's patients, split by treatment. Summaries give sums over each of its `parts`."""

    control: Sketch = EMPTY
    treated: Sketch = EMPTY

    def __add__(self, other: "Arms") -> "Arms":
        return Arms(self.control + other.control, self.treated + other.treated)

    def __sub__(self, other: "Arms") -> "Arms":
        return Arms(self.control - other.control, self.treated - other.treated)

    @property
    def both(self) -> Sketch:
        return self.control + self.treated

    @property
    def parts(self) -> tuple[Sketch, Sketch, Sketch]:
        return self.control, self.treated, self.both


class Block:
    """Sketches sets of rows in a block that holds whole patients."""

    def __init__(self, keys: Keys, treated: Mask) -> None:
        self._treated = treated
        self._slot = (keys & np.uint64(BUCKETS - 1)).view(np.int64) + treated * BUCKETS
        self._share = None
        if np.any(repeats := keys[1:] == keys[:-1]):
            starts = np.flatnonzero(np.r_[True, ~repeats])
            lengths = np.diff(starts, append=len(keys))
            keys = keys + (np.arange(len(keys)) - np.repeat(starts, lengths)).astype(np.uint64)
            self._share = np.repeat(1 / lengths, lengths)
        self._weight = (mix(keys, _SALT).view(np.int64) >> 40) | 1  # centred, and never 0

    def sketches(self, members: Sequence[Mask]) -> list[Arms]:
        """Several sets share each pass: rows are totalled by the combination of sets that they are in."""
        found = []
        for first in range(0, len(members), _SETS_A_PASS):
            group = members[first : first + _SETS_A_PASS]
            combination = reduce(np.add, (m.view(np.uint8) * np.uint8(1 << i) for i, m in enumerate(group)))
            totals = np.zeros((1 << len(group), 2 * BUCKETS), np.int64)
            np.add.at(totals.reshape(-1), self._slot + combination * np.int64(2 * BUCKETS), self._weight)
            for i, member in enumerate(group):
                having = np.arange(len(totals)) >> i & 1 == 1
                found.append(self._arms(totals[having].sum(axis=0), member))
        return found

    def sketch_values(self, member: Mask, values: NDArray[np.float64]) -> Arms:
        """A row's weight depends on its value too, so a changed value is a changed patient.

        Blanks and zeros are left out, and a 1 keeps its plain weight, so that flags and numbers compare.
        """
        member = member & (values != 0) & ~np.isnan(values)
        factor = np.where(values == 1, 1, (mix(values.view(np.uint64), _SALT).view(np.int64) >> 44) | 1)
        totals = np.zeros(2 * BUCKETS, np.int64)
        np.add.at(totals, self._slot, self._weight * factor * member)
        return self._arms(totals, member)

    def _arms(self, totals: NDArray[np.int64], member: Mask) -> Arms:
        def sketch(weights: NDArray[np.int64], rows: Mask) -> Sketch:
            count = int(np.count_nonzero(rows))
            return Sketch(weights, count if self._share is None else float(self._share @ rows), count)

        control, treated = member & ~self._treated, member & self._treated
        return Arms(sketch(totals[:BUCKETS], control), sketch(totals[BUCKETS:], treated))
