"""The product beside the pooled analysis, on the same draws of each plasmode world."""

import multiprocessing
from collections.abc import Iterator
from concurrent.futures import ProcessPoolExecutor
from functools import partial
from pathlib import Path

from benchmarks.accuracy import measures as m
from benchmarks.accuracy import pooled
from benchmarks.accuracy.figures import Figure, Measure
from benchmarks.accuracy.plasmode.worlds import NAMES, World, world
from benchmarks.accuracy.product import memory_table
from benchmarks.accuracy.records import Draw, Product, Scored
from fedeffect.exact.maths import Floats
from fedeffect.local.inprocess import Run, run_study
from fedeffect.messages.protocol import Limits
from fedeffect.study.parse import parse_study

DRAWS = 120
_POOLED_COVERAGE = Measure("pooled rows' coverage", m.coverage(m.pooled))
_BESIDE_POOLED = (
    Measure("network width / pooled rows'", m.ratio(m.width(m.headline), m.width(m.pooled)), at_most=1.15),
    Measure("network error / pooled rows'", m.ratio(m.error(m.headline), m.error(m.pooled)), at_most=1.15),
)


def federated(its: World, outcome: Floats, seed: int) -> Run:
    tables = {f"site_{at}": memory_table(table) for at, table in enumerate(its.tables(outcome))}
    return run_study(
        parse_study(its.study | {"seed": seed}).question(), tables, limits=Limits(secret=str(seed))
    )


def draw(name: str, data: Path, seed: int) -> Draw:
    """Widths and errors are in one unit for all of a world's draws, so their ratios are of plain means."""
    its = world(name, data)
    outcome, truth = its.draw(seed)
    headline = Scored(truth, federated(its, outcome, seed).estimate.effect, oracle_error=1.0)
    fit = pooled.aipw(its.terms, its.treated.astype(float), outcome, its.study, shuffled=True)
    return Draw(Product(headline, None, truth, {}, (), {}, 0.0, name), None, fit)


def figures(data: Path, seeds: range, workers: int) -> Iterator[Figure]:
    """Intervals should cover 93% of the time, or as often as the pooled analysis's."""
    with ProcessPoolExecutor(workers, multiprocessing.get_context("spawn")) as pool:
        for name in NAMES:
            draws = list(pool.map(partial(draw, name, data), seeds))
            theirs = _POOLED_COVERAGE.figure("plasmode", name, draws)
            ours = Measure("network coverage", m.coverage(m.headline), at_least=min(0.93, theirs.measured))
            yield ours.figure("plasmode", name, draws)
            yield theirs
            yield from (measure.figure("plasmode", name, draws) for measure in _BESIDE_POOLED)
