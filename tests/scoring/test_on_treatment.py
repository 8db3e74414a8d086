"""Follow-up of flat tables that ends when treatment does."""

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.cohort.flat.selection import select
from fedeffect.cohort.rows import Ending
from fedeffect.study.memory import MemoryTable
from fedeffect.study.model import StudyError
from fedeffect.study.parse import parse_study
from fedeffect.study.roles import uses
from tests.worlds.hospitals import Hospitals, errors, width

STUDY = {"treatment": "treated", "outcome": "stroke", "outcome_type": "survival", "covariates": ["severity"]}
FOLLOW_UP = {"time": "to_stroke", "horizon": 100, "times": {"bleed": "to_bleed"}}


def study(**window):
    follow_up = FOLLOW_UP | ({"on_treatment": window} if window else {})
    return STUDY | {"secondary_outcomes": ["bleed"], "follow_up": follow_up}


def stopping(rows):
    """The drug halves both hazards while it is taken. The sicker of the treated stop far sooner."""
    rng = np.random.default_rng(0)
    sites = {}
    for site in range(3):
        severity = rng.normal(size=rows)
        treated = rng.random(rows) < expit(0.5 * severity)
        stop = rng.exponential(150 / np.exp(0.6 * severity * treated))
        hazard = 0.002 * np.exp(0.6 * severity)
        columns = {"severity": severity, "treated": treated, "to_stop": np.where(stop < 120, stop, np.nan)}
        columns["_effect"] = np.exp(-100 * hazard) - np.exp(-50 * hazard)
        for outcome in ("stroke", "bleed"):
            untreated = rng.exponential(1 / hazard)
            time = untreated + treated * np.minimum(untreated, stop / 2)
            columns |= {outcome: time < 120, f"to_{outcome}": np.minimum(time, 120)}
        sites[f"site_{site}"] = columns
    return Hospitals(sites)


def test_the_effect_is_that_of_staying_on_treatment_though_the_sicker_stop():
    sites = stopping(20_000)
    estimate = sites.run(study(stop="To_Stop")).estimate
    bleed = estimate.secondary_outcomes["bleed"]
    for effect, ratios in ((estimate.effect, estimate.estimands), (bleed.effect, bleed)):
        assert errors(effect, sites.pooled("_effect").mean()) < 3 and width(effect) < 0.02
        assert errors(ratios.hazard_ratio, 0.51) < 3 and errors(ratios.rate_ratio, 0.51) < 3
        assert width(ratios.hazard_ratio) < 0.08
    assert sites.run(study()).estimate.estimands.hazard_ratio.low > 0.6


@pytest.mark.parametrize(
    ("stroke_on", "stop", "switch", "days", "ending"),
    [
        (50, np.nan, np.nan, 50, Ending.EVENT),
        (50, 43, np.nan, 50, Ending.EVENT),
        (50, 42, np.nan, 49, Ending.CENSORED),
        (50, 43, 45, 45, Ending.CENSORED),
        (50, np.nan, 50, 50, Ending.EVENT),
        (150, 93, np.nan, 100, Ending.HORIZON),
        (np.nan, 20, np.nan, np.nan, Ending.CENSORED),
    ],
)
def test_the_lag_follows_a_stop_but_not_a_switch_and_the_last_day_counts(
    stroke_on, stop, switch, days, ending
):
    question = parse_study(study(stop="to_stop", lag=7, switch="to_switch")).question()
    row = {"treated": 1.0, "stroke": 1.0, "to_stroke": stroke_on, "to_stop": stop, "to_switch": switch}
    rows = select(
        question, MemoryTable.of({name: np.array([value], float) for name, value in row.items()}), 0, 1
    )
    assert (100 * rows.outcome[0], rows.ending[0]) == pytest.approx((days, ending), nan_ok=True)
    assert {("follow_up", "to_stop"), ("follow_up", "to_switch")} < {*uses(question)}


@pytest.mark.parametrize("fault", ["absent", "blank", "minus one"])
def test_a_site_that_does_not_say_who_stopped_is_left_out_with_the_cause(fault):
    sites = stopping(20_000)
    for columns in sites.columns.values():
        columns["to_stop"] = np.ceil(columns["to_stop"])
    columns = sites.columns["site_2"]
    stops = columns.pop("to_stop")
    if fault != "absent":
        columns["to_stop"] = stops * np.nan if fault == "blank" else np.nan_to_num(stops, nan=-1)
    *others, last = sites.run(study(stop="to_stop")).estimate.sites
    assert last.status == "not_estimable" and "'to_stop'" in last.reason
    assert {site.status for site in others} == {"included"}


@pytest.mark.parametrize(
    ("window", "cause"),
    [
        ({"lag": 7}, "needs a column"),
        ({"stop": "to_stop", "lag": -1}, "must be from 0"),
        ({"switch": "to_switch", "lag": 7}, "needs one"),
        ({"stopp": "to_stop"}, "stopp"),
    ],
)
def test_a_wrong_window_is_refused_with_its_cause(window, cause):
    with pytest.raises(StudyError, match=cause):
        parse_study(study(**window))


def no_effect(rows, follow_up, hazard, censored, rounding=np.ceil, **changes):
    """`censored` gives each patient's time of censoring, as a share of the horizon."""
    rng = np.random.default_rng(1)
    sites = {}
    for site in range(2):
        severity = rng.normal(size=rows)
        treated = rng.random(rows) < expit(0.5 * severity)
        end = rounding(follow_up * np.minimum(censored(rng, severity, treated), 1))
        columns = {"severity": severity, "treated": treated}
        for outcome in ("stroke", "bleed"):
            time = rounding(follow_up * hazard(rng.exponential(np.exp(-0.6 * severity))))
            columns |= {outcome: time <= end, f"to_{outcome}": np.minimum(time, end)}
        sites[f"site_{site}"] = columns
    return (
        Hospitals(sites).run(study() | {"follow_up": FOLLOW_UP | {"horizon": follow_up}} | changes).estimate
    )


def after_one_prescription(rng, severity, treated):
    return np.where(rng.random(len(severity)) < expit(severity + 2 * treated - 1.5), 30 / 365, 1)


def treated_sooner(rng, severity, treated):
    return rng.exponential(np.where(treated, np.exp(-0.6 - 0.4 * severity), 2))


@pytest.mark.parametrize(
    ("horizon", "censored", "rounding"),
    [(365, after_one_prescription, np.ceil), (12, treated_sooner, np.ceil), (7, treated_sooner, np.floor)],
)
def test_tied_times_give_no_effect_where_there_is_none(horizon, censored, rounding):
    estimate = no_effect(50_000, horizon, lambda draws: 1.5 * draws, censored, rounding)
    bleed = estimate.secondary_outcomes["bleed"]
    for ratio in (estimate.estimands.hazard_ratio, bleed.hazard_ratio):
        assert errors(ratio, 1) < 3 and width(ratio) < 0.08
    assert errors(estimate.survival.restricted_mean, 0) < 3 and errors(bleed.effect, 0) < 3


def test_heavy_censoring_of_one_arm_moves_neither_the_rate_ratios_nor_the_modifiers_curves():
    estimate = no_effect(60_000, 365, lambda draws: (3 * draws) ** 2, treated_sooner, modifiers=["severity"])
    for part in (estimate.estimands, *estimate.sites, estimate.secondary_outcomes["bleed"]):
        assert errors(part.rate_ratio, 1) < 3 and width(part.rate_ratio) < 0.13
    curve = [point.effect.estimate for point in estimate.modifiers["severity"]]
    assert np.mean(curve) == pytest.approx(estimate.effect.estimate, abs=estimate.standard_error)
