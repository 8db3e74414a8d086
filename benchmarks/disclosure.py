"""What the noise costs, and what it hides.

    python -m benchmarks.disclosure [trial] [widths] [guesses] [lone] [--data FOLDER] [--draws N]

`trial` needs the International Stroke Trial in FOLDER/ist. Widths are over those without noise.
"""

import argparse
import math
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ProcessPoolExecutor
from dataclasses import replace
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa
from scipy.special import expit
from scipy.stats import rankdata

from benchmarks.accuracy.product import memory_table
from fedeffect.combining.estimate.types import Interval
from fedeffect.local.inprocess import Run, run_study
from fedeffect.messages.protocol import Limits
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study
from fedeffect.study.table import Table

Columns = dict[str, Any]
Spread = Callable[..., Any]

FLAGS = ("a", "b", "c", "d")
STUDY = {"treatment": "treated", "outcome": "y", "outcome_type": "binary", "covariates": ["x", *FLAGS]}
SUBGROUPS = {"subgroups": {flag: f"{flag} = 1" for flag in FLAGS}}

HEPARIN = {
    "treatment": "RXHEP <> 'N'",
    "outcome": "ID14",
    "outcome_type": "binary",
    "covariates": ["AGE", "RSBP", "RDELAY", "SEX", "RCONSC", "RATRIAL", "RCT", "STYPE"],
    "subgroups": {"af": "RATRIAL = 'Y'", "old": "AGE >= 75", "male": "SEX = 'M'", "alert": "RCONSC = 'F'"},
}
_STROKE = "ISC14 = 1 OR NK14 = 1"
_COHORTS = ("AGE >= 18", "AGE >= 40", "AGE < 90", "RCONSC <> 'U'", "RHEP24 = 'N'", "RSBP <= 220")
_COHORTS += ("RDELAY <= 24", "RCT = 'Y'", "RXHEP IN ('L', 'N')", "RXHEP IN ('M', 'H', 'N')")
ANALYSES: list[dict[str, Any]] = [
    *({"outcome": text} for text in ("ID14", "ISC14", "H14", _STROKE, f"{_STROKE} OR H14 = 1")),
    {"outcome": f"ID14 = 1 OR {_STROKE} OR H14 = 1"},
    {"outcome": "OCCODE IN (1, 2)", "cohort": "OCCODE IN (1, 2, 3, 4)"},
    *({"cohort": text} for text in _COHORTS),
    {"cohort": "RXHEP <> 'N'", "treatment": "RXHEP IN ('M', 'H')"},
    {"treatment": "RXASP = 'Y'"},
    *(
        {"outcome": "DIED", "outcome_type": "survival", "follow_up": {"time": "TD", "horizon": days}}
        for days in (180, 90, 30, 28)
    ),
]


def width(found: Any) -> float:
    return math.nan if found is None or found.low is None else float(found.high - found.low)


def covers(found: Interval | None, truth: float) -> float:
    return math.nan if found is None else float(found.low <= truth <= found.high)


def both(study: Mapping[str, Any], tables: Mapping[str, Table], secret: str = "") -> tuple[Run, Run]:
    question = parse_study(dict(study)).question()
    noisy, exact = (run_study(question, tables, limits=Limits(mu=mu, secret=secret)) for mu in (1, math.inf))
    return noisy, exact


def _analysis(data: Path, change: Mapping[str, Any]) -> tuple[int, float, list[float]]:
    frame = pd.read_csv(data / "ist" / "ist.csv.gz", low_memory=False, encoding="latin1")
    tables = {
        name: memory_table(pa.Table.from_pandas(frame[name == frame.COUNTRY], preserve_index=False))
        for name in frame.COUNTRY.value_counts().index[:17]
    }
    noisy, exact = (run.estimate for run in both(HEPARIN | change, tables))
    subgroups = [width(noisy.subgroups[name]) / width(exact.subgroups[name]) for name in exact.subgroups]
    included = sum(site.status == "included" for site in noisy.sites)
    return included, width(noisy.effect) / width(exact.effect), subgroups


def trial(data: Path, spread: Spread) -> Iterator[str]:
    included, headlines, subgroups = zip(*spread(partial(_analysis, data), ANALYSES), strict=True)
    yield f"analyses with all 17 sites: {included.count(17)} of {len(ANALYSES)}"
    yield f"headline width: median {np.median(headlines):.3f}, worst {max(headlines):.3f}"
    yield f"subgroups' width: median {np.nanmedian(subgroups):.3f}, worst {np.nanmax(subgroups):.3f}"


def hospital(random: np.random.Generator, rows: int, risk: float | None) -> Columns:
    """Confounded by x. With no `risk` the outcome is a skewed cost. `effect` is each patient's own."""
    columns: Columns = {flag: 1.0 * (random.random(rows) < 0.5) for flag in FLAGS}
    x = random.normal(size=rows)
    treated = random.random(rows) < expit(0.6 * x)
    usual = np.exp(0.3 * x) if risk is None else 2 * risk * expit(0.7 * x)
    effect = -usual * (0.1 + 0.2 * columns["a"])
    mean = usual + effect * treated
    y = mean * random.lognormal(-0.5, 1, rows) if risk is None else 1.0 * (random.random(rows) < mean)
    return columns | {"x": x, "treated": 1.0 * treated, "y": y, "effect": effect, "n": np.arange(rows)}


def _study(risk: float | None) -> dict[str, Any]:
    return STUDY | {"outcome_type": "continuous" if risk is None else "binary", "features": 4}


