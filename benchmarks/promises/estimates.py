"""Checks on what the estimates say. Each yields a sentence for each violation."""

import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field, replace
from typing import Self

from benchmarks.promises.questions import questions
from benchmarks.promises.record import Call, Content, Posed, Record, Seen, SiteEntry
from fedeffect import synth
from fedeffect.wire.decisions import SITS_OUT

CONTRIBUTED = ("included", "discordant")
MISSING = ("absent", "declined", "not_estimable")
SET_ASIDE = "It has few or no values of"
COUNT_NOISE = 5 * math.sqrt(2)
"""The deviation of a site's count of rows, from the five patients an arm of docs/results.md."""
SIGMAS = 6
"""A run has some 10,000 counts, so a sound one fails about once in 50,000 runs."""


@dataclass(frozen=True)
class Counts:
    """True rows by site, for one question."""

    cohort: dict[str, int]
    subgroups: dict[str, dict[str, int]]
    smaller_arm: dict[str, int] = field(default_factory=dict)
    world: synth.World | None = None

    @classmethod
    def of_each_question(cls, world: synth.World) -> list[Self]:
        def groups(study: synth.Study) -> object:
            return study.cohort, tuple(study.subgroups.items())

        distinct = {groups(each.study): each.study for each in questions(world)}
        counts = {
            key: cls(
                {name: site.cohort.rows for name, site in truth.sites.items()},
                {
                    group: {name: site.subgroups[group].rows for name, site in truth.sites.items()}
                    for group in truth.study.subgroups
                },
                {
                    name: min(site.cohort.rows_treated, site.cohort.rows - site.cohort.rows_treated)
                    for name, site in truth.sites.items()
                },
                world,
            )
            for key, truth in zip(distinct, synth.truths(world, [*distinct.values()]), strict=True)
        }
        return [counts[groups(each.study)].without(each.left_out) for each in questions(world)]

    def without(self, sites: list[str]) -> Self:
        return replace(self, cohort={name: rows for name, rows in self.cohort.items() if name not in sites})


@dataclass(frozen=True)
class Version:
    """One version of one study's estimate, as `call` first showed it."""

    call: Call
    seen: Seen
    posed: Posed
    content: Content

    def __str__(self) -> str:
        return f"{self.seen.study} version {self.seen.version}"

    def sites(self, *statuses: str) -> dict[str, SiteEntry]:
        return {site.site: site for site in self.content.sites if site.status in statuses}

    @property
    def is_whole(self) -> bool:
        sat_out = any(site.reason == SITS_OUT for site in self.content.sites)
        return not (self.seen.missed_planning or self.sites("absent") or sat_out)

    def steps_sent(self, record: Record, site: str) -> set[str]:
        return {line.note for line in record.sent[site, self.seen.study]}

    def set_aside(self, record: Record) -> set[str]:
        """The sites that sent a Score summary, which the combiner left out for a covariate that they lack."""
        return {
            name
            for name, site in self.sites("not_estimable").items()
            if "score" in self.steps_sent(record, name) and SET_ASIDE in (site.reason or "")
        }


def versions(record: Record) -> dict[tuple[str, int], Version]:
    found: dict[tuple[str, int], Version] = {}
    for study, sightings in record.sightings().items():
        for call, seen in sightings:
            if seen.content and seen.version and (study, seen.version) not in found:
                posed, content = record.posed[seen.title], record.contents[seen.content]
                found[study, seen.version] = Version(call, seen, posed, content)
    return found


