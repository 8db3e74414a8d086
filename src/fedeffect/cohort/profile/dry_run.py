"""Adds a dry run's counts to a site's Profile summary."""

from dataclasses import replace

import numpy as np

from fedeffect.cohort.flat.exclusions import with_excluded
from fedeffect.cohort.flat.selection import first_rows, select
from fedeffect.cohort.rows import Ending
from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.draft import Draft
from fedeffect.exact.message import Message
from fedeffect.messages import layout
from fedeffect.messages.cohort.dry_run_summary import shapes
from fedeffect.messages.protocol import Limits
from fedeffect.study.model import Question
from fedeffect.study.table import Table, spans


def added_to(draft: Draft, question: Question, table: Table, limits: Limits, workspace: Workspace) -> Draft:
    arrays = {**draft.summary.arrays, **layout.zeros(shapes(question))}
    for span in spans(table) if arrays["events"].size else ():
        workspace.checkpoint()
        rows = select(question, table, *span)
        had_event = rows.outcome == 1 if rows.ending is None else rows.ending == Ending.EVENT
        arrays["events"] += np.count_nonzero(first_rows(table.keys(*span)[rows.kept & had_event]))
    return with_excluded(replace(draft, summary=Message({}, arrays)), question, table, limits)
