"""Confounding that only the small sites have, beside large ones that shape the map."""

import numpy as np
import pytest
from scipy.special import expit

from tests.worlds.wards import BINARY, run

EFFECT, LARGE = -0.1, (34_000, 6000, 6000)


def both_ends(u, v):
    return abs(u) > 1.1


def studied(seed, small, strength=1.0, rule=lambda u, v: (u > 0.3) * (v > 0), large=LARGE, idle=0):
    """The bias and the interval's half width, in standard errors of the score with the true models."""
    random, sites, scores = np.random.default_rng(seed), {}, []
    others = [f"idle_{at}" for at in range(idle)]
    for at, rows in enumerate(large + small):
        age, u, v = random.normal(size=(3, rows)).round(2)
        sick = strength * (at >= len(large)) * rule(u, v)
        treated = 1.0 * (random.random(rows) < (chance := expit(0.3 * age - 0.7 + 2 * sick)))
        died = 1.0 * (random.random(rows) < (risk := 0.15 + 0.2 * expit(age) + 0.4 * sick + EFFECT * treated))
        sites[f"site_{at}"] = {"age": age, "u": u, "v": v, "treated": treated, "died": died}
        sites[f"site_{at}"] |= {name: random.normal(size=rows).round(2) for name in others}
        scores += [EFFECT + (died - risk) / (chance - 1 + treated)]
    oracle = np.concatenate(scores)
    effect = run(sites, **BINARY, covariates=[*others, "age", "u", "v"], features=None).estimate.effect
    error = oracle.std() / np.sqrt(len(oracle))
    return (effect.estimate - oracle.mean()) / error, (effect.high - effect.low) / 2 / error


@pytest.mark.parametrize("seed", range(2))
def test_a_rule_of_the_small_sites_is_adjusted_for(seed):
    bias, reach = studied(seed, (1500,) * 12)
    assert abs(bias) < 1.5 and reach < 3.5


def test_the_interval_allows_for_a_rule_at_sites_too_small_to_find_it():
    bias, reach = studied(0, (200,) * 60)
    assert reach > abs(bias) + 1


def test_small_sites_with_no_rule_of_their_own_cost_little_width():
    bias, reach = studied(0, (1500,) * 6, strength=0)
    assert abs(bias) < 1 and reach < 2.5


def test_a_rule_at_tiny_sites_beside_large_ones_leaves_the_estimate_centred():
    assert abs(studied(0, (200,) * 60)[0]) < 2


@pytest.mark.parametrize("seed", range(2))
def test_the_interval_allows_for_small_sites_that_treat_both_ends_of_a_covariate(seed):
    bias, reach = studied(seed, (1200,) * 40, rule=both_ends)
    assert abs(bias) < min(reach - 1, 2)


def test_both_ends_are_adjusted_for_at_tiny_sites_that_search_together_with_a_larger_one():
    bias, reach = studied(0, (200,) * 60, rule=both_ends, large=(15_000,), idle=5)
    assert abs(bias) < min(reach - 1, 2.5)


@pytest.mark.parametrize(("large", "rows"), [((34_000,), 200), ((), 100)])
def test_tiny_sites_find_a_rule_among_dozens_of_covariates(large, rows):
    bias, reach = studied(0, (rows,) * 60, large=large, idle=41)
    assert abs(bias) < min(reach - 1, 3)


def test_a_rule_at_sites_with_about_as_many_covariates_as_rows_leaves_the_estimate_centred():
    assert abs(studied(0, (100,) * 60, large=(34_000,), idle=77)[0]) < 2
