"""A dry run's answer: a site's Profile summary, and its part of the network's counts."""

from dataclasses import replace

import numpy as np

from fedeffect.cohort.flat.exclusions import excluded_rows
from fedeffect.cohort.flat.membership import CohortMembership
from fedeffect.cohort.flat.selection import first_rows, select
from fedeffect.cohort.profile import profile_round
from fedeffect.cohort.profile.empty_cohort import with_criterion
from fedeffect.cohort.rows import Ending
from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.draft import Draft
from fedeffect.messages.cohort.dry_run_summary import dry_run_layout
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.messages.request import Header
from fedeffect.study.model import Question
from fedeffect.study.table import Table, spans


def answer(header: Header, table: Table, limits: Limits, workspace: Workspace) -> Draft:
    question = header.question
    try:
        draft = profile_round.answer(header, table, limits, workspace)
    except NotEstimable as refusal:
        if refusal.cohort_rows == 0:
            raise with_criterion(refusal, question, table, limits) from None
        raise
    census = CohortMembership(question, table).census()
    sums = {
        "further rows": np.subtract(census.rows, census.patients),
        "lost": census.attrition_for_total(limits),
        "excluded": excluded_rows(question, table, limits),
        "events": _patients_with_events(question, table, workspace),
    }
    return replace(draft, sums=dry_run_layout(question).pack(census.patients, sums))


def _patients_with_events(question: Question, table: Table, workspace: Workspace) -> int:
    patients = 0
    for span in spans(table) if question.outcome_type != "continuous" else ():
        workspace.checkpoint()
        rows = select(question, table, *span)
        had_event = rows.outcome == 1 if rows.ending is None else rows.ending == Ending.EVENT
        patients += int(np.count_nonzero(first_rows(table.keys(*span)[rows.kept & had_event])))
    return patients
