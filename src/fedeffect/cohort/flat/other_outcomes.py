"""Adds a study's secondary outcomes and negative controls to its cohort, from the table's own columns."""

from collections.abc import Iterable
from dataclasses import dataclass, field, replace

import numpy as np
from msgspec import structs

from fedeffect.cohort.blocks import Span
from fedeffect.cohort.flat.encoded import EncodedCohort
from fedeffect.cohort.flat.selection import as_outcome, follow_up_of, truth
from fedeffect.cohort.listed_events import with_events
from fedeffect.cohort.model_rows import ModelRows
from fedeffect.cohort.rows import Block, Ending, FollowUp, OtherOutcome, Places
from fedeffect.cohort.workspace import Workspace
from fedeffect.messages.cohort.encoding import Encoding, Outcome
from fedeffect.study.model import Question
from fedeffect.study.omop.events import CohortTable
from fedeffect.study.other_outcomes import Other, other_outcomes
from fedeffect.study.table import BLOCK_ROWS, Table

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

    def runs(self) -> list[list[Span]]:
        return self.encoded.runs()

    def read(self, start: int, stop: int) -> ModelRows:
        return self.encoded.read(start, stop)

    def block(self, start: int, stop: int, only: Iterable[int] | None = None) -> Block:
        block = self.encoded.block(start, stop, only)
        others = other_outcomes(self.question)
        if not others:
            return block
        rows = self.encoded.table_rows(start, stop)
        if self.compiled is not None:
            return with_events(block, rows, self.question, self.compiled)
        pieces = np.split(rows, np.flatnonzero(np.diff(rows // _MOST_TABLE_ROWS)) + 1)

        def read(place: int) -> np.ndarray:
            return np.hstack([self._read(place, others[place], piece) for piece in pieces])

        at_risk = None
        if self.question.follow_up:
            timed = [place for place, other in enumerate(others) if other.time]
            at_risk = _usual_follow_up(block, map(read, timed[-1:]))
        listed = [
            _listed(read(place), at_risk if other.kind == "survival" else None)
            for place, other in enumerate(others)
        ]
        return replace(block, others=tuple(listed), at_risk=at_risk)

    def _read(self, place: int, other: Other, rows: Places) -> np.ndarray:
        """Each row's value, which is NaN if it is unknown. For survival, its time and its ending follow."""
        span = int(rows[0]), int(rows[-1]) + 1
        rows = rows - span[0]
        if other.kind == "continuous":
            values = as_outcome(self.table.read(other.text, *span)[rows], other.text)
            return _standardised(values, self.encoding.others[place])[None]
        event = truth(other.text, self.table, *span)
        values = np.where(event.known[rows], event.holds[rows], np.nan)
        if other.time is None:
            return values[None]
        assert self.question.follow_up is not None
        plan = structs.replace(self.question.follow_up, time=other.time)
        lived, ending = follow_up_of(event, plan, self.table, span)
        lived = lived[rows]
        ending = ending[rows]
        # With a landmark, whoever had this outcome by then is not at risk of it.
        is_out = np.isnan(values) | np.isnan(lived) | ((lived == 0) & bool(plan.landmark))
        return np.array([np.where(is_out, np.nan, ending == Ending.EVENT), lived, ending])


def _usual_follow_up(block: Block, samples: Iterable[np.ndarray]) -> FollowUp:
    """A guess at each row's follow-up if it has no outcome. It decides the cost, and no sum."""
    lived = block.outcome
    ending = block.ending
    for _, own_lived, own_ending in samples:
        is_longer = own_lived > lived
        lived = np.where(is_longer, own_lived, lived)
        ending = np.where(is_longer, own_ending, ending).astype(np.uint8)
    return FollowUp(lived, np.where(ending == Ending.EVENT, np.uint8(Ending.CENSORED), ending))


def _standardised(values: np.ndarray, scaling: Outcome) -> np.ndarray:
    return (np.clip(values.astype(np.float64), *scaling.bounds) - scaling.centre) / scaling.scale


def _listed(read: np.ndarray, at_risk: FollowUp | None) -> OtherOutcome:
    is_missing = np.isnan(read[0])
    differs = read[0] != 0
    if at_risk is not None:
        differs |= (read[1] != at_risk.lived) | (read[2] != at_risk.ending)
    rows = np.flatnonzero(differs & ~is_missing)
    follow_up = None if at_risk is None else FollowUp(read[1, rows], read[2, rows].astype(np.uint8))
    return OtherOutcome(rows, read[0, rows], follow_up, np.flatnonzero(is_missing), _NOBODY)
