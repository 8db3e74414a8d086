"""Series of studies. Each member is an ordinary study, and `series/ID` only lists them.

That record is written first, and each member's id follows from it. So a submission that is cut short
shows which members it lacks, and repeating it queues just those.
"""

import asyncio
import dataclasses
from collections import Counter, defaultdict
from collections.abc import Iterator
from functools import partial
from itertools import pairwise
from typing import Any

import msgspec
from cachetools import LRUCache
from msgspec.structs import replace

from fedeffect.coordinator.async_cache import AsyncCache
from fedeffect.coordinator.components import Components
from fedeffect.coordinator.services import listing
from fedeffect.coordinator.services.denied import Denied
from fedeffect.coordinator.services.figures import of_counts, of_estimate
from fedeffect.coordinator.services.studies import StudyLookup, StudyService, Turn
from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.archive import ArchiveEntry
from fedeffect.coordinator.state.earlier_defaults import as_stored_up_to_060
from fedeffect.dictionary.guesses import ListedGuess
from fedeffect.exact.message import canonical_json, sha256
from fedeffect.ledger.interface import MAX_VALUE_BYTES
from fedeffect.ledger.tasks import pages
from fedeffect.study.model import Study, StudyError
from fedeffect.study.pair import Pair
from fedeffect.study.parse import folded
from fedeffect.study.series import (
    MAX_ESTIMATES,
    MAX_MEMBERS,
    SeriesMember,
    measure_of,
    outcome_definition,
    parse_series,
)
from fedeffect.wire import api, study_api

SERIES = "series/"
FIGURES_CACHED = 2 * MAX_ESTIMATES  # outcomes
STUDIES_CACHED = 4 * MAX_MEMBERS
MEMBERS_AT_ONCE = 32
"""Members that are written together share their syncs (journal/overload.md)."""

_BY_URGENCY: tuple[api.MemberState, ...] = ("pending", "unsubmitted", "failed", "cancelled", "published")


class _Entry(msgspec.Struct, frozen=True):
    name: str
    changes: tuple[str, ...]
    measure: str
    pair: Pair | None = None


class _Titled(msgspec.Struct, frozen=True):
    title: str


class _Listed(records.StoredRecord, frozen=True, kw_only=True):
    """`studies` is a hash of what the members ask, by which a key that is used again is checked."""

    owner: str
    key: str
    title: str
    dry_run: bool
    time: float
    studies: str
    members: tuple[_Entry, ...]
    file: dict[str, Any] | None = None
    """As it was submitted, so that a hospital can approve it as a whole, unless that is too large to keep."""


async def _turn(earlier: asyncio.Event, own: asyncio.Event) -> None:
    """Members are checked together, and take their places in order."""
    await earlier.wait()
    own.set()


