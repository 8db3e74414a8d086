"""Patient-level effects from the shared Fourier features, against the small basis on the same summaries.

python -m benchmarks.fourier [--rows N] [--seeds N] [--modifiers 2|6] [SHAPE]...

Forty sites have Meridian's sizes and its patients. Each effect is added to a 20% risk, and the studies go
through the product's own rounds. Errors and half-widths are in ten-thousandths.
"""

import time
from collections.abc import Callable, Mapping
from concurrent.futures import ProcessPoolExecutor
from functools import cache, partial
from typing import Any
from unittest.mock import patch

import click
import numpy as np
import pyarrow as pa
import threadpoolctl
from scipy.special import expit

from benchmarks.accuracy.product import predictions
from fedeffect import synth
from fedeffect.exact.maths import Floats
from fedeffect.local.inprocess import Run, run_study
from fedeffect.study.memory import MemoryTable
from fedeffect.study.model import Question
from fedeffect.synth.scenarios import MERIDIAN

NUMBERS, FLAGS = ("age", "creatinine", "haemoglobin", "systolic_bp"), ("diabetes", "heart_failure")
Columns = Mapping[str, Any]

SHAPES: dict[str, Callable[..., Floats]] = {
    "linear": lambda a, c, *_: 0.015 * a - 0.01 * c,
    "smooth": lambda a, c, *_: (
        0.03 * np.tanh(a) - 0.008 * np.square(c.clip(-2.5, 2.5)) + 0.006 * np.tanh(a * c)
    ),
    "steps": lambda a, c, *_: 0.03 * (a > 0.5) - 0.025 * (c > -0.3) + 0.01 * np.abs(a),
    "ripple": lambda a, c, *_: 0.02 * np.sin(3 * a) * np.cos(2 * c) + 0.01 * a,
    "corner": lambda a, c, *_: -0.04 * (a > 0.4) * (c < 0.2) + 0.015 * np.maximum(c - 0.5, 0),
    "pocket": lambda a, c, *_: 0.06 * np.exp(-2 * np.square(a - 0.5) - 2 * np.square(c + 0.4)),
    "flags": lambda a, c, h, s, d, f: 0.03 * f * c.clip(0) - 0.03 * d * expit(3 * a - 1) - 0.012 * np.abs(h),
    "oblique": lambda a, c, h, s, d, f: 0.025 * np.tanh(0.8 * a - 0.7 * c + 0.6 * h - 0.5 * s + d - 0.5),
    "pocket-3": lambda a, c, h, *_: 0.06 * np.exp(-np.square([a - 0.5, c - 0.6, h + 0.5]).sum(axis=0)),
}
TWO_WAY = list(SHAPES)[:6]


@cache
def _pool(site: int) -> Columns:
    """A site's own kinds of patients, with blanks, ties and skew."""
    world = synth.make_world("meridian", 0.01)
    rows = 40_000 / world.sites[site].rows
    table = synth.sample(synth.make_world("meridian", 0.01 * rows), world.sites[site].name).table
    return {name: table[name].to_numpy().astype(np.float32) for name in NUMBERS + FLAGS}


def patients(site: int, rows: int, random: np.random.Generator) -> dict[str, Any]:
    """Drawn from the site's pool, with the numbers jittered so that no two are the same."""
    pool = _pool(site)
    drawn = random.integers(len(pool["age"]), size=rows)
    columns = {name: values[drawn] for name, values in pool.items()}
    for name in NUMBERS:
        columns[name] *= np.exp(0.02 * random.standard_normal(rows, np.float32))
    return columns


def scores(columns: Columns) -> list[Floats]:
    a, c, h, s = (columns[name] for name in NUMBERS)
    numbers = (a - 63) / 14, np.log(c / 1.2) / 0.4, (h - 12) / 2, (s - 130) / 21
    return [*(np.nan_to_num(each).clip(-4, 4) for each in numbers), *(columns[name] for name in FLAGS)]


