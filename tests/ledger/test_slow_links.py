"""Large records over links of 10 Mbit/s, on a virtual clock."""

import asyncio
import math
import operator
from functools import partial
from random import Random
from types import SimpleNamespace

from msgspec import msgpack

from fedeffect.ledger.epoch import Epoch
from fedeffect.ledger.mesh import Mesh
from fedeffect.ledger.paxos import PaxosRequest
from fedeffect.ledger.record import Record
from fedeffect.ledger.replica import Replica
from fedeffect.ledger.rows import Queries
from fedeffect.ledger.term import Term, fetch
from tests.simulation.loop import VirtualLoop, now
from tests.simulation.machine import Run
from tests.simulation.test_resizing import THREE, serving
from tests.simulation.world import simulate

REGISTRATION = bytes(480 << 10)


class Link:
    """What was put on it takes its time, even if the sender has given up."""

    def __init__(self, delay_s=0.04):
        self.delay_s, self.busy_until, self.messages, self.bytes = delay_s, 0.0, 0, 0

    async def carry(self, size):
        self.messages += 1
        self.bytes += size
        self.busy_until = max(self.busy_until, now()) + size / 1.25e6
        await asyncio.sleep(self.busy_until - now() + self.delay_s)


def virtually(work):
    with asyncio.Runner(loop_factory=VirtualLoop) as runner:
        return runner.run(work())


def decide_by_paxos(link, records, seed=0):
    """Each record is proposed by another of three replicas, which share the link."""
    names, terms, stored, random = ("c1", "c2", "c3"), {}, {}, Random(seed)

    async def vote(peer, request):
        return terms[peer].paxos.vote(request)

    async def call(peer, request):
        await link.carry(len(msgpack.encode(request)))
        reply = await vote(peer, request)
        await link.carry(len(msgpack.encode(reply)))
        return reply

    async def write(term, record):
        await asyncio.sleep(random.uniform(0, 2 * link.delay_s))
        decided = await term.paxos.decide(record)
        await asyncio.sleep(link.delay_s)
        stored[decided.key] = decided
        return decided

    async def work():
        epoch, writers = Epoch(1, "n", dict.fromkeys(names, ""), voters=names), []
        store = SimpleNamespace(base=0, check_installed=id, rows=SimpleNamespace(record=stored.get))
        for name in names:
            mesh = Mesh(name, names, SimpleNamespace(call=call), random)
            mesh.due_at.update(dict.fromkeys(names, math.inf))
            terms[name] = term = Term(epoch, mesh, store, None, None)
            mesh.serve(PaxosRequest, partial(vote, name))
            writers.append(partial(write, term))
        return await asyncio.gather(*map(operator.call, writers, records)), now()

    return virtually(work)


def test_wide_registrations_are_not_sent_again_while_they_travel(monkeypatch):
    link, proposed, call = Link(), [], Run.call

    async def over_the_link(run, peer, request):
        if run.name == "a":
            if isinstance(request, PaxosRequest) and request.record:
                proposed.append((request.key, peer))
            await link.carry(len(msgpack.encode(request)))
        return await call(run, peer, request)

    async def scenario(world):
        await serving(world, THREE)
        monkeypatch.setattr(Run, "call", over_the_link)
        ledger = world.machines["a"].run.ledger
        found = await asyncio.gather(*(ledger.create(f"site/{n}", REGISTRATION) for n in range(3)))
        assert found == [REGISTRATION] * 3

    simulate(scenario, 0, sizes=(3,))
    assert sorted(proposed) == [(f"site/{n}", peer) for n in range(3) for peer in "bc"]


def test_acceptors_do_not_send_a_wide_registration_back():
    link, record = Link(), Record("site/0", REGISTRATION)
    assert decide_by_paxos(link, [record])[0] == [record]
    assert link.bytes // len(REGISTRATION) == 2


def test_three_far_replicas_that_race_for_a_key_agree_within_two_seconds():
    records = [Record("key", bytes([number])) for number in range(3)]
    for seed in range(200):
        decided, took_s = decide_by_paxos(Link(0.075), records, seed)
        assert decided in [[record] * 3 for record in records] and took_s < 2


def test_a_replica_that_is_megabytes_behind_fetches_them_from_two_others():
    link, held = Link(), {f"site/{n}": Record(f"site/{n}", REGISTRATION) for n in range(9)}

    async def call(_, request):
        page = Queries.some_records(SimpleNamespace(record=held.get), request.keys)
        await link.carry(sum(len(record.value) for record in page))
        return page

    async def work():
        mesh = Mesh("c3", ["c1", "c2", "c3"], SimpleNamespace(call=call), Random(0))

        async def pull(name):
            return [record async for page in fetch(mesh, name, "n", [*held]) for record in page]

        return await asyncio.gather(pull("c1"), pull("c2"))

    assert virtually(work) == [[*held.values()]] * 2


def test_a_replica_writes_large_records_one_at_a_time_and_small_ones_beside_them(monkeypatch):
    create, writing, seen = Replica._create, [], []

    async def noting(replica, proposal, term):
        writing.append(kind := proposal.key.partition("/")[0])
        seen.append((writing.count("large"), writing.count("small")))
        try:
            return await create(replica, proposal, term)
        finally:
            writing.remove(kind)

    async def scenario(world):
        await serving(world, THREE)
        monkeypatch.setattr(Replica, "_create", noting)
        ledger, values = world.machines["a"].run.ledger, {"large": REGISTRATION, "small": b"x"}
        writes = [(f"{kind}/{n}", value) for n in range(4) for kind, value in values.items()]
        found = await asyncio.gather(*(ledger.create(*write) for write in writes))
        assert found == [value for _, value in writes]

    simulate(scenario, 0, sizes=(3,))
    assert max(seen) == (1, 4)
