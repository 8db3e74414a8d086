"""After a restore or an upgrade, what is not known of a site counts in the most cautious way."""

import asyncio

import msgspec
import pytest
from msgspec.structs import replace

from fedeffect.coordinator.services.denied import Denied
from fedeffect.coordinator.state import records
from fedeffect.site.decisions.machine import Machine
from fedeffect.wire import api, site_api
from fedeffect.wire.decisions import Exchange, Size
from tests.coordinator.toy import COLUMNS, Analyst, Caller, HomeInMemory, ToySite, install
from tests.simulation.test_decisions import begin, restore, restore_on, snapshots_of_homes
from tests.simulation.world import simulate
from tests.worlds.wards import known, study


def coordinator_of(world):
    return world.pick().run.coordinator


def roster_of(world):
    return coordinator_of(world).components.ledger_cache.roster


async def exchange(world, site, **fields):
    said = Exchange(place=site, node=f"{site}.1", **fields)
    return await Caller(world, site).call(lambda c: c.sites.decisions.exchange(site, said), 5)


async def register(world, site, rows, lease=None):
    offer = site_api.Registration(rows=rows, most_rows=rows, columns=COLUMNS, protocol=api.PROTOCOL)
    return (await Caller(world, site).call(lambda c: c.sites.register(site, offer, lease), 5)).entry


@pytest.mark.parametrize("told_by", ["the homes", "the site"])
def test_a_table_that_grew_after_the_backup_counts_at_its_new_size(told_by):
    async def scenario(world):
        await begin(world)
        await register(world, "grown", 300)
        await asyncio.sleep(2)
        backup, homes = world.pick().image(), {name: home.read() for name, home in world.homes.items()}
        await register(world, "grown", 6000)
        await asyncio.sleep(2)
        await (restore(world, backup) if told_by == "the homes" else restore_on(world, backup, homes))
        await asyncio.sleep(3)
        if told_by == "the site":
            await exchange(world, "grown", registered=Size(rows=6000, most_rows=6000))
            await asyncio.sleep(1)
        roster, question = roster_of(world), study().question()
        participants = roster.chosen_by(question).participants
        assert roster.bounding(question, ["grown"], participants, {})()["grown"].rows == 6000

    simulate(scenario, 0, sizes=(3,))


@pytest.mark.parametrize("event", ["restore", "upgrade"])
def test_a_site_is_asked_to_register_again(event):
    """It does so whenever its entry is not the one that it was given."""

    async def scenario(world):
        await begin(world)
        if event == "restore":
            given = await register(world, "north", 300)
            await asyncio.sleep(1)
            await restore(world, world.pick().image())
        else:
            old = records.SiteMembership(rows=300, extract_date=None, columns=msgspec.Raw(b"[]"))
            await coordinator_of(world).components.ledger.create(
                records.site_key("north", 1), records.encode(old)
            )
        await asyncio.sleep(3)
        entry = roster_of(world).entry("north")
        assert entry.is_stale and (event == "upgrade" or entry != given)
        assert event == "restore" or not (await register(world, "north", 300)).is_stale

    simulate(scenario, 0, sizes=(3,))


@pytest.mark.parametrize("trouble", ["a newcomer", "a newcomer and a second restore", "old witnesses"])
def test_a_hospital_that_only_the_witnesses_had_heard_of_is_listed(monkeypatch, trouble):
    def as_in_060(self, local_log, request=Machine.request):
        said = request(self, local_log)
        return replace(said, tally=said.tally and replace(said.tally, sites=msgspec.UNSET, names=""))

    if trouble == "old witnesses":
        monkeypatch.setattr(Machine, "request", as_in_060)

    async def scenario(world):
        await begin(world)
        backup, homes = world.pick().image(), {name: home.read() for name, home in world.homes.items()}
        await exchange(world, "lost")
        await asyncio.sleep(12)
        await restore_on(world, backup, homes)
        if trouble != "old witnesses":
            await exchange(world, "new")
        await asyncio.sleep(15)
        if "second" in trouble:
            await restore(world, backup)
            await asyncio.sleep(15)
        assert not coordinator_of(world).restores.may_serve()
        await Caller(world, "operator").call(lambda c: c.restores.confirm(["lost"]), 5)
        await asyncio.sleep(2)
        assert "lost" in roster_of(world).members()

    simulate(scenario, 0, sizes=(3,))


