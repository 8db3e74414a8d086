"""Adds a dry run's counts to a site's Profile summary."""

from dataclasses import replace

import numpy as np

from fedeffect.estimation.disclosure.draft import Draft
from fedeffect.estimation.messages import layout
from fedeffect.estimation.messages.cohort.dry_run_summary import shapes
from fedeffect.estimation.messages.protocol import Limits
from fedeffect.estimation.site.cohort.exclusions import with_excluded
from fedeffect.estimation.site.cohort.selection import Ending, first_rows, select
from fedeffect.estimation.site.workspace import Workspace
from fedeffect.exact.message import Message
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
