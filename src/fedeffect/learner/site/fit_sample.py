"""The rows on which a model is fitted, streamed in blocks."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from itertools import chain, pairwise
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort import blocks
from fedeffect.cohort.model_rows import Cohort, ModelRows
from fedeffect.exact.features import take
from fedeffect.exact.maths import Floats, total
from fedeffect.support.caching import cached_property

Result = TypeVar("Result")

BLOCK_ROWS = 2048
"""So many rows' features fit the second-level cache."""

# These limits are judgements, between memory and the time spent in Python or in reading rows again.
_CHUNK_CODES, _CHUNK_BLOCKS = 1 << 22, 8
_KEPT_BYTES = 48 << 20  # for each fold
_MOST_THREADS = 4  # more would only wait for the GIL


@dataclass(frozen=True)
class FitBlock:
    number: int
    codes: NDArray[np.int16]  # (covariates + 1, n): the treatment is the last row
    labels: NDArray[np.float32]  # (models, n)
    known: NDArray[np.bool_]  # (models, n)
    first: NDArray[np.bool_]  # (n,)

    def part(self, number: int, start: int, stop: int) -> "FitBlock":
        rows = slice(start, stop)
        return FitBlock(
            number, self.codes[:, rows], self.labels[:, rows], self.known[:, rows], self.first[rows]
        )


@dataclass(frozen=True)
class _Chunk:
    """Several blocks' rows, which are read together. Passes that hold no features take them together too."""

    rows: FitBlock
    ends: list[int]  # of its blocks


