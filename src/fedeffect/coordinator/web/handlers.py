"""The API's routes, each a few lines between HTTP and a service."""

import asyncio
import gzip
import secrets
import tempfile
from collections.abc import AsyncIterator, Collection
from contextlib import suppress
from functools import partial
from itertools import islice
from pathlib import Path
from typing import BinaryIO

from aiohttp import web
from msgspec.structs import replace
from prometheus_client import CONTENT_TYPE_LATEST

from fedeffect.coordinator.async_cache import AsyncCache
from fedeffect.coordinator.cluster.address_book import AddressBook
from fedeffect.coordinator.cluster.home_record import HomeRecord
from fedeffect.coordinator.cluster.renewer import Renewer
from fedeffect.coordinator.replica import Coordinator
from fedeffect.coordinator.services.denied import Denied
from fedeffect.coordinator.services.results import Pieces, Results
from fedeffect.coordinator.services.studies import StudyLookup
from fedeffect.coordinator.waiting import now
from fedeffect.coordinator.web.call import FILE, GZIP, JSON, SLICE_BYTES, Call, Handler, content
from fedeffect.coordinator.web.home_end import Guard, HomeEnd, take_refusal, take_summary
from fedeffect.coordinator.web.metrics import Metrics
from fedeffect.coordinator.web.send_window import SendWindow
from fedeffect.identity.addresses import Network
from fedeffect.ledger import MissingFile, Unavailable
from fedeffect.wire import api, dictionary_api, network_api, routes, site_api, study_api
from fedeffect.wire.decisions import Exchange, Exchanged
from fedeffect.wire.stream import PIECE_BYTES

CARRIED_REQUESTS, CARRIED_BYTES, CARRYING_S = 8, 512 << 10, 0.2
"""Limits on the requests that go with a site's work. That is also a heartbeat, so it stays small,
and waits little for a file. These and the sizes below are judgements."""
UNCOUNTED_BYTES = 4 << 10  # an answer this small bypasses the send window
COMPRESSED_BYTES = 16 << 20  # the cache of compressed results


