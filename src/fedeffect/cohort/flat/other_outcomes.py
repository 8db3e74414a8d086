"""Adds a study's secondary outcomes and negative controls to its cohort, from the table's own columns."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass, field, replace
from itertools import starmap

import numpy as np

from fedeffect.cohort.blocks import Span
from fedeffect.cohort.flat.encoded import EncodedCohort
from fedeffect.cohort.flat.selection import Exits, as_outcome, numbers, rounding_between, truth
from fedeffect.cohort.listed_events import with_events, with_measures
from fedeffect.cohort.model_rows import ModelRows
from fedeffect.cohort.rows import Block, Ending, FollowUp, OtherOutcome, Places, Unread
from fedeffect.cohort.workspace import Workspace
from fedeffect.exact.maths import Floats, floats
from fedeffect.messages.cohort.encoding import Encoding, Outcome
from fedeffect.study.conditions import Mask
from fedeffect.study.model import Question
from fedeffect.study.omop.events import CohortTable
from fedeffect.study.other_outcomes import Other, other_outcomes
from fedeffect.study.table import BLOCK_ROWS, Table
from fedeffect.support.caching import cached_property

Arrays = Sequence[np.ndarray]

_NOBODY = np.zeros(0, np.intp)
_MOST_TABLE_ROWS = 16 * BLOCK_ROWS
"""Read at a time, since a block of a narrow cohort may span much of the table."""


@dataclass(frozen=True)
class WithOtherOutcomes:
    """A `Cohort`. The models read `encoded`, which has the main outcome alone."""

    encoded: EncodedCohort
    question: Question
    encoding: Encoding
    table: Table
    compiled: CohortTable | None = field(default=None, kw_only=True)
    """The same table, if it was compiled from OMOP tables and so lists each outcome's events."""

    @property
    def rows(self) -> int:
        return self.encoded.rows

    @property
    def workspace(self) -> Workspace:
        return self.encoded.workspace

    @cached_property
    def roundings(self) -> dict[str, float]:
        """For each column of times, how far it can differ from the competing event's about one moment."""
        plan = self.question.follow_up
        assert plan is not None
        return {
            column: rounding_between(self.table, column, plan.competing_column) if plan.competing else 0.0
            for column in (plan.time, *(plan.times or {}).values())
        }

    def spans(self) -> list[Span]:
        return self.encoded.spans()

    def read(self, start: int, stop: int) -> ModelRows:
        return self.encoded.read(start, stop)

    def block(self, start: int, stop: int, only: Iterable[int] | None = None) -> Block:
        block = self.encoded.block(start, stop, only)
        others = other_outcomes(self.question)
        if self.compiled is not None and not self.question.follow_up:
            block = with_measures(block, self.encoded.table_rows(start, stop), self.question, self.compiled)
        if not others:
            return block
        rows = self.encoded.table_rows(start, stop)
        if self.compiled is not None and self.question.follow_up:
            return with_events(block, rows, self.question, self.compiled)
        starts = [0, *(np.flatnonzero(np.diff(rows // _MOST_TABLE_ROWS)) + 1).tolist()]
        pieces = [
            _Piece(self, each, first) for each, first in zip(np.split(rows, starts[1:]), starts, strict=True)
        ]

        def listed(place: int, other: Other) -> OtherOutcome:
            excluded, missing, rows, values, *timed = _joined(piece.listed(place, other) for piece in pieces)
            return OtherOutcome(rows, values, FollowUp(*timed) if timed else None, missing, excluded)

        at_risk = None
        if self.question.follow_up:
            lived, ending = _joined(piece.at_risk for piece in pieces)
            at_risk = FollowUp(np.fmax(lived, 0.0), ending)
        return replace(
            block, others=Unread(lambda: list(starmap(listed, enumerate(others)))), at_risk=at_risk
        )


def _joined(pieces: Iterable[Arrays]) -> Arrays:
    return [np.concatenate(each) if len(each) > 1 else each[0] for each in zip(*pieces, strict=True)]


class _Piece:
    """Some of a block's rows, from its row `first` on, and the span of the table that holds them."""

    def __init__(self, cohort: WithOtherOutcomes, rows: Places, first: int) -> None:
        self._cohort = cohort
        self._table = cohort.table
        self._span = int(rows[0]), int(rows[-1]) + 1
        self._rows = rows.astype(np.intp) - rows[0]
        self._in_block = first + np.arange(len(rows))

    def listed(self, place: int, other: Other) -> Arrays:
        """An `OtherOutcome`'s excluded, missing and listed rows, its values, and any times and endings."""
        if other.kind == "continuous":
            return _NOBODY, *self._measured(other.text, self._cohort.encoding.others[place])
        event = truth(other.text, self._table, *self._span)
        differs = event.holds | ~event.known
        if other.time is None:
            rows = np.flatnonzero(differs & self._is_member)
            return _NOBODY, *_unless(~event.known[rows], self._places[rows], np.ones(len(rows)))
        time = numbers(self._table, other.time, *self._span)
        rows = np.flatnonzero((differs | (time != self._usual_time) | self._always_listed) & self._is_member)
        lived, ending = self._exits.follow_up(event.holds, time, self._cohort.roundings[other.time], rows)
        is_missing = ~event.known[rows] | self._is_out(lived)
        had_it_before = is_missing & (ending == Ending.EVENT)
        excluded, places, is_missing, *timed = _unless(
            had_it_before, self._places[rows], is_missing, floats(ending == Ending.EVENT), lived, ending
        )
        return excluded, *_unless(is_missing, places, *timed)

    @cached_property
    def at_risk(self) -> Arrays:
        return self._exits.follow_up(np.zeros(len(self._usual_time), bool), self._usual_time, 0.0, self._rows)

    def _measured(self, column: str, scaling: Outcome) -> Arrays:
        values = as_outcome(self._table.read(column, *self._span), column)
        if len(self._rows) < len(values):
            values = values[self._rows]
        values = floats(values).clip(*scaling.bounds)
        values -= scaling.centre
        values /= scaling.scale
        return _unless(np.isnan(values), self._in_block, values)

    def _is_out(self, lived: Floats) -> Mask:
        """Whether follow-up has no time, or ended by the landmark."""
        return ~(lived > 0) if self._exits.plan.landmark else np.isnan(lived)

    @cached_property
    def _always_listed(self) -> Mask:
        """The rows that are never at risk, and those whose competing event may be after follow-up."""
        listed = np.zeros(len(self._usual_time), bool)
        listed[self._rows] = self._is_out(self.at_risk[0])
        if self._exits.competing is not None:
            listed |= self._exits.competing & (self._exits.competing_time > self._usual_time)
        return listed

    @cached_property
    def _usual_time(self) -> Floats:
        """A guess at each row's time if it has no outcome. It decides the cost, and no sum."""
        main = self._exits.plan.time
        last = [main, *(other.time for other in other_outcomes(self._cohort.question) if other.time)][-1]
        return np.fmax(numbers(self._table, main, *self._span), numbers(self._table, last, *self._span))

    @cached_property
    def _exits(self) -> Exits:
        assert self._cohort.question.follow_up is not None
        return Exits.of(self._cohort.question.follow_up, self._table, self._span)

    @cached_property
    def _places(self) -> Places:
        """Where each row of the span is in the block, or -1."""
        places = np.full(self._rows[-1] + 1, -1)
        places[self._rows] = self._in_block
        return places

    @cached_property
    def _is_member(self) -> Mask:
        return self._places >= 0


def _unless(is_missing: Mask, rows: Places, *columns: np.ndarray) -> Arrays:
    if not is_missing.any():
        return _NOBODY, rows, *columns
    return rows[is_missing], *(each[~is_missing] for each in (rows, *columns))
