"""Survival where loss depends on the covariates, hazards cross, or some patients cannot reach the horizon."""

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.messages.score.plan import FINE_EDGES
from fedeffect.scoring.totals import censoring, hazards
from fedeffect.scoring.totals.clock import CONTINUOUS
from tests.scoring.test_survival import near
from tests.worlds.wards import EXACT, check, covers, entry, redrawn, run

HORIZON = 100


def hospital(rows, seed, law):
    """`law` gives the cumulative hazard at the horizon, its Weibull shape, and the time of loss."""
    random = np.random.default_rng(seed)
    severity, entered = random.normal(0, 1.1, rows), random.uniform(0, 5, rows)
    treated = random.random(rows) < expit(0.5 * severity)
    hazard, shape, lost = law(severity, treated, entered, random.standard_exponential(rows))
    event = (random.standard_exponential(rows) / (hazard * 0.7**treated)) ** (1 / shape)
    return {
        "severity": severity,
        "year": 2018.0 + entered // 1,
        "treated": treated * 1.0,
        "time": HORIZON * np.minimum(event, lost),
        "died": (event <= lost) * 1.0,
        "untreated risk": 1 - np.exp(-hazard),
        "treated risk": 1 - np.exp(-0.7 * hazard),
    }


def sicker_lost_sooner(severity, treated, _, draw):
    return 0.45 * np.exp(0.7 * severity), 1.0, draw / (0.9 * np.exp(0.7 * severity + 0.7 * treated))


def both_hazards_cross(severity, treated, _, draw):
    early = expit(-2 * severity)
    lost = (draw / (0.8 * np.exp(0.3 * severity + 0.4 * treated))) ** (1 / (0.5 + 2 * early))
    return 0.5 * np.exp(0.5 * severity), 0.5 + 1.5 * early, lost


def to_the_extract(severity, _, entered, __):
    return 0.55 * np.exp(0.3 * severity), 1.0, (5 - entered) / 3


def new_drug(severity, treated, entered, _):
    return 0.7 * np.exp(0.3 * severity), 1.0, entered / 5 * np.where(treated, 0.55, 4)


def study(sites, options=None, covariates=("severity",), horizon=HORIZON):
    plan = {"time": "time", "horizon": horizon}
    changes = {"outcome": "died", "outcome_type": "survival", "follow_up": plan, "features": None}
    return run(sites, options, covariates=list(covariates), **changes).estimate


def risks(sites):
    return [np.mean([site[f"{arm} risk"] for site in sites.values()]) for arm in ("untreated", "treated")]


@pytest.mark.parametrize("law", [sicker_lost_sooner, both_hazards_cross])
def test_both_risks_are_right_when_loss_depends_on_the_covariates(law):
    sites = {f"site_{at}": hospital(100_000, at, law) for at in range(3)}
    estimate, (control, treated) = study(sites), risks(sites)
    found = [
        each.estimate
        for each in (estimate.arms.control.outcome, estimate.arms.treated.outcome, estimate.effect)
    ]
    assert found == pytest.approx([control, treated, treated - control], abs=2.5 * estimate.standard_error)
    assert estimate.standard_error < 0.006


def test_late_entrants_count_in_full_though_the_year_is_a_covariate():
    sites = {f"site_{at}": hospital(30_000, at, to_the_extract) for at in range(2)}
    estimate, (control, treated) = study(sites, covariates=["severity", "year"]), risks(sites)
    assert estimate.arms.control.outcome.estimate == pytest.approx(control, abs=0.02)
    assert estimate.arms.treated.outcome.estimate == pytest.approx(treated, abs=0.02)
    assert estimate.bias_allowance < 0.005 and near(estimate.effect, treated - control)
    early = estimate.survival.curve[1].difference
    assert early.high - early.low < 0.02
    without = study(sites)
    assert without.bias_allowance < 0.005 and near(without.effect, treated - control)


