"""Flags that are too rare at each site for its own model to use."""

import numpy as np

from tests.worlds.bedside import network, studied
from tests.worlds.wards import COVARIATES, EXACT, covers, redrawn, run, wards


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
    found = (studied(sites, redrawn(draw), features=4).estimate for draw in range(21))
    assert np.median([each.bias_allowance / each.standard_error for each in found]) < 0.3


def test_idle_rare_flags_hardly_widen_the_interval():
    sites = wards(*[400] * 8)
    flags = [f"rare_{flag}" for flag in range(30)]
    random = np.random.default_rng(0)
    for columns in sites.values():
        columns |= {flag: 1.0 * (random.random(400) < 0.01) for flag in flags}
    few, many = (run(sites, EXACT, covariates=COVARIATES + more).estimate for more in ([], flags))
    assert many.standard_error < 1.1 * few.standard_error
    noisy = run(sites, covariates=COVARIATES + flags).estimate
    assert noisy.bias_allowance < 2 * noisy.standard_error
