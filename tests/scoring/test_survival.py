"""Censored outcomes, against known hazards and against the textbook estimator."""

import dataclasses

import numpy as np
import pytest

from fedeffect.exact.fused import fused
from fedeffect.scoring.totals import hazards, prospects, risk_scores
from fedeffect.scoring.totals.prospects import risks_ahead
from tests.worlds.follow_up import HORIZON, SURVIVAL, network, truths
from tests.worlds.wards import EXACT, check, covers, entry, joined, rows_of, run


def near(interval, truth, errors=3):
    return abs(interval.estimate - truth) < errors * (interval.high - interval.low) / 3.92


def as_binary(columns):
    return columns | {"by_horizon": columns["readmitted"] * (columns["time"] <= HORIZON)}


@pytest.fixture(scope="module")
def sites():
    return network(30_000, 10_000)


def test_risk_curve_and_restricted_means_are_right_where_dropping_the_censored_is_not(sites):
    curve, free, lost = truths(joined(sites)["risk"])
    estimate = run(sites, **SURVIVAL).estimate
    assert near(estimate.effect, curve[-1])
    assert near(estimate.survival.restricted_mean, free)
    assert near(estimate.survival.time_lost, lost)
    assert [point.time for point in estimate.survival.curve] == list(range(9, 91, 9))
    assert all(
        near(point.difference, truth) for point, truth in zip(estimate.survival.curve, curve, strict=True)
    )
    complete = {
        name: rows_of(as_binary(site), (site["time"] >= HORIZON) | (site["readmitted"] + site["died"] > 0))
        for name, site in sites.items()
    }
    assert not near(run(complete, outcome="by_horizon", outcome_type="binary").estimate.effect, curve[-1], 5)


@pytest.mark.parametrize("wrong", ["censoring", "events", "both"])
def test_either_the_censoring_model_or_the_event_models_may_be_wrong(sites, monkeypatch, wrong):
    def wrong_fit(*sample):
        right = fit_hazard(*sample)
        return dataclasses.replace(right, slopes=-right.slopes / 2, baseline=right.baseline / 3)

    fit_hazard = hazards.fit_hazard
    sound = run(sites, **SURVIVAL).estimate.arms.treated.outcome
    if wrong != "events":
        monkeypatch.setattr(hazards, "fit_hazard", wrong_fit)
    if wrong != "censoring":
        monkeypatch.setattr(risk_scores, "risks_ahead", lambda *given: risks_ahead(*given) / 3)
        monkeypatch.setattr(prospects, "risks_ahead", risk_scores.risks_ahead)
        for module, name in ((risk_scores, "_scored"), (prospects, "_stakes")):  # to be traced again
            monkeypatch.setattr(module, name, fused(getattr(module, name).__wrapped__))
    risk = run(sites, **SURVIVAL).estimate.arms.treated.outcome
    assert near(risk, sound.estimate, 2) == (wrong != "both")


def aalen_johansen(time, event, competing):
    free, risk = 1.0, 0.0
    for day in np.unique(time[time <= HORIZON]):
        at_risk = np.count_nonzero(time >= day)
        risk += free * event[time == day].sum() / at_risk
        free *= 1 - (event + competing)[time == day].sum() / at_risk
    return risk


@pytest.mark.parametrize("step", [1, 30])
def test_with_no_covariates_each_arm_is_the_aalen_johansen_estimate_even_with_heavy_ties(step):
    (columns,) = network(5000, whole_days=True).values()
    columns["time"] = np.ceil(columns["time"] / step) * step
    arms = run({"only": columns}, EXACT, covariates=[], **SURVIVAL).estimate.arms
    for treated, arm in enumerate((arms.control, arms.treated)):
        rows = rows_of(columns, columns["treated"] == treated)
        expected = aalen_johansen(rows["time"], rows["readmitted"], rows["died"])
        assert arm.outcome.estimate == pytest.approx(expected, abs=0.002)


