"""A version reads each table by what was declared with that table. All times here are virtual."""

import asyncio
import json
from dataclasses import replace

import msgspec
import pytest

from fedeffect.coordinator.state import records
from fedeffect.dictionary.declarations import Declaration, Declarations
from fedeffect.dictionary.guesses import Guess
from fedeffect.dictionary.model import Dictionary, Entry
from fedeffect.exact.message import canonical_json
from fedeffect.wire import api, site_api
from tests.coordinator.conftest import Network
from tests.coordinator.scheduling.test_changing_sites import waiting_in_score, withdraw
from tests.coordinator.scheduling.test_coverage import FIVE
from tests.coordinator.scheduling.test_misfits import is_closed
from tests.coordinator.toy import COLUMNS, ToyCompute
from tests.simulation.world import simulate

COSTS = {"outcome_type": "continuous"}
ANY = {"min_site_share": 0.1, "min_patient_share": 0.1, "wait_s": 5}


@pytest.fixture(autouse=True)
def requests_name_the_sites_in_other_units(monkeypatch):
    async def first(self, question, registered=None, dry_run=False, analyst="", first=ToyCompute.first):
        notes = registered.dictionary.entry("y").at if registered else {}
        named = sorted(site for site in notes if site in registered.sites)
        return replace(await first(self, question), request=canonical_json([named, question]))

    async def following(self, round, summaries, opening, following=ToyCompute.next):
        named, *_ = json.loads(await self._ledger.read_file(round.request))
        step = await following(self, round, summaries, opening)
        return replace(step, request=canonical_json([named, round.request, summaries]))

    monkeypatch.setattr(ToyCompute, "first", first)
    monkeypatch.setattr(ToyCompute, "next", following)


async def declare(net, name, unit, rows=None):
    """With `rows`, the unit is that of a new table."""
    site = net.sites[name]
    site.declared, site.rows = Declarations(columns={"y": Declaration(unit=unit)}), rows or site.rows
    await site.register()


async def in_dollars(net, sites=FIVE):
    await net.start(sites)
    for name in sites:
        await declare(net, name, "USD")


async def in_other_units(net, study, version=None):
    request = (await net.analyst.result(study, version))["round"]
    return json.loads(await net.analyst.call(lambda c: c.components.ledger.read_file(request)))[0]


@pytest.mark.parametrize("rule", [{}, {"coverage": ANY}])
def test_a_waiting_study_reads_a_new_table_by_its_new_declaration(simulated, rule):
    @simulated
    async def _(net):
        await in_dollars(net)
        net.sites["s3"].stop()
        study = await net.analyst.submit("k", **COSTS, **rule)
        await asyncio.sleep(20)
        await declare(net, "s3", "ILS", rows=1001)
        net.sites["s3"].start()
        await net.analyst.until(study, is_closed)
        assert await in_other_units(net, study) == ["s3"]


def test_a_site_that_began_on_an_earlier_table_is_read_by_that_tables_declaration(simulated):
    @simulated
    async def _(net):
        await in_dollars(net)
        net.sites["s3"].stop()
        await waiting_in_score(net, study := await net.analyst.submit("k", **COSTS), "s3")
        await declare(net, "s1", "ILS", rows=1001)
        net.sites["s3"].start()
        await net.analyst.until(study)
        assert await in_other_units(net, study) == []
        assert net.sites["s2"].answered.count((study, "score")) == 1


@pytest.mark.parametrize("is_replaced", [True, False])
def test_a_unit_that_is_declared_ahead_of_its_table_does_not_hold_for_the_earlier_one(simulated, is_replaced):
    @simulated
    async def _(net):
        await in_dollars(net)
        await declare(net, "s1", "ILS")
        net.sites["s3"].stop()
        await waiting_in_score(net, study := await net.analyst.submit("k", **COSTS), "s3")
        await declare(net, "s1", "USD")
        if is_replaced:
            await declare(net, "s1", "USD", rows=1001)
        net.sites["s3"].start()
        await net.analyst.until(study)
        assert await in_other_units(net, study) == ["s1"] * is_replaced