def test_an_authority_that_lacks_a_site_does_not_overrule_the_witnesses_unasked():
    async def scenario(world):
        await begin(world)
        backup, homes = world.pick().image(), {name: home.read() for name, home in world.homes.items()}
        await exchange(world, "lost")
        await asyncio.sleep(12)
        await restore_on(world, backup, homes)
        await asyncio.sleep(15)
        with pytest.raises(Denied, match="A site is still missing"):
            await Caller(world, "operator").call(lambda c: c.restores.confirm(), 5)
        await asyncio.sleep(2)
        assert not coordinator_of(world).restores.may_serve()
        await Caller(world, "operator").call(lambda c: c.restores.confirm(accepts_loss=True), 5)
        await asyncio.sleep(2)
        assert coordinator_of(world).restores.may_serve()

    simulate(scenario, 0, sizes=(3,))


@pytest.mark.parametrize("fate", ["returned", "returned, and is removed", "stayed out"])
def test_studies_wait_for_a_hospital_whose_return_a_restore_has_lost(fate):
    async def scenario(world):
        await begin(world)
        operator, analyst, other = (
            Caller(world, "operator"),
            Analyst(world, "ann"),
            ToySite(world, "other", 300),
        )
        lease = str((await exchange(world, "back")).lease)
        await register(world, "back", 4000, lease)
        await operator.call(lambda c: c.sites.decisions.remove("back"), 5)
        await asyncio.sleep(2)
        backup, homes = world.pick().image(), {name: home.read() for name, home in world.homes.items()}
        if fate == "stayed out":
            await register(world, "later", 300)
        else:
            await register(world, "back", 4000, str((await exchange(world, "back")).lease))
        await asyncio.sleep(12)
        await restore_on(world, backup, homes)
        await asyncio.sleep(15)
        await operator.call(lambda c: c.restores.confirm(), 5)
        await other.register()
        other.start()
        study = await analyst.submit(
            "k", sites={"exclude": [name for name in roster_of(world).members() if name != "other"]}
        )
        await asyncio.sleep(20)
        assert (await analyst.status(study)).waiting_for == ("back",) * (fate != "stayed out")
        if "removed" in fate:
            await operator.call(lambda c: c.sites.decisions.remove("back"), 5)
            assert (await analyst.until(study)).state == "failed"
            assert not roster_of(world).may_be_back

    simulate(scenario, 0, sizes=(3,))


@pytest.mark.parametrize(
    "homes",
    ["new", "kept", pytest.param("snapshots", marks=known("L17: an old home looks like a current one"))],
)
def test_a_return_is_not_lost_in_silence_though_no_site_ran_through_the_restore(homes):
    async def scenario(world):
        install(world)
        world.boot_all()
        await world.all_serving(10)
        await asyncio.sleep(1)
        operator = Caller(world, "operator")
        await register(world, "back", 4000, str((await exchange(world, "back")).lease))
        await operator.call(lambda c: c.sites.decisions.remove("back"), 5)
        await asyncio.sleep(2)
        backup, snapshots = world.pick().image(), snapshots_of_homes(world)
        await register(world, "back", 4000, str((await exchange(world, "back")).lease))
        await asyncio.sleep(2)
        if homes == "new":
            world.homes.update({name: HomeInMemory() for name in world.homes})
        await restore_on(world, backup, snapshots if homes == "snapshots" else {})
        await asyncio.sleep(15)
        await operator.call(lambda c: c.restores.confirm(["back"]), 5)
        await asyncio.sleep(2)
        assert "back" in roster_of(world).chosen_by(study().question()).participants

    simulate(scenario, 0, sizes=(3,))
