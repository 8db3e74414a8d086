"""The rows on which a model is fitted, streamed in blocks."""

from collections.abc import Iterator
from dataclasses import dataclass, replace
from functools import cached_property

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation.nuisance.inputs import Cohort

BLOCK_ROWS = 2048


@dataclass(frozen=True)
class Block:
    codes: NDArray[np.int16]  # (covariates + 1, n): the treatment is the last row
    labels: NDArray[np.float64]  # (models, n)
    known: NDArray[np.bool_]  # (models, n)
    first: NDArray[np.bool_]  # (n,)


@dataclass(frozen=True)
class Sample:
    """The cohort's first `stop` rows, less those of the fold that is held out, with some models' labels.

    A patient's fold is their lot modulo `folds`. With one fold, nothing is held out.
    """

    cohort: Cohort
    models: tuple[int, ...]
    stop: int
    folds: int = 1
    held_out: int = 0

    def first(self, rows: int) -> "Sample":
        """A subsample of about so many rows."""
        stop = rows * self.folds // max(self.folds - 1, 1)
        return self if stop >= min(self.stop, self.cohort.rows) else replace(self, stop=stop)

    def __iter__(self) -> Iterator[Block]:
        stop, stride = min(self.stop, self.cohort.rows), BLOCK_ROWS * (2 if self.folds == 2 else 1)
        for start in range(0, stop, stride):
            rows = self.cohort.read(start, min(start + stride, stop))
            codes = np.concatenate([rows.codes, rows.treated[None].astype(np.int16)])
            labels, known = rows.labels[list(self.models)], rows.known[list(self.models)]
            if self.folds == 1:
                yield Block(codes, labels, known, rows.first)
            elif len(kept := np.flatnonzero(rows.lots % self.folds != self.held_out)):
                yield Block(
                    codes.take(kept, axis=1),
                    labels.take(kept, axis=1),
                    known.take(kept, axis=1),
                    rows.first[kept],
                )

    @cached_property
    def known(self) -> NDArray[np.int64]:
        """How many rows have each model's label."""
        return sum((block.known.sum(axis=1) for block in self), np.zeros(len(self.models), np.int64))
