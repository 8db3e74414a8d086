"""Public data with reference answers, split into sites. Each set's source is credited in docs/accuracy.md."""

import multiprocessing
from collections.abc import Iterable, Iterator
from concurrent.futures import ProcessPoolExecutor
from dataclasses import dataclass, replace
from functools import partial
from pathlib import Path
from typing import Any

import numpy as np
import pandas as pd
import pyarrow as pa

from benchmarks.accuracy.figures import Figure
from benchmarks.accuracy.product import memory_table, predictions
from fedeffect.combining.estimate.types import Estimate, Interval
from fedeffect.local.inprocess import Run, run_study
from fedeffect.messages.protocol import Limits
from fedeffect.study.parse import parse_study


@dataclass(frozen=True)
class Reference:
    """The answer on the pooled rows, with its standard error."""

    data_set: str
    site_column: str
    study: dict[str, Any]
    effect: float
    standard_error: float


DRAWS = 24
_IST = "AGE RSBP RDELAY SEX RCONSC RSLEEP RATRIAL RCT RVISINF RHEP24 RASP3 STYPE"
_RHC = (
    "age edu das2d3pc surv2md1 aps1 scoma1 wtkilo1 temp1 meanbp1 resp1 hrt1 wblc1 sod1 pot1 crea1 bili1 alb1 "
    "cardiohx chfhx dementhx psychhx chrpulhx renalhx liverhx gibledhx malighx immunhx transhx amihx sex "
    "race income cat1 cat2 ca dnr1 resp card neuro gastr renal meta seps trauma ortho pafi1 paco21 ph1 hema1"
)
_NHEFS = "sex race age smokeintensity smokeyrs wt71 exercise active"


def _study(treatment: str, outcome: str, outcome_type: str, covariates: list[str]) -> dict[str, Any]:
    return {
        "treatment": treatment,
        "outcome": outcome,
        "outcome_type": outcome_type,
        "covariates": covariates,
    }


REFERENCES = {
    "ist": Reference(
        "ist",
        "COUNTRY",
        _study(
            "RXHEP <> 'N'",
            "ISC14 = 1 OR NK14 = 1",
            "binary",
            [*_IST.split(), *(f"RDEF{i}" for i in range(1, 9))],
        ),
        -0.00895,
        0.00258,
    ),
    "rhc": Reference(
        "rhc", "ninsclas", _study("swang1 = 'RHC'", "t3d30", "continuous", _RHC.split()), -1.259, 0.313
    ),
    "rhc-proxies": Reference(
        "rhc",
        "ninsclas",
        _study("swang1 = 'RHC'", "t3d30", "continuous", _RHC.split()[:-4])
        | {"proxies": {"treatment": ["pafi1", "paco21"], "outcome": ["ph1", "hema1"]}},
        -1.80,
        0.43,
    ),
    "nhefs": Reference(
        "nhefs", "education", _study("qsmk", "wt82_71", "continuous", _NHEFS.split()), 3.4405, 0.5255
    ),
}

# CausalRFF cuts each file into three blocks, trains on a block's first rows and tests on the next ones.
IHDP_BLOCK, IHDP_TRAINING, IHDP_TEST = 249, 50, 100
IHDP_COVARIATES = [f"x{i}" for i in range(1, 26)]
# A site of 50 rows could release nothing under the default limits.
RELAXED = Limits(min_cell=1, rows_per_entry=0.01)


def _run(study: dict[str, Any], sites: Iterable[pd.DataFrame], limits: Limits) -> Run:
    tables = {
        f"site_{i:02}": memory_table(pa.Table.from_pandas(rows, preserve_index=False))
        for i, rows in enumerate(sites)
    }
    return run_study(parse_study(study).question(), tables, limits=limits)


def estimate_of(reference: Reference, data: Path, limits: Limits | None = None) -> Estimate:
    file = data / reference.data_set / f"{reference.data_set}.csv.gz"
    frame = pd.read_csv(file, skipinitialspace=True, low_memory=False)
    return _run(
        reference.study, (rows for _, rows in frame.groupby(reference.site_column)), limits or Limits()
    ).estimate


def references(data: Path, seeds: range, workers: int) -> Iterator[Figure]:
    """Means over studies of the same rows, each with its own seed and noise."""
    with ProcessPoolExecutor(workers, multiprocessing.get_context("spawn")) as pool:
        for name, reference in REFERENCES.items():
            estimates, widths, sites = np.array([*pool.map(partial(_redrawn, reference, data), seeds)]).T
            distances = (estimates - reference.effect) / reference.standard_error
            for title, values, at_most in (
                ("estimate", estimates, None),
                ("distance from the reference, in its SEs", distances * np.sign(distances.mean()), 1),
                ("width / reference's", widths, 1.3 if name in ("ist", "rhc") else None),
                ("sites contributing", sites, None),
            ):
                mean, noise = float(values.mean()), float(values.std()) / max(len(seeds) - 1, 1) ** 0.5
                yield Figure("real", name, title, mean, at_most=at_most, noise=noise, draws=len(seeds))


def _redrawn(reference: Reference, data: Path, seed: int) -> tuple[float, float, int]:
    seeded = replace(reference, study=reference.study | {"seed": seed})
    result = estimate_of(seeded, data, Limits(secret=str(seed)))
    effect = result.effect or Interval(np.nan, np.nan, np.nan)
    width = (effect.high - effect.low) / (3.92 * reference.standard_error)
    return effect.estimate, width, len(result.transfer.sites)


def ihdp(data: Path) -> Iterator[Figure]:
    errors = [_root_pehe(data / "ihdp" / f"ihdp_npci_{number}.csv.gz") for number in range(1, 11)]
    for files, target in ((8, 0.9), (10, 2.1)):
        measured = float(np.mean(errors[:files]))
        yield Figure(
            "ihdp",
            f"files 1-{files}",
            "root PEHE, relaxed site policy",
            measured,
            at_most=target,
            draws=files,
        )


def _root_pehe(file: Path) -> float:
    frame = pd.read_csv(
        file, names=["treatment", "outcome", "counterfactual", "mu0", "mu1", *IHDP_COVARIATES]
    )
    seen = frame[["treatment", "outcome", *IHDP_COVARIATES]]
    sites = (seen[block * IHDP_BLOCK :][:IHDP_TRAINING] for block in range(3))
    study = {**_study("treatment", "outcome", "continuous", IHDP_COVARIATES), "modifiers": IHDP_COVARIATES}
    test = frame[IHDP_TRAINING:][:IHDP_TEST]
    run = _run(study, sites, RELAXED)
    intervals = predictions(run, pa.Table.from_pandas(test[IHDP_COVARIATES]), "site_00")
    # A profile that is like too few of the study's patients gets no effect, so the headline stands in.
    effects = np.array([(interval or run.estimate.effect).estimate for interval in intervals])
    return float(np.sqrt(np.mean((effects - (test["mu1"] - test["mu0"]).to_numpy()) ** 2)))