def never_partial(record: Record) -> Iterator[str]:
    for study, sightings in record.sightings().items():
        for call, seen in sightings:
            parts = (seen.version, seen.digest, seen.content)
            if seen.state == "published" and record.posed[seen.title].dry_run:
                if seen.content or (call.verb == "show" and not (seen.counts and seen.totals)):
                    yield f"{study}: {record.when(call)} saw the dry run as {seen}"
            elif seen.state != "published":
                if any(parts) or seen.versions or seen.counts:
                    yield f"{study}: {record.when(call)} is {seen.state}, with part of an estimate"
            elif call.verb == "show" and not (all(parts) and seen.version == (call.version or seen.versions)):
                yield f"{study}: {record.when(call)} asked for version {call.version} and got {seen}"
    for version in versions(record).values():
        if version.content.lacks:
            yield f"{version} lacks {version.content.lacks}"


def versions_never_change(record: Record) -> Iterator[str]:
    """A version's fields and digest are the same in every answer, and its bytes hash to that digest."""
    forms: dict[tuple[str | None, int | None], dict[object, Call]] = defaultdict(dict)
    for call in record.calls:
        if call.verb == "estimate" and call.status == 200:
            forms[call.study, call.version][call.answer.file, call.answer.content] = call
        for seen in call.answer.seen:
            if seen.content:
                forms[seen.study, seen.version][seen.digest, seen.content] = call
    rounds = {key: version.content.round for key, version in versions(record).items()}
    missed = defaultdict(set)
    for study, sightings in record.sightings().items():
        for _, seen in sightings:
            if number := seen.version or seen.versions:
                missed[study, rounds.get((study, number), number)].add(seen.missed_planning)
    for (study, _), shaped in missed.items():
        if len(shaped) > 1:
            yield f"{study} was published with each of {sorted(shaped)} as the sites that missed planning"
    for study, sightings in record.sightings().items():
        if len({seen.guesses for _, seen in sightings if seen.content}) > 1:
            yield f"{study} was shown with different guesses, though they are stored when it is submitted"
    for (study, version), calls in forms.items():
        if len(calls) > 1:
            yield f"{study} version {version} differs in {' and '.join(map(record.when, calls.values()))}"


def late_sites_only_add(record: Record) -> Iterator[str]:
    """A version keeps the round and the summaries of the one before, unless that plan was found not to suit
    a late site. It then keeps every site, and all of them shaped the new plan."""
    found = versions(record)
    for (study, number), version in found.items():
        if not (before := found.get((study, number - 1))):
            continue
        kept = {(site.site, site.summary) for site in version.sites(*CONTRIBUTED).values()}
        earlier = before.sites(*CONTRIBUTED)
        lost = {name for name, site in earlier.items() if (name, site.summary) not in kept}
        if version.content.round != before.content.round:
            joined = before.sites("absent").keys() - version.seen.missed_planning
            if joined.isdisjoint(before.seen.missed_planning):
                yield f"{version} answers another round than the one before, with no late site to plan for"
            if record.discarded and study not in record.discarded.studies:
                yield f"{version} answers another round than the one before, whose plan had no misfit"
            if not earlier.keys().isdisjoint(version.seen.missed_planning):
                yield f"{version} was planned again without a site of the one before"
            lost -= version.sites(*CONTRIBUTED).keys()
        if lost - version.set_aside(record):
            yield f"{version} drops or replaces a summary of the one before"
        if not version.sites("absent").keys() < before.sites("absent").keys():
            yield f"{version} adds no late site to the one before"


def open_to_late_sites(record: Record) -> Iterator[str]:
    """While a site is absent, only its owner closes a study."""
    found = versions(record)
    asked: dict[str | None, float] = defaultdict(lambda: math.inf)
    for call in record.calls:
        if call.verb == "close":
            asked[call.study] = min(asked[call.study], call.start)
    for study, sightings in record.sightings().items():
        for call, seen in sightings:
            last = found.get((study, seen.versions))
            if seen.closed and last and last.sites("absent") and call.end < asked[study]:
                yield f"{last} lacks {sorted(last.sites('absent'))}, yet {record.when(call)} saw it closed"


