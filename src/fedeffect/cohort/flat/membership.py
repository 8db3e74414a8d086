"""Which rows a study keeps, at a bit a row, and the counts that follow from that."""

from collections.abc import Callable
from typing import NamedTuple

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace

from fedeffect.cohort.flat.selection import Census, condition_masks, in_cohort, numbers, select
from fedeffect.cohort.rows import Ending
from fedeffect.cohort.table.masks import Masks
from fedeffect.exact.message import canonical_json
from fedeffect.exact.rows import Words, pack
from fedeffect.study.conditions import Mask
from fedeffect.study.model import LARGEST_OUTCOME, Question
from fedeffect.study.table import Table

_CENSUS_ROWS = 1 << 19


class Members(NamedTuple):
    """What `select` gives for a range of rows, as packed bits. The last four mean nothing outside `kept`."""

    outside: Words  # of the cohort
    unassigned: Words
    ended: Words  # by the landmark
    kept: Words
    treated: Words
    recorded: Words  # the outcome is not missing
    event: Words  # of a binary outcome
    unknown: Words  # the outcome is missing, or censored before the horizon


class CohortMembership:
    def __init__(self, question: Question, table: Table) -> None:
        self._question, self._rows, self._starts = question, table.rows, _patient_starts(table)
        self._treatment = condition_masks(question.treatment, table)
        self._cohort = _cohort(question, table)
        if question.follow_up:
            self._outcome = _follow_up(question, table)
        elif question.outcome_type == "continuous":
            self._outcome = _measured(question.outcome, table)
        else:
            self._outcome = condition_masks(question.outcome, table)

    def read(self, start: int, stop: int) -> tuple[Members, Callable[[Callable[[Members], Words]], Words]]:
        """The rows' membership, and a function that marks each patient's first row within a chosen mask.

        `start` must be a multiple of 64. The function takes the rows as one long integer. Adding 1 at a
        patient's first row carries through the rows outside the mask, and so sets the first one inside it. A
        patient's last row never carries, so the next patient is not disturbed.
        """
        begin = start
        # If `start` splits a patient, go back to the word with that patient's first row.
        if start and not self._starts.read(start, start + 1)[0, 0] & np.uint64(1):
            begin -= 64
            while not self._starts.read(begin, begin + 64).any():
                begin -= 64
        everyone, starts = pack(np.ones(stop - begin, bool)), self._starts.read(begin, stop)[0]
        members, own = self._members(begin, stop, everyone), slice((start - begin) // 64, None)
        has_repeats = not np.array_equal(starts, everyone)

        def first(which: Callable[[Members], Words]) -> Words:
            if not has_repeats:
                return which(members)[own]
            among, ones, every = (
                int.from_bytes(each.tobytes(), "little") for each in (which(members), starts, everyone)
            )
            found = ((every & ~among & ~(ones >> 1)) + ones) & among
            return np.frombuffer(found.to_bytes(starts.nbytes, "little"), "<u8")[own]

        return Members(*(each[own] for each in members)), first

    def census(self) -> Census:
        counts = np.zeros(15, np.int64)
        for start in range(0, self._rows, _CENSUS_ROWS):
            rows, first = self.read(start, min(start + _CENSUS_ROWS, self._rows))
            patients = first(lambda rows: rows.kept)
            groups = (rows.kept, patients & rows.recorded, rows.kept & rows.unknown)
            arms = [group & arm for group in groups for arm in (~rows.treated, rows.treated)]
            lost = [*(step(rows) for step in _LOSSES), *map(first, _LOSSES)]
            counts += np.bitwise_count([*arms, *lost, patients]).sum(axis=1, dtype=np.int64)
        n = counts.tolist()
        census = Census((n[0], n[1]), (n[2], n[3]), (n[4], n[5]), tuple(n[6:10]), tuple(n[10:14]), n[14])
        asked = self._question
        about: list[object] = [
            asked.cohort,
            asked.treatment,
            asked.outcome,
            asked.follow_up,
            asked.derived or None,
        ]
        about += [asked.rows_per_patient] if asked.rows_per_patient else []
        return replace(census, about=canonical_json(about).decode())

    def _members(self, start: int, stop: int, everyone: Words) -> Members:
        eligible = self._cohort.read(start, stop, 1)[0] if self._cohort else everyone
        outcome, event = self._outcome.read(start, stop), np.zeros_like(everyone)
        if self._question.follow_up:
            treated, assigned, stays, recorded, unknown = outcome
        else:
            (treated, assigned), recorded = self._treatment.read(start, stop), outcome[-1]
            stays, event, unknown = assigned, outcome[0], ~recorded
        left = everyone & ~eligible, eligible & ~assigned, eligible & assigned & ~stays
        return Members(*left, eligible & stays, treated, recorded, event, unknown)


_LOSSES: tuple[Callable[[Members], Words], ...] = (
    lambda rows: rows.outside,
    lambda rows: rows.unassigned,
    lambda rows: rows.ended,
    lambda rows: rows.kept & rows.unknown,
)
"""The rows that are lost at each of the attrition's STEPS."""


def _cohort(question: Question, table: Table) -> Masks | None:
    if question.rows_per_patient:
        key = ["sampled cohort", question.cohort, question.rows_per_patient]
        return Masks(table, key, 1, lambda *span: in_cohort(question, table, *span)[None])
    return condition_masks(question.cohort, table) if question.cohort else None


def _patient_starts(table: Table) -> Masks:
    def compute(start: int, stop: int) -> Mask:
        keys = table.keys(max(start - 1, 0), stop)
        return np.r_[np.ones(int(start == 0), bool), keys[1:] != keys[:-1]][None]

    return Masks(table, "starts", 1, compute)


def _measured(column: str, table: Table) -> Masks:
    return Masks(
        table,
        ["measured", column],
        1,
        lambda *span: np.abs(numbers(table, column, *span)[None]) < LARGEST_OUTCOME,
    )


def _follow_up(question: Question, table: Table) -> Masks:
    def compute(start: int, stop: int) -> Mask:
        rows = select(replace(question, cohort=None, rows_per_patient=UNSET), table, start, stop)
        censored = rows.ending == Ending.CENSORED
        return np.array([rows.treated, *rows.passed[1:], ~np.isnan(rows.outcome), censored])

    return Masks(table, ["follow-up", question.treatment, question.outcome, question.follow_up], 5, compute)
