"""Sites are judged by the seconds that they report, however late or seldom they are heard."""

import pytest

from fedeffect.coordinator.cluster.presence import Presence, Workload
from fedeffect.coordinator.scheduling.stragglers import StragglerDetector

PEERS = ("a", "b", "c", "d", "e")


def round_after_peers(presence, task, peers_s, now, step="score"):
    detector = StragglerDetector(task, dict.fromkeys([*PEERS, "x"], 1000), 0, 0, step=step)
    for peer in PEERS:
        detector.summarised(peer, peers_s, presence, now)
    return detector


def is_expected(detector, presence, workload, now):
    presence.merge({"x": (0.0, workload)}, now)
    return detector.expects_any(["x"], presence, now)


@pytest.mark.parametrize("heard_at", [6, 500])
@pytest.mark.parametrize(("computed_s", "expected"), [(5, True), (5.5, False)])
def test_one_heartbeat_tells_whenever_it_arrives(heard_at, computed_s, expected):
    presence = Presence(lambda: 1000, 0)
    detector = round_after_peers(presence, "s/1", 1.5, heard_at)
    assert is_expected(detector, presence, Workload({"s/1": computed_s}), heard_at + 1) == expected


@pytest.mark.parametrize(("own_s", "expected"), [(1.25, True), (2.75, False)])
def test_tasks_shorter_than_a_beat_tell_and_no_round_queues_behind_a_slow_site(own_s, expected):
    presence = Presence(lambda: 1000, 0)
    for now in range(1, 20):
        round_after_peers(presence, f"s/{now}", 0.25, now).summarised("x", own_s, presence, now)
    detector = round_after_peers(presence, "t/1", 0.25, 20)
    assert is_expected(detector, presence, Workload({"u/1": 0.0}, queued=20), 20) == expected


def test_rounding_makes_no_site_overdue():
    presence = Presence(lambda: 40, 0)
    for now in range(1, 100):
        round_after_peers(presence, f"s/{now}", 0.0, now).summarised("x", 0.5, presence, now)
    assert presence.overdue_s("x", 0) == 0


@pytest.mark.parametrize(("own_s", "expected"), [(16, True), (48, False)])
def test_profile_allows_for_a_sites_one_off_costs(own_s, expected):
    presence = Presence(lambda: 40, 0)
    detector = round_after_peers(presence, "s/1", 5, 20, "profile")
    assert is_expected(detector, presence, Workload({"s/1": own_s}), 20) == expected