def one_summary_a_site(record: Record) -> Iterator[str]:
    for version in versions(record).values():
        sites = version.sites(*CONTRIBUTED).values()
        if len({site.summary for site in sites} - {None}) != len(sites):
            yield f"{version} does not name a summary of its own for each site that contributed"
        named = {name for name, site in version.sites(*MISSING).items() if site.summary}
        if named - version.set_aside(record):  # an audit needs theirs, to set them aside again
            yield f"{version} names a summary for a site that did not contribute"
        transfer = version.content.transfer
        if transfer and sorted(transfer.sites) != sorted(site.site for site in sites):
            yield f"{version} borrows among {transfer.sites}, which are not the sites that contributed"


def rounds_are_not_mixed(record: Record) -> Iterator[str]:
    """A round belongs to one question and seed, and a summary to one site and round."""
    questions_of: dict[str, dict[object, Version]] = defaultdict(dict)
    places_of: dict[str | None, dict[object, Version]] = defaultdict(dict)
    for version in versions(record).values():
        posed = version.posed
        questions_of[version.content.round][posed.question, posed.seed, posed.probe] = version
        for name, site in version.sites(*CONTRIBUTED).items():
            places_of[site.summary][name, version.content.round] = version
    for kind, owners in (("round", questions_of), ("summary", places_of)):
        for name, uses in owners.items():
            if len(uses) > 1:
                yield f"The {kind} {name} serves {[*uses]}, in {' and '.join(map(str, uses.values()))}"


def summaries_are_one_size(record: Record) -> Iterator[str]:
    for version in versions(record).values():
        if len(sizes := {site.summary_bytes for site in version.sites(*CONTRIBUTED).values()}) > 1:
            yield f"{version} has summaries of {sizes} bytes"


def absences_are_marked(record: Record, truth: list[Counts]) -> Iterator[str]:
    for version in versions(record).values():
        content, missing = version.content, version.sites(*MISSING)
        listed = [site.site for site in content.sites if site.status in CONTRIBUTED + MISSING]
        if sorted(listed) != sorted(truth[version.posed.question].cohort):
            yield f"{version} does not list every site once: {listed}"
        if unexplained := [name for name, site in missing.items() if not site.reason]:
            yield f"{version} gives no reason for {unexplained}"
        if missing and not content.warnings:
            yield f"{version} has no warning, though {sorted(missing)} did not contribute"
        if not _spans(content.whole_network or {}, content.effect or {}):
            yield f"{version} has the range {content.whole_network}, which does not span {content.effect}"
        headline = {end: (content.effect or {}).get(end) for end in ("low", "high")}
        unseen = sum(truth[version.posed.question].cohort.get(name, 0) for name in version.sites("absent"))
        is_widened = content.whole_network != headline
        if (unseen and not is_widened) or (not missing and is_widened):
            yield f"{version} has the range {content.whole_network}, without {sorted(missing)}"


def _spans(outer: dict[str, float | None], inner: dict[str, float | None]) -> bool:
    ends = [outer.get("low"), inner.get("low"), inner.get("high"), outer.get("high")]
    return ends == sorted(end for end in ends if end is not None)


def coverage_is_honoured(record: Record, truth: list[Counts]) -> Iterator[str]:
    """By the true counts. A count from a summary may err by its noise, and any other only upwards."""
    for version in versions(record).values():
        rule = version.posed.coverage or {}
        present, missing = version.sites(*CONTRIBUTED), version.sites(*MISSING)
        cohort = truth[version.posed.question].cohort
        absent = version.sites("absent")
        if not rule and absent:
            yield f"{version} must wait for every site, but lacks {sorted(absent)}"
        if lacking := set(rule.get("required", ())) - present.keys():
            yield f"{version} lacks the required {sorted(lacking)}"
        too_few = [name for name, site in version.sites("not_estimable").items() if not site.expected_rows]
        if len(present) < rule.get("min_site_share", 0) * (len(cohort) - len(too_few)):
            yield f"{version} has {len(present)} sites, under {rule}"
        covered = sum(cohort.get(name, 0) for name in present)
        others = sum(cohort.get(name, 0) for name in missing.keys() - too_few)
        share = rule.get("min_patient_share", 0.8)
        noisy = [name for name in missing if version.steps_sent(record, name) or name in too_few]
        noise = COUNT_NOISE * math.sqrt(len(present) * (1 - share) ** 2 + len(noisy) * share**2)
        if covered + SIGMAS * noise < share * (covered + others):
            yield f"{version} covers {covered} of {covered + others} patients, under {rule}"
        for name, site in missing.items():
            if (site.expected_rows or 0) < cohort.get(name, 0) - SIGMAS * COUNT_NOISE * (name in noisy):
                yield f"{version} counts {name} at {site.expected_rows} rows, and it holds {cohort[name]}"


