"""A coordinator's link is blamed only for the delay that is its own."""

from types import SimpleNamespace

import pytest

from fedeffect.coordinator import waiting
from fedeffect.coordinator.cluster.health import HealthMonitor, HealthReport
from fedeffect.coordinator.cluster.link_gauge import LinkGauge
from fedeffect.coordinator.cluster.presence import Presence, Workload
from fedeffect.wire.site_api import Poll


@pytest.mark.parametrize("is_heard_elsewhere", [False, True])
@pytest.mark.parametrize(("kept_s", "link_s"), [(0, 3), (2.75, 0.25)])
def test_sites_that_are_slow_to_poll_again_do_not_make_a_link_look_narrow(
    monkeypatch, kept_s, link_s, is_heard_elsewhere
):
    monkeypatch.setattr(waiting, "now", lambda: 1.0)
    own, other = Presence(lambda: 5, 0), Presence(lambda: 5, 0)
    for at, heard_by, its_s in ((1, own, 0), (4, other if is_heard_elsewhere else own, kept_s)):
        for site in "abcde":
            with heard_by.polled(site, Poll(), at, its_s):
                pass
    own.merge(other.sightings(0, 4), 4)
    assert own.link.worst_s(4) == pytest.approx(link_s, abs=0.02)
    assert own.account(4).lag_s == pytest.approx(6, abs=0.05)


def test_sites_that_left_while_the_link_was_sound_do_not_hide_that_it_has_narrowed(monkeypatch):
    presence = Presence(lambda: 10, 0)
    for at, sites in ((1, "abcdevwxyz"), (4, "abcde"), (7, "abcde")):
        monkeypatch.setattr(waiting, "now", lambda at=at: at)
        for site in sites:
            with presence.polled(site, Poll(), at):
                pass
        presence.merge(dict.fromkeys("vwxyz", (0, Workload())), at + 0.1)
    assert presence.link.worst_s(7) == 3


@pytest.mark.parametrize(("sites", "gone"), [(5, 1), (7, 3)])
def test_sites_behind_a_stalled_link_stay_excused_while_the_first_of_them_move(monkeypatch, sites, gone):
    presence = Presence(lambda: 1000, 0)

    def doing(at):
        presence.take_account("own", presence.account(at), at)
        return presence.doing(str(sites - 1), "study/0", at)

    for at in (0.9, 1):
        monkeypatch.setattr(waiting, "now", lambda at=at: at)
        for site in range(sites):
            with presence.polled(str(site), Poll(), at):
                pass
    assert doing(8) == "computing"
    presence.merge({str(site): (0, Workload()) for site in range(gone)}, 8.5)
    assert (doing(9), doing(30)) == ("computing", "offline")


def test_a_site_that_is_answered_late_in_a_stall_has_as_long_to_move_as_the_first(monkeypatch):
    presence = Presence(lambda: 1000, 0)

    def poll(site, at, answered_at):
        monkeypatch.setattr(waiting, "now", lambda: answered_at)
        with presence.polled(site, Poll(), at):
            pass

    for site in "abcd":
        poll(site, 0.9, 1)
    poll("last", 1, 1 + presence.hold_s)
    moves_at, seen = 1 + presence.hold_s + 3 * presence.beat_s + 1, {}
    for at in range(5, 40):
        if at > 1 + 3 * presence.beat_s:
            presence.merge(dict.fromkeys("abcd", (0, Workload(kept_s=60))), at)
        presence.take_account("own", presence.account(at), at)
        seen[at] = presence.doing("last", "study/0", at)
    assert {doing for at, doing in seen.items() if at < moves_at} == {"computing"}
    assert seen[39] == "offline"


@pytest.mark.parametrize(("alive", "lagging"), [("ab", set()), ("ac", {"c"}), ("c", set())])
async def test_a_narrow_link_is_still_known_while_a_coordinator_is_silent(alive, lagging):
    ledger = SimpleNamespace(status=lambda: SimpleNamespace(name="a"))
    monitor = HealthMonitor(ledger, lambda: 2e9, lambda: None, LinkGauge())
    for name, link_s in zip("abc", (0.1, 0.2, 9.0), strict=True):
        monitor.hear(name, HealthReport(None, False, 0.0, 2e9, link_s=link_s))
    assert monitor.lagging("abc") == {"c"}
    assert (monitor.lagging(alive), monitor.narrow) == (lagging, {"c"})


@pytest.mark.parametrize("left_earlier", ["", "uvwxyz"])
def test_a_narrow_link_is_read_though_its_sites_all_leave_at_once(left_earlier):
    gauge = LinkGauge(elsewhere := {*left_earlier})
    for site in left_earlier:
        gauge.note(site, 0.1, 1)
    for site in "abcde":
        gauge.note(site, 0.1, 2)
    for site in "abcde":
        elsewhere.add(site)
        gauge.note(site, 10, 12)
    assert (gauge.worst_s(13), gauge.delay_s(13)) == (10, 20)


def test_a_link_that_keeps_its_sites_past_their_excuse_is_timed_and_an_answer_is_a_heartbeat(monkeypatch):
    monkeypatch.setattr(waiting, "now", lambda: 1.0)
    presence = Presence(lambda: 1000, 0)
    for site in "abcde":
        with presence.polled(site, Poll(), 1):
            pass
    presence.hear("a", Poll(), 7, None)
    for at in range(7, 20):
        presence.take_account("own", presence.account(at), at)
        assert presence.doing("a", "study/0", at) == "computing"
    assert presence.doing("b", "study/0", 19) == "offline"
    presence.merge(dict.fromkeys("abcde", (0, Workload())), 20)
    assert presence.link.worst_s(21) == pytest.approx(19, abs=0.02)
