"""Whose clocks make the network's calendar."""

from types import SimpleNamespace

from fedeffect.coordinator.cluster.health import HealthMonitor, HealthReport
from fedeffect.coordinator.cluster.streams import Streams


async def test_a_removed_coordinators_clock_no_longer_counts():
    status = SimpleNamespace(name="c1", replicas=("c1", "c2"), fault=None, waiting_for=None, write_s=0.0)
    monitor = HealthMonitor(SimpleNamespace(status=lambda: status), lambda: 2e9, lambda: None, Streams())
    monitor.hear("c2", HealthReport(None, False, 0.0, 1e9))
    monitor.report()
    assert monitor.calendar() < 1.1e9
    status.replicas = ("c1",)
    assert (monitor.report().trouble, monitor.calendar()) == (None, 2e9)
