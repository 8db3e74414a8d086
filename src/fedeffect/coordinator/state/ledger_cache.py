"""This coordinator's copy of what the ledger says, kept current as records arrive.

Only pending studies are held in full. Any other costs a small entry until it is archived, and then nothing.
The sizes and times here are judgements.
"""

import asyncio
import logging
import math
from bisect import bisect_left, insort
from collections.abc import Callable, Iterable, Mapping

import msgspec

from fedeffect.coordinator.async_cache import AsyncCache
from fedeffect.coordinator.cluster.presence import SETTLING_S
from fedeffect.coordinator.state import records
from fedeffect.coordinator.state.active_study import ActiveStudy
from fedeffect.coordinator.state.answer_store import AnswerEntry, RoundKey
from fedeffect.coordinator.state.archive import Archive, ArchiveEntry, Turn
from fedeffect.coordinator.state.late_study import LateStudy
from fedeffect.coordinator.state.packs import read_packed
from fedeffect.coordinator.state.records import ParticipantList, Participants, Stage, Submitted
from fedeffect.coordinator.state.roster import Roster
from fedeffect.coordinator.waiting import Signals, now
from fedeffect.ledger import HistoryChanged, Ledger, MissingFile, Unavailable, View
from fedeffect.ledger.tasks import pages
from fedeffect.study.model import Study
from fedeffect.wire.api import PROTOCOL

log = logging.getLogger(__name__)

PAGE = 200
CACHED_PARTICIPANTS = 32_000  # each takes 700 bytes
RETRY_S = 0.2
LOAD_WAIT_S = 3.0
FIRST, LAST = (-1, ""), (1 << 63, "")
"""Before and after every study's turn."""

OpenStudy = ActiveStudy | LateStudy


