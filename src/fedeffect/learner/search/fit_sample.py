"""The rows on which a model is fitted, streamed in blocks."""

from collections.abc import Callable, Iterator
from dataclasses import dataclass, field, replace
from itertools import chain
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort import blocks
from fedeffect.cohort.model_rows import Cohort, ModelRows
from fedeffect.exact.maths import Floats, total
from fedeffect.support.caching import cached_property

Result = TypeVar("Result")

BLOCK_ROWS = 2048
"""So many rows' features fit the second-level cache."""

# These limits are judgements, between memory and the time spent in Python or in reading rows again.
_CHUNK_CODES, _CHUNK_BLOCKS = 1 << 22, 8
_KEPT_BYTES = 48 << 20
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
class FitSample:
    """The cohort's first `stop` rows, with some models' labels.

    Several blocks are read together, as a chunk. The leading chunks are kept in memory, and shared with the
    samples that `first` makes.
    """

    cohort: Cohort
    models: tuple[int, ...]
    stop: int
    _kept: dict[int, FitBlock] = field(default_factory=dict, init=False, compare=False)

    def first(self, rows: int) -> "FitSample":
        """A subsample of at least so many rows, in whole blocks."""
        stop = -(-rows // BLOCK_ROWS) * BLOCK_ROWS
        if stop >= min(self.stop, self.cohort.rows):
            return self
        other = replace(self, stop=stop)
        vars(other).update(_kept=self._kept, _length=self._length)
        return other

    def __iter__(self) -> Iterator[FitBlock]:
        return (block for start in self._starts for block in self._blocks(start))

    def chunks(self) -> Iterator[FitBlock]:
        """The same rows, in fewer and longer blocks."""
        return map(self._chunk, self._starts)

    def each(self, work: Callable[[FitBlock], Result]) -> Iterator[Result]:
        """The work on each block, in order, on the site's threads."""
        return self._spread(lambda start: list(map(work, self._blocks(start))), self._starts)

    def each_chunk(self, work: Callable[[FitBlock], Result]) -> Iterator[Result]:
        return self._spread(lambda start: [work(self._chunk(start))], self._starts)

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
        shares: Floats = (np.minimum(*counts) + 1) / (len(rows.first) + 2)
        return shares

    def _spread(self, work: Callable[[int], list[Result]], starts: range) -> Iterator[Result]:
        workspace = self.cohort.workspace
        workspace = replace(workspace, threads=min(workspace.threads, _MOST_THREADS, max(len(starts), 1)))
        return chain.from_iterable(blocks.each(work, starts, workspace))

    @cached_property
    def _length(self) -> int:
        """The cohort's rows behind a chunk."""
        width = len(self.cohort.read(0, 1).codes) + 1
        return BLOCK_ROWS * min(max(_CHUNK_CODES // (width * BLOCK_ROWS), 1), _CHUNK_BLOCKS)

    @property
    def _starts(self) -> range:
        return range(0, min(self.stop, self.cohort.rows), self._length)

    def _blocks(self, start: int) -> list[FitBlock]:
        chunk = self._chunk(start)
        starts = enumerate(range(0, len(chunk.first), BLOCK_ROWS), chunk.number)
        return [chunk.part(number, first, first + BLOCK_ROWS) for number, first in starts]

    def _chunk(self, start: int) -> FitBlock:
        """A chunk that runs past `stop` is cut from a whole one, which a larger sample can then use."""
        self.cohort.workspace.checkpoint()
        chunk = self._kept.get(start) or self._read(start)
        if start + len(chunk.first) <= self.stop:
            return chunk
        return chunk.part(chunk.number, 0, self.stop - start)

    def _read(self, start: int) -> FitBlock:
        rows = self.cohort.read(start, min(start + self._length, self.cohort.rows))
        models = list(self.models)
        labels = rows.labels[models].astype(np.float32)
        chunk = FitBlock(start // BLOCK_ROWS, codes_of(rows), labels, rows.known[models], rows.first)
        if start * (2 * len(rows.codes) + 5 * len(models)) < _KEPT_BYTES:
            self._kept[start] = chunk
        return chunk


def codes_of(rows: ModelRows) -> NDArray[np.int16]:
    """The covariates, and then the arm."""
    return np.ascontiguousarray(np.vstack([rows.codes, rows.treated.astype(np.int16)]))
