"""At a site that is blank in one trait, that trait's effect must not pass for another's."""

import numpy as np
import pytest

from fedeffect.study.memory import MemoryTable
from tests.combining.profiles.test_modifier_levels import network
from tests.combining.profiles.test_open_predictions import coverage
from tests.worlds.wards import run


def draw(random, rows, at):
    x, rest = random.normal(size=(2, rows))
    return {"x": x, "y": 0.8 * x + 0.6 * rest, "frail": 1.0 * (x + rest > 0)}


@pytest.mark.parametrize("factor", [np.nan, 88.0], ids=["blank", "other units"])
def test_a_modifier_that_a_site_lacks(factor):
    sites = network([6000] * 3, draw, lambda columns: columns["x"])
    sites["site_0"]["x"] *= factor
    finished = run(sites, covariates=["age", "x", "y"], modifiers=["x", "y"])
    profiles = dict(zip("xy", np.random.default_rng(0).uniform(-1, 1, (2, 200)), strict=True))
    (apart,) = finished.predict(MemoryTable.of({"x": [0.5], "y": [-1.0]}))
    assert apart.estimate == pytest.approx(0.5, abs=0.15)
    for site in (None, "site_0", "site_1"):
        assert coverage(finished, profiles, lambda columns: columns["x"], site) > 0.7


def test_a_subgroup_that_a_site_lacks():
    sites = network([6000] * 2, draw, lambda columns: 2 * columns["frail"])
    sites["site_0"]["frail"] *= np.nan
    finished = run(sites, covariates=["age", "x"], modifiers=["x"], subgroups={"weak": "frail = 1"})
    profiles = {"x": np.linspace(-1.5, 1.5, 100), "frail": np.resize([0.0, 1.0], 100)}
    assert coverage(finished, profiles, lambda columns: 2 * columns["frail"]) > 0.7
