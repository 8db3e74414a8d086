"""A Score summary, decoded. `None` stands for a part that the site withheld."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray


@dataclass(frozen=True)
class Excluded:
    """The rows that each of the cohort's criteria excludes. A count that noise could have made is zero."""

    rows: NDArray[np.int64]  # those that fail it, and those with a blank; (criteria, 2)
    noise: float  # the variance of the noise in each count
