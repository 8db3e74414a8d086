"""Requests between replicas: to one, or to many until enough have answered."""

import asyncio
from collections import defaultdict
from collections.abc import Awaitable, Callable, Collection, Coroutine, Sequence
from random import Random
from typing import Any, TypeVar

from fedeffect.ledger.epoch import majority
from fedeffect.ledger.errors import DiskFull, Unavailable
from fedeffect.ledger.seams import Request, Transport
from fedeffect.ledger.tasks import Tasks

T = TypeVar("T")
Q = TypeVar("Q", bound=Request[Any])

CALL_S = 2.0
"""A call's timeout, by judgement: far above a round trip and an fsync, but short enough to retry."""


class Mesh:
    def __init__(
        self,
        name: str,
        wanted: Sequence[str],
        transport: Transport,
        random: Random,
        veterans: Collection[str] = (),
    ) -> None:
        self.name, self.transport, self.random = name, transport, random
        self.wanted = self.voters = tuple(sorted(wanted))
        """The replicas that should vote, and those that do in the installed epoch."""
        self.leaving: tuple[str, ...] = ()
        """Those that are no longer wanted, and may still vote whatever the store says."""
        self._veterans, self._changed = {*veterans}, asyncio.Event()
        self.tasks = Tasks()
        self._handlers: dict[str, tuple[type[Request[Any]], Callable[[Any], Awaitable[Any]]]] = {}
        self.round_trip_s = defaultdict[str, float](float)
        self.due_at = defaultdict[str, float](float)
        """When each other replica's next heartbeat should have come."""

    @property
    def majority(self) -> int:
        return majority(len(self.voters))

    @property
    def known(self) -> list[str]:
        return sorted({self.name, *self.voters, *self.wanted, *self.leaving})

    @property
    def veterans(self) -> list[str]:
        """The replicas that have voted, and may still. If none is known, any may have."""
        staying = [name for name in self.wanted if name in self._veterans]
        return sorted({*(staying if self._veterans else self.wanted), *self.leaving}) or [*self.wanted]

    def change(
        self, *, voters: Collection[str] = (), wanted: Collection[str] = (), veterans: Collection[str] = ()
    ) -> None:
        self._veterans.update(veterans)
        self.voters, self.wanted = tuple(sorted(voters or self.voters)), tuple(sorted(wanted or self.wanted))
        self._changed.set()
        self._changed = asyncio.Event()

    async def with_each(
        self, names: Callable[[], Collection[str]], work: Callable[[str], Coroutine[Any, Any, None]]
    ) -> None:
        """Keeps `work` running for each of these other replicas, as they come and go."""
        running: dict[str, asyncio.Task[None]] = {}
        async with asyncio.TaskGroup() as group:
            while True:
                for name in sorted(running.keys() ^ {*names()} - {self.name}):
                    if name in running:
                        running.pop(name).cancel()
                    else:
                        running[name] = group.create_task(work(name))
                await self._changed.wait()

    def token(self) -> str:
        return self.random.randbytes(12).hex()

    def serve(self, kind: type[Q], handler: Callable[[Q], Awaitable[object]]) -> None:
        self._handlers[kind.__name__] = kind, handler

    def kind_named(self, name: str) -> type:
        return self._handler(name)[0]

    def is_instant(self, name: str) -> bool:
        return name in self._handlers and self._handlers[name][0].instant

    def _handler(self, name: str) -> tuple[type, Callable[[Any], Awaitable[Any]]]:
        if name not in self._handlers:
            raise Unavailable("it is starting")
        return self._handlers[name]

    def is_prompt(self, name: str, slack_s: float = 0.0) -> bool:
        """Whether the replica's next heartbeat is not yet overdue. It only decides whom to ask first."""
        return name == self.name or asyncio.get_running_loop().time() < self.due_at[name] + slack_s

    def has_prompt_majority(self, slack_s: float) -> bool:
        return sum(self.is_prompt(name, slack_s) for name in self.voters) >= self.majority

    async def answer(self, request: Request[T]) -> T:
        return await self._handler(type(request).__name__)[1](request)

    async def ask(self, name: str, request: Request[T], timeout_s: float = CALL_S) -> T:
        if name == self.name:
            return await self.answer(request)
        try:
            async with asyncio.timeout(timeout_s):
                return await self.transport.call(name, request)
        except TimeoutError:
            raise Unavailable(f"{name} did not answer") from None

    def gather(
        self,
        names: Collection[str],
        call: Callable[[str], Coroutine[Any, Any, T]],
        until: Callable[[dict[str, T]], bool],
    ) -> asyncio.Future[dict[str, T]]:
        """The first replies that satisfy `until`. Slower calls carry on, and delay nobody."""
        outcome: asyncio.Future[dict[str, T]] = asyncio.get_running_loop().create_future()
        replies: dict[str, T] = {}
        errors: list[BaseException] = []

        async def hear(name: str) -> None:
            reply = await call(name)
            if not outcome.done():
                replies[name] = reply
                if until(replies):
                    outcome.set_result(replies)

        def note_end(task: asyncio.Task[None]) -> None:
            if error := Unavailable("stopping") if task.cancelled() else task.exception():
                errors.append(error)
            if not outcome.done() and len(replies) + len(errors) == len(names):
                full = [error for error in errors if isinstance(error, DiskFull)]
                causes = "; ".join(map(str, errors))
                outcome.set_exception(full[0] if full else Unavailable(f"too few replicas agree: {causes}"))

        for name in names:
            self.tasks.spawn(hear(name)).add_done_callback(note_end)
        return outcome

    async def ask_all(self, names: Collection[str], request: Request[T]) -> dict[str, T]:
        """Every reply, or the first failure."""
        calls = [self.tasks.spawn(self.ask(name, request)) for name in names]
        return dict(zip(names, await asyncio.gather(*calls), strict=True))
