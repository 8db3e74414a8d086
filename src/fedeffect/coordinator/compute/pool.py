"""Worker processes that are started as they are needed, and replaced if they die or hang."""

import asyncio
import logging
import multiprocessing
import os
from collections import defaultdict
from collections.abc import Callable, Hashable
from concurrent.futures import ProcessPoolExecutor
from concurrent.futures.process import BrokenProcessPool
from contextlib import suppress
from functools import partial
from multiprocessing.connection import wait
from pathlib import Path
from typing import Any, TypeVar

from cachetools import LRUCache

from fedeffect.coordinator.compute import jobs
from fedeffect.coordinator.compute.interface import for_analyst
from fedeffect.ledger import Unavailable

log = logging.getLogger(__name__)
T = TypeVar("T")

AFTER_DEATH_S = 2.0
"""A pause after a worker dies, by judgement, so that a job which exhausts memory is not retried at once."""
LOOK_S, IDLE_LOOKS = 0.25, 8
"""A job is all computing, so a worker that uses no processor time over this many looks has hung.

Looks are counted, and not seconds, so that a pause of the whole machine is not taken for a hang.
See journal/restores-and-sickness.md.
"""
URGENT_PLACES, TOPICS_KEPT = 2, 64  # judgements
RESTART_S = 1.0  # between tries at starting a worker, while none will start; a judgement


class WorkerDied(Unavailable):
    """It died in the middle of a job."""


class _Hung(Exception):
    pass


class _Worker:
    """One process. Each has an executor of its own, so that ending it costs no other job."""

    def __init__(self, start_method: str = "spawn") -> None:
        others = set(multiprocessing.active_children())
        self._executor = ProcessPoolExecutor(1, multiprocessing.get_context(start_method), jobs.begin)
        try:
            self._executor.submit(os.getpid)
            (self._process,) = set(multiprocessing.active_children()) - others
        except BaseException:
            for process in set(multiprocessing.active_children()) - others:
                process.kill()
            self._executor.shutdown(wait=False)
            raise
        self._ticks = 0

    def is_alive(self) -> bool:
        return not wait([self._process.sentinel], 0)

    async def run(self, job: Callable[..., T], *arguments: Any) -> T:
        result = asyncio.wrap_future(self._executor.submit(job, *arguments))
        idle_looks = 0
        try:
            while not (await asyncio.wait([result], timeout=LOOK_S))[0]:
                idle_looks = 0 if self._is_working() else idle_looks + 1
                if idle_looks == IDLE_LOOKS:
                    raise _Hung
            return result.result()
        finally:
            result.cancel()  # or the end of its worker would be logged as an error

    def end(self) -> None:
        """Kills the process. Jobs have no effect until a stage is written, so nothing is lost."""
        self._process.kill()
        self._executor.shutdown(wait=False, cancel_futures=True)

    def _is_working(self) -> bool:
        """Whether it has used the processor since the last look, or is waiting for one or for its disk."""
        try:
            state, *fields = Path(f"/proc/{self._process.pid}/stat").read_text().rpartition(")")[2].split()
        except OSError:
            return True  # it has died, which its executor is about to report
        before, self._ticks = self._ticks, int(fields[10]) + int(fields[11])
        return state in "RD" or self._ticks > before


_forked: list[_Worker] = []


def fork_first_worker() -> None:
    """Forks a worker for `ProcessPool.warm`. Unlike a spawned one, it need not import the code again.

    Call it before any work has begun.
    """
    with suppress(OSError):  # such as a full disk, which the node itself will report and wait out
        _forked.append(_Worker("fork"))


