"""Histories that lost a hospital's decision in 0.4.0, or that chance seldom draws."""

import asyncio

import pytest

from fedeffect.coordinator.cluster.restores import Restores
from fedeffect.coordinator.services.denied import Denied
from fedeffect.coordinator.state import records
from fedeffect.site.decisions.local_log import LocalLog
from fedeffect.site.decisions.machine import Machine
from fedeffect.wire import site_api
from fedeffect.wire.decisions import SealedPolicy
from fedeffect.wire.network_api import Revocation
from tests.coordinator.toy import COLUMNS, HomeInMemory, install
from tests.simulation.decision_scenario import (
    SEAL,
    SITE,
    Bystander,
    Events,
    History,
    HospitalMachine,
    denied_by,
    policy_denying,
)
from tests.simulation.restore_scenario import relabelled, restart
from tests.simulation.world import simulate


async def begin(world):
    install(world)
    world.boot_all()
    await world.all_serving(10)
    await asyncio.sleep(1)
    history, world.bystander = History(world), Bystander(world)
    await asyncio.sleep(1)
    return history, *(HospitalMachine(world, name, history) for name in ("main", "standby"))


async def restore(world, backup):
    for coordinator in world.machines.values():
        coordinator.crash()
        coordinator.load(relabelled(backup, restored=True))
    await restart(world, list(world.machines.values()))


async def show(machine, disk):
    """It calls with a disk that has none of the decisions in question."""
    machine.disk = disk
    await machine.world.all_serving(15)
    await machine.reconcile(Machine("", machine.name))


def test_a_backup_from_before_a_site_joined_keeps_the_denial_that_it_made_while_removed():
    async def scenario(world):
        history, main, standby = await begin(world)
        backup = world.pick().image()
        main.start()
        await asyncio.sleep(10)
        standby.disk = main.disk
        await Events(world, [main], history).remove(None)
        main.toggle("hiv")
        await asyncio.sleep(10)
        main.stop()
        await restore(world, backup)
        await show(main, standby.disk)
        await standby.rejoin()
        standby.start()
        await asyncio.sleep(30)
        assert history.answers[-1][0].startswith("standby") and denied_by(standby.policy) == {"hiv"}

    simulate(scenario, 0, sizes=(3,))


@pytest.mark.parametrize("lost", "abc")
def test_a_withdrawal_outlasts_any_one_home_from_the_moment_that_it_is_acknowledged(lost):
    async def scenario(world):
        _, main, standby = await begin(world)
        backup = world.pick().image()
        await main.withdraw()
        world.homes[lost] = HomeInMemory()
        await restore(world, backup)
        await show(main, standby.disk)
        standby.start()
        await asyncio.sleep(10)
        assert standby.disk.local_log.log.standing("withdrawal")

    simulate(scenario, 0, sizes=(3,))


@pytest.mark.parametrize("call", ["register", "received"])
def test_a_policy_that_is_tightened_on_a_machine_with_no_log_binds_an_upgraded_standby(call):
    async def scenario(world):
        history, main, standby = await begin(world)
        policy = SealedPolicy(number=2, content=SEAL.sealed(policy_denying(["hiv"]), "2"), key=SEAL.key)
        message = {
            "register": site_api.Registration(rows=100, columns=COLUMNS, protocol=4, policy=policy),
            "received": site_api.Enquiry(policy=policy),
        }[call]
        await main.ask(lambda sites: getattr(sites, call)(SITE, message))
        standby.start()
        await asyncio.sleep(15)
        assert history.answers and denied_by(standby.policy) == {"hiv"}

    simulate(scenario, 0, sizes=(3,))


def snapshots_of_homes(world):
    return {name: home.read() for name, home in world.homes.items()}


async def restore_on(world, backup, snapshots):
    for name, entries in snapshots.items():
        world.homes[name] = HomeInMemory()
        world.homes[name].entries = entries
    await restore(world, backup)


@pytest.mark.parametrize("decider", ["stays off", "goes back too", "was never heard of"])
def test_snapshots_of_every_coordinators_disk_do_not_lose_a_withdrawal(decider):
    async def scenario(world):
        history, main, standby = await begin(world)
        main.start()
        await asyncio.sleep(10)
        main.stop()
        backup, snapshots, disk = world.pick().image(), snapshots_of_homes(world), main.disk
        await (standby if decider == "was never heard of" else main).withdraw()
        await asyncio.sleep(0.1)
        await restore_on(world, backup, snapshots)
        starter, answers = standby if decider == "stays off" else main, len(history.answers)
        starter.disk = disk
        starter.start()
        await asyncio.sleep(60)
        assert len(history.answers) == answers and starter.disk.local_log.log.standing("doubt")

    simulate(scenario, 0, sizes=(3,))


