"""Blanks in a proxy are weighted for by arm."""

from functools import cache

import numpy as np
from scipy.special import expit

from tests.worlds.wards import known, run


def hospital(seed, rows=10_000):
    random = np.random.default_rng(seed)
    frailty, older, noise = random.normal(0, 1, (3, rows))
    visits, test = frailty + 0.3 * older + random.normal(0, 0.8, (2, rows))
    treated = random.random(rows) < expit(0.8 * frailty + 0.3 * older + 0.2 * visits)
    is_tested = random.random(rows) < np.where(treated, 0.95, 0.2)
    return {
        "age": np.round(65 + 12 * older),
        "visits": visits + 10,
        "test": np.where(is_tested, test + 10, np.nan),
        "treated": treated.astype(float),
        "days": 2 * frailty + older + 0.3 * test + noise,
    }


@cache
def effect(draw):
    sites, proxies = (
        {f"site_{at}": hospital([draw, at]) for at in range(4)},
        {"treatment": ["visits"], "outcome": ["test"]},
    )
    return run(sites, covariates=["age"], outcome_bounds=[-14, 14], proxies=proxies).estimate.effect.estimate


def test_no_limit_cuts_only_the_few_controls_who_have_an_outcome_proxy():
    assert abs(np.mean([*map(effect, range(6))])) < 0.12  # one draw's error is 0.08


@known("W110: a smaller bias is left, whose cause is not traced")
def test_an_outcome_proxy_that_few_controls_have_leaves_no_bias():
    assert abs(np.mean([*map(effect, range(24))])) < 0.035
