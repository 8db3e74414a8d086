"""The histories of a cohort's rows, read in blocks whose memory does not depend on the table."""

from collections.abc import Callable
from dataclasses import dataclass, replace

import numpy as np

from fedeffect.cohort import blocks
from fedeffect.cohort.flat import spill
from fedeffect.cohort.model_rows import Cohort, Derived, ModelRows
from fedeffect.cohort.store import Pieces
from fedeffect.exact.maths import Floats
from fedeffect.exact.message import Message, sha256
from fedeffect.exact.sparse import SparseFlags
from fedeffect.learner.site.sparse.courses import Courses
from fedeffect.learner.site.sparse.flags import Result, StoredFlags, chunks_of
from fedeffect.messages.learner.sparse.columns import Histories
from fedeffect.study.conditions import Mask
from fedeffect.study.omop.events import History, Rows
from fedeffect.support.caching import cached_property

BLOCK_ROWS = 2048
_TABLE_ROWS = 4096  # read at a time, since a block of a narrow cohort may span much of the table


@dataclass(frozen=True)
class _FirstRows(Derived):
    firsts: Rows

    @property
    def rows(self) -> int:
        return len(self.firsts)

    def read(self, start: int, stop: int) -> ModelRows:
        wanted = self.firsts[start:stop]
        rows = self.cohort.read(int(wanted[0]), int(wanted[-1]) + 1)
        return ModelRows(**{name: each.compress(rows.first, axis=-1) for name, each in vars(rows).items()})


@dataclass(frozen=True)
class CohortHistory:
    cohort: Cohort
    history: History
    table_rows: Callable[[int, int], Rows]  # of a range of the cohort's rows
    name: str
    """It differs between any two cohorts, or encodings, that may share a workspace."""
    has_repeats: bool = False
    """Whether any patient has several rows."""
    courses: Courses | None = None

    def at_risk(self, start: int, stop: int) -> Mask:
        """Whether each of these rows is at risk of the main outcome."""
        rows = self.table_rows(start, stop)
        return self.courses.at_risk(rows) if self.courses else np.ones(len(rows), bool)

    def prior(self, start: int, stop: int) -> Mask:
        """Whether each had it by day 0."""
        assert self.courses is not None
        return self.courses.prior(self.table_rows(start, stop))

    @cached_property
    def _edges(self) -> Rows:
        """The first row of each patient, and then the number of rows."""

        def found() -> Rows:
            firsts = (self.cohort.read(*span).first for span in _spans(self.cohort.rows))
            return np.flatnonzero(np.concatenate([*firsts, [True]]))

        return self.cohort.workspace.store.recall((self.name, "first rows"), found)

    def shares(self, start: int, stop: int) -> Floats:
        """For each of these rows, one over the number of its patient's rows."""
        if not self.has_repeats:
            return np.ones(stop - start)
        later = np.searchsorted(self._edges, np.arange(start, stop), "right")
        return 1 / (self._edges[later] - self._edges[later - 1])

    def one_row_each(self) -> "CohortHistory":
        """A patient's first row is any of hers. So a sum over these that hides a row hides a patient."""
        if not self.has_repeats:
            return self
        firsts = self._edges[:-1]

        def table_rows(start: int, stop: int) -> Rows:
            return self.table_rows(int(firsts[start]), int(firsts[stop - 1]) + 1)[
                firsts[start:stop] - firsts[start]
            ]

        cohort = _FirstRows(self.cohort, firsts)
        return replace(
            self, cohort=cohort, table_rows=table_rows, name=f"{self.name} firsts", has_repeats=False
        )

    def flags(self, histories: Histories) -> StoredFlags:
        workspace, cells = self.cohort.workspace, histories.cells

        def of_block(start: int, stop: int) -> SparseFlags:
            rows = self.table_rows(start, stop)
            pieces = np.split(rows, np.flatnonzero(np.diff(rows // _TABLE_ROWS)) + 1)
            return SparseFlags.stacked([self.history.flags(piece, cells) for piece in pieces])

        def made() -> Pieces:
            return spill.pieces(chunks_of(blocks.each_block(of_block, _spans(self.cohort.rows), workspace)))

        key = Message({"of": self.name, "bits": histories.bits}, {"listed": histories.listed}).encode()
        stored = spill.Spill(workspace.file("flags", key, made))
        return StoredFlags(stored, histories.width, 0, self.cohort.rows, workspace)

    def recall(self, key: Message, make: Callable[[], Result]) -> Result:
        return self.cohort.workspace.store.recall((self.name, sha256(key.encode())), make)


def _spans(rows: int) -> list[blocks.Span]:
    return [(start, min(start + BLOCK_ROWS, rows)) for start in range(0, rows, BLOCK_ROWS)]
