"""Adds the other outcomes of a compiled cohort to a block. Each costs only its events and its prior cases."""

from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from fedeffect.cohort.flat.selection import numbers
from fedeffect.cohort.model_rows import Derived, ModelRows
from fedeffect.cohort.rows import Block, Counting, Ending, FollowUp, OtherOutcome, Places, Unread
from fedeffect.exact.maths import Floats, floats
from fedeffect.messages.learner.problem import Model
from fedeffect.messages.learner.regressions import EVENT
from fedeffect.study.conditions import Mask
from fedeffect.study.model import Question
from fedeffect.study.omop import columns
from fedeffect.study.omop.events import CohortTable
from fedeffect.study.omop.measures import measures_behind
from fedeffect.study.other_outcomes import every_outcome, other_outcomes
from fedeffect.study.table import BLOCK_ROWS

_NOBODY = np.zeros(0, np.intp)


def column_at(table: CohortTable, column: str, rows: Places) -> Floats:
    """A column of numbers."""
    return _in_pieces(partial(numbers, table, column), rows)


def at_risk_at(table: CohortTable, rows: Places) -> tuple[Floats, Mask]:
    """Each row's days at risk, and whether a death ended them."""
    days, died = _in_pieces(lambda *span: floats(table.at_risk(*span)), rows)
    return days, died == 1


def _in_pieces(read: Callable[[int, int], Floats], rows: Places) -> Floats:
    """A narrow cohort's rows may span much of the table."""
    pieces = np.split(rows, np.flatnonzero(np.diff(rows // BLOCK_ROWS)) + 1)
    return np.hstack([read(int(each[0]), int(each[-1]) + 1)[..., each - each[0]] for each in pieces])


def struck_early(question: Question, table: CohortTable, rows: Places) -> Mask | None:
    """`Block.early`."""
    if columns.NO_OUTCOME_BY_DAY_0 not in question.covariates:
        return None
    return column_at(table, columns.NO_OUTCOME_BY_DAY_0, rows) > column_at(
        table, columns.NO_PRIOR_OUTCOME, rows
    )


@dataclass(frozen=True)
class WhileAtRisk(Derived):
    """The same rows, in which the main outcome is unknown for those who had it early.

    Its models would take them for patients who never had it, and no covariate may tell them apart.
    """

    question: Question
    table: CohortTable
    table_rows: Callable[[int, int], Places]
    models: Sequence[Model]

    def read(self, start: int, stop: int) -> ModelRows:
        rows = self.cohort.read(start, stop)
        early = struck_early(self.question, self.table, self.table_rows(start, stop))
        if early is None:
            return rows
        of_outcome = np.array([[each.name in ("outcome", EVENT)] for each in self.models])
        return replace(rows, known=rows.known & ~(of_outcome & early))


def with_measures(block: Block, rows: Places, question: Question, table: CohortTable) -> Block:
    """For a study whose outcomes have no times. `rows` are the block's rows in the table."""
    days, died = at_risk_at(table, rows)

    def counting(outcome: int) -> Counting | None:
        text, kind, _ = every_outcome(question)[outcome]
        names = measures_behind(question, text, is_number=kind == "continuous")
        measures = [(question.measures or {})[name] for name in names]
        if any(each.take == "latest" for each in measures):
            return None
        firsts = floats([column_at(table, columns.first_day_of(name), rows) for name in names])
        lasts = [
            np.fmin(first if each.take == "any" else np.full(len(rows), np.nan), each.days[1])
            for each, first in zip(measures, firsts, strict=True)
        ]
        needed = np.where(died, np.minimum(np.max(lasts, axis=0), days), np.max(lasts, axis=0))
        last_day = max(each.days[1] for each in measures)
        return Counting(days, needed, days < needed, np.fmin.reduce(firsts, initial=last_day), last_day)

    ending = np.where(died, Ending.COMPETING, Ending.HORIZON)
    return replace(block, ending=ending.astype(np.uint8), counting=counting)


def with_events(block: Block, rows: Places, question: Question, table: CohortTable) -> Block:
    """`rows` are the block's rows in the table. An outcome that the site cannot resolve is missing."""
    assert question.follow_up is not None
    horizon = question.follow_up.horizon
    origin = question.follow_up.landmark or 0.0
    start, stop = int(rows[0]), int(rows[-1]) + 1
    places = np.full(stop - start, -1)
    places[rows - start] = np.arange(len(rows))

    def lived(days: Floats) -> Floats:
        return (days - origin) / (horizon - origin)

    def in_block(listed: Places) -> Places:
        found = places[listed]
        return found[found >= 0]

    days, died = table.at_risk(start, stop)
    ending = np.where(days == horizon, Ending.HORIZON, Ending.CENSORED).astype(np.uint8)
    ending[died] = Ending.COMPETING
    at_risk = FollowUp(lived(days[rows - start]), ending[rows - start])

    def listed(outcome: str) -> OtherOutcome:
        events = table.events(outcome, start, stop)
        if events is None:
            nothing = FollowUp(np.zeros(0), np.zeros(0, np.uint8))
            return OtherOutcome(_NOBODY, np.zeros(0), nothing, np.arange(len(rows)), _NOBODY)
        struck = in_block(events.rows)
        follow_up = FollowUp(
            lived(events.days[places[events.rows] >= 0]), np.full(len(struck), Ending.EVENT, np.uint8)
        )
        return OtherOutcome(struck, np.ones(len(struck)), follow_up, _NOBODY, in_block(events.excluded))

    others = Unread(lambda: [listed(other.text) for other in other_outcomes(question)])
    main = table.events(question.outcome, start, stop)
    assert main is not None
    excluded = np.zeros(len(rows), bool)
    excluded[in_block(main.excluded)] = True
    return replace(
        block, others=others, at_risk=at_risk, excluded=excluded, early=struck_early(question, table, rows)
    )
