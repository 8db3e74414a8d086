"""Every call passes here. After TLS, this checks its certificate's enrolment, role, revocation and expiry."""

import asyncio
import logging
import re
import time
from collections.abc import Awaitable, Mapping
from contextlib import suppress
from functools import lru_cache, partial
from typing import Any

from aiohttp import web

from fedeffect.coordinator.cluster.address_book import AddressBook
from fedeffect.coordinator.cluster.cold_start import ColdStart
from fedeffect.coordinator.cluster.eras import Eras
from fedeffect.coordinator.cluster.home_record import HomeRecord, list_prefix
from fedeffect.coordinator.cluster.marks import Marks
from fedeffect.coordinator.cluster.renewer import Renewer
from fedeffect.coordinator.replica import Coordinator
from fedeffect.coordinator.services.denied import Denied
from fedeffect.coordinator.waiting import now
from fedeffect.coordinator.web.call import Call, Handler, message
from fedeffect.coordinator.web.metrics import Metrics
from fedeffect.identity import pki
from fedeffect.identity.home import Home, read_certificate
from fedeffect.identity.revocations import is_revoked
from fedeffect.ledger import MissingFile, Unavailable
from fedeffect.support.faults import is_inherent
from fedeffect.wire import api, routes
from fedeffect.wire.decisions import UNCONFIRMED

log = logging.getLogger(__name__)

_UNMARKED = routes.PING, routes.TELL, routes.METRICS, routes.STREAM
"""These calls must not wait for the ledger."""
_ALWAYS_SERVED = *_UNMARKED, routes.HEALTH, routes.COORDINATORS, routes.NETWORK, routes.CONFIRM
_ALWAYS_SERVED_TO_SITES = routes.DECISIONS, routes.POLL, routes.WITHDRAW
"""These two go on while a restore may have lost the caller's revocation."""
_LASTING = (
    routes.SUBMIT,
    routes.SUBMIT_SERIES,
    routes.CANCEL,
    routes.CLOSE,
    routes.BUNDLE,
    routes.PUBLISH,
    routes.CHANGE,
)
"""What these acknowledge is only in the ledger, and would vanish with an old disk's."""
_PLAIN_PART = re.compile(r"\{(\w+)\}")
"""A part of a path with no pattern of its own. The one that aiohttp gives it matches no name with braces."""


