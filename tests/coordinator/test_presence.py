"""A site that runs on two machines is as able as the fitter of them, at every coordinator."""

import msgspec
import pytest

from fedeffect.coordinator.cluster.presence import MOST_MACHINES, Presence, Sightings
from fedeffect.wire import api, site_api


def poll(presence, machine, now, state="computing", protocol=api.PROTOCOL, trouble=None):
    activity = (site_api.Activity(study="s", round=1, state=state),)
    sent = site_api.Poll(activity=activity, protocol=protocol, trouble=trouble, node=machine)
    with presence.polled("a", sent, now):
        return presence.covered("a", sent, now)


def tell(source, target, now):
    news = msgspec.msgpack.encode(source.sightings(0, now))
    target.merge(msgspec.msgpack.decode(news, type=Sightings), now)
    return target


def started():
    return Presence(lambda: 3, 0)


@pytest.mark.parametrize(
    ("standby", "alone"),
    [
        ({"state": "stuck", "trouble": "table"}, "stuck"),
        ({"state": "queued", "trouble": "policy"}, "stuck"),
        ({"state": "held"}, "held"),
    ],
)
async def test_an_unable_standby_hides_no_sound_machine_until_that_is_offline(standby, alone):
    poll(here := started(), "main", 10)
    poll(here, "standby", 10.1, **standby)
    for presence in (here, tell(here, started(), 10.2)):
        assert presence.doing("a", "s/1", 10.2) == "computing" and not presence.workload("a").trouble
        poll(presence, "standby", 14.1, **standby)
        assert presence.doing("a", "s/1", 14.1) == alone


async def test_an_outdated_standby_does_not_make_its_site_outdated():
    poll(presence := started(), "main", 10)
    poll(presence, "", 10.1, protocol=api.PROTOCOL - 1)
    assert not presence.outdated(["a"], api.PROTOCOL)


async def test_a_machine_refuses_a_lost_table_only_when_no_other_may_have_it():
    here, there = started(), started()
    assert poll(here, "standby", 1, "lacking") == ("s",)  # too soon to have heard of another
    assert poll(here, "standby", 9, "lacking") == ()
    poll(there, "main", 10, "stuck", trouble="disk_full")
    assert poll(tell(there, here, 10), "standby", 10.5, "lacking") == ("s",)
    assert here.doing("a", "s/1", 10.5) == "stuck"
    poll(there, "main", 11, "lacking")
    assert poll(tell(there, here, 11), "standby", 11.5, "lacking") == ()
    poll(here, "main", 12)
    here.was_deaf(12, 30)
    assert poll(here, "standby", 31, "lacking") == ("s",)
    assert poll(here, "standby", 35, "lacking") == ()


async def test_a_coordinator_that_keeps_losing_touch_lets_a_sites_only_machine_refuse():
    presence = started()
    for now in range(10, 40, 3):
        presence.was_deaf(now - 1.5, now)
        assert poll(presence, "only", now + 0.1, "lacking") == ()


@pytest.mark.parametrize(
    ("main", "standby", "is_relieved"),
    [
        ({}, {}, False),
        ({"state": "held"}, {}, False),
        ({"state": "stuck", "trouble": "table"}, {}, True),
        ({"state": "stuck", "trouble": "table"}, {"trouble": "policy"}, False),
        ({"state": "computing", "trouble": "table"}, {}, False),
        ({"state": "queued", "trouble": "policy"}, {}, False),
        ({"state": "queued", "protocol": api.PROTOCOL - 1}, {}, True),
        ({"state": "lacking"}, {}, True),
        ({"state": "lacking"}, {"state": "lacking"}, False),
        (None, {"trouble": "policy"}, True),
    ],
)
async def test_a_standby_takes_over_only_from_a_machine_that_cannot_work(main, standby, is_relieved):
    poll(presence := started(), "main", 1 if main is None else 10, **main or {})
    poll(presence, "standby", 10.1, **{"state": "queued"} | standby)
    assert presence.should_relieve("a", "main", "standby", 0.5, 10.2) == is_relieved
    assert not presence.should_relieve("a", "main", "standby", 9, 10.2)  # its turn has only just begun


async def test_a_machine_that_has_just_taken_the_lease_has_time_to_register():
    poll(presence := started(), "main", 1)
    assert not presence.should_relieve("a", "main", "standby", 2, 30)
    assert presence.should_relieve("a", "main", "standby", 2, 40)


async def test_a_coordinator_that_waited_long_for_a_majority_is_unsure_when_it_first_serves():
    (presence := started()).was_deaf(-float("inf"), 20)
    assert poll(presence, "standby", 20.5, "lacking") == ("s",)
    assert poll(presence, "standby", 29, "lacking") == ()


async def test_a_poll_that_a_jammed_link_delivers_after_a_later_one_is_no_news():
    here, there = started(), started()
    there.hear("a", site_api.Poll(node="main"), 10, 8)
    tell(there, here, 10).hear("a", site_api.Poll(node="main", trouble="disk"), 11, 7)
    assert not here.workload("a").trouble and here.silent_s("a", 11) == pytest.approx(1, abs=0.02)


async def test_news_of_many_machines_does_not_echo():
    here, there = started(), started()
    for number in range(3 * MOST_MACHINES):
        poll((here, there)[number % 2], str(number), 10 + number)
    tell(tell(here, there, 30), here, 30)
    positions = here.position, there.position
    tell(tell(here, there, 31), here, 31)
    assert (here.position, there.position) == positions
