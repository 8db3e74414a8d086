"""Checks every answer in a record against the truth, and prints the figures."""

from collections.abc import Mapping, Sequence

import numpy as np

from benchmarks.speed.record import Outcome, Record, Start
from benchmarks.speed.tables import Cohorts
from benchmarks.speed.trouble import SPELL_S


def spread(values: Sequence[float], unit: str) -> str:
    if not values:
        return "none"
    if len(values) == 1:
        return f"{values[0]:.2f} {unit}"
    p50, p95, p99, most = np.quantile(values, [0.5, 0.95, 0.99, 1], method="higher")
    return f"p50 {p50:.1f}, p95 {p95:.1f}, p99 {p99:.1f}, max {most:.1f} {unit} (of {len(values):,})"


def forced_s(start: Start, outcome: Outcome, cohorts: Cohorts) -> float:
    """The wait if every site that is not frozen, slow or not, answered at once.

    That is until all have been up, or until `wait_s` has passed and those that have been up meet the shares.
    """
    if start.coverage is None:
        rule = {"wait_s": np.inf, "min_site_share": 1.0, "min_patient_share": 1.0}
    else:
        rule = start.coverage
    unheard, everyone, soonest_s = set(cohorts), sum(rows for rows, _ in cohorts.values()), np.inf
    for at_s, frozen, _ in start.schedule.spells():
        waited_s = max(at_s - outcome.at_s, 0)
        if at_s + SPELL_S <= outcome.at_s:
            continue
        unheard.intersection_update(frozen)
        if waited_s >= soonest_s or not unheard:
            break
        sites = 1 - len(unheard) / len(cohorts)
        patients = 1 - sum(cohorts[site][0] for site in unheard) / everyone
        if sites >= rule["min_site_share"] and patients >= rule["min_patient_share"]:
            soonest_s = min(soonest_s, max(waited_s, rule["wait_s"]))
    return min(soonest_s, waited_s)


def _report_reads(record: Record) -> bool:
    digests = {(o.id, n + 1): version.digest for o in record.outcomes for n, version in enumerate(o.versions)}
    wrong = [r for r in record.reads if r.failure or digests.get((r.id, r.version), r.digest) != r.digest]
    print("reads:", spread([1000 * r.took_s for r in record.reads], "ms"), f"{len(wrong)} failed or wrong")
    print("of which the load generator's delay:", spread([1000 * r.late_s for r in record.reads], "ms"))
    return not wrong


def report(record: Record, truth: Mapping[int, Cohorts]) -> bool:
    """Whether every study published and audited, and every read gave a version that was published."""
    done = [outcome for outcome in record.outcomes if outcome.versions]
    shares, errors = [], []
    for outcome in done:
        sites, first = truth[outcome.study], outcome.versions[0]
        rows, effects = np.array([sites[name] for name in first.contributors]).T
        shares.append(100 * rows.sum() / sum(size for size, _ in sites.values()))
        estimate, low, high = first.effect
        true = np.average(effects, weights=rows)
        errors.append(abs(estimate - true) / (high - estimate if true > estimate else estimate - low))
    audited = sum(o.versions[0].audited and o.versions[-1].audited for o in done)
    complete = [o.versions[-1] for o in done if len(o.versions[-1].contributors) == len(truth[o.study])]
    for failure in {outcome.failure for outcome in record.outcomes} - {None}:
        print("failed:", failure)
    if len(done) == 1:
        print("{:.5f} ({:.5f} to {:.5f}), truth {:.5f}".format(*first.effect, true))
    print(f"published: {len(done)} of {len(record.outcomes)}; audited: {audited}")
    print(f"intervals that hold the truth: {sum(error <= 1 for error in errors)}")
    print("error:", spread(errors, "half-widths"))
    print(f"patients covered by version 1: least {min(shares, default=0):.1f}%, mean {np.mean(shares):.1f}%")
    print("bundle:", spread([o.versions[-1].bundle_bytes / 1e6 for o in done], "MB"))
    reads_are_right = _report_reads(record)
    print("to the complete version:", spread([version.after_s for version in complete], "s"))
    beyond = [o.versions[0].after_s - forced_s(record.start, o, truth[o.study]) for o in done]
    print("beyond the rule:", spread(beyond, "s"))
    print(f"all done after {max((o.at_s + o.versions[0].after_s for o in done), default=0):.1f} s")
    print("wait:", spread([outcome.versions[0].after_s for outcome in done], "s"))
    return audited == len(record.outcomes) and reads_are_right
