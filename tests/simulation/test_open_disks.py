"""More wrong disks at once than the ledger tolerates."""

import asyncio
from contextlib import suppress

from fedeffect.ledger import Unavailable
from tests.simulation.ledger_scenarios import eventually
from tests.simulation.test_resizing import THREE, serving
from tests.simulation.world import simulate
from tests.worlds.wards import known


@known("L7: a majority of old disks cannot know that anything is missing")
def test_old_disks_on_two_of_three_coordinators_lose_no_write_unnoticed():
    async def scenario(world):
        clients, (a, b, c) = await serving(world, THREE), world.machines.values()
        old = a.image(), b.image()
        c.crash()
        await eventually(world, a, lambda run: clients.create(run, "since"), 20)
        world.event_hooks = []  # only what a client reads is judged
        for machine in (a, b):
            machine.crash()
        for machine, image in zip((a, b), old, strict=True):
            machine.load(image)
        world.boot_all()
        await asyncio.sleep(10)
        with suppress(TimeoutError, Unavailable):  # refusing to serve would tell the operator
            assert "since" in dict(await world.on(a, lambda run: run.ledger.scan("")))

    simulate(scenario, 0, sizes=(3,))
