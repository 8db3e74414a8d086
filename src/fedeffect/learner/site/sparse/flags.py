"""The flags of a cohort's histories. They are made once for a study, and every product reads them again."""

from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, replace
from typing import TypeVar

import numpy as np

from fedeffect.cohort import blocks
from fedeffect.cohort.flat.spill import Fields, Spill
from fedeffect.cohort.workspace import Workspace
from fedeffect.exact.maths import Floats
from fedeffect.exact.sparse import SparseFlags, Whole

Result = TypeVar("Result")

_CHUNK_FLAGS = 1 << 22  # enough that a product's table of columns costs little beside them
_STARTS, _COLUMNS = range(2)


def chunks_of(pieces: Iterable[SparseFlags]) -> Iterator[Fields]:
    """What to store, from the flags of consecutive rows."""
    waiting: list[SparseFlags] = []

    def chunk() -> Fields:
        flags = SparseFlags.stacked(waiting)
        waiting.clear()
        return flags.starts[None], flags.columns[None]

    for piece in pieces:
        waiting.append(
            replace(piece, columns=piece.columns.astype(np.uint16 if piece.width <= 1 << 16 else np.int32))
        )
        if sum(len(each.columns) for each in waiting) >= _CHUNK_FLAGS:
            yield chunk()
    if waiting:
        yield chunk()


@dataclass(frozen=True)
class StoredFlags:
    """Those of a range of the stored rows."""

    stored: Spill
    width: int
    start: int
    stop: int
    workspace: Workspace

    def of_rows(self, start: int, stop: int) -> "StoredFlags":
        return replace(self, start=self.start + start, stop=self.start + stop)

    @property
    def lengths(self) -> Whole:
        return np.concatenate([np.diff(self._starts(*each)) for each in self._pieces()])

    def each(self, work: Callable[[SparseFlags, slice], Result]) -> Iterator[Result]:
        """The work on some of the rows at a time, in order."""

        def of_piece(piece: tuple[int, int]) -> Result:
            starts, first = self._starts(*piece), max(piece[1] - self.start, 0)
            columns = self.stored.stretch(piece[0], _COLUMNS, int(starts[0]), int(starts[-1]))
            return work(
                SparseFlags(starts - starts[0], columns, self.width), slice(first, first + len(starts) - 1)
            )

        return blocks.each(of_piece, self._pieces(), self.workspace)

    def row_sums(self, values: Whole) -> Whole:
        return np.concatenate(list(self.each(lambda flags, _: flags.row_sums(values))), axis=-1)

    def column_sums(self, values: Floats) -> Whole:
        sums = self.each(lambda flags, rows: flags.column_sums(values[..., rows]))
        return sum(sums, next(sums))

    def _pieces(self) -> list[tuple[int, int]]:
        """The number and the first row of each chunk that has some of the rows."""
        edges = np.cumsum([0, *(width - 1 for width in self.stored.widths(_STARTS))]).tolist()
        return [
            (at, first)
            for at, first in enumerate(edges[:-1])
            if first < self.stop and edges[at + 1] > self.start
        ]

    def _starts(self, chunk: int, first: int) -> Whole:
        return self.stored.field(chunk, _STARTS)[0, max(self.start - first, 0) : self.stop - first + 1]
