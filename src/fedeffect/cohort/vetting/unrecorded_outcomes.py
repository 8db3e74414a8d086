"""Decides what a site of OMOP tables sits out of: the outcomes that it does not record, though others do, and
whatever rests on records that are in doubt.

The first is judged by the whole database, so a cohort that happens to have no event stays in.
"""

from collections import defaultdict
from collections.abc import Collection, Iterator
from functools import lru_cache
from typing import Any, cast

from fedeffect.cohort.profile.tallying import own_description
from fedeffect.cohort.vetting.inquiry import ADJUSTED
from fedeffect.disclosure.account import for_database
from fedeffect.disclosure.decisions import always_enough, are_enough, is_enough
from fedeffect.messages.cohort.conventions import SURELY_EXPECTED, Units
from fedeffect.messages.cohort.provenance import mark_of_names
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.messages.request import Header
from fedeffect.study.model import Question
from fedeffect.study.omop.checks import unused_sets
from fedeffect.study.omop.columns import days_to
from fedeffect.study.omop.design import design_of, outcomes_of
from fedeffect.study.omop.domains import TABLES
from fedeffect.study.omop.events import CohortTable, Doubt, Events, Provenance
from fedeffect.study.omop.reasons import REASONS, in_words
from fedeffect.study.omop.sets import as_set
from fedeffect.study.other_outcomes import only_for_other_outcomes
from fedeffect.study.roles import Role, uses


def are_common(stated: Provenance, limits: Limits) -> dict[str, bool]:
    """For each outcome, whether enough people in the whole database have a record of it."""
    return {
        name: _is_common(patients, stated.set_hashes.get(name, 0), for_database(limits, stated, name))
        for name, (patients, _) in stated.outcomes.items()
    }


@lru_cache(maxsize=4096)
def _is_common(patients: int, set_hash: int, limits: Limits) -> bool:
    """Cached, since every round asks it of every outcome."""
    return bool(are_enough([patients], limits, "outcome", set_hash)[0])


def unrecorded_outcomes(header: Header, stated: Provenance, limits: Limits) -> dict[str, str]:
    """Each with its cause."""
    least = max(SURELY_EXPECTED, 2 * always_enough(limits))
    common = are_common(stated, limits)
    lost = _lost(header, stated, limits)
    causes = {name: lost[name, None] for name in stated.outcomes if (name, None) in lost}
    for name, usual in header.usual_outcomes.items():
        if common[name] or name in causes or name not in stated.set_hashes:
            continue
        if not {*usual.domains} & {*stated.domains}:
            causes[name] = (
                f"other sites hold it among their {' or '.join(usual.domains)} records, and that table is "
                "absent, empty or not allowed by the site's policy"
            )
        elif usual.least_share * stated.people_for(name) >= least:
            causes[name] = (
                "next to nobody in its whole database has a record of it, though many would at the other "
                "sites' lowest rate. Check how the site codes it"
            )
    return causes


def weighty_doubts(header: Header, stated: Provenance, limits: Limits) -> Iterator[Doubt]:
    """Those that could move this study's answer."""
    question = header.question
    for name, usual in header.local_names.items():
        if (own := stated.local_names.get(name)) and mark_of_names(own) != usual:
            yield Doubt(
                reason="other names", concept_set=name, patients=None, tolerated=0, example=(own, None)
            )
    for doubt in relevant_doubts(question, [each for each in stated.doubts if each.could_matter]):
        if _is_enough(doubt.patients, doubt, stated, limits, "loss", least=doubt.tolerated or 0):
            yield doubt


def relevant_doubts(question: Question, doubts: Collection[Doubt]) -> Iterator[Doubt]:
    """Those about records that this study reads. One cohort serves many studies."""
    if not doubts:
        return
    roles, unused = defaultdict[str | None, set[Role]](set), unused_sets(question)
    for role, column in uses(question):
        roles[column].add(role)
    for doubt in (each for each in doubts if each.concept_set not in unused):
        is_read_otherwise = any(roles[doubt.column] <= roles[each] for each in doubt.unless)
        if doubt.column is None or (roles[doubt.column] and not is_read_otherwise):
            yield doubt


