"""Health names whoever is sick, and one wrong calendar misleads nobody. All times here are virtual."""

import asyncio

import pytest
from msgspec.structs import replace

from fedeffect.coordinator.state.records import turn_key
from fedeffect.identity.pki import Credential, Identity
from fedeffect.ledger import Unavailable
from fedeffect.wire import network_api
from tests.simulation.loop import now

SITES = {"s1": {"rows": 100}, "s2": {"rows": 100}}


def certificate(serial):
    return Credential(Identity("site", "s1"), serial, expires=4e9, issued=0.0)


def set_clock_ahead(machine):
    machine.run.coordinator.gossip.health_monitor._calendar = lambda: 1e9 + now() + 400 * 86_400


@pytest.mark.parametrize(
    ("strike", "words"),
    [
        (lambda machine: machine.vanish(), "data folder has gone"),
        (lambda machine: setattr(machine, "full", True), "full"),
        (set_clock_ahead, "400 days ahead"),
        (lambda machine: machine.crash(), "cannot be reached"),
    ],
)
def test_the_others_name_a_sick_coordinator_and_carry_on(simulated, strike, words):
    @simulated
    async def _(net):
        await net.start(SITES)
        victim, *others = net.world.machines.values()
        for machine in net.world.machines.values():
            machine.run.coordinator.gossip.health_monitor._calendar = lambda: 1e9 + now()
        strike(victim)
        await asyncio.sleep(5)
        for machine in others:
            sick = (await machine.run.coordinator.network.health()).sick
            assert list(sick) == [victim.name]
            assert words in sick[victim.name]
        if victim.run:
            assert abs(victim.run.coordinator.components.calendar() - 1e9 - now()) < 1
            with pytest.raises(Unavailable, match=words):
                await victim.run.coordinator.network.health()
        assert (await net.analyst.until(await net.analyst.submit("k"), within_s=10)).state == "published"


def test_a_coordinator_that_is_cut_off_fails_its_pings_within_a_quarter_of_a_second(simulated):
    @simulated
    async def _(net):
        await net.start(SITES)
        victim, *others = net.world.machines.values()
        victim.run.coordinator.network.ping()
        net.world.network.cut.update((victim.name, other.name) for other in others)
        await asyncio.sleep(0.25)
        with pytest.raises(Unavailable, match="silent"):
            victim.run.coordinator.network.ping()
        for other in others:
            other.run.coordinator.network.ping()


def test_a_site_shows_as_revoked_until_it_registers_with_another_certificate(simulated):
    @simulated
    async def _(net):
        async def states():
            return [site.state for site in (await net.analyst.call(lambda c: c.network.sites())).sites]

        await net.start(SITES)
        await net.analyst.call(lambda c: c.network.note_certificate(certificate("a1")))
        await net.analyst.call(lambda c: c.network.revoke(network_api.Revocation(serials=("a1",)), "olu"))
        assert await states() == ["revoked", "online"]
        await net.analyst.call(lambda c: c.network.note_certificate(certificate("b2")))
        assert await states() == ["online", "online"]


def test_a_site_has_expired_if_the_certificate_that_it_took_up_last_has(simulated):
    @simulated
    async def _(net):
        async def state():
            return (await net.analyst.call(lambda c: c.network.sites())).sites[0].state

        await net.start(SITES)
        for held in (replace(certificate("b2"), expires=2e9), replace(certificate("a1"), expires=5e8)):
            await net.analyst.call(lambda c, held=held: c.network.note_certificate(held))
        assert await state() == "online"
        net.sites["s1"].stop()
        await asyncio.sleep(6)
        assert await state() == "expired"


def test_a_coordinator_that_restarts_gives_a_dead_machines_lease_no_time_to_settle(simulated):
    @simulated(replicas=1)
    async def _(net):
        def is_vacant(coordinator):
            return coordinator.sites.decisions.is_vacant("s1", "standby")

        await net.start(SITES)
        await net.analyst.call(lambda c: c.components.ledger.create(turn_key("s1", 1), b"main"))
        net.sites["s1"].stop()
        (machine,) = net.world.machines.values()
        machine.crash()
        machine.boot()
        await net.world.all_serving(10)
        await asyncio.sleep(3)
        assert not is_vacant(machine.run.coordinator)
        await asyncio.sleep(2)
        assert is_vacant(machine.run.coordinator)


def test_a_coordinator_whose_disk_hangs_sends_its_callers_on_unless_all_are_as_slow(simulated):
    @simulated
    async def _(net):
        await net.start(SITES)
        victim, other, third = net.world.machines.values()
        victim.hung = True
        await asyncio.sleep(6)
        for call in (victim.run.coordinator.network.health, victim.run.coordinator.network.sites):
            with pytest.raises(Unavailable, match="disk does not answer"):
                await call()
        with pytest.raises(Unavailable, match="disk does not answer"):
            victim.run.coordinator.network.ping()
        assert (
            "disk does not answer" in (await other.run.coordinator.network.coordinators()).sick[victim.name]
        )
        await net.analyst.until(await net.analyst.submit("meanwhile"), within_s=15)
        other.hung = third.hung = True
        await asyncio.sleep(5)
        assert all(machine.run.ledger.status().serving for machine in (victim, other, third))
        victim.hung = other.hung = third.hung = False
        await asyncio.sleep(2)
        assert victim.run.ledger.status().fault is None
