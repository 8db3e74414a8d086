"""The port on which a replica hears its peers."""

import asyncio
from contextlib import closing, suppress
from random import Random

import uvloop
from aiohttp import web

from fedeffect.ledger import Unavailable, network
from fedeffect.ledger.files import FileFolder
from fedeffect.ledger.mesh import Mesh
from fedeffect.local.ports import Ports
from tests.ledger.cluster import configure


def test_the_port_still_accepts_after_memory_was_short_as_a_peer_called(tmp_path, monkeypatch):
    shortages, make_protocol = [MemoryError()], web.Server.__call__

    def once_short(server):
        if shortages:
            raise shortages.pop()
        return make_protocol(server)

    monkeypatch.setattr(web.Server, "__call__", once_short)

    async def fetch(ports, theirs, ours):
        holder, asker, _ = configure(tmp_path, 3, ports)
        await theirs.secure([digest := await theirs.put(b"summary")])
        mesh = Mesh(holder.name, [asker.name], None, Random(0))
        async with (
            network.listen(holder, holder.peers[0], mesh, network.HttpTransport(holder, theirs), theirs),
            network.dial(asker, ours) as transport,
            asyncio.timeout(30),
        ):
            while await ours.read(digest) is None:
                with suppress(Unavailable):
                    await transport.copy_files(holder.name, [digest])
                await asyncio.sleep(0.05)

    with (
        Ports() as ports,
        closing(FileFolder(tmp_path / "theirs")) as theirs,
        closing(FileFolder(tmp_path / "ours")) as ours,
    ):
        uvloop.run(fetch(ports, theirs, ours))
    assert not shortages