class LedgerCache:
    def __init__(
        self,
        ledger: Ledger,
        answers_to: Callable[[RoundKey], Mapping[str, AnswerEntry]],
        on_stage: Callable[[OpenStudy | None, OpenStudy | None], None],
    ) -> None:
        """`on_stage(before, after)` is told of each move; None is a study that is new, or over."""
        self._ledger, self._answers_to, self._on_stage = ledger, answers_to, on_stage
        self.roster = Roster()
        self.may_be_old: Callable[[], bool] = lambda: False
        """Whether the ledger has started from disks that no member has yet shown to be current."""
        self.archive = Archive()
        self.lines: dict[str, ArchiveEntry] = {}
        self.order: list[ArchiveEntry] = []
        """Both hold the studies that are not in the archive."""
        self.active: dict[str, ActiveStudy] = {}
        self.late: dict[str, LateStudy] = {}
        self.newest: ArchiveEntry | None = None
        self.oldest_open: ArchiveEntry | None = None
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
                        await self._load()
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
        """The study's latest stage as of the last `sync`, unless it can no longer change.

        That of a published study is made for this caller, and hears of no later answer.
        """
        while late := self.late.get(study):
            submitted = records.decode_submitted(
                self.view.get(key := records.STUDIES + study) or self.view.lacks(key)
            )
            number, stage = records.latest_stage(self.view, study, submitted)
            active = await self._whole(study, submitted, number, stage, late.seen)
            if self.late.get(study) is late:
                active.born = late.born
                return active
        give_up = now() + LOAD_WAIT_S
        while study in self._loading:
            if now() >= give_up:
                raise Unavailable(f"the files of study {study} have not reached this coordinator yet")
            await self.changed.wait(LOAD_WAIT_S, study)
        return await self.current(study) if study in self.late else self.active.get(study)

    def is_current(self, active: ActiveStudy) -> bool:
        return active.id in self.lines and self.lines[active.id].number == active.number

    def noted_age_s(self, study: str) -> float:
        return records.noted_age_s(self.view, study)

    def is_over(self, round: RoundKey) -> bool:
        if (line := self.lines.get(round.study)) is None:
            return self.loaded and self.view.get(records.STUDIES + round.study) is not None
        return line.closed or round.number < line.round

    @property
    def count(self) -> int:
        """Of all studies ever submitted."""
        return self.archive.count + len(self.lines)

    def beyond(self, bound: Turn, limit: int, *, older: bool = False) -> list[ArchiveEntry]:
        """The studies that come next after `bound`, or next before it, nearest first."""
        at = bisect_left(self.order, bound, key=ArchiveEntry.turn)
        near = self.order[max(at - limit, 0) : at + limit + 1]
        return self.archive.beyond(self.view, bound, limit, near, older=older)

    async def forget_archived(self) -> None:
        """The second view has the last stage of every study that the first one's archive lists."""
        view = await self.sync()
        await self.sync()
        for study in self.archive.read(view):
            del self.lines[study]
            self.untidy.pop(study, None)
        self.order[:] = [line for line in self.order if line.id in self.lines]

    async def participants(self, participant_list: str, study: str | None = None) -> Participants:
        """Name the `study` if this may be a fitting round's list of answers, since those get packed."""

        async def read() -> Participants:
            packs = records.packs_of_lists(self.view, study) if study else ()
            content = await read_packed(self._ledger, packs, participant_list)
            return msgspec.json.decode(content, type=ParticipantList).participants

        return await self._participant_lists.get(participant_list, read)

    async def _load(self) -> None:
        earlier = await self._ledger.view()
        view = await self._ledger.view()  # as in `forget_archived`
        for prefix in Roster.PREFIXES:
            after = None
            while page := view.scan(prefix, after=after, limit=PAGE):
                for key, value in page:
                    self.roster.apply(key, value)
                after = page[-1][0]
                await asyncio.sleep(0)
        # A lease that was taken before this start has had its time to settle.
        self.roster.turn_seen_at = dict.fromkeys(self.roster.turn_seen_at, now() - SETTLING_S)
        self.archive = Archive()
        archived = set(self.archive.read(earlier))
        studies = (key.removeprefix(records.STUDIES) for key in view.keys(records.STUDIES))
        for page_of_studies in pages([study for study in studies if study not in archived], PAGE):
            self._refresh_all(view, page_of_studies)
            await asyncio.sleep(0)
        if self._loading:
            await asyncio.wait(list(self._loading.values()), timeout=LOAD_WAIT_S)
        self._view, self.roster.position = view, view.position
        self.newest = next(iter(self.beyond(LAST, 1, older=True)), None)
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
        self._view, self.roster.position = view, view.position
        return view

    def _refresh(self, view: View, study: str, value: bytes) -> None:
        submitted = records.decode_submitted(value)
        number, stage = records.latest_stage(view, study, submitted)
        if (line := self.lines.get(study)) is None:
            line = self.lines[study] = self.pending[study] = ArchiveEntry(
                study, submitted.place, submitted.owner
            )
            insort(self.order, line, key=ArchiveEntry.turn)
            self.newest = max(self.newest or line, line, key=ArchiveEntry.turn)
            self.oldest_open = min(self.oldest_open or line, line, key=ArchiveEntry.turn)
        if number <= line.number:
            return
        line.number, line.state, line.closed = number, stage.state, stage.closed
        line.round = stage.working.round.number if stage.working.round else number
        if stage.closed and line is self.oldest_open:
            self.oldest_open = next((each for each in self.order if not each.closed), None)
        if stage.state != "pending":
            self.pending.pop(study, None)
            if view.get(records.tidied_key(study, stage)) is None:
                self.untidy[study] = line
        if (superseded := self._loading.pop(study, None)) is not None:
            superseded.cancel()
        if stage.closed:
            self._move(study, None)
        elif stage.working.state == "published" and stage.format == PROTOCOL:
            self._move(study, LateStudy.of(line.id, submitted, stage, now()))
        else:
            self._loading[study] = asyncio.create_task(self._open(study, submitted, number, stage))
        self.changed.wake(study)

    async def _open(self, study: str, submitted: Submitted, number: int, stage: Stage) -> None:
        """Readers wait for this, so no error may end it."""
        seen = now()
        while True:
            try:
                active = await self._whole(study, submitted, number, stage, seen)
                break
            except (Unavailable, MissingFile) as error:
                log.debug("cannot read a participant list yet", extra={"study": study, "cause": str(error)})
                await asyncio.sleep(RETRY_S)
            except Exception:
                log.exception("cannot open a study yet", extra={"study": study})
                await asyncio.sleep(LOAD_WAIT_S)
        del self._loading[study]
        self._move(study, active)
        self.changed.wake(study)

    async def _whole(
        self, study: str, submitted: Submitted, number: int, stage: Stage, seen: float
    ) -> ActiveStudy:
        participants = await self.participants(stage.working.participant_list)
        before = self.active.get(study)
        definition = before.study if before else msgspec.json.decode(submitted.study, type=Study)
        active = ActiveStudy(study, submitted, definition, number, stage, participants, seen)
        for entry in self._answers_to(active.key).values() if active.key else ():
            active.hear(entry, now())
        if before is not None:
            active.follow(before)
        return active

    def _move(self, study: str, after: OpenStudy | None) -> None:
        before = self.active.pop(study, None) or self.late.pop(study, None)
        if isinstance(after, LateStudy):
            after.born = min(after.born, before.born if before else math.inf)
            self.late[study] = after
        elif after is not None:
            self.active[study] = after
        if before or after:
            self._on_stage(before, after)
