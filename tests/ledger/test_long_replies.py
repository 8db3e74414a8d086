"""The shares of a wide study's sums reach the coordinator that asked for them."""

from contextlib import closing
from random import Random

from fedeffect.ledger import network
from fedeffect.ledger.files import FileFolder
from fedeffect.ledger.mesh import Mesh
from fedeffect.ledger.seams import Request
from fedeffect.local.ports import Ports
from tests.ledger.cluster import configure

SHARES_BYTES = 6 * 8 * 1000**2  # from one of five coordinators, for 1,000 columns


class AskMuch(Request[bytes], frozen=True):
    bulky = True


async def much(request):
    return bytes(SHARES_BYTES)


async def test_a_reply_holds_the_shares_of_a_thousand_columns(tmp_path):
    with (
        Ports() as ports,
        closing(FileFolder(tmp_path / "theirs")) as theirs,
        closing(FileFolder(tmp_path / "ours")) as ours,
    ):
        holder, asker, _ = configure(tmp_path, 3, ports)
        mesh = Mesh(holder.name, [asker.name], None, Random(0))
        mesh.serve(AskMuch, much)
        async with (
            network.listen(holder, holder.peers[0], mesh, network.HttpTransport(holder, theirs), theirs),
            network.dial(asker, ours) as transport,
        ):
            reply = await transport.call(holder.name, AskMuch())
    assert len(reply) == SHARES_BYTES
