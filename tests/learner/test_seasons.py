"""The models see a date's place in the year and the week. The outside case is seasons_confound_a_date."""

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.study.seasons import season_term
from tests.worlds.wards import BINARY, run, wards

FIRST = np.datetime64("2005-01-01")
SHAPES = {
    "winter": lambda days: np.cos(2 * np.pi * days / 365.25),
    "spring": lambda days: np.sin(2 * np.pi * days / 365.25),
    "weekends": lambda days: 2.0 * ~np.is_busday(FIRST + days) - 0.6,
}


def admissions(shape):
    """The drug does nothing."""
    random, sites = np.random.default_rng(0), {}
    for site in range(3):
        days = random.integers(0, 7305, 4000)
        treated, died = random.random((2, 4000)) < expit(shape(days) * np.array([[1.0], [0.8]]) - [[0], [1]])
        sites[f"site_{site}"] = {"admitted": FIRST + days, "treated": 1.0 * treated, "died": 1.0 * died}
    return sites


@pytest.mark.parametrize("shape", SHAPES)
def test_a_season_that_confounds_is_adjusted_for(shape):
    sites = admissions(SHAPES[shape])
    found = run(sites, **BINARY, covariates=["admitted"], features=None).estimate
    assert abs(found.effect.estimate) < 3 * found.standard_error < 0.04
    assert run(sites, **BINARY, covariates=[]).estimate.effect.estimate > 0.05


def test_a_derived_date_has_seasons_too():
    study = {"covariates": ["eve"], "derived": {"eve": "admitted - 1"}}
    found = run(admissions(SHAPES["winter"]), **BINARY, **study, features=None).estimate
    assert abs(found.effect.estimate) < 3 * found.standard_error


def test_the_terms_follow_the_calendar_and_a_blank_is_neutral():
    dates = np.array(["1900-01-01", "2024-07-01", "2024-07-06T23:00", "2024-07-07"], "M8[m]")
    days = np.append((dates - np.datetime64("1970-01-01")) / np.timedelta64(1, "D"), np.nan)
    assert season_term(0, days)[:2] == pytest.approx([1.414, -1.414], abs=0.01)
    assert season_term(2, days).tolist() == [-1.5, -1.5, 1.0, 1.5, 0.0]
    assert season_term(3, days).tolist() == [-0.5, -0.5, 1.5, 1.5, 0.0]


def test_the_order_of_the_covariates_changes_no_bit():
    """The outside case is covariate_order_moves_estimate."""
    sites, listed = wards(500, 500), ["lab", "payer", "age"]
    first, second = (run(sites, covariates=each).estimate.digest() for each in (listed, listed[::-1]))
    assert first == second
