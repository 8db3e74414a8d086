"""A node stays out of the network only if it saw itself removed, and until its hospital says otherwise."""

import asyncio
import signal

import pytest

from fedeffect.site import operator
from fedeffect.wire import site_api
from tests.site.harness import Hospital, until

SHORT_BREAK = "import fedeffect.site.decisions.machine as machine; machine.BREAK_S = 1"
BACK = ["decisions", "poll"]


@pytest.fixture
async def site(tmp_path):
    async with Hospital(tmp_path) as hospital:
        hospital.script.entry = site_api.Entry(number=5, digest="own")
        yield hospital


async def heard(site, **facts):
    """Changes what the network says, and gives the count of registrations once the site has acted on it."""
    vars(site.script).update(facts)
    polls = len(site.script.sent("poll"))
    await until(lambda: len(site.script.sent("poll")) > polls + 3)
    return len(site.script.sent("register"))


async def removed(site, **facts):
    site.script.decide("removal")
    return await heard(site, **facts)


async def test_a_removal_holds_after_a_restore_has_renumbered_the_registration(site):
    site.start()
    await heard(site)
    before = await heard(site, entry=site_api.Entry(number=2, digest="own"))
    assert await removed(site) == before


async def test_a_removal_outlasts_a_backup_from_before_the_site_joined_but_not_a_rejoining(site):
    site.start()
    before = await heard(site)
    await removed(site)
    assert await heard(site, decisions={}, registered=False, entry=site_api.Entry()) == before
    await asyncio.to_thread(operator.rejoin, site.home.path)
    await until(lambda: len(site.script.sent("register")) > before)


async def test_a_rejoining_ends_a_removal_that_the_node_had_not_yet_heard_of(site):
    site.start()
    await heard(site)
    site.script.told = {"lease": site.script.lease}  # so no poll brings the news
    site.script.decide("removal")
    assert await asyncio.to_thread(operator.rejoin, site.home.path)
    assert not site.script.log.standing("removal", "return")


async def test_a_site_that_was_removed_while_it_was_frozen_comes_back(site):
    site.start(SHORT_BREAK)
    before = await heard(site)
    polls = len(site.script.sent("poll"))
    await until(lambda: len(site.script.sent("poll")) > polls)
    site.process.send_signal(signal.SIGSTOP)
    await asyncio.sleep(2)  # the answer to that poll now waits for it
    site.script.decide("removal")
    site.process.send_signal(signal.SIGCONT)
    await until(lambda: len(site.script.sent("register")) > before)


async def test_a_removal_holds_for_a_site_that_started_without_its_table(site):
    site.start()
    await heard(site)
    site.kill()
    (site.home.path / "table.parquet").rename(away := site.home.path / "away")
    site.start()
    before = await heard(site)
    await removed(site)
    away.rename(site.home.path / "table.parquet")
    await until(lambda: b'"table"' not in site.script.sent("poll")[-1].body)
    assert await heard(site) == before


async def test_a_removal_holds_when_it_comes_during_the_first_poll_after_an_outage(site):
    site.start(SHORT_BREAK)
    before = await heard(site)
    site.script.silent |= {0, 1}
    await asyncio.sleep(2)
    site.script.calls.clear()
    site.script.silent.clear()
    await until(lambda: [call.route for call in site.script.sent("decisions", "poll")][-2:] == BACK)
    assert before and not await removed(site)


async def test_a_site_that_was_removed_during_an_outage_comes_back(site):
    site.start(SHORT_BREAK)
    before = await heard(site)
    site.script.silent |= {0, 1}
    await asyncio.sleep(2)
    assert await removed(site, silent=set()) > before