class Handlers:
    def __init__(
        self,
        coordinator: Coordinator,
        record: HomeRecord,
        book: AddressBook,
        renewer: Renewer,
        results: Results,
        metrics: Metrics,
        scratch: Path,
    ) -> None:
        self._sites, self._studies, self._network = (
            coordinator.sites,
            coordinator.studies,
            coordinator.network,
        )
        self._record, self._book, self._send_window = record, book, SendWindow()
        self._compressed: AsyncCache[bytes] = AsyncCache(COMPRESSED_BYTES, len)
        self._series, self._restores = coordinator.series, coordinator.restores
        self._renewer, self._coordinator = renewer, coordinator
        self._dictionary = coordinator.dictionary
        self._components, self._results, self._metrics, self._scratch = (
            coordinator.components,
            results,
            metrics,
            scratch,
        )

    def reads(self) -> dict[routes.Route, Handler]:
        return {
            routes.POLL: self._poll,
            routes.SUMMARY: partial(take_summary, self._sites),
            routes.REFUSE: partial(take_refusal, self._sites),
            routes.SHOW: self._show,
            routes.SHOW_SERIES: lambda call: self._series.show(
                call.request.match_info["series"], call.query("brief", False)
            ),
            routes.SERIES_DEFINITION: lambda call: self._series.file(call.request.match_info["series"]),
            routes.LIST: self._list,
            routes.DEFINITION: self._definition,
            routes.ESTIMATE: self._estimate,
            routes.EXPORTS: lambda call: self._studies.exports(call.study),
            routes.CONCEPTS: lambda call: self._network.concepts(call.query("search") or ""),
            routes.COLUMNS: lambda _: self._network.columns(),
            routes.DICTIONARY: lambda _: self._dictionary.show(),
            routes.DRAFT: lambda _: self._dictionary.draft(),
            routes.SITES: lambda _: self._network.sites(),
            routes.HEALTH: self._health,
            routes.COORDINATORS: self._coordinators,
            routes.REVOKED: lambda _: self._network.revoked(),
            routes.RENEWED: lambda _: self._renewer.renewed(),
            routes.NETWORK: lambda _: self._book.latest(),
            routes.TELL: self._tell,
            routes.PING: self._ping,
            routes.METRICS: self._prometheus,
        }

    def changes(self) -> dict[routes.Route, Handler]:
        return {
            routes.REGISTER: self._register,
            routes.DECISIONS: self._exchange,
            routes.ENQUIRE: self._enquire,
            routes.REQUEST: self._request,
            routes.SERIES_FILE: self._series_file,
            routes.COMMITTEE: lambda _: self._components.seats.latest(),
            routes.WITHDRAW: self._withdraw,
            routes.SUBMIT: self._submit,
            routes.SUBMIT_SERIES: self._submit_series,
            routes.BUNDLE: self._bundle,
            routes.CANCEL: self._cancel,
            routes.CLOSE: self._close,
            routes.PUBLISH: self._publish,
            routes.REVOKE: self._revoke,
            routes.CONFIRM: self._confirm,
            routes.RENEW: self._renew,
            routes.CHANGE: self._change,
        }

    async def _register(self, call: Call) -> site_api.Registered:
        registration = await call.body(site_api.Registration)
        registered = await self._sites.register(call.caller.name, registration, call.query("lease"))
        await self._network.note_certificate(call.held)
        return registered

    async def _exchange(self, call: Call) -> Exchanged:
        exchange = await call.body(Exchange)
        with self._components.presence.attending(call.caller.name, now()):
            return await self._sites.decisions.exchange(call.caller.name, exchange, call.held.issued)

    async def _enquire(self, call: Call) -> site_api.Received:
        return await self._sites.received(call.caller.name, await call.body(site_api.Enquiry))

    async def _poll(self, call: Call) -> site_api.Work:
        """Without a stream, as from a site of an earlier release."""
        return await self._sites.poll(call.caller.name, await call.body(site_api.Poll))

    async def stream(self, guard: Guard, call: Call) -> web.WebSocketResponse:
        socket = web.WebSocketResponse(compress=False, max_msg_size=2 * PIECE_BYTES, timeout=0)
        if not socket.can_prepare(call.request):
            raise Denied(400, "This call must open a WebSocket.")
        transport = call.request.transport
        await socket.prepare(call.request)
        try:
            await HomeEnd(self._coordinator, guard, partial(self._carried, call), call, socket).run()
        finally:
            if transport is not None:
                transport.abort()
        return socket

    async def _carried(self, call: Call, tasks: Collection[site_api.Task]) -> dict[str, bytes]:
        """New tasks bring their requests along, which saves the site a round trip in every round."""
        requests, room = {}, CARRIED_BYTES
        with suppress(Unavailable, MissingFile, TimeoutError):
            async with asyncio.timeout(CARRYING_S):
                for task in islice(tasks, CARRIED_REQUESTS):
                    if len(request := await self._results.carried(task.study, task.request)) <= room:
                        requests[task.request], room = request, room - len(request)
        if CARRIED_BYTES - room > UNCOUNTED_BYTES:
            with self._components.presence.attending(call.caller.name, now()):
                await self._send_window.admit(call.request.transport, CARRIED_BYTES - room)
        return requests

    async def _request(self, call: Call) -> web.Response:
        digest = await self._sites.request(call.caller.name, call.round)
        if call.takes_gzip:
            body, headers = await self._results.compressed(digest), FILE | GZIP
        else:
            body, headers = await self._results.file(digest), FILE
        with self._components.presence.attending(call.caller.name, now()):
            await self._send_window.admit(call.request.transport, len(body))
        return content([body], headers)

    async def _series_file(self, call: Call) -> study_api.SeriesFile:
        await self._sites.request(call.caller.name, call.round)  # which must be open to the site
        return await self._series.file((await self._studies.find(call.round.study)).submitted.series)

    async def _withdraw(self, call: Call) -> None:
        site = call.request.match_info["site"]
        if call.caller.role == "site" and call.caller.name != site:
            raise Denied(403, f"{call.caller.name} can withdraw only itself.")
        if call.caller.role == "operator":
            await self._sites.decisions.remove(site)
        else:
            await self._sites.decisions.withdraw(site, call.query("left_at", 0))

    async def _submit(self, call: Call) -> web.Response:
        return await self._shown(
            await self._studies.submit(call.caller.name, await call.body(study_api.Submission))
        )

    async def _submit_series(self, call: Call) -> study_api.Series:
        return await self._series.submit(call.caller.name, await call.body(study_api.Submission))

    async def _show(self, call: Call) -> web.Response:
        version, wait_s, after = call.query("version"), call.query("wait_s", 0.0), call.query("after", 0)
        pieces = await self._results.shown(await self._studies.wait(call.study, version, wait_s, after))
        if len(pieces) == 1 or not call.takes_gzip:
            return content(pieces, JSON)
        # The first piece has the estimate's digest, so it names the whole.
        body = await self._compressed.get(pieces[0], lambda: asyncio.to_thread(_compress, pieces))
        return content([body], JSON | GZIP)

    async def _list(self, call: Call) -> study_api.Listing:
        filters = call.query("before"), call.query("owner"), call.query("state")
        return await self._studies.list(call.query("limit", api.PAGE), *filters)

    async def _definition(self, call: Call) -> web.Response:
        return content([bytes((await self._studies.find(call.study)).submitted.study)], JSON)

    async def _estimate(self, call: Call) -> web.Response:
        found = await self._studies.published(call.study, call.query("version"))
        assert found.shown.result is not None
        return content([await self._results.file(found.shown.result)], FILE)

    async def _bundle(self, call: Call) -> web.Response:
        found = await self._studies.export(
            call.caller, call.study, call.query("version"), secrets.token_hex(8)
        )
        self._scratch.mkdir(mode=0o700, exist_ok=True)
        with tempfile.TemporaryDirectory(dir=self._scratch) as folder:
            path = Path(folder) / "bundle"
            await self._results.write_bundle(found, path)
            headers = {"Content-Type": "application/zip", "Content-Length": str(path.stat().st_size)}
            return web.Response(body=_download(path.open("rb")), headers=headers)

    async def _cancel(self, call: Call) -> web.Response:
        return await self._shown(await self._studies.cancel(call.caller, call.study))

    async def _close(self, call: Call) -> web.Response:
        return await self._shown(await self._studies.close(call.caller, call.study))

    async def _publish(self, call: Call) -> dictionary_api.Edition:
        return await self._dictionary.publish(await call.body(dictionary_api.Proposal), call.caller.name)

    async def _revoke(self, call: Call) -> None:
        await self._network.revoke(
            await call.body(network_api.Revocation), call.caller.name, call.held.issuer
        )
        await self._record.save()
        await self._restores.remember()

    async def _confirm(self, call: Call) -> None:
        await self._record.take(word := await call.body(network_api.Confirmation))
        await self._book.shut_out(word.replaced)
        await self._restores.confirm(word.sites, accepts_loss=word.accepts_loss)

    async def _renew(self, call: Call) -> web.Response:
        renewed = await self._renewer.renew(call.certificate)
        return content([renewed.encode()], FILE)

    async def _health(self, _: Call) -> network_api.Health:
        """A restore's doubt is no sickness: only calls end it, so a load balancer must let them through."""
        health = await self._network.health()
        try:
            self._restores.require_revocations()
        except Unavailable as error:
            return replace(health, warnings=(*health.warnings, f"Most calls get 503: {error}."))
        return health

    async def _coordinators(self, _: Call) -> network_api.Health:
        """Reads the latest list first, so that a change of coordinators shows as soon as it
        is acknowledged."""
        await self._book.try_latest()
        health = await self._network.coordinators()
        # A restore waits for whoever the home still lists, so `shrink` must too.
        listed = (replica.name for replica in self._book.network.leaving)
        return replace(health, leaving=tuple(sorted({*health.leaving, *listed})))

    async def _tell(self, call: Call) -> None:
        await self._book.hear(await call.body(network_api.Tidings))

    async def _change(self, call: Call) -> Network:
        return await self._book.change(await call.body(network_api.Change))

    async def _ping(self, _: Call) -> None:
        self._network.ping()

    async def _prometheus(self, _: Call) -> web.Response:
        return content([self._metrics.text()], {"Content-Type": CONTENT_TYPE_LATEST})

    async def _shown(self, found: StudyLookup) -> web.Response:
        return content(await self._results.shown(found), JSON)


def _compress(pieces: Pieces) -> bytes:
    return gzip.compress(b"".join(pieces), compresslevel=3)


async def _download(file: BinaryIO) -> AsyncIterator[bytes]:
    with file:
        while chunk := await asyncio.to_thread(file.read, SLICE_BYTES):
            yield chunk