def _is_enough(
    patients: int | None, doubt: Doubt, stated: Provenance, limits: Limits, use: str, least: int = 0
) -> bool:
    about = (
        use,
        doubt.reason,
        stated.set_hashes.get(doubt.concept_set or ""),
        doubt.column,
        doubt.unless,
        doubt.only_warns,
    )
    return patients is None or is_enough(patients, limits, *about, least=least)


def stops(header: Header, doubt: Doubt) -> bool:
    """Whether such a doubt leaves the site out, of the study or of an outcome. If not, results warn."""
    if doubt.only_warns:
        return False
    if doubt.reason == "absent tables":
        return doubt.domain in header.homes.get(doubt.concept_set or "", ())
    when = REASONS[doubt.reason].stops
    if when == "if it selects" and doubt.column:
        return any(column == doubt.column and role not in ADJUSTED for role, column in uses(header.question))
    return when != "never"


def _lost(header: Header, stated: Provenance, limits: Limits) -> dict[tuple[str | None, str | None], str]:
    """The causes for which the site sits out, by concept set and by column."""
    causes: dict[tuple[str | None, str | None], str] = {}
    sets = header.question.concepts or {}
    for doubt in (each for each in weighty_doubts(header, stated, limits) if stops(header, each)):
        name, patients = doubt.example or ("", 0)
        example = name if _is_enough(patients, doubt, stated, limits, "example") else ""
        table = TABLES[doubt.domain] if doubt.domain else ""
        cause = in_words(doubt.reason, example, table)
        setting = as_set(sets[doubt.concept_set]).during if doubt.concept_set else None
        if setting and doubt.reason in ("other visits", "unmapped visits", "blank ends"):
            cause = f"it counts only during {setting!r}, and {cause}"
        causes.setdefault((doubt.concept_set, doubt.column), cause)
    if not causes:
        return causes
    design = design_of(header.question)
    for name in design.named:
        for other in sorted(design.with_settings([name]) - {name}):
            if inner := causes.get((other, None)):
                link = "counts only during" if other == design.concepts[name].during else "rests on"
                causes.setdefault((name, None), f"it {link} {other!r}, and {inner}")
    return causes


def _rescaled(header: Header, table: CohortTable, limits: Limits) -> dict[tuple[str | None, str | None], str]:
    """The lookbacks that seem to be in other units, by the test that a flat table's columns get."""
    return {
        (None, each.column): in_words("other scales")
        for each in header.conventions
        if isinstance(each, Units) and each.column in table.kinds and not table.provenance.accepts_scales
        if each.doubt(own_description(table, each.column, limits))
    }


def _check_cohort(question: Question, lost: dict[tuple[str | None, str | None], str]) -> None:
    design = design_of(question)
    read = {column for _, column in uses(question)} - {*design.outcomes, *map(days_to, design.outcomes)}
    read -= only_for_other_outcomes(question).intersection(design.measures or ())
    for (name, column), cause in lost.items():
        if column:
            raise NotEstimable(f"The site cannot tell its patients' {column!r} rightly: {cause}.")
        if name is None:
            raise NotEstimable(f"The site cannot follow its patients rightly: {cause}.")
        if name in (*design.arms, *design.censoring) or read.intersection(design.columns_of(name)):
            raise NotEstimable(f"The concept set {name!r} cannot be used here: {cause}.")


def as_recorded(header: Header, table: CohortTable, limits: Limits) -> CohortTable:
    """The table without those outcomes. Raises NotEstimable if the main one, or the cohort, is at fault."""
    causes = unrecorded_outcomes(header, table.provenance, limits)
    main = outcomes_of(header.question)[0]
    if main in causes:
        raise NotEstimable(f"The site does not record the outcome {main!r} in full: {causes[main]}.")
    if lost := _lost(header, table.provenance, limits) | _rescaled(header, table, limits):
        _check_cohort(header.question, lost)
    measures = (name for name, each in (header.question.measures or {}).items() if each.concepts in causes)
    return cast(CohortTable, _WithoutOutcomes(table, {*causes, *measures})) if causes else table


class _WithoutOutcomes:
    def __init__(self, table: CohortTable, outcomes: Collection[str]) -> None:
        self._table = table
        self.kinds = {column: kind for column, kind in table.kinds.items() if column not in outcomes}

    def events(self, outcome: str, start: int, stop: int) -> Events | None:
        return self._table.events(outcome, start, stop) if outcome in self.kinds else None

    def __getattr__(self, name: str) -> Any:
        return getattr(self._table, name)
