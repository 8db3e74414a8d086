"""Writers who race for each key on every replica, while their ballots overtake each other."""

import asyncio
from contextlib import suppress
from itertools import permutations
from unittest.mock import patch

from fedeffect.ledger import Unavailable
from fedeffect.ledger.mesh import Mesh
from fedeffect.ledger.paxos import Paxos, PaxosRequest
from tests.simulation.ledger_scenarios import eventually

KEYS = 12


async def ballots(world):
    """A stored record ends a race, so the random faults seldom let one last. Here records travel slowly."""
    random, network, chosen, told = world.random, world.network, {}, {}

    async def checked(paxos, proposal, decide=Paxos.decide):
        record = await decide(paxos, proposal)
        first = chosen.setdefault((paxos._term.nonce, record.key), record)
        world.check(first == record, "one choice", f"two values were chosen for {record.key}")
        return record

    async def uneven(mesh, name, request, *limit, ask=Mesh.ask):
        """Each message has a delay of its own, even on its way to the sender's own acceptor."""
        if isinstance(request, PaxosRequest):
            await asyncio.sleep(random.choice([0, 0, 0.05, 0.5]) * random.random())
        return await ask(mesh, name, request, *limit)

    async def race(key):
        async def create(run):
            value = random.randbytes(8)
            world.check(
                told.setdefault(key, won := await run.ledger.create(key, value)) == won, "one value", key
            )

        await asyncio.sleep(random.uniform(0, random.choice([0.02, 0.3, 1])))
        with suppress(Unavailable):
            await world.on(world.pick(), create)

    async def audit(run):
        world.check(told.items() <= dict(await run.ledger.scan("")).items(), "durable", "a winner is lost")

    world.boot_all()
    await world.all_serving(5)
    with patch.object(Paxos, "decide", checked), patch.object(Mesh, "ask", uneven):
        for turn in range(4):
            for link in permutations(world.machines, 2):
                for kind in ("Put", "Tail"):
                    network.held[kind, *link] = random.choice([0, 0.3, 1])
            network.stray = random.choice([0, 0.03])
            for machine in world.machines.values():
                machine.disk_s = random.choice([0.001, 0.3, 2])
            races = asyncio.gather(*(race(f"race {turn}.{n // 5}") for n in range(5 * KEYS)))
            if random.random() < 0.3:
                await asyncio.sleep(random.uniform(0, 0.3))
                (machine := world.pick()).crash()
                machine.boot()
            await races
    network.held.clear()
    network.stray = 0
    await world.all_serving(15)
    for machine in world.machines.values():
        await eventually(world, machine, audit, 10)
