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
from tests.pooled.hospitals import Hospitals, errors, width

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
    sites = stopping(1500)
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
