"""When the probe had to wait. These are measurements, and no part of the verdict."""

from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise

from benchmarks.promises.record import Call, Record

SLOW_S = 1.0
KINDS = {"reads": ("show",), "writes": ("submit", "cancel")}


@dataclass(frozen=True)
class Gap:
    """Overlapping slow calls. Some client waited `longest_s`; for `silent_s`, none was answered."""

    kind: str
    unix: float
    span_s: float
    longest_s: float
    silent_s: float
    stalled_s: float

    def __str__(self) -> str:
        own = f"; the recorder itself stalled {self.stalled_s:.2f} s" if self.stalled_s else ""
        return (
            f"{self.unix:.2f} {self.kind:6} slow for {self.span_s:5.2f} s: longest call "
            f"{self.longest_s:5.2f} s, no call answered for {self.silent_s:5.2f} s{own}"
        )


def probes(record: Record, kind: str) -> list[Call]:
    calls = (call for call in record.calls if call.actor == "probe" and call.verb in KINDS[kind])
    return sorted(calls, key=lambda call: call.start)


def gaps(record: Record) -> list[Gap]:
    return sorted((gap for kind in KINDS for gap in _gaps(record, kind)), key=lambda gap: gap.unix)


def _gaps(record: Record, kind: str) -> Iterator[Gap]:
    calls = probes(record, kind)
    answered = sorted(call.end for call in calls if call.status == 200)
    runs: list[list[Call]] = []
    for call in calls:
        if call.end - call.start > SLOW_S:
            if not runs or call.start > max(each.end for each in runs[-1]):
                runs.append([])
            runs[-1].append(call)
    for run in runs:
        start, end = run[0].start, max(call.end for call in run)
        marks = [start, *(time for time in answered if start < time < end), end]
        yield Gap(
            kind,
            unix=record.began.unix + start,
            span_s=end - start,
            longest_s=max(call.end - call.start for call in run),
            silent_s=max(later - earlier for earlier, later in pairwise(marks)),
            stalled_s=sum(max(0, min(end, stall.end) - max(start, stall.start)) for stall in record.stalls),
        )
