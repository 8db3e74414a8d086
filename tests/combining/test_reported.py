"""What papers report beside the headline: trimming, rates, numbers at risk, and many outcomes' intervals."""

import numpy as np
import pytest
from scipy.special import expit
from scipy.stats import norm

from fedeffect.study.model import StudyError
from fedeffect.study.parse import parse_study
from tests.scoring.test_unseen import cohort, run
from tests.whole_studies.test_studies import MANY
from tests.worlds.hospitals import BINARY, HORIZON, SURVIVAL, Hospitals, errors, hospitals, width
from tests.worlds.wards import check, wards
from tests.worlds.wards import run as run_wards


def test_trimming_leaves_the_effect_for_those_kept_and_says_whom_it_removed():
    rng, columns = cohort(0, steepness=2.0)
    risk, treated = columns["risk"], columns["treated"]
    effect = np.where(np.abs(risk) > 1.2, 0.5, -0.05)
    for outcome in ("ill", "bleed"):
        columns[outcome] = 1 * (rng.random(len(risk)) < 0.1 + 0.2 * expit(risk) + effect * treated)
    estimate = run(columns, trim=[0.1, 0.9], secondary_outcomes=["bleed"], subgroups={"frail": "frail"})
    effects = [estimate.effect, estimate.secondary_outcomes["bleed"].effect, estimate.subgroups["frail"]]
    for found in (*effects, estimate.estimands.treated, estimate.sites[0].own):
        assert errors(found, -0.05) < 3 and width(found) < 0.06

    below, above = estimate.trimming
    is_low = expit(2 * risk) < 0.1
    assert (below.side, below.propensity, above.side) == ("below", 0.1, "above")
    assert (below.control, below.treated) == pytest.approx(np.bincount(treated[is_low]), rel=0.15)
    (difference,) = below.differences
    assert difference.theirs.value == pytest.approx(risk[is_low].mean(), abs=0.08)
    assert "'risk'" in below.sentence and {below.sentence, above.sentence} <= {*estimate.warnings}

    *_, before, trimmed, _ = estimate.attrition
    assert trimmed.lost == pytest.approx(sum(each.treated + each.control for each in (below, above)), abs=2)
    assert before.remaining == pytest.approx(len(risk), abs=25)
    assert trimmed.remaining == estimate.rows == sum(site.rows for site in estimate.sites)


def test_a_trim_that_leaves_nobody_fails_with_the_cause():
    with pytest.raises(StudyError, match="`trim`"):
        hospitals(0, [1000, 1000]).run(BINARY | {"trim": [0.98, 1]}).estimate.digest()


@pytest.mark.parametrize("trim", [[0.9, 0.1], [5, 95], [-0.1, 0.9], [0.1], [float("nan"), 0.9]])
def test_a_wrong_trim_is_refused(trim):
    with pytest.raises(StudyError, match="trim"):
        parse_study(BINARY | {"trim": trim})


def test_a_thin_tail_is_no_bar_and_leaves_the_interval_narrow():
    _, columns = cohort(1, steepness=2.6)
    estimate = run({name: each[:12_000] for name, each in columns.items()})
    assert check(estimate, "overlap").verdict == "fail"
    assert errors(estimate.effect, 0) < 3 and width(estimate.effect) < 0.07


@pytest.mark.parametrize("arm", [0, 1])
def test_a_few_barred_patients_are_allowed_for_and_the_warning_names_what_can_be_known(arm):
    rng, columns = cohort(2)
    frail = rng.random(len(columns["risk"])) < 0.03
    estimate = run(columns | {"frail": 1 * frail, "treated": np.where(frail, arm, columns["treated"])})
    sentence = check(estimate, "overlap").sentence
    assert sentence in estimate.warnings and "'frail'" in sentence and 'estimand = "overlap"' in sentence
    assert ('estimand = "att"' in sentence) == (arm == 0)
    assert estimate.bias_allowance > 0.02


@pytest.fixture(scope="module")
def followed():
    world = hospitals(21, [9000, 6000, 40], risk=0.5)
    return world, world.run(MANY).estimate


def test_the_rate_ratio_is_a_weighted_poisson_models(followed):
    world, estimate = followed
    treated = world.pooled("treated")
    weights = 1 / np.where(treated, world.pooled("_propensity"), 1 - world.pooled("_propensity"))
    for found, outcome, among in (
        (estimate.estimands, "stroke", True),
        (estimate.subgroups["diabetic"], "stroke", world.pooled("diabetes")),
        (estimate.sites[0], "stroke", np.arange(len(treated)) < 9000),
        (estimate.secondary_outcomes["bleed"], "bleed", True),
    ):
        days = world.pooled(f"days_to_{outcome}")
        by_arm = np.array([~treated, treated]) * weights * among
        events = by_arm * (world.pooled(outcome) & (days <= HORIZON))
        time = by_arm * np.minimum(days, HORIZON)
        rates = events.sum(1) / time.sum(1)
        error = np.linalg.norm((events - rates[:, None] * time) / events.sum(1)[:, None])
        assert np.log(found.rate_ratio.estimate) == pytest.approx(
            np.log(rates[1] / rates[0]), abs=1.5 * error
        )
        assert 0.95 < np.log(found.rate_ratio.high / found.rate_ratio.low) / (3.92 * error) < 1.2
    assert not estimate.sites[-1].rate_ratio


