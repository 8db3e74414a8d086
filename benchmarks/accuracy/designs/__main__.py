"""python -m benchmarks.accuracy.designs WORLD...: designs beside analyses of the pooled rows.

`bias` is in the reference's standard errors, as is `gap`, the standard deviation of the two estimates'
difference. `error` and `width` are over the reference's: the root mean squared error, and the intervals' mean
width. Ratios are on the log scale.
"""

from concurrent.futures import ProcessPoolExecutor
from functools import partial, reduce
from pathlib import Path
from tempfile import TemporaryDirectory

import click
import msgspec
import numpy as np
import pandas as pd

from benchmarks.accuracy.designs.worlds import WORLDS, estimated


def one_draw(name, seed):
    with TemporaryDirectory() as folder:
        estimate, rows = estimated(WORLDS[name], seed, Path(folder))
    result, lines = msgspec.to_builtins(estimate), []
    for figure, reference in WORLDS[name].reference(rows).items():
        found = reduce(dict.get, figure.split("."), result) or {}
        ends = np.array([found.get(end) for end in ("estimate", "low", "high")], float)
        lines.append([figure, *(np.log(ends) if figure.endswith("ratio") else ends), *reference])
    return pd.DataFrame(lines, columns=["figure", "estimate", "low", "high", "truth", "pooled", "error"])


def summary_of(lines):
    errors, pooled_errors = lines.estimate - lines.truth, lines.pooled - lines.truth
    figures = {
        "covers": lines.truth.between(lines.low, lines.high).mean(),
        "pooled covers": (pooled_errors.abs() <= 1.96 * lines.error).mean(),
        "bias": errors.mean() / lines.error.mean(),
        "pooled bias": pooled_errors.mean() / lines.error.mean(),
        "error": np.sqrt((errors**2).mean() / (pooled_errors**2).mean()),
        "gap": (errors - pooled_errors).std() / lines.error.mean(),
        "width": (lines.high - lines.low).mean() / (3.92 * lines.error.mean()),
    }
    return pd.Series(figures)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("names", nargs=-1, required=True, type=click.Choice(list(WORLDS)), metavar="WORLD...")
@click.option("--draws", default=200)
@click.option("--first-seed", default=1000)
@click.option("--workers", default=4)
def main(names, draws, first_seed, workers):
    with ProcessPoolExecutor(workers) as pool:
        for name in names:
            lines = pd.concat(pool.map(partial(one_draw, name), range(first_seed, first_seed + draws)))
            summary = lines.groupby("figure", sort=False).apply(summary_of, include_groups=False)
            click.echo(f"\n{name}: {draws} draws\n{summary.to_string(float_format='{:.3f}'.format)}")


if __name__ == "__main__":
    main()
