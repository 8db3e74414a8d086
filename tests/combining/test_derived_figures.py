"""A figure that is derived from another keeps its allowance for bias, on the same side and at full size."""

from functools import cache

import numpy as np
import pytest

from tests.worlds.confounding import BY_A_YEAR, TIMED, by_frailty, by_severity, errors_off, hospitals
from tests.worlds.wards import EXACT, check, run

CONTROLS = [f"control_{at}" for at in range(6)]


@cache
def stratified(sway_of_controls=0.0):
    """Three strata leave a bias of about nine standard errors."""
    sites = hospitals(by_severity, 20_000, 20_000, controls=CONTROLS, sway_of_controls=sway_of_controls)
    follow_up = BY_A_YEAR | {"times": {name: f"days_to_{name}" for name in CONTROLS}}
    study = {"follow_up": follow_up, "negative_controls": CONTROLS, "matching": {"strata": 3}}
    estimate = run(sites, **TIMED, **study, subgroups={"most": "severity < 1.3"}).estimate
    assert estimate.effect.estimate > 5 * estimate.standard_error
    return estimate


def from_middle(interval, truth):
    """In the standard errors that its width implies, so that an interval which is too wide cannot pass."""
    return abs((interval.low + interval.high) / 2 - truth) / ((interval.high - interval.low) / 3.92)


@pytest.mark.parametrize("sway_of_controls", [0.0, 1.0], ids=["unrelated", "confounded alike"])
def test_calibration_removes_the_imbalance_once(sway_of_controls):
    estimate = stratified(sway_of_controls)
    found, plain = estimate.sensitivity, estimate.estimands
    for calibrated, before in (
        (found.calibrated, estimate.effect),
        (found.calibrated_risk_ratio, plain.risk_ratio),
        (found.calibrated_hazard_ratio, plain.hazard_ratio),
    ):
        assert -0.4 < (calibrated.low - before.low) / (before.high - before.low) < 0.1


def test_a_large_subgroups_contrast_does_not_magnify_the_imbalance():
    (contrast,) = stratified().contrasts
    assert errors_off(contrast.difference, 0.0) < 3


def test_each_hospitals_ratios_move_by_its_imbalance():
    for site in stratified().sites:
        assert from_middle(site.hazard_ratio, 1.0) < 3 and from_middle(site.rate_ratio, 1.0) < 3


def test_the_check_of_bias_counts_the_imbalance():
    estimate = stratified()
    found = check(estimate, "model_bias")
    assert found.verdict == "fail" and "strata" in found.sentence
    assert found.value == pytest.approx(estimate.bias_allowance / estimate.standard_error)


def frailty_unadjusted(*sizes):
    """The study has frailty only as a subgroup, so the headline's interval is extended to one side."""
    sites = hospitals(by_frailty, *sizes, days=(2000, 400))
    return run(sites, **TIMED | {"outcome_type": "binary"}, subgroups={"frail": "frail = 1"}).estimate


def test_equal_weights_do_not_average_a_shared_allowance_away():
    estimate = frailty_unadjusted(*[2000] * 8)
    assert estimate.effect.estimate > 10 * estimate.standard_error
    equal = estimate.estimands.equal_hospitals
    assert errors_off(equal, 0.0) < 2.3 and equal.high < equal.estimate + 3 * estimate.standard_error


def test_a_site_with_no_effect_of_its_own_borrows_the_allowance_too():
    estimate = frailty_unadjusted(*[2000] * 8, 16)
    small = estimate.sites[-1]
    assert small.own is None and small.borrowed.low <= estimate.effect.low


def test_equal_weights_count_copies_once():
    sites = hospitals(by_severity, 5000, 5000)
    study = TIMED | {"outcome_type": "binary"}
    once, twice = (
        run(each, **study).estimate.estimands.equal_hospitals
        for each in (sites, sites | {f"{name}_again": rows for name, rows in sites.items()})
    )
    assert np.isclose(twice.high - twice.low, once.high - once.low, rtol=0.15)


def over_time(estimate):
    """Each figure that the course of events decides, with its value if the treatment does nothing."""
    survival, ratios = estimate.survival, estimate.estimands
    yield from ((each, 0.0) for each in (survival.restricted_mean, survival.time_lost))
    yield from ((point.difference, 0.0) for point in survival.curve)
    yield from ((each, 1.0) for each in (ratios.hazard_ratio, ratios.rate_ratio))


@pytest.mark.parametrize("days", [(160, 30), (50, 10)], ids=["most by the horizon", "all by the horizon"])
def test_a_subgroup_that_confounds_the_early_risks_is_allowed_for(days):
    sites = hospitals(by_frailty, 6000, 6000, days=days)
    estimate = run(sites, **TIMED, follow_up=BY_A_YEAR, subgroups={"frail": "frail = 1"}).estimate
    assert estimate.survival.curve[0].difference.estimate > 0.15
    assert max(errors_off(*each) for each in over_time(estimate)) < 2.5
    assert max(errors_off(site.hazard_ratio, 1.0) for site in estimate.sites) < 2.5


@pytest.mark.parametrize("usual_days", [1500, 100])
def test_the_curves_allow_for_the_imbalance_that_strata_leave_at_each_time(usual_days):
    """It lies mostly among the sickest, whose events come first."""
    sites = hospitals(by_severity, 40_000, 40_000, usual_days=usual_days)
    estimate = run(sites, **TIMED, follow_up=BY_A_YEAR, matching={"strata": 3}).estimate
    assert max(errors_off(*each) for each in over_time(estimate)) < 2.5


def test_a_curve_that_reaches_certainty_early_allows_for_one_patient_who_is_left():
    sites = hospitals(by_frailty, 500, 500, days=(12, 12))
    for point in run(sites, EXACT, **TIMED, follow_up=BY_A_YEAR).estimate.survival.curve:
        assert max(point.treated.low, point.control.low) < 1 - 1 / 500


def test_a_lacking_covariate_that_confounds_only_the_early_risks_is_allowed_for():
    sites = hospitals(by_frailty, 6000, 6000, 6000, days=(40, 8))
    del sites["site_0"]["frail"]
    estimate = run(sites, **TIMED | {"covariates": ["severity", "frail"]}, follow_up=BY_A_YEAR).estimate
    assert estimate.survival.curve[0].difference.estimate > 0.03
    assert max(errors_off(*each) for each in over_time(estimate)) < 2.5
