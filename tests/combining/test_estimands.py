import math

import numpy as np
import pytest

from fedeffect.study.memory import MemoryTable
from tests.combining.studies import (
    CONTROLS,
    binary,
    confounded,
    hospitals,
    patients,
    run,
    sound,
    true_effect,
)


def width(interval):
    return interval.high - interval.low


def test_ratios_and_the_number_needed_restate_the_arms():
    estimate = binary().estimate
    treated, control = estimate.arms.treated.outcome.estimate, estimate.arms.control.outcome.estimate
    others = estimate.estimands
    assert others.risk_ratio.estimate == pytest.approx(treated / control)
    assert others.odds_ratio.estimate == pytest.approx(treated * (1 - control) / (control * (1 - treated)))
    needed = others.number_needed_to_treat
    assert needed.events == "fewer"
    assert (needed.low, needed.high) == pytest.approx((-1 / estimate.effect.low, -1 / estimate.effect.high))
    crude = math.sqrt(
        sum(1 / arm.events - 1 / arm.rows for arm in (estimate.arms.treated, estimate.arms.control))
    )
    errors = width(estimate.effect) / estimate.standard_error  # 3.92, and more with any allowance for bias
    assert math.log(others.risk_ratio.high / others.risk_ratio.low) == pytest.approx(errors * crude, rel=0.15)


def test_a_continuous_outcome_has_no_ratios():
    others = sound().estimate.estimands
    assert others.risk_ratio is others.odds_ratio is others.number_needed_to_treat is None


def test_each_population_has_its_own_effect():
    estimate, sites = sound().estimate, hospitals()
    age, treated = (np.concatenate([site[name] for site in sites]) for name in ("age", "treated"))
    gain = true_effect(age[treated == 1]).mean() - true_effect(age).mean()
    assert estimate.estimands.treated.estimate - estimate.effect.estimate == pytest.approx(gain, abs=0.03)
    equal = estimate.estimands.equal_hospitals
    assert equal.estimate == pytest.approx(np.mean([site.own.estimate for site in estimate.sites]))
    assert width(equal) > width(estimate.effect)


def test_a_contrast_of_subgroups_that_share_patients_is_narrower_than_one_of_separate_ones():
    """Noise takes the ratio past 1 in one draw of eight."""

    def ratio(**how):
        estimate = run([patients(seed, 2000) for seed in range(4)], **how).estimate
        (contrast,) = (
            each for each in estimate.contrasts if (each.subgroup, each.against) == ("frail", "old")
        )
        return width(contrast.difference) / math.hypot(
            *(width(estimate.subgroups[name]) for name in ("old", "frail"))
        )

    assert ratio(mu=math.inf) < 0.95 and np.median([ratio(draw=draw) for draw in range(7)]) < 1


def test_contrasts_and_simultaneous_intervals():
    estimate = run([patients(seed, 2000) for seed in range(4)]).estimate
    old, frail = estimate.subgroups["old"], estimate.subgroups["frail"]
    contrasts = {(each.subgroup, each.against): each.difference for each in estimate.contrasts}
    assert contrasts["frail", "old"].estimate == pytest.approx(frail.estimate - old.estimate)
    assert contrasts["old", None].low > 0.4
    assert contrasts["frail", None].low < 0 < contrasts["frail", None].high
    assert width(old.simultaneous) / width(old) == pytest.approx(2.388 / 1.96, rel=0.03)


def test_a_contrast_with_everyone_else_is_that_with_the_subgroup_which_holds_them():
    subgroups = {"old": "age >= 70", "young": "age < 70", "youngest": "age < 60", "youngish": "age < 75"}
    estimate = run([patients(seed, 2000) for seed in range(4)], subgroups=subgroups).estimate
    contrasts = {(each.subgroup, each.against): each.difference for each in estimate.contrasts}
    assert contrasts["old", None] == contrasts["old", "young"]
    assert contrasts["young", None].low == -contrasts["old", None].high
    assert len({abs(each.estimate) for each in contrasts.values()}) == len(contrasts) - 2


def test_the_robustness_value_is_where_the_bound_reaches_zero():
    estimate = binary().estimate
    found, ratio = estimate.sensitivity, estimate.estimands.risk_ratio
    bound = found.bounds[1]
    scale = width(bound.effect) / 2 * math.sqrt(1 - bound.strength) / bound.strength
    for strength, end in ((found.robustness_value, "estimate"), (found.robustness_value_interval, "high")):
        assert scale * strength / math.sqrt(1 - strength) == pytest.approx(
            -getattr(estimate.effect, end), rel=0.02
        )
    for e_value, away in ((found.e_value, 1 / ratio.estimate), (found.e_value_interval, 1 / ratio.high)):
        assert e_value * e_value / (2 * e_value - 1) == pytest.approx(away)
    assert found.calibrated is None


def test_negative_controls_calibrate_away_a_bias_that_they_share():
    estimate = run([confounded(0), confounded(1)], outcome_type="binary", negative_controls=CONTROLS).estimate
    calibrated = estimate.sensitivity.calibrated
    assert estimate.face_value.low > 0.07 and all(
        found.low > 0 for found in estimate.negative_controls.values()
    )
    assert calibrated.low < 0 < calibrated.high < 0.05


def test_a_tiny_network_of_modifiers_gets_regression_points_inside_robust_intervals():
    study = run(
        [patients(seed, 400) for seed in range(3)], mu=np.inf, modifiers=["age", "frail"], subgroups={}
    )
    profiles = MemoryTable.of({"age": np.linspace(45, 85, 9), "frail": np.zeros(9)})
    found = study.predict(profiles)
    points = np.array([each.estimate for each in found])
    assert np.abs(points - true_effect(profiles.read("age", 0, 9))).max() < 0.25
    assert all(each.low <= each.estimate <= each.high for each in found)
    assert any(each.estimate != pytest.approx((each.low + each.high) / 2) for each in found)
