"""A network goes back in time, and a minority is then given the wrong disks, again and again."""

import asyncio
import sqlite3
from contextlib import closing

from msgspec.structs import replace

from fedeffect.ledger.store import Store
from tests.simulation.ledger_scenarios import Clients, eventually


def relabelled(image, change=lambda _: {}, **origin):
    with closing(sqlite3.connect(":memory:")) as db:
        db.deserialize(image[0])
        store = Store(db, db, "")
        store.describe(replace(store.origin, **origin, **change(store)))
        return db.serialize(), image[1]


async def restart(world, machines):
    for machine in machines:
        machine.crash()
    for machine in world.random.sample(machines, len(machines)):
        await asyncio.sleep(world.random.choice([0, 0, 0.4]))
        machine.boot()


async def live_on(world, clients, restarts):
    """Writes, with restarts of one or of all between them, so that the epoch and the timeline move on."""
    machines = list(world.machines.values())
    for _ in range(restarts):
        await restart(world, world.random.choice([machines, [world.pick()], [world.pick()]]))
        await world.all_serving(10)
        await eventually(world, world.pick(), clients.create, 10)
    for machine in machines:
        await eventually(world, machine, clients.audit, 10)


async def go_back(world, image):
    """By the manual's steps, or by putting a snapshot back on every machine."""
    machines = world.random.sample(list(world.machines.values()), len(world.machines))
    by_backup = world.random.random() < 0.7
    for place, machine in enumerate(machines):
        machine.crash()
        if by_backup:
            machine.load(relabelled(image, restored=True) if place < world.majority else None)
        else:
            machine.load(image)
    await restart(world, machines)


async def restores(world):
    clients, random, machines = Clients(world), world.random, list(world.machines.values())
    history = clients.history
    world.boot_all()
    await live_on(world, clients, 1)
    monday, known_on_monday = world.pick().image(), dict(history.known)
    await live_on(world, clients, random.randint(2, 4))
    tuesday = world.pick().image()

    history.known, history.known_at = known_on_monday, dict.fromkeys(known_on_monday, 0.0)
    await go_back(world, monday)
    await world.all_serving(10)
    await eventually(world, world.pick(), clients.create, 10)

    for _ in range(2):
        present = machines[0].run.ledger.store.origin.timeline
        wrong = {
            "abandoned backup": relabelled(tuesday, restored=True),
            "abandoned folder": tuesday,
            "mislabelled backup": relabelled(tuesday, restored=True, timeline=present),
            "foreign backup": relabelled(tuesday, restored=True, timeline=("theirs", "1", "2", "3", "4")),
            "foreign folder": relabelled(tuesday, timeline=("theirs", "1", "2", "3", "4")),
        }
        random.shuffle(machines)
        victims = {machine: random.choice(list(wrong)) for machine in machines[world.majority :]}
        for machine, kind in victims.items():
            machine.crash()
            machine.load(wrong[kind])
            world.tally[kind] += 1
        await restart(world, machines[random.choice([0, world.majority - 1, world.majority]) :])
        await eventually(world, machines[0], clients.create, 10)
        await eventually(world, machines[0], clients.read, 10)
        for machine in (machine for machine, kind in victims.items() if kind == "foreign folder"):
            await asyncio.sleep(1)
            kept = machine.run.ledger.store.origin.timeline[0] == "theirs"
            world.check(kept and not machine.run.ledger.status().serving, "foreign", "it joined")
            machine.crash()
            machine.load()
            machine.boot()
        await world.all_serving(15)
        await live_on(world, clients, 0)