def hospital(site: int, rows: int, shape: str, seed: int) -> MemoryTable:
    random = np.random.default_rng([seed, site])
    columns = patients(site, rows, random)
    x = scores(columns)
    treated = random.random(rows) < expit(0.5 * x[0] - 0.3 * x[1] - 0.3)
    risk = 0.1 + 0.3 * expit(0.7 * x[0] + 0.5 * x[1] - 0.8) + treated * SHAPES[shape](*x)
    columns |= {"treated": treated, "y": random.random(rows) < risk}
    return MemoryTable(np.arange(rows, dtype=np.uint64) * np.uint64(2**64 // rows), columns)


def study(shape: str, rows: int, modifiers: int, seed: int) -> Run:
    named = NUMBERS[:2] if modifiers == 2 else NUMBERS + FLAGS
    question = Question(
        treatment="treated",
        outcome="y",
        outcome_type="binary",
        covariates=NUMBERS + FLAGS,
        modifiers=named,
        features=12,
        seed=seed,
    )
    sizes = MERIDIAN.rows(rows / MERIDIAN.total)
    return run_study(question, {f"site_{at:02}": hospital(at, n, shape, seed) for at, n in enumerate(sizes)})


def judged(run: Run, shape: str, site: int | None = None) -> Floats:
    """(features or small basis, error or half-width, profile)."""
    random, sizes = np.random.default_rng(0), MERIDIAN.rows(2000 / MERIDIAN.total * 2)
    parts = [patients(at, n, random) for at, n in (enumerate(sizes) if site is None else [(site, 2000)])]
    columns = {name: np.concatenate([part[name] for part in parts]) for name in parts[0]}
    truth, name = SHAPES[shape](*scores(columns)), None if site is None else f"site_{site:02}"
    fine = predictions(run, pa.table(columns), name)
    with patch("fedeffect.combining.estimate.assemble.refined", lambda _, psi, *__: [None] * len(psi)):
        coarse = predictions(run, pa.table(columns), name)
    rows = [at for at, each in enumerate(fine) if each]
    return np.array(
        [
            np.array(
                [(found[at].estimate - truth[at], (found[at].high - found[at].low) / 2) for at in rows]
            ).T
            for found in (fine, coarse)
        ]
    )


def _trial(rows: int, modifiers: int, job: tuple[str, int]) -> tuple[Floats, Floats, float]:
    run = study(job[0], rows, modifiers, job[1])
    began = time.process_time()
    return judged(run, job[0]), judged(run, job[0], 35), time.process_time() - began


def figures(found: Floats) -> Floats:
    error, half = found[:, 0], found[:, 1]
    return np.array([np.sqrt(np.mean(error**2, 1)), np.median(half, 1), np.mean(np.abs(error) < half, 1)])


def _line(name: str, each: Floats) -> str:
    cells = (f"{1e4 * error:5.1f} {1e4 * half:5.1f} {covered:4.0%}" for error, half, covered in each.T)
    return f"{name:9}" + " | ".join(cells)


@click.command(help=__doc__)
@click.argument("shapes", nargs=-1, type=click.Choice(list(SHAPES)))
@click.option("--rows", default=6_000_000)
@click.option("--seeds", default=2)
@click.option("--first-seed", default=0)
@click.option("--modifiers", type=click.Choice([2, 6]), default=6)
@click.option("--jobs", default=4)
def main(shapes: tuple[str, ...], rows: int, seeds: int, first_seed: int, modifiers: int, jobs: int) -> None:
    print("error, half-width and coverage: features | small basis | at a small site: features | small basis")
    shapes, every = shapes or tuple(SHAPES if modifiers == 6 else TWO_WAY), []
    for site in range(MERIDIAN.sites):
        _pool(site)
    with ProcessPoolExecutor(jobs, initializer=threadpoolctl.threadpool_limits, initargs=(1,)) as pool:
        trials = [(shape, first_seed + seed) for shape in shapes for seed in range(seeds)]
        done = pool.map(partial(_trial, rows, modifiers), trials)
        for shape in shapes:
            network, site, _ = zip(*(next(done) for _ in range(seeds)), strict=True)
            every.append(np.hstack([figures(np.concatenate(part, axis=-1)) for part in (network, site)]))
            print(_line(shape, every[-1]), flush=True)
    means = np.vstack([np.exp(np.mean(np.log(every), axis=0))[:2], np.mean(every, axis=0)[2]])
    print(_line("mean", means))
    print(
        "features over the small basis: error {:.2f}, half-width {:.2f}".format(
            *(means[:2, 0] / means[:2, 1])
        )
    )


if __name__ == "__main__":
    main()
