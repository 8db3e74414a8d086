"""The columns of the sparse model, and the noise that hides a patient in a sum over each.

The history's flags come first. A flag for each band of each dense covariate follows, and for each band of
the patient's number of flags, to allow for what is not a line in them. Each site fits those lines itself.
"""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact.maths import Floats, log
from fedeffect.exact.rows import Shorts
from fedeffect.exact.sparse import SparseFlags, Whole
from fedeffect.messages.learner.problem import BLANK, CODE_UNIT, Covariate
from fedeffect.messages.score.plan import CLIP_FACTOR
from fedeffect.study.omop.events import Cells

_BANDS = 12  # of a number, each half a standard deviation wide. A blank has one more
_BREADTH_BANDS = 27
_BANDS_IN_UNIT = 3  # of breadth
_DISTANCE_UNIT = 2.0**-30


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


def band_counts(covariates: tuple[Covariate, ...]) -> list[int]:
    return [covariate.levels or _BANDS + 1 for covariate in covariates] + [_BREADTH_BANDS]


def band_flags(codes: Shorts, breadths: Floats, covariates: tuple[Covariate, ...]) -> SparseFlags:
    """The columns that follow the history's, numbered from 0."""
    bands = []
    for covariate, values in zip(covariates, codes, strict=True):
        band = (values // (CODE_UNIT // 2) + _BANDS // 2).clip(0, _BANDS - 1)
        bands.append(values if covariate.levels else np.where(values == BLANK, _BANDS, band))
    bands.append(np.minimum(breadths * _BANDS_IN_UNIT, _BREADTH_BANDS - 1))
    firsts = np.cumsum([0, *band_counts(covariates)], dtype=np.int32)
    columns = (np.array(bands, np.int32).T + firsts[:-1]).ravel()
    return SparseFlags(np.arange(0, len(columns) + 1, len(bands)), columns, int(firsts[-1]))


def graded_noise(shares: Floats, usual_distance: float) -> Floats:
    """In patients, for columns that these shares of them have.

    Each column's noise is the same multiple of its sampling error. All of a usual patient's flags together
    then move the sums by `usual_distance` standard deviations of the noise.
    """
    return np.maximum(np.sqrt(len(shares) * shares) / usual_distance, 1.0)


RowSums = Callable[[Whole], Whole]
"""Each row's sum of some columns' values."""


def distances(row_sums: RowSums, noise: Floats, negated: NDArray[np.bool_] | bool = False) -> Floats:
    """How far all of each row's flags together move the sums, in standard deviations of the noise.

    The sum of a `negated` column is over the rows that lack its flag.
    """
    squares = np.ceil(1 / (noise * noise * _DISTANCE_UNIT)).astype(np.int64)
    held = row_sums(np.where(negated, -squares, squares))
    return np.sqrt((held + (squares * negated).sum()) * _DISTANCE_UNIT)


def discretion(row_sums: RowSums, noise: Floats) -> Floats:
    """Each row's weight, which is under 1 where its flags would move the sums by more than `CLIP_FACTOR`."""
    return CLIP_FACTOR / np.maximum(distances(row_sums, noise), CLIP_FACTOR)
