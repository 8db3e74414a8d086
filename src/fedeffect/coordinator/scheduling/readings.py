"""How a study reads each site's table: by the network's dictionary, and by what was declared with that table.

A site's table is fixed only by its first answer, so this is worked out whenever it is needed. A plan keeps a
mark of how it tells each site to read, and no version counts an answer whose mark is out of date.
"""

from collections.abc import Collection, Mapping
from dataclasses import dataclass
from functools import partial

from msgspec import UNSET
from msgspec.structs import replace

from fedeffect.coordinator.compute.interface import Compute
from fedeffect.coordinator.state.active_study import ActiveStudy
from fedeffect.coordinator.state.editions import EDITIONS, latest_edition
from fedeffect.coordinator.state.records import Participants, SiteMembership
from fedeffect.coordinator.state.roster import Roster
from fedeffect.dictionary.guesses import ListedGuess
from fedeffect.dictionary.model import Dictionary
from fedeffect.dictionary.studies import entries_for
from fedeffect.exact.message import canonical_json, sha256
from fedeffect.ledger import Ledger
from fedeffect.planning.cohort.declarations import Hospitals
from fedeffect.study.model import Question, StudyError

_ANY_SITE = ""


@dataclass(frozen=True)
class Readings:
    earlier: Mapping[str, SiteMembership]
    """The registrations of the participants that are pinned to an earlier table."""
    hospitals: Hospitals
    dictionary: Dictionary
    marks: Mapping[str, str | None]
    """For the sites that the dictionary names, and for `_ANY_SITE`."""
    other_units: Mapping[str, Collection[tuple[str, str]]]
    """By site, as a participant keeps them."""
    dispute: str | None
    """Why the hospitals' declarations settle no unit, if so. `dictionary` then has one of them."""

    def marked(self, participants: Participants, named: Collection[str]) -> Participants:
        """As a plan from these readings has them. Its requests have exceptions only for the `named`."""
        marked = {}
        for site, each in participants.items():
            if found := self.other_units.get(site):
                each = replace(each, other_units=tuple(sorted({*each.other_units, *found})))
            mark = self._mark(site if site in named else _ANY_SITE)
            marked[site] = each if mark == each.reading else replace(each, reading=mark, first_score=None)
        return marked

    def misread(self, participants: Participants) -> set[str]:
        """The sites that have answered from rows which their plan told them to read in another way."""
        return {
            site
            for site, each in participants.items()
            if each.answer
            and not (each.answer.refusal and each.answer.refusal.status == "declined")
            and each.reading != self._mark(site)
        }

    def _mark(self, site: str) -> str | None:
        return self.marks.get(site, self.marks[_ANY_SITE])


class Reader:
    def __init__(self, ledger: Ledger, compute: Compute, roster: Roster) -> None:
        self._ledger, self._compute, self._roster = ledger, compute, roster

    async def readings(self, active: ActiveStudy, participants: Participants) -> Readings:
        question, shared = active.study.question(), active.submitted.dictionary
        if active.submitted.guesses is not UNSET:  # release 0.7.0 mixed that day's declarations in
            shared = entries_for(question, latest_edition(await self._ledger.view_of(EDITIONS)).dictionary)
        earlier = await self._roster.superseded(participants, self._ledger)
        hospitals = self._roster.hospitals(participants, earlier, is_omop=question.is_omop)
        tables = {site: (earlier.get(site) or self._roster.sites[site]).table or "" for site in participants}
        shared = _with_past_units(shared, {site: participants[site] for site in earlier})
        return await self._compute.aside(
            active.submitted.owner, partial(_read, question, shared, earlier, hospitals, tables)
        )

    async def guesses(self, active: ActiveStudy, readings: Readings) -> tuple[ListedGuess, ...]:
        question, columns = active.study.question(), self._roster.columns
        return await self._compute.aside(
            active.submitted.owner,
            lambda: readings.hospitals.guesses(question, readings.dictionary, columns.offered_to(question)),
        )


def _with_past_units(shared: Dictionary, superseded: Participants) -> Dictionary:
    """A hospital may declare its next table's unit before it loads that table. So one that has been replaced
    stays in other units, whatever was last declared with it."""
    for site, each in superseded.items():
        for column in (column for table, column in each.other_units if table == each.table):
            entry = shared.entry(column)
            noted = replace(entry, at={site: "other units", **entry.at})
            shared = replace(shared, columns={**shared.columns, column: noted})
    return shared


def _read(
    question: Question,
    shared: Dictionary,
    earlier: Mapping[str, SiteMembership],
    hospitals: Hospitals,
    tables: Mapping[str, str],
) -> Readings:
    try:
        dictionary, dispute = hospitals.with_declarations(question, shared), None
    except StudyError as error:
        dictionary, dispute = hospitals.with_declarations(question, shared, breaks_ties=True), str(error)
    entries = dictionary.columns.values()
    named = {_ANY_SITE, *dictionary.row_at}.union(*(each.at.keys() | each.blank_at for each in entries))
    other_units: dict[str, list[tuple[str, str]]] = {}
    for column, entry in dictionary.columns.items():
        for site in entry.at.keys() & tables.keys():
            if entry.at[site] == "other units":
                other_units.setdefault(site, []).append((tables[site], column))
    marks = {site: _mark(dictionary, site) for site in named}
    return Readings(earlier, hospitals, dictionary, marks, other_units, dispute)


def _mark(dictionary: Dictionary, site: str) -> str | None:
    """Stands for all that a declaration can change at that site."""
    told = ((name, each.blank_for(site), each.at.get(site)) for name, each in dictionary.columns.items())
    columns, row = sorted(each for each in told if any(each[1:])), dictionary.row_for(site)
    return sha256(canonical_json([row, columns]))[:12] if columns or row else None
