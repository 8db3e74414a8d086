"""One ledger replica as a process, with a plain loopback port through which a test calls it."""

import asyncio
import logging
import sys
from pathlib import Path

import msgspec
import uvloop
from aiohttp import web

from fedeffect.ledger import LedgerConfig, MissingFile, Unavailable, open_ledger


async def main(config, port):
    async with open_ledger(config) as ledger:

        async def call(request):
            method = getattr(ledger, request.match_info["method"])
            try:
                result = method(*msgspec.msgpack.decode(await request.read()))
                return web.Response(
                    body=msgspec.msgpack.encode(await result if asyncio.iscoroutine(result) else result)
                )
            except (Unavailable, MissingFile) as error:
                return web.Response(status=503, text=f"{type(error).__name__}: {error}")

        app = web.Application(client_max_size=1 << 28)
        app.router.add_post("/{method}", call)
        runner = web.AppRunner(app, access_log=None)
        await runner.setup()
        await web.TCPSite(runner, "127.0.0.1", port).start()
        await asyncio.Future()


if __name__ == "__main__":
    logging.basicConfig(level=logging.INFO, format="%(asctime)s %(message)s")
    settings = msgspec.json.decode(sys.argv[1], type=LedgerConfig, dec_hook=lambda _, text: Path(text))
    uvloop.run(main(settings, int(sys.argv[2])))
