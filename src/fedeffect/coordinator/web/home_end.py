"""A home's end of a site's stream. It is given its socket, so the simulator runs it as it is."""

import asyncio
from collections.abc import Awaitable, Callable, Collection
from contextlib import suppress
from dataclasses import replace
from typing import Protocol

from aiohttp import web
from msgspec import DecodeError, msgpack

from fedeffect.coordinator.cluster.streams import Stream
from fedeffect.coordinator.replica import Coordinator
from fedeffect.coordinator.services.denied import Denied
from fedeffect.coordinator.services.sites import Overtaken, SiteService
from fedeffect.coordinator.waiting import now, on_tick
from fedeffect.coordinator.web.call import SILENCE_S, Call, Handler
from fedeffect.ledger import MissingFile, Unavailable
from fedeffect.wire import api, routes, site_api
from fedeffect.wire.committee import Parcel
from fedeffect.wire.stream import ANSWERS_AT_ONCE, LAST, PULSE, Ask, Pipe, Reply, Socket, pulse_s

HEARD_AGAIN_S, OVERDUE_S = 0.5, 10.0
"""How often a frame that is no poll counts as a heartbeat, and for how long pulses do once a poll is due.
A site whose disk has hung still sends those. Both are judgements."""

Carry = Callable[[Collection[site_api.Task]], Awaitable[dict[str, bytes]]]
_decode_ask = msgpack.Decoder(Ask).decode


class Guard(Protocol):
    async def streamed(self, route: routes.Route, call: Call, handler: Handler | None = None) -> web.Response:
        """Answers as for HTTP, with the route's own handler unless given another."""

    def standing_s(self, call: Call) -> float:
        """How long the caller's certificate lasts. Raises `Denied` if it no longer counts."""


