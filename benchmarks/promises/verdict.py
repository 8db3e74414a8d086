"""Runs every check on a record, and says how much the record put to the test."""

import statistics
from collections import Counter
from collections.abc import Iterator

from benchmarks.promises import budgets, cold, estimates, history, outages, series, service, summaries
from benchmarks.promises.estimates import Counts
from benchmarks.promises.record import Record

OF_THE_RECORD = (
    history.never_lost,
    history.never_stale,
    history.rounds_never_go_back,
    history.one_study_a_key,
    history.one_ending,
    history.exports_are_logged,
    history.no_export_is_invented,
    history.listings_agree,
    history.only_a_full_queue_refuses,
    service.clients_fail_over,
    service.the_cut_off_do_not_answer,
    service.faults_drop_no_site,
    service.missed_planning_is_told,
    history.only_documented_errors,
    estimates.never_partial,
    estimates.versions_never_change,
    estimates.late_sites_only_add,
    estimates.open_to_late_sites,
    estimates.one_summary_a_site,
    summaries.summaries_recompute,
    summaries.sites_log_what_they_sent,
    summaries.sites_keep_sealing,
    estimates.rounds_are_not_mixed,
    estimates.summaries_are_one_size,
    estimates.stragglers_get_their_time,
    estimates.faults_change_no_digest,
    cold.cold_runs_agree,
    series.series_are_never_stale,
    series.series_list_their_studies,
    estimates.every_version_audits,
    estimates.the_sweep_is_whole,
)
AGAINST_THE_TRUTH = (
    history.every_study_ends,
    estimates.absences_are_marked,
    estimates.coverage_is_honoured,
    summaries.rows_count_once,
    summaries.table_one_counts_once,
    summaries.dry_runs_count_once,
    service.waits_only_for_its_sites,
    service.only_chosen_sites_answer,
    budgets.sits_out_only_for_cause,
)


def violations(record: Record, truth: list[Counts]) -> dict[str, list[str]]:
    """By the name of each check, what it found."""
    return {
        **{check.__name__: [*check(record)] for check in OF_THE_RECORD},
        **{check.__name__: [*check(record, truth)] for check in AGAINST_THE_TRUTH},
    }


def extent(record: Record) -> Iterator[str]:
    versions = estimates.versions(record).values()
    last = [sightings[-1][1] for sightings in record.sightings().values()]
    states = Counter(seen.state for seen in last if not record.posed[seen.title].probe)
    yield f"{record.phases.get('settling', 0):.0f} s of load on {len(record.began.coordinators)} coordinators"
    yield f"{len(record.calls)} calls, by status: {dict(Counter(call.status for call in record.calls))}"
    yield f"{states.total()} studies: {dict(states)}; and {len(last) - states.total()} of the probe's"
    yield (
        f"{len(versions)} versions: {sum(bool(version.sites('absent')) for version in versions)} with absent "
        f"sites, {sum(version.seen.version != 1 for version in versions)} made by late sites, "
        f"{sum(version.posed.coverage is None for version in versions)} that waited for every site; "
        f"{len(record.audits)} bundles audited; {len(record.cold)} studies run again in new networks"
    )
    sent = [line for lines in record.sent.values() for line in lines]
    yield (
        f"{sum(map(len, estimates.twins(record)))} versions compared with a twin's digest, "
        f"{len(estimates.struck_twins(record))} of them made during a fault; "
        f"{sum(len(audit.due) for audit in record.audits.values())} summaries recomputed; "
        f"{len(sent)} in the sites' logs, {sum(line.recovered for line in sent)} of them lost and recovered"
    )
    tables = [call for call in record.calls if call.answer.members]
    partial = {call.study for call in tables for each in call.answer.members if each.state == "unsubmitted"}
    standings = (seen for call in record.calls for seen in call.answer.seen if seen.progress)
    held = {seen.study for seen in standings if seen.progress and "held" in seen.progress.delays.values()}
    yield (
        f"{len({call.study for call in tables})} series, {len(partial)} seen partly queued; "
        f"{sum(posed.dry_run for posed in record.posed.values())} dry runs; {len(held)} studies seen held; "
        f"versions by question: {dict(sorted(Counter(each.posed.question for each in versions).items()))}"
    )
    pending = (
        (max(times) - min(times), study)
        for study, sightings in record.sightings().items()
        if (times := [call.end for call, seen in sightings if seen.state == "pending"])
    )
    longest, study = max(pending, default=(0, "none"))
    yield f"The longest that a study was seen pending: {longest:.0f} s ({study})"
    refusals = (site for version in versions for site in version.sites("declined", "not_estimable").values())
    for reason, count in Counter(site.reason for site in refusals).most_common(8):
        yield f"{count} times a site sent no summary: {reason}"
    for kind in outages.KINDS:
        if waits := [call.end - call.start for call in outages.probes(record, kind)]:
            median = statistics.median(waits)
            yield f"{len(waits)} probe {kind}: median {median:.3f} s, longest {max(waits):.2f} s"
