"""Hospitals that differ in both their patients' risk and the length of their follow-up."""

import numpy as np
import pytest
from scipy.special import expit

from tests.worlds.declaring import declaring
from tests.worlds.hospitals import Hospitals, errors, width
from tests.worlds.wards import redrawn

STUDY = {"treatment": "treated", "outcome": "stroke", "outcome_type": "survival", "covariates": ["severity"]}
STUDY["secondary_outcomes"] = ["bleed"]
STUDY["follow_up"] = {"time": "to_stroke", "horizon": 1, "times": {"bleed": "to_bleed"}}


def network(seed, rows, hazard, lost_at_risky, ratio=1.0, shape=1.0, is_stroke_alike=False):
    """Two of four hospitals have three times the hazard. `lost_at_risky` gives their times of censoring."""
    rng = np.random.default_rng(seed)
    sites = {}
    for site, is_risky in enumerate([True, True, False, False]):
        severity = rng.normal(size=rows)
        treated = rng.random(rows) < expit(0.5 * severity)
        own = hazard * np.exp(0.4 * severity) * 3**is_risky
        lost = np.minimum(lost_at_risky(rng, treated) if is_risky else rng.exponential(3, rows), 1.01)
        columns = {"severity": severity, "treated": treated, "_risk": 1 - np.exp(-own * ratio)}
        columns["_effect"] = np.exp(-own) - np.exp(-own * ratio)
        for outcome in ("stroke", "bleed"):
            its = own / 3**is_risky if is_stroke_alike and outcome == "stroke" else own
            time = rng.exponential(1 / (its * ratio**treated)) ** (1 / shape)
            columns |= {outcome: time < lost, f"to_{outcome}": np.minimum(time, lost)}
        sites[f"site_{site}"] = columns
    return Hospitals(sites)


def stopping_short(rng, treated):
    return rng.uniform(0.3, 0.55, len(treated))


def test_a_drug_does_not_look_good_for_being_followed_less_at_risky_hospitals():
    sites = network(0, 8000, 0.15, lambda rng, treated: rng.exponential(np.where(treated, 0.7, 3)))
    estimate = sites.run(STUDY).estimate
    bleed = estimate.secondary_outcomes["bleed"]
    for ratio in (estimate.estimands.hazard_ratio, bleed.hazard_ratio, bleed.risk_ratio):
        assert errors(ratio, 1) < 3 and width(ratio) < 0.13
    assert errors(bleed.arms.treated.outcome, sites.pooled("_risk").mean()) < 3
    assert errors(estimate.survival.curve[7].difference, 0) < 3


@pytest.mark.parametrize("shortened", ["stroke", "bleed"])
def test_an_outcome_whose_follow_up_has_its_own_end_has_its_own_weights(shortened):
    sites = network(3, 15_000, 0.15, lambda rng, treated: rng.exponential(3, len(treated)))
    rng = np.random.default_rng(0)
    for site in sites.columns.values():
        lost = rng.exponential(np.exp(-0.8 * site["severity"] * site["treated"]) / 0.7)
        site[shortened] = site[shortened] & (site[f"to_{shortened}"] < lost)
        site[f"to_{shortened}"] = np.minimum(site[f"to_{shortened}"], lost)
    bleed = sites.run(STUDY).estimate.secondary_outcomes["bleed"]
    assert errors(bleed.effect, 0) < 3 and width(bleed.effect) < 0.03


def frail(rows, loss):
    """Severity strongly raises the hazard of three outcomes. `loss` gives the hazard of censoring from it."""
    rng = np.random.default_rng(4)
    severity = rng.normal(size=rows)
    lost = np.minimum(rng.exponential(1 / loss(severity)), 1.01)
    columns = {"severity": severity, "treated": rng.random(rows) < expit(0.3 * severity)}
    for outcome, usual in (("stroke", 0.5), ("bleed", 0.15), ("fall", 0.15)):
        hazard = usual * np.exp(0.6 * severity)
        time = rng.exponential(1 / hazard)
        columns |= {
            outcome: time < lost,
            f"to_{outcome}": np.minimum(time, lost),
            "_risk": 1 - np.exp(-hazard),
        }
    return columns


def test_outcomes_whose_follow_up_stops_at_the_main_event_are_weighted_for_that():
    site = frail(60_000, lambda severity: np.full(len(severity), 0.2))
    names = ["bleed", "fall"]
    for name in names:
        site[name] &= site[f"to_{name}"] <= site["to_stroke"]
        site[f"to_{name}"] = np.minimum(site[f"to_{name}"], site["to_stroke"])
    follow_up = STUDY["follow_up"] | {"times": {name: f"to_{name}" for name in names}}
    study = STUDY | {"secondary_outcomes": names, "follow_up": follow_up}
    for outcome in Hospitals({"only": site}).run(study).estimate.secondary_outcomes.values():
        for risk in (outcome.arms.control.outcome, outcome.arms.treated.outcome):
            assert errors(risk, site["_risk"].mean()) < 3 and width(risk) < 0.015


