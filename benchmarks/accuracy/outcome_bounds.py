"""What bounds on a continuous outcome cost: coverage and width over many networks, with default bounds.

Run `python -m benchmarks.accuracy.outcome_bounds [DRAWS]`.
"""

import sys
from collections.abc import Callable
from concurrent.futures import ProcessPoolExecutor
from functools import partial

import numpy as np
from numpy.typing import NDArray

from fedeffect.local.inprocess import run_study
from fedeffect.study.memory import MemoryTable
from fedeffect.study.model import StudyError
from fedeffect.study.parse import parse_study

Floats = NDArray[np.float64]
Errors = Callable[[np.random.Generator, int], Floats]

ERRORS: dict[str, Errors] = {
    "normal": lambda random, rows: random.normal(1, 0.3, rows),
    "log-normal 0.8": lambda random, rows: random.lognormal(-0.32, 0.8, rows),
    "log-normal 1": lambda random, rows: random.lognormal(-0.5, 1, rows),
    "log-normal 1.5": lambda random, rows: random.lognormal(-1.125, 1.5, rows),
    "3% have a cost": lambda random, rows: (random.random(rows) < 0.03) * random.gamma(4, 25 / 3, rows),
}
"""Each has a mean of 1, and multiplies a patient's expected outcome."""
LAWS = {name: (errors, errors, 1.2) for name, errors in ERRORS.items()} | {
    "a longer tail if treated": (ERRORS["log-normal 0.8"], ERRORS["log-normal 1.5"], 0.75),
    "a shorter tail if treated": (ERRORS["log-normal 1.5"], ERRORS["log-normal 0.8"], 1.3),
}
"""The errors of the controls and of the treated, and the mean of the treated."""
NETWORKS = {"20 x 200": [200] * 20, "4 x 1,000": [1000] * 4, "10 x 1,000": [1000] * 10}
CONTROL_MEAN = 1.0


def trial(law: str, network: str, seed: int) -> tuple[float, float, float]:
    """Whether the effect and the treated mean are covered, and the effect's width. NaN for a refusal."""
    random, tables = np.random.default_rng(seed), {}
    if_control, if_treated, treated_mean = LAWS[law]
    for at, rows in enumerate(NETWORKS[network]):
        severity = random.normal(size=rows)
        treated = random.random(rows) < 1 / (1 + np.exp(-0.5 * severity))
        expected = np.where(treated, treated_mean, CONTROL_MEAN) * (1 + 0.3 * np.tanh(severity))
        errors = if_control(random, rows)
        if if_treated is not if_control:
            errors = np.where(treated, if_treated(random, rows), errors)
        columns = {"severity": severity, "treated": 1.0 * treated, "y": expected * errors}
        tables[f"site_{at}"] = MemoryTable.of(columns)
    study = {"treatment": "treated", "outcome": "y", "outcome_type": "continuous", "covariates": ["severity"]}
    try:
        estimate = run_study(parse_study(study | {"features": 4}), tables).estimate
    except StudyError:
        return np.nan, np.nan, np.nan
    effect, mean = estimate.effect, estimate.arms.treated.outcome
    assert mean is not None
    is_covered = effect.low < treated_mean - CONTROL_MEAN < effect.high
    return is_covered, mean.low < treated_mean < mean.high, effect.high - effect.low


def main(draws: int) -> None:
    print("outcome | sites | effect covered | mean covered | median width | 90th centile | refused")
    with ProcessPoolExecutor(4) as pool:
        for law in LAWS:
            for network in NETWORKS:
                found = np.array([*pool.map(partial(trial, law, network), range(draws))])
                effect, mean, _ = np.nanmean(found, 0)
                median, wide = np.nanpercentile(found[:, 2], [50, 90])
                figures = f"{effect:.0%} | {mean:.0%} | {median:.3f} | {wide:.3f}"
                print(law, network, figures, np.isnan(found[:, 0]).sum(), sep=" | ", flush=True)


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 60)
