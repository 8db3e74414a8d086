"""The benchmark's small worlds, with their outcome as a secondary one beside a coin.

python -m journal.paths.harsh_secondary DRAWS SIZE [main]. With `main`, it is the main outcome.
"""

import sys
from functools import reduce
from multiprocessing import Pool
from operator import or_

import numpy as np
import pyarrow as pa

from benchmarks.accuracy.cases import ONE_CAUSE, TWO_CAUSES
from benchmarks.accuracy.product import memory_table
from benchmarks.accuracy.trial import Trial
from fedeffect.local.inprocess import run_study
from fedeffect.study.parse import parse_study
from fedeffect.synth import sample


def draw(job):
    world, rng = Trial(f"{job[0]}-small", float(sys.argv[2]), job[1]).world, np.random.default_rng(job[1])
    samples = {site.name: sample(world, site.name) for site in world.sites}
    study = {
        key: value for key, value in world.study.document().items() if key not in ("subgroups", "modifiers")
    }
    name, is_main, tables = study["outcome"], "main" in sys.argv, {}
    for site, each in samples.items():
        coin = rng.normal(size=len(each.table))
        coin = coin if study["outcome_type"] == "continuous" else 1.0 * (coin > 0.5)
        tables[site] = memory_table(each.table.append_column("coin", pa.array(coin)))
    study |= {"negative_controls": []} | (
        {} if is_main else {"outcome": "coin", "secondary_outcomes": [name]}
    )
    found = run_study(parse_study(study).question(), tables).estimate
    effect = found.effect if is_main else found.secondary_outcomes[name].effect
    truth = reduce(or_, (each.truth for each in samples.values())).over(found.transfer.sites).network
    errors = (effect.estimate - truth.effect) / truth.oracle_error
    return (
        errors,
        (effect.high - effect.low) / 3.92 / truth.oracle_error,
        effect.low <= truth.effect <= effect.high,
    )


if __name__ == "__main__":
    names, draws = ONE_CAUSE + TWO_CAUSES, int(sys.argv[1])
    with Pool(5) as pool:
        rows = np.array(pool.map(draw, [(name, 70_000 + at) for name in names for at in range(draws)], 1))
    for name, its in (*zip(names, rows.reshape(-1, draws, 3), strict=True), ("all", rows)):
        (bias, width, cover), error = its.mean(0), np.sqrt(np.mean(its[:, 0] ** 2))
        print(f"{name:14} bias {bias:+.2f} error {error:.2f} width {width:.2f} covers {cover:.0%}")
