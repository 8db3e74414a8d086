"""Small hospitals with a plain, known law, written for these tests."""

import math

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.local.inprocess import run_study
from fedeffect.messages.protocol import Limits
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study

EFFECT = 2.0
COVARIATES = ["age", "lab", "diabetes", "payer"]


def ward(rows, seed, age=65.0):
    """The effect on `days` is EFFECT + 0.04 (age - 65). Sicker patients are treated more."""
    random = np.random.default_rng(seed)
    columns = {
        "age": np.rint(random.normal(age, 12, rows)),
        "lab": random.normal(140, 4, rows),
        "diabetes": (random.random(rows) < 0.3) * 1.0,
        "payer": random.choice(np.array(["a", "b", "c"], object), rows, p=[0.5, 0.3, 0.2]),
    }
    risk = (columns["age"] - 65) / 20 - (columns["lab"] - 140) / 10
    risk += 0.5 * columns["diabetes"] - 0.4 * (columns["payer"] == "b")
    treated = random.random(rows) < expit(0.8 * risk - 0.3)
    gain = EFFECT + 0.04 * (columns["age"] - 65)
    return columns | {
        "treated": treated * 1.0,
        "days": 10 + 3 * risk + gain * treated + random.normal(0, 2, rows),
        "died": (random.random(rows) < expit(risk - 1 - 0.8 * treated)) * 1.0,
        "sprain": (random.random(rows) < expit(0.5 * risk - 1.5)) * 1.0,
        "risk": risk,
    }


def wards(*sizes, seed=0):
    return {f"site_{at}": ward(rows, [seed, at], 60.0 + 5 * (at % 3)) for at, rows in enumerate(sizes)}


def study(**changes):
    """Few features, so that no Map round is needed and the tests are quick."""
    base = {"treatment": "treated", "outcome": "days", "outcome_type": "continuous", "features": 4}
    return parse_study(base | {"covariates": COVARIATES} | changes)


EXACT = {"limits": Limits(mu=math.inf)}
BINARY = {"outcome": "died", "outcome_type": "binary"}


def redrawn(draw):
    """Options that redraw all of a study's noise, and change nothing else. Draw 0 is the default's."""
    return {"limits": Limits(secret=str(draw or ""))}


def known(reason):
    return pytest.mark.xfail(strict=True, raises=AssertionError, reason=reason)


def tables(sites):
    return {name: MemoryTable.of(columns) for name, columns in sites.items()}


def run(sites, options=None, **changes):
    return run_study(study(**changes), tables(sites), **options or {})


def joined(sites):
    return {name: np.concatenate([site[name] for site in sites.values()]) for name in sites["site_0"]}


def true_effect(sites):
    return EFFECT + 0.04 * (joined(sites)["age"].mean() - 65)


def rows_of(columns, rows):
    return {name: values[rows] for name, values in columns.items()}


def entry(estimate, site):
    return next(each for each in estimate.sites if each.site == site)


def check(holder, name):
    return next(each for each in holder.diagnostics if each.name == name)


def covers(interval, truth):
    return interval.low < truth < interval.high