def test_the_numbers_at_risk_are_within_a_few_patients_and_hidden_where_few(followed):
    world, estimate = followed
    days, treated = world.pooled("days_to_stroke"), world.pooled("treated")
    for point in estimate.survival.curve:
        expected = np.bincount(treated[days >= point.time])
        assert (point.at_risk.control, point.at_risk.treated) == pytest.approx(expected, abs=20)
    curve = hospitals(22, [400], risk=8.0).run(SURVIVAL).estimate.survival.curve
    shown = [point.at_risk.control for point in curve if point.at_risk.control is not None]
    assert curve[-1].at_risk.control is None and min(shown) > 11 and shown == sorted(shown, reverse=True)


def test_every_outcome_has_intervals_that_allow_for_the_others(followed):
    estimate = followed[1]
    for found in (estimate.estimands, estimate.secondary_outcomes["bleed"]):
        for name in ("risk_ratio", "hazard_ratio"):
            plain, together = getattr(found, name), getattr(found, f"simultaneous_{name}")
            wider = np.log(together.high / together.low) / np.log(plain.high / plain.low)
            assert wider == pytest.approx(2.236 / 1.96, rel=0.02)
    assert estimate.estimands.simultaneous.low < estimate.effect.low


def test_negative_controls_calibrate_the_ratios_of_every_outcome():
    rng, columns = cohort(3)
    controls = [f"control_{at}" for at in range(8)]
    hidden = rng.random(len(columns["risk"])) < 0.25 + 0.5 * columns["treated"]
    for name in ("ill", "bleed", *controls):
        time = rng.exponential(1 / (0.05 * (1 + hidden) * 2 ** (columns["treated"] * (name == "bleed"))))
        columns |= {name: 1 * (time < 1), f"to_{name}": np.minimum(time, 1)}
    follow_up = {
        "time": "to_ill",
        "horizon": 1,
        "times": {name: f"to_{name}" for name in ("bleed", *controls)},
    }
    others = {"secondary_outcomes": ["bleed"], "negative_controls": controls}
    estimate = run(columns, outcome_type="survival", follow_up=follow_up, **others)
    assert estimate.estimands.hazard_ratio.low > 1.2
    for found, truth in ((estimate.sensitivity, 1), (estimate.secondary_outcomes["bleed"], 1.96)):
        for ratio in (found.calibrated_hazard_ratio, found.calibrated_risk_ratio):
            assert errors(ratio, truth) < 3 and ratio.high / ratio.low < 1.35


def test_a_confounder_of_a_secondary_outcome_alone_is_adjusted_for():
    rng, columns = cohort(4)
    size = len(columns["risk"])
    sodium = rng.normal(size=size)
    danger = np.abs(sodium) - 0.8 + sodium * columns["frail"]
    columns |= {"sodium": sodium, "treated": 1 * (rng.random(size) < expit(0.7 * danger))}
    columns |= {"ill": 1 * (rng.random(size) < 0.003), "bleed": 1 * (rng.random(size) < expit(danger - 2))}
    estimate = run(columns, covariates=["risk", "frail", "sodium"], secondary_outcomes=["bleed"])
    effect = estimate.secondary_outcomes["bleed"].effect
    assert errors(effect, 0) < 3 and width(effect) < 0.02


def with_secondary(world: Hospitals, *names, **times):
    follow_up = SURVIVAL["follow_up"] | {"times": times}
    return world.run(SURVIVAL | {"secondary_outcomes": names, "follow_up": follow_up}).estimate


def test_an_outcome_takes_the_main_ones_time_only_if_it_can_and_never_in_silence():
    world = hospitals(23, [3000, 3000])
    for columns in world.columns.values():
        columns["fatal"] = columns["stroke"] & (np.arange(3000) % 2 == 0)
    estimate = with_secondary(world, "bleed", "fatal", "stroke AND ill")
    bleed, fatal, _ = estimate.secondary_outcomes.values()
    assert bleed.effect is bleed.hazard_ratio is bleed.arms is None
    refused, assumed = (warning for warning in estimate.warnings if "follow_up.times" in warning)
    assert "no estimate for bleed." in refused and "for fatal hold only if" in assumed
    assert errors(fatal.hazard_ratio, 0.61) < 3

    named = with_secondary(world, "bleed", "fatal", bleed="days_to_bleed", fatal="days_to_stroke")
    assert errors(named.secondary_outcomes["bleed"].hazard_ratio, 1.95) < 3
    assert not any("follow_up.times" in warning for warning in named.warnings)


def test_a_warning_says_when_sites_vary_by_more_than_the_effect():
    sites = wards(*[1500] * 12)
    assert not any("more than the effect itself" in each for each in run_wards(sites).estimate.warnings)
    for columns, shift in zip(sites.values(), norm.ppf(np.arange(1, 13) / 13, -2, 0.5), strict=True):
        columns["days"] += shift * columns["treated"]
    assert any("more than the effect itself" in each for each in run_wards(sites).estimate.warnings)


def test_a_rare_arm_does_not_put_everyone_in_one_bin_of_the_propensity():
    world = hospitals(0, [20_000] * 2, treated=0.02)
    overlap = world.run(BINARY).estimate.overlap
    counts = np.add(overlap.treated, overlap.control)
    true, _ = np.histogram(world.pooled("_propensity"), overlap.edges)
    assert counts.max() < counts.sum() / 5
    assert np.cumsum(counts) == pytest.approx(np.cumsum(true), abs=counts.sum() / 10)
