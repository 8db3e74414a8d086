"""The order in which a coordinator's parts stop."""

import asyncio
from contextlib import asynccontextmanager

from fedeffect import coordinator, ledger
from fedeffect.coordinator import node
from fedeffect.coordinator.settings import Settings
from fedeffect.identity.addresses import Network, Replica
from fedeffect.identity.authority import Authority
from fedeffect.identity.pki import Identity
from fedeffect.local.ports import LOOPBACK, Ports
from tests.coordinator.state.test_answer_log import ENTRIES


async def test_a_peers_segment_can_be_logged_for_as_long_as_the_ledger_is_open(tmp_path, monkeypatch):
    logs, written, opening, making = [], [], ledger.open_ledger, node.FileAnswerLog

    @asynccontextmanager
    async def open_ledger(*arguments, **options):
        async with opening(*arguments, **options) as store:
            yield store
            written.append(await logs[0].secure(ENTRIES))

    monkeypatch.setattr(ledger, "open_ledger", open_ledger)
    monkeypatch.setattr(node, "FileAnswerLog", lambda folder: logs.append(making(folder)) or logs[0])
    with Ports() as ports:
        me = Replica("c", LOOPBACK, ports.claim(0))
        authority = Authority.create(tmp_path / "authority", Network("test", (me,)))
        home = authority.enrol(tmp_path / "c", Identity("coordinator", "c"))
        coordinator.found(home.path)
        (stop := asyncio.Event()).set()
        await node._run(home, me, Settings(workers=1), stop)
    assert len(written) == 1
