"""A storm in which syncs fail too, on any number of disks. It ends with a power cut."""

import asyncio

from tests.simulation.ledger_scenarios import Clients, eventually
from tests.simulation.world import Nemesis


class SyncNemesis(Nemesis):
    def __init__(self, world):
        super().__init__(world)
        self._mix += ["fail_syncs"] * 3

    def fail_syncs(self, machine):
        """Storage that the machines share fails for all of them."""
        for each in self.random.choice([[machine], self.world.machines.values()]):
            each.failing_syncs = self.random.choice([{"files"}, {"store"}, {"files", "store"}])
            self._later(lambda each=each: setattr(each, "failing_syncs", set()))


async def failed_syncs(world):
    clients = Clients(world)
    world.boot_all()
    await world.all_serving(5)
    workers = [asyncio.create_task(clients.work(0.2)) for _ in range(4)]
    await SyncNemesis(world).run(7)
    await world.all_serving(15)
    for worker in workers:
        worker.cancel()
    for machine in world.machines.values():
        machine.crash(power_loss=True)
    world.boot_all()
    await world.all_serving(15)
    for machine in world.machines.values():
        await eventually(world, machine, clients.create, 10)
        await eventually(world, machine, clients.audit, 10)
