"""Calls to whichever coordinator answers.

When a call's coordinator fails or falls silent, the same call is made on the next one too. Every call
is idempotent; the first answer wins, and its coordinator is used from then on.

Constants that name no source are judgements, which trade quick failover against extra load.
"""

import asyncio
import datetime as dt
import logging
import math
import random
from collections import Counter, defaultdict
from collections.abc import Callable, Collection, Coroutine, Mapping
from contextlib import suppress
from functools import partial
from itertools import cycle
from pathlib import Path
from time import time
from types import TracebackType
from typing import Any, Generic, Self, TypeVar
from urllib.request import getproxies

import aiohttp
import msgspec

from fedeffect.identity.addresses import HomeError, Network
from fedeffect.identity.home import Home
from fedeffect.identity.pki import credential
from fedeffect.identity.tls import trust_only
from fedeffect.support.disk import replacing
from fedeffect.support.http import client_session
from fedeffect.wire.api import BEAT_S, MARK_HEADER
from fedeffect.wire.dropped import overlook_dropped_connections
from fedeffect.wire.endpoint import IDLE_S, LAST_LOOK_S, Endpoint, Failed, Reader, Rejected, Told
from fedeffect.wire.homing import keep_quickest
from fedeffect.wire.mark import SAVE_EVERY_S, KeptMark
from fedeffect.wire.proxy import Proxy
from fedeffect.wire.recall import RecallingConnector
from fedeffect.wire.routes import NETWORK, POLL, REFUSE, RENEW, SUMMARY, Route
from fedeffect.wire.stream import STREAMED_BYTES

__all__ = ["Body", "Dialler", "Expired", "Query", "Rejected", "Unreachable"]

log = logging.getLogger(__name__)

T = TypeVar("T")
Query = Mapping[str, str | int | float | None] | None
Body = msgspec.Struct | bytes | None
Due = Callable[[], float] | None

SLOW_FAILURE_S = 1.0  # an attempt that fails after longer than this was worked on; a judgement
RETRY_AFTER_S = 0.1
SECOND_OPINION_S = (0.12, 1.0)
"""A person's call that has no answer yet is hedged: it also goes to one other coordinator. That happens after
the first of these times plus twice the usual latency, or after the second. It is sooner than a ping could
tell, and a coordinator with a slow disk still answers pings (journal/reads-and-stalls.md). But doubling most
calls would turn a busy spell into an overload. So none is hedged before twice the usual, and no site's is."""
SITE_FIRST_BEAT_S = 3.5
"""A site's ping interval until a coordinator gives one. It is long, since a thousand sites may be starting
together (journal/coordinator-routing.md)."""
WAITING_BEAT_S = 0.55
"""Hundreds of people may be waiting for their studies, so those calls ping more rarely."""
LARGE_BODY_BYTES = 64 << 10
"""An upload of more than this is not restarted on a new connection when a ping goes unanswered."""
BEAR_WITH_S = 30.0
"""A caller leaves a coordinator that says it is slow, but no more often than this: it may reach no other."""
LINGER_S = 5.0
"""A person's call that has lost its race may still finish within this long. Cancelling it would close its
connection, and in a busy spell every call would then cost a handshake (journal/idle-studies.md)."""
HOMING_S = 10.0
"""A site that has left its own coordinator asks this often whether it is back. Otherwise the sites would all
stay with whichever was first to start, or last to be restarted."""
SHUN_S = 300.0
"""A site does not go back for this long to a home that it found slow. An idle link looks sound."""
LOOK_S = 1.0  # between looks at the certificate's file
RENEWAL_S, TRIES_A_LIFETIME = 5.0, 400
"""How long a renewal may hold up the call that found it due, and how often it is tried: about once a day."""


class Unreachable(Exception):
    """No coordinator that has a majority answered in time."""


class Expired(Unreachable):
    """The caller's certificate has ended, so trying again cannot help."""


