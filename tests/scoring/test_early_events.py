"""Hazard ratios and curves where the events come long before the horizon."""

import numpy as np
import pytest
from msgspec import structs
from statsmodels.duration.hazard_regression import PHReg

from fedeffect.messages.request import header_of
from fedeffect.messages.score.plan import USUAL_CUTS
from tests.worlds.hospitals import Hospitals, errors, width

STUDY = {"treatment": "treated", "outcome": "stroke", "outcome_type": "survival", "covariates": ["severity"]}


def by_lot(rng, rows):
    return {"severity": rng.normal(size=rows), "treated": rng.random(rows) < 0.5}


def timed(name, day, end):
    return {name: day <= end, f"to_{name}": np.ceil(np.minimum(day, end))}


def run(columns, horizon, follow_up=(), **changes):
    plan = {"time": "to_stroke", "horizon": horizon} | dict(follow_up)
    if "bleed" in columns:
        changes["secondary_outcomes"] = ["bleed"]
        plan["times"] = {"bleed": "to_bleed"}
    return Hospitals({"only": columns}).run(STUDY | {"follow_up": plan} | changes)


@pytest.mark.parametrize(("start", "stop"), [(0, 30), (0, 3), (400, 440), (690, 500)])
def test_a_burst_of_events_gives_coxs_ratio_though_one_arm_stops_nearby(start, stop):
    """The first is the case hazard_ratio_early_events."""
    rng, rows = np.random.default_rng(start), 30_000
    site = by_lot(rng, rows)
    day = np.where(rng.random(rows) < 0.12, start + rng.exponential(15, rows), rng.exponential(18_000, rows))
    end = np.where(rng.random(rows) < np.where(site["treated"], 0.1, 0.6), stop, 1825)
    site |= timed("stroke", day, end) | timed("bleed", day, end)
    estimate = run(site, 1825, subgroups={"sick": "severity > -1"}).estimate
    cox = np.exp(PHReg(site["to_stroke"], 1.0 * site["treated"], status=site["stroke"]).fit().params[0])
    bleed = estimate.secondary_outcomes["bleed"]
    for part in (estimate.estimands, bleed, estimate.subgroups["sick"]):
        assert errors(part.hazard_ratio, cox) < 2 and width(part.hazard_ratio) < 0.2
    assert errors(bleed.effect, 0) < 3


@pytest.mark.parametrize("horizon", [90, 1825])
def test_hazard_ratios_hold_where_everyone_has_the_event_within_days(horizon):
    """The first is the case subgroup_hazard_ratio_early_events."""
    rng, rows = np.random.default_rng(1), 14_000
    site = by_lot(rng, rows)
    end = np.ceil(rng.exponential(200, rows))
    for name in ("stroke", "bleed"):
        site |= timed(name, 6 * np.sqrt(rng.exponential(size=rows) / 1.5 ** site["treated"]), end)
    estimate = run(site, horizon, subgroups={"sick": "severity > 0.5"}).estimate
    for part in (estimate.estimands, estimate.secondary_outcomes["bleed"], estimate.subgroups["sick"]):
        assert errors(part.hazard_ratio, 1.5) < 3 and width(part.hazard_ratio) < 0.35
        assert errors(part.rate_ratio, 1.2) < 3 and width(part.rate_ratio) < 0.35


def test_a_subgroup_whose_events_alone_come_early_has_its_own_intervals():
    rng, rows = np.random.default_rng(2), 20_000
    site = by_lot(rng, rows)
    days = np.where(site["severity"] > 1.3, 4, 600) / 1.6 ** site["treated"]
    site |= timed("stroke", rng.exponential(days), 800)
    ratio = run(site, 730, subgroups={"dying": "severity > 1.3"}).estimate.subgroups["dying"].hazard_ratio
    assert errors(ratio, 1.6) < 3 and width(ratio) < 0.45


@pytest.fixture(scope="module")
def level_after_day_90():
    """Many draws of the noise, with a competing event that nobody has."""
    rng, rows = np.random.default_rng(3), 2600
    site = by_lot(rng, rows) | {"died": np.zeros(rows, bool)}
    site |= timed("stroke", np.where(rng.random(rows) < 0.15, rng.uniform(5, 89, rows), np.inf), 400)
    return [run(site, 365, {"competing": "died"}, seed=seed).estimate for seed in range(40)]


def test_a_curve_does_not_jump_to_its_last_point(level_after_day_90):
    """As it did in the case eunomia_curve_jumps_at_horizon."""
    rises = []
    for estimate in level_after_day_90:
        *_, before, last = estimate.survival.curve
        assert last.treated == estimate.arms.treated.outcome
        rises += [
            last.treated.estimate - before.treated.estimate,
            last.control.estimate - before.control.estimate,
        ]
    assert 1300 * np.mean(rises) < 1  # patients


def test_noise_is_no_competing_event(level_after_day_90):
    """As it was in the case eunomia_time_free_and_time_lost."""
    for estimate in level_after_day_90[:8]:
        survival = estimate.survival
        assert survival.restricted_mean.estimate == pytest.approx(-survival.time_lost.estimate)


@pytest.mark.parametrize("cuts", [(USUAL_CUTS[::-1],) * 3, ((0.05, 0.2, 0.41, 0.7),) * 3, (USUAL_CUTS,)])
def test_a_plan_cannot_cut_follow_up_where_sites_do_not(cuts):
    rng = np.random.default_rng(4)
    plan = header_of(
        run(by_lot(rng, 600) | timed("stroke", rng.exponential(900, 600), 400), 365).request
    ).totals
    with pytest.raises(ValueError, match="cut"):
        structs.replace(plan, cuts=cuts)
