"""Each coordinator's health: its faults, its disk's speed, and its wall clock."""

from collections.abc import Callable, Collection
from statistics import median_low

import msgspec

from fedeffect.coordinator.waiting import now
from fedeffect.identity.pki import BACKDATE
from fedeffect.ledger import Ledger

SLOW_WRITE_S, SLOWER_DISK = 0.1, 5
"""A disk is slow if a write takes this long, and this many times as long as on another coordinator. Both are
judgements; journal/coordinator-scale.md measures the rule's gain."""
FRESH_S = 2.0  # an older report means no answer; by judgement, several of gossip's beats


class HealthReport(msgspec.Struct, frozen=True, array_like=True):
    """What a coordinator says of itself."""

    trouble: str | None
    is_faulty: bool
    write_s: float
    calendar: float


class HealthMonitor:
    def __init__(self, ledger: Ledger, calendar: Callable[[], float]) -> None:
        self._ledger, self._calendar, self._name = ledger, calendar, ledger.status().name
        self._reports: dict[str, tuple[float, HealthReport]] = {}
        self._failures: dict[str, str] = {}

    def report(self) -> HealthReport:
        status, own = self._ledger.status(), self._calendar()
        trouble = status.waiting_for or status.fault
        if trouble is None and abs(skew_s := own - self.calendar()) > BACKDATE.total_seconds():
            way = "ahead of" if skew_s > 0 else "behind"
            trouble = f"its clock is {abs(skew_s) / 86_400:,.0f} days {way} the others'"
        self.hear(self._name, report := HealthReport(trouble, status.fault is not None, status.write_s, own))
        return report

    def hear(self, name: str, report: HealthReport) -> None:
        self._reports[name] = now(), report
        self._failures.pop(name, None)

    def miss(self, name: str, cause: str) -> None:
        self._failures[name] = cause

    def calendar(self) -> float:
        """The median of the coordinators' wall clocks, so that one wrong clock expires nothing early."""
        theirs = (r.calendar + now() - at for name, (at, r) in self._reports.items() if name != self._name)
        return median_low([self._calendar(), *theirs])

    def sick(self) -> dict[str, str]:
        """Each coordinator that the network cannot count on, with the reason."""
        self.report()
        reasons = {name: self._reason(name) for name in self._ledger.status().replicas}
        return {name: reason for name, reason in reasons.items() if reason}

    def lagging(self, alive: Collection[str]) -> set[str]:
        """The coordinators with a faulty or slow disk, which should shed work. It is never all of them."""
        reports = {name: report for name, (_, report) in self._reports.items() if name in alive}
        if not (sound := {name: report.write_s for name, report in reports.items() if not report.is_faulty}):
            return set()
        limit_s = max(SLOW_WRITE_S, SLOWER_DISK * min(sound.values()))
        return {name for name in reports if name not in sound or sound[name] > limit_s}

    def _reason(self, name: str) -> str | None:
        if name in self._failures:
            return f"it cannot be reached: {self._failures[name]}"
        if name not in self._reports or now() - self._reports[name][0] > FRESH_S:
            return "it does not answer"
        return self._reports[name][1].trouble
