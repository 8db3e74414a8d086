"""python -m benchmarks.accuracy.every_figure: the coverage of every kind of figure, over random studies.

`bias` and `worst` are in the standard errors that each interval implies. It exits with 1 if a kind
covers under 93%, or if any figure is over five standard errors off.
"""

import sys
from concurrent.futures import ProcessPoolExecutor

import click
import numpy as np
import pandas as pd

from tests.whole_studies.random.checking import figures
from tests.whole_studies.random.worlds import SUBGROUPS, World

_LEAST_COVERAGE = 0.93
_MOST_ERRORS = 5.0


def one_draw(seed):
    world = World.drawn(seed)
    run = world.run()
    if run.non_contributors:  # the truth is for every site
        click.echo(f"Seed {seed} left out a site: {run.non_contributors[0].reason}")
        return None
    found = list(figures(world, run.estimate))
    return pd.DataFrame(found).assign(errors=[each.errors for each in found], seed=seed)


def summary_of(lines):
    given = lines.dropna()
    worst = given.iloc[np.argmax(given.errors.abs())]
    return pd.Series(
        {
            "given": len(given) / len(lines),
            "covers": (given.errors.abs() <= 1.96).mean(),
            "bias": given.errors.median(),
            "worst": worst.errors,
            "its seed": str(worst.seed),
        }
    )


@click.command(help=__doc__, context_settings={"show_default": True})
@click.option("--draws", default=2000)
@click.option("--first-seed", default=0)
@click.option("--workers", default=4)
@click.option("--out", type=click.Path(dir_okay=False), help="A CSV file for every draw's figures.")
def main(draws, first_seed, workers, out):
    with ProcessPoolExecutor(workers) as pool:
        lines = pd.concat(pool.map(one_draw, range(first_seed, first_seed + draws)), ignore_index=True)
    if out:
        lines.to_csv(out, index=False)
    parts = lines.part.replace(dict.fromkeys(SUBGROUPS, "subgroup"))
    names = lines.name.str.replace(r" \d$", " on the curve", regex=True)
    summary = lines.groupby([parts, names]).apply(summary_of)
    click.echo(summary.to_string(float_format="{:.3f}".format))
    sys.exit(int(summary.covers.min() < _LEAST_COVERAGE or summary.worst.abs().max() > _MOST_ERRORS))


if __name__ == "__main__":
    main()
