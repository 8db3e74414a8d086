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


async def resize(world):
    """Disks are damaged only if the network never has fewer than three voters."""
    random, clients, machines = world.random, Clients(world), list(world.machines.values())
    sizes = random.choice([(3, 3, 4, 5), (3, 3, 4, 5), (1, 2, 3, 5)])
    world.majority, world.spare_disks = sizes[0] // 2 + 1, sizes[0] // 2

    def draw():
        return tuple(sorted(random.sample(list(world.machines), random.choice(sizes))))

    async def change_minds():
        while True:
            wanted = draw()
            for machine in random.sample(machines, len(machines)):
                await asyncio.sleep(random.choice([0, 0, 0.3]))
                tell(machine, wanted)
            await asyncio.sleep(random.uniform(1, 8))

    def count_changes(run, event):
        if event == "install" and run.ledger.store.origin.voters != run.mesh.voters:
            world.tally["changes of voters installed"] += 1

    found(world, founders := draw())
    await until_voting(world, founders, 5)
    world.event_hooks.append(count_changes)
    tasks = [asyncio.create_task(work) for work in (change_minds(), *(clients.work(0.3) for _ in range(4)))]
    for _ in range(3):
        await asyncio.sleep(random.uniform(0, 3))
        await Nemesis(world).run(4)
    for task in tasks:
        task.cancel()
    last = draw()
    for machine in machines:
        tell(machine, last)
    await until_voting(world, last, 40)
    for name in last:
        await eventually(world, world.machines[name], clients.create, 10)
        await eventually(world, world.machines[name], clients.audit, 10)
