"""python -m benchmarks.accuracy.estimands [WORLD]...: coverage and width, beside a pooled analysis's.

`bias` is in standard deviations of the estimates. `error` is the root mean squared error over the pooled
analysis's, and `width` is the median of the two intervals' ratio. A missing interval counts as a miss.
"""

from concurrent.futures import ProcessPoolExecutor
from functools import partial

import click
import msgspec
import numpy as np
import pandas as pd

from benchmarks.accuracy.estimands.reference import pooled
from benchmarks.accuracy.estimands.worlds import WORLDS, draw, follow_up_of, truth
from fedeffect.local.inprocess import run_study
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study

_ENDS = ["estimate", "low", "high"]


def run(world, rows):
    columns = [name for name in rows if not name.startswith("_")]
    tables = {
        f"site_{site:02}": MemoryTable.of({name: own[name].to_numpy() for name in columns})
        for site, own in rows.groupby("_site")
    }
    return run_study(parse_study(world.study()), tables)


def intervals_of(estimate):
    """Ratios are logs."""
    result = msgspec.to_builtins(estimate)
    subgroup = result["subgroups"]["old"]
    parts = {
        "main": result | result["estimands"],
        "subgroup": subgroup | {"effect": subgroup},
        "secondary": result["secondary_outcomes"]["bleed"],
    }
    for part, fields in parts.items():
        yield (part, "risk difference"), _ends(fields["effect"])
        yield (part, "risk if treated"), _ends(fields["arms"]["treated"]["outcome"])
        for kind in ("risk", "hazard", "rate"):
            yield (part, f"{kind} ratio"), np.log(_ends(fields.get(f"{kind}_ratio")))


def _ends(interval):
    return np.array([(interval or {}).get(end) for end in _ENDS], float)


def one_draw(name, seed):
    world = WORLDS[name]
    rows = draw(world, [seed, *name.encode()])
    reference = pooled(world, rows)
    events = follow_up_of(world, rows, "stroke")[1].sum()
    lines = [[*key, *ends, *reference[key], events] for key, ends in intervals_of(run(world, rows).estimate)]
    return pd.DataFrame(lines, columns=["part", "measure", *_ENDS, "pooled", "pooled_error", "events"])


def summary_of(lines):
    errors = lines.estimate - lines.truth
    pooled_errors = lines.pooled - lines.truth
    figures = {
        "covers": ((lines.low <= lines.truth) & (lines.truth <= lines.high)).mean(),
        "pooled covers": (pooled_errors.abs() <= 1.96 * lines.pooled_error).mean(),
        "missing": lines.estimate.isna().mean(),
        "bias": errors.mean() / errors.std(),
        "error": np.sqrt((errors**2).mean() / (pooled_errors**2).mean()),
        "width": ((lines.high - lines.low) / (3.92 * lines.pooled_error)).median(),
    }
    return pd.Series(figures)


@click.command(help=__doc__, context_settings={"show_default": True})
@click.argument("names", nargs=-1, type=click.Choice(list(WORLDS)), metavar="[WORLD]...")
@click.option("--draws", default=200)
@click.option("--first-seed", default=0)
@click.option("--workers", default=4)
@click.option("--out", type=click.Path(dir_okay=False), help="A CSV file for every draw's figures.")
def main(names, draws, first_seed, workers, out):
    tables = []
    with ProcessPoolExecutor(workers) as pool:
        for name in names or WORLDS:
            known = pool.submit(truth, WORLDS[name])
            lines = pd.concat(pool.map(partial(one_draw, name), range(first_seed, first_seed + draws)))
            lines["truth"] = [known.result()[key] for key in zip(lines.part, lines.measure, strict=True)]
            summary = lines.groupby(["part", "measure"], sort=False).apply(summary_of, include_groups=False)
            click.echo(f"\n{name}: {draws} draws, with {lines.events.mean():.0f} events")
            click.echo(summary.to_string(float_format="{:.3f}".format))
            tables.append(lines.assign(world=name))
            if out:
                pd.concat(tables).to_csv(out, index=False)


if __name__ == "__main__":
    main()
