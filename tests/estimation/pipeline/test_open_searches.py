"""Confounding and bars that the search for terms still misses."""

import numpy as np

from tests.estimation.pipeline.bedside import linear, network, studied
from tests.estimation.pipeline.wards import on_some_draws


@on_some_draws("W12: only a few large sites propose terms")
def test_confounding_that_is_peculiar_to_small_sites_is_removed():
    def severity(c):
        return linear(c) + (len(c["age"]) == 200) * np.sign((c["oxygen"] - 94) * (c["pulse"] - 88))

    estimates = [studied(network(seed, severity, (4000,) * 4 + (200,) * 12)).estimate for seed in range(3)]
    assert abs(np.mean([each.effect.estimate / each.standard_error for each in estimates])) < 2 / np.sqrt(3)
