"""Studies from totals in which some patients, outcomes or follow-up are not seen."""

import numpy as np
import pytest
from scipy.special import expit

from tests.worlds.hospitals import Hospitals, errors, width

STUDY = {"treatment": "treated", "outcome": "ill", "outcome_type": "binary", "covariates": ["risk", "frail"]}
STUDY["estimand"] = "ate"
ROWS = 40_000


def cohort(seed, steepness=0.6):
    rng = np.random.default_rng(seed)
    risk = rng.normal(size=ROWS)
    treated = rng.random(ROWS) < expit(steepness * risk)
    columns = {"risk": risk, "frail": (rng.random(ROWS) < 0.25) * 1, "treated": treated * 1}
    return rng, columns | {"ill": (rng.random(ROWS) < expit(risk - 2)) * 1}


def run(columns, **changes):
    sites = {f"site_{at}": {name: each[at::4] for name, each in columns.items()} for at in range(4)}
    return Hospitals(sites).run(STUDY | changes).estimate


def followed(columns, event, lost, horizon):
    times = {"days": np.ceil(np.minimum(event, lost)), "ill": (event <= lost) * 1}
    return run(columns | times, outcome_type="survival", follow_up={"time": "days", "horizon": horizon})


def test_a_null_control_stays_null_where_overlap_is_poor():
    rng, columns = cohort(1, steepness=3.0)
    estimate = run(
        columns | {"sprain": (rng.random(ROWS) < expit(columns["risk"] - 2)) * 1},
        negative_controls=["sprain"],
    )
    assert abs(estimate.negative_controls["sprain"].estimate) < 0.02
    assert width(estimate.negative_controls["sprain"]) < 0.05
    assert errors(estimate.negative_controls["sprain"], 0) < 2


def test_a_hazard_ratio_that_leaves_out_many_patients_says_so():
    rng, columns = cohort(1, steepness=5.0)
    estimate = followed(columns, rng.exponential(3000, ROWS), np.full(ROWS, 400), 365)
    assert any("rest on the weights alone" in warning for warning in estimate.warnings)


def test_a_secondary_outcome_is_weighted_for_who_has_it_recorded():
    rng, columns = cohort(2)
    risk, treated = columns["risk"], columns["treated"]
    bleed = rng.random(ROWS) < expit(risk - 2 + 0.5 * treated)
    is_recorded = rng.random(ROWS) < expit(1.5 - 1.2 * risk * treated - 0.5 * treated)
    estimate = run(columns | {"bleed": np.where(is_recorded, bleed, np.nan)}, secondary_outcomes=["bleed"])
    effect = estimate.secondary_outcomes["bleed"].effect
    assert errors(effect, np.mean(expit(risk - 1.5) - expit(risk - 2))) < 3
    assert width(effect) < 0.04


def test_patients_whose_outcome_is_never_recorded_could_have_any_effect():
    _, columns = cohort(3)
    estimate = run(columns | {"ill": np.where(columns["frail"], np.nan, columns["ill"])})
    assert estimate.effect.low < -0.15 and estimate.effect.high > 0.15
    assert any("whose outcome an arm never records" in warning for warning in estimate.warnings)


def test_so_could_those_whose_secondary_outcome_is_never_recorded():
    rng, columns = cohort(3)
    bleed = np.where(columns["frail"], np.nan, rng.random(ROWS) < 0.2)
    estimate = run(columns | {"bleed": bleed}, secondary_outcomes=["bleed"])
    effect = estimate.secondary_outcomes["bleed"].effect
    assert effect.low < -0.15 and effect.high > 0.15 and width(estimate.effect) < 0.05
    assert any("an arm never records 'bleed'" in warning for warning in estimate.warnings)


@pytest.mark.parametrize("horizon", [5, 365])
def test_the_restricted_mean_counts_each_day_of_an_early_event(horizon):
    rng, columns = cohort(4)
    days = np.ceil(np.array([[6.0], [3.0]]) * rng.exponential(size=ROWS) / np.exp(0.5 * columns["risk"]))
    estimate = followed(columns, np.where(columns["treated"], days[1], days[0]), horizon + 1, horizon)
    control, treated = np.minimum(days, horizon).mean(axis=1)
    assert errors(estimate.survival.restricted_mean, treated - control) < 3
    assert width(estimate.survival.restricted_mean) < 0.4 * (control - treated)


def test_a_site_with_short_follow_up_counts_for_as_long_as_it_has():
    rng, columns = cohort(5)
    event = rng.exponential(1000 / 0.6 ** columns["treated"])
    estimate = followed(columns, event, np.where(np.arange(ROWS) % 4, 400, rng.uniform(1, 250, ROWS)), 365)
    assert {site.status for site in estimate.sites} == {"included"}
    assert errors(estimate.effect, np.exp(-0.365) - np.exp(-0.219)) < 3
    assert width(estimate.effect) < 0.03


def test_a_horizon_that_nobody_reaches_leaves_the_hazard_ratio_and_the_early_risks():
    rng, columns = cohort(6)
    event, lost = rng.exponential(1000 / 0.6 ** columns["treated"]), rng.uniform(1, 500, ROWS)
    estimate = followed(columns, event, lost, 1000)
    arms = columns["treated"].astype(int)
    control, treated = np.bincount(arms, event < lost) / np.bincount(arms, np.minimum(event, lost))
    assert width(estimate.effect) > 1
    assert errors(estimate.estimands.hazard_ratio, treated / control) < 1.5
    assert width(estimate.estimands.hazard_ratio) < 0.1
    curve = estimate.survival.curve
    assert errors(curve[2].difference, np.exp(-0.3) - np.exp(-0.18)) < 3
    assert [point.difference for point in curve[5:-1]] == [None] * 4
    assert estimate.survival.restricted_mean is None


def test_attrition_counts_what_small_sites_lose_to_a_criterion():
    _, columns = cohort(7)
    sites = {f"site_{at}": {name: each[at:4000:40] for name, each in columns.items()} for at in range(40)}
    estimate = Hospitals(sites).run(STUDY | {"cohort": "risk < 1.5 AND frail = 0"}).estimate
    assert abs(estimate.criteria[0].failed - (columns["risk"][:4000] >= 1.5).sum()) < 15


def test_attrition_does_not_show_one_patients_many_rows():
    """The outside case attrition_of_one_patient."""
    _, columns = cohort(8)
    is_hers = np.isin(np.arange(ROWS), np.arange(0, 1200, 4))
    columns["patient_id"] = np.where(is_hers, 0, np.arange(ROWS))
    columns["treated"] = np.where(is_hers & (np.arange(ROWS) < 600), np.nan, columns["treated"])
    columns["visitor"] = (is_hers & (np.arange(ROWS) >= 600)) * 1
    estimate = run(columns, cohort="visitor = 0 AND risk < 2")
    assert estimate.criteria[0].failed < 15
    assert all((step.lost or 0) < 15 for step in estimate.attrition if "treatment" in step.step)
