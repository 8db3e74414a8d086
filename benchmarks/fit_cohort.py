"""Whether a cohort loses accuracy by taking its models from a wider one.

    python -m benchmarks.fit_cohort [--rows 30000] [--draws 4] [WORLD ...]

Each subgroup of a world's study is run as a cohort: alone, with `fit_cohort`, and with `noise = 2` as well.
Errors are from the oracle's estimate on the same rows, in its standard errors.
"""

import itertools
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial, reduce
from operator import or_
from typing import Any

import click
import numpy as np

from benchmarks.accuracy.product import memory_table
from fedeffect import synth
from fedeffect.exact.message import Message
from fedeffect.local.inprocess import run_study
from fedeffect.messages import request
from fedeffect.messages.request import header_of
from fedeffect.study.parse import parse_study

WORLDS = ("bedside", "steps", "waves", "products", "pockets", "warning-score", "protocols", "censored")
WAYS = ("alone", "fit_cohort", "and noise")


def _remembered(kept: dict[Any, Any], ask: "partial[Any]", *arguments: Any) -> Iterator[Any]:
    """As a site's outbox does."""
    essence = request.essence(Message.decode(ask.args[0]))
    for site, table, workspace in zip(*arguments, strict=True):
        if not essence or (essence, site) not in kept:
            kept[essence, site] = ask(site, table, workspace)
        yield kept[essence, site]


def _network(rows: int, name: str, seed: int) -> tuple[synth.World, dict[str, synth.Sample]]:
    world = synth.make_world(name, rows / sum(site.rows for site in synth.make_world(name).sites), seed)
    return world, {site.name: synth.sample(world, site.name) for site in world.sites}


def draw(rows: int, case: tuple[str, int]) -> list[list[list[float]]]:
    """For each cohort that shares models, and each way: the error, the width, and whether it covers."""
    world, samples = _network(rows, *case)
    tables = {site: memory_table(each.table) for site, each in samples.items()}
    truth, main = reduce(or_, (each.truth for each in samples.values())), world.study.document()
    mapper, found = partial(_remembered, {}), []
    for subgroup, condition in [*main["subgroups"].items()][:3]:
        cohort = " AND ".join(filter(None, (main.get("cohort"), condition)))
        shared, figures = {"fit_cohort": main.get("cohort", "")}, []
        for changes in (shared | {"noise": 2}, shared, {}):
            question = parse_study(main | {"cohort": cohort, "subgroups": {}} | changes).question()
            run = run_study(question, tables, mapper=mapper)
            if changes and not header_of(run.request).fit_encoding:
                break
            sums, effect = truth.over(run.estimate.transfer.sites).subgroups[subgroup], run.estimate.effect
            error, width = effect.estimate - sums.oracle, (effect.high - effect.low) / 3.92
            covers = effect.low <= sums.effect <= effect.high
            figures.insert(0, [error / sums.oracle_error, width / sums.oracle_error, covers])
        else:
            found.append(figures)
    return found


def horizons(rows: int, case: tuple[str, int]) -> list[list[float]]:
    """How far `fit_horizon` and a new seed move an earlier horizon's estimate; and the widths' ratio."""
    world, samples = _network(rows, *case)
    tables = {site: memory_table(each.table) for site, each in samples.items()}
    main, mapper, found = world.study.document(), partial(_remembered, {}), []
    shared = {"fit_cohort": main.get("cohort", ""), "fit_horizon": main["follow_up"]["horizon"]}
    for horizon in (14, 45):
        study = main | {"follow_up": main["follow_up"] | {"horizon": horizon}}
        ways = ({}, shared, {"seed": 1})
        alone, *others = (run_study(parse_study(study | way), tables, mapper=mapper).estimate for way in ways)
        widths = [each.effect.high - each.effect.low for each in (alone, others[0])]
        moves = [(each.effect.estimate - alone.effect.estimate) / alone.standard_error for each in others]
        found.append([*moves, widths[1] / widths[0]])
    return found


def _line(label: str, found: list[list[list[float]]]) -> str:
    cells = (
        f"{np.sqrt(np.mean(error**2)):.2f} {np.mean(width):.2f} {int(covers.sum()):>3}"
        for error, width, covers in np.transpose(found, (1, 2, 0))
    )
    return f"{label:<14}{len(found):>4}   " + "   ".join(cells)


@click.command(help=__doc__)
@click.argument("worlds", nargs=-1)
@click.option("--rows", default=30_000)
@click.option("--draws", default=4)
@click.option("--cores", default=3)
@click.option(
    "--horizons", "of_horizons", is_flag=True, help="Judge `fit_horizon` in survival worlds instead."
)
def main(worlds: tuple[str, ...], rows: int, draws: int, cores: int, of_horizons: bool) -> None:
    if of_horizons:
        with ProcessPoolExecutor(cores) as pool:
            cases = itertools.product(("censored", "landmark"), range(100, 100 + draws))
            moves, by_seed, widths = np.concatenate([*pool.map(partial(horizons, rows), cases)]).T
        print(
            f"{len(moves)} estimates moved {moves.mean():.2f} (SD {moves.std():.2f}) standard errors;",
            end=" ",
        )
        print(f"a new seed moves them {by_seed.std():.2f}; intervals were {widths.mean():.2f} times as wide")
        return
    print(f"world, cohorts; and for {', '.join(WAYS)}: root mean square error, width, how many cover")
    worlds, every = worlds or WORLDS, []
    with ProcessPoolExecutor(cores) as pool:
        drawn = pool.map(partial(draw, rows), itertools.product(worlds, range(100, 100 + draws)))
        for world in worlds:
            if found := [each for cohorts in itertools.islice(drawn, draws) for each in cohorts]:
                print(_line(world, found), flush=True)
                every += found
    print(_line("all", every))


if __name__ == "__main__":
    main()
