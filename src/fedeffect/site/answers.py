"""A site's answer to each round: the one entry point to its work on rows."""

from typing import cast

from msgspec.structs import replace

from fedeffect.cohort.profile import dry_run, profile_round
from fedeffect.cohort.profile.provenance import common_measurements, with_provenance
from fedeffect.cohort.table.absent_columns import WithBlanks
from fedeffect.cohort.table.study_table import StudyTable
from fedeffect.cohort.vetting import unrecorded_outcomes
from fedeffect.cohort.vetting.columns import vet
from fedeffect.cohort.vetting.inquiry import UnlikeOthers
from fedeffect.cohort.vetting.missing_codes import with_stray_codes
from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.draft import Draft
from fedeffect.exact.message import Message
from fedeffect.messages.cohort.provenance import with_measurements
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.messages.request import SHARED_STEPS, Header, core_of, header_of, with_header
from fedeffect.messages.sections import asked_of
from fedeffect.site import pooled_answers
from fedeffect.study.conditions import ColumnMismatch
from fedeffect.study.omop.events import CohortTable
from fedeffect.study.other_outcomes import as_recorded, for_every_outcome, only_for_other_outcomes
from fedeffect.study.table import Table


def vetted(request: Message, site: str, table: Table, limits: Limits, workspace: Workspace) -> Table:
    """The table as the study reads it. Raises NotEstimable, so it comes before any use of a kept answer."""
    header = header_of(request)
    if not header.question.intake.is_mapped:
        recorded = unrecorded_outcomes.as_recorded(header, cast(CohortTable, table), limits)
        return WithBlanks(recorded, header.question)
    return _vetted_flat(header, site, table, limits, workspace, frozenset())


def _vetted_flat(
    header: Header, site: str, stored: Table, limits: Limits, workspace: Workspace, miscoded: frozenset[str]
) -> StudyTable:
    """A miscoded column that only the other outcomes read costs the site its place in those alone."""
    table = StudyTable(stored, header, site, workspace, miscoded)
    try:
        vet(
            replace(header, question=as_recorded(header.question, table.kinds)),
            table,
            limits,
            workspace.store,
        )
    except UnlikeOthers as unlike:
        if unlike.column not in only_for_other_outcomes(header.question) - miscoded:
            raise
        return _vetted_flat(header, site, stored, limits, workspace, miscoded | {unlike.column})
    except ColumnMismatch as error:
        raise NotEstimable(str(error)) from error
    dictionary = with_stray_codes(header.dictionary, header.question, table, workspace.store)
    if dictionary == header.dictionary:
        return table
    return StudyTable(stored, replace(header, dictionary=dictionary), site, workspace, miscoded)


def answer(request: Message, site: str, table: Table, limits: Limits, workspace: Workspace) -> Draft:
    """A pure function of the request, the site's name, its rows and its limits. May raise NotEstimable.

    For a study of OMOP tables, the table is a `CohortTable`.
    """
    header = header_of(request)
    if header.sections:
        sections = asked_of(request, site).items()
        return Draft.of_sections({at: answer(its, site, table, limits, workspace) for at, its in sections})
    if not header.question.intake.has_provenance or header.step not in ("profile", "score"):
        return _answer(request, site, table, limits, workspace)
    compiled = cast(CohortTable, table)
    is_described = header.step == "profile" and not header.counts_only
    offered = common_measurements(compiled, limits) if is_described else []
    asked = request
    if offered:
        described = with_measurements(for_every_outcome(header.question), offered)
        asked = with_header(request, replace(header, question=described))
    draft = _answer(asked, site, table, limits, workspace)
    return with_provenance(draft, request, compiled, limits, offered)


def _answer(request: Message, site: str, table: Table, limits: Limits, workspace: Workspace) -> Draft:
    compiled = None
    if header_of(request).question.intake.has_history:
        compiled = unrecorded_outcomes.as_recorded(header_of(request), cast(CohortTable, table), limits)
    table = vetted(request, site, table, limits, workspace)
    if header_of(request).step in SHARED_STEPS:
        request = core_of(request)
    header = header_of(request)
    try:
        if header.encoding is None:
            first_round = dry_run.answer if header.dry_run else profile_round.answer
            return first_round(header, table, limits, workspace)
        return pooled_answers.answer(request, site, table, compiled, limits, workspace)
    except ColumnMismatch as error:
        raise NotEstimable(str(error)) from error
