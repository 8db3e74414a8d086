"""What a subtle miscoding at one site does to the estimate, and how often that site is left out.

    python -m benchmarks.miscodings [--draws 12] [--only WORD]

The error is against the same draw with the column as it should be: whole, or blank where it is unknown.
"""

import argparse
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, field
from itertools import repeat
from typing import Any

import numpy as np

from fedeffect.combining.estimate.types import Estimate
from fedeffect.exact.maths import Floats, expit
from fedeffect.local.inprocess import run_study
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study

Columns = dict[str, Floats]
_STUDY = {
    "treatment": "treated",
    "outcome": "died",
    "outcome_type": "binary",
    "covariates": ["age", "lab", "frail", "sodium"],
}
_PRESSURE = {"outcome": "pressure", "outcome_type": "continuous"}


@dataclass(frozen=True)
class Case:
    column: str
    wrong: Callable[[Columns], Floats]
    study: dict[str, Any] = field(default_factory=dict)
    right: Callable[[Columns], Floats] | None = None
    rows: int = 8000
    sites: int = 4
    logit: float = -1.0  # of the outcome, at the mean risk
    signal: float = 1.0  # how well the covariates predict it


def _hospital(case: Case, seed: list[int]) -> Columns:
    random, rows = np.random.default_rng(seed), case.rows
    age, lab = np.rint(random.normal(random.normal(65, 3), 12, rows)), random.lognormal(0, 0.35, rows)
    frail, sodium = 1.0 * (random.random(rows) < 0.3), random.normal(139, 4, rows).round()
    risk = (age - 65) / 24 + 1.5 * np.log(lab) + frail - 0.3
    treated = 1.0 * (random.random(rows) < expit(0.9 * risk))
    return {
        "age": age,
        "lab": lab.round(2),
        "frail": frail,
        "sodium": sodium,
        "tight": np.rint(139 + 12 * np.log(lab)),
        "treated": treated,
        "died": 1.0 * (random.random(rows) < expit(case.logit + case.signal * risk - 0.5 * treated)),
        "pressure": np.rint(135 + 8 * risk - (5 + (sodium - 139) / 2) * treated + random.normal(0, 12, rows)),
        "unknown": random.random(rows) < expit(treated - risk - 1.5),
    }


def _unknown_as(column: str, code: float, study: dict[str, Any]) -> Case:
    def filled(value: float) -> Callable[[Columns], Floats]:
        return lambda site: np.where(site["unknown"], value, site[column])

    return Case(column, filled(code), study, filled(np.nan))


def _scaled(column: str, factor: float, study: dict[str, Any]) -> Case:
    return Case(column, lambda site: site[column] * factor, study)


def _reversed(column: str, **settings: Any) -> Case:
    return Case(column, lambda site: 1 - site[column], **settings)


CASES = {
    "zeros for a confounder": _scaled("frail", 0, {}),
    "zeros for the outcome": _scaled("died", 0, {}),
    "zeros for an exclusion": _scaled("frail", 0, {"cohort": "frail = 0", "covariates": ["age", "lab"]}),
    "unknown confounder as 0": _unknown_as("lab", 0, {}),
    "unknown confounder as 999": _unknown_as("lab", 999, {}),
    "unknown tight confounder as 0": _unknown_as("tight", 0, {"covariates": ["age", "tight", "frail"]}),
    "unknown outcome as 0": _unknown_as("pressure", 0, _PRESSURE),
    "unknown in a cohort as 0": _unknown_as("sodium", 0, _PRESSURE | {"cohort": "sodium < 135"}),
    "units x 1.4 in a confounder": _scaled("lab", 1.4, {}),
    "units x 1.4 in an outcome": _scaled("pressure", 1.4, _PRESSURE),
    "units x 1.2 in an outcome": _scaled("pressure", 1.2, _PRESSURE),
    "units x 1.2 in a tight cohort": _scaled("sodium", 1.2, _PRESSURE | {"cohort": "sodium > 140"}),
    "units x 1.4 in a wide cohort": _scaled("lab", 1.4, {"cohort": "lab > 1"}),
    "reversed confounder, 4 x 500": _reversed("frail", rows=500),
    "reversed arms, 4 x 500": _reversed("treated", rows=500),
    "reversed arms, 6 x 500": _reversed("treated", rows=500, sites=6),
    **{
        f"reversed outcome of {rate}, {how}, {sites} x {rows}": _reversed(
            "died", rows=rows, sites=sites, logit=logit, signal=signal
        )
        for rate, logit in (("33%", -0.5), ("50%", 0.25))
        for how, signal in (("AUC 0.73", 1.0), ("AUC 0.6", 0.4))
        for sites, rows in ((3, 700), (4, 500), (8, 400))
    },
}


def _draw(name: str, seed: int) -> list[float]:
    case = CASES[name]
    sites = [_hospital(case, [seed, at]) for at in range(case.sites)]

    def estimate(column: Floats) -> Estimate:
        tables = [sites[0] | {case.column: column}, *sites[1:]]
        named = {f"site_{at}": MemoryTable.of(table) for at, table in enumerate(tables)}
        return run_study(parse_study(_STUDY | case.study), named).estimate

    right = estimate(case.right(sites[0]) if case.right else sites[0][case.column])
    wrong = estimate(case.wrong(sites[0]))
    return [
        wrong.effect.estimate - right.effect.estimate,
        (right.effect.high - right.effect.low) / 2,
        wrong.effect.low < right.effect.estimate < wrong.effect.high,
        wrong.sites[0].status != "included",
        np.mean([site.status != "included" for site in (*right.sites, *wrong.sites[1:])]),
    ]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--draws", type=int, default=12)
    parser.add_argument("--only", default="")
    parser.add_argument("--jobs", type=int, default=4)
    options = parser.parse_args()
    print(f"{'':44}   error  half-width  holds it  left out  sound sites left out")
    with ProcessPoolExecutor(options.jobs) as pool:
        for name in (name for name in CASES if options.only in name):
            error, width, holds, out, false = np.mean(
                [*pool.map(_draw, repeat(name), range(options.draws))], 0
            )
            print(f"{name:44}{error:8.4f}{width:12.4f}{holds:10.0%}{out:10.0%}{false:10.1%}", flush=True)


if __name__ == "__main__":
    main()
