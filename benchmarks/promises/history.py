"""Checks on the order of answers. Each yields a sentence for each violation.

A study's status only moves forward, so linearizability needs no search: a call must see at least as
much as every call that ended before it began, and nothing that nobody had asked for.
"""

import bisect
import itertools
import math
import re
from collections import defaultdict
from collections.abc import Iterator
from typing import Any

from benchmarks.promises.budgets import is_short_by_sitting_out
from benchmarks.promises.calls import progress
from benchmarks.promises.estimates import COUNT_NOISE, SIGMAS, Counts
from benchmarks.promises.record import NO_ANSWER, Call, Record, Seen

ALLOWED = {"submit": {409, 429}, "cancel": {409}}
SHORTEST_QUEUE = 400
SURE_ARM, REFUSAL_NOISE = 21, 10
"""From docs/privacy.md: the arm that no noisy threshold refuses, and the most rows added to a refusal."""
_SHORTFALL = re.compile(
    r"The coverage rule cannot be met: the sites that can contribute hold (?P<hold>[\d.]+)% of patients, "
    r"and it needs (?P<needs>[\d.]+)%\.(?P<causes>( [\w-]+(, [\w-]+)*: .+))"
)
_CAUSE = re.compile(r" ([\w-]+(?:, [\w-]+)*): (.+?)(?= [\w-]+(?:, [\w-]+)*: |$)")
_SMALL_ARM = re.compile(
    r"The site has only one arm, or too few patients with a recorded outcome in an arm\. "
    r"It needs \d+, and at random a few more\."
)


def never_stale(record: Record) -> Iterator[str]:
    for study, sightings in record.sightings().items():
        by_end = sorted(sightings, key=lambda each: each[0].end)
        ends = [call.end for call, _ in by_end]
        furthest = [*itertools.accumulate(by_end, _further)]
        for call, seen in sightings:
            if earlier := bisect.bisect_left(ends, call.start):
                witness, known = furthest[earlier - 1]
                if progress(seen) < progress(known):
                    yield (
                        f"{study}: {record.when(call)} saw {_tell(seen)}, "
                        f"after {record.when(witness)} saw {_tell(known)}"
                    )


def rounds_never_go_back(record: Record) -> Iterator[str]:
    """Only a new plan, for a misfit that a coordinator logged, puts a pending study back in the queue."""
    for study, sightings in record.sightings().items():
        places = [
            (call, (seen.progress.plan, seen.progress.round)) for call, seen in sightings if seen.progress
        ]
        places.sort(key=lambda each: each[0].end)
        ends = [call.end for call, _ in places]
        furthest = [*itertools.accumulate((place for _, place in places), max)]
        for call, place in places:
            if (earlier := bisect.bisect_left(ends, call.start)) and place < (known := furthest[earlier - 1]):
                yield f"{study}: {record.when(call)} saw the plan and round {place}, after {known}"
        if places and furthest[-1][0] > 1 and record.discarded and study not in record.discarded.studies:
            yield f"{study} was planned again, though its plan had no misfit"


def never_lost(record: Record) -> Iterator[str]:
    """Clients ask only for studies and versions that they have been told of, so any 404 is a loss."""
    for call in record.calls:
        if call.status == 404 and call.verb != "series":
            yield f"{call.study} version {call.version}: {record.when(call)} got {call.answer.error}"
    swept = record.phases.get("sweeping", 0.0)
    for study, sightings in record.sightings().items():
        listed = {call.via for call, _ in sightings if call.verb == "list"}
        if sightings[0][0].end < swept and (missing := set(record.began.coordinators) - listed):
            yield f"{study} is not in the last listing of {sorted(missing)}"


def one_study_a_key(record: Record) -> Iterator[str]:
    studies = defaultdict(set)
    for study, sightings in record.sightings().items():
        titles = {seen.title for _, seen in sightings}
        if len(titles) > 1:
            yield f"{study} has been each of {sorted(titles)}"
        for title in titles & record.posed.keys():
            studies[record.posed[title].key].add((study, title))
    yield from (f"key {key} names {sorted(named)}" for key, named in studies.items() if len(named) > 1)
    for call in record.calls:
        if call.verb != "submit" or call.title is None:
            continue
        stored = {title for _, title in studies.get(record.posed[call.title].key, ())}
        if call.status == 200 and call.answer.seen[0].title != call.title:
            yield f"{record.when(call)} sent {call.title} and was given {call.answer.seen[0].title}"
        if call.status == 409 and not stored - {call.title}:
            yield f"{record.when(call)} got 409 for {call.title}, though its key names no other study"


def one_ending(record: Record) -> Iterator[str]:
    """Cancelled stays cancelled, closed stays closed, and only an owner's call cancels."""
    cancels = defaultdict(list)
    for call in record.calls:
        if call.verb == "cancel":
            cancels[call.study].append(call)
    for study, sightings in record.sightings().items():
        endings = {seen.state for _, seen in sightings} - {"pending"}
        if len(endings) > 1:
            yield f"{study} has been each of {sorted(endings)}"
        if "cancelled" in endings and any(call.status == 409 for call in cancels[study]):
            yield f"{study} is cancelled, though a cancel was refused"
        versions = max(seen.versions for _, seen in sightings)
        for call, seen in sightings:
            if seen.closed and seen.versions < versions:
                yield f"{study} has {versions} versions, but {record.when(call)} saw {_tell(seen)}"
            if seen.state == "cancelled" and not any(each.start < call.end for each in cancels[study]):
                yield f"{study}: {record.when(call)} saw it cancelled before anybody asked"
            if (call.verb == "cancel" and seen.state not in ("cancelled", "failed")) or (
                call.verb == "close" and not seen.closed
            ):
                yield f"{study}: {record.when(call)} succeeded, and left it {_tell(seen)}"


