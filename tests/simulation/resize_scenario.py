"""A network grows and shrinks in a storm. Its replicas hear of each change at different times."""

import asyncio

from tests.simulation.ledger_scenarios import Clients, eventually
from tests.simulation.loop import now
from tests.simulation.world import Nemesis


def found(world, founders):
    for name, machine in world.machines.items():
        machine.wanted = founders
        if name not in founders:
            machine.load()
            machine.rolled_back, machine.images = False, [machine.image()]
    world.boot_all()


def tell(machine, wanted):
    """As a real list does, it names those who vote and are no longer wanted."""
    voters = {name for each in machine.world.machines.values() for name in each.origin().voters}
    machine.wanted, machine.leaving = wanted, tuple(sorted(voters - {*wanted}))
    if machine.run:
        machine.run.ledger.want(wanted, leaving=machine.leaving)


async def until_voting(world, wanted, within_s):
    deadline = now() + within_s
    while True:
        states = [world.machines[name].run.ledger.status() for name in wanted]
        if all(state.serving == state.replicas == wanted for state in states):
            return
        world.check(now() < deadline, "progress", f"{wanted} are wanted: {states}")
        await asyncio.sleep(0.1)


async def restart(world, voters):
    """The power is cut, and only the voters come back."""
    for machine in world.machines.values():
        machine.crash(power_loss=True)
    for name in voters:
        tell(world.machines[name], voters)
        world.machines[name].leaving = ()
        world.machines[name].boot()
    await until_voting(world, voters, 15)


class Operator:
    """It cannot settle on the voters. Disks are damaged only if it never wants fewer than three."""

    def __init__(self, world):
        self.world, self.random, self.machines = world, world.random, list(world.machines.values())
        self._sizes = sizes = self.random.choice([(3, 3, 4, 5), (3, 3, 4, 5), (1, 2, 3, 5)])
        world.majority, world.spare_disks = sizes[0] // 2 + 1, sizes[0] // 2

    def draw(self):
        return tuple(sorted(self.random.sample(list(self.world.machines), self.random.choice(self._sizes))))

    def _count_changes(self, run, event):
        if event == "install" and run.ledger.store.origin.voters != run.mesh.voters:
            self.world.tally["changes of voters installed"] += 1

    async def found(self):
        found(self.world, founders := self.draw())
        await until_voting(self.world, founders, 5)
        self.world.event_hooks.append(self._count_changes)

    async def change_minds(self):
        while True:
            wanted = self.draw()
            for machine in self.random.sample(self.machines, len(self.machines)):
                await asyncio.sleep(self.random.choice([0, 0, 0.3]))
                tell(machine, wanted)
            await asyncio.sleep(self.random.uniform(1, 8))

    async def settle(self):
        last = self.draw()
        for machine in self.machines:
            tell(machine, last)
        await until_voting(self.world, last, 40)
        return last


async def resize(world):
    random, clients, operator = world.random, Clients(world), Operator(world)
    await operator.found()
    work = (operator.change_minds(), *(clients.work(0.3) for _ in range(4)))
    tasks = [*map(asyncio.create_task, work)]
    for _ in range(3):
        await asyncio.sleep(random.uniform(0, 3))
        await Nemesis(world).run(4)
    for task in tasks:
        task.cancel()
    for name in (last := await operator.settle()):
        await eventually(world, world.machines[name], clients.create, 10)
        await eventually(world, world.machines[name], clients.audit, 10)
    await restart(world, last)
    for name in last:
        await eventually(world, world.machines[name], clients.audit, 10)
