"""A fixed-size stand-in for a set of patients, from which the distance between two sets can be bounded.

Each patient falls in one of `BUCKETS` buckets, and each row has a pseudo-random weight, both decided by the
row's key alone. A set's sketch is its total weight in each bucket. Two sets that differ in d patients then
differ in at most d buckets, whatever their size, and whether or not they come from the same extract. Every
error is on the safe side: a collision makes two sets look closer, never further apart.
"""

import hashlib
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact.random import Keys, hash64, mix

BUCKETS = 512
"""Sets exactly 11 patients apart look closer one time in eight; sets 13 apart, under one time in 500."""

_SALT = hash64("sketch")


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


@dataclass(frozen=True)
class Rows:
    """The bucket, weight and share of a patient of each row in a block that holds whole patients."""

    bucket: NDArray[np.intp]
    weight: NDArray[np.uint64]
    share: NDArray[np.float64]

    @classmethod
    def of(cls, keys: Keys) -> "Rows":
        starts = np.flatnonzero(np.r_[True, keys[1:] != keys[:-1]])
        lengths = np.diff(starts, append=len(keys))
        visit = (np.arange(len(keys)) - np.repeat(starts, lengths)).astype(np.uint64)
        bucket = (keys % np.uint64(BUCKETS)).astype(np.intp)
        return cls(bucket, mix(keys + visit, _SALT), np.repeat(1 / lengths, lengths))

    def __getitem__(self, rows: NDArray[np.intp]) -> "Rows":
        return Rows(self.bucket[rows], self.weight[rows], self.share[rows])

    def by_arm(self, treated: NDArray[np.bool_], values: NDArray[np.float64] | None = None) -> "Arms":
        """With `values`, a row's weight depends on its value too, so a changed value is a changed patient."""
        weight = self.weight if values is None else mix(self.weight ^ mix(values.view(np.uint64)))
        centred_and_odd = (weight.view(np.int64) >> 40) | 1
        totals = np.zeros(2 * BUCKETS, np.int64)
        arm = treated.astype(np.intp)
        np.add.at(totals, arm * BUCKETS + self.bucket, centred_and_odd)
        size, rows = float(self.share @ treated), int(np.count_nonzero(treated))
        return Arms(
            Sketch(totals[:BUCKETS], float(self.share.sum()) - size, len(arm) - rows),
            Sketch(totals[BUCKETS:], size, rows),
        )
