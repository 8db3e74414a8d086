"""Both ends of a site's stream as they are, over a simulated connection."""

import asyncio
from contextlib import suppress
from functools import partial

import msgspec

from fedeffect.coordinator.services.denied import Denied
from fedeffect.coordinator.web.call import Call, message
from fedeffect.coordinator.web.home_end import HomeEnd, take_refusal, take_summary
from fedeffect.identity.pki import Credential, Identity
from fedeffect.ledger import MissingFile, Unavailable
from fedeffect.wire import api, routes
from fedeffect.wire.stream import SiteEnd
from tests.simulation.loop import now

STALL_S, RESEND_S, WINDOW_FRAMES = 600, 0.2, 16


class Socket:
    """As with TCP, frames keep their order, a loss only delays them, and a sender waits for a slow reader."""

    def __init__(self, world, name, peer, machine):
        self._world, self._pair, self._machine = world, (name, peer), machine
        self._unsent, self.unread = asyncio.Queue(WINDOW_FRAMES), asyncio.Queue(WINDOW_FRAMES)
        self._is_closed = False

    async def send_bytes(self, frame):
        if self._is_closed:
            raise ConnectionResetError
        network = self._world.network
        await self._unsent.put((network.through_at(*self._pair, len(frame)) + network.latency(), frame))

    async def receive_bytes(self):
        if (frame := await self.unread.get()) is None:
            raise TypeError("closed")
        return frame

    def close(self, *_):
        self._is_closed = True
        while self._unsent.full():
            self._unsent.get_nowait()
        network = self._world.network
        self._unsent.put_nowait((network.through_at(*self._pair, 0) + network.latency(), None))

    async def carry_to(self, other):
        network, frame = self._world.network, b""
        while frame is not None:
            due_at, frame = await self._unsent.get()
            await asyncio.sleep(max(due_at - now(), 0))
            while not network.connected(*self._pair) or self._world.random.random() < network.loss:
                await asyncio.sleep(RESEND_S)
            while (paused_s := self._machine.paused_until - now()) > 1e-6:
                await asyncio.sleep(paused_s)
            if not other._is_closed:
                await other.unread.put(frame)


class Guard:
    """Every certificate counts."""

    def __init__(self, sites):
        self._handlers = {
            routes.SUMMARY: partial(take_summary, sites),
            routes.REFUSE: partial(take_refusal, sites),
        }

    async def streamed(self, route, call, handler=None):
        try:
            return message(await (handler or self._handlers[route])(call) or api.Done())
        except (Denied, Unavailable, MissingFile) as error:
            return message(api.Problem(error=str(error)), getattr(error, "status", 503))

    def standing_s(self, call):
        return STALL_S


async def connect(caller, home, padding=0):
    """The caller's socket, with a `HomeEnd` on its far side."""
    world, machine = caller.world, caller.world.machines[home]

    async def accept(run):
        return run

    async def carry(tasks):
        return {task.request: bytes(padding) for task in tasks if padding}

    run = await world.network.call(caller, home, accept)
    near, far = Socket(world, caller.name, home, machine), Socket(world, home, caller.name, machine)
    call = Call(None, Credential(Identity("site", caller.name), "a1", 1e12, 0.0), b"")
    end = HomeEnd(run.coordinator, Guard(run.coordinator.sites), carry, call, far)
    run.mesh.tasks.spawn(end.run()).add_done_callback(far.close)
    near.carrying = asyncio.gather(near.carry_to(far), far.carry_to(near), return_exceptions=True)
    return near


class Streams:
    """A site's streams. As with the dialler, it keeps the one to the coordinator that it last polled."""

    def __init__(self, caller):
        self._caller, self.ends, self._opening = caller, {}, asyncio.Lock()
        self.asked_at = 0.0
        self.padding = 0
        """Added to each answer, and half of it to each request, to give them real ones' sizes."""

    def close(self, but=None):
        for home, end in list(self.ends.items()):
            if but is None or (home != but and not end.is_busy):
                self.ends.pop(home).reading.cancel()

    async def call(self, route, parts, query, body, home):
        async with self._opening:
            if (end := self.ends.get(home)) is None or end.reading.done() or end.reading.cancelling():
                end = self.ends[home] = SiteEnd(
                    socket := await connect(self._caller, home, self.padding // 2), STALL_S
                )
                end.reading.add_done_callback(socket.close)
        if self.padding and route is routes.SUMMARY:
            query = query | {"padding": " " * self.padding}
        texts = (
            {name: str(value) for name, value in each.items() if value is not None} for each in (parts, query)
        )
        ask, reply = end.ask(route.name, *texts, "", body), None
        with suppress(ConnectionError):
            if route is routes.POLL:
                self.close(but=home)
                reply, self.asked_at = await end.poll(ask, now())
            else:
                reply = await end.answer(ask)
        if reply is None or reply.status == 503:
            raise Unavailable("the stream has closed, or its home cannot serve")
        if reply.status != 200:
            return Denied(reply.status, msgspec.json.decode(reply.body, type=api.Problem).error)
        return msgspec.json.decode(reply.body, type=route.reply)
