"""What analysts can ask of a coordinator. Every answer comes from a view that a majority vouches for."""

import logging
from collections.abc import Awaitable, Callable
from dataclasses import dataclass
from functools import partial

import msgspec
from cachetools import LRUCache

from fedeffect.coordinator.components import Components
from fedeffect.coordinator.compute.interface import Compute
from fedeffect.coordinator.scheduling.rounds import EVERY_SITE
from fedeffect.coordinator.services import listing
from fedeffect.coordinator.services.delays import awaited, progress
from fedeffect.coordinator.services.denied import Denied
from fedeffect.coordinator.services.room import ANY_SITE, check_room
from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.archive import ArchiveEntry
from fedeffect.coordinator.state.earlier_defaults import as_stored_up_to_060
from fedeffect.coordinator.state.editions import latest_edition
from fedeffect.coordinator.state.records import Stage, Submitted
from fedeffect.coordinator.waiting import now
from fedeffect.dictionary.guesses import ListedGuess
from fedeffect.dictionary.model import Dictionary
from fedeffect.dictionary.studies import check_study, entries_for
from fedeffect.exact.message import canonical_json
from fedeffect.identity.pki import Identity
from fedeffect.ledger import View
from fedeffect.ledger.interface import MAX_VALUE_BYTES
from fedeffect.study.check import check_sites
from fedeffect.study.model import Study, StudyError
from fedeffect.study.parse import folded, parse_study
from fedeffect.wire import api, network_api, study_api

log = logging.getLogger(__name__)

FOUND_BYTES = 8 << 20  # the cache of look-ups; a judgement
GUESSES_IN_STAGES = 8  # the first protocol whose versions have their own


@dataclass(frozen=True)
class StudyLookup:
    """A study as of one view: its latest stage, and the stage of the version that was asked for."""

    id: str
    submitted: Submitted
    number: int
    latest: Stage
    shown: Stage

    @property
    def guesses(self) -> tuple[ListedGuess, ...]:
        return self.shown.guesses if self.shown.format >= GUESSES_IN_STAGES else self.submitted.guesses or ()


Turn = Callable[[], Awaitable[None]]


