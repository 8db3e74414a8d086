"""What a compiled cohort holds beyond a `Table`'s columns: each outcome's events, and patients' history."""

from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray


class Cells(NamedTuple):
    """Sparse columns as a request fixes them. A concept's cell is the first `bits` bits of its hash.

    Column `place * windows + window` flags any concept of the cell at that place of `listed`, in that window.
    """

    bits: int
    listed: NDArray[np.int64]  # in rising order
