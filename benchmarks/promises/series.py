"""Checks that a series' table agrees with its studies. Each yields a sentence for each violation."""

from collections import defaultdict
from collections.abc import Iterator

from benchmarks.promises.estimates import versions
from benchmarks.promises.record import Call, Member, Record, Seen

Sighting = tuple[Call, tuple[int, int]]


def series_are_never_stale(record: Record) -> Iterator[str]:
    """A table is as fresh as any earlier answer about its studies, and any later one is as fresh as it."""
    alone, tables = record.sightings(), defaultdict(list)
    for call in record.calls:
        for member in call.answer.members:
            tables[member.study].append((call, _progress(member)))
    for study, rows in tables.items():
        others = [(call, _progress(seen)) for call, seen in alone.get(study, ())]
        for some, earlier in ((rows, rows + others), (others, rows)):
            for call, witness in _behind(some, earlier):
                yield f"{study}: {record.when(call)} saw less than {record.when(witness)} had"


def series_list_their_studies(record: Record) -> Iterator[str]:
    """One list for good, all queued once a submission succeeds, and each row with its version's digest."""
    found, lists = versions(record), defaultdict(set)
    known: dict[str | None, float] = {}
    for call in sorted(record.calls, key=lambda call: call.end):
        if members := call.answer.members:
            known.setdefault(call.study, call.end)
            lists[call.study].add(tuple((member.name, member.study) for member in members))
        if call.verb == "series" and call.status == 404 and known.get(call.study, call.end) < call.start:
            yield f"{call.study} was lost: {record.when(call)} got {call.answer.error}"
        for member in members:
            if call.verb == "submit-series" and member.state == "unsubmitted":
                yield f"{call.study}: {record.when(call)} succeeded without queueing {member.name}"
            version = found.get((member.study, member.version))
            if (member.figures and member.figures.digest) != (version and version.seen.digest):
                yield f"{call.study}: {record.when(call)} has {member.figures} for {version}"
    yield from (
        f"{series} has been each of {sorted(each)}" for series, each in lists.items() if len(each) > 1
    )


def _progress(status: Member | Seen) -> tuple[int, int]:
    stage = {"unsubmitted": 0, "pending": 1}.get(status.state, 2)
    return stage, status.version if isinstance(status, Member) else status.versions


def _behind(sightings: list[Sighting], earlier: list[Sighting]) -> Iterator[tuple[Call, Call]]:
    first: dict[tuple[int, int], Call] = {}
    for call, progress in sorted(earlier, key=lambda each: each[0].end):
        first.setdefault(progress, call)
    for call, progress in sightings:
        yield from ((call, each) for more, each in first.items() if more > progress and each.end < call.start)
