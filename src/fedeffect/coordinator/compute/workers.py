"""Runs the statistics in worker processes, so that no reader waits for a planner or a combiner.

The caches' sizes and the other limits are judgements, which trade memory against repeated work.
"""

import asyncio
import logging
from collections import defaultdict
from collections.abc import Awaitable, Callable, Hashable, Sequence
from functools import partial
from typing import Any, TypeVar
from weakref import WeakValueDictionary

from cachetools import TTLCache
from msgspec import msgpack

from fedeffect.coordinator.async_cache import AsyncCache
from fedeffect.coordinator.compute import holding, jobs
from fedeffect.coordinator.compute.interface import (
    ComputeError,
    EncodedStep,
    SealedSites,
    Summaries,
    WorkersKeepDying,
)
from fedeffect.coordinator.compute.pool import ProcessPool, WorkerDied
from fedeffect.coordinator.state import packs
from fedeffect.coordinator.state.records import Round
from fedeffect.disclosure.sealing.batches import Batch
from fedeffect.disclosure.sealing.envelopes import Addressee
from fedeffect.disclosure.sealing.shares import Shares, Wanted
from fedeffect.exact.message import Message, canonical_json, sha256
from fedeffect.ledger import Ledger, Unavailable
from fedeffect.messages.protocol import BadSummary, NonContributor
from fedeffect.messages.summaries import check_summary, covered, most_summary_bytes
from fedeffect.planning.cohort.registered import RegisteredSites
from fedeffect.study.model import Question, StudyError
from fedeffect.support.faults import is_inherent
from fedeffect.support.threads import Threads

log = logging.getLogger(__name__)
T = TypeVar("T")

REQUEST_CACHE_BYTES, MOST_REQUESTS = 16 << 20, 24
"""With its layouts, a small request holds many times its bytes."""
PLAN_CACHE_BYTES = 8 << 20
ESTIMATE_CACHE_BYTES = 8 << 20
SIZES_CACHED = 10_000
DEATHS_IN_A_ROW, DEATHS_REMEMBERED_S = 5, 3600.0
"""Once so many workers have died at one job, a lone coordinator fails the study, rather than try for ever."""
ANALYSTS_AT_ONCE = 4


