"""Checks every answer in a record against the truth, and prints the figures."""

import json
from collections.abc import Sequence

import numpy as np

from benchmarks.fleet import Fleet
from benchmarks.speed.record import Record
from benchmarks.speed.traffic import catalogue
from fedeffect import synth

Truths = list[dict[str, tuple[int, float]]]
"""For each study in the catalogue, each site's cohort size and true effect."""


def truths(fleet: Fleet) -> Truths:
    path = fleet.path / "truths.json"
    if not path.exists():
        found = synth.truths(fleet.world, catalogue(fleet.world))
        cohorts = [{name: site.cohort for name, site in truth.sites.items()} for truth in found]
        table = [
            {name: (c.rows, c.effect if c.rows else 0.0) for name, c in each.items()} for each in cohorts
        ]
        path.write_text(json.dumps(table))
    return json.loads(path.read_text())


def _spread(values: Sequence[float], unit: str) -> str:
    if not values:
        return "none"
    p50, p95, p99, most = np.quantile(values, [0.5, 0.95, 0.99, 1], method="higher")
    return f"p50 {p50:.1f}, p95 {p95:.1f}, p99 {p99:.1f}, max {most:.1f} {unit} (of {len(values):,})"


def report(fleet: Fleet, record: Record) -> bool:
    """Whether every study published and audited, and every read gave a version that was published."""
    truth = truths(fleet)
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
    complete = [o.versions[-1] for o in done if len(o.versions[-1].contributors) == len(fleet.world.sites)]
    for failure in {outcome.failure for outcome in record.outcomes} - {None}:
        print("failed:", failure)
    print(f"published: {len(done)} of {len(record.outcomes)}; audited: {audited}")
    print(f"intervals that hold the truth: {sum(error <= 1 for error in errors)}")
    print("error:", _spread(errors, "half-widths"))
    print(f"patients covered by version 1: least {min(shares, default=0):.1f}%, mean {np.mean(shares):.1f}%")
    print("bundle:", _spread([o.versions[-1].bundle_bytes / 1e6 for o in done], "MB"))
    print(
        "reads:",
        _spread([1000 * read.took_s for read in record.reads], "ms"),
        f"{len(wrong)} failed or wrong",
    )
    print("to the complete version:", _spread([version.after_s for version in complete], "s"))
    print("beyond the rule:", _spread([o.versions[0].after_s - o.forced_s for o in done], "s"))
    print(f"all done after {max((o.at_s + o.versions[0].after_s for o in done), default=0):.1f} s")
    print("wait:", _spread([outcome.versions[0].after_s for outcome in done], "s"))
    return audited == len(record.outcomes) and not wrong