def stragglers_get_their_time(record: Record) -> Iterator[str]:
    """Nobody may see an estimate without a site until `wait_s` after the study was first sent."""
    sent = record.first_sent()
    for version in versions(record).values():
        wait_s = (version.posed.coverage or {}).get("wait_s", 0)
        if version.sites("absent") and (waited := version.call.end - sent[version.posed.title]) < wait_s:
            yield f"{version} waited {waited:.2f} of {wait_s} s: {record.when(version.call)}"


def twins(record: Record) -> list[list[Version]]:
    """Groups of versions that are owed one digest: of one study, with every site in every round.

    The same sites must have sealed. Around a change of coordinators, one may have in only some rounds.
    """
    groups, sent = defaultdict(list), record.first_sent()
    for version in versions(record).values():
        posed, unsealed = version.posed, version.seen.unsealed
        if version.is_whole and not (unsealed and record.overlaps_a_resize(version.call, sent[posed.title])):
            groups[posed.question, posed.seed, posed.probe, unsealed].append(version)
    return [group for group in groups.values() if len(group) > 1]


def struck_twins(record: Record) -> list[Version]:
    """The versions with a twin that were under way while a coordinator had a fault."""
    zero, sent = record.began.unix, record.first_sent()
    return [
        version
        for group in twins(record)
        for version in group
        if any(
            sent[version.posed.title] < each.ended - zero and each.start - zero < version.call.end
            for each in record.episodes
        )
    ]


def faults_change_no_digest(record: Record) -> Iterator[str]:
    """With no site missing from any round, an estimate is a function of the question and the rows."""
    for group in twins(record):
        if len(digests := {version.seen.digest: version for version in group}) > 1:
            yield f"One study has different digests in {' and '.join(map(str, digests.values()))}"


def every_version_audits(record: Record) -> Iterator[str]:
    found = versions(record)
    for call in record.calls:
        if call.verb == "export" and call.status == 200:
            audit = record.audits.get(call.answer.file or "")
            version = found.get((call.study or "", call.version or 0))
            expected = (call.study, call.version, version and version.seen.digest, None)
            if version and (not audit or (audit.study, audit.version, audit.digest, audit.error) != expected):
                yield f"{version}: the bundle from {record.when(call)} audits as {audit}"


def the_sweep_is_whole(record: Record) -> Iterator[str]:
    """Without this, an empty or cut-short record would pass."""
    if not versions(record):
        yield "No study published"
    swept = record.phases.get("sweeping", math.inf)
    calls = [call for call in record.calls if call.start >= swept and call.status == 200]
    done = {(call.verb, call.study, call.version, via) for call in calls for via in (call.via, None)}
    for study, sightings in record.sightings().items():
        numbers = range(1, max(seen.versions for _, seen in sightings) + 1)
        reads = [("show", None), *((verb, number) for verb in ("show", "estimate") for number in numbers)]
        due = {(verb, study, number, via) for verb, number in reads for via in record.began.coordinators}
        if undone := (due | {("export", study, number, None) for number in numbers}) - done:
            yield f"{study}: {len(undone)} final calls did not succeed, such as {min(undone, key=str)}"
