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
    dispute: str | None
    """Why the hospitals' declarations settle no unit, if so. `dictionary` then has one of them."""

    def marked(self, participants: Participants, named: Collection[str]) -> Participants:
        """As a plan from these readings has them. Its requests have exceptions only for the `named`."""
        marked = {}
        for site, each in participants.items():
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
        return await self._compute.aside(
            active.submitted.owner, partial(_read, question, shared, earlier, hospitals)
        )

    async def guesses(self, active: ActiveStudy, readings: Readings) -> tuple[ListedGuess, ...]:
        question, columns = active.study.question(), self._roster.columns
        return await self._compute.aside(
            active.submitted.owner,
            lambda: readings.hospitals.guesses(question, readings.dictionary, columns.offered_to(question)),
        )


def _read(
    question: Question, shared: Dictionary, earlier: Mapping[str, SiteMembership], hospitals: Hospitals
) -> Readings:
    try:
        dictionary, dispute = hospitals.with_declarations(question, shared), None
    except StudyError as error:
        dictionary, dispute = hospitals.with_declarations(question, shared, breaks_ties=True), str(error)
    entries = dictionary.columns.values()
    named = {_ANY_SITE, *dictionary.row_at}.union(*(each.at.keys() | each.blank_at for each in entries))
    return Readings(
        earlier, hospitals, dictionary, {site: _mark(dictionary, site) for site in named}, dispute
    )


def _mark(dictionary: Dictionary, site: str) -> str | None:
    """Stands for all that a declaration can change at that site."""
    told = ((name, each.blank_for(site), each.at.get(site)) for name, each in dictionary.columns.items())
    columns, row = sorted(each for each in told if any(each[1:])), dictionary.row_for(site)
    return sha256(canonical_json([row, columns]))[:12] if columns or row else None
