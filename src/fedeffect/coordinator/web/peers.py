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
CLAIM = Route("claim", "POST", "/v1/peer/claim", ("coordinator",), "Claim keys for sites' answers.")
NEWS_TIMEOUT = aiohttp.ClientTimeout(sock_connect=10, sock_read=4)
CLAIM_TIMEOUT = aiohttp.ClientTimeout(sock_connect=10, sock_read=10)
"""A file that takes longer goes on copying, and the site's next try finds it there."""


class HttpPeers:
    def __init__(self, network: Network, session: aiohttp.ClientSession) -> None:
        self._urls = {replica.name: replica.url for replica in network.coordinators}
        self._session = session

    async def news(self, peer: str, ask: Ask) -> News:
        return await self._post(self._urls[peer] + NEWS.path, ask, News, NEWS_TIMEOUT)

    async def claim(self, peer: str, entries: list[Entry]) -> list[bool]:
        return await self._post(self._urls[peer] + CLAIM.path, entries, list[bool], CLAIM_TIMEOUT)

    async def _post(self, url: str, body: object, kind: type[T], timeout: aiohttp.ClientTimeout) -> T:
        data = msgspec.json.encode(body)
        try:
            async with self._session.post(url, data=data, timeout=timeout, raise_for_status=True) as response:
                return msgspec.json.decode(await response.read(), type=kind)
        except (aiohttp.ClientError, TimeoutError, msgspec.DecodeError) as error:
            raise Unavailable(str(error) or type(error).__name__) from error


def peer_handlers(gossip: Gossip) -> dict[Route, Handler]:
    async def news(call: Call) -> News:
        return await gossip.news(await call.body(Ask))

    async def claim(call: Call) -> web.Response:
        return web.Response(
            body=msgspec.json.encode(await gossip.claim(await call.body(list[Entry]))), headers=JSON
        )

    return {NEWS: news, CLAIM: claim}
