"""python -m benchmarks.accuracy.learner [WORLD]...: the learner on totals, beside the oracle.

Each draw is a whole study under the default policy, with its sealing and noise.
"""

import time
from collections.abc import Callable, Iterable
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from itertools import product

import click
import pandas as pd

from benchmarks.accuracy import clinical_worlds
from fedeffect.exact.maths import Z_95
from fedeffect.local.inprocess import run_study
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study

SETS = {
    "ordinary": clinical_worlds.DEVELOPMENT + clinical_worlds.SET_ASIDE,
    "harsh": (
        *("bedside", "steps", "waves", "products", "layers", "pockets"),
        *("warning-score", "mixed-terms", "friedman", "organs", "protocols"),
    ),
    "blind": tuple(f"blind-{number}" for number in range(1, 8)),
}


def table_of(frame: pd.DataFrame) -> MemoryTable:
    columns = {}
    for name, column in frame.items():
        is_number = pd.api.types.is_numeric_dtype(column)
        columns[name] = column.to_numpy() if is_number else column.fillna("").to_numpy(object)
    return MemoryTable.of(columns)


def one_draw(rows: int, sites: int, job: tuple[int, str]) -> dict[str, object]:
    seed, world = job
    draw = clinical_worlds.draw(world, rows, sites, seed)
    truth, oracle, oracle_error = draw.oracle()
    study = {"treatment": "t", "outcome": "y", "covariates": draw.covariates, "estimand": "ate"}
    question = parse_study(study | {"outcome_type": "binary" if draw.binary else "continuous"}).question()
    tables = {f"h{at:03}": table_of(frame) for at, frame in enumerate(draw.tables)}
    largest = []

    def measuring(ask: Callable[..., object], *arguments: Iterable[object]) -> list[object]:
        replies = list(map(ask, *arguments))
        largest.append(max(len(reply) for reply in replies if isinstance(reply, bytes)))
        return replies

    began = time.process_time()
    effect = run_study(question, tables, mapper=measuring).estimate.effect
    return {
        "world": world,
        "gap": ((effect.estimate - oracle) / oracle_error) ** 2,
        "error": ((effect.estimate - truth) / oracle_error) ** 2,
        "width": (effect.high - effect.low) / (2 * Z_95 * oracle_error),
        "coverage": 100.0 * (effect.low <= truth <= effect.high),
        "rounds": len(largest),
        "kB": max(largest) / 1000,
        "core-seconds": time.process_time() - began,
    }


@click.command(context_settings={"show_default": True})
@click.argument("worlds", nargs=-1)
@click.option("--rows", default=4500)
@click.option("--sites", default=30)
@click.option("--draws", default=20, help="Of each world.")
@click.option("--first-seed", default=1000, help="Lower seeds were used in tuning.")
@click.option("--workers", default=4)
def main(worlds: tuple[str, ...], rows: int, sites: int, draws: int, first_seed: int, workers: int) -> None:
    """WORLDS are names of worlds, or of the sets ordinary, harsh and blind.

    The gap from the oracle's estimate and the error are root mean squares, in the oracle's standard errors.
    The width is over the oracle's. kB is a site's largest summary in any round.
    """
    sets = {world: f"({name})" for name in worlds or SETS for world in SETS.get(name, [name])}
    jobs = product(range(first_seed, first_seed + draws), sets)
    with ProcessPoolExecutor(workers) as pool:
        found = pd.DataFrame(pool.map(partial(one_draw, rows, sites), jobs))
    means = pd.concat([found, found.assign(world=found.world.map(sets))]).groupby("world").mean()
    means[["gap", "error"]] **= 0.5
    click.echo(means.round(2).to_string())


if __name__ == "__main__":
    main()
