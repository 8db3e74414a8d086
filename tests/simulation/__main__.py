"""Runs seeded fault schedules: `python -m tests.simulation --schedules 10000`. A seed replays exactly."""

import logging
import os
from collections import Counter
from concurrent.futures import ProcessPoolExecutor
from contextlib import nullcontext
from functools import partial

import click

from tests.simulation.catalogue import SCENARIOS, run_schedule, scenario_for
from tests.simulation.mutants import MUTANTS
from tests.simulation.world import Violation


def attempt(scenario, mutant, seed):
    scenario = scenario or scenario_for(seed)
    with MUTANTS[mutant].applied() if mutant else nullcontext():
        try:
            return run_schedule(scenario, seed) + Counter([f"{scenario} schedules"]), None
        except Violation as violation:
            return Counter(
                [f"FAILED {violation.checker}"]
            ), f"--scenario {scenario} --first {seed}  {violation}"


@click.command(help=__doc__)
@click.option("--schedules", default=10_000, show_default=True)
@click.option("--first", default=0, help="The first seed.")
@click.option("--scenario", type=click.Choice(list(SCENARIOS)), help="Default: a mix of all.")
@click.option("--mutant", type=click.Choice(list(MUTANTS)), help="Take one protection out.")
@click.option("--jobs", default=os.cpu_count())
def main(schedules, first, scenario, mutant, jobs):
    logging.disable()
    scenario = scenario or (mutant and MUTANTS[mutant].scenario)
    total, failures = Counter(), 0
    with ProcessPoolExecutor(jobs) as pool:
        seeds = range(first, first + schedules)
        for tally, failure in pool.map(partial(attempt, scenario, mutant), seeds, chunksize=5):
            total += tally
            failures += bool(failure)
            if failure and failures <= 10:
                print(failure, flush=True)
    print(", ".join(f"{name} {number:,}" for name, number in sorted(total.items())))
    print(f"{failures} of {schedules} schedules failed")
    raise SystemExit(bool(failures))


if __name__ == "__main__":
    main()
