"""Finds the outcomes that a site's OMOP tables do not record, though others do, or record only in part.

It judges by the whole database, so a cohort that happens to have no event is never left out.
"""

from collections.abc import Collection
from functools import lru_cache
from typing import Any, cast

from fedeffect.disclosure.decisions import always_enough, are_enough, is_enough
from fedeffect.messages.cohort.conventions import SURELY_EXPECTED
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.messages.request import Header
from fedeffect.study.model import Question
from fedeffect.study.omop.columns import days_to
from fedeffect.study.omop.design import design_of
from fedeffect.study.omop.events import CohortTable, Events, Provenance
from fedeffect.study.roles import uses


def are_common(stated: Provenance, limits: Limits) -> dict[str, bool]:
    """For each outcome, whether enough people in the whole database have a record of it."""
    return {
        name: _is_common(patients, stated.set_hashes.get(name, 0), limits)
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
    causes = {name: lost[name] for name in stated.outcomes if name in lost}
    for name, usual in header.usual_outcomes.items():
        if common[name] or name in causes or name not in stated.set_hashes:
            continue
        if not {*usual.domains} & {*stated.domains}:
            causes[name] = (
                f"other sites hold it among their {' or '.join(usual.domains)} records, and that table is "
                "absent, empty or not allowed by the site's policy"
            )
        elif usual.least_share * stated.people >= least:
            causes[name] = (
                "next to nobody in its whole database has a record of it, though many would at the other "
                "sites' lowest rate. Check how the site codes it"
            )
    return causes


def _lost(header: Header, stated: Provenance, limits: Limits) -> dict[str | None, str]:
    """The causes of the losses that could move the answer, by concept set."""
    causes: dict[str | None, str] = {}
    for loss in stated.losses:
        if loss.domain and loss.domain not in header.homes.get(loss.concept_set or "", ()):
            continue
        about = "loss", loss.cause, stated.set_hashes.get(loss.concept_set or "")
        if loss.patients is None or is_enough(loss.patients, limits, *about, least=loss.tolerated):
            causes.setdefault(loss.concept_set, loss.cause)
    for name, concepts in design_of(header.question).concepts.items() if causes else ():
        if concepts.during and concepts.during in causes:
            causes.setdefault(
                name, f"it counts only during {concepts.during!r}, and {causes[concepts.during]}"
            )
    return causes


def _check_cohort(question: Question, lost: dict[str | None, str]) -> None:
    if None in lost:
        raise NotEstimable(f"The site cannot follow its patients rightly: {lost[None]}.")
    design = design_of(question)
    read = {column for _, column in uses(question)} - {*design.outcomes, *map(days_to, design.outcomes)}
    for name in filter(None, lost):
        if name in (*design.arms, *design.censoring) or read.intersection(design.columns_of(name)):
            raise NotEstimable(f"The concept set {name!r} cannot be used here: {lost[name]}.")


def as_recorded(header: Header, table: CohortTable, limits: Limits) -> CohortTable:
    """The table without those outcomes. Raises NotEstimable if the main one, or the cohort, is at fault."""
    causes = unrecorded_outcomes(header, table.provenance, limits)
    main = header.question.outcome
    if main in causes:
        raise NotEstimable(f"The site does not record the outcome {main!r} in full: {causes[main]}.")
    if lost := _lost(header, table.provenance, limits):
        _check_cohort(header.question, lost)
    return cast(CohortTable, _WithoutOutcomes(table, causes)) if causes else table


class _WithoutOutcomes:
    def __init__(self, table: CohortTable, outcomes: Collection[str]) -> None:
        self._table = table
        self.kinds = {column: kind for column, kind in table.kinds.items() if column not in outcomes}

    def events(self, outcome: str, start: int, stop: int) -> Events | None:
        return self._table.events(outcome, start, stop) if outcome in self.kinds else None

    def __getattr__(self, name: str) -> Any:
        return getattr(self._table, name)
