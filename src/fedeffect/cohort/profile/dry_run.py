"""A dry run's answer: a site's Profile summary, with further counts."""

from dataclasses import replace

import numpy as np
from msgspec import structs

from fedeffect.cohort.flat.exclusions import with_excluded
from fedeffect.cohort.flat.membership import CohortMembership
from fedeffect.cohort.flat.selection import first_rows, select
from fedeffect.cohort.profile import profile_round
from fedeffect.cohort.rows import Ending
from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.draft import Draft
from fedeffect.exact.message import Message
from fedeffect.messages import layout
from fedeffect.messages.cohort.dry_run_summary import shapes
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.messages.request import Header
from fedeffect.study.model import Question
from fedeffect.study.table import Table, spans

_ONLY_IN_TOTALS = "It has too few patients in an arm to give its own counts, but the study will include it."


def answer(header: Header, table: Table, limits: Limits, workspace: Workspace) -> Draft:
    """A dry run's counts are not sealed, so a site may be too small for it and not for the study."""
    unsealed = structs.replace(limits, seals=False)
    try:
        draft = profile_round.answer(header, table, unsealed, workspace)
    except NotEstimable as refusal:
        CohortMembership(header.question, table).census().check(limits)
        if limits.seals and refusal.cohort_rows:
            raise NotEstimable(_ONLY_IN_TOTALS, refusal.cohort_rows) from refusal
        raise
    return _added_to(draft, header.question, table, unsealed, workspace)


def _added_to(draft: Draft, question: Question, table: Table, limits: Limits, workspace: Workspace) -> Draft:
    arrays = {**draft.summary.arrays, **layout.zeros(shapes(question))}
    for span in spans(table) if arrays["events"].size else ():
        workspace.checkpoint()
        rows = select(question, table, *span)
        had_event = rows.outcome == 1 if rows.ending is None else rows.ending == Ending.EVENT
        arrays["events"] += np.count_nonzero(first_rows(table.keys(*span)[rows.kept & had_event]))
    return with_excluded(replace(draft, summary=Message({}, arrays)), question, table, limits)
