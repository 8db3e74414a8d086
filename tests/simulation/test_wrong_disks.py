"""One wrong disk among sound ones, with the order of events forced. A check begins by restarting everyone."""

import asyncio

import pytest

from fedeffect.ledger import Unavailable
from tests.simulation.catalogue import run_schedule
from tests.simulation.ledger_scenarios import Clients, eventually
from tests.simulation.resize_scenario import found, until_voting
from tests.simulation.restore_scenario import relabelled
from tests.simulation.test_resizing import ONE, THREE, serving, tell_all
from tests.simulation.world import simulate


async def grown(world):
    """A network that has grown from one, whose newcomers are in their first run; and its first disk."""
    world.majority = 1
    clients, a = await serving(world, ONE), world.machines["a"]
    alone = a.image()
    tell_all(world, THREE)
    await until_voting(world, THREE, 20)
    world.majority = 2
    await eventually(world, a, lambda run: clients.create(run, "since"), 5)
    await asyncio.sleep(1)
    return clients, alone


def swap(machine, image):
    machine.crash()
    machine.load(image)
    machine.boot()


def hold_back_seals(world, name):
    """So that the wrong disk's seal always comes before this sound replica's."""
    world.network.held.update({("Seal", other, name): 0.8 for other in world.machines if other != name})


async def check_kept(world, clients):
    world.network.held.clear()
    for machine in world.machines.values():
        machine.crash()
    world.boot_all()
    await until_voting(world, THREE, 10)
    for machine in world.machines.values():
        await eventually(world, machine, clients.audit, 5)


@pytest.mark.parametrize("veterans", [THREE, ONE, ()])
@pytest.mark.parametrize("late", "bc")
def test_an_old_folder_of_one_voter_overrules_nobody(veterans, late):
    async def scenario(world):
        clients, alone = await grown(world)
        hold_back_seals(world, late)
        (a := world.machines["a"]).veterans = veterans
        swap(a, alone)
        await asyncio.sleep(8)
        await check_kept(world, clients)

    simulate(scenario, 0, sizes=(3,))


@pytest.mark.parametrize("late", "bc")
def test_a_backup_restored_under_an_old_list_of_one_overrules_nobody(late):
    async def scenario(world):
        clients, _ = await grown(world)
        backup = relabelled((a := world.machines["a"]).image(), restored=True)
        await eventually(world, a, lambda run: clients.create(run, "after the backup"), 5)
        hold_back_seals(world, late)
        a.wanted, a.veterans, world.event_hooks = ONE, (), []
        swap(a, backup)
        await asyncio.sleep(0.5)
        tell_all(world, THREE)
        await asyncio.sleep(8)
        await check_kept(world, clients)

    simulate(scenario, 0, sizes=(3,))


@pytest.mark.parametrize("late", "bc")
def test_another_networks_folder_of_one_voter_stops_nobody(late):
    async def scenario(world):
        clients, (a, b, c) = await serving(world, THREE), world.machines.values()
        hold_back_seals(world, late)
        swap(a, relabelled(a.image(), timeline=("theirs",), voters=ONE))
        await asyncio.sleep(8)
        for machine in (b, c):
            await eventually(world, machine, clients.create, 5)
        assert "another network's" in a.run.ledger.status().waiting_for

    simulate(scenario, 0, sizes=(3,))


@pytest.mark.parametrize("newcomers", ["b", "bc"])
def test_newcomers_with_another_networks_folders_do_not_stop_a_lone_coordinator(newcomers):
    async def scenario(world):
        world.majority = 1
        clients, a = await serving(world, ONE), world.machines["a"]
        for name in newcomers:
            world.machines[name].crash()
            world.machines[name].load(relabelled(a.image(), timeline=("theirs",), voters=THREE))
        tell_all(world, THREE)
        for _ in range(2):
            world.boot_all()
            await asyncio.sleep(8)
            await eventually(world, a, clients.create, 5)
            for name in newcomers:
                assert "another network's" in world.machines[name].run.ledger.status().waiting_for
            a.crash()
        for name in newcomers:
            swap(world.machines[name], None)
        await check_kept(world, clients)

    simulate(scenario, 0, sizes=(3,))


@pytest.mark.parametrize("newcomers", ["b", "bc"])
def test_nor_do_they_once_the_authority_has_been_replaced(newcomers):
    async def scenario(world):
        world.majority = 1
        clients, a = await serving(world, ONE), world.machines["a"]
        theirs, world.event_hooks = relabelled(a.image(), timeline=("theirs",), voters=THREE), []
        await clients.create(a.run, "list")
        swap(a, relabelled(a.image(), timeline=("begun under the last authority",)))
        for machine in world.machines.values():
            machine.listed_in = "list"
            machine.crash()
            if machine.name in newcomers:
                machine.load(theirs)
        tell_all(world, THREE)
        for _ in range(2):
            world.boot_all()
            await asyncio.sleep(8)
            await eventually(world, a, clients.create, 5)
            for name in newcomers:
                assert "another network's" in world.machines[name].run.ledger.status().waiting_for
            a.crash()
        for name in newcomers:
            swap(world.machines[name], None)
        await check_kept(world, clients)

    simulate(scenario, 0, sizes=(3,))


