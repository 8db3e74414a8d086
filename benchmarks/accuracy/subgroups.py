"""Coverage and width for a subgroup whose column is no covariate, by what that column does.

python -m benchmarks.accuracy.subgroups --sites 4 --rows 2500 [WORLD...]
"""

from concurrent.futures import ProcessPoolExecutor
from functools import partial

import click
import numpy as np
from scipy.special import expit

from fedeffect.local.inprocess import run_study
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study

WORLDS = [
    "idle",
    "prognostic",
    "instrument",
    "confounder",
    "own_confounder",
    "rare_rest",
    "censoring",
    "short",
    "unrecorded",
]
FIGURES = "headline", "subgroup", "contrast", "profile", "curve"


def hospital(world: str, rng: np.random.Generator, rows: int) -> dict[str, np.ndarray]:
    """The treatment does nothing, so every figure's truth is 0."""
    age, lab = rng.normal(size=(2, rows))
    frail = rng.random(rows) < (0.9 if world == "rare_rest" else expit(0.8 * age - 1))
    favoured = {"instrument": 1.0, "confounder": 1.5, "rare_rest": 3.0}.get(world, 0.0)
    by_lab = lab * (np.where(frail, 0.8, -0.2) if world == "own_confounder" else 0.3)
    treated = rng.random(rows) < expit(age / 2 + by_lab + favoured * (frail - frail.mean()))
    severity = age / 2 + by_lab + 1.5 * frail * (world not in ("idle", "instrument"))
    columns = {"age": age, "lab": lab, "frail": frail, "treated": treated}
    if world in ("censoring", "short"):
        day = rng.exponential(600 * np.exp(-severity))
        lost = rng.exponential(np.where(frail & treated, 80, 2000))
        if world == "short":
            lost = np.where(frail, rng.uniform(20, 50, rows), 200)
        return columns | {"y": day < lost, "days": np.minimum(day, lost)}
    is_blank = (world == "unrecorded") & (rng.random(rows) < np.where(frail & treated, 0.6, 0.1))
    return columns | {"y": np.where(is_blank, np.nan, severity + rng.normal(size=rows))}


def intervals(world: str, sites: int, rows: int, seed: int) -> list[tuple[float, ...]]:
    rng = np.random.default_rng(seed)
    tables = {f"site_{at}": MemoryTable.of(hospital(world, rng, rows)) for at in range(sites)}
    study = {"treatment": "treated", "outcome": "y", "outcome_type": "continuous", "modifiers": ["age"]}
    study |= {"covariates": ["age", "lab"], "subgroups": {"weak": "frail = 1"}}  # type: ignore[dict-item]
    if "days" in tables["site_0"].kinds:
        study |= {"outcome_type": "survival", "follow_up": {"time": "days", "horizon": 90}}  # type: ignore[dict-item]
    finished = run_study(parse_study(study).question(), tables)
    found = finished.estimate
    (profile,) = finished.predict(MemoryTable.of({"age": np.zeros(1), "frail": np.ones(1)}))
    contrast = found.contrasts[0].difference if found.contrasts else None
    figures = found.effect, found.subgroups["weak"], contrast, profile, found.modifiers["age"][6].effect
    return [(each.estimate, each.low, each.high) if each else (np.nan,) * 3 for each in figures]


@click.command()
@click.argument("worlds", nargs=-1, type=click.Choice(WORLDS))
@click.option("--sites", default=4)
@click.option("--rows", default=2500)
@click.option("--draws", default=30)
@click.option("--jobs", default=3)
def main(worlds: tuple[str, ...], sites: int, rows: int, draws: int, jobs: int) -> None:
    """For each figure: coverage in percent, mean error in standard errors, and median width."""
    click.echo(" " * 15 + "".join(f"{name:>18}" for name in FIGURES))
    with ProcessPoolExecutor(jobs) as pool:
        for world in worlds or WORLDS:
            found = np.array(list(pool.map(partial(intervals, world, sites, rows), range(draws))), float)
            cells = []
            for figure in found.transpose(1, 0, 2):
                estimate, low, high = figure[~np.isnan(figure[:, 0])].T
                covered, errors = np.mean((low <= 0) & (high >= 0)), np.mean(3.92 * estimate / (high - low))
                cells.append(f"{100 * covered:6.0f}{errors:+6.1f}{np.median(high - low):6.3f}")
            click.echo(f"{world:15}" + "".join(cells))


if __name__ == "__main__":
    main()