@pytest.mark.parametrize("standby_was", ["cut off", "restarted"])
def test_a_hospital_counts_again_unasked_only_once_each_machine_has_shown_that_it_ran_throughout(standby_was):
    async def scenario(world):
        history, main, standby = await begin(world)
        for machine in (main, standby):
            machine.start()
            await asyncio.sleep(10)
        standby.is_cut_off = True
        if standby_was == "restarted":
            standby.stop()
        await restore(world, world.pick().image())
        answers = len(history.answers)
        await asyncio.sleep(60)
        assert len(history.answers) == answers
        standby.is_cut_off = False
        standby.start()
        await asyncio.sleep(20)
        if standby_was == "restarted":
            assert len(history.answers) == answers
            await main.rejoin()
            await asyncio.sleep(20)
        assert len(history.answers) > answers

    simulate(scenario, 0, sizes=(3,))


async def behind_a_firewall(bystander):
    """It is refused every connection, and so takes the coordinators for stopped."""
    bystander.is_cut_off = True
    while bystander.is_cut_off:
        for name in bystander.reaches:
            bystander.turned_away(name)
        await asyncio.sleep(0.5)


def test_a_site_behind_a_firewall_does_not_vouch_for_a_hospital_whose_disk_went_back():
    async def scenario(world):
        history, main, _ = await begin(world)
        main.start()
        await asyncio.sleep(10)
        main.stop()
        backup, snapshots, disk = world.pick().image(), snapshots_of_homes(world), main.disk
        firewall = asyncio.create_task(behind_a_firewall(world.bystander))
        await asyncio.sleep(10)
        await main.withdraw()
        await restore_on(world, backup, snapshots)
        world.bystander.is_cut_off, main.disk, answers = False, disk, len(history.answers)
        await firewall
        main.start()
        await asyncio.sleep(60)
        assert len(history.answers) == answers and main.disk.local_log.log.standing("doubt")

    simulate(scenario, 0, sizes=(3,))


@pytest.mark.parametrize("rebooted", ["", "a", "abc"])
@pytest.mark.parametrize("is_refused", [False, True])
def test_a_site_that_was_cut_off_does_not_vouch_for_the_revocations(is_refused, rebooted):
    async def revoke(coordinator):
        await coordinator.network.revoke(Revocation(serials=("ab",)), "operator")
        await coordinator.restores.remember()

    async def scenario(world):
        _, main, _ = await begin(world)
        main.start()
        await asyncio.sleep(10)
        main.stop()
        backup, snapshots = world.pick().image(), snapshots_of_homes(world)
        world.bystander.is_cut_off = True
        firewall = asyncio.create_task(behind_a_firewall(world.bystander) if is_refused else asyncio.sleep(0))
        await asyncio.sleep(1.5)
        await main.call(revoke, 10)
        for coordinator in world.machines.values():
            coordinator.crash(power_loss=coordinator.name in rebooted)
        world.bystander.is_cut_off = False
        await restore_on(world, backup, snapshots)
        await firewall
        await asyncio.sleep(30)
        for coordinator in (machine.run.coordinator for machine in world.machines.values()):
            assert (coordinator.restores.tally() is None) == bool(rebooted)
            assert rebooted or coordinator.components.ledger_cache.roster.revoked == {"ab"}

    simulate(scenario, 0, sizes=(3,))


@pytest.mark.parametrize("rebooted", ["", "a"])
def test_a_restore_needs_no_operator_only_if_every_coordinators_machine_stayed_on(rebooted):
    async def scenario(world):
        _, main, _ = await begin(world)
        main.start()
        await main.call(lambda c: c.network.revoke(Revocation(serials=("ab",)), "operator"))
        await asyncio.sleep(10)
        backup = world.pick().image()
        for coordinator in world.machines.values():
            coordinator.crash(power_loss=coordinator.name in rebooted)
        await restore(world, backup)
        await asyncio.sleep(20)
        restores = world.pick().run.coordinator.restores
        assert restores.may_serve() == (not rebooted)
        await main.call(lambda coordinator: coordinator.restores.confirm())
        await asyncio.sleep(2)
        assert restores.may_serve() and all(each.memory.seen for each in world.machines.values())

    simulate(scenario, 0, sizes=(3,))


