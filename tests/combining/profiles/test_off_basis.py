"""Profile intervals when the effect has ripples as fine as the finest features."""

from functools import cache
from unittest.mock import patch

import numpy as np
import pytest

from fedeffect.combining.totals.profile_fit import ProfileFit
from fedeffect.local.inprocess import run_study
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study

STUDY = {
    "treatment": "treated",
    "outcome": "y",
    "outcome_type": "continuous",
    "covariates": ["x", "z"],
    "modifiers": ["x", "z"],
}
EFFECTS = {
    "linear": lambda x, z: 1 + 0.5 * x,
    "ripple": lambda x, z: 1 + 0.5 * x + 0.7 * np.sin(5 * x),
    "weave": lambda x, z: 1 + 0.5 * x + np.sin(3 * x) * np.cos(2.5 * z),
}
PROFILES = MemoryTable.of(dict(zip("xz", np.random.default_rng(0).uniform(-1.5, 1.5, (2, 200)), strict=True)))


@cache
def study(shape):
    rng, tables = np.random.default_rng(1), {}
    for name, rows in {"large": 12_000, "middle": 4_000, "small": 200}.items():
        x, z = rng.normal(size=(2, rows))
        treated = 1.0 * (rng.random(rows) < 0.5 + 0.2 * np.tanh(x))
        y = 10 * (x + treated * EFFECTS[shape](x, z) + rng.normal(size=rows))
        tables[name] = MemoryTable.of({"x": x, "z": z, "treated": treated, "y": y})
    return run_study(parse_study(STUDY), tables)


def coverage_and_width(shape):
    run = study(shape)
    found = run.predict(PROFILES)
    low, high = np.array([(each.low, each.high) for each in found]).T
    truth = 10 * EFFECTS[shape](*(np.asarray(PROFILES.read(name, 0, 200)) for name in "xz"))
    return np.mean((low < truth) & (truth < high)), np.mean(high - low)


@pytest.mark.parametrize("shape", ["ripple", "weave"])
def test_intervals_cover_ripples(shape):
    assert coverage_and_width(shape)[0] > 0.9


def test_a_linear_effect_pays_little_for_what_the_features_may_miss():
    with patch.multiple(ProfileFit, _too_fine=lambda fit: 0.0, _probed=lambda fit: 0.0):
        unmeasured = coverage_and_width("linear")[1]
    assert coverage_and_width("linear")[1] < 1.2 * unmeasured
