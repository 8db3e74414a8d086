"""The console's pages, behind the same certificates as the API."""

import msgspec
from aiohttp import web

from fedeffect.console import pages
from fedeffect.coordinator.denied import Denied
from fedeffect.coordinator.pool import Pool
from fedeffect.coordinator.recent import Recent
from fedeffect.coordinator.replica import Coordinator
from fedeffect.coordinator.results import Results
from fedeffect.coordinator.web.call import Call, Handler, content
from fedeffect.wire import api

PAGE_CACHE_BYTES = 16 << 20


class Pages:
    def __init__(self, coordinator: Coordinator, results: Results, pool: Pool) -> None:
        self._studies, self._network = coordinator.studies, coordinator.network
        self._results, self._pool = results, pool
        self._drawn: Recent[bytes] = Recent(PAGE_CACHE_BYTES, len)

    def handlers(self) -> dict[api.Route, Handler]:
        served = {"": self._queue, "sites": self._sites, "columns": self._columns, "study": self._study}
        return {
            api.Route("console", "GET", pages.ROOT + name, api.SHOW.roles, "A page."): handler
            for name, handler in served.items()
        }

    async def _queue(self, call: Call) -> web.Response:
        state = call.query("state")
        listing = await self._studies.list(api.PAGE, call.query("before"), call.query("owner"), state)
        return _page(pages.queue_page(listing, state).encode())

    async def _sites(self, _: Call) -> web.Response:
        sites, health = await self._network.sites(), await self._network.coordinators()
        return _page(pages.sites_page(sites, health).encode())

    async def _columns(self, _: Call) -> web.Response:
        return _page(pages.columns_page(await self._network.columns()).encode())

    async def _study(self, call: Call) -> web.Response:
        """A result's page is slow to draw, so a worker draws it, once."""
        if "id" not in call.request.query:
            raise Denied(400, "Say which study, with `id`.")
        found = await self._studies.find(call.request.query["id"], call.query("version"))
        pieces, definition = await self._results.shown(found), msgspec.json.decode(found.submitted.study)
        if not found.shown.version:
            return _page(pages.study_page(b"".join(pieces), definition).encode())

        async def draw() -> bytes:
            return (await self._pool.run(pages.study_page, b"".join(pieces), definition)).encode()

        return _page(await self._drawn.get((found.id, found.number, found.shown.version), draw))


def _page(html: bytes) -> web.Response:
    return content([html], pages.HEADERS)
