"""A network grows from one. Then a minority gets wrong disks or whole homes, while the rest may be in their
first run. Nothing is believed to be kept until everyone has restarted."""

import asyncio
from itertools import permutations

from tests.simulation.ledger_scenarios import Clients, eventually
from tests.simulation.resize_scenario import found, tell, until_voting
from tests.simulation.restore_scenario import relabelled

LISTEN_S = 1.6


def hold_if_alone(run):
    """As a coordinator does, so that it may be told of the others."""
    if run.mesh.wanted == (run.name,):
        run.ledger.membership.held = True
        asyncio.get_running_loop().call_later(LISTEN_S, setattr, run.ledger.membership, "held", False)


async def herald(world, wanted):
    while True:
        await asyncio.sleep(0.2)
        for teller, told in permutations(world.machines.values(), 2):
            if teller.run and told.run and teller.wanted == wanted and not told.run.ledger.status().serving:
                told.wanted, told.veterans = wanted, tuple(sorted({*told.veterans, *teller.veterans}))
                told.run.ledger.want(wanted, told.veterans)


def forked(image, voters, *, network="ours"):
    """The image as it would be had it been started elsewhere, and run on for many epochs."""

    def run_on(store):
        line = (network, *store.origin.timeline[1:], f"elsewhere-{store.installed}")
        store.sealed = store.installed = store.installed + 100
        return {"timeline": line, "voters": voters}

    return relabelled(image, run_on)


async def grown(world):
    clients, random, machines = Clients(world), world.random, list(world.machines.values())
    everyone, majority, first = tuple(world.machines), world.majority, machines[0]
    homes = {machine: [] for machine in machines}

    def copy_home(machine):
        homes[machine].append((machine.image(), machine.wanted, machine.veterans))

    def note(run, event):
        if event == "install":
            run.machine.veterans = run.ledger.store.origin.voters
            copy_home(run.machine)

    world.majority = 1
    world.event_hooks.append(note)
    world.boot_hooks.append(hold_if_alone)
    found(world, (first.name,))
    await eventually(world, first, clients.create, 10)
    copy_home(first)
    for machine in machines:
        tell(machine, everyone)
    copy_home(first)
    await until_voting(world, everyone, 30)
    world.majority, telling = majority, asyncio.create_task(herald(world, everyone))

    for turn in range(2):
        await eventually(world, world.pick(), lambda run, turn=turn: clients.create(run, f"turn {turn}"), 10)
        victims = [first, *random.sample(machines[1:], world.spare_disks)][random.random() < 0.2 :]
        for machine in (victims := victims[: world.spare_disks]):
            machine.crash()
            image, wanted, veterans = random.choice([*homes[machine][:3], random.choice(homes[machine])])
            voters = random.choice([(machine.name,), everyone[:3], everyone])
            wrong = {
                "old data folder": (image, machine.wanted, machine.veterans),
                "old home": (image, wanted, veterans),
                "backup under an old list": (relabelled(machine.image(), restored=True), (machine.name,), ()),
                "foreign folder": (forked(image, voters, network="theirs"), machine.wanted, machine.veterans),
                "drill's folder": (forked(machine.image(), voters), machine.wanted, machine.veterans),
            }
            world.tally[kind := random.choice(list(wrong))] += 1
            image, machine.wanted, machine.veterans = wrong[kind]
            machine.load(image)
        world.network.held = {
            ("Seal", *link): random.choice([0, 0.3, 0.8]) for link in permutations(everyone, 2)
        }
        for machine in machines if random.random() < 0.4 else ():
            machine.crash(power_loss=True)
        world.boot_all()
        reader = asyncio.create_task(clients.work(0.2))
        await asyncio.sleep(12)
        world.network.held = {}
        await asyncio.sleep(3)
        reader.cancel()

        for machine in machines:
            machine.crash()
        for machine in victims:  # the operator moves away a folder that is still refused
            if machine.rolled_back and "elsewhere" in "".join(machine.origin().timeline):
                machine.load()
        world.boot_all()
        await until_voting(world, everyone, 30)
        for machine in machines:
            await eventually(world, machine, clients.audit, 10)
    telling.cancel()
