"""Checks that faults cost clients no more than is promised. Each yields a sentence for each violation."""

import bisect
from collections import defaultdict
from collections.abc import Iterator
from itertools import pairwise

from benchmarks.promises.estimates import CONTRIBUTED, Counts, Version, versions
from benchmarks.promises.record import NO_ANSWER, Record
from fedeffect.wire.decisions import SITS_OUT

STEADY_S = 2.0
"""A coordinator that answers its own reader at least this often is serving."""
CUTS_OFF = ("cut", "cut-from-peers", "cut-one-way", "one-way-in", "one-way-out", "no-majority", "unplug")
CUTS_OFF_CLIENTS = "proxy"
"""The readers of single coordinators do not use a member's web proxy, so they miss its outage."""
STOPS_WRITES, WRITES = "full-disk-all", ("submit", "submit-series", "cancel", "close", "export")
"""With every disk full, reads go on and nothing can be written."""
MIN_CELL = 11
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
            end = record.began.unix + call.end
            excuses = CUTS_OFF_CLIENTS, call.verb in WRITES and STOPS_WRITES
            if any(e.kind in excuses and e.start < end < e.ended + STEADY_S for e in record.episodes):
                continue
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
    combiner may still set it aside, which depends on who else answered. And `budgets` judges a site that
    sits out, since a new seed makes a new answer.
    """
    sent = record.first_sent()
    given: dict[tuple[int, bool, str], Version] = {}
    for version in sorted(versions(record).values(), key=lambda version: version.call.end):
        question = version.posed.question, version.posed.probe
        for name in version.sites(*CONTRIBUTED):
            given.setdefault((*question, name), version)
        for name, site in version.sites("declined", "not_estimable").items():
            before = given.get((*question, name))
            if any(words in (site.reason or "") for words in BLAMES_A_FAULT):
                yield f"{version} lacks {name} for good: {site.reason}"
            elif name in version.set_aside(record) or site.reason == SITS_OUT:
                continue
            elif before and before.call.end < sent[version.posed.title]:
                yield f"{version} lacks {name}, which answered the same question in {before}: {site.reason}"


def waits_only_for_its_sites(record: Record, truth: list[Counts]) -> Iterator[str]:
    for study, sightings in record.sightings().items():
        for call, seen in sightings:
            own = truth[record.posed[seen.title].question].cohort.keys()
            sites = own if seen.state == "pending" else set()
            if strangers := set(seen.waiting_for) - sites:
                yield f"{study}: {record.when(call)} saw it {seen.state}, waiting for {sorted(strangers)}"
            if strangers := set(seen.missed_planning) - own:
                yield f"{study}: {record.when(call)} says that {sorted(strangers)} missed planning"


def only_chosen_sites_answer(record: Record, truth: list[Counts]) -> Iterator[str]:
    """By its own log, a site sends nothing to a study that leaves it out, or in which it has too few."""
    sightings = record.sightings()
    for (name, study), lines in record.sent.items():
        if lines and study in sightings:
            posed = record.posed[sightings[study][0][1].title]
            rows = truth[posed.question].cohort.get(name)
            if rows is None or (rows < MIN_CELL and any(line.note == "score" for line in lines)):
                yield f"{study}: {name} sent a summary, with {rows} rows in the study"


def missed_planning_is_told(record: Record) -> Iterator[str]:
    """A site that contributed, and whose log has no answer to the first round, must be named."""
    for version in versions(record).values():
        for name in version.sites(*CONTRIBUTED).keys() - version.seen.missed_planning:
            if "profile" not in version.steps_sent(record, name):
                yield f"{version} does not say that {name} missed planning, though it sent no profile"
