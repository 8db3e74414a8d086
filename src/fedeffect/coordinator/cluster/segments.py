"""Takes answers from their sites' home to the study's driver, many at a time.

A *segment* is a pack of the summaries that reach one home together. It goes to the driver, which keeps
the first answer that it gets from each site. If it is lost, its sites are asked again. Only Score's segments
are synced, on a majority, before their sites are told. The constants are judgements: journal/segments.md.
"""

import asyncio
import logging
from collections import deque
from collections.abc import Callable, Sequence
from contextlib import suppress
from dataclasses import dataclass, field

from msgspec.structs import replace

from fedeffect.coordinator.cluster.gossip import BEAT_S, Gossip
from fedeffect.coordinator.compute.interface import Compute, ComputeError, for_analyst
from fedeffect.coordinator.state.answer_store import AnswerEntry, AnswerStore, RoundKey, slices_of
from fedeffect.coordinator.state.ledger_cache import LedgerCache
from fedeffect.coordinator.state.packs import located, put_pack
from fedeffect.coordinator.waiting import now
from fedeffect.ledger import Ledger, Request, Unavailable
from fedeffect.study.model import StudyError

log = logging.getLogger(__name__)

SEGMENT_BYTES, SEGMENT_ANSWERS = 2 << 20, 256
SMALL_BYTES = 64 << 10
"""A summary this small costs less to copy once more than a takeover would lose by asking for it again."""
SLOW_S = 2.0  # for the log
KEEP_S = 10.0
"""A file that takes longer goes on copying, and the site's next try finds it."""
LINGER_S_A_SITE = 1e-4
"""A segment waits this long for each site that has yet to answer, since its round is not about to close."""

Held = list[AnswerEntry | None]


class Segment(Request[Held], frozen=True):
    """Answers to one round. `holder` has their files, and may send one along.

    The reply has what the peer now holds from each of their sites.
    """

    bulky = True
    holder: str
    entries: list[AnswerEntry]
    is_final: bool
    content: bytes = b""


@dataclass
class _Arrival:
    entry: AnswerEntry
    content: bytes
    is_wanted: Callable[[], bool]
    silent: int
    is_kept: "asyncio.Future[bool]" = field(
        default_factory=lambda: asyncio.get_running_loop().create_future()
    )

    def settle(self, outcome: bool | BaseException) -> None:
        if not self.is_kept.done():
            self.is_kept.set_result(outcome) if isinstance(outcome, bool) else self.is_kept.set_exception(
                outcome
            )


