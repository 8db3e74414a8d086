"""Checks that each site's rows count once. Each yields a sentence for each violation."""

import math
from collections import defaultdict
from collections.abc import Iterator

from benchmarks.promises.estimates import CONTRIBUTED, COUNT_NOISE, SIGMAS, Counts, versions
from benchmarks.promises.record import Record
from benchmarks.promises.service import BLAMES_A_FAULT
from fedeffect.site.access.coordinators import LEAST_COORDINATORS


def summaries_recompute(record: Record) -> Iterator[str]:
    """Each summary has the very bytes that a clean copy of its site's table gives."""
    due = {(audit.study, audit.version): audit.due for audit in record.audits.values()}
    for key, version in versions(record).items():
        for name, site in version.sites(*CONTRIBUTED).items():
            if key in due and site.summary != due[key].get(name):
                yield f"{version} has {site.summary} from {name}, whose table gives {due[key].get(name)}"


def sites_log_what_they_sent(record: Record) -> Iterator[str]:
    """A site's log has each summary that was used, whatever became of its disk, and no rival to it.

    If the coordinators change during a round, a site must protect the sums that it had sealed, and send them
    again. A line that a site has recovered has no envelopes, so only a bundle can show that it was sealed.
    """
    audited = {summary for audit in record.audits.values() for summary in audit.sealed}
    resized_at = record.first_resized()
    closed_before = {
        study
        for study, sightings in record.sightings().items()
        if any(seen.closed and call.end < resized_at for call, seen in sightings)
    }
    for version in versions(record).values():
        for name, site in version.sites(*CONTRIBUTED).items():
            if site.summary not in {line.sha256 for line in record.sent[name, version.seen.study]}:
                yield f"{version} has {site.summary} from {name}, whose release log lacks it"
    for (name, study), lines in record.sent.items():
        was_resized = resized_at < math.inf and study not in closed_before
        sealed = {line.sha256 for line in lines if line.is_sealed or line.sha256 in audited}
        hashes = defaultdict(set)
        for line in lines:
            hashes[line.round, was_resized and line.sha256 in sealed].add(line.sha256)
        for number in (number for (number, _), found in hashes.items() if len(found) > 1):
            yield f"{study}: {name} sent different summaries in round {number}"


def sites_keep_sealing(record: Record) -> Iterator[str]:
    """No fault but a change of coordinators makes a site protect its own sums."""
    if len(record.began.coordinators) < LEAST_COORDINATORS:
        return
    sent = record.first_sent()
    for study, sightings in record.sightings().items():
        owed = (
            seen for call, seen in sightings if not record.overlaps_a_resize(call, sent.get(seen.title, 0))
        )
        if unsealed := {site for seen in owed for site in seen.unsealed}:
            yield f"{study}: {sorted(unsealed)} did not seal"


def rows_count_once(record: Record, truth: list[Counts]) -> Iterator[str]:
    """Each count is within its noise of the truth, and so is their sum over the whole record."""
    errors = {}
    for version in versions(record).values():
        counts, present = truth[version.posed.question], version.sites(*CONTRIBUTED)
        for name, site in present.items():
            errors[name, version.posed.seed] = error = (site.rows or 0) - counts.cohort.get(name, 0)
            if not _within_noise(error, 1):
                yield f"{version} has {site.rows} rows at {name}, which holds {counts.cohort.get(name)}"
        if version.content.rows != (rows := sum(site.rows or 0 for site in present.values())):
            yield f"{version} has {version.content.rows} rows, and its sites' add up to {rows}"
        if not version.posed.probe and version.content.subgroups.keys() != counts.subgroups.keys():
            yield f"{version} has the subgroups {[*version.content.subgroups]}, not {[*counts.subgroups]}"
            continue
        for group, entry in version.content.subgroups.items():
            parts = [counts.subgroups[group].get(name, 0) for name in present if name not in entry.omitted]
            if not _within_noise(entry.rows - sum(parts), len(parts) * len(counts.subgroups)):
                yield f"{version} has {entry.rows} rows in {group}, and its sites hold {sum(parts)}"
    if not _within_noise(error := sum(errors.values()), len(errors)):
        yield f"Over {len(errors)} summaries, the rows are out by {error / len(errors):+.2f} on average"


def table_one_counts_once(record: Record, truth: list[Counts]) -> Iterator[str]:
    """It describes the contributors' rows, less those of the sites that it says it omits."""
    for version in versions(record).values():
        content, cohort = version.content, truth[version.posed.question].cohort
        omitted = {name for each in content.omissions if each.part == "table_one" for name in each.sites}
        parts = [cohort.get(name, 0) for name in version.sites(*CONTRIBUTED).keys() - omitted]
        rows = content.table_one.treated_rows + content.table_one.control_rows if content.table_one else 0
        if not _within_noise(rows - sum(parts), len(parts)):
            yield f"{version} describes {rows} rows in Table 1, and its sites hold {sum(parts)}"


def dry_runs_count_once(record: Record, truth: list[Counts]) -> Iterator[str]:
    """A dry run has one answer, which lists every site, each near its true size or with a reason."""
    for study, sightings in record.sightings().items():
        answers = {(seen.counts, seen.totals): seen.title for _, seen in sightings if seen.counts}
        if len(answers) > 1:
            yield f"The dry run {study} has had {len(answers)} answers"
        for (counts, totals), title in answers.items():
            cohort = truth[record.posed[title].question].cohort
            if sorted(site.site for site in counts) != sorted(cohort):
                yield f"The dry run {study} does not list every site once"
            for site in counts:
                if site.status == "included":
                    if not _within_noise((site.rows or 0) - cohort.get(site.site, 0), 1):
                        yield f"The dry run {study} has {site}, which holds {cohort.get(site.site)}"
                elif not site.reason or any(words in site.reason for words in BLAMES_A_FAULT):
                    yield f"The dry run {study} has {site}"
            if totals and totals.rows != sum(site.rows or 0 for site in counts if site.status == "included"):
                yield f"The dry run {study} has {totals}, which is not the sum of its sites"


def _within_noise(error: int, counts: int) -> bool:
    return abs(error) <= SIGMAS * COUNT_NOISE * math.sqrt(counts)
