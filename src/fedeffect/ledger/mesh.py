"""Requests between replicas: to one, or to many until enough have answered."""

import asyncio
from collections.abc import Awaitable, Callable, Collection, Coroutine, Sequence
from functools import partial
from random import Random
from typing import Any, TypeVar

from fedeffect.ledger.epoch import majority
from fedeffect.ledger.interface import DiskFull, Unavailable
from fedeffect.ledger.seams import Request, Transport
from fedeffect.ledger.tasks import Tasks

T = TypeVar("T")
Q = TypeVar("Q", bound=Request[Any])

CALL_S = 2.0


class Mesh:
    def __init__(self, name: str, names: Sequence[str], transport: Transport, random: Random) -> None:
        self.name, self.names, self.transport, self.random = name, tuple(names), transport, random
        self.others = tuple(other for other in names if other != name)
        self.majority = majority(len(names))
        self.tasks = Tasks()
        self._handlers: dict[str, tuple[type, Callable[[Any], Awaitable[Any]]]] = {}
        self.round_trip_s = dict.fromkeys(self.others, 0.0)
        self.due_at = dict.fromkeys(self.others, 0.0)
        """When each other replica's next heartbeat should have come."""

    def token(self) -> str:
        return self.random.randbytes(12).hex()

    def serve(self, kind: type[Q], handler: Callable[[Q], Awaitable[object]]) -> None:
        self._handlers[kind.__name__] = kind, handler

    def kind_named(self, name: str) -> type:
        return self._handler(name)[0]

    def _handler(self, name: str) -> tuple[type, Callable[[Any], Awaitable[Any]]]:
        if name not in self._handlers:
            raise Unavailable("it is starting")
        return self._handlers[name]

    def is_prompt(self, name: str, slack_s: float = 0.0) -> bool:
        """A guess, which a pause overturns within a beat or two. It only decides whom to ask first."""
        return name == self.name or asyncio.get_running_loop().time() < self.due_at[name] + slack_s

    def has_prompt_majority(self, slack_s: float) -> bool:
        return sum(self.is_prompt(name, slack_s) for name in self.names) >= self.majority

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

        def note(name: str, task: asyncio.Task[T]) -> None:
            if outcome.done():
                return
            if error := Unavailable("stopping") if task.cancelled() else task.exception():
                errors.append(error)
            else:
                replies[name] = task.result()
            if until(replies):
                outcome.set_result(replies)
            elif len(replies) + len(errors) == len(names):
                full = [error for error in errors if isinstance(error, DiskFull)]
                causes = "; ".join(map(str, errors))
                outcome.set_exception(full[0] if full else Unavailable(f"too few replicas agree: {causes}"))

        for name in names:
            self.tasks.spawn(call(name)).add_done_callback(partial(note, name))
        return outcome

    async def ask_all(self, names: Collection[str], request: Request[T]) -> dict[str, T]:
        """Every reply, or the first failure."""
        calls = [self.tasks.spawn(self.ask(name, request)) for name in names]
        return dict(zip(names, await asyncio.gather(*calls), strict=True))
