"""Intervals allow for flags that are too rare at each site for any model to use."""

import numpy as np

from tests.estimation.pipeline import test_modifier_levels as levels
from tests.estimation.pipeline.bedside import network, studied
from tests.estimation.pipeline.wards import covers, run


def test_rare_flags_that_point_both_ways_are_allowed_for():
    flags = {f"rare_{at}": 0.01 for at in range(30)}

    def severity(c):
        return 1.5 * sum((-1) ** at * c[flag] for at, flag in enumerate(flags))

    found = studied(network(0, severity, (200,) * 40, -1.0, -2.2, **flags), features=4).estimate
    assert covers(found.effect, 0)
    assert found.bias_allowance < 0.06


def test_hospitals_own_traits_are_not_taken_for_rare_flags():
    sites = network(0, lambda c: 0 * c["age"], (2000,) * 4)
    for at, columns in enumerate(sites.values()):
        columns["treated"] = 1.0 * (np.random.default_rng(at).random(2000) < 0.2 + 0.2 * at)
        columns |= {f"trait_{kind}": np.full(2000, 1.0 * (at == kind)) for kind in range(4)}
    found = studied(sites, features=4).estimate
    assert found.bias_allowance < 0.3 * found.standard_error


def idle_flags(random, rows, at):
    return {f"rare_{flag}": 1.0 * (random.random(rows) < 0.01) for flag in range(30)}


def test_idle_flags_are_allowed_only_the_variation_that_the_models_leave():
    sites = levels.network([400] * 8, idle_flags, lambda c: 1.0)
    for columns in sites.values():
        columns["days"] += 8 * columns["age"]
    found = run(sites, covariates=["age", *(f"rare_{flag}" for flag in range(30))]).estimate
    assert found.bias_allowance < 6 * found.standard_error


def test_a_warning_says_when_rare_flags_are_what_widens_the_interval():
    sites = levels.network([400] * 8, idle_flags, lambda c: 1.0)
    for count in (30, 3):
        found = run(sites, covariates=["age", *(f"rare_{flag}" for flag in range(count))]).estimate
        assert any("rare flags" in each for each in found.warnings) == (count == 30)
