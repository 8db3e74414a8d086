"""What the coordinators still do wrongly in a study's rounds. All times here are virtual."""

import asyncio
from contextlib import suppress

from fedeffect.coordinator.scheduling.openings import Opener
from fedeffect.ledger import Unavailable
from fedeffect.messages.cohort.concept_counts import ConceptCounts
from tests.coordinator.scheduling.test_changing_sites import statuses
from tests.coordinator.test_presence import poll, started
from tests.coordinator.test_sealed_rounds import SOME, SomeSeal, StopgapSite, start, version
from tests.worlds.wards import known


def test_a_site_with_bad_envelopes_is_not_said_to_have_declined(simulated):
    @simulated
    async def _(net):
        await start(net)
        net.sites["s3"].secret = "another"
        study = await net.analyst.submit("key", coverage=SOME | {"wait_s": 60})
        await version(net, study, 1)
        assert statuses(await net.analyst.result(study))["s3"] != "declined"


def test_no_share_is_given_of_a_closed_studys_batch_once_a_member_has_gone(simulated, monkeypatch):
    asked, given, give = [], [], Opener._give

    async def noting(holder, ask):
        asked.append((holder._ledger.mesh.name, ask))
        return await give(holder, ask)

    monkeypatch.setattr(Opener, "_give", noting)

    @simulated
    async def _(net):
        await start(net)
        await net.analyst.until(await net.analyst.submit("key"), lambda status: status.closed)
        await net.analyst.call(lambda c: c.sites.decisions.remove("s3"), 5)
        await asyncio.sleep(5)
        holder, ask = asked[0]
        other = next(machine for name, machine in net.world.machines.items() if name != holder)
        with suppress(Unavailable):
            given.append(await net.world.on(other, lambda run: run.ledger.mesh.ask(holder, ask, 5)))

    assert not given


async def test_a_machine_that_is_stuck_for_a_day_no_longer_covers_for_one_that_lost_its_table():
    presence = started()
    for second in range(10, 86_400, 2):
        poll(presence, "main", second, state="stuck", trouble="table")
        covered = poll(presence, "standby", second + 0.1, state="lacking")
    assert covered == ()


@known("H4: each concept that is too rare to list counts at the most that it could have")
def test_an_absent_site_with_no_user_of_some_rare_drugs_counts_for_few_patients():
    counts = ConceptCounts(concepts=(), sampled=200_000, raised_by=16, unlisted=50)
    assert counts._most_patients(range(10), 2_000_000) < 1000


@known("H17: only its hospital can let a site seal to other coordinators, and nothing limits the wait")
def test_a_study_with_no_rule_ends_though_the_large_hospitals_never_accept_the_coordinators(simulated):
    @simulated
    async def _(net):
        await start(net, {"a": 1000, "b": 900, "small": 8}, StopgapSite, SomeSeal)
        net.sites["a"].can_seal = net.sites["b"].can_seal = False
        study = await net.analyst.submit("key")
        await asyncio.sleep(30)
        assert (await net.analyst.status(study)).state != "pending"
