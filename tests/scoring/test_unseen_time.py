"""Every timed outcome's risks, where weights cannot stand for all of the time that is lost."""

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.combining.totals.batches import Noisy
from fedeffect.combining.totals.borrowed_course import with_borrowed_course
from fedeffect.combining.totals.ratios import TwoArms
from tests.scoring.test_unequal_follow_up import STUDY
from tests.worlds.declaring import declaring
from tests.worlds.hospitals import Hospitals, errors, width
from tests.worlds.wards import known


def site(rng, rows, lost, hazard=0.16, shapes=(1.0, 1.0)):
    """`lost` gives each patient's time of censoring, from her severity. The drug changes no final risk."""
    severity = rng.normal(size=rows)
    treated = rng.random(rows) < expit(0.5 * severity)
    end = np.minimum(lost(severity), 1.01)
    hazard = hazard * np.exp(0.6 * severity)
    columns = {"severity": severity, "treated": treated, "_risk": 1 - np.exp(-hazard)}
    for outcome in ("stroke", "bleed"):
        time = rng.exponential(1 / hazard) ** (1 / np.where(treated, shapes[1], shapes[0]))
        columns |= {outcome: time < end, f"to_{outcome}": np.minimum(time, end)}
    return columns


def outcomes(sites, study=STUDY):
    """Shorter times with more events could as well be other units, so the dictionary settles it."""
    columns = "stroke", "to_stroke", "bleed", "to_bleed"
    lines = [f'columns.{column}.at.{name} = "checked"' for column in columns for name in sites.columns]
    estimate = sites.run(study, **declaring(*lines)).estimate
    return estimate, estimate.secondary_outcomes["bleed"]


def risks(*found):
    return [arm.outcome for each in found for arm in (each.arms.control, each.arms.treated)]


@pytest.mark.parametrize("shape", [0.5, 1.6])
def test_a_risky_site_that_stops_very_early_bends_no_course(shape):
    rng = np.random.default_rng(0)
    kinds = {"risky": (0.15, 0.64), "safe": (0.6, 0.06), "long": (2.0, 0.16)}
    sites = Hospitals(
        {
            name: site(rng, 30_000, lambda _, end=end: end, hazard, (shape, shape))
            for name, (end, hazard) in kinds.items()
        }
    )
    for risk in risks(*outcomes(sites)):
        assert errors(risk, sites.pooled("_risk").mean()) < 3.5 and width(risk) < 0.06


def test_each_arm_keeps_its_own_course_through_the_time_that_is_not_seen():
    """The case arms_share_one_hazard_course."""
    rng = np.random.default_rng(1)
    sites = Hospitals(
        {
            name: site(rng, 10_000, lambda _, end=end: rng.uniform(0, end, 10_000), 0.35, (1.0, 0.4))
            for name, end in (("short", 0.4), ("long", 1.8), ("longer", 2.5))
        }
    )
    for outcome in outcomes(sites):
        assert errors(outcome.effect, 0) < 3.5 and width(outcome.effect) < 0.045


def test_a_secondary_risk_is_the_late_entrants_too():
    """The case calendar_trend_skews_secondary_risks."""
    rng, rows = np.random.default_rng(2), 40_000
    year = rng.integers(9, size=rows)
    columns = site(rng, rows, lambda _: (9 - year - rng.random(rows)) / 5, 0.6 * np.exp(-0.15 * year))
    study = STUDY | {"covariates": ["severity", "year"]}
    for risk in risks(*outcomes(Hospitals({"only": columns | {"year": 2015 + year}}), study)):
        assert errors(risk, columns["_risk"].mean()) < 3.5 and width(risk) < 0.025


def test_the_limit_on_a_patient_takes_no_late_events_from_a_rare_outcome():
    gaps = []
    for seed in range(20):
        rng = np.random.default_rng(seed)
        columns = site(rng, 10_000, lambda severity, rng=rng: rng.exponential(0.35, len(severity)), 0.015)
        main, _ = outcomes(Hospitals({"only": columns}))
        gaps += [risk.estimate / columns["_risk"].mean() - 1 for risk in risks(main)]
    assert abs(np.mean(gaps)) < 0.13


def test_twenty_of_an_arm_who_reach_the_horizon_are_not_taken_for_none():
    """P16."""
    widths = []
    for seed in range(12):
        rng = np.random.default_rng(seed)
        columns = site(rng, 2000, lambda severity, rng=rng: rng.exponential(0.27, len(severity)))
        widths += map(width, risks(*outcomes(Hospitals({"only": columns}))))
    assert np.mean(np.greater(widths, 0.4)) < 0.2


@known("P16: the noise cannot tell ten from none")
def test_nor_are_ten_who_reach_the_horizon():
    widths = []
    for rng in map(np.random.default_rng, range(12)):
        columns = site(rng, 1000, lambda severity, rng=rng: rng.exponential(0.25, len(severity)))
        widths += map(width, risks(*outcomes(Hospitals({"only": columns}))))
    assert np.mean(np.greater(widths, 0.4)) < 0.2


def test_a_secondary_outcome_that_nobody_is_followed_to_the_horizon_for_is_only_bounded():
    columns = site(np.random.default_rng(3), 6000, lambda _: 2.0)
    columns["bleed"] &= columns["to_bleed"] < 0.5
    columns["to_bleed"] = np.minimum(columns["to_bleed"], 0.5)
    main, bleed = outcomes(Hospitals({"only": columns}))
    assert width(main.effect) < 0.06 and all(risk.high > 0.9 for risk in risks(bleed))


def test_a_common_competing_event_leaves_a_secondary_risk_its_binomial_error():
    """The case competing_event_narrows_intervals."""
    rng, rows = np.random.default_rng(4), 20_000
    discharge = rng.exponential(1 / 6, rows)
    columns = site(rng, rows, lambda _: discharge, 0.6) | {"discharged": discharge < 1.01}
    study = STUDY | {"follow_up": STUDY["follow_up"] | {"competing": "discharged"}}
    _, bleed = outcomes(Hospitals({"only": columns}), study)
    for risk in risks(bleed):
        assert 0.85 < width(risk) / (3.92 * np.sqrt(columns["bleed"].var() / (rows / 2))) < 1.6


def test_noise_that_looks_like_unseen_time_moves_no_risk_that_is_nearly_certain():
    both = np.ones(2)
    risks = TwoArms(0.9997 * both, 20_000 * both, np.diag(1e-7 * both), 5e-8 * both, 100.0, 100 * both)
    unseen = Noisy(np.array([-2.0, 15.0]), 40 * both, [])
    lateness = Noisy(np.array([[1.0, 560.0], [11.0, 100.0]]), np.full((2, 2), 36.0), [])
    moved = with_borrowed_course(
        risks, risks, unseen, lateness, Noisy(np.zeros((4, 2)), np.ones((4, 2)), []), 9 * both
    )
    assert np.ptp(moved.values) < 3 * moved.standard_error()