class ProcessPool:
    def __init__(self, size: int) -> None:
        # After kill -9, multiprocessing's helper tidies up, and would say so in the middle of a JSON log.
        os.environ.setdefault("PYTHONWARNINGS", "ignore:resource_tracker")
        self._places = asyncio.Semaphore(size)
        self._lanes: defaultdict[str, asyncio.Semaphore] = defaultdict(lambda: asyncio.Semaphore(size))
        self._urgent_places = asyncio.Semaphore(URGENT_PLACES)
        self._idle: list[_Worker] = []
        self._had: LRUCache[Hashable, _Worker] = LRUCache(TOPICS_KEPT)
        self._jobs: set[asyncio.Task[Any]] = set()
        self._workers: set[_Worker] = set()
        self._warming: asyncio.Task[None] | None = None
        self.fault: str | None = None
        """Why the last try at starting a worker failed. Until one starts, the tries go on."""

    def warm(self) -> None:
        if _forked:
            self._workers.add(worker := _forked.pop())
            self._idle.append(worker)
        elif self._warming is None or self._warming.done():
            self._warming = asyncio.create_task(self._keep_trying())

    async def run(self, job: Callable[..., T], *arguments: Any, topic: Hashable = None) -> T:
        """A caller that gives up leaves its job running, since the worker is busy until it ends.

        An analyst has no more jobs in hand than there are workers, so nobody queues behind another's backlog.
        A job goes to the worker that last had its `topic`, if that is idle, or else to the one idle longest.
        """
        async with self._lanes[for_analyst.get()]:
            return await self._run_in(self._places, topic, job, *arguments)

    async def run_urgently(self, job: Callable[..., T], *arguments: Any, topic: Hashable) -> T:
        """It waits for no ordinary job, so it may start a worker more than the pool's size."""
        return await self._run_in(self._urgent_places, topic, job, *arguments)

    async def _run_in(
        self, places: asyncio.Semaphore, topic: Hashable, job: Callable[..., T], *arguments: Any
    ) -> T:
        await places.acquire()
        self._jobs.add(task := asyncio.create_task(self._attempt(topic, job, *arguments)))
        task.add_done_callback(partial(self._finished, places))
        return await asyncio.shield(task)

    def close(self) -> None:
        for task in filter(None, (*self._jobs, self._warming)):
            task.cancel()
        while self._workers:
            self._workers.pop().end()

    def _finished(self, places: asyncio.Semaphore, task: "asyncio.Task[Any]") -> None:
        self._jobs.discard(task)
        places.release()
        if not task.cancelled():
            task.exception()

    async def _keep_trying(self) -> None:
        while self.fault or not self._workers:
            await asyncio.sleep(RESTART_S if self.fault else 0)
            with suppress(Unavailable):
                self._idle.append(await self._start())

    async def _start(self) -> _Worker:
        worker = None
        try:
            self._workers.add(worker := _Worker())
            await worker.run(os.getpid)
        except Exception as error:
            self._drop(*filter(None, [worker]))
            cause = "it died or hung" if isinstance(error, _Hung | BrokenProcessPool) else error
            if self.fault != (fault := f"it cannot start a worker process: {cause}"):
                log.error(fault)
            self.fault = fault
            self.warm()
            raise Unavailable(fault) from error
        self.fault = None
        return worker

    async def _attempt(self, topic: Hashable, job: Callable[..., T], *arguments: Any) -> T:
        self._drop(*(worker for worker in self._idle if not worker.is_alive()))
        worker = self._had[topic] = self._take_idle(self._had.get(topic)) or await self._start()
        try:
            return await worker.run(jobs.attempt, job, *arguments)
        except _Hung:
            log.error("a worker process hung, and is replaced")
            self._drop(worker, *self._idle)  # whatever stopped one has probably stopped them all
            raise Unavailable("a worker process hung") from None
        except BrokenProcessPool as error:
            log.error("a worker process died; is this machine short of memory?")
            self._drop(worker)
            await asyncio.sleep(AFTER_DEATH_S)
            raise WorkerDied("a worker process died") from error
        except (OSError, MemoryError) as error:
            raise Unavailable(f"a worker could not finish: {error!r}") from error
        finally:
            if worker in self._workers:
                self._idle.append(worker)

    def _take_idle(self, best: _Worker | None) -> _Worker | None:
        return self._idle.pop(self._idle.index(best) if best in self._idle else 0) if self._idle else None

    def _drop(self, *workers: _Worker) -> None:
        for worker in workers:
            worker.end()
        self._workers.difference_update(workers)
        self._idle = [worker for worker in self._idle if worker in self._workers]
