"""When the probe had to wait. These are measurements, and no part of the verdict."""

import statistics
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass
from itertools import pairwise

from benchmarks.promises.record import Call, Record

SLOW_S, TARGET_S = 1.0, 2.0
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


def by_fault(record: Record) -> Iterator[str]:
    """A table of the probe's longest call in each fault and each return, if the faults were logged."""
    if not record.episodes:
        return
    zero, calls = record.began.unix, [call for call in record.calls if call.actor == "probe"]
    waits = defaultdict(list)
    for each in record.episodes:
        start, ended, whole = each.start - zero, each.ended - zero, each.whole - zero
        during = [call for call in calls if call.end > start and start - SLOW_S < call.start < ended]
        after = [call for call in calls if ended <= call.start < whole + SLOW_S]
        if not during:
            continue
        longest = [max((call.end - call.start for call in some), default=0) for some in (during, after)]
        waits[each.kind, len(each.victims)].append((*longest, whole - ended))
    yield f"{'fault':16} victims times | during: median worst over 2 s | on return: the same | whole after"
    for (kind, victims), rows in sorted(waits.items()):
        cells = [
            f"{statistics.median(column):6.2f} {max(column):6.2f} {sum(s > TARGET_S for s in column):3}"
            for column in zip(*rows, strict=True)
        ]
        yield f"{kind:16} {victims:7} {len(rows):5} | {cells[0]:>29} | {cells[1]:>19} | {cells[2][:-4]}"
