"""Many flags of which each row has few."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray


@dataclass(frozen=True)
class SparseFlags:
    """Compressed rows: row i has the flags `columns[starts[i] : starts[i + 1]]`, in rising order."""

    starts: NDArray[np.int64]  # one more than there are rows, from 0
    columns: NDArray[np.int32]
    width: int
