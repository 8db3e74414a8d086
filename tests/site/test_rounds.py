"""What a site tells the network of its table, and that nothing it has kept changes an answer."""

import asyncio
from dataclasses import replace as changed

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from fedeffect.messages.cohort.conventions import Units
from fedeffect.messages.cohort.encoding import Typical
from fedeffect.messages.request import header_of, with_header
from fedeffect.planning.planner import first_step
from fedeffect.site import operator
from fedeffect.wire import site_api
from tests.site.harness import Hospital, patients, question, until

OTHER_UNITS = (Units("lab", Typical(1.0, 0.15, 0.01)),)


@pytest.fixture
async def site(tmp_path):
    async with Hospital(tmp_path) as hospital:
        hospital.replace_table(patients(3003))
        hospital.start()
        yield hospital


def profile(conventions=(), **parts):
    step = first_step(question(**parts))
    header = replace(header_of(step.request), conventions=conventions)
    return changed(step, request=with_header(step.request, header))


def registrations(site):
    return [
        msgspec.json.decode(call.body, type=site_api.Registration) for call in site.script.sent("register")
    ]


async def test_a_kept_answer_is_not_sent_to_a_study_that_the_site_must_refuse(site):
    assert (await site.script.ask("alone", profile(cohort="lab > 90"))).route == "summary"
    refusal = (await site.script.ask("all", profile(OTHER_UNITS, cohort="lab > 90"))).refusal
    assert "other units" in refusal.reason
    assert refusal.cohort_rows is None, "its own count of that cohort would be false"


async def test_a_refusal_bounds_the_cohort_if_its_columns_are_sound(site):
    rows = np.count_nonzero(patients(3003)["age"] >= 80)
    refusal = (await site.script.ask("s", profile(cohort="age >= 80", outcome="absent = 1"))).refusal
    assert refusal.status == "not_estimable" and rows <= refusal.cohort_rows < rows + 100


async def test_an_answer_names_the_registration_and_date_of_its_own_table(site):
    first = await site.script.ask("s", profile())
    site.replace_table(patients(2010, seed=1))
    await until(lambda: len(registrations(site)) > 1)
    again = await site.script.ask("s", profile(seed=1), 1, pin=first.parts["pin"])
    old, new = registrations(site)
    assert first.parts["table"] == again.parts["table"] == old.table != new.table
    assert again.parts["extract_date"] == old.extract_date
    assert new.rows <= 2010 <= new.most_rows


async def test_a_site_registers_again_with_a_network_that_has_gone_back_in_time(site):
    await until(lambda: site.script.sent("poll"))
    site.script.entry = site_api.Entry(number=1, digest="of an earlier table")
    await until(lambda: len(registrations(site)) == 2)


async def replaces(site, **held):
    """Whether the node registers in place of this entry."""
    before = len(registrations(site))
    site.script.next_entry = site_api.Entry(**held)
    await until(lambda: site.script.next_entry is None)
    polls = len(site.script.sent("poll"))
    await until(lambda: len(site.script.sent("poll")) > polls)
    return len(registrations(site)) > before


async def test_a_site_registers_again_when_a_restore_brings_back_an_entry_that_it_has_replaced(site):
    await until(lambda: site.script.sent("poll"))
    for number, digest in ((3, "tuesday"), (0, "monday"), (3, "tuesday")):
        assert await replaces(site, number=number, digest=digest)


async def test_a_site_that_has_withdrawn_keeps_saying_so(site):
    await until(lambda: site.script.sent("poll"))
    await asyncio.to_thread(operator.withdraw, site.home.path)
    site.script.decisions.clear()  # as a restore would
    await until(lambda: site.script.log.standing("withdrawal"))


async def test_a_site_that_loses_its_database_keeps_the_table_of_an_open_study(site):
    first = await site.script.ask("s", profile())
    site.replace_table(patients(2010, seed=1))
    await until(lambda: len(registrations(site)) > 1)
    site.kill()
    for file in site.home.database_file.parent.glob(f"{site.home.database_file.name}*"):
        file.unlink()
    site.start()
    site.replace_table(patients(2500, seed=2))
    await until(lambda: registrations(site)[-1].rows > 2400)
    site.replace_table(patients(2700, seed=3))
    await until(lambda: registrations(site)[-1].rows > 2600)  # so it has tidied up since it started
    assert (await site.script.ask("s", profile(seed=1), 1, pin=first.parts["pin"])).route == "summary"