def test_a_risk_that_rests_on_late_entrants_is_no_surer_than_their_events_allow():
    sites = {}
    for at in range(2):
        site = sites[f"site_{at}"] = hospital(30_000, at, to_the_extract)
        is_rare = np.random.default_rng(at).random(30_000) > 0.75 * (site["year"] - 2018) / 4
        site["treated"] = np.where(is_rare, site["treated"], 1.0)  # the drug grows more popular
    rows = {name: np.concatenate([site[name] for site in sites.values()]) for name in site}
    is_seen = (rows["treated"] == 0) & (rows["died"] == 1) & (rows["time"] <= HORIZON)
    years, survival = rows["year"].astype(int) - 2018, 1 - rows["untreated risk"]
    slopes = np.bincount(years, -survival * np.log(survival)) / len(years)
    least = np.sqrt(np.sum(slopes**2 / np.bincount(years, is_seen)))  # if all but each year's level is known
    control = study(sites, covariates=["severity", "year"]).arms.control.outcome
    assert 0.9 < (control.high - control.low) / 3.92 / least < 1.5


@pytest.mark.parametrize("pages", [[3000], [33_000, 33_000, 300]])
def test_the_model_of_censoring_tells_apart_the_years_of_entry(pages):
    random, fit = np.random.default_rng(0), censoring._ArmFit()
    by_year = np.log([[0.02, 0.02, 1.0, 1.8, 6.0], [0.5] * 5])
    for rows in pages:
        entered, event = random.uniform(0, 5, rows), random.exponential(2, rows)
        lived = np.minimum(np.minimum(event, (5 - entered) / 3), 1.0)
        last, is_lost = np.ceil(lived * hazards.CELLS).astype(int), lived < np.minimum(event, 1.0)
        fit.add(np.vstack([last, is_lost, np.ones((2, rows)), by_year[:, entered.astype(int)]]))
    accrued = fit.loss(CONTINUOUS).hazard.accrued(by_year)
    for time in (0.2, 0.5, 0.8):
        followed = np.clip(5 - np.arange(5) - 3 * time, 0, 1)
        assert np.exp(-accrued[FINE_EDGES.index(time)]) == pytest.approx(followed, abs=0.1)


def grave(severity, _, entered, __):
    return 3.0 * np.exp(0.2 * severity), 1.0, 0.3 + entered / 20


@pytest.mark.parametrize("law", [new_drug, grave])
def test_a_site_that_stops_short_counts_and_its_own_interval_allows_for_what_it_never_saw(law):
    sites = {"short": hospital(4000, 0, law), "long": hospital(4000, 1, to_the_extract)}
    estimate = study(sites)
    short = entry(estimate, "short")
    assert short.status == "included" and check(short, "follow_up").verdict == "fail"
    assert short.own.high - short.own.low > 0.4
    control, treated = risks(sites)
    assert abs(estimate.face_value.estimate - (treated - control)) < 3 * estimate.standard_error
    assert estimate.arms.treated.outcome.estimate == pytest.approx(treated, abs=0.025)


def test_a_site_whose_patients_all_have_the_event_before_the_horizon_is_complete():
    def fatal(severity, _, __, draw):
        return 25 * np.exp(0.1 * severity), 1.0, draw / 6

    sites = {"only": hospital(4000, 0, fatal)}
    effects = [study(sites, redrawn(draw)).effect for draw in range(20)]
    assert sum(covers(effect, 0.0) for effect in effects) >= 17
    widths = [effect.high - effect.low for effect in effects]
    assert sum(each < 0.03 for each in widths) >= 15 and max(widths) < 0.1


def test_sites_too_small_to_refuse_bound_the_stretch_that_an_arm_never_shows():
    sites = {f"site_{at}": hospital(150, at, new_drug) for at in range(20)}
    estimate, (_, treated) = study(sites), risks(sites)
    assert all(site.summary for site in estimate.sites) and estimate.bias_allowance > 0.3
    assert estimate.arms.treated.outcome.estimate == pytest.approx(treated, abs=0.06)


@pytest.mark.parametrize("tenths", [3, 7])
def test_an_event_on_a_horizon_that_binary_cannot_hold_counts(tenths):
    columns = hospital(3000, 0, to_the_extract) | {"patient_id": np.arange(3000)}
    whole = np.minimum(np.ceil(columns["time"] / 10), 7)
    found = [
        study({"only": columns | {"time": whole / unit}}, EXACT, horizon=tenths / unit) for unit in (1, 10)
    ]
    assert found[0].arms.treated.events == found[1].arms.treated.events
    assert found[0].effect.estimate == pytest.approx(found[1].effect.estimate, abs=1e-4)
