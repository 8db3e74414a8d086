"""Histories that lost a hospital's decision in 0.4.0, or that chance seldom draws."""

import asyncio

import pytest

from fedeffect.wire import site_api
from fedeffect.wire.decisions import SealedPolicy
from tests.coordinator.toy import COLUMNS, HomeInMemory, install
from tests.simulation.decision_scenario import (
    SEAL,
    SITE,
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
    history = History(world)
    return history, *(HospitalMachine(world, name, history) for name in ("main", "standby"))


async def restore(world, backup):
    for coordinator in world.machines.values():
        coordinator.crash()
        coordinator.load(relabelled(backup, restored=True))
    await restart(world, list(world.machines.values()))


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
        standby.start()
        await asyncio.sleep(30)
        assert history.answers[-1][0].startswith("standby") and denied_by(standby.disk.policy) == {"hiv"}

    simulate(scenario, 0, sizes=(3,))


@pytest.mark.parametrize("lost", "abc")
def test_a_withdrawal_outlasts_any_one_home_from_the_moment_that_it_is_acknowledged(lost):
    async def scenario(world):
        _, main, standby = await begin(world)
        backup = world.pick().image()
        await main.withdraw()
        world.homes[lost] = HomeInMemory()
        await restore(world, backup)
        standby.start()
        await asyncio.sleep(10)
        assert [entry.kind for entry in standby.disk.book.log.standing("withdrawal", "doubt")] == [
            "withdrawal"
        ]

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
        assert history.answers and denied_by(standby.disk.policy) == {"hiv"}

    simulate(scenario, 0, sizes=(3,))