@dataclass(frozen=True)
class FitSample:
    """The cohort's first `stop` rows, less those of the fold that is held out, with some models' labels.

    A patient's fold is their lot modulo `folds`. With one fold, nothing is held out. The leading rows are
    kept in memory once read, and shared with the samples that `first` and `fold` make.
    """

    cohort: Cohort
    models: tuple[int, ...]
    stop: int
    folds: int = 1
    held_out: int = 0
    _kept: dict[tuple[int, int, int], _Chunk] = field(default_factory=dict, init=False, compare=False)

    def first(self, rows: int) -> "FitSample":
        """A subsample of at least about so many rows, in whole blocks."""
        stop = -(-rows * self.folds // max(self.folds - 1, 1) // self._stride) * self._stride
        return self if stop >= min(self.stop, self.cohort.rows) else self._sharing(replace(self, stop=stop))

    def fold(self, held_out: int) -> "FitSample":
        return self._sharing(replace(self, held_out=held_out))

    def forget(self) -> None:
        """Frees this fold's rows."""
        for key in [key for key in self._kept if key[0] == self.held_out]:
            del self._kept[key]

    def __iter__(self) -> Iterator[FitBlock]:
        return (block for start in self._starts for block in self._blocks(start))

    def chunks(self) -> Iterator[FitBlock]:
        """The same rows, in fewer and longer blocks."""
        return (chunk for start in self._starts if len((chunk := self._chunk(start).rows).first))

    def each(self, work: Callable[[FitBlock], Result]) -> Iterator[Result]:
        """The work on each block, in order, on the site's threads."""
        return self._spread(lambda start: list(map(work, self._blocks(start))), self._starts)

    def each_chunk(self, work: Callable[[FitBlock], Result]) -> Iterator[Result]:
        def on(start: int) -> list[Result]:
            return [work(chunk)] if len((chunk := self._chunk(start).rows).first) else []

        return self._spread(on, self._starts)

    @cached_property
    def known(self) -> NDArray[np.int64]:
        """How many rows have each model's label."""
        counts = self.each_chunk(lambda chunk: [np.count_nonzero(row) for row in chunk.known])
        return sum(map(np.array, counts), np.zeros(len(self.models), np.int64))

    @cached_property
    def shares(self) -> Floats:
        """For each model, what a row is worth as a share of an independent one: 1 over the design effect.

        A patient's rows resemble one another. Counted in full, they would let a model overfit each patient.
        The effect is estimated on the first block, and is exactly 1 where nobody has two rows.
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

    @cached_property
    def rarer_shares(self) -> Floats:
        """For each model with binary labels, the rarer label's share of the first rows. It is never zero."""
        rows, models = self.cohort.read(0, min(self._length, self.cohort.rows)), list(self.models)
        known, ones = rows.known[models], rows.labels[models] > 0.5
        counts = [np.count_nonzero(known & side, axis=1) for side in (ones, ~ones)]
        shares: Floats = (np.minimum(*counts) + 1) / (len(rows.lots) + 2)
        return shares

    def _sharing(self, other: "FitSample") -> "FitSample":
        object.__setattr__(other, "_kept", self._kept)
        vars(other)["_length"] = self._length
        return other

    def _spread(self, work: Callable[[int], list[Result]], starts: range) -> Iterator[Result]:
        workspace = self.cohort.workspace
        workspace = replace(workspace, threads=min(workspace.threads, _MOST_THREADS, max(len(starts), 1)))
        return chain.from_iterable(blocks.each(work, starts, workspace))

    @property
    def _stride(self) -> int:
        """The cohort's rows behind a block."""
        return BLOCK_ROWS * (2 if self.folds == 2 else 1)

    @cached_property
    def _length(self) -> int:
        """The cohort's rows behind a chunk."""
        width = len(self.cohort.read(0, 1).codes) + 1
        return self._stride * min(max(_CHUNK_CODES // (width * BLOCK_ROWS), 1), _CHUNK_BLOCKS)

    @property
    def _starts(self) -> range:
        return range(0, min(self.stop, self.cohort.rows), self._length)

    def _blocks(self, start: int) -> list[FitBlock]:
        chunk = self._chunk(start)
        spans = enumerate(pairwise([0, *chunk.ends]), chunk.rows.number)
        return [chunk.rows.part(number, first, end) for number, (first, end) in spans if end > first]

    def _chunk(self, start: int) -> _Chunk:
        """A chunk that runs past `stop` is cut from a whole one, which a larger sample can then use."""
        self.cohort.workspace.checkpoint()
        stop = min(start + self._length, self.stop, self.cohort.rows)
        whole = stop if stop % self._stride else min(start + self._length, self.cohort.rows)
        chunk = self._kept.get((self.held_out, start, whole)) or self._read(start, whole)
        ends = chunk.ends[: -((start - stop) // self._stride)]
        return chunk if stop == whole else _Chunk(chunk.rows.part(chunk.rows.number, 0, ends[-1]), ends)

    def _read(self, start: int, stop: int) -> _Chunk:
        """Reads a chunk. With two folds, both are made from one reading if there is room to keep them."""
        rows, models = self.cohort.read(start, stop), list(self.models)
        keeping = start // self._stride * BLOCK_ROWS * (2 * len(rows.codes) + 5 * len(models)) < _KEPT_BYTES
        labels, known, fold = (
            rows.labels[models].astype(np.float32),
            rows.known[models],
            rows.lots % self.folds,
        )
        made = {}
        for held_out in range(2) if keeping and self.folds == 2 else [self.held_out]:
            kept = np.flatnonzero((fold != held_out) | (self.folds == 1))
            codes = with_arm(rows, kept, rows.treated[kept])
            block = FitBlock(
                start // self._stride, codes, labels.take(kept, 1), known.take(kept, 1), rows.first[kept]
            )
            ends = kept.searchsorted(range(self._stride, stop - start + self._stride, self._stride))
            made[held_out, start, stop] = _Chunk(block, ends.tolist())
        if keeping:
            self._kept.update(made)
        return made[self.held_out, start, stop]


def with_arm(rows: ModelRows, kept: NDArray[np.intp], arm: NDArray[np.bool_] | bool) -> NDArray[np.int16]:
    """Some rows' codes, with the arm as one more covariate."""
    codes = np.empty((len(rows.codes) + 1, len(kept)), np.int16)
    codes[-1] = arm
    if len(kept) == len(rows.lots):
        codes[:-1] = rows.codes
    else:
        take(rows.codes, kept, codes[:-1])
    return codes
