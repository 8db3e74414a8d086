"""Each coordinator's health: its faults, its disk's speed, and its wall clock."""

import math
from collections.abc import Callable, Collection, Iterator
from itertools import islice
from statistics import median_high, median_low

import msgspec

from fedeffect.coordinator.cluster.streams import Streams
from fedeffect.coordinator.waiting import now
from fedeffect.identity.pki import BACKDATE
from fedeffect.ledger import Ledger

SLOW_WRITE_S, SLOW_FOR_S, SLOWER_DISK = 0.1, 1.5, 5
"""A disk is slow once its writes have taken this long for this long, and so many times as long as the median
coordinator's. A busy loop also stretches a write, but only in bursts, and at every coordinator that has work.
These are judgements: journal/coordinator-scale.md."""
NARROW_S, NARROWER = 2.0, 4
"""The least delay on a link for which its coordinator is tried last, and the multiple of the median link's
for which it also drives last. Both are judgements."""
FRESH_S = 2.0  # an older report means no answer; by judgement, several of gossip's beats
STUCK_S, MOST_STUCK, CAUSE_LENGTH = 5.0, 50, 300
"""A study is stuck once every try at it has failed for so long. A report names so many. Judgements."""


class HealthReport(msgspec.Struct, frozen=True, array_like=True):
    """What a coordinator says of itself."""

    trouble: str | None
    is_faulty: bool
    write_s: float
    calendar: float
    stuck: dict[str, str] = {}
    """The studies that it keeps failing to move on, each with the cause."""
    warning: str | None = None
    link_s: float = 0.0
    """The worst delay of late on its link to the sites."""


class HealthMonitor:
    def __init__(
        self,
        ledger: Ledger,
        calendar: Callable[[], float],
        workers_fault: Callable[[], str | None],
        streams: Streams,
    ) -> None:
        self._workers_fault = workers_fault
        self._streams = streams
        self._failing: dict[str, tuple[float, float, str]] = {}
        """For each study, the times of the first and last of its failures in a row, and the last cause."""
        self._ledger, self._calendar, self._name = ledger, calendar, ledger.status().name
        self._reports: dict[str, tuple[float, HealthReport]] = {}
        self._failures: dict[str, str] = {}
        self._slow_since: dict[str, float] = {}
        self.warning: str | None = None
        """What needs an operator, though this coordinator still works. It follows the coordinator's name."""

    def report(self) -> HealthReport:
        status, own = self._ledger.status(), self._calendar()
        self._reports = {name: each for name, each in self._reports.items() if name in status.replicas}
        fault, stuck = status.fault or self._workers_fault(), self._stuck()
        trouble = status.waiting_for or fault
        if trouble is None and stuck:
            trouble = "it cannot move study {} on: {}".format(*min(stuck.items()))
        if trouble is None and abs(skew_s := own - self.calendar()) > BACKDATE.total_seconds():
            way = "ahead of" if skew_s > 0 else "behind"
            trouble = f"its clock is {abs(skew_s) / 86_400:,.0f} days {way} the others'"
        report = HealthReport(
            trouble, fault is not None, status.write_s, own, stuck, self.warning, self._streams.worst_s(now())
        )
        self.hear(self._name, report)
        return report

    def failed(self, study: str, cause: str) -> None:
        first_at = self._failing.get(study, (now(),))[0]
        self._failing[study] = first_at, now(), cause[:CAUSE_LENGTH]

    def got_through(self, study: str) -> None:
        self._failing.pop(study, None)

    def keep_only(self, studies: Collection[str]) -> None:
        """The others no longer wait for a coordinator."""
        self._failing = {study: each for study, each in self._failing.items() if study in studies}

    def failing_at(self, study: str) -> set[str]:
        """The coordinators whose work on the study is not worth waiting for."""
        return {name for name, (_, r) in self._reports.items() if r.is_faulty or study in r.stuck}

    def why_stuck(self, study: str) -> str | None:
        """The cause, if some coordinator keeps failing to move the study on."""
        causes = {name: r.stuck.get(study) for name, (at, r) in self._reports.items() if now() - at < FRESH_S}
        causes[self._name] = self._stuck().get(study)
        return "; ".join(f"{name}: {cause}" for name, cause in sorted(causes.items()) if cause) or None

    def _stuck(self) -> dict[str, str]:
        failing = self._failing.items()
        stuck = ((study, cause) for study, (first, last, cause) in failing if last - first >= STUCK_S)
        return dict(islice(stuck, MOST_STUCK))

    def hear(self, name: str, report: HealthReport) -> None:
        self._reports[name] = now(), report
        self._failures.pop(name, None)
        if report.write_s > SLOW_WRITE_S:
            self._slow_since.setdefault(name, now())
        else:
            self._slow_since.pop(name, None)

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

    def warnings(self) -> Iterator[str]:
        mesh = self._ledger.mesh
        heard = [name for name in mesh.voters if mesh.is_prompt(name, FRESH_S)]
        missing = [name for name in mesh.voters if name not in heard]
        if missing and len(heard) == mesh.majority:
            yield (
                f"Do not restart {' or '.join(heard)} unless you must. If one crashes, the network stops "
                f"until you have started or replaced {' and '.join(missing)}."
            )
        for name, progress in sorted(self._ledger.status().catching_up.items()):
            yield f"Coordinator {name} is catching up: {progress}."
        for name, (_, report) in sorted(self._reports.items()):
            if report.warning:
                yield f"Coordinator {name} {report.warning}."

    def lagging(self, alive: Collection[str]) -> set[str]:
        """The coordinators with a fault or a slow disk, which should shed work."""
        reports = {name: report for name, (_, report) in self._reports.items() if name in alive}
        sound = {name: report for name, report in reports.items() if not report.is_faulty}
        if not sound:
            return set()
        lasting = (name for name in sound if now() - self._slow_since.get(name, math.inf) >= SLOW_FOR_S)
        limit_s = SLOWER_DISK * median_low(report.write_s for report in sound.values())
        return (reports.keys() - sound.keys()) | {name for name in lasting if sound[name].write_s > limit_s}

    def narrowest(self) -> str | None:
        """The one whose link has lately been slowest. Sites that have never used it cannot know."""
        link_s, name = max(((r.link_s, name) for name, (_, r) in self._reports.items()), default=(0.0, ""))
        return name if link_s > NARROW_S else None

    def is_jammed(self, name: str) -> bool:
        """Whether its link is much slower than is usual, so that answers should not be sent through it."""
        if name != self.narrowest():
            return False
        links_s = [report.link_s for _, report in self._reports.values()]
        return max(links_s) > NARROWER * median_high(links_s)

    def _reason(self, name: str) -> str | None:
        if name in self._failures:
            return f"it cannot be reached: {self._failures[name]}"
        if name not in self._reports or now() - self._reports[name][0] > FRESH_S:
            return "it does not answer"
        return self._reports[name][1].trouble
