"""HTTP calls that go only to the address that they were made to."""

from typing import Any

import aiohttp
from aiohttp.connector import Connection


class Redirected(aiohttp.ClientError):
    pass


class _Unredirected(aiohttp.ClientResponse):
    async def start(self, connection: Connection) -> aiohttp.ClientResponse:
        await super().start(connection)
        if self.status in (301, 302, 303, 307, 308):
            raise Redirected("it answered with a redirect, which is never followed")
        return self


def client_session(connector: aiohttp.BaseConnector, **options: Any) -> aiohttp.ClientSession:
    """A redirect fails any of its calls. Following one could send the body to any address, without TLS."""
    return aiohttp.ClientSession(connector=connector, response_class=_Unredirected, **options)
