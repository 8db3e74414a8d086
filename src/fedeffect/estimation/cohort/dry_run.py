"""What a dry run's summary holds beyond a Profile's: each criterion's losses, and the events."""

from dataclasses import replace

import numpy as np

from fedeffect.estimation import layout
from fedeffect.estimation.cohort.criteria import criteria, with_excluded
from fedeffect.estimation.cohort.selection import Ending, first_rows, select
from fedeffect.estimation.protocol import Draft, Limits, Workspace
from fedeffect.exact.message import Message
from fedeffect.study.model import Question
from fedeffect.study.table import Table, spans


def shapes(question: Question) -> layout.Shapes:
    """The events are of both arms together, so that a dry run says nothing of the effect."""
    return {
        "excluded": ("int64", (len(criteria(question)), 2)),
        "excluded_noise": ("float64", (1,)),
        "events": ("int64", (int(question.outcome_type != "continuous"),)),
        "event_noise": ("float64", (1,)),
    }


def added_to(draft: Draft, question: Question, table: Table, limits: Limits, workspace: Workspace) -> Draft:
    arrays = {**draft.summary.arrays, **layout.zeros(shapes(question))}
    for span in spans(table) if arrays["events"].size else ():
        workspace.checkpoint()
        rows = select(question, table, *span)
        had_event = rows.outcome == 1 if rows.ending is None else rows.ending == Ending.EVENT
        arrays["events"] += np.count_nonzero(first_rows(table.keys(*span)[rows.kept & had_event]))
    return with_excluded(replace(draft, summary=Message({}, arrays)), question, table, limits)


def check(summary: Message) -> None:
    """Noise can take the events below zero."""
    layout.check_range(summary, "events", -layout.MOST_ROWS, layout.MOST_ROWS)
    for name in ("excluded", "excluded_noise", "event_noise"):
        layout.check_range(summary, name, 0, layout.MOST_ROWS)