def _network(sites: int, rows: int, risk: float | None, seed: int) -> list[list[float]]:
    """Widths and then coverage, with noise and without."""
    random = np.random.default_rng([seed, sites, rows])
    made = {f"site_{at:03}": hospital(random, rows, risk) for at in range(sites)}
    effect, flag = (np.concatenate([site[name] for site in made.values()]) for name in ("effect", "a"))
    inside, outside = effect[flag == 1].mean(), effect[flag == 0].mean()
    profile = MemoryTable.of({"x": np.array([0.5]), "a": np.ones(1)})
    at_profile = -0.3 * (math.exp(0.15) if risk is None else 2 * risk * expit(0.35))
    study = _study(risk) | SUBGROUPS | {"modifiers": ["x", "a"]}
    found = []
    for run in both(study, {name: MemoryTable.of(site) for name, site in made.items()}):
        estimate = run.estimate
        group = estimate.subgroups["a"]
        contrast = next(
            (c.difference for c in estimate.contrasts if (c.subgroup, c.against) == ("a", None)), None
        )
        shown = [
            (estimate.effect, effect.mean()),
            (None if group.low is None else group, inside),
            (contrast, inside - outside),
            (
                estimate.estimands.treated,
                np.concatenate([s["effect"][s["treated"] == 1] for s in made.values()]).mean(),
            ),
            (estimate.sites[0].own, made["site_000"]["effect"].mean()),
            (run.predict(profile)[0], at_profile),
        ]
        discordance = float(any(site.status == "discordant" for site in estimate.sites))
        found.append([*(width(each) for each, _ in shown), *(covers(*pair) for pair in shown), discordance])
    return found


def widths(draws: int, spread: Spread) -> Iterator[str]:
    yield "sites, rows, risk: headline, subgroup, contrast, treated, a site's own, profile; any discordant"
    for design in ((20, 100, 0.2), (10, 1000, 0.01), (10, 1000, 0.2), (4, 20_000, 0.2), (10, 1000, None)):
        noisy, exact = np.array(list(spread(partial(_network, *design), range(draws)))).swapaxes(0, 1)
        ratios = np.nanmean(noisy[:, :6], 0) / np.nanmean(exact[:, :6], 0)
        yield f"{design}: width {np.round(ratios, 2)}"
        for name, runs in (("noisy", noisy), ("exact", exact)):
            yield f"  {name} coverage {np.round(100 * np.nanmean(runs[:, 6:], 0))}"


def _pair(rows: int, risk: float, seed: int) -> tuple[float, float]:
    """A treated patient's outcome, and the best linear reading of it from studies with and without them."""
    columns = hospital(np.random.default_rng([seed, rows]), rows, risk)
    columns["treated"][0], columns["y"][0], columns["patient_id"] = 1.0, seed % 2, columns["n"]
    readings = []
    for cohort in ("n >= 0", "n >= 1"):
        study = parse_study(_study(risk) | SUBGROUPS | {"cohort": cohort})
        estimate = run_study(
            study, {"site": MemoryTable.of(columns)}, limits=Limits(secret=str(seed))
        ).estimate
        parts = [(estimate.subgroups[flag], 2 * columns[flag][0] - 1) for flag in FLAGS]
        apart = sum(
            sign * (part.estimate - estimate.effect.estimate) for part, sign in parts if part.estimate
        )
        readings.append(rows * (0.5 * estimate.arms.treated.outcome.estimate + 0.02 * apart))
    return seed % 2, readings[0] - readings[1]


def _right(truth: Any, marks: Any) -> float:
    """Of guesses that take the upper half of the marks for a yes."""
    return float(100 * np.mean((rankdata(marks) > len(marks) / 2) == np.asarray(truth)))


def guesses(draws: int, spread: Spread) -> Iterator[str]:
    for design in ((100, 0.2), (1000, 0.01), (1000, 0.2)):
        found = np.array(list(spread(partial(_pair, *design), range(10 * draws))))
        yield f"{design}: one outcome from two studies, {_right(*found.T):.1f}% right"


def _lone(risk: float | None, seed: int) -> list[tuple[float, float, float, float]]:
    """For each flag of the patient who stands out: the truth, and marks from the result and the bundle."""
    random = np.random.default_rng([seed, 7])
    made = {f"site_{at}": hospital(random, 1500, risk) for at in range(6)}
    lone = made["site_0"]
    lone["treated"][0], lone["y"][0] = 1.0, 1e6 if risk is None else 1.0
    tables = {name: MemoryTable.of(site) for name, site in made.items()}
    run = run_study(parse_study(_study(risk) | SUBGROUPS), tables, limits=Limits(secret=str(seed)))
    alone = replace(run, summaries={"site_0": run.summaries["site_0"]}).estimate
    highest = max(run.estimate.sites, key=lambda site: site.own.estimate).site == "site_0"
    return [
        (
            lone[flag][0],
            *(each.subgroups[flag].estimate - each.effect.estimate for each in (run.estimate, alone)),
            highest,
        )
        for flag in FLAGS
    ]


def lone(draws: int, spread: Spread) -> Iterator[str]:
    for name, risk in (("a lone event", 0.0), ("an extreme cost", None)):
        truth, result, bundle, site = np.concatenate(list(spread(partial(_lone, risk), range(3 * draws)))).T
        yield (
            f"{name}: a trait from the result {_right(truth, result):.1f}%, from the site's summary "
            f"{_right(truth, bundle):.1f}%; the hospital, of 6, {100 * site.mean():.0f}%"
        )


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("parts", nargs="*", default=["widths", "guesses", "lone"])
    parser.add_argument("--data", type=Path)
    parser.add_argument("--draws", type=int, default=200)
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    parts = {"widths": widths, "guesses": guesses, "lone": lone}
    with ProcessPoolExecutor(options.jobs) as pool:
        for part in options.parts:
            lines = trial(options.data, pool.map) if part == "trial" else parts[part](options.draws, pool.map)
            for line in lines:
                print(line, flush=True)


if __name__ == "__main__":
    main()
