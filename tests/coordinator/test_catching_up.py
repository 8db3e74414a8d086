"""An empty coordinator copies every file before it votes. All times here are virtual."""

import asyncio
import re
from collections import Counter, defaultdict

import pytest

from tests.simulation.loop import now
from tests.simulation.machine import Files, Run

FILES, FILE_S = 400, 0.1


class Links:
    """Each peer sends the empty coordinator one file at a time."""

    def __init__(self, monkeypatch, slowness=1):
        self.sent, self.checked, free_at = Counter(), Counter(), defaultdict(float)

        async def copy_files(run, peer, digests, copy=Run.copy_files):
            denied = []
            for digest in digests:
                free_at[peer] = max(free_at[peer], now()) + FILE_S * (slowness if peer == "b" else 1)
                await asyncio.sleep(free_at[peer] - now())
                denied += await copy(run, peer, [digest])
                self.sent[peer] += 1
            return denied

        async def secure(files, digests, secure=Files.secure):
            if files._run.name == "c":
                self.checked.update(digest for digest in digests if files.has(digest))
            return await secure(files, digests)

        monkeypatch.setattr(Run, "copy_files", copy_files)
        monkeypatch.setattr(Files, "secure", secure)


async def emptied(net):
    await net.start({})
    a, b, c = net.world.machines.values()
    digests = [await a.run.ledger.put_file(b"%d" % number) for number in range(FILES)]
    for number in range(0, FILES, 10):
        await a.run.ledger.create(f"old/{number}", b"", digests[number : number + 10])
    await asyncio.sleep(2)
    c.crash()
    c.load()
    c.boot()
    return digests, a, b, c


async def until_serving(machine, digests):
    async with asyncio.timeout(200):
        while not machine.run.ledger.store.trusted:
            await asyncio.sleep(0.01)
    assert all(map(machine.has_file, digests))


@pytest.mark.parametrize("slowness", [1, 4])
def test_it_fills_the_link_of_every_peer_and_fetches_no_file_twice(simulated, slowness):
    @simulated
    async def _(net):
        digests, _, _, c = await emptied(net)
        with pytest.MonkeyPatch.context() as monkeypatch:
            links, began = Links(monkeypatch, slowness), now()
            await until_serving(c, digests)
        assert now() - began < 2 + 1.1 * FILES * FILE_S / (1 + 1 / slowness)
        assert links.sent.total() == FILES


@pytest.mark.parametrize("broken", "abc")
def test_it_resumes_when_it_or_a_peer_restarts(simulated, broken):
    @simulated
    async def _(net):
        digests, *_, c = await emptied(net)
        with pytest.MonkeyPatch.context() as monkeypatch:
            links = Links(monkeypatch)
            while len(c.files) < FILES / 2:
                await asyncio.sleep(0.1)
            (machine := net.world.machines[broken]).crash()
            machine.boot()
            await until_serving(c, digests)
        assert links.sent.total() < 1.1 * FILES
        assert broken == "c" or links.checked.total() < 1.1 * FILES


def test_it_and_the_others_say_how_far_it_has_got(simulated):
    @simulated
    async def _(net):
        digests, a, _, c = await emptied(net)
        with pytest.MonkeyPatch.context() as monkeypatch:
            Links(monkeypatch)
            await asyncio.sleep(10)
            (warning,) = (await a.run.coordinator.network.coordinators()).warnings
            for said in (warning, c.run.ledger.status().waiting_for):
                found = re.search(
                    rf"catching up.* it has (\d+) of {FILES} files, and needs about 1 min", said
                )
                assert 0.8 * len(c.files) < int(found[1]) <= len(c.files)
            await until_serving(c, digests)
        await asyncio.sleep(1)
        assert not (await a.run.coordinator.network.coordinators()).warnings
