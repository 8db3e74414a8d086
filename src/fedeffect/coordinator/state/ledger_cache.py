"""This coordinator's copy of what the ledger says, kept current as records arrive.

Finished studies cost one small entry each, in `lines`. Only those that can still change are held in full.
The sizes and times here are judgements.
"""

import asyncio
import logging
import math
from bisect import bisect_left, bisect_right, insort
from collections.abc import Callable, Iterable, Iterator
from itertools import islice
from operator import attrgetter

import msgspec

from fedeffect.coordinator.async_cache import AsyncCache
from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.active_study import ActiveStudy
from fedeffect.coordinator.state.answer_store import RoundKey
from fedeffect.coordinator.state.archive import Archive, ArchiveEntry
from fedeffect.coordinator.state.records import ParticipantList, Participants, Stage, Submitted
from fedeffect.coordinator.state.roster import Roster
from fedeffect.coordinator.waiting import Signals, now
from fedeffect.ledger import HistoryChanged, Ledger, MissingFile, Unavailable, View
from fedeffect.ledger.tasks import pages
from fedeffect.study.model import Study

log = logging.getLogger(__name__)

PAGE = 200
CACHED_PARTICIPANTS = 100_000
RETRY_S = 0.2
LOAD_WAIT_S = 3.0
TWINS = 4096
"""More studies than can be submitted at one moment, and so share a place."""

_place = attrgetter("place")


