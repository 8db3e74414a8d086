"""Checks every answer in a record against the truth, and prints the figures."""

from collections.abc import Mapping, Sequence

import numpy as np

from benchmarks.speed.record import Record
from benchmarks.speed.tables import Cohorts


def spread(values: Sequence[float], unit: str) -> str:
    if not values:
        return "none"
    if len(values) == 1:
        return f"{values[0]:.2f} {unit}"
    p50, p95, p99, most = np.quantile(values, [0.5, 0.95, 0.99, 1], method="higher")
    return f"p50 {p50:.1f}, p95 {p95:.1f}, p99 {p99:.1f}, max {most:.1f} {unit} (of {len(values):,})"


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
    digests = {(o.id, n + 1): version.digest for o in done for n, version in enumerate(o.versions)}
    wrong = [r for r in record.reads if r.failure or digests.get((r.id, r.version), r.digest) != r.digest]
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
    print(
        "reads:",
        spread([1000 * read.took_s for read in record.reads], "ms"),
        f"{len(wrong)} failed or wrong",
    )
    print("to the complete version:", spread([version.after_s for version in complete], "s"))
    print("beyond the rule:", spread([o.versions[0].after_s - o.forced_s for o in done], "s"))
    print(f"all done after {max((o.at_s + o.versions[0].after_s for o in done), default=0):.1f} s")
    print("wait:", spread([outcome.versions[0].after_s for outcome in done], "s"))
    return audited == len(record.outcomes) and not wrong
