"""The columns of the sparse model, and the noise that hides a patient in a sum over each.

The history's flags come first. A flag for each band of each dense covariate follows, and for each band of
the patient's number of flags, to allow for what is not a line in them. Each site fits those lines itself.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from ....exact.maths import Floats, log
from ....exact.sparse import Whole
from ....study.omop.events import Cells


@dataclass(frozen=True, eq=False)
class Histories:
    """The flags that a request lists. Column `place * windows + window` is that of `Cells`."""

    bits: int
    listed: NDArray[np.int32]
    windows: int

    @property
    def cells(self) -> Cells:
        return Cells(self.bits, self.listed.astype(np.int64))

    @property
    def width(self) -> int:
        return len(self.listed) * self.windows


def breadth(lengths: Whole) -> Floats:
    """The logarithm of how many flags each row has, which measures use of care."""
    return log(1.0 + lengths)


def graded_noise(shares: Floats, usual_distance: float) -> Floats:
    """In patients, for columns that these shares of them have.

    Each column's noise is the same multiple of its sampling error. All of a usual patient's flags together
    then move the sums by `usual_distance` standard deviations of the noise.
    """
    return np.maximum(np.sqrt(len(shares) * shares) / usual_distance, 1.0)