class LedgerCache:
    def __init__(
        self, ledger: Ledger, on_stage: Callable[[ActiveStudy | None, ActiveStudy | None], None]
    ) -> None:
        """`on_stage(before, after)` is told of each move; None is a study that is new, or over."""
        self._ledger, self._on_stage = ledger, on_stage
        self.roster = Roster()
        self.archive = Archive()
        self.lines: dict[str, ArchiveEntry] = {}
        self.order: list[ArchiveEntry] = []
        self.active: dict[str, ActiveStudy] = {}
        self.pending: dict[str, ArchiveEntry] = {}
        self.untidy: dict[str, ArchiveEntry] = {}
        self.changed = Signals()
        self.synced_at = -math.inf
        self._view: View | None = None
        self._loading: dict[str, asyncio.Task[None]] = {}
        self._participant_lists: AsyncCache[Participants] = AsyncCache(CACHED_PARTICIPANTS, len)

    @property
    def loaded(self) -> bool:
        return self._view is not None

    @property
    def view(self) -> View:
        """The view that it is at, once it has loaded."""
        assert self._view is not None
        return self._view

    async def follow(self) -> None:
        """Raises `HistoryChanged` once the ledger has taken back something that this holds."""
        try:
            while not self._ledger.has_retracted:
                try:
                    if self._view is None:
                        await self._load(await self._ledger.view())
                    else:
                        self._catch_up(await self._ledger.view_after(self._view.position))
                except Unavailable:
                    await asyncio.sleep(RETRY_S)
            raise HistoryChanged
        finally:
            for task in self._loading.values():
                task.cancel()

    async def sync(self) -> View:
        """Catch up with all that was acknowledged before this call."""
        if not self.loaded:
            await self.changed.wait(RETRY_S)
        if not self.loaded:
            raise Unavailable(self._ledger.status().waiting_for or "this coordinator is starting")
        asked_at = now()
        view = self._catch_up(await self._ledger.view())
        self.synced_at = max(self.synced_at, asked_at)
        return view

    async def sync_study(self, study: str) -> View:
        """As `sync`, for one study and for revocations. Other studies' writes then hold up no reader."""
        if not self.loaded:
            return await self.sync()
        prefixes = records.STUDIES + study, f"{records.STAGES}{study}/", records.REVOKED
        return self._catch_up(await self._ledger.view_of(*prefixes))

    async def current(self, study: str) -> ActiveStudy | None:
        """The study's latest stage as of the last `sync`, unless it can no longer change."""
        give_up = now() + LOAD_WAIT_S
        while study in self._loading:
            if now() >= give_up:
                raise Unavailable(f"the files of study {study} have not reached this coordinator yet")
            await self.changed.wait(LOAD_WAIT_S, study)
        return self.active.get(study)

    def is_current(self, active: ActiveStudy) -> bool:
        return self.lines[active.id].number == active.number

    def is_over(self, round: RoundKey) -> bool:
        line = self.lines.get(round.study)
        return line is not None and (line.closed or round.number < line.round)

    def newest_first(self, before: int | None = None) -> Iterator[ArchiveEntry]:
        """All studies, or those that are older than the one which gave this `cursor`."""
        if before is None:
            return reversed(self.order)
        place, passed = divmod(before, TWINS)
        end = max(
            bisect_right(self.order, place, key=_place) - passed, bisect_left(self.order, place, key=_place)
        )
        return islice(reversed(self.order), len(self.order) - end, None)

    def cursor(self, line: ArchiveEntry) -> int:
        """Its place, and how many of the studies with that place a listing has passed once it shows this."""
        at = bisect_left(self.order, line.turn(), key=ArchiveEntry.turn)
        return line.place * TWINS + bisect_right(self.order, line.place, key=_place) - at

    async def participants(self, participant_list: str) -> Participants:
        async def read() -> Participants:
            return msgspec.json.decode(
                await self._ledger.read_file(participant_list), type=ParticipantList
            ).participants

        return await self._participant_lists.get(participant_list, read)

    async def _load(self, view: View) -> None:
        for prefix in Roster.PREFIXES:
            after = None
            while page := view.scan(prefix, after=after, limit=PAGE):
                for key, value in page:
                    self.roster.apply(key, value)
                after = page[-1][0]
                await asyncio.sleep(0)
        self.lines.update((line.id, line) for line in self.archive.read(view))
        self.order[:] = sorted(self.lines.values(), key=ArchiveEntry.turn)
        studies = (key.removeprefix(records.STUDIES) for key in view.keys(records.STUDIES))
        for page_of_studies in pages([study for study in studies if study not in self.archive.ids], PAGE):
            self._refresh_all(view, page_of_studies)
            await asyncio.sleep(0)
        if self._loading:
            await asyncio.wait(list(self._loading.values()), timeout=LOAD_WAIT_S)
        self._view = view
        self.changed.wake()

    def _refresh_all(self, view: View, studies: Iterable[str]) -> None:
        for study in studies:
            if (value := view.get(records.STUDIES + study)) is not None:
                self._refresh(view, study, value)

    def _catch_up(self, view: View) -> View:
        """Returns the view that the ledger cache is at, which is no older than this one."""
        assert self._view is not None
        if self._ledger.has_retracted:
            raise Unavailable("this coordinator is starting afresh")
        if view.position <= self._view.position:
            return self._view
        studies: dict[str, None] = {}
        for key in sorted(view.added_since(self._view.position)):
            if key.startswith((records.STUDIES, records.STAGES)):
                studies[key.split("/")[1]] = None
            elif key.startswith(Roster.PREFIXES) and (value := view.get(key)) is not None:
                self.roster.apply(key, value)
        self._refresh_all(view, studies)
        self._view = view
        return view

    def _refresh(self, view: View, study: str, value: bytes) -> None:
        submitted = records.decode_submitted(value)
        number, stage = records.latest_stage(view, study, submitted)
        if (line := self.lines.get(study)) is None:
            line = self.lines[study] = self.pending[study] = ArchiveEntry(
                study, submitted.place, submitted.owner
            )
            insort(self.order, line, key=ArchiveEntry.turn)
        if number <= line.number:
            return
        line.number, line.state, line.closed = number, stage.state, stage.closed
        line.round = stage.round.number if stage.round else 0
        if stage.state != "pending":
            self.pending.pop(study, None)
            if view.get(records.TIDIED + study) is None:
                self.untidy[study] = line
        if (superseded := self._loading.pop(study, None)) is not None:
            superseded.cancel()
        if stage.closed:
            if (before := self.active.pop(study, None)) is not None:
                self._on_stage(before, None)
        else:
            self._loading[study] = asyncio.create_task(self._open(study, submitted, number, stage))
        self.changed.wake(study)

    async def _open(self, study: str, submitted: Submitted, number: int, stage: Stage) -> None:
        """Readers wait for this, so no error may end it."""
        seen = now()
        while True:
            try:
                participants = await self.participants(stage.participant_list)
                before = self.active.get(study)
                definition = before.study if before else msgspec.json.decode(submitted.study, type=Study)
                active = ActiveStudy(study, submitted, definition, number, stage, participants, seen)
                if before is not None:
                    active.follow(before)
                break
            except (Unavailable, MissingFile) as error:
                log.debug("cannot read a participant list yet", extra={"study": study, "cause": str(error)})
                await asyncio.sleep(RETRY_S)
            except Exception:
                log.exception("cannot open a study yet", extra={"study": study})
                await asyncio.sleep(LOAD_WAIT_S)
        self.active[study] = active
        del self._loading[study]
        self._on_stage(before, active)
        self.changed.wake(study)
