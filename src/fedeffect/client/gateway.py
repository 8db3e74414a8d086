"""Lets a browser read the coordinators' console without holding a certificate.

The gateway listens on loopback and fetches each page with the analyst's credentials. Other users of the
machine, and pages from elsewhere, can reach loopback too, so every address starts with a secret.
It is in the path and not in a cookie, because a browser sends cookies to every port of a host.
"""

import secrets
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager

from aiohttp import web

from fedeffect.console import pages
from fedeffect.identity.home import Home
from fedeffect.wire.dial import Dialler, Unreachable
from fedeffect.wire.draining import draining_runner
from fedeffect.wire.endpoint import Rejected

PATIENCE_S = 4.0  # by judgement, as long as a reader should wait for a page before seeing an error


@asynccontextmanager
async def gateway(home: Home, port: int = 0) -> AsyncIterator[str]:
    """Serve until the block ends. Yields the address of the console's first page."""
    secret = secrets.token_urlsafe(24)

    async def forward(request: web.Request) -> web.Response:
        if not secrets.compare_digest(request.match_info["secret"].encode(errors="replace"), secret.encode()):
            return _problem(403, "Open the address that `fedeffect console` printed.")
        if not request.match_info["slash"]:  # the pages' links are relative
            raise web.HTTPFound(request.rel_url.with_path(f"/{secret}/", keep_query=True))
        page = request.match_info["page"]
        if page not in pages.PAGES:
            return _problem(404, "There is no such page.")
        try:
            _, content = await dialler.page(
                str(request.rel_url.with_path(pages.ROOT + page, keep_query=True))
            )
        except Rejected as error:
            return _problem(error.status, str(error))
        except Unreachable as error:
            return _problem(503, f"The network is out of reach: {error}.")
        return web.Response(body=content, headers=pages.HEADERS)

    app = web.Application()
    app.router.add_get("/{secret:[^/]*}{slash:/?}{page:.*}", forward)
    runner = draining_runner(app, 0.5)
    async with Dialler(home, PATIENCE_S) as dialler:
        await runner.setup()
        try:
            await web.TCPSite(runner, "127.0.0.1", port).start()
            yield f"http://127.0.0.1:{runner.addresses[0][1]}/{secret}/"
        finally:
            await runner.cleanup()


def _problem(status: int, message: str) -> web.Response:
    return web.Response(
        status=status, body=pages.problem_page(status, message).encode(), headers=pages.HEADERS
    )
