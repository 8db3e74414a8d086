"""Checks that faults cost clients no more than is promised. Each yields a sentence for each violation."""

import bisect
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from benchmarks.promises.estimates import CONTRIBUTED, Counts, Version, versions
from benchmarks.promises.record import NO_ANSWER, Record

STEADY_S = 2.0
"""A coordinator that answers its own reader at least this often is serving."""
CUTS_OFF = ("cut", "cut-from-peers", "cut-one-way", "one-way-in", "one-way-out", "no-majority", "unplug")
INJECTION_S = 1.5
"""How long a logged fault may take to begin, or to be lifted."""
BLAMES_A_FAULT = (
    "unexpected fault",
    "more memory",
    "cannot read its table",
    "refused the site's summary",
    "no longer has",
)


def clients_fail_over(record: Record) -> Iterator[str]:
    """The fail-over client may not give up while one coordinator serves throughout its call."""
    answered = defaultdict(list)
    for call in sorted(record.calls, key=lambda call: call.end):
        if call.via and call.status == 200:
            answered[call.via].append(call.end)
    for call in record.calls:
        if call.via is None and call.status == NO_ANSWER and call.answer.error == "Unreachable":
            for via, ends in answered.items():
                during = ends[bisect.bisect(ends, call.start) : bisect.bisect(ends, call.end)]
                if during and all(b - a < STEADY_S for a, b in pairwise([call.start, *during, call.end])):
                    yield f"{record.when(call)} gave up, though {via} answered reads all the while"
                    break


def the_cut_off_do_not_answer(record: Record) -> Iterator[str]:
    """A coordinator without a majority may not answer from what it holds, even if that is still right."""
    for episode in record.episodes:
        if episode.kind in CUTS_OFF:
            start, end = episode.start - record.began.unix, episode.ended - record.began.unix
            for call in record.calls:
                within = start + INJECTION_S < call.start and call.end < end - INJECTION_S
                if within and call.via in episode.victims and call.status == 200:
                    yield f"{record.when(call)} was answered during the {episode.kind} at {episode.start:.3f}"


def faults_drop_no_site(record: Record) -> Iterator[str]:
    """A struck site is absent, and so can come back. If it declined, a strict study would go on without it.

    Tables and policies are fixed, and the same rows may be asked for any number of times. So a site
    that has contributed to a question may not refuse it in a study that is sent later. The
    combiner may still set it aside, which depends on who else answered.
    """
    sent: dict[str | None, float] = {}
    for call in sorted(record.calls, key=lambda call: call.start):
        sent.setdefault(call.title, call.start)
    given: dict[tuple[int, bool, str], Version] = {}
    for version in sorted(versions(record).values(), key=lambda version: version.call.end):
        question = version.posed.question, version.posed.probe
        for name in version.sites(*CONTRIBUTED):
            given.setdefault((*question, name), version)
        for name, site in version.sites("declined", "not_estimable").items():
            before = given.get((*question, name))
            if any(words in (site.reason or "") for words in BLAMES_A_FAULT):
                yield f"{version} lacks {name} for good: {site.reason}"
            elif name in version.set_aside(record):
                continue
            elif before and before.call.end < sent.get(version.posed.title, 0):
                yield f"{version} lacks {name}, which answered the same question in {before}: {site.reason}"


def waits_only_for_its_sites(record: Record, truth: list[Counts]) -> Iterator[str]:
    for study, sightings in record.sightings().items():
        for call, seen in sightings:
            sites = truth[0].cohort.keys() if seen.state == "pending" else set()
            if strangers := set(seen.waiting_for) - sites:
                yield f"{study}: {record.when(call)} saw it {seen.state}, waiting for {sorted(strangers)}"
            if strangers := set(seen.missed_planning) - truth[0].cohort.keys():
                yield f"{study}: {record.when(call)} says that {sorted(strangers)} missed planning"


def missed_planning_is_told(record: Record) -> Iterator[str]:
    """A site that contributed, and whose log has no answer to the first round, must be named."""
    for version in versions(record).values():
        for name in version.sites(*CONTRIBUTED).keys() - version.seen.missed_planning:
            if "profile" not in version.steps_sent(record, name):
                yield f"{version} does not say that {name} missed planning, though it sent no profile"
