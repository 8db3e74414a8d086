"""The histories of a cohort's rows, read in blocks whose memory does not depend on the table."""

from collections.abc import Callable
from dataclasses import dataclass

import numpy as np

from fedeffect.cohort import blocks
from fedeffect.cohort.flat import spill
from fedeffect.cohort.model_rows import Cohort, Derived, ModelRows
from fedeffect.cohort.store import Pieces
from fedeffect.exact.maths import Floats
from fedeffect.exact.message import Message
from fedeffect.exact.sparse import SparseFlags, Whole
from fedeffect.learner.site.pages import Page
from fedeffect.messages.learner.sparse.columns import Histories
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

    def of_page(self, page: Page) -> "CohortHistory":
        def table_rows(start: int, stop: int) -> Rows:
            return self.table_rows(page.start + start, page.start + stop)

        return CohortHistory(page, self.history, table_rows, f"{self.name} {page.start} {page.stop}")

    @cached_property
    def _edges(self) -> Rows:
        """The first row of each patient, and then the number of rows."""

        def found() -> Rows:
            firsts = (self.cohort.read(*span).first for span in spans(self.cohort.rows))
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

        return CohortHistory(_FirstRows(self.cohort, firsts), self.history, table_rows, f"{self.name} firsts")

    def patients(self, rows: int, bits: int) -> Whole:
        """Of the leading rows, in each cell."""
        return self.history.patients(self.table_rows(0, rows), bits)

    def flags(self, start: int, stop: int, histories: Histories) -> SparseFlags:
        rows = self.table_rows(start, stop)
        pieces = np.split(rows, np.flatnonzero(np.diff(rows // _TABLE_ROWS)) + 1)
        return SparseFlags.stacked([self.history.flags(piece, histories.cells) for piece in pieces])

    def kept(self, key: Message, rows: int, fields: Callable[[int, int], spill.Fields]) -> spill.Spill:
        """A chunk for each block of the leading rows. It is made once for a key, and kept on disk."""
        workspace = self.cohort.workspace

        def pieces() -> Pieces:
            return spill.pieces(blocks.each_block(fields, spans(rows), workspace))

        return spill.Spill(workspace.file("sparse", self.name.encode() + key.encode(), pieces))


def spans(rows: int) -> list[blocks.Span]:
    return [(start, min(start + BLOCK_ROWS, rows)) for start in range(0, rows, BLOCK_ROWS)]
