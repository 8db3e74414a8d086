"""A cohort's entries as one row for each day of choice, and as one for each strategy that they followed."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.rows import Places
from fedeffect.designs import rows
from fedeffect.designs.grace.early import early_outcomes
from fedeffect.designs.grace.section import Grace
from fedeffect.exact.maths import Floats, floats
from fedeffect.exact.random import Keys
from fedeffect.exact.sparse import SparseFlags
from fedeffect.messages.cohort.encoding import Codes
from fedeffect.study.conditions import Mask
from fedeffect.study.omop import columns
from fedeffect.study.omop.events import Cells, Choices, CohortTable, Events, History
from fedeffect.study.table import Values, fold


class Rows(rows.Rows):
    def view(self, table: CohortTable, use: rows.Use) -> "Copies":
        assert isinstance(self.question.design, Grace)
        choices, grace = table.choices(), self.question.design.days
        if use == "learn":
            entries, days = choices.days(table.keys(0, table.rows), grace)
            starts = choices.started[entries] & (days == choices.last[entries])
            return Copies(table, choices, entries, starts, days)
        is_cloned = np.zeros(table.rows, bool)
        if use == "score":
            is_cloned = _follows_both(choices, grace)
            for early in early_outcomes(self.question, table, choices).values():
                is_cloned[early.entries[~early.on_start(choices)]] = True
        entries = np.arange(table.rows, dtype=np.int32).repeat(1 + is_cloned)
        return Copies(table, choices, entries, choices.started[entries] ^ are_clones(entries), None)


def _follows_both(choices: Choices, grace: int) -> Mask:
    """Whether each entry's choices ended before the last day, with no start."""
    return ~choices.started & (choices.last < grace)


def are_clones(entries: NDArray[np.int32]) -> Mask:
    return np.diff(entries, prepend=-1) == 0


@dataclass(frozen=True)
class _Moved:
    """A `History`."""

    history: History
    moved: Callable[[Places], Places]

    @property
    def windows(self) -> int:
        return self.history.windows

    def patients(self, rows: Places, bits: int, most: float = np.inf) -> tuple[NDArray[np.float64], float]:
        return self.history.patients(self.moved(rows), bits, most)

    def flags(self, rows: Places, cells: Cells) -> SparseFlags:
        return self.history.flags(self.moved(rows), cells)


class Copies:
    """A `View`, whose rows copy these `entries` of the table. With `days`, they know what was known then."""

    def __init__(
        self,
        table: CohortTable,
        choices: Choices,
        entries: NDArray[np.int32],
        treated: Mask,
        days: NDArray[np.int8] | None,
    ) -> None:
        self.table, self._choices = table, choices
        self.entries, self.treated, self.days = entries, treated, days
        self.rows, self.kinds, self.provenance = len(entries), table.kinds, table.provenance
        self.history = _Moved(
            table.history, lambda rows: entries[rows].astype(np.intp) if days is None else table.rows + rows
        )

    def codes(self, rows: Places) -> Codes:
        if self.days is None:
            return np.zeros((2, len(rows)), np.int16)
        days = self.days[rows]
        return np.array([days, days > self._choices.discharged[self.entries[rows]]], np.int16)

    def teaches(self, rows: Places) -> Mask:
        """The day of an event is a choice only if it had a start, so its records would foretell one."""
        if self.days is None:
            return np.ones(len(rows), bool)
        return np.asarray(~self.treated[rows] | (self._choices.ending[self.entries[rows]] == 0))

    def keys(self, start: int, stop: int) -> Keys:
        return self._copied(self.table.keys, start, stop)

    def read(self, column: str, start: int, stop: int) -> Values:
        if fold(column) == columns.TREATED:
            return floats(self.treated[start:stop])
        if self.days is not None and columns.measured(fold(column)):
            return self.table.at_choices(fold(column), start, max(min(stop, self.rows), start))
        return self._copied(lambda *span: self.table.read(column, *span), start, stop)

    def flag(self, column: str, start: int, stop: int) -> None:
        return None

    def listed(self, column: str) -> None:
        return None

    def events(self, outcome: str, start: int, stop: int) -> Events | None:
        entries = self.entries[start:stop]
        found = self.table.events(outcome, int(entries[0]), int(entries[-1]) + 1)
        if found is None:
            return None
        days = np.zeros(entries[-1] + 1 - entries[0])
        days[found.rows], days[found.excluded] = found.days, -1
        days = days[entries - entries[0]]
        return Events(np.flatnonzero(days > 0), days[days > 0], np.flatnonzero(days < 0))

    def at_risk(self, start: int, stop: int) -> tuple[Floats, Mask]:
        both = self._copied(lambda *span: np.column_stack(self.table.at_risk(*span)), start, stop)
        return both[:, 0], both[:, 1] == 1

    def measurements(self) -> dict[str, int]:
        return self.table.measurements()

    def choices(self) -> Choices:
        return self._choices

    def at_choices(self, measurement: str, start: int, stop: int) -> Floats:
        return self.table.at_choices(measurement, start, stop)

    def _copied(self, read: Callable[[int, int], Any], start: int, stop: int) -> Any:
        entries = self.entries[start:stop].astype(np.intp)
        first, last = entries[[0, -1]].tolist() if len(entries) else (0, -1)
        return read(first, last + 1)[entries - first]
