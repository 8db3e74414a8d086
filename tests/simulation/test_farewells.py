"""A replica that stops in order beside a dead one counts again, but only with the disk that it left."""

import asyncio

import pytest

from tests.simulation.catalogue import run_schedule
from tests.simulation.farewell_scenario import cut_off, stop_in_order
from tests.simulation.ledger_scenarios import Clients, eventually
from tests.simulation.world import simulate


async def begin(world):
    clients = Clients(world)
    world.boot_all()
    await world.all_serving(5)
    return clients, *world.machines.values()


async def check_nobody_serves(*machines):
    for _ in range(20):
        await asyncio.sleep(0.5)
        assert not any(machine.run.ledger.status().serving for machine in machines)


@pytest.mark.parametrize("size", [3, 5])
def test_a_bare_majority_serves_again_after_each_orderly_restart(size):
    async def scenario(world):
        clients, *machines = await begin(world)
        for dead in machines[world.majority :]:
            dead.crash()
        for machine in 2 * machines[: world.majority]:
            await eventually(world, machine, clients.create, 5)
            await stop_in_order(machine)
            machine.boot()
            await eventually(world, machine, clients.audit, 5)

    simulate(scenario, 0, sizes=(size,))


def test_an_orderly_stop_does_not_vouch_for_an_older_disk():
    async def scenario(world):
        clients, _, b, c = await begin(world)
        c.crash()
        old = b.image()
        await eventually(world, b, clients.create, 5)
        await stop_in_order(b)
        b.load(old)
        b.boot()
        await check_nobody_serves(b)

    simulate(scenario, 0, sizes=(3,))


@pytest.mark.parametrize("behind", "ac")
@pytest.mark.parametrize("saw_the_restart", [False, True])
def test_a_snapshot_from_an_orderly_stop_does_not_count_once_the_replica_has_run_on(behind, saw_the_restart):
    async def scenario(world):
        clients, a, b, c = await begin(world)
        await stop_in_order(b)
        snapshot = b.image()
        b.boot()
        await asyncio.sleep(5 * saw_the_restart)
        cut_off(world, behind)
        await asyncio.sleep(5)
        if not b.run.ledger.status().serving:
            assert not saw_the_restart  # it waits for its keeper, and so has not run on
            return
        await eventually(world, b, clients.create, 5)
        for machine in (b, c if behind == "a" else a):
            machine.crash()
        b.load(snapshot)
        b.boot()
        cut_off(world)
        await check_nobody_serves(b, world.machines[behind])

    simulate(scenario, 0, sizes=(3,))


@pytest.mark.xfail(strict=True, reason="H13: after a crash, nobody can tell its own disk from an old one")
def test_a_bare_majority_serves_again_after_a_crash():
    async def scenario(world):
        clients, _, b, c = await begin(world)
        c.crash()
        b.crash()
        b.boot()
        await eventually(world, b, clients.audit, 10)

    simulate(scenario, 0, sizes=(3,))


@pytest.mark.parametrize("seed", range(3))
def test_the_promises_hold_through_orderly_stops_and_old_disks(seed):
    assert run_schedule("farewells", seed)["virtual ms"] > 0


def test_a_second_orderly_stop_may_come_at_any_moment_of_the_start():
    async def scenario(world):
        clients, _, b, c = await begin(world)
        c.crash()
        for gap_ms in range(0, 600, 10):
            await stop_in_order(b)
            b.boot()
            await asyncio.sleep(gap_ms / 1000)
            await b.run.ledger.membership.finish_joining()
            await stop_in_order(b)
            b.boot()
            await eventually(world, b, clients.create, 10)

    simulate(scenario, 0, sizes=(3,))


def test_an_orderly_stop_waits_for_a_keeper_that_is_still_installing_the_epoch():
    async def scenario(world):
        clients, a, b, c = await begin(world)
        c.crash()
        await stop_in_order(b)
        a.disk_s = 0.3
        b.boot()
        while not b.run.ledger.store.trusted:
            await asyncio.sleep(0.001)
        assert a.run.ledger.store.installed < b.run.ledger.store.installed
        await stop_in_order(b)
        b.boot()
        await eventually(world, b, clients.create, 10)

    simulate(scenario, 0, sizes=(3,))


@pytest.mark.parametrize("seed", range(4))
def test_a_farewell_does_not_vouch_twice(seed):
    assert run_schedule("stale-farewell", seed)["virtual ms"] > 0
