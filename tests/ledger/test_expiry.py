"""An open connection between replicas does not outlast a certificate."""

import math
from contextlib import closing
from random import Random
from types import SimpleNamespace

import pytest

from fedeffect.ledger import Unavailable, channel, network
from fedeffect.ledger.files import FileFolder
from fedeffect.ledger.mesh import Mesh
from fedeffect.ledger.seams import Request
from fedeffect.local.ports import Ports
from tests.ledger.cluster import configure


class Greet(Request[str], frozen=True):
    pass


async def greet(request):
    return "hello"


async def test_calls_fail_once_the_certificates_have_ended(tmp_path, monkeypatch):
    with Ports() as ports, closing(FileFolder(tmp_path / "files")) as files:
        holder, asker, _ = configure(tmp_path, 3, ports)
        mesh = Mesh(holder.name, [asker.name], None, Random(0))
        mesh.serve(Greet, greet)
        async with (
            network.listen(holder, holder.peers[0], mesh, network.HttpTransport(holder, files), files),
            network.dial(asker, files) as transport,
        ):
            assert await transport.call(holder.name, Greet()) == "hello"
            monkeypatch.setattr(channel, "time", SimpleNamespace(time=lambda: math.inf), raising=False)
            with pytest.raises(Unavailable):
                await transport.call(holder.name, Greet())