class Workers:
    """The real `Compute`. Plans and estimates follow from hashes, so a repeated study reuses them."""

    def __init__(self, ledger: Ledger, pool: ProcessPool) -> None:
        self._ledger, self._pool = ledger, pool
        self._requests: AsyncCache[tuple[Message, int]] = AsyncCache(
            REQUEST_CACHE_BYTES, lambda pair: max(pair[1], REQUEST_CACHE_BYTES // MOST_REQUESTS)
        )
        self._sizes: AsyncCache[int] = AsyncCache(SIZES_CACHED, lambda _: 1)
        self._plans: AsyncCache[EncodedStep] = AsyncCache(
            PLAN_CACHE_BYTES, lambda plan: len(plan.request) + len(plan.memo)
        )
        self._estimates: AsyncCache[bytes] = AsyncCache(ESTIMATE_CACHE_BYTES, len)
        self._deaths: TTLCache[str, int] = TTLCache(SIZES_CACHED, DEATHS_REMEMBERED_S)
        self._threads = Threads(ANALYSTS_AT_ONCE, "aside")
        self._lanes: defaultdict[str, asyncio.Lock] = defaultdict(asyncio.Lock)
        self._turns: WeakValueDictionary[str, asyncio.Lock] = WeakValueDictionary()

    @property
    def fault(self) -> str | None:
        return self._pool.fault

    async def aside(self, analyst: str, work: Callable[[], T]) -> T:
        """Each analyst has at most one thread, and keeps it until the work ends, even if nobody waits."""
        await (lane := self._lanes[analyst]).acquire()
        try:
            result = asyncio.wrap_future(self._threads.submit(work))
        except RuntimeError as error:
            lane.release()
            raise Unavailable(f"a coordinator cannot start a thread: {error}") from error
        result.add_done_callback(lambda _: lane.release())
        return await asyncio.shield(result)

    async def first(
        self,
        question: Question,
        registered: RegisteredSites | None = None,
        dry_run: bool = False,
        analyst: str = "",
    ) -> EncodedStep:
        """Runs in a thread and not a worker, since it is quick and a submission waits for it."""
        return await self.aside(analyst, partial(jobs.first, question, registered, dry_run))

    async def read_ahead(self, round: Round, summaries: Summaries) -> None:
        await self._on_round(jobs.read_ahead, round, summaries)

    async def sealed_sites(self, round: Round, summaries: Summaries) -> Sequence[SealedSites]:
        return await self._on_round(jobs.sealed_sites, round, summaries)

    async def shares(self, wanted: Wanted, fixed: Sequence[Batch], addressee: Addressee) -> Shares:
        """Another coordinator's study must not queue behind this one's planner."""
        asked, request = msgpack.encode((wanted, fixed)), wanted.scope.request

        async def attempt(checked: bool) -> Shares:
            path = (await self._ledger.file_paths([request], checked=checked))[request]
            async with self._turn(request):
                return await self._pool.run_urgently(holding.shares, path, asked, addressee, topic=request)

        return await _checking_if_need_be(attempt)

    async def impossible_sites(self, round: Round, summaries: Summaries, probes: str) -> list[str]:
        return await self._on_round(jobs.impossible, round, summaries, [probes])

    async def next(self, round: Round, summaries: Summaries, opening: str | None) -> EncodedStep:
        plan = partial(self._on_round, jobs.following, round, summaries, [opening, round.memo], round)
        return await self._plans.get(sha256(canonical_json([round, summaries, opening])), plan)

    async def combine(
        self,
        round: Round,
        summaries: Summaries,
        non_contributors: Sequence[NonContributor],
        opening: str | None,
    ) -> bytes:
        key = sha256(canonical_json([round.request, summaries, non_contributors, opening]))
        estimate = partial(self._on_round, jobs.estimate, round, summaries, [opening], non_contributors)
        return await self._estimates.get(key, estimate)

    async def misfits(
        self, round: Round, summaries: Summaries, opening: str | None, estimate: bytes, missed: Sequence[str]
    ) -> list[str]:
        return await self._on_round(jobs.misfits, round, summaries, [opening], estimate, missed)

    async def count(
        self, round: Round, summaries: Summaries, opening: str | None
    ) -> tuple[dict[str, Any], Any]:
        return await self._on_round(jobs.count, round, summaries, [opening])

    async def summary_bytes(self, round: Round, site: str) -> int:
        """A request alone decides its summaries' shape, so the first site's size serves for all."""

        async def size() -> int:
            return await asyncio.to_thread(most_summary_bytes, await self._request(round.request), site)

        return await self._sizes.get(round.request, size)

    async def inspect(self, round: Round, site: str, summary: bytes | str) -> int | None:
        """Runs in this process, since it is quick, and an upload must not queue behind a planner."""
        request = await self._request(round.request)
        if isinstance(summary, bytes):  # it is small, so a trip to a thread would cost more than its check
            return _inspect(round, request, site, summary)
        return await asyncio.to_thread(_inspect, round, request, site, await self._ledger.read_file(summary))

    async def _on_round(
        self,
        job: Callable[..., T],
        round: Round,
        summaries: Summaries,
        files: Sequence[str | None] = (),
        *others: Any,
    ) -> T:
        async def attempt(checked: bool) -> T:
            found = await self._ledger.file_paths([round.request, *filter(None, files)], checked=checked)
            extents = await packs.extents(self._ledger, summaries, packs.located.get({}), checked=checked)
            arguments = found[round.request], extents, *(file and found[file] for file in files), *others
            async with self._turn(round.request):
                return await self._run(job, *arguments, topic=round.request)

        return await _checking_if_need_be(attempt)

    def _turn(self, request: str) -> asyncio.Lock:
        """A round's jobs take turns, so that one worker can do them all."""
        return self._turns.setdefault(request, asyncio.Lock())

    async def _request(self, digest: str) -> Message:
        async def read() -> tuple[Message, int]:
            content = await self._ledger.read_file(digest)
            return Message.decode(content, is_trusted=True), len(content)

        return (await self._requests.get(digest, read))[0]

    async def _run(self, job: Callable[..., T], *arguments: Any, topic: Hashable = None) -> T:
        try:
            return await self._pool.run(jobs.judged, job, *arguments, topic=topic)
        except WorkerDied as error:
            deaths = self._deaths.pop(key := sha256(repr((job, arguments)).encode()), 0) + 1
            if deaths >= DEATHS_IN_A_ROW and len(self._ledger.status().replicas) == 1:
                raise WorkersKeepDying(
                    "the coordinator's workers keep dying; is it short of memory?"
                ) from error
            self._deaths[key] = deaths
            raise
        except ComputeError:
            log.exception("the statistics failed")
            raise
        except (StudyError, Unavailable):
            raise
        except Exception as error:
            raise Unavailable(f"a worker could not finish: {error!r}") from error


async def _checking_if_need_be(attempt: Callable[[bool], Awaitable[T]]) -> T:
    """A worker checks each file as it reads it. So the ledger checks and repairs them only if that fails."""
    try:
        return await attempt(False)
    except Unavailable as error:
        if not isinstance(error.__cause__, OSError):
            raise
    return await attempt(True)


def _inspect(round: Round, request: Message, site: str, content: bytes) -> int | None:
    try:
        summary = Message.decode(content)
        check_summary(request, site, summary)
        return covered(request, summary) if round.counts_cohorts else None
    except Exception as error:  # the bytes are untrusted, so any error that they cause is a bad summary
        if not is_inherent(error):
            raise
        raise BadSummary(str(error) or type(error).__name__) from error