class Dialler:
    """Use as `async with Dialler(home) as dialler`.

    A call gives up once `patience_s` has passed with no coordinator working on it. An attempt that is then
    under way has half as long from its own start, since every caller reconnects at once after an outage.
    """

    def __init__(self, home: Home, patience_s: float = 10.0) -> None:
        self._home, self._is_learning = home, False
        self.on_turned_away: Callable[[str, Collection[str]], None] = lambda coordinator, listed: None
        self._dial(home.network(), home.network_saved_at())
        self._proxy = Proxy.of(home)
        self._opened: dict[str, Endpoint] = {}
        self._load_certificate()
        self._looked_at = -math.inf
        self._mark, self._marked_at = KeptMark(home), -math.inf
        self._marking: asyncio.Task[None] | None = None
        self._patience_s = patience_s
        self._preferred, self._left_at = 0, dict[Endpoint, float]()
        self._usual_s = defaultdict[str, float](lambda: SECOND_OPINION_S[1] / 2)  # for each HTTP method
        self._homing: asyncio.Task[None] | None = None
        self._watching: asyncio.Task[None] | None = None
        self._lingering: set[_Race[Any]] = set()
        self._is_site = self._held.identity.role == "site"
        self._first_beat_s = SITE_FIRST_BEAT_S if self._is_site else BEAT_S[0]

    async def __aenter__(self) -> Self:
        overlook_dropped_connections()
        kind = RecallingConnector if self._is_site else aiohttp.TCPConnector
        connector = kind(limit=0, keepalive_timeout=IDLE_S)
        self._session = client_session(connector)
        if self._mark.text:
            self._session.headers[MARK_HEADER] = self._mark.text
        self._open_endpoints(self._first_beat_s)
        return self

    def _dial(self, network: Network, listed_at: float) -> None:
        self._listed_at = listed_at
        self._network, self._urls = network, [replica.url for replica in network.coordinators]
        random.shuffle(self._urls)  # so that a dead coordinator's callers spread over the others

    def _open_endpoints(self, beat_s: float) -> None:
        self._opened = {url: Endpoint(url, self._session, beat_s) for url in self._urls} | self._opened
        self._endpoints, self._preferred = [self._opened[url] for url in self._urls], 0
        for replica in self._network.coordinators:
            through = self._proxy.options(replica.name) if self._proxy else {}
            self._opened[replica.url].way = {"ssl": self._context, **through}
            self._opened[replica.url].on_turned_away = partial(
                self.on_turned_away, replica.name, self._network.by_name
            )

    def _load_certificate(self) -> None:
        """A new context gets new connections. The old ones would go on showing the old certificate."""
        held, context = self._home.credential(), self._home.client_context()
        trust_only(context, lambda other: self._network.admits(other, self._listed_at))
        self._held, self._context = held, context
        self._renew_at = self._held.renews_at
        for endpoint in self._opened.values():
            endpoint.way["ssl"] = self._context

    def _follow_certificate(self) -> None:
        """Takes up one that another process has put in the home, by a renewal or with a new key."""
        if (now := asyncio.get_running_loop().time()) < self._looked_at + LOOK_S:
            return
        self._looked_at = now
        with suppress(OSError, ValueError):
            if credential(self._context.follow().decode()) != self._held:
                self._load_certificate()

    async def _renew(self, endpoint: Endpoint) -> None:
        self._renew_at = retry_at = time() + self._held.lifetime_s / TRIES_A_LIFETIME
        try:
            async with asyncio.timeout(RENEWAL_S):
                answer = await endpoint.request(RENEW.method, RENEW.path, aiohttp.ClientResponse.read)
            await asyncio.to_thread(self._home.renew, answer.decode())
            self._load_certificate()
            self._renew_at = max(self._renew_at, retry_at)  # this machine's clock may be months ahead
            log.info("renewed")
        except (Failed, Rejected, OSError, ValueError) as error:
            if time() > self._held.overdue_at:
                day = dt.datetime.fromtimestamp(self._held.expires, dt.UTC).date()
                log.warning(
                    "The certificate in %s expires on %s, and was not renewed: %s",
                    self._home.path,
                    day,
                    error,
                )

    async def _learn_addresses(self, endpoint: Endpoint) -> None:
        """Fetches the coordinators' new addresses. A home that cannot store them fetches them in each run."""
        self._is_learning = True
        try:
            with suppress(Failed, Rejected, TimeoutError):
                async with asyncio.timeout(SECOND_OPINION_S[1]):
                    answer = await endpoint.request("GET", NETWORK.path, aiohttp.ClientResponse.read)
                later = msgspec.json.decode(answer, type=Network)
                self._dial(self._network.updated(later), time())
                self._open_endpoints(endpoint.beat_s)
                with suppress(OSError, HomeError):
                    await asyncio.to_thread(self._home.learn, later)
        finally:
            self._is_learning = False

    async def __aexit__(
        self, kind: type[BaseException] | None, error: BaseException | None, trace: TracebackType | None
    ) -> None:
        for task in filter(None, (self._homing, self._watching)):
            task.cancel()
            await asyncio.wait([task])
        await asyncio.gather(*(race.stop() for race in self._lingering))
        for endpoint in self._opened.values():
            await endpoint.close()
        await self._session.close()
        if self._marking is not None:
            await self._marking
        self._mark.save(self._session.headers.get(MARK_HEADER, ""))

    def _keep_mark(self) -> None:
        """No call waits for the disk."""
        now, text = asyncio.get_running_loop().time(), self._session.headers.get(MARK_HEADER, "")
        is_idle = self._marking is None or self._marking.done()
        if is_idle and text != self._mark.text and now > self._marked_at + SAVE_EVERY_S:
            self._marking = asyncio.create_task(asyncio.to_thread(self._mark.save, text))
            self._marked_at = now

    async def call(self, route: Route, body: Body = None, query: Query = None, **parts: str | int) -> Any:
        """Make a call, and decode its answer as `route.reply`. `parts` fill in the route's path."""
        content = await self.fetch(route, body, query, **parts)
        if route.reply is bytes:
            return content
        return content.decode() if route.reply is str else msgspec.json.decode(content, type=route.reply)

    async def poll(self, body: Body) -> Told:
        """Sends a site's poll on its stream, and gives the next work that its home pushes."""
        self._watching = self._watching or asyncio.create_task(
            keep_quickest(self._in_order, self._move, random.random())
        )
        told = await self._streamed(POLL, body, {}, {})
        for endpoint in self._opened.values():
            if endpoint is not self._endpoints[self._preferred]:
                endpoint.end_stream()
        return told

    async def _streamed(self, route: Route, body: Body, query: Query, parts: Mapping[str, object]) -> Told:
        call = route, _texts(parts), _texts(query), (content := _encoded(body) or b"")
        return await self._run(lambda endpoint: endpoint.streamed(*call), len(content))

    async def fetch(self, route: Route, body: Body = None, query: Query = None, **parts: str | int) -> bytes:
        """Make a call, and return its answer undecoded."""
        is_answer = self._is_site and route in (SUMMARY, REFUSE)
        if is_answer and len(body := _encoded(body) or b"") <= STREAMED_BYTES:
            return (await self._streamed(route, body, query, parts)).body
        clock, wait_s, (soonest_s, latest_s) = (
            asyncio.get_running_loop().time,
            _wait_s(query),
            SECOND_OPINION_S,
        )
        began, is_arriving, usual_s = clock(), False, self._usual_s[route.method]

        def due_at() -> float:
            due_s = wait_s + latest_s if wait_s or is_arriving else min(soonest_s + 2 * usual_s, latest_s)
            return began + max(due_s, 2 * usual_s)

        async def read(response: aiohttp.ClientResponse) -> bytes:
            nonlocal is_arriving
            is_arriving = True
            if not wait_s:
                self._usual_s[route.method] = min(clock() - began, 2 * usual_s)  # one slow call says little
            return await response.read()

        path = route.url(**parts)
        return await self._race(route.method, path, body, query, read, None if self._is_site else due_at)

    async def page(self, path: str) -> tuple[str, bytes]:
        """The content type and content of one of the console's pages."""

        async def read(response: aiohttp.ClientResponse) -> tuple[str, bytes]:
            return response.headers["Content-Type"], await response.read()

        return await self._race("GET", path, None, {}, read)

    async def download(self, route: Route, out: Path, query: Query = None, **parts: str | int) -> None:
        """Stream an answer to a file, which appears whole or not at all."""

        async def save(response: aiohttp.ClientResponse) -> None:
            with replacing(out) as scratch, scratch.open("wb") as file:
                async for chunk in response.content.iter_any():
                    file.write(chunk)

        await self._race(route.method, route.url(**parts), None, query, save)

    async def _race(
        self, method: str, path: str, body: Body, query: Query, read: Reader[T], due_at: Due = None
    ) -> T:
        kind = "application/json" if isinstance(body, msgspec.Struct) else "application/octet-stream"
        options: dict[str, Any] = {
            "data": _encoded(body),
            "headers": {"Content-Type": kind},
            "params": {name: value for name, value in (query or {}).items() if value is not None},
        }
        return await self._run(
            lambda endpoint: endpoint.request(method, path, read, **options),
            len(options["data"] or b""),
            WAITING_BEAT_S if _wait_s(query) else 0.0,
            due_at,
            may_linger=due_at is not None,
        )

    async def _run(
        self,
        attempt: Callable[[Endpoint], Coroutine[Any, Any, T]],
        size: int,
        ping_every_s: float = 0.0,
        due_at: Due = None,
        *,
        may_linger: bool = False,
    ) -> T:
        self._follow_certificate()
        race = _Race(attempt, is_large=size > LARGE_BODY_BYTES, ping_every_s=ping_every_s)
        endpoints, first = self._endpoints, self._preferred
        try:
            winner, answer = await race.run(self._in_order(), self._patience_s, due_at)
        except Unreachable as error:
            if self._held.expires < time():  # TLS then cuts it off, with no reason
                raise Expired(
                    f"the certificate in {self._home.path} has expired; renew it with `fedeffect enrol renew`"
                ) from error
            if "https" in getproxies() and not (self._proxy or self._network.is_local):
                file = self._home.path / "proxy.toml"
                raise Unreachable(
                    f"{error}; to go through this machine's web proxy, name it in {file}"
                ) from error
            raise
        finally:
            if race.is_won and may_linger:
                race.linger(self._lingering)
            else:
                await race.stop()
        for replica in self._network.coordinators:
            self._opened[replica.url].is_narrow = replica.name == winner.narrowest
        if endpoints is self._endpoints:
            self._prefer(endpoints.index(winner), first)
        for endpoint in self._endpoints:
            endpoint.beat_s = winner.beat_s
        self._keep_mark()
        if winner.revision > self._network.revision and not (self._is_learning or answer.exception()):
            await self._learn_addresses(winner)
        if time() > self._renew_at and not answer.exception():
            await self._renew(winner)
        return answer.result()

    def _in_order(self) -> list[Endpoint]:
        """The preferred coordinator, then the others in turn, but last those that are known to be slow."""
        first, *others = self._endpoints[self._preferred :] + self._endpoints[: self._preferred]
        return [first, *sorted(others, key=lambda each: (each.is_narrow + _is_shunned(each), each.is_slow))]

    def _move(self, home: Endpoint, other: Endpoint) -> None:
        if other in self._endpoints:
            log.info("left a slow coordinator", extra={"left": home.url, "chosen": other.url})
            self._preferred = self._endpoints.index(other)
            home.leave()

    def _prefer(self, winner: int, first: int) -> None:
        """Chooses the coordinator for later calls. A call that began before a failover does not undo it."""
        now = asyncio.get_running_loop().time()
        if winner != first:
            self._preferred = winner
        preferred, *others = self._in_order()
        may_leave = now > self._left_at.get(preferred, -math.inf) + BEAR_WITH_S
        if winner == self._preferred and preferred.is_slow and others and may_leave:
            self._preferred, self._left_at[preferred] = self._endpoints.index(others[0]), now
            preferred.forsake()
        if self._is_site and self._preferred and (self._homing is None or self._homing.done()):
            self._homing = asyncio.create_task(self._go_home())

    async def _go_home(self) -> None:
        """Returns to the site's first coordinator if that answers a ping promptly. No call waits for this."""
        await asyncio.sleep(HOMING_S * random.uniform(0.5, 1.5))
        home, clock = self._endpoints[0], asyncio.get_running_loop().time
        began = clock()
        if home.is_narrow or _is_shunned(home) or not await home.answers():
            return
        if not home.is_slow and clock() - began < home.beat_s:
            self._preferred = 0