@pytest.mark.parametrize("witness", ["calls late", "was cut off too"])
def test_a_witness_that_was_cut_off_does_not_have_the_last_word(witness):
    async def scenario(world):
        _, main, _ = await begin(world)
        late = Bystander(world, "late")
        main.start()
        await asyncio.sleep(10)
        main.stop()
        backup, snapshots, disk = world.pick().image(), snapshots_of_homes(world), main.disk
        world.bystander.is_cut_off, late.is_cut_off = True, witness != "calls late"
        await asyncio.sleep(3)
        await main.withdraw()
        late.is_cut_off, main.disk = True, disk
        await asyncio.sleep(3)
        await restore_on(world, backup, snapshots)
        for each in (world.bystander, late):
            each.is_cut_off = False
            for _ in range(2):
                await asyncio.sleep(5)
                await main.reconcile(Machine("", main.name))
        assert main.disk.local_log.log.standing("doubt")

    simulate(scenario, 0, sizes=(3,))


@pytest.mark.parametrize("has_another_heard", [True, False])
def test_nor_does_one_that_was_cut_off_only_for_the_networks_last_seconds(has_another_heard):
    async def scenario(world):
        _, main, _ = await begin(world)
        late = Bystander(world, "late")
        main.start()
        await asyncio.sleep(10)
        main.stop()
        backup, snapshots, disk = world.pick().image(), snapshots_of_homes(world), main.disk
        world.bystander.is_cut_off, late.is_cut_off = True, not has_another_heard
        await asyncio.sleep(1.5)
        await main.withdraw()
        await asyncio.sleep(0.5)
        for coordinator in world.machines.values():
            coordinator.crash()
        late.task.cancel()
        world.bystander.is_cut_off, main.disk = False, disk
        await restore_on(world, backup, snapshots)
        await asyncio.sleep(15)
        await main.reconcile(Machine("", main.name))
        asked = late.machine.request(LocalLog())
        await late.call(lambda coordinator: coordinator.sites.decisions.exchange("late", asked))
        await asyncio.sleep(2)
        await main.reconcile(Machine("", main.name))
        assert main.disk.local_log.log.standing("doubt")

    simulate(scenario, 0, sizes=(3,))


def test_a_site_keeps_watch_through_a_long_restore():
    async def scenario(world):
        history, main, _ = await begin(world)
        main.start()
        await asyncio.sleep(10)
        backup = world.pick().image()
        for coordinator in world.machines.values():
            coordinator.crash()
        await asyncio.sleep(60)
        await restore(world, backup)
        history.answers.clear()
        await asyncio.sleep(20)
        assert history.answers

    simulate(scenario, 0, sizes=(3,))


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_hospital_that_missed_a_restore_is_cleared_by_the_next_only_if_it_ran_through_both(is_restarted):
    async def scenario(world):
        _, main, _ = await begin(world)
        main.start()
        await asyncio.sleep(10)
        main.is_cut_off = not is_restarted
        if is_restarted:
            main.stop()
        await restore(world, world.pick().image())
        main.start()
        await asyncio.sleep(15)
        await restore(world, world.pick().image())
        main.is_cut_off = False
        await asyncio.sleep(20)
        assert len(main.disk.local_log.log.standing("doubt")) == is_restarted

    simulate(scenario, 0, sizes=(3,))


@pytest.mark.parametrize("is_confirmed", [True, False])
def test_a_second_restore_during_the_hearing_of_the_first_needs_no_person(is_confirmed):
    async def scenario(world):
        _, main, _ = await begin(world)
        main.start()
        await asyncio.sleep(10)
        for _ in range(2):
            await restore(world, world.pick().image())
            if is_confirmed:
                await main.call(lambda coordinator: coordinator.restores.confirm())
            await asyncio.sleep(3)
        await asyncio.sleep(20)
        assert not main.disk.local_log.log.standing("doubt")

    simulate(scenario, 0, sizes=(3,))


def test_one_hospitals_decision_that_no_home_has_room_for_silences_no_other(monkeypatch):
    async def full(*_):
        raise OSError("No space left on device")

    async def scenario(world):
        history, main, _ = await begin(world)
        main.start()
        await asyncio.sleep(10)
        main.stop()
        monkeypatch.setattr(HomeInMemory, "keep", full)
        world.newcomer = Bystander(world, "newcomer")
        await asyncio.sleep(2)
        history.answers.clear()
        main.start()
        await asyncio.sleep(15)
        assert history.answers

    simulate(scenario, 0, sizes=(3,))