def test_like_patients_stand_in_for_a_kind_that_is_nearly_always_lost():
    site = frail(300_000, lambda severity: 1.2 * np.exp(severity))
    arms = Hospitals({"only": site}).run(STUDY).estimate.secondary_outcomes["bleed"].arms
    for risk in (arms.control.outcome, arms.treated.outcome):
        assert errors(risk, site["_risk"].mean()) < 3 and width(risk) < 0.015


def test_the_hazard_ratio_is_right_where_risky_hospitals_took_up_the_drug_late():
    sites = network(1, 8000, 0.15, lambda rng, treated: np.where(treated, stopping_short(rng, treated), 2))
    estimate = sites.run(STUDY).estimate
    for ratio in (estimate.estimands.hazard_ratio, estimate.secondary_outcomes["bleed"].hazard_ratio):
        assert errors(ratio, 1) < 3 and width(ratio) < 0.15


@pytest.mark.parametrize(("hazard", "shape"), [(1.2, 1.0), (0.3, 0.5), (0.3, 1.6)])
def test_sites_that_stop_short_bias_no_risk_whatever_the_hazards_shape(hazard, shape):
    """The first is like the outside case survival_site_short_of_horizon."""
    sites = network(2, 10_000, hazard, stopping_short, ratio=0.5, shape=shape)
    # Shorter times with more events could as well be other units, so the dictionary settles it.
    lines = [f'columns.to_{name}.at.site_{at} = "checked"' for name in ("stroke", "bleed") for at in (0, 1)]
    estimate = sites.run(STUDY, **declaring("\n".join(lines))).estimate
    assert errors(estimate.face_value, sites.pooled("_effect").mean()) < 3
    risk = estimate.arms.treated.outcome
    assert errors(risk, sites.pooled("_risk").mean()) < 3 and width(risk) < 0.03
    further = range(1, 10 if shape > 1 else 1)  # a rising hazard's width is near its limit
    draws = [sites.run(STUDY, **declaring("\n".join(lines)), **redrawn(draw)).estimate for draw in further]
    widths = [width(each.face_value) for each in (estimate, *draws)]
    assert np.mean(widths) < 0.0395 and max(widths) < 0.041  # one draw's varies by 0.0005

    def risk_by(time):
        return 1 - np.mean((1 - sites.pooled("_risk")) ** time**shape)

    for point in estimate.survival.curve:
        assert errors(point.treated, risk_by(point.time)) < 3
        assert point.treated.estimate == pytest.approx(risk_by(point.time), abs=0.025)
    assert errors(estimate.secondary_outcomes["bleed"].arms.treated.outcome, risk_by(1)) < 3


def test_a_secondary_risk_is_everyones_where_short_hospitals_differ_in_that_outcome_alone():
    sites = network(5, 15_000, 0.15, stopping_short, ratio=0.6, is_stroke_alike=True)
    lines = [f'columns.to_{name}.at.site_{at} = "checked"' for name in ("stroke", "bleed") for at in (0, 1)]
    bleed = sites.run(STUDY, **declaring("\n".join(lines))).estimate.secondary_outcomes["bleed"]
    risk = bleed.arms.treated.outcome
    assert errors(risk, sites.pooled("_risk").mean()) < 3 and width(risk) < 0.03
    assert errors(bleed.effect, sites.pooled("_effect").mean()) < 3


def test_a_competing_event_keeps_its_own_course_where_a_site_sees_little_of_a_rising_hazard():
    sites = network(3, 30_000, 0.1, lambda _, treated: np.full(len(treated), 0.25), shape=2.0)
    rng = np.random.default_rng(4)
    for columns in sites.columns.values():
        death = rng.exponential(2, 30_000)
        columns["died"] = death < columns["to_stroke"]
        columns["stroke"] &= ~columns["died"]
        columns["to_stroke"] = np.minimum(columns["to_stroke"], death)
    study = STUDY | {
        "secondary_outcomes": [],
        "follow_up": {"time": "to_stroke", "horizon": 1, "competing": "died"},
    }
    lines = [f'columns.to_stroke.at.site_{at} = "checked"' for at in (0, 1)]
    risk = sites.run(study, **declaring("\n".join(lines))).estimate.arms.treated.outcome
    times = np.linspace(0, 1, 21)
    if_none_died = [1 - np.mean((1 - sites.pooled("_risk")) ** time**2) for time in times]
    assert errors(risk, np.diff(if_none_died) @ np.exp(-(times[1:] - 0.025) / 2)) < 3 and width(risk) < 0.03