def test_with_no_censoring_it_is_the_binary_estimate():
    sites = {name: as_binary(site) for name, site in network(4000, 4000).items()}
    for columns in sites.values():
        columns["time"][columns["readmitted"] == 0] = HORIZON
    timed = run(sites, EXACT, **SURVIVAL | {"follow_up": {"time": "time", "horizon": HORIZON}}).estimate
    plain = run(sites, EXACT, outcome="by_horizon", outcome_type="binary").estimate
    assert timed.effect.estimate == pytest.approx(plain.effect.estimate, abs=0.3 * plain.standard_error)
    assert timed.standard_error == pytest.approx(plain.standard_error, rel=0.05)
    assert timed.arms.treated.events == plain.arms.treated.events


def test_a_landmark_keeps_those_who_died_before_treatment_out_of_the_controls():
    random, rows = np.random.default_rng(0), 20_000
    time, planned = random.exponential(60, rows), random.uniform(0, 28, rows)
    given = (random.random(rows) < 0.6) & (planned < time)  # and it does nothing
    columns = {"time": time, "died": np.ones(rows), "treated": given, "day": np.where(given, planned, np.nan)}
    plan = {"time": "time", "horizon": HORIZON}
    changes = {"covariates": [], "outcome": "died", "outcome_type": "survival"}
    assert run({"only": columns}, follow_up=plan, **changes).estimate.effect.high < -0.03
    estimate = run(
        {"only": columns}, EXACT, follow_up=plan | {"treatment_time": "day", "landmark": 14}, **changes
    ).estimate
    assert covers(estimate.effect, 0)
    assert estimate.attrition[2].lost == np.count_nonzero(time <= 14)
    assert estimate.arms.treated.rows == np.count_nonzero(given & (planned <= 14) & (time > 14))
    assert estimate.survival.curve[0].time == pytest.approx(21.6)


def test_a_site_with_ten_of_an_arm_followed_to_the_horizon_counts_and_biases_nothing():
    sites = network(6000, 2000, 2000)
    columns = sites["site_2"]
    short = (columns["time"] > 89) & (np.arange(2000) > 60)
    columns["time"][short], columns["readmitted"][short], columns["died"][short] = 89, 0, 0
    estimate = run(sites, **SURVIVAL).estimate
    assert entry(estimate, "site_2").status == "included"
    assert check(entry(estimate, "site_2"), "follow_up").verdict == "fail"
    assert near(estimate.effect, truths(joined(sites)["risk"])[0][-1]) and estimate.standard_error < 0.012


def test_follow_up_that_is_short_or_unrecorded_is_never_read_as_no_event():
    sites = network(6000, 2000, 2000)
    sites["site_0"]["time"][::5] = np.nan
    for name, cut in (("site_1", 40), ("site_2", 89)):
        columns = sites[name]
        short = (columns["time"] > cut) & ((name == "site_1") | (np.arange(2000) > 170))
        columns["time"][short], columns["readmitted"][short], columns["died"][short] = cut, 0, 0
    estimate = run(sites, **SURVIVAL).estimate
    assert "horizon" in check(entry(estimate, "site_1"), "follow_up").sentence
    assert check(entry(estimate, "site_1"), "follow_up").verdict == "fail"
    whole = run(network(6000, 2000, 2000), **SURVIVAL).estimate.arms
    assert near(estimate.arms.control.outcome, whole.control.outcome.estimate, 2)
    assert near(estimate.arms.treated.outcome, whole.treated.outcome.estimate, 2)
    assert check(entry(estimate, "site_2"), "follow_up").verdict == "fail"
    assert near(entry(estimate, "site_0").own, truths(sites["site_0"]["risk"])[0][-1])


def test_follow_up_is_not_short_where_nearly_everyone_has_an_event_first():
    sites = network(6000, 4000)
    for at, columns in enumerate(sites.values()):
        random = np.random.default_rng([9, at])
        times = random.exponential([[10], [20], [200]], (3, len(columns["time"])))
        first = times.argmin(0)
        columns |= {"time": times.min(0), "readmitted": (first == 0) * 1.0, "died": (first == 1) * 1.0}
    estimate = run(sites, **SURVIVAL).estimate
    assert near(estimate.effect, 0)
    assert {check(each, "follow_up").verdict for each in (estimate, *estimate.sites)} == {"pass"}