def _is_hidden_by_noise(seen: Seen, rule: dict[str, Any] | None, truth: Counts) -> bool:
    """Whether it failed only since sites refused for a truly small arm, and count at their upper bounds.

    The share that it states, rounded down, must break the rule and be one that the noise can give.
    """
    if seen.state != "failed" or not (found := _SHORTFALL.fullmatch(seen.reason or "")):
        return False
    refused = set[str]()
    for names, reason in _CAUSE.findall(found["causes"]):
        for name in names.split(", "):
            if _SMALL_ARM.fullmatch(reason) and truth.smaller_arm.get(name, SURE_ARM) < SURE_ARM:
                refused.add(name)
            elif truth.cohort.get(name) != 0:
                return False
    total, needed = sum(truth.cohort.values()), (rule or {}).get("min_patient_share", 0.8)
    covered = total - sum(truth.cohort[name] for name in refused)
    most, stated = total + REFUSAL_NOISE * len(refused), float(found["hold"]) / 100
    if covered >= needed * most or not math.isclose(float(found["needs"]), 100 * needed):
        return False
    counted = sum(rows > 0 for name, rows in truth.cohort.items() if name not in refused)
    slack = min(SIGMAS * COUNT_NOISE * math.sqrt(counted), covered)  # summaries' counts have noise too
    least, greatest = (covered - slack) / (most - slack), (covered + slack) / (total + slack)
    return stated < needed and least - 0.001 < stated <= greatest


def every_study_ends(record: Record, truth: list[Counts]) -> Iterator[str]:
    """After the faults, every rule that the true counts surely meet is met, and late sites answer."""
    for study, sightings in record.sightings().items():
        last = max((seen for _, seen in sightings), key=progress)
        posed = record.posed[last.title]
        if _is_hidden_by_noise(last, posed.coverage, truth[posed.question]):
            continue
        if is_short_by_sitting_out(record, last, truth[posed.question]):
            continue
        if last.state in ("pending", "failed") or (last.state == "published" and not last.closed):
            yield f"{study} ({last.title}) was left {_tell(last)}. {last.reason or ''}"


def exports_are_logged(record: Record) -> Iterator[str]:
    logs = {call.study: call for call in record.calls if call.verb == "exports" and call.status == 200}
    for call in record.calls:
        if call.verb == "export" and call.status == 200:
            log = logs.get(call.study)
            if log is None or (call.member, call.version) not in log.answer.exports:
                yield f"{call.study}: {record.when(call)} is not in the export log"


def no_export_is_invented(record: Record) -> Iterator[str]:
    asked = {(call.study, call.member, call.version) for call in record.calls if call.verb == "export"}
    ours = record.sightings()
    for call in record.calls:
        for member, version in call.answer.exports:
            if call.study in ours and (call.study, member, version) not in asked:
                yield f"{call.study}: the log says that {member} exported version {version}, unasked"


def listings_agree(record: Record) -> Iterator[str]:
    """In the sweep nothing changes, so every coordinator lists each study once, in one order."""
    swept = record.phases.get("sweeping", math.inf)
    listings = defaultdict(list)
    for call in record.calls:
        if call.verb == "list" and call.start >= swept:
            listings[call.via] += (seen.study for seen in call.answer.seen)
    for via, studies in listings.items():
        if len(set(studies)) < len(studies):
            yield f"{via} lists a study twice"
    if len({*map(tuple, listings.values())}) > 1:
        yield f"The listings of {[*listings]} differ"


def only_a_full_queue_refuses(record: Record) -> Iterator[str]:
    """A study may be pending from when it is first sent until some answer says otherwise."""
    over: dict[str, float] = defaultdict(lambda: math.inf)
    for call in record.calls:
        for seen in call.answer.seen:
            if seen.state != "pending":
                over[seen.title] = min(over[seen.title], call.end)
    submissions = [call for call in record.calls if call.verb == "submit"]
    for call in submissions:
        if call.status == 429:
            sent = (each for each in submissions if each.start < call.end and each.status not in (409, 429))
            pending = len({each.title for each in sent if over[each.title or ""] > call.start})
            if pending < SHORTEST_QUEUE:
                yield f"{record.when(call)} got 429, with at most {pending} studies pending"


def only_documented_errors(record: Record) -> Iterator[str]:
    for call in record.calls:
        if call.status not in {NO_ANSWER, 200, 404, 503, *ALLOWED.get(call.verb, ())}:
            yield f"{call.study or call.title}: {record.when(call)} got {call.status} {call.answer.error}"
        if _has_hung(call):
            yield f"{call.study or call.title}: {record.when(call)} neither answered nor gave up"


def _further(first: tuple[Call, Seen], second: tuple[Call, Seen]) -> tuple[Call, Seen]:
    return second if progress(second[1]) > progress(first[1]) else first


def _has_hung(call: Call) -> bool:
    return call.via is None and call.answer.error == "TimeoutError"


def _tell(seen: Seen) -> str:
    return f"{seen.state} with {seen.versions} versions{', closed' if seen.closed else ''}"