@pytest.mark.parametrize("is_restarted", [False, True])
def test_a_running_hospital_that_joined_after_the_backup_is_listed_while_it_is_in_doubt(is_restarted):
    async def scenario(world):
        _, main, standby = await begin(world)
        backup = world.pick().image()
        for machine in (main, standby):
            machine.start()
            await asyncio.sleep(10)
        standby.stop()
        if is_restarted:
            main.stop()
        await restore(world, backup)
        main.start()
        await asyncio.sleep(20)
        listed = await main.call(lambda coordinator: coordinator.network.sites())
        assert main.disk.local_log.log.standing("doubt") and SITE in {each.site for each in listed.sites}

    simulate(scenario, 0, sizes=(3,))


def test_a_forgotten_hospital_has_no_made_up_size_though_only_its_standby_calls():
    async def scenario(world):
        _, main, standby = await begin(world)
        backup = world.pick().image()
        main.start()
        await asyncio.sleep(10)
        main.stop()
        await restore(world, backup)
        standby.start()
        await asyncio.sleep(20)
        assert world.pick().run.coordinator.components.ledger_cache.roster.sites[SITE].most_rows != 10**9

    simulate(scenario, 0, sizes=(3,))


@pytest.mark.parametrize("has_left", [False, True])
def test_an_offline_hospital_that_joined_after_the_backup_stays_a_member(has_left):
    async def scenario(world):
        _, main, _ = await begin(world)
        backup = world.pick().image()
        main.start()
        await asyncio.sleep(10)
        main.stop()
        if has_left:
            await main.withdraw()
        await restore(world, backup)
        await asyncio.sleep(20)
        assert (SITE in world.pick().run.coordinator.components.ledger_cache.roster.members()) != has_left

    simulate(scenario, 0, sizes=(3,))


def test_a_network_on_new_homes_does_not_serve_without_an_offline_hospital_that_it_has_forgotten():
    async def scenario(world):
        _, main, _ = await begin(world)
        backup = world.pick().image()
        main.start()
        await asyncio.sleep(10)
        main.stop()
        await restore_on(world, backup, {name: [] for name in world.homes})
        await asyncio.sleep(60)
        coordinator = world.pick().run.coordinator
        assert not coordinator.restores.may_serve()
        await main.call(lambda coordinator: coordinator.restores.confirm([SITE]))
        await asyncio.sleep(2)
        assert (
            coordinator.restores.may_serve() and SITE in coordinator.components.ledger_cache.roster.members()
        )

    simulate(scenario, 0, sizes=(3,))


def test_a_restore_that_release_040_had_served_is_not_repeated(monkeypatch):
    async def as_in_040(restores, era):
        await restores._write(f"marks/{era}/notice")

    async def scenario(world):
        _, main, _ = await begin(world)
        main.start()
        await asyncio.sleep(10)
        main.stop()
        with monkeypatch.context() as earlier:
            earlier.setattr(Restores, "_begin", as_in_040)
            earlier.setattr(records, "RESTORED", "unknown-to-040/")
            await restore(world, world.pick().image())
            await asyncio.sleep(5)
        for coordinator in world.machines.values():
            coordinator.crash()
        await restart(world, list(world.machines.values()))
        await asyncio.sleep(5)
        upgraded = world.pick().run.coordinator
        assert upgraded.restores.may_serve() and not upgraded.components.ledger_cache.roster.unconfirmed

    simulate(scenario, 0, sizes=(3,))


def test_an_authority_that_lacks_a_revocation_does_not_overrule_the_sites_unasked():
    async def scenario(world):
        _, main, _ = await begin(world)
        backup = world.pick().image()
        await main.call(lambda c: c.network.revoke(Revocation(serials=("ab",)), "operator"))
        await asyncio.sleep(3)
        for coordinator in world.machines.values():
            coordinator.crash(power_loss=True)
        await restore(world, backup)
        await asyncio.sleep(3)
        with pytest.raises(Denied, match="still missing"):
            await main.call(lambda coordinator: coordinator.restores.confirm())
        assert not world.pick().run.coordinator.restores.may_serve()
        await main.call(lambda coordinator: coordinator.restores.confirm(accepts_loss=True))
        await asyncio.sleep(2)
        assert world.pick().run.coordinator.restores.may_serve()

    simulate(scenario, 0, sizes=(3,))
