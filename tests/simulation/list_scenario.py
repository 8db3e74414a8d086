"""As `resize`, but a replica learns who is wanted and who is leaving only as a coordinator does.

One replica decides each list from its own voters, and stores it. The others read it, or are told it.
"""

import asyncio
import json
from contextlib import suppress

from fedeffect.coordinator.cluster.address_book import LINGER_S
from fedeffect.ledger import Unavailable
from fedeffect.ledger.epoch import majority
from tests.simulation.ledger_scenarios import Clients, eventually
from tests.simulation.resize_scenario import Operator, until_voting
from tests.simulation.world import Nemesis

LISTS = "list "


def adopt(machine, key, wanted, leaving):
    machine.listed_in, machine.wanted, machine.leaving = key, tuple(wanted), tuple(leaving)
    if machine.run:
        machine.run.ledger.want(machine.wanted, machine.veterans, machine.leaving, key)


async def follow(run):
    """As `AddressBook.latest`."""
    machine, voters = run.machine, run.mesh.voters
    for key, value in (await run.ledger.view_of(LISTS)).scan(LISTS, limit=1, reverse=True):
        if key > machine.listed_in:
            return adopt(machine, key, *json.loads(value))
    if voters == run.mesh.voters:
        machine.veterans = tuple(sorted({*machine.veterans, *voters}))
        adopt(
            machine, machine.listed_in, machine.wanted, [name for name in machine.leaving if name in voters]
        )
    return None


async def keep_following(run):
    while True:
        with suppress(Unavailable):
            await follow(run)
        await asyncio.sleep(0.5)


async def herald(world):
    while True:
        await asyncio.sleep(0.2)
        for teller in world.machines.values():
            for told in (world.machines[name] for name in teller.wanted if teller.run):
                is_absent = told.run and told.name not in teller.run.ledger.status().serving
                if (
                    is_absent
                    and told.listed_in < teller.listed_in
                    and world.network.connected(teller.name, told.name)
                ):
                    told.veterans = tuple(sorted({*told.veterans, *teller.veterans}))
                    adopt(told, teller.listed_in, teller.wanted, teller.leaving)


async def change(run, wanted):
    """As `AddressBook.change`. Says whether this list is the latest."""
    await follow(run)
    machine, status = run.machine, run.ledger.status()
    staying = {*wanted} & {*status.replicas}
    if len(staying & {*status.serving}) < majority(len(staying)):
        return False
    leaving = sorted({*machine.wanted, *({*machine.leaving} & {*run.mesh.voters})} - {*wanted})
    key = f"{LISTS}{int(machine.listed_in.removeprefix(LISTS) or 0) + 1:06d}"
    value = json.dumps([wanted, leaving]).encode()
    files = [
        await run.ledger.put_file(prefix + value) for prefix in (b"", b"working ")
    ]  # as `History` expects
    stored = await run.ledger.create(key, value, files[:1], files[1:])
    run.world.tally["lists"] += 1
    return stored == value


async def lists(world):
    random, clients, operator = world.random, Clients(world), Operator(world)
    world.boot_hooks.append(lambda run: run.mesh.tasks.spawn(keep_following(run)))
    await operator.found()

    async def try_change(wanted):
        with suppress(Unavailable):
            return await world.on(world.pick(), lambda run: change(run, wanted))

    async def change_minds():
        while not is_over.is_set():
            await asyncio.sleep(random.uniform(0.5, 4) if await try_change(operator.draw()) else 0.1)

    is_over = asyncio.Event()
    telling, changing = asyncio.create_task(herald(world)), asyncio.create_task(change_minds())
    tasks = [asyncio.create_task(clients.work(0.3)) for _ in range(4)]
    for _ in range(3):
        await asyncio.sleep(random.uniform(0, 3))
        await Nemesis(world).run(4)
    for task in tasks:
        task.cancel()
    is_over.set()
    async with asyncio.timeout(90):
        await changing
        while not await try_change(last := operator.draw()):
            await asyncio.sleep(0.1)
    await asyncio.sleep(LINGER_S)  # as `shrink` does
    await until_voting(world, last, 40)
    await asyncio.sleep(2)
    for machine in world.machines.values():
        machine.crash(power_loss=True)
    for name in last:
        world.machines[name].boot()
    await until_voting(world, last, 15)
    for name in last:
        await eventually(world, world.machines[name], clients.audit, 10)
    telling.cancel()