def _is_shunned(endpoint: Endpoint) -> bool:
    return asyncio.get_running_loop().time() < endpoint.left_at + SHUN_S


def _encoded(body: Body) -> bytes | None:
    return msgspec.json.encode(body) if isinstance(body, msgspec.Struct) else body


def _texts(values: Mapping[str, object] | None) -> dict[str, str]:
    return {name: str(value) for name, value in (values or {}).items() if value is not None}


def _wait_s(query: Query) -> float:
    return float((query or {}).get("wait_s") or 0)


class _Race(Generic[T]):
    """One call, with at most one attempt running on each coordinator."""

    def __init__(
        self, attempt: Callable[[Endpoint], Coroutine[Any, Any, T]], *, is_large: bool, ping_every_s: float
    ) -> None:
        self._attempt, self._is_large, self._ping_every_s = attempt, is_large, ping_every_s
        self._running: dict[Endpoint, tuple[asyncio.Task[T], int]] = {}
        self.is_won = False
        self._causes: dict[str, str] = {}
        self._tried_at: dict[Endpoint, float] = {}
        self._slow_failures = Counter[Endpoint]()

    async def run(
        self, endpoints: list[Endpoint], patience_s: float, due_at: Due
    ) -> tuple[Endpoint, "asyncio.Task[T]"]:
        """The first attempt that a coordinator answers, whether it accepts the call or rejects it."""
        clock = asyncio.get_running_loop().time
        began, rest_s = clock(), RETRY_AFTER_S
        turns = cycle(endpoints)
        while True:
            endpoint = next(turns)
            await self._try(endpoint, due_at)
            due_at = None
            for finished, (task, _) in list(self._running.items()):
                if task.done():
                    if not isinstance(error := task.exception(), Failed):
                        self.is_won = True
                        return finished, task
                    self._causes[finished.url] = str(error)
                    if clock() - self._tried_at[finished] > SLOW_FAILURE_S:
                        self._slow_failures[finished] += 1
                        if self._slow_failures[finished] == 1:  # a long call that a restart has cut
                            began = max(began, finished.answered_at)
                    del self._running[finished]
            if len(self._causes) == len(endpoints):
                # One that keeps failing slowly is not waited for, or such attempts would overlap for ever.
                working = [each for each in self._running if self._slow_failures[each] < 2]
                ends_at = max([began, *(each.answered_at for each in working)]) + patience_s
                tried_at = max((self._tried_at[each] for each in working), default=-math.inf)
                if clock() > max(ends_at, min(tried_at, ends_at) + patience_s / 2):
                    details = "; ".join(f"{url}: {cause}" for url, cause in sorted(self._causes.items()))
                    raise Unreachable(f"no majority of coordinators answers ({details})")
                await asyncio.sleep(rest_s * random.uniform(0.5, 1.5))
                rest_s = min(1.5 * rest_s, max(endpoint.beat_s, WAITING_BEAT_S) / 2)

    def linger(self, lingering: "set[_Race[Any]]") -> None:
        """Stays in that set until the other attempts have ended, or their time is up."""
        tasks = [task for task, _ in self._running.values()]
        if len(tasks) > 1:
            lingering.add(self)
            ending = asyncio.gather(*tasks, return_exceptions=True)
            ending.add_done_callback(lambda _: lingering.discard(self))
            for task in tasks:
                asyncio.get_running_loop().call_later(LINGER_S, task.cancel)

    async def stop(self) -> None:
        tasks = [task for task, _ in self._running.values()]
        for task in tasks:
            task.cancel()
        await asyncio.gather(*tasks, return_exceptions=True)

    async def _try(self, endpoint: Endpoint, due_at: Due) -> None:
        """Returns when any attempt ends, this coordinator falls silent, or its answer is overdue."""
        task, cuts = self._running.get(endpoint, (None, endpoint.cuts))
        if task is not None and endpoint.cuts > cuts and not self._is_large and task.cancel():
            task = None  # after a long cut TCP may not resend for a minute, but a new connection works
        if task is None:
            self._running[endpoint] = asyncio.create_task(self._attempt(endpoint)), endpoint.cuts
            self._tried_at[endpoint] = asyncio.get_running_loop().time()
        suspicious = "no answer" in self._causes.values()
        watch = asyncio.create_task(endpoint.until_silent(suspicious=suspicious, every_s=self._ping_every_s))
        try:
            clock, events = asyncio.get_running_loop().time, [watch, *(t for t, _ in self._running.values())]
            while not any(event.done() for event in events):
                if (left_s := due_at and due_at() - clock()) is not None and left_s < LAST_LOOK_S:
                    break
                await asyncio.wait(events, timeout=left_s, return_when=asyncio.FIRST_COMPLETED)
        finally:
            watch.cancel()
        if watch.done():
            self._causes.setdefault(endpoint.url, "no answer")
