"""Small row-level studies, run through the whole estimator."""

from functools import cache

import numpy as np

from fedeffect.local.inprocess import run_study
from fedeffect.messages.protocol import Limits
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study

STUDY = {
    "treatment": "treated",
    "outcome": "y",
    "outcome_type": "continuous",
    "covariates": ["age", "frail"],
    "modifiers": ["age"],
    "subgroups": {"old": "age >= 70", "frail": "frail = 1", "ancient": "age >= 200"},
}
CONTROLS = [f"control_{j}" for j in range(6)]


def true_effect(age):
    return 1 + 0.04 * (age - 65)


def patients(seed, rows, shift=0.0):
    """Hospitals differ in age, and so in their mean effect."""
    rng = np.random.default_rng(seed)
    age, frail = rng.normal(65 + 6 * rng.normal(), 10, rows).round(), rng.random(rows) < 0.3
    treated = rng.random(rows) < 1 / (1 + np.exp(0.4 - 0.03 * (age - 65) - 0.5 * frail))
    y = 0.05 * age + frail + treated * (true_effect(age) + shift) + rng.normal(size=rows)
    event = rng.random(rows) < 0.25 + 0.2 * frail - 0.1 * treated
    return {"age": age, "frail": 1.0 * frail, "treated": 1.0 * treated, "y": y, "event": 1.0 * event}


def confounded(seed, rows=6000):
    """A hidden flag raises treatment and doubles every risk. The treatment itself does nothing."""
    rng = np.random.default_rng(seed)
    hidden = rng.random(rows) < 0.5
    columns = {"age": rng.normal(65, 10, rows), "frail": rng.random(rows) < 0.3}
    columns["treated"] = rng.random(rows) < 0.25 + 0.5 * hidden
    for name, risk in {"y": 0.2, **{name: 0.05 + 0.04 * j for j, name in enumerate(CONTROLS)}}.items():
        columns[name] = rng.random(rows) < risk * (1 + hidden)
    return {name: values.astype(float) for name, values in columns.items()}


def run(sites, *, absent=None, mu=1.0, draw=0, **changes):
    """Each `draw` has other noise."""
    tables = {f"site_{index:02}": MemoryTable.of(columns) for index, columns in enumerate(sites)}
    return run_study(
        parse_study(STUDY | changes), tables, absent=absent, limits=Limits(mu=mu, secret=str(draw or ""))
    )


def hospitals(shifts=(0.0,) * 10):
    sizes = np.geomspace(1500, 300, len(shifts)).astype(int)
    return [patients(seed, rows, shift) for seed, (rows, shift) in enumerate(zip(sizes, shifts, strict=True))]


@cache
def sound():
    return run(hospitals())


@cache
def binary():
    return run(hospitals()[:4], outcome="event", outcome_type="binary")
