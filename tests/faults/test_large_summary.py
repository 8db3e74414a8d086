"""The largest summary that is allowed, over a link that is cut half-way. The statistics are toys."""

import asyncio
import http.client
import subprocess
import sys
from pathlib import Path

import pytest

from fedeffect import coordinator
from fedeffect.identity.addresses import Network, Replica
from fedeffect.identity.authority import Authority
from fedeffect.identity.pki import Identity
from fedeffect.local.ports import LOOPBACK, Ports
from fedeffect.wire import api, routes, site_api, study_api
from fedeffect.wire.dial import Dialler
from tests.coordinator.toy import COLUMNS, STUDY

ANY_SUMMARY_WILL_DO = """
import pathlib, sys
from unittest.mock import AsyncMock
from fedeffect.coordinator import node
from tests.coordinator import toy
toy.SUMMARY_BYTES, toy.ToyCompute.inspect = 1 << 40, AsyncMock(return_value=None)
node.Workers = lambda ledger, pool: toy.ToyCompute(ledger)
node.serve(pathlib.Path(sys.argv[1]))
"""


@pytest.fixture
def node(tmp_path):
    with Ports() as ports:
        address = Replica("only", LOOPBACK, ports.claim())
        authority = Authority.create(tmp_path / "authority", Network("test", (address,)))
        home = authority.enrol(tmp_path / "only", Identity("coordinator", "only"))
        coordinator.found(home.path)
        command = [sys.executable, "-c", ANY_SUMMARY_WILL_DO, home.path]
        with subprocess.Popen(command, cwd=Path(__file__).parents[2]) as process:
            yield authority, address, process.pid
            process.kill()


def peak_bytes(pid):
    return int(Path(f"/proc/{pid}/status").read_text().partition("VmHWM:")[2].split()[0]) << 10


async def test_it_is_streamed_to_disk_and_a_retry_succeeds_after_a_cut(node, tmp_path):
    authority, address, pid = node
    big, other, ann = (
        authority.enrol(tmp_path / name, Identity(role, name))
        for role, name in (("site", "big"), ("site", "other"), ("analyst", "ann"))
    )
    async with Dialler(big, 240) as site, Dialler(other, 240) as silent, Dialler(ann, 240) as analyst:
        for each in (site, silent):
            await each.call(routes.REGISTER, site_api.Registration(rows=100, columns=COLUMNS))
        await analyst.call(routes.SUBMIT, study_api.Submission(key="k", study=STUDY))
        while not (tasks := (await site.call(routes.POLL, site_api.Poll(protocol=api.PROTOCOL))).tasks):
            await asyncio.sleep(0.05)
        round = {"study": tasks[0].study, "round": tasks[0].round, "request": tasks[0].request}
        summary, before = bytes(api.MAX_SUMMARY_BYTES), peak_bytes(pid)

        link = http.client.HTTPSConnection(address.host, address.port, context=big.client_context())
        link.request("PUT", routes.SUMMARY.url(**round), None, {"Content-Length": str(len(summary) + 1)})
        assert link.getresponse().status == 413
        link.close()
        half = memoryview(summary)[: len(summary) // 2]
        link.request("PUT", routes.SUMMARY.url(**round), half, {"Content-Length": str(len(summary))})
        link.close()
        assert (await analyst.call(routes.SHOW, study=round["study"])).waiting_for == ("big", "other")

        assert (await site.call(routes.SUMMARY, summary, **round)).outcome in ("accepted", "duplicate")
        assert (await analyst.call(routes.SHOW, study=round["study"])).waiting_for == ("other",)
        assert peak_bytes(pid) - before < len(summary) // 4