def test_a_tie_between_units_waits_for_the_sites_that_may_break_it(simulated):
    @simulated
    async def _(net):
        await net.start(FIVE)
        for site in net.sites.values():
            site.stop()
        study = await net.analyst.submit("k", **COSTS)
        await declare(net, "s1", "USD")
        await declare(net, "s2", "ILS")
        for name in ("s1", "s2", "s3", "s4"):
            net.sites[name].start()
        await asyncio.sleep(20)
        assert "Hospitals declare 'y' in" in (await net.analyst.status(study)).progress.shortfall
        await declare(net, "s5", "USD")
        net.sites["s5"].start()
        await net.analyst.until(study)
        assert await in_other_units(net, study) == ["s2"]


def test_a_site_in_other_units_that_was_out_while_the_study_was_planned_is_still_named(simulated):
    @simulated
    async def _(net):
        await in_dollars(net, FIVE | {"slow": {"rows": 1000, "took_s": 2}})
        await declare(net, "s3", "ILS")
        net.sites["s3"].stop()
        study = await net.analyst.submit("k", **COSTS)
        await withdraw(net, "s3")
        await net.analyst.until(study, lambda status: status.progress.step == "fit")
        await net.sites["s3"].register()
        net.sites["s3"].start()
        await net.analyst.until(study)
        assert await in_other_units(net, study) == ["s3"]


def test_a_study_that_release_070_took_forgets_that_days_declarations(simulated, monkeypatch):
    def as_in_070(record, encode=records.encode):
        if isinstance(record, records.Submitted):
            mixed = Dictionary(columns={"y": Entry(at={"s1": "other units"})})
            record = msgspec.structs.replace(record, dictionary=mixed, guesses=())
        return encode(record)

    monkeypatch.setattr(records, "encode", as_in_070)

    @simulated
    async def _(net):
        await in_dollars(net)
        await declare(net, "s3", "ILS")
        await net.analyst.until(study := await net.analyst.submit("k", **COSTS))
        assert await in_other_units(net, study) == ["s3"]


def test_each_version_lists_the_guesses_of_the_tables_that_it_has(simulated):
    guess = Guess(setting="time_zone", sentence="Its times are taken to be local.")

    @simulated
    async def _(net):
        await net.start(FIVE)
        (site := net.sites["s3"]).stop()
        await net.analyst.until(study := await net.analyst.submit("k", coverage=ANY))
        offer = site_api.Registration(
            rows=1000, table="1000", columns=COLUMNS, guesses=(guess,), protocol=api.PROTOCOL
        )
        await site.call(lambda c: c.sites.register("s3", offer))
        site.start()
        await net.analyst.until(study, is_closed)
        for version, sites in ((1, []), (2, [("s3",)])):
            found = await net.analyst.call(lambda c, version=version: c.studies.find(study, version))
            assert [each.sites for each in found.guesses if each.setting == "time_zone"] == sites


async def change_units(world):
    net, random = Network(world), world.random
    await in_dollars(net)
    units, changing = dict.fromkeys(FIVE, "USD"), ("s4", "s5")
    net.sites["s5"].stop()
    study = await net.analyst.submit("k", **COSTS, **random.choice([{}, {"coverage": ANY}]))
    for _ in range(6):
        await asyncio.sleep(random.choice([0, 0.2, 6]) * random.random())
        units[name := random.choice(changing)] = random.choice(["USD", "ILS"])
        await declare(net, name, units[name])
        net.sites["s4"].start() if random.random() < 0.7 else net.sites["s4"].stop()
    for name in changing:
        net.sites[name].start()
    status = await net.analyst.until(study, is_closed)
    assert (await net.analyst.result(study))["summaries"].keys() == FIVE.keys(), status.reason
    assert await in_other_units(net, study) == [name for name in changing if units[name] == "ILS"]


@pytest.mark.parametrize("seed", range(12))
def test_the_last_version_has_the_last_declarations_whenever_they_came(seed):
    simulate(change_units, seed, sizes=(3 if seed % 4 == 0 else 1,))