class Segments:
    def __init__(
        self, ledger: Ledger, ledger_cache: LedgerCache, store: AnswerStore, gossip: Gossip, compute: Compute
    ) -> None:
        self._ledger, self._mesh, self._ledger_cache = ledger, ledger.mesh, ledger_cache
        self._store, self._gossip, self._compute = store, gossip, compute
        self._waiting: dict[RoundKey, deque[_Arrival]] = {}
        self._mesh.serve(Segment, self.keep)

    async def add(
        self, entry: AnswerEntry, content: bytes, is_final: bool, silent: int, is_wanted: Callable[[], bool]
    ) -> bool:
        """Whether the answer is now its site's in the round. `content` is its summary, unless that is a file.

        `is_wanted` is asked once this coordinator has caught up with the ledger, and may raise.
        """
        if entry.round not in self._waiting:
            self._waiting[entry.round] = deque()
            self._mesh.tasks.spawn(self._flush(entry.round, is_final))
        self._waiting[entry.round].append(arrival := _Arrival(entry, content, is_wanted, silent))
        return await arrival.is_kept

    async def _flush(self, round: RoundKey, is_final: bool) -> None:
        """One segment of a round is on its way to the driver at a time, so a slow link makes them larger."""
        waiting = self._waiting[round]
        while waiting:
            if sum(len(each.content) for each in waiting) < SEGMENT_BYTES:
                await asyncio.sleep(LINGER_S_A_SITE * max(waiting[-1].silent - len(waiting), 0))
            batch, size = list[_Arrival](), 0
            while waiting and size < SEGMENT_BYTES and len(batch) < SEGMENT_ANSWERS:
                batch.append(waiting.popleft())
                size += len(batch[-1].content)
            try:
                await self._ledger_cache.sync()
                if wanted := [*filter(_is_wanted, batch)]:
                    await self._send(wanted, is_final)
            except Exception as error:  # each caller judges it
                for each in batch:
                    each.settle(error)
        del self._waiting[round]

    async def _send(self, batch: Sequence[_Arrival], is_final: bool) -> None:
        entries = [each.entry for each in batch]
        contents = {each.entry.summary: each.content for each in batch if each.content and each.entry.summary}
        if len(contents) > 1:
            content, slices = await put_pack(self._ledger, contents)
            entries = [replace(entry, slice=slices.get(entry.summary or "")) for entry in entries]
        elif content := b"".join(contents.values()):
            await self._ledger.put_file(content)
        driver, held = await self._to_driver(segment := Segment(self._mesh.name, entries, is_final, content))
        kept = []
        for arrival, entry in zip(batch, held, strict=True):
            if entry and entry.says_the_same(arrival.entry):
                arrival.entry = replace(entry, parcel=arrival.entry.parcel)
                self._store.settle(arrival.entry)
                kept.append(arrival)
            else:
                arrival.settle(False)
        if is_final and kept and self._mesh.majority > (driver in self._mesh.voters):
            self._mesh.tasks.spawn(self._secure(kept, driver))
        else:
            is_small = 0 < len(content) <= SMALL_BYTES * len(contents)
            is_alone = driver == self._mesh.name and len(kept) == len(batch) and not is_final
            self._mesh.tasks.spawn(self._back_up(kept, segment if is_small and is_alone else None))

    async def _back_up(self, batch: Sequence[_Arrival], segment: Segment | None) -> None:
        """Gives the next driver a copy, if it is cheap and no other coordinator has one."""
        if segment:
            order = self._gossip.order(segment.entries[0].round.study)
            for peer in [name for name in order if name != self._mesh.name][:1]:
                await self._offer(peer, segment)
        for arrival in batch:
            arrival.settle(True)

    async def _to_driver(self, segment: Segment) -> tuple[str, Held]:
        """Or to the next in the study's order, if that cannot be reached.

        While coordinators differ on who drives, it goes to all, so that any of them can fetch it from some.
        """
        order, own = self._gossip.order(segment.entries[0].round.study), self._mesh.name
        calls = {}
        if self._gossip.is_split():
            calls = {
                name: self._mesh.tasks.spawn(self._offer(name, segment)) for name in order if name != own
            }
            await asyncio.gather(*calls.values())
        for name in order[: order.index(own)]:
            if held := await (calls.get(name) or self._offer(name, segment)):
                return name, held
        return own, await self.keep(replace(segment, content=b""))

    async def _offer(self, peer: str, segment: Segment) -> Held | None:
        call, began = self._mesh.tasks.spawn(self._mesh.ask(peer, segment, KEEP_S)), now()
        while not call.done() and peer in self._gossip.alive():
            await asyncio.wait([call], timeout=BEAT_S)
        if (took_s := now() - began) > SLOW_S:
            log.info(
                "slow segment", extra={"to": peer, "bytes": len(segment.content), "took_s": round(took_s, 1)}
            )
        return None if call.cancel() or call.cancelled() or call.exception() else call.result()

    async def _secure(self, batch: Sequence[_Arrival], driver: str) -> None:
        """Every voter is asked, since each will need the segment once a version names it."""
        mesh, segment = self._mesh, Segment(self._mesh.name, [each.entry for each in batch], is_final=True)
        needed = mesh.majority - (driver in mesh.voters)

        def is_secure(replies: dict[str, Held]) -> bool:
            for at, arrival in enumerate(batch):
                if sum(arrival.entry.says_the_same(held[at]) for held in replies.values()) >= needed:
                    arrival.settle(True)
            return all(arrival.is_kept.done() for arrival in batch)

        try:
            others = [name for name in mesh.voters if name != driver]
            await mesh.gather(others, lambda name: mesh.ask(name, segment, KEEP_S), is_secure)
        finally:
            for arrival in batch:
                arrival.settle(Unavailable("a majority of coordinators has not taken this answer yet"))

    async def keep(self, segment: Segment) -> Held:
        if self._ledger_cache.is_over(round := segment.entries[0].round):
            return [None] * len(segment.entries)
        if segment.content:
            await self._ledger.put_file(segment.content)
        if await self._ledger.fetch_files(_files(segment.entries), segment.holder):
            raise Unavailable("a summary has been lost")
        held = [self._store.take(entry) for entry in segment.entries]
        if segment.entries[-1].slice and self._gossip.rank(round.study) == 0:
            self._mesh.tasks.spawn(self._read_ahead(round, held))
        if segment.is_final:
            if lost := await self._ledger.copy_files(_files(held), segment.holder):
                self._store.lose(round, lost)
                raise Unavailable("a summary has been lost")
            for entry in held:  # the round may have been pruned meanwhile, and only what is held is pruned
                self._store.settle(entry)
            await self._store.log.secure(held)
        return [replace(entry, parcel=None) for entry in held]

    async def _read_ahead(self, key: RoundKey, entries: Sequence[AnswerEntry]) -> None:
        """Only where answers crowd into packs. Any error is met again when the round closes."""
        active = self._ledger_cache.active.get(key.study)
        if active and active.key == key and (round := active.stage.round) and round.counts_cohorts:
            for_analyst.set(active.submitted.owner)
            located.set(slices_of(entries))
            with suppress(ComputeError, StudyError):
                summaries = {entry.site: entry.summary for entry in entries if entry.summary}
                await self._compute.read_ahead(round, summaries)


def _is_wanted(arrival: _Arrival) -> bool:
    try:
        if arrival.is_kept.done() or not arrival.is_wanted():
            arrival.settle(False)
    except Exception as error:  # it is that caller's alone
        arrival.settle(error)
    return not arrival.is_kept.done()


def _files(entries: Sequence[AnswerEntry]) -> list[str]:
    return sorted({entry.file for entry in entries if entry.file})
