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
        self.handlers: dict[type[Request[Any]], Callable[[Any], Awaitable[Any]]] = {}

    def token(self) -> str:
        return self.random.randbytes(12).hex()

    def serve(self, kind: type[Q], handler: Callable[[Q], Awaitable[object]]) -> None:
        self.handlers[kind] = handler

    async def answer(self, request: Request[T]) -> T:
        return await self.handlers[type(request)](request)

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
