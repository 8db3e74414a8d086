"""Gossip over HTTPS: both ends."""

from typing import TypeVar

import aiohttp
import msgspec
from aiohttp import web

from fedeffect.coordinator.board import Entry
from fedeffect.coordinator.gossip import Ask, Gossip, News
from fedeffect.coordinator.web.call import JSON, Call, Handler
from fedeffect.ledger import Unavailable
from fedeffect.wire.api import Route
from fedeffect.wire.home import Network

T = TypeVar("T")

NEWS = Route("news", "POST", "/v1/peer/news", ("coordinator",), "Wait for another coordinator's news.")
CLAIM = Route("claim", "POST", "/v1/peer/claim", ("coordinator",), "Claim a key for a site's answer.")
NEWS_TIMEOUT = aiohttp.ClientTimeout(sock_connect=2, sock_read=2)
CLAIM_TIMEOUT = aiohttp.ClientTimeout(total=60, sock_connect=2)
CLAIM_CONNECTIONS = 32


class HttpPeers:
    """News has its own session, so that it never queues behind claims on a peer that has stalled."""

    def __init__(self, network: Network, news: aiohttp.ClientSession, claims: aiohttp.ClientSession) -> None:
        self._urls = {replica.name: replica.url for replica in network.coordinators}
        self._news, self._claims = news, claims

    async def news(self, peer: str, ask: Ask) -> News:
        return await self._post(self._news, self._urls[peer] + NEWS.path, ask, News)

    async def claim(self, peer: str, entry: Entry) -> bool:
        return await self._post(self._claims, self._urls[peer] + CLAIM.path, entry, bool)

    async def _post(self, session: aiohttp.ClientSession, url: str, body: msgspec.Struct, kind: type[T]) -> T:
        try:
            async with session.post(url, data=msgspec.json.encode(body), raise_for_status=True) as response:
                return msgspec.json.decode(await response.read(), type=kind)
        except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError) as error:
            raise Unavailable(f"{url}: {error!r}") from error


def peer_handlers(gossip: Gossip) -> dict[Route, Handler]:
    async def news(call: Call) -> News:
        return await gossip.news(await call.body(Ask))

    async def claim(call: Call) -> web.Response:
        return web.Response(
            body=msgspec.json.encode(await gossip.claim(await call.body(Entry))), headers=JSON
        )

    return {NEWS: news, CLAIM: claim}