class HomeEnd:
    """A site that reads slowly is sent no more work until it has caught up."""

    def __init__(
        self, coordinator: Coordinator, guard: Guard, carry: Carry, call: Call, socket: Socket
    ) -> None:
        """`call` opened the stream. `carry` gives the requests that go with new tasks."""
        self._coordinator, self._sites, self._guard = coordinator, coordinator.sites, guard
        self._carry, self._call, self._site = carry, call, call.caller.name
        self._pipe = Pipe(socket, SILENCE_S, self._on_frame)
        self._room = asyncio.Semaphore(ANSWERS_AT_ONCE)
        self._presence, self._stream = coordinator.components.presence, Stream(self._site, self._pipe, now())
        self._polled, self._polled_at, self._heard_at = asyncio.Event(), now(), now()
        self._ask: Ask | None = None
        self._poll: site_api.Poll | None = None
        self._work: site_api.Work | None = None
        self._sent = 0
        self._told: set[tuple[str, int]] = set()

    async def run(self) -> None:
        """Returns when the stream should be cut."""
        try:
            async with asyncio.TaskGroup() as tasks:
                tasks.create_task(self._push())
                tasks.create_task(self._pulse())
                while True:
                    ask = _decode_ask(await self._pipe.receive())
                    await self._coordinator.components.site_throttle()
                    if (route := routes.STREAMED.get(ask.route)) is None:
                        raise ConnectionError("that call has no place on a stream")
                    if route is routes.POLL:
                        self._ask, self._polled_at = ask, now()
                        self._polled.set()
                        self._sites.work_changed.wake(self._site)
                    else:
                        self._hear_again()
                        await self._room.acquire()
                        tasks.create_task(self._answer(route, ask))
        except* (OSError, DecodeError, Denied):
            pass
        finally:
            self._presence.closed(self._stream, now())

    def _on_frame(self, kind: int) -> None:
        stream = self._stream
        if self._poll and not self._presence.is_overtaken(self._site, stream.machine, stream.number):
            self._presence.streams.hear(stream, now())
            is_hung = kind == PULSE and now() > self._polled_at + self._presence.hold_s + OVERDUE_S
            if kind != LAST and not is_hung:
                self._hear_again()

    def _hear_again(self) -> None:
        if self._poll and now() > self._heard_at + HEARD_AGAIN_S:
            self._heard_at = now()
            self._presence.hear(self._site, self._poll, now(), self._stream.number)

    async def _answer(self, route: routes.Route, ask: Ask) -> None:
        await self._reply(ask, await self._guard.streamed(route, replace(self._call, ask=ask)))
        self._room.release()

    async def _reply(
        self, ask: Ask, response: web.Response, requests: dict[str, bytes] | None = None
    ) -> None:
        assert isinstance(response.body, bytes)
        headers = {str(name): value for name, value in response.headers.items() if name != "Content-Type"}
        await self._pipe.send(Reply(ask.number, response.status, headers, response.body, requests or {}))

    async def _push(self) -> None:
        """At most two replies are on their way, so a narrow link carries no news that has gone stale."""
        while await self._polled.wait():
            self._polled.clear()
            if (ask := self._ask) is None or ask.seen < self._sent:
                continue  # the site polls again once it has taken the reply that this crossed
            call = replace(self._call, ask=ask)
            response = await self._guard.streamed(routes.POLL, call, self._answer_poll)
            if response.status != 200:
                await self._reply(ask, response)
            elif self._poll and self._work:
                await self._tell(ask, response)
                with suppress(Overtaken, Unavailable, MissingFile):  # the next poll is told the cause
                    self._work = await self._sites.next_work(self._site, self._poll, self._work, self._polled)
                    if (
                        response := await self._guard.streamed(routes.POLL, call, self._latest_work)
                    ).status == 200:
                        await self._tell(ask, response)

    async def _answer_poll(self, call: Call) -> site_api.Work | None:
        self._poll, self._heard_at = await call.body(site_api.Poll), now()
        self._stream.machine = self._poll.node
        self._stream.number = call.ask.number if call.ask and self._poll.node else 0
        self._on_frame(LAST)
        try:
            self._work = await self._sites.poll(self._site, self._poll, self._stream.number, self._polled)
        except Overtaken:
            self._work = None
        return self._work

    async def _latest_work(self, _: Call) -> site_api.Work | None:
        return self._work

    async def _tell(self, ask: Ask, response: web.Response) -> None:
        assert self._work is not None and self._poll is not None
        tasks = {(task.study, task.round): task for task in self._work.tasks}
        known, self._told = self._told | {(a.study, a.round) for a in self._poll.activity}, {*tasks}
        fresh = [task for key, task in tasks.items() if key not in known]
        self._sent += 1
        await self._reply(ask, response, await self._carry(fresh) if fresh else None)

    async def _pulse(self) -> None:
        """A coordinator that cannot serve sends none, so its sites ask why, and move on."""
        pipe, presence = self._pipe, self._presence
        while now() < pipe.heard_at + SILENCE_S:
            period_s = pulse_s(presence.beat_s)
            if (left_s := on_tick(pipe.sent_at + period_s, period_s) - now()) < 0.005:
                left_s = on_tick(now() + period_s, period_s) - now()
                with suppress(Unavailable):
                    self._coordinator.network.ping()
                    await pipe.pulse()
            await asyncio.sleep(min(left_s, max(self._guard.standing_s(self._call), 0.005)))
        raise TimeoutError


async def take_summary(sites: SiteService, call: Call) -> site_api.Receipt:
    site, parcel = call.caller.name, call.query("parcel")
    if not call.ask and (call.request.content_length or 0) > api.MAX_SUMMARY_BYTES:
        raise Denied(413, f"The summary of {site} is over {api.MAX_SUMMARY_BYTES >> 20} MiB.")
    try:
        envelopes = Parcel.decode(parcel) if parcel else None
    except (ValueError, DecodeError) as error:
        raise Denied(400, f"The envelopes of {site} are not well formed: {error}") from None
    source = call.query("pin"), call.query("computed_s", 0.0), _extract(call), call.query("lease")
    return await sites.summarise(
        site, call.round, call.upload(), *source, envelopes, call.query("stopgap"), call.require_standing
    )


async def take_refusal(sites: SiteService, call: Call) -> site_api.Receipt:
    source = call.query("pin"), _extract(call), call.query("lease"), call.require_standing
    return await sites.refuse(call.caller.name, call.round, await call.body(site_api.Refusal), *source)


def _extract(call: Call) -> site_api.Extract:
    return site_api.Extract(table=call.query("table"), date=call.query("extract_date"))