def test_what_was_counted_on_an_old_disk_is_not_written_to_the_history_that_overrules_it():
    async def scenario(world):
        _, alone = await grown(world)
        world.event_hooks.clear()
        world.network.cut.update((one, other) for one in THREE for other in THREE if "a" in (one, other))
        (a := world.machines["a"]).veterans = ONE
        swap(a, alone)
        await eventually(world, a, lambda run: run.ledger.view(), 40)
        world.network.cut.clear()
        await until_voting(world, THREE, 20)
        assert not a.set_aside
        with pytest.raises(Unavailable, match="starting afresh"):
            await a.run.ledger.create("count", b"")

    simulate(scenario, 0, sizes=(3,))


@pytest.mark.parametrize("power_cut", [False, True])
def test_an_old_disk_that_has_served_alone_gives_way_and_keeps_what_it_wrote(power_cut):
    async def scenario(world):
        clients, alone = await grown(world)
        a, b, c = world.machines.values()
        world.event_hooks.clear()
        for machine in (b, c) if power_cut else ():
            machine.crash()
        world.network.cut.update((one, other) for one in THREE for other in THREE if "a" in (one, other))
        a.veterans = ONE
        swap(a, alone)
        await eventually(world, a, lambda run: run.ledger.create("forked", b""), 40)
        await a.run.ledger.view()
        world.network.cut.clear()
        hold_back_seals(world, "c")
        world.boot_all()
        await until_voting(world, THREE, 20)
        assert a.run.ledger.has_retracted
        assert not (b.run.ledger.has_retracted or b.set_aside or c.set_aside)
        await check_kept(world, clients)
        a.crash()
        a.load(a.set_aside[0])
        assert a.value("forked") == b""

    simulate(scenario, 0, sizes=(3,))


def test_a_write_that_was_begun_on_a_wrong_history_does_not_reach_the_right_one():
    async def scenario(world):
        _, alone = await grown(world)
        a, b, _ = world.machines.values()
        world.event_hooks.clear()
        world.network.cut.update((one, other) for one in THREE for other in THREE if "a" in (one, other))
        a.veterans = ONE
        swap(a, alone)
        await eventually(world, a, lambda run: run.ledger.create("forked", b""), 40)
        await a.run.ledger.view()
        world.network.cut.clear()
        await until_voting(world, THREE, 20)
        with pytest.raises(Unavailable, match="afresh"):
            await a.run.ledger.create("follows from forked", b"")
        assert await b.run.ledger.get("follows from forked") is None

    simulate(scenario, 0, sizes=(3,))


def test_an_old_disk_stops_serving_alone_once_it_hears_one_of_the_others():
    async def scenario(world):
        _, alone = await grown(world)
        a, b, c = world.machines.values()
        world.event_hooks.clear()
        b.crash()
        c.crash()
        a.veterans = ONE
        swap(a, alone)
        await asyncio.sleep(25)
        assert "waiting for b, c" in a.run.ledger.status().waiting_for
        await eventually(world, a, lambda run: run.ledger.view(), 10)
        b.boot()
        await asyncio.sleep(0.5)
        assert "different histories" in a.run.ledger.status().waiting_for
        await asyncio.sleep(5)
        assert b.value("since")

    simulate(scenario, 0, sizes=(3,))


@pytest.mark.parametrize("drilled_by", [THREE, ONE])
def test_a_copy_that_went_on_elsewhere_is_no_descendant(drilled_by):
    async def scenario(world):
        clients, machines = await serving(world, THREE), list(world.machines.values())
        backup, a = relabelled(machines[0].image(), restored=True), machines[0]
        await eventually(world, a, lambda run: clients.create(run, "since"), 5)
        await asyncio.sleep(1)
        real, hooks, world.event_hooks = [machine.image() for machine in machines], world.event_hooks, []
        for machine in machines:
            machine.crash()
            machine.load(backup)
            machine.wanted = drilled_by
            if machine.name in drilled_by:
                machine.boot()
        await until_voting(world, drilled_by, 5)
        real[0], world.event_hooks = a.image(), hooks
        for machine, image in zip(machines, real, strict=True):
            machine.crash()
            machine.load(image)
            machine.wanted = THREE
        world.boot_all()
        await asyncio.sleep(8)
        assert "different histories" in a.run.ledger.status().waiting_for
        swap(a, None)
        await check_kept(world, clients)

    simulate(scenario, 0, sizes=(3,))


