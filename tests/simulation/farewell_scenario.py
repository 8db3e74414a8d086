"""Orderly stops beside dead and cut-off replicas, while a minority of disks go back to earlier stops."""

import asyncio
from contextlib import suppress
from itertools import permutations

from fedeffect.ledger import MissingFile, Unavailable
from tests.simulation.ledger_scenarios import Clients, eventually


async def stop_in_order(machine):
    if run := machine.run:
        await run.mesh.tasks.spawn(run.ledger.membership.take_leave())
    machine.crash()


def cut_off(world, *names):
    world.network.cut.clear()
    world.network.cut.update(pair for pair in permutations(world.machines, 2) if len({*pair} & {*names}) == 1)


async def farewells(world):
    clients, random, machines = Clients(world), world.random, list(world.machines.values())
    world.boot_all()
    await world.all_serving(5)

    async def attempt(action, run):
        with suppress(Unavailable, MissingFile):
            await action(run)

    for _ in range(25):
        machine = random.choice(machines)
        if random.random() < 0.7:
            await stop_in_order(machine)
            machine.images.append(machine.image())
        else:
            machine.crash()
            if sum(each.damaged or each is machine for each in machines) < world.majority:
                machine.load(random.choice(machine.images[-2:]))
        cut_off(world, *random.sample(list(world.machines), random.randrange(world.majority)))
        machine.boot()
        await asyncio.sleep(random.choice([0.3, 3, 3]))
        for each in machines:
            each.run.mesh.tasks.spawn(attempt(random.choice([clients.create, clients.read]), each.run))
        await asyncio.sleep(random.choice([0.003, 0.3]))
    cut_off(world)
    for machine in machines:
        await eventually(world, machine, clients.audit, 15)


async def stale_farewell(world):
    """A replica's disk goes back to an orderly stop, beside those who missed what it wrote since.

    Random faults line this up in under one schedule of a hundred, so only the cast is left to the seed.
    """
    clients = Clients(world)
    leaver, *rest = world.random.sample(list(world.machines.values()), len(world.machines))
    behind, ahead = rest[: world.spare_disks], rest[world.spare_disks :]
    world.boot_all()
    await world.all_serving(5)
    await stop_in_order(leaver)
    snapshot = leaver.image()
    leaver.boot()
    await world.all_serving(10)
    cut_off(world, *(machine.name for machine in behind))
    await eventually(world, leaver, clients.create, 5)
    for machine in (leaver, *ahead):
        machine.crash()
    leaver.load(snapshot)
    leaver.boot()
    cut_off(world)
    await asyncio.sleep(5)
    world.boot_all()
    for machine in world.machines.values():
        await eventually(world, machine, clients.audit, 15)
