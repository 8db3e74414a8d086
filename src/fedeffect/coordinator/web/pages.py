"""The console's pages, behind the same certificates as the API."""

import asyncio
from typing import Any

import msgspec
from aiohttp import web

from fedeffect.console import estimates, pages, screens
from fedeffect.coordinator.async_cache import AsyncCache
from fedeffect.coordinator.compute.pool import ProcessPool
from fedeffect.coordinator.replica import Coordinator
from fedeffect.coordinator.scheduling import rounds
from fedeffect.coordinator.services.denied import Denied
from fedeffect.coordinator.services.results import Results
from fedeffect.coordinator.services.studies import StudyLookup
from fedeffect.coordinator.web.call import Call, Handler, content
from fedeffect.wire import api, routes

# The caches' sizes are judgements.
PAGE_CACHE_BYTES = 16 << 20
CACHED_NAMES = 50_000


class Pages:
    def __init__(self, coordinator: Coordinator, results: Results, pool: ProcessPool) -> None:
        self._studies, self._network = coordinator.studies, coordinator.network
        self._series_service = coordinator.series
        self._results, self._pool = results, pool
        self._ledger_cache = coordinator.components.ledger_cache
        self._drawn: AsyncCache[bytes] = AsyncCache(PAGE_CACHE_BYTES, len)
        self._drawn_columns: AsyncCache[str] = AsyncCache(1, lambda _: 1)
        self._left_out: AsyncCache[list[str]] = AsyncCache(CACHED_NAMES, lambda sites: 1 + len(sites))

    def handlers(self) -> dict[routes.Route, Handler]:
        served = {
            pages.ROOT.rstrip("/"): _add_slash,
            pages.ROOT: self._queue,
            pages.ROOT + "sites": self._sites,
            pages.ROOT + "columns": self._columns,
            pages.ROOT + "study": self._study,
            pages.ROOT + "series": self._series,
            pages.ROOT + "version": self._version,
        }
        return {
            routes.Route("console", "GET", path, routes.SHOW.roles, "A page."): handler
            for path, handler in served.items()
        }

    async def _queue(self, call: Call) -> web.Response:
        query = call.request.query
        owner, state, search = query.get("owner", "").strip() or None, _query(call, "state"), query.get("q")
        before, series = _query(call, "before"), None
        if search:  # which may be for one study of a series
            listing = await self._studies.list(api.PAGE, before, owner, state, search)
        else:
            listing, series = await self._series_service.folded(before, owner, state)
        results = [each.study for each in listing.studies if each.versions and not each.dry_run]
        lacking = dict(zip(results, await asyncio.gather(*map(self._lacking, results)), strict=True))
        given = {"q": search, "owner": owner, "state": state}
        filters = {name: value for name, value in given.items() if value is not None}
        return _page(pages.queue_page(listing, filters, lacking, series).encode())

    async def _lacking(self, study: str) -> list[str]:
        """The sites that the study's latest version goes without, largest first."""
        participant_list = (await self._studies.find(study)).shown.participant_list

        async def read() -> list[str]:
            participants = await self._ledger_cache.participants(participant_list)
            return sorted(
                participants.keys() - rounds.summaries(participants),
                key=lambda site: (-participants[site].rows, site),
            )

        return await self._left_out.get(participant_list, read)

    async def _sites(self, _: Call) -> web.Response:
        sites, health = await self._network.sites(), await self._network.coordinators()
        return _page(pages.sites_page(sites, health).encode())

    async def _columns(self, _: Call) -> web.Response:
        await self._ledger_cache.sync()
        columns = self._ledger_cache.roster.columns
        drawn = await self._drawn_columns.get(
            columns, lambda: asyncio.to_thread(pages.columns_page, columns.declarations())
        )
        return _page(drawn.encode())

    async def _series(self, call: Call) -> web.Response:
        series = await self._series_service.show(call.request.query.get("id", ""))
        if series.members[0].pair:  # a screen's page is slow to draw
            view = estimates.View.of(call.request.query)
            table = await asyncio.to_thread(estimates.every_estimate, series, view)
            drawn = await self._pool.run(pages.series_page, screens.lightened(series, view.arm), view, table)
            return _page(drawn.encode())
        return _page(pages.series_page(series).encode())

    async def _version(self, call: Call) -> web.Response:
        found = await self._find(call)
        return _page(pages.version_page(self._studies.status(found), found.shown.version).encode())

    async def _find(self, call: Call) -> StudyLookup:
        if "id" not in call.request.query:
            raise Denied(400, "This address names no study. Choose one from the list of studies.")
        return await self._studies.find(call.request.query["id"], _query(call, "version"))

    async def _study(self, call: Call) -> web.Response:
        """A result's page is slow to draw, so a worker draws it, once."""
        if call.request.query.get("id", "").startswith(api.SERIES_PREFIX):
            return await self._series(call)
        found = await self._find(call)
        pieces, definition = await self._results.shown(found), msgspec.json.decode(found.submitted.study)
        if not found.shown.version:
            return _page(pages.study_page(b"".join(pieces), definition).encode())

        async def draw() -> bytes:
            return (await self._pool.run(pages.study_page, b"".join(pieces), definition)).encode()

        return _page(await self._drawn.get((found.id, found.number, found.shown.version), draw))


async def _add_slash(call: Call) -> web.Response:
    """Redirects to the address with a final slash, which the pages' relative links need."""
    address = call.request.rel_url.with_path(pages.ROOT, keep_query=True)
    return web.Response(status=302, headers={"Location": f".{address}"})


def _query(call: Call, name: str) -> Any:
    try:
        return call.query(name)
    except Denied as error:
        fault = f"{name}={call.request.query[name][:80]}"
        raise Denied(
            400, f"The part “{fault}” of this address is not valid. Start again from Studies."
        ) from error


def _page(html: bytes) -> web.Response:
    return content([html], pages.HEADERS)