class SeriesService:
    def __init__(self, components: Components, studies: StudyService) -> None:
        self._components, self._studies = components, studies
        self._figures: AsyncCache[study_api.Figures] = AsyncCache(
            FIGURES_CACHED, lambda figures: 1 + len(figures.outcomes)
        )
        self._outcomes: LRUCache[tuple[str, float], tuple[str, str, str]] = LRUCache(STUDIES_CACHED)
        self._rows: LRUCache[tuple[str, int], str] = LRUCache(FIGURES_CACHED)

    async def submit(self, owner: str, submission: study_api.Submission) -> study_api.Series:
        id = api.SERIES_PREFIX + records.study_id(owner, submission.key)
        try:
            members, digest = await self._components.compute.aside(owner, partial(_parsed, submission))
        except StudyError as error:
            raise Denied(400, str(error)) from error
        listed = _Listed(
            owner=owner,
            key=submission.key,
            title=submission.study.get("title", ""),
            dry_run=submission.dry_run,
            time=self._components.calendar(),
            studies=digest,
            members=tuple(_Entry(each.name, each.changes, each.measure, each.pair) for each in members),
        )
        if (value := (await self._components.ledger_cache.sync()).get(SERIES + id)) is None:
            await self._check(owner, members)
            if len(value := records.encode(listed)) > MAX_VALUE_BYTES:
                raise Denied(413, f"The series is larger than the limit of {MAX_VALUE_BYTES >> 10} KiB.")
            # Its keys are not sorted, since the order of [arms] decides each pair's target.
            if len(whole := msgspec.json.encode(replace(listed, file=submission.study))) <= MAX_VALUE_BYTES:
                value = whole
            value = await self._components.ledger.create(SERIES + id, value)
        stored = msgspec.json.decode(value, type=_Listed)
        if stored.studies != digest:
            members = await self._as_begun_by_an_earlier_release(id, stored, members)
        if not members or stored.dry_run != listed.dry_run:
            raise Denied(
                409, f"The key {submission.key!r} already names another series, {id}. Use a new key."
            )
        for page in pages(members, MEMBERS_AT_ONCE):
            placed = [asyncio.Event() for _ in range(len(page) + 1)]
            placed[0].set()
            turns = (partial(_turn, *pair) for pair in pairwise(placed))
            queueing = (self._queue(id, listed, *each) for each in zip(page, turns, strict=True))
            for failure in filter(None, await asyncio.gather(*queueing, return_exceptions=True)):
                raise failure
        return await self.show(id)

    async def _queue(self, id: str, listed: _Listed, member: SeriesMember, turn: Turn) -> None:
        study = records.study_id(listed.owner, key := _key(id, member.name))
        try:
            if (await self._components.ledger_cache.sync()).get(records.STUDIES + study) is None:
                await self._studies.queue(
                    study, listed.owner, member.study, listed.dry_run, id, turn, len(listed.members)
                )
            if (await self._studies.find(study)).submitted.series != id:
                raise Denied(409, f"The key {key!r} already names another study, {study}.")
        except (Denied, StudyError) as error:
            rest = f"Series {id} is partly queued. Submit it again with the key {listed.key!r}."
            raise Denied(
                error.status if isinstance(error, Denied) else 400, f"In {member.name!r}: {error} {rest}"
            ) from error
        finally:
            await turn()  # in case it took none

    async def file(self, id: str | None) -> study_api.SeriesFile:
        value = (await self._components.ledger_cache.sync()).get(f"{SERIES}{id}")
        return study_api.SeriesFile(file=msgspec.json.decode(value, type=_Listed).file if value else None)

    async def show(self, id: str, is_brief: bool = False) -> study_api.Series:
        """A brief one lacks the studies' figures."""
        if (value := (view := await self._components.ledger_cache.sync()).get(SERIES + id)) is None:
            raise Denied(404, f"There is no series {id!r}.")
        listed, members = msgspec.json.decode(value, type=_Listed), []
        definitions = []
        awaited: set[str] = set()
        guesses: dict[ListedGuess, None] = {}
        for entry in listed.members:
            definitions.append("")
            study = records.study_id(listed.owner, _key(id, entry.name))
            member = study_api.Member(
                name=entry.name,
                study=study,
                state="unsubmitted",
                changes=entry.changes,
                measure=entry.measure,
                pair=entry.pair,
            )
            if view.get(records.STUDIES + study) is not None:
                found = self._studies.found(view, study)
                outcome, measure, definitions[-1] = await self._outcome_of(found)
                guesses |= dict.fromkeys(found.guesses)
                stage = found.latest
                if stage.state == "pending" and stage.round:
                    awaited.update(self._studies.status(found).waiting_for)
                result = None if is_brief else stage.result
                figures = await self._read(result, outcome, listed.dry_run) if result else None
                member = replace(
                    member,
                    measure=measure,
                    state=stage.state,
                    reason=stage.reason,
                    version=stage.version,
                    figures=figures,
                    is_open=bool(stage.version) and not stage.closed,
                )
            members.append(member)
        return study_api.Series(
            series=id,
            state=min((member.state for member in members), key=_BY_URGENCY.index),
            title=listed.title,
            owner=listed.owner,
            key=listed.key,
            submitted=listed.time,
            dry_run=listed.dry_run,
            members=tuple(_told_apart(members, definitions)),
            waiting_for=tuple(sorted(awaited)),
            guesses=tuple(guesses),
        )

    async def folded(
        self, before: int | None, owner: str | None, state: str | None
    ) -> tuple[study_api.Listing, dict[str, Counter[api.State]]]:
        """A page of studies in which a series has one row, and the states of the studies behind each such."""
        ledger_cache = self._components.ledger_cache
        await ledger_cache.sync()

        def row_of(line: ArchiveEntry) -> str | None:
            if owner not in (None, line.owner) or state not in (None, line.state):
                return None
            if (key := (line.id, line.place)) not in self._rows:
                self._rows[key] = self._studies.found(ledger_cache.view, line.id).submitted.series or line.id
            return self._rows[key]

        rows, cursor = await listing.page(ledger_cache, api.PAGE, before, row_of)
        shown, states = [], {}
        for row, lines in rows.items():
            status = await self._studies.listed(lines[0].id)
            if len(lines) > 1 and (value := ledger_cache.view.get(SERIES + row)):
                states[row] = Counter(line.state for line in lines)
                status = study_api.Status(
                    study=row,
                    state=min(states[row], key=_BY_URGENCY.index),
                    title=msgspec.json.decode(value, type=_Titled).title,
                    owner=status.owner,
                    submitted=status.submitted,
                    dry_run=status.dry_run,
                )
            shown.append(status)
        return study_api.Listing(studies=tuple(shown), before=cursor), states

    async def _outcome_of(self, found: StudyLookup) -> tuple[str, str, str]:
        """Its name, measure and definition."""
        if (known := self._outcomes.get(key := (found.id, found.submitted.time))) is None:
            asked = msgspec.json.decode(found.submitted.study, type=Study)
            known = self._outcomes[key] = asked.outcome, measure_of(asked), outcome_definition(asked)
            await asyncio.sleep(0)  # a large series takes a while, and other calls go on
        return known

    async def _as_begun_by_an_earlier_release(
        self, id: str, listed: _Listed, members: list[SeriesMember]
    ) -> list[SeriesMember]:
        """The members with the defaults that the series began with, or none if it is another series.

        An earlier release hashed other keys, so the studies that it has queued are compared instead.
        """
        view, queued = await self._components.ledger_cache.sync(), {}
        for entry in listed.members:
            if view.get(records.STUDIES + (study := records.study_id(listed.owner, _key(id, entry.name)))):
                queued[entry.name] = self._studies.found(view, study).submitted
        is_earlier = any(not each.protocol for each in queued.values())
        if any(each.is_from_before_070 for each in queued.values()):
            members = [dataclasses.replace(each, study=as_stored_up_to_060(each.study)) for each in members]

        def is_same() -> bool:
            stored = {name: msgspec.json.decode(each.study, type=Study) for name, each in queued.items()}
            given = {each.name: each.study for each in members}
            if _digest(given) == listed.studies:
                return True
            if given.keys() != {entry.name for entry in listed.members}:
                return False
            is_comparable = is_earlier or stored.keys() == given.keys()
            return is_comparable and _digest(stored) == _digest({name: given[name] for name in stored})

        return members if await self._components.compute.aside(listed.owner, is_same) else []

    async def _check(self, owner: str, members: list[SeriesMember]) -> None:
        """Checks every member before any is queued."""
        for member in members:
            try:
                await self._studies.check(owner, member.study)
            except StudyError as error:
                raise Denied(400, f"In {member.name!r}: {error}") from error

    async def _read(self, result: str, outcome: str, is_dry_run: bool) -> study_api.Figures:
        async def read() -> study_api.Figures:
            content = await self._components.ledger.read_file(result)
            return of_counts(content) if is_dry_run else of_estimate(content, result, outcome)

        return await self._figures.get(result, read)


def _parsed(submission: study_api.Submission) -> tuple[list[SeriesMember], str]:
    members = parse_series(submission.study)
    return members, _digest({member.name: member.study for member in members})


def _digest(studies: dict[str, Study]) -> str:
    return sha256(canonical_json({name: folded(study) for name, study in studies.items()}))


def _told_apart(members: list[study_api.Member], definitions: list[str]) -> Iterator[study_api.Member]:
    """Outcomes that share a name but not a definition get a plot each, labelled with the definition."""
    meanings = defaultdict(set)
    for member, definition in zip(members, definitions, strict=True):
        if member.state != "unsubmitted":
            meanings[member.measure].add(definition)
    for member, definition in zip(members, definitions, strict=True):
        is_ambiguous = definition and len(meanings[member.measure]) > 1
        label = f"{member.measure} ({definition})" if is_ambiguous else member.measure
        yield replace(member, measure=label)


def _key(series: str, name: str) -> str:
    return f"{series}/{name}"
