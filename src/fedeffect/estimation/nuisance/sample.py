"""The rows on which a model is fitted, streamed in blocks."""

from collections.abc import Callable, Iterator, Sequence
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation.blocks import each_block
from fedeffect.estimation.nuisance.inputs import Cohort, Rows
from fedeffect.exact.features import take
from fedeffect.exact.maths import Floats, total

Result = TypeVar("Result")

BLOCK_ROWS = 2048
_KEPT_BYTES = 48 << 20
_MOST_TERMS = 1500
_MOST_THREADS = 4  # more would only queue for the interpreter


@dataclass(frozen=True)
class Block:
    number: int
    codes: NDArray[np.int16]  # (covariates + 1, n): the treatment is the last row
    labels: NDArray[np.float32]  # (models, n)
    known: NDArray[np.bool_]  # (models, n)
    first: NDArray[np.bool_]  # (n,)


@dataclass(frozen=True)
class Sample:
    """The cohort's first `stop` rows, less those of the fold that is held out, with some models' labels.

    A patient's fold is their lot modulo `folds`. With one fold, nothing is held out. The leading blocks are
    kept in memory once read, and shared with the subsamples that `first` makes.
    """

    cohort: Cohort
    models: tuple[int, ...]
    stop: int
    folds: int = 1
    held_out: int = 0
    _kept: dict[tuple[int, int], Block] = field(default_factory=dict, init=False, compare=False)

    def first(self, rows: int) -> "Sample":
        """A subsample of at least about so many rows, in whole blocks."""
        stop = -(-rows * self.folds // max(self.folds - 1, 1) // self._stride) * self._stride
        if stop >= min(self.stop, self.cohort.rows):
            return self
        subsample = replace(self, stop=stop)
        object.__setattr__(subsample, "_kept", self._kept)
        return subsample

    def __iter__(self) -> Iterator[Block]:
        return filter(None, (self._block(*span) for span in self._spans()))

    def each(self, work: Callable[[Block], Result]) -> Iterator[Result]:
        """The work on each block, in order. It takes the threads, unless other folds are using them."""
        spans = self._spans()
        if self.folds > 1 or len(spans) < 4:
            return map(work, self)
        workspace = self.cohort.workspace
        workspace = replace(workspace, threads=min(workspace.threads, _MOST_THREADS))
        return each_block(lambda start, stop: work(self._read(start, stop)), spans, workspace)

    @cached_property
    def known(self) -> NDArray[np.int64]:
        """How many rows have each model's label."""
        counts = np.zeros(len(self.models), np.int64)
        for span in self._spans():
            if block := self._kept.get(span):
                counts += np.count_nonzero(block.known, axis=1)
            else:  # and it is not kept, as nothing else may need it
                rows = self.cohort.read(*span)
                counts += np.count_nonzero(rows.known[list(self.models)] & self._inside(rows), axis=1)
        return counts

    @cached_property
    def shares(self) -> Floats:
        """For each model, what a row is worth as a share of an independent one: 1 over the design effect.

        A patient's rows resemble one another. Counted in full, they would let a model learn each patient
        by heart. It is judged on the first block, and is exactly 1 where nobody has two rows.
        """
        block = next(iter(self), None)
        if block is None or block.first.all():
            return np.ones(len(self.models))
        labels, patient = np.where(block.known, block.labels, 0).astype(np.float64), np.cumsum(block.first)
        means = total(labels) / np.maximum(np.count_nonzero(block.known, axis=1), 1)
        deviations = (labels - means[:, None]) * block.known
        by_patient = np.array([np.bincount(patient, row) for row in deviations])
        apart, together = total(deviations * deviations), total(by_patient * by_patient)
        return np.minimum((apart + 1e-9) / (together + 1e-9), 1.0)

    def _inside(self, rows: Rows) -> NDArray[np.bool_]:
        return (rows.lots % self.folds != self.held_out) | (self.folds == 1)

    @property
    def _stride(self) -> int:
        return BLOCK_ROWS * (2 if self.folds == 2 else 1)

    def _spans(self) -> list[tuple[int, int]]:
        stop = min(self.stop, self.cohort.rows)
        return [(start, min(start + self._stride, stop)) for start in range(0, stop, self._stride)]

    def _block(self, start: int, stop: int) -> Block | None:
        self.cohort.workspace.checkpoint()
        block = self._read(start, stop)
        return block if len(block.first) else None

    def _read(self, start: int, stop: int) -> Block:
        if block := self._kept.get((start, stop)):
            return block
        rows, models, number = self.cohort.read(start, stop), list(self.models), start // self._stride
        kept = np.flatnonzero(self._inside(rows))
        codes = with_arm(rows, kept, rows.treated[kept])
        labels = rows.labels[models].take(kept, axis=1).astype(np.float32)
        block = Block(number, codes, labels, rows.known[models].take(kept, axis=1), rows.first[kept])
        if (number + 1) * (codes.nbytes + labels.nbytes) <= _KEPT_BYTES:
            self._kept[start, stop] = block
        return block


def with_arm(rows: Rows, kept: NDArray[np.intp], arm: NDArray[np.bool_] | bool) -> NDArray[np.int16]:
    """Some rows' codes, with the arm as one more covariate."""
    codes = np.empty((len(rows.codes) + 1, len(kept)), np.int16)
    codes[-1] = arm
    if len(kept) == len(rows.lots):
        codes[:-1] = rows.codes
    else:
        take(rows.codes, kept, codes[:-1])
    return codes


def each_fold(work: Callable[[int], Result], folds: int, cohort: Cohort, terms: int) -> Sequence[Result]:
    """The folds share nothing, so each can have a thread, if there is memory for two sets of matrices."""
    workspace = replace(
        cohort.workspace, threads=min(cohort.workspace.threads, 2 if terms <= _MOST_TERMS else 1)
    )
    return list(each_block(lambda fold, _: work(fold), [(fold, fold) for fold in range(folds)], workspace))