class Authoriser:
    def __init__(
        self,
        home: Home,
        coordinator: Coordinator,
        record: HomeRecord,
        book: AddressBook,
        renewer: Renewer,
        metrics: Metrics,
    ) -> None:
        components = coordinator.components
        self._record, self._restores, self._cold_start = record, coordinator.restores, ColdStart(components)
        eras = Eras(home, book.has_removed, components.calendar)
        self._book, self._renewer, self._network = book, renewer, coordinator.network
        self._marks = Marks(components.ledger, components.ledger_cache, eras, list_prefix(home))
        self._ledger_cache, self._presence, self._metrics = (
            components.ledger_cache,
            components.presence,
            metrics,
        )
        self._gossip, self._sites_turn = components.gossip, components.site_throttle
        metrics.turns_analysts_away = self._turns_analysts_away
        self._app = web.Application()
        self._handlers: dict[routes.Route, tuple[Handler, bool]] = {}
        self._roots = [read_certificate(home.keys / name) for name in ("members.pem", "coordinators.pem")]

    def add(self, handlers: Mapping[routes.Route, Handler], *, sync_first: bool) -> None:
        """A revocation counts from the moment that it is acknowledged, on any coordinator.

        So a call that changes something first catches up with the ledger. One that only reads has caught
        up by the time it has an answer, and is checked then, which saves it a round trip. An answer to a
        round is checked with its segment.
        """
        for route, handler in handlers.items():
            pattern = _PLAIN_PART.sub(r"{\1:[^/]+}", route.path)
            self._app.router.add_route(route.method, pattern, partial(self._handle, route))
            self._handlers[route] = handler, sync_first

    def finish(self) -> web.Application:
        """The application, with an error in the API's own form for any call that was not added."""

        async def unknown(request: web.Request) -> web.Response:
            return message(api.Problem(error=f"There is no call {request.method} {request.path[:200]}."), 404)

        self._app.router.add_route("*", "/{rest:.*}", unknown)
        return self._app

    def expel(self, server: web.Server) -> None:
        """Cut the connections of revoked certificates, downloads in progress included."""
        for connection in server.connections:
            transport = connection.transport
            held = _holder(_certificate(transport), *self._roots)
            if transport is not None and held and self._is_revoked(held):
                transport.abort()

    async def streamed(self, route: routes.Route, call: Call, handler: Handler | None = None) -> web.Response:
        response = await self._answered(route, self._admit(route, call, handler))
        assert isinstance(response, web.Response)
        return response

    def standing_s(self, call: Call) -> float:
        self._require_standing(call.held)
        return call.held.expires - self._gossip.health_monitor.calendar()

    async def _handle(self, route: routes.Route, request: web.Request) -> web.StreamResponse:
        async def admit() -> web.StreamResponse:
            return await self._admit(route, self._call(route, request))

        return await self._answered(route, admit())

    async def _answered(
        self, route: routes.Route, answer: Awaitable[web.StreamResponse]
    ) -> web.StreamResponse:
        began = time.monotonic()
        try:
            response = await answer
        except Denied as error:
            response = message(api.Problem(error=str(error)), error.status)
        except (Unavailable, MissingFile, ConnectionError) as error:
            response = message(api.Problem(error=str(error)), 503)
        except Exception as error:
            log.exception("a call failed", extra={"route": route.name})
            problem = api.Problem(error="The coordinator failed; its log has the cause.")
            response = message(problem, 500 if is_inherent(error) else 503)
        self._metrics.served(route.name, response.status, time.monotonic() - began)
        return response

    def _call(self, route: routes.Route, request: web.Request) -> Call:
        if not (certificate := _certificate(request.transport)):
            raise ConnectionError("the caller has gone")
        if (held := _holder(certificate, *self._roots)) is None:
            raise Denied(403, "The network's authority has not enrolled this certificate's key.")
        if held.identity.role not in route.roles:
            allowed = " or ".join(route.roles)
            raise Denied(
                403, f"This needs the role {allowed}; {held.identity.name}'s is {held.identity.role}."
            )
        return Call(request, held, certificate, partial(self._require_caller, request, held))

    def _require_caller(self, request: web.Request, held: pki.Credential) -> None:
        if request.transport is None or request.transport.is_closing():
            # It sat here while this coordinator was paused, and may have been overtaken since.
            raise ConnectionError("the caller has gone")
        self._require_standing(held)

    async def _admit(
        self, route: routes.Route, call: Call, handler: Handler | None = None
    ) -> web.StreamResponse:
        held, (own_handler, sync_first) = call.held, self._handlers[route]
        if route not in _UNMARKED:
            await self._record.all_restated()
        if sync_first:
            await self._sync(held.identity)
        call.require_standing()
        if route not in _UNMARKED:
            await self._marks.check(call.mark)
            await self._renewer.note(held)
        if route is routes.POLL:
            with suppress(Unavailable):
                await self._network.note_certificate(held)
        call.check_query(route)
        reply = await self._unless_in_doubt(route, handler or own_handler, call)
        if isinstance(reply, web.WebSocketResponse):
            return reply
        self._require_standing(held)
        response = reply if isinstance(reply, web.StreamResponse) else message(reply or api.Done())
        if route not in _UNMARKED and (mark := self._marks.latest()):
            response.headers[api.MARK_HEADER] = mark
        if held.identity.role == "site":
            response.headers[api.BEAT_HEADER] = f"{self._presence.beat_s:.2f}"
        elif held.overdue_at < self._gossip.health_monitor.calendar():
            response.force_close()  # so that any HTTP client comes to show a renewed certificate
        if self._gossip.name in self._gossip.lagging():
            response.headers[api.SLOW_HEADER] = "disk"
        if narrowest := self._gossip.health_monitor.narrowest():
            response.headers[api.NARROW_HEADER] = narrowest
        if revision := self._book.network.revision:
            response.headers[api.REVISION_HEADER] = str(revision)
        return response

    async def _unless_in_doubt(self, route: routes.Route, handler: Handler, call: Call) -> Any:
        if not (route in _ALWAYS_SERVED or (call.caller.role == "site" and route in _ALWAYS_SERVED_TO_SITES)):
            self._restores.require_revocations()
        is_marked = call.mark is not None or route is routes.CONFIRM  # a restored ledger has no mark to give
        if route in _UNMARKED or not await self._cold_start.is_in_doubt(call.caller, is_marked=is_marked):
            return await handler(call)
        if route in _LASTING:
            await asyncio.sleep(self._cold_start.hearing_left_s())  # or its caller would give up meanwhile
            raise Unavailable(UNCONFIRMED)
        try:
            return await handler(call)
        except Denied as error:
            if error.status == 404:
                raise Unavailable(UNCONFIRMED) from error
            raise

    def _turns_analysts_away(self) -> bool:
        try:
            self._marks.latest()
            self._restores.require_revocations()
        except Unavailable:
            return True
        return self._ledger_cache.may_be_old() and bool(self._ledger_cache.roster.members())

    async def _sync(self, caller: pki.Identity) -> None:
        if caller.role != "site":
            await self._ledger_cache.sync()
            return
        with self._presence.attending(caller.name, now()):
            await self._sites_turn()
            await self._ledger_cache.sync()

    def _require_standing(self, held: pki.Credential) -> None:
        if self._is_revoked(held):
            raise Denied(403, f"The certificate of {held.identity.name} has been revoked.")
        if held.identity.role == "coordinator" and self._book.has_removed(held):
            raise Denied(403, f"{held.identity.name} is no longer one of the coordinators.")
        if held.expires < self._gossip.health_monitor.calendar():
            raise Denied(403, f"The certificate of {held.identity.name} has expired. Renew it.")

    def _is_revoked(self, held: pki.Credential) -> bool:
        return is_revoked(held, self._ledger_cache.roster.revoked)


def _certificate(transport: Any) -> bytes:
    session = transport.get_extra_info("ssl_object") if transport is not None else None
    return session.getpeercert(binary_form=True) if session is not None else b""


@lru_cache(maxsize=4 * api.MAX_SITES)
def _holder(certificate: bytes, members_root: str, coordinators_root: str) -> pki.Credential | None:
    """TLS accepts whatever a coordinator has signed, so the name counts only if a root vouches for it."""
    return pki.vouched(certificate, members_root) or pki.vouched(certificate, coordinators_root)