class StudyService:
    def __init__(self, components: Components, compute: Compute) -> None:
        self._components, self._ledger_cache, self._compute = components, components.ledger_cache, compute
        self._submitting: dict[str, str] = {}
        self._latest: LRUCache[str, StudyLookup] = LRUCache(
            FOUND_BYTES, lambda f: len(f.submitted.study) + 2048
        )

    async def submit(
        self,
        owner: str,
        submission: study_api.Submission,
        series: str | None = None,
        turn: Turn | None = None,
    ) -> StudyLookup:
        """With a `turn`, it waits for that before it takes its place in the queue."""
        id = records.study_id(owner, submission.key)
        try:
            study = await self._compute.aside(owner, partial(parse_study, submission.study))
            if (await self._ledger_cache.sync()).get(records.STUDIES + id) is None:
                await self.queue(id, owner, study, submission.dry_run, series, turn)
        except StudyError as error:
            raise Denied(400, str(error)) from error
        found = await self.find(id)
        stored = await self._compute.aside(owner, partial(folded, _definition(found)))
        if found.submitted.is_from_before_070:
            stored, study = as_stored_up_to_060(stored), as_stored_up_to_060(study)
        if (stored, found.submitted.dry_run) != (study, submission.dry_run):
            raise Denied(409, f"The key {submission.key!r} already names another study, {id}. Use a new key.")
        return await self._shown(found)

    async def find(self, study: str, version: int | None = None) -> StudyLookup:
        return self.found(await self._ledger_cache.sync(), study, version)

    async def wait(self, study: str, version: int | None, wait_s: float, after: int) -> StudyLookup:
        """As `find`, once the study has a version later than `after` or never will, or time is up."""
        until = now() + min(wait_s, api.MAX_WAIT_S)
        while True:
            found = self.found(await self._ledger_cache.sync_study(study), study, version)
            if found.latest.closed or found.latest.version > after or now() >= until - 0.002:
                return await self._shown(found)
            if self._ledger_cache.lines[study].number == found.number:
                await self._ledger_cache.changed.wait(until - now(), study)

    async def list(
        self, limit: int, before: int | None, owner: str | None, state: str | None, search: str = ""
    ) -> study_api.Listing:
        await self._ledger_cache.sync()
        words = search.casefold().split()

        def row_of(line: ArchiveEntry) -> str | None:
            is_wanted = owner in (None, line.owner) and state in (None, line.state)
            return line.id if is_wanted and listing.mentions(self._ledger_cache.view, line, words) else None

        rows, cursor = await listing.page(self._ledger_cache, limit, before, row_of)
        shown = [await self.listed(study) for study in rows]
        return study_api.Listing(
            studies=tuple(each for each in shown if state in (None, each.state)), before=cursor
        )

    async def listed(self, study: str) -> study_api.Status:
        return self.status(await self._shown(self.found(self._ledger_cache.view, study)))

    async def cancel(self, caller: Identity, study: str) -> StudyLookup:
        while not (found := await self._owned(caller, study)).latest.closed and not found.latest.version:
            stage = found.latest.ended("cancelled", f"It was cancelled by {caller.name}.")
            await self._components.stages.write(study, found.number, stage)
        if found.latest.state == "published":
            raise Denied(
                409, f"Study {study} has published, and its estimate stands. You can close it instead."
            )
        return found

    async def close(self, caller: Identity, study: str) -> StudyLookup:
        while not (found := await self._owned(caller, study)).latest.closed:
            if found.latest.state == "pending":
                raise Denied(409, f"Study {study} has not published yet. You can cancel it instead.")
            await self._components.stages.write(study, found.number, found.latest.ended("published"))
        return found

    async def export(self, caller: Identity, study: str, version: int | None, nonce: str) -> StudyLookup:
        """The version to export, once the export is in the log."""
        found = await self.published(study, version)
        if caller.role != "auditor" and caller != Identity("analyst", found.submitted.owner):
            raise Denied(
                403, f"Only {found.submitted.owner}, who owns study {study}, or an auditor may export it."
            )
        line = network_api.Export(
            role=caller.role, name=caller.name, version=found.shown.version, time=self._components.calendar()
        )
        await self._components.ledger.create(f"{records.EXPORTS}{study}/{nonce}", records.encode(line))
        log.info("export", extra={"study": study, "version": line.version, "by": caller.name})
        return found

    async def exports(self, study: str) -> network_api.Exports:
        view = await self._ledger_cache.sync()
        _find(view, study, None)
        lines = (
            msgspec.json.decode(v, type=network_api.Export)
            for _, v in view.scan(f"{records.EXPORTS}{study}/")
        )
        return network_api.Exports(exports=tuple(sorted(lines, key=lambda line: line.time)))

    async def published(self, study: str, version: int | None) -> StudyLookup:
        found = await self.find(study, version)
        if not found.shown.version:
            what = "a dry run" if found.submitted.dry_run else found.latest.state
            raise Denied(409, f"Study {study} is {what}, so it has no estimate.")
        return found

    async def _shown(self, found: StudyLookup) -> StudyLookup:
        """Waits until the progress that `status` gives is that of the look-up, which may have moved on."""
        if found.latest.state != "pending":
            return found
        await self._ledger_cache.current(found.id)
        return self.found(self._ledger_cache.view, found.id)

    def status(self, found: StudyLookup) -> study_api.Status:
        stage, submitted = found.latest, found.submitted
        waiting_for, standing = self._progress(found) if stage.state == "pending" else ((), None)
        return study_api.Status(
            study=found.id,
            state=stage.state,
            title=submitted.title,
            owner=submitted.owner,
            submitted=submitted.time,
            dry_run=submitted.dry_run,
            waiting_for=waiting_for,
            reason=stage.reason,
            progress=standing,
            versions=stage.version,
            closed=stage.closed,
            missed_planning=found.shown.missed_planning,
            unsealed=found.shown.unsealed,
            series=submitted.series,
        )

    def found(self, view: View, study: str, version: int | None = None) -> StudyLookup:
        """A study as of a view. The last look-up is reused unless the ledger cache has a later stage."""
        line = self._ledger_cache.lines.get(study)
        found = self._latest.get(study) if version is None else None
        if found is None or not (found.number == line.number if line else found.latest.closed):
            if line is not None and view.position >= self._ledger_cache.view.position:
                _check_held(view, line)
            found = _find(view, study, version)
            if version is None:
                self._latest[study] = found
        return found

    def _progress(self, found: StudyLookup) -> tuple[tuple[str, ...], study_api.Progress]:
        active = self._ledger_cache.active.get(found.id)
        stuck = self._components.gossip.health_monitor.why_stuck(found.id)
        if active is None:
            sites = self._ledger_cache.roster.chosen_by(_definition(found)).participants
            staying = sorted(sites.keys() - self._ledger_cache.roster.withdrawn)
            return tuple(staying), study_api.Progress(step="queued", asked=len(sites), stuck=stuck)
        return tuple(sorted(awaited(self._components, active))), progress(self._components, active, stuck)

    async def check(self, owner: str, study: Study) -> Dictionary:
        """Raises StudyError or Denied unless the network can take it. Returns what its record keeps."""
        roster = self._ledger_cache.roster
        if not (members := roster.sites.keys() - roster.withdrawn):
            raise Denied(409, "No site has joined the network yet.")
        check_sites(study, members, roster.withdrawn)
        sites = roster.chosen_by(study).participants
        if all(roster.sites[site].is_omop != study.is_omop for site in sites):
            raise StudyError(
                "The study defines its cohort over OMOP tables, but none of its sites has any."
                if study.is_omop
                else "The sites hold OMOP tables, so a study needs a [new_users] or an [entry] section."
            )
        columns, question = roster.columns, study.question()
        hospitals = roster.hospitals(sites, {}, is_omop=study.is_omop)
        published = latest_edition(self._ledger_cache.view).dictionary

        def work() -> Dictionary:
            if len(canonical_json(study)) > MAX_VALUE_BYTES // 2:
                raise Denied(413, f"The study is larger than the limit of {MAX_VALUE_BYTES >> 11} KiB.")
            entries = hospitals.with_declarations(question, shared := entries_for(question, published))
            if len(canonical_json(entries)) > MAX_VALUE_BYTES // 4:
                limit = f"the limit of {MAX_VALUE_BYTES >> 12} KiB"
                raise Denied(
                    413, f"The dictionary's entries for the study's columns are larger than {limit}."
                )
            check_study(question, columns.offered_to(study), shared)
            return shared

        kept = await self._compute.aside(owner, work)
        await self._compute.first(question, analyst=owner)
        return kept

    async def queue(
        self,
        id: str,
        owner: str,
        study: Study,
        dry_run: bool,
        series: str | None,
        turn: Turn | None = None,
        series_size: int = 1,
    ) -> None:
        # Taken first, so that a site which leaves during the check is listed as having left.
        participants, listed = self._ledger_cache.roster.chosen_by(study)
        entries = await self.check(owner, study)
        if turn:
            await turn()
        owners = {other: line.owner for other, line in self._ledger_cache.pending.items()} | self._submitting
        owners.pop(id, None)
        rule = ANY_SITE if dry_run else study.coverage or EVERY_SITE
        check_room(rule, owner, participants, owners, self._ledger_cache.active)
        unseen = self._submitting.keys() - self._ledger_cache.pending.keys() - {id}
        place = ((self._ledger_cache.count + len(unseen)) << 20) + int(id[:5], 16)
        self._submitting[id] = owner
        try:
            participant_list = await self._components.ledger.put_file(listed)
            submitted = Submitted(
                owner=owner,
                title=study.title,
                study=msgspec.Raw(canonical_json(study)),
                dry_run=dry_run,
                participant_list=participant_list,
                place=place,
                time=self._components.calendar(),
                series=series,
                series_size=series_size,
                dictionary=entries,
                protocol=api.PROTOCOL,
            )
            await self._components.ledger.create(
                records.STUDIES + id, records.encode(submitted), [participant_list]
            )
            await self._ledger_cache.sync()  # so that the next submission counts this one
        finally:
            self._submitting.pop(id, None)
        log.info("submitted", extra={"study": id, "owner": owner})

    async def _owned(self, caller: Identity, study: str) -> StudyLookup:
        found = await self.find(study)
        if caller.role != "operator" and caller.name != found.submitted.owner:
            raise Denied(403, f"Study {study} belongs to {found.submitted.owner}.")
        return found


def _definition(found: StudyLookup) -> Study:
    return msgspec.json.decode(found.submitted.study, type=Study)


def _check_held(view: View, line: ArchiveEntry) -> None:
    """A store that has lost a study, or its last stage, must not deny it."""
    if (value := view.get(key := records.STUDIES + line.id)) is None:
        view.lacks(key)
    if records.latest_stage(view, line.id, records.decode_submitted(value))[0] < line.number:
        view.lacks(f"{records.STAGES}{line.id}/")


def _find(view: View, study: str, version: int | None) -> StudyLookup:
    if (value := view.get(records.STUDIES + study)) is None:
        raise Denied(404, f"There is no study {study!r}.")
    submitted = records.decode_submitted(value)
    number, latest = records.latest_stage(view, study, submitted)
    shown: Stage | None = latest
    if version is not None and (version != latest.version or version == 0):
        shown = records.stage_of_version(view, study, version) if version > 0 else None
    if shown is None:
        has = f"its latest is {latest.version}" if latest.version else f"it is {latest.state}"
        raise Denied(404, f"Study {study} has no version {version}: {has}.")
    return StudyLookup(study, submitted, number, latest, shown)
