"""Cases of changing the voters that random faults seldom line up."""

import asyncio

import pytest

from fedeffect.ledger import Unavailable
from fedeffect.ledger.epoch import Epoch, Standing, sources
from fedeffect.ledger.membership import Seal
from tests.simulation.ledger_scenarios import Clients, eventually
from tests.simulation.resize_scenario import found, tell, until_voting
from tests.simulation.world import simulate

ONE, THREE, FIVE = ("a",), ("a", "b", "c"), ("a", "b", "c", "d", "e")


async def serving(world, founders):
    found(world, founders)
    await until_voting(world, founders, 5)
    await eventually(world, world.machines["a"], (clients := Clients(world)).create, 5)
    return clients


def tell_all(world, wanted):
    for machine in world.machines.values():
        tell(machine, wanted)


def test_a_newcomer_has_no_vote_and_holds_up_nobody_while_it_copies():
    async def scenario(world):
        world.majority = 1
        clients, (a, _, c) = await serving(world, ONE), world.machines.values()
        c.disk_s = 5
        tell_all(world, THREE)
        while not c.run.ledger.store.trusted:
            assert a.run.ledger.status().replicas == ONE
            async with asyncio.timeout(1):
                await eventually(world, a, clients.create, 1)
            await asyncio.sleep(0.5)
        c.disk_s = 0.001
        await until_voting(world, THREE, 20)
        await eventually(world, c, clients.audit, 5)

    simulate(scenario, 0, sizes=(3,))


def test_a_disk_from_when_there_was_one_voter_does_not_serve_alone():
    async def scenario(world):
        world.majority = 1
        clients, a = await serving(world, ONE), world.machines["a"]
        alone = a.image()
        tell_all(world, THREE)
        await until_voting(world, THREE, 20)
        await eventually(world, a, lambda run: clients.create(run, "since"), 5)
        for machine in world.machines.values():
            machine.crash()
        a.load(alone)
        a.veterans = THREE
        a.boot()
        await asyncio.sleep(5)
        assert "waiting for b, c" in a.run.ledger.status().waiting_for
        world.boot_all()
        await until_voting(world, THREE, 5)
        await eventually(world, a, clients.audit, 5)

    simulate(scenario, 0, sizes=(3,))


def stores(**states):
    return {
        name: Standing("", installed, installed, False, ("ours",) * (installed > 0), False, tuple(voters))
        for name, (installed, voters) in states.items()
    }


def test_a_learners_store_does_not_stand_in_for_the_voters_of_its_epoch():
    blank, four = (0, "abe"), (15, "abcd")
    assert sources(stores(a=blank, b=four, c=four, d=four, e=four), ()) == ("b", "c", "d")


def test_a_restart_goes_on_from_an_epoch_that_only_the_leaving_voter_installed():
    five = 10, "abcde"
    assert sources(stores(a=(15, "bcde"), b=five, c=five, d=five, e=five), ()) == ("a",)


def test_dead_voters_can_be_taken_out():
    async def scenario(world):
        clients = await serving(world, FIVE)
        for name in "de":
            world.machines[name].crash()
        tell_all(world, THREE)
        await until_voting(world, THREE, 20)
        world.machines["c"].crash()
        world.majority = 2
        await eventually(world, world.machines["a"], lambda run: clients.create(run, "by two"), 5)

    simulate(scenario, 0, sizes=(5,))


def test_a_replica_that_has_sealed_since_witnesses_no_change_of_voters():
    async def scenario(world):
        await serving(world, THREE)
        mesh, epoch = (run := world.machines["a"].run).mesh, run.ledger.membership.epoch
        rival, change = (Epoch(epoch.number + n, mesh.token(), epoch.members) for n in (1, 2))
        await mesh.answer(Seal(rival, epoch.nonce))
        with pytest.raises(Unavailable):
            await mesh.answer(Seal(change, epoch.nonce))
        assert (await mesh.answer(Seal(change))).sealed == change.number

    simulate(scenario, 0, sizes=(3,))
