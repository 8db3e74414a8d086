"""A node stays out of the network only if it saw itself removed, and until its hospital says otherwise."""

import asyncio
import signal

import pytest

from fedeffect.site import operator
from fedeffect.wire import site_api
from tests.site.harness import Hospital, until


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


def removal(number):
    return {"removed": True, "entry": site_api.Entry(number=number, digest="removed")}


async def test_a_removal_holds_after_a_restore_has_renumbered_the_registration(site):
    site.start()
    await heard(site)
    before = await heard(site, entry=site_api.Entry(number=2, digest="own"))
    assert await heard(site, **removal(3)) == before


async def test_a_removal_outlasts_a_backup_from_before_the_site_joined_but_not_a_rejoining(site):
    site.start()
    before = await heard(site)
    await heard(site, **removal(6))
    assert await heard(site, removed=False, registered=False, entry=site_api.Entry()) == before
    operator.rejoin(site.home.path)
    await until(lambda: len(site.script.sent("register")) > before)


async def test_a_site_that_was_removed_while_it_was_frozen_comes_back(site):
    site.start("import fedeffect.site.node as node; node.BREAK_S = 1")
    before = await heard(site)
    polls = len(site.script.sent("poll"))
    await until(lambda: len(site.script.sent("poll")) > polls)
    site.process.send_signal(signal.SIGSTOP)
    await asyncio.sleep(2)  # the answer to that poll now waits for it
    vars(site.script).update(removal(6))
    site.process.send_signal(signal.SIGCONT)
    await until(lambda: len(site.script.sent("register")) > before)


async def test_a_removal_holds_when_it_follows_a_standbys_registration(site):
    site.script.entry = site_api.Entry(number=5, digest="own", rows=600)
    site.start()
    await heard(site)
    standby = site_api.Entry(number=7, digest="standby", rows=600)
    site.script.next_entry, site.script.entry = standby, site_api.Entry(number=8, digest="own", rows=600)
    await until(lambda: len(site.script.sent("register")) > 1)  # it replaces the standby's once
    before = await heard(site, entry=site_api.Entry(number=9, digest="standby", rows=600))
    assert await heard(site, **removal(10)) == before


async def test_a_removal_holds_for_a_site_that_started_without_its_table(site):
    site.start()
    await heard(site)
    site.kill()
    (site.home.path / "table.parquet").rename(away := site.home.path / "away")
    site.start()
    before = await heard(site)
    await heard(site, **removal(6))
    away.rename(site.home.path / "table.parquet")
    await until(lambda: b'"table"' not in site.script.sent("poll")[-1].body)
    assert await heard(site) == before


async def test_a_removal_holds_when_it_comes_during_the_first_poll_after_an_outage(site):
    site.start("import fedeffect.site.node as node; node.BREAK_S = 1")
    before = await heard(site)
    site.script.silent |= {0, 1}
    await asyncio.sleep(2)
    assert await heard(site, **removal(6), told={"just_removed": True}, silent=set()) == before


async def test_a_site_that_was_removed_during_an_outage_comes_back(site):
    site.start("import fedeffect.site.node as node; node.BREAK_S = 1")
    before = await heard(site)
    site.script.silent |= {0, 1}
    await asyncio.sleep(2)
    assert await heard(site, **removal(6), silent=set()) > before


async def test_a_removal_that_a_late_coordinator_writes_again_is_not_taken_for_a_new_one(site):
    site.start()
    before = await heard(site)
    assert await heard(site, **removal(6), told={"just_removed": True, "removed_long_ago": True}) > before
