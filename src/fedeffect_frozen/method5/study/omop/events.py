"""What a compiled cohort holds beyond a `Table`'s columns: each outcome's events, and patients' history."""

from typing import Literal, NamedTuple, get_args

import numpy as np
from numpy.typing import NDArray

Domain = Literal["condition", "drug", "procedure", "measurement", "observation", "device", "visit"]
DOMAINS: tuple[Domain, ...] = get_args(Domain)
HISTORY_DOMAINS = DOMAINS[:4]


class Cells(NamedTuple):
    """Sparse columns as a request fixes them. A concept's cell is the first `bits` bits of its hash.

    Column `place * windows + window` flags any concept of the cell at that place of `listed`, in that window.
    """

    bits: int
    listed: NDArray[np.int64]  # in rising order