def test_a_replica_that_only_sealed_a_fork_still_counts_for_it():
    async def scenario(world):
        clients, (a, b, c) = Clients(world), world.machines.values()
        found(world, THREE)
        await until_voting(world, THREE, 5)
        before = b.image()
        for machine in (a, b, c):
            machine.crash()
        c.full = True
        world.boot_all()
        await eventually(world, a, lambda run: clients.create(run, "after the fork"), 10)
        assert c.run.ledger.store.origin.timeline != a.run.ledger.store.origin.timeline
        b.crash()
        b.load(before)
        c.full = False
        await check_kept(world, clients)

    simulate(scenario, 0, sizes=(3,))


@pytest.mark.parametrize("seed", range(6))
def test_a_grown_network_survives_any_minority_of_wrong_disks(seed):
    assert run_schedule("grown", seed)["writes"] > 0


@pytest.mark.parametrize(("restored", "is_new_era"), [("", False), ("a", False), ("ab", True), ("abc", True)])
def test_an_era_begins_only_when_backups_make_up_the_majority(restored, is_new_era):
    async def scenario(world):
        clients, a = await serving(world, THREE), world.machines["a"]
        backup, era = relabelled(a.image(), restored=True), a.run.ledger.era
        await check_kept(world, clients)
        for machine in world.machines.values():
            machine.crash()
            if machine.name in restored:
                machine.load(backup)
        await check_kept(world, clients)
        assert (a.run.ledger.era != era) == is_new_era

    simulate(scenario, 0, sizes=(3,))


@pytest.mark.xfail(
    strict=True, reason="L3: cut off, it cannot be told from a true lone coordinator, which must serve"
)
def test_a_home_of_one_voter_that_nobody_can_reach_denies_nothing():
    async def scenario(world):
        _, alone = await grown(world)
        world.network.cut.update((one, other) for one in THREE for other in THREE if "a" in (one, other))
        a, world.event_hooks = world.machines["a"], []
        a.wanted = a.veterans = ONE
        swap(a, alone)
        await asyncio.sleep(5)
        assert not a.run.ledger.status().serving

    simulate(scenario, 0, sizes=(3,))


@pytest.mark.parametrize("wanted", [("a", "b"), ONE, THREE])
def test_a_home_of_two_voters_that_nobody_can_reach_waits(wanted):
    async def scenario(world):
        world.majority = 1
        clients, a = await serving(world, ONE), world.machines["a"]
        tell_all(world, two := ("a", "b"))
        await until_voting(world, two, 20)
        image = a.image()
        tell_all(world, THREE)
        await until_voting(world, THREE, 20)
        await eventually(world, a, lambda run: clients.create(run, "since"), 5)
        world.network.cut.update((one, other) for one in THREE for other in THREE if "a" in (one, other))
        a.wanted, a.veterans, world.event_hooks = wanted, (), []
        swap(a, image)
        for _ in range(60):
            await asyncio.sleep(1)
            assert not a.run.ledger.status().serving

    simulate(scenario, 0, sizes=(3,))


@pytest.mark.parametrize("disk", ["backup", "empty"])
def test_newcomers_that_were_given_a_backup_wait_for_the_voters_that_they_replace(disk):
    async def scenario(world):
        world.majority = 2
        clients, (a, _, _, d, e) = await serving(world, THREE), world.machines.values()
        backup = relabelled(a.image(), restored=True)
        await eventually(world, a, lambda run: clients.create(run, "since"), 5)
        for machine in world.machines.values():
            machine.crash()
            machine.wanted, machine.leaving = ("a", "d", "e"), ("b", "c")
            machine.veterans = THREE if machine.name in THREE else ()
        for machine in (a, d, e):
            swap(machine, None if machine is a and disk == "empty" else backup)
        await asyncio.sleep(40)
        assert all("b, c" in machine.run.ledger.status().waiting_for for machine in (a, d, e))
        world.boot_all()
        await until_voting(world, a.wanted, 30)
        await eventually(world, e, clients.audit, 5)

    simulate(scenario, 0, sizes=(5,))


def test_an_old_folder_of_one_voter_waits_for_those_who_are_still_leaving():
    async def scenario(world):
        clients, alone = await grown(world)
        for machine in world.machines.values():
            machine.crash()
            machine.wanted, machine.leaving, machine.veterans = ONE, ("b", "c"), THREE
        swap(a := world.machines["a"], alone)
        await asyncio.sleep(40)
        assert "waiting for b, c" in a.run.ledger.status().waiting_for
        world.boot_all()
        await until_voting(world, ONE, 30)
        await eventually(world, a, clients.read, 5)

    simulate(scenario, 0, sizes=(3,))


def test_a_backup_is_restored_among_those_who_have_voted():
    async def scenario(world):
        world.majority = 2
        clients = await serving(world, THREE)
        world.majority = 3
        backup = relabelled(world.machines["a"].image(), restored=True)
        for machine in world.machines.values():
            machine.crash()
            machine.wanted, machine.veterans = tuple(world.machines), THREE
        for name in THREE:
            swap(world.machines[name], backup)
        await eventually(world, world.machines["c"], clients.read, 5)

    simulate(scenario, 0, sizes=(5,))
