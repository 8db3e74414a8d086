"""Bulky calls between coordinators, such as for the shares of a wide study's sums."""

import asyncio
from contextlib import asynccontextmanager, closing
from random import Random

from aiohttp import ClientWebSocketResponse

from fedeffect.ledger import network
from fedeffect.ledger.files import FileFolder
from fedeffect.ledger.mesh import Mesh
from fedeffect.ledger.seams import Request
from fedeffect.local.ports import Ports
from tests.ledger.cluster import configure

SHARES_BYTES = 6 * 8 * 1000**2  # from one of five coordinators, for 1,000 columns


class AskMuch(Request[bytes], frozen=True):
    bulky = True
    content: bytes = b""


async def much(request):
    return bytes(SHARES_BYTES)


@asynccontextmanager
async def served_by(handler, tmp_path):
    with (
        Ports() as ports,
        closing(FileFolder(tmp_path / "theirs")) as theirs,
        closing(FileFolder(tmp_path / "ours")) as ours,
    ):
        holder, asker, _ = configure(tmp_path, 3, ports)
        mesh = Mesh(holder.name, [asker.name], None, Random(0))
        mesh.serve(AskMuch, handler)
        async with (
            network.listen(holder, holder.peers[0], mesh, network.HttpTransport(holder, theirs), theirs),
            network.dial(asker, ours) as transport,
        ):
            yield transport, holder.name


async def test_a_reply_holds_the_shares_of_a_thousand_columns(tmp_path):
    async with served_by(much, tmp_path) as (transport, holder):
        assert len(await transport.call(holder, AskMuch())) == SHARES_BYTES


async def test_a_bulky_call_does_not_wait_behind_another_that_its_connection_has_yet_to_carry(
    tmp_path, monkeypatch
):
    jammed, is_jammed, send = [], asyncio.Event(), ClientWebSocketResponse.send_bytes

    async def send_bytes(socket, message):
        if len(message) > 1000:
            jammed.append(socket)
            is_jammed.set()
        await (asyncio.Future() if socket in jammed else send(socket, message))

    async def echo(request):
        return request.content

    monkeypatch.setattr(ClientWebSocketResponse, "send_bytes", send_bytes)
    async with served_by(echo, tmp_path) as (transport, holder), asyncio.timeout(60):
        large = asyncio.create_task(transport.call(holder, AskMuch(bytes(1 << 20))))
        await is_jammed.wait()
        assert await transport.call(holder, AskMuch(b"small")) == b"small"
        assert large.cancel()
