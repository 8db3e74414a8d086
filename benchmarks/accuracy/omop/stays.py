"""python -m benchmarks.accuracy.omop.stays: early heparin and readmission, with every stay as a row.

The draws take the eight mixes of transfers, confounding on day 0 and shortened stays in turn. Errors and
widths are per 1,000 stays. `z` is the standard deviation of each error over its stated standard error.
"""

import tomllib
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product
from pathlib import Path
from tempfile import TemporaryDirectory

import click
import msgspec
import numpy as np
import pandas as pd

from benchmarks.accuracy.omop.worlds import compiled
from fedeffect.local.inprocess import run_study
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study
from fedeffect.synth.omop import stays, uneven_sizes

MIXES = list(product([True, False], repeat=3))
PROFILES = [MemoryTable.of({"age": [age], "sex": [sex]}) for age, sex in stays.PROFILES]


def one_draw(patients, sites, seed):
    mix, study = MIXES[seed % len(MIXES)], tomllib.loads(stays.STUDY)
    with TemporaryDirectory() as scratch:
        tables = Path(scratch) / "tables"
        truth = stays.write_stays(stays.Stays(tuple(uneven_sizes(sites, patients)), seed, *mix), tables)
        run = run_study(parse_study(study).question(), compiled(study, tables, Path(scratch) / "cohorts"))
        result = msgspec.to_builtins(run.estimate)
        profiles = msgspec.to_builtins([run.predict(each)[0] for each in PROFILES])
    figures = [
        ("effect", result["effect"], truth["effect"]),
        *(("subgroup", each, truth["subgroups"][name]) for name, each in result["subgroups"].items()),
        *(("site", each["effect"], truth["sites"][each["site"]]) for each in result["sites"]),
        *(("profile", *pair) for pair in zip(profiles, truth["profiles"].values(), strict=True)),
    ]
    name = "".join(letter if has else "-" for letter, has in zip("TCS", mix, strict=True))
    return [
        {
            "seed": seed,
            "mix": name,
            "figure": figure,
            "truth": true["difference"],
            "warnings": result["warnings"],
        }
        | {end: (interval or {}).get(end) for end in ("estimate", "low", "high")}
        for figure, interval, true in figures
    ]


def summary_of(lines):
    given = lines.dropna(subset="estimate")
    errors, widths = given.estimate - given.truth, given.high - given.low
    figures = {
        "asked": len(lines),
        "given": len(given),
        "covers": given.truth.between(given.low, given.high).mean(),
    }
    figures |= {"bias": 1000 * errors.mean(), "sd": 1000 * errors.std(), "width": 1000 * widths.mean()}
    return pd.Series(figures | {"z": np.std(3.92 * errors / widths)})


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--patients", default=12_000)
@click.option("--sites", default=8)
@click.option("--draws", default=104)
@click.option("--first-seed", default=100)
@click.option("--workers", default=4)
def main(patients, sites, draws, first_seed, workers):
    with ProcessPoolExecutor(workers) as pool:
        drawn = pool.map(partial(one_draw, patients, sites), range(first_seed, first_seed + draws))
        lines = pd.DataFrame([line for each in drawn for line in each])
    effects = lines[lines.figure == "effect"]
    for table in (lines.groupby("figure"), effects.groupby("mix")):
        click.echo(table.apply(summary_of, include_groups=False).to_string(float_format="{:.3f}".format))
    click.echo(effects.warnings.explode().str[:60].value_counts().to_string())


if __name__ == "__main__":
    main()
