"""python -m benchmarks.accuracy.omop WORLD...: whole studies of OMOP tables, beside a pooled analysis.

A synthetic world is named by its number of sites, and its study has 80 outcomes. `error` is the root mean
squared error over the pooled analysis's, with each outcome in units of the latter's usual standard error, as
is `bias`. `width` is the median of the two intervals' ratio. Coverage is among the intervals that were given.
"""

from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path
from tempfile import TemporaryDirectory

import click
import msgspec
import numpy as np
import pandas as pd

from benchmarks.accuracy.omop.reference import pooled
from benchmarks.accuracy.omop.worlds import WORLDS, drawn
from fedeffect.local.inprocess import run_study

_ENDS = ["estimate", "low", "high"]


def one_draw(world, on_treatment, cache, seed):
    draw = drawn(world, seed, on_treatment, cache)
    result = msgspec.to_builtins(run_study(draw.question, draw.cohorts).estimate)
    included = np.mean([site["status"] == "included" for site in result["sites"]])
    reference = pooled(draw)
    lines = []
    outcomes = {draw.question.outcome: result | result["estimands"], **result["secondary_outcomes"]}
    for outcome, fields in outcomes.items():
        part = "main" if outcome == draw.question.outcome else "secondary"
        intervals = {arm: each["outcome"] for arm, each in (fields["arms"] or {}).items()}
        intervals |= {"difference": fields["effect"], "hazard_ratio": fields["hazard_ratio"]}
        for figure, truth in draw.truth[outcome].items():
            if (outcome, figure) in reference:
                values = np.array([truth, *map((intervals.get(figure) or {}).get, _ENDS)], float)
                values = np.log(values) if figure == "hazard_ratio" else values
                lines.append([part, outcome, figure, *values, *reference[outcome, figure]])
    names = ["part", "outcome", "figure", "truth", *_ENDS, "pooled", "pooled_error"]
    return pd.DataFrame(lines, columns=names).assign(seed=seed, included=included)


def summary_of(lines):
    given = lines.dropna(subset=_ENDS)
    both = given.dropna(subset="pooled")
    unit = both.groupby("outcome").pooled_error.transform("mean")
    errors = (both.estimate - both.truth) / unit
    pooled_errors = (both.pooled - both.truth) / unit
    figures = {
        "asked": len(lines),
        "given": len(given),
        "covers": given.truth.between(given.low, given.high).mean(),
        "pooled covers": ((both.pooled - both.truth).abs() <= 1.96 * both.pooled_error).mean(),
        "bias": errors.mean(),
        "pooled bias": pooled_errors.mean(),
        "error": np.sqrt((errors**2).mean() / (pooled_errors**2).mean()),
        "width": ((both.high - both.low) / (3.92 * both.pooled_error)).median(),
    }
    return pd.Series(figures)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("names", nargs=-1, required=True, type=click.Choice(list(WORLDS)), metavar="WORLD...")
@click.option("--on-treatment", is_flag=True)
@click.option("--draws", default=10)
@click.option("--first-seed", default=100)
@click.option("--workers", default=4)
@click.option("--cache", type=click.Path(path_type=Path), help="Keeps compiled cohorts, and every figure.")
def main(names, on_treatment, draws, first_seed, workers, cache):
    with ProcessPoolExecutor(workers) as pool, TemporaryDirectory() as scratch:
        cache = cache or Path(scratch)
        for name in names:
            seeds = range(first_seed, first_seed + draws)
            lines = pd.concat(
                pool.map(partial(one_draw, name, on_treatment, cache), seeds), ignore_index=True
            )
            lines.to_csv(cache / f"{name}{'-on-treatment' * on_treatment}-{first_seed}.csv", index=False)
            summary = lines.groupby(["part", "figure"]).apply(summary_of, include_groups=False)
            click.echo(
                f"\n{name}: {draws} draws, in which {lines.included.mean():.2%} of sites were included"
            )
            click.echo(summary.to_string(float_format="{:.3f}".format))


if __name__ == "__main__":
    main()
