"""Whole studies that are estimated from sealed totals, against known effects."""

import numpy as np
import pytest

from fedeffect.combining.combine import combine
from fedeffect.combining.estimate.types import Estimate
from fedeffect.messages.protocol import Limits
from fedeffect.study.model import StudyError
from fedeffect.study.parse import parse_study
from tests.worlds.hospitals import BINARY, SURVIVAL, errors, hospitals, width
from tests.worlds.wards import redrawn

MANY = SURVIVAL | {
    "secondary_outcomes": ["bleed"],
    "negative_controls": ["sprain"],
    "subgroups": {"diabetic": "diabetes", "nobody": "age > 200"},
    "follow_up": SURVIVAL["follow_up"] | {"times": {"bleed": "days_to_bleed", "sprain": "days_to_sprain"}},
}


def check_named(estimate, name):
    return next(check for check in estimate.diagnostics if check.name == name)


@pytest.fixture(scope="module")
def survival():
    world = hospitals(1, [6000, 3000, 1500, 400, 30])
    return world, world.run(MANY)


def test_every_outcome_has_its_own_risk_and_hazard_ratio(survival):
    world, run = survival
    estimate = run.estimate
    bleed = estimate.secondary_outcomes["bleed"]
    assert errors(estimate.effect, world.truth("stroke")) < 3
    assert errors(bleed.effect, world.truth("bleed")) < 3
    assert errors(estimate.negative_controls["sprain"], 0.0) < 3
    assert errors(estimate.estimands.hazard_ratio, 0.61) < 3
    assert errors(bleed.hazard_ratio, 1.95) < 3
    assert bleed.simultaneous.low < bleed.effect.low
    assert width(estimate.estimands.hazard_ratio) < 0.2
    assert [check.name for check in estimate.diagnostics if check.verdict == "fail"] in (
        [],
        ["differential_loss"],
    )


def test_a_subgroup_has_its_figures_and_an_empty_one_has_none(survival):
    world, run = survival
    diabetic, nobody = (run.estimate.subgroups[name] for name in ("diabetic", "nobody"))
    assert errors(diabetic, world.truth("stroke", among=world.pooled("diabetes"))) < 3
    assert errors(diabetic.hazard_ratio, 0.61) < 3
    assert abs(diabetic.rows - world.pooled("diabetes").sum()) < 25
    assert (diabetic.omitted, nobody.estimate, len(nobody.omitted)) == ((), None, 5)


def test_the_curves_never_fall_and_end_at_the_headline(survival):
    estimate = survival[1].estimate
    curve = estimate.survival.curve
    assert (np.diff([[point.treated.estimate, point.control.estimate] for point in curve], axis=0) >= 0).all()
    assert (curve[-1].difference, curve[-1].treated) == (estimate.effect, estimate.arms.treated.outcome)
    assert estimate.survival.restricted_mean.low > 0 > estimate.survival.time_lost.high


def test_a_small_site_counts_in_the_headline_and_only_borrows(survival):
    world, run = survival
    *larger, small = run.estimate.sites
    assert abs(run.estimate.rows - len(world.pooled("age"))) < 20
    assert run.estimate.rows == sum(site.rows for site in run.estimate.sites)
    assert (small.status, small.own, small.effect) == ("included", None, None)
    assert small.borrowed.low < world.columns[small.site]["_stroke"].mean() < small.borrowed.high
    for site in larger:
        assert errors(site.own, world.columns[site.site]["_stroke"].mean()) < 3
        assert width(site.borrowed) <= width(site.effect)
    assert np.sum(run.estimate.transfer.weights, axis=1) == pytest.approx(1.0)


def test_counts_are_within_a_few_patients(survival):
    world, run = survival
    treated = world.pooled("treated")
    events = (world.pooled("stroke") & (world.pooled("days_to_stroke") <= 365))[treated].sum()
    line = next(line for line in run.estimate.table_one.lines if line.covariate == "diabetes")
    assert abs(run.estimate.arms.treated.events - events) < 12
    assert abs(line.before.treated.rows - world.pooled("diabetes")[treated].sum()) < 30
    assert line.before.difference > 0.1 > abs(line.after.difference)


def test_an_estimate_recomputes_from_its_bytes_in_any_order(survival):
    run = survival[1]
    backwards = dict(reversed(run.summaries.items()))
    assert combine(run.request, backwards, (), run.opening).encode() == run.estimate.encode()
    assert Estimate.decode(run.estimate.encode()) == run.estimate


def test_threads_change_no_bit():
    world = hospitals(2, [900, 500])
    assert world.run(MANY, threads=3).estimate.digest() == world.run(MANY).estimate.digest()


@pytest.mark.parametrize("estimand", ["ate", "att", "overlap"])
def test_every_figure_is_for_the_estimand(estimand):
    world = hospitals(3, [20_000, 9000], odds_ratio=0.25, treated=0.25)
    study = BINARY | {"estimand": estimand, "secondary_outcomes": ["bleed_in_a_year"]}
    estimate = world.run(study).estimate
    assert estimate.estimand == estimand
    assert errors(estimate.effect, world.truth("ill", estimand)) < 3
    assert errors(estimate.secondary_outcomes["bleed_in_a_year"].effect, world.truth("bleed", estimand)) < 3
    assert errors(estimate.estimands.treated, world.truth("ill", "att")) < 3
    age = estimate.table_one.lines[0].after.control.value
    world.columns = {site: columns | {"_age": columns["age"]} for site, columns in world.columns.items()}
    assert age == pytest.approx(world.truth("age", estimand), abs=0.4)


@pytest.mark.parametrize("study", [BINARY, SURVIVAL], ids=["binary", "survival"])
def test_few_treated_at_each_site(study):
    gaps, widths = [], []
    for seed in range(4, 10):
        world = hospitals(seed, [55] * 40, treated=0.1)
        estimate = world.run(study).estimate
        assert {site.status for site in estimate.sites} == {"included"}
        gaps.append(estimate.effect.estimate - world.truth(study["outcome"]))
        redrawn = world.run(study, limits=Limits(secret="again")).estimate
        widths.append((width(estimate.effect) + width(redrawn.effect)) / 2)
        towards_truth = estimate.effect.high if gaps[-1] < 0 else estimate.effect.low
        assert abs(gaps[-1]) < 3 * abs(towards_truth - estimate.effect.estimate) / 1.96
    assert abs(np.sum(gaps)) < 3 * np.linalg.norm(widths) / 3.92
    assert np.mean(widths) < 0.125 and max(widths) < 0.15


def test_a_site_that_does_not_seal_takes_part_with_its_own_floor_and_noise():
    world = hospitals(5, [2500, 2000, 55], treated=0.1)
    estimate = world.run(BINARY, limits=Limits(seals=False)).estimate
    assert [site.status for site in estimate.sites] == ["included", "included", "not_estimable"]
    assert errors(estimate.effect, world.truth("ill")) < 3


def test_a_large_site_with_one_arm_is_left_out():
    world = hospitals(6, [1500, 1500, 1500])
    world.columns["site_02"]["treated"][:] = False
    last = world.run(BINARY).estimate.sites[-1]
    assert last.status == "not_estimable"
    assert "one arm" in last.reason


def test_a_site_that_missed_every_round_is_scored():
    world = hospitals(7, [3000, 2000, 2000])
    estimate = world.run(BINARY, late=["site_00"]).estimate
    assert abs(estimate.rows - 7000) < 20
    assert errors(estimate.effect, world.truth("ill")) < 3


def test_a_site_with_swapped_arms_is_discordant_and_every_interval_allows_for_it():
    world = hospitals(8, [3000] * 6, odds_ratio=0.35)
    world.columns["site_05"]["treated"] = ~world.columns["site_05"]["treated"]
    estimate = world.run(BINARY | {"secondary_outcomes": ["bleed_in_a_year"]}).estimate
    assert [site.site for site in estimate.sites if site.status == "discordant"] == ["site_05"]
    assert (
        errors(estimate.consensus, world.truth("ill")) < 3 < errors(estimate.face_value, world.truth("ill"))
    )
    assert estimate.effect.high == estimate.face_value.high
    assert errors(estimate.secondary_outcomes["bleed_in_a_year"].effect, world.truth("bleed")) < 2


def test_sicker_patients_are_no_disagreement():
    world = hospitals(9, [12_000] * 5, odds_ratio=0.3, ageing=20.0)
    effects = [columns["_ill"].mean() for columns in world.columns.values()]
    estimate = world.run(BINARY).estimate
    assert np.ptp(effects) > 0.08
    assert estimate.effect == estimate.face_value


def test_a_site_that_lacks_a_confounder_widens_the_interval_to_the_others():
    world = hospitals(10, [8000, 8000])
    del world.columns["site_01"]["age"]
    estimates = [world.run(BINARY, **redrawn(draw)).estimate for draw in range(5)]
    for estimate in estimates:
        assert estimate.effect.low < world.truth("ill") < estimate.effect.high
        assert any("'age' at 'site_01'" in check.sentence for check in estimate.diagnostics)
        assert any("'age' at 'site_01'" in warning for warning in estimate.warnings)


def test_a_site_that_lacks_a_secondary_outcome_stays_in_the_rest():
    world = hospitals(11, [1500, 1500])
    del world.columns["site_01"]["bleed_in_a_year"]
    estimate = world.run(BINARY | {"secondary_outcomes": ["bleed_in_a_year"]}).estimate
    assert [(each.part, each.sites) for each in estimate.omissions] == [
        ("secondary_outcomes.bleed_in_a_year", ("site_01",))
    ]
    assert abs(estimate.rows - 3000) < 20


def test_a_barred_treatment_widens_the_interval_for_everyone_but_not_for_the_overlap():
    world = hospitals(12, [100] * 20)
    for columns in world.columns.values():
        columns["treated"] &= columns["creatinine"] < 1.3
    everyone, overlap = (world.run(BINARY | {"estimand": each}).estimate for each in ("ate", "overlap"))
    assert check_named(everyone, "overlap").verdict == "fail"
    assert 'estimand = "overlap"' in check_named(everyone, "overlap").sentence
    assert width(everyone.effect) > 0.3 > 0.12 > width(overlap.effect)


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"estimand": "treated"}, "estimand"),
        ({"secondary_outcomes": ["stroke"]}, "is the `outcome`"),
        ({"secondary_outcomes": ["bleed", "BLEED"]}, "twice"),
        ({"secondary_outcomes": ["bleed"], "negative_controls": ["bleed"]}, "both"),
        ({"secondary_outcomes": ["diabetes"]}, "cannot be a covariate"),
        ({"secondary_outcomes": [f"code_{at}" for at in range(501)]}, "0 to 500"),
        (MANY | {"secondary_outcomes": ["bled"]}, "'bleed'.*'bled'"),
    ],
)
def test_a_wrong_study_is_refused_with_its_cause(changes, cause):
    with pytest.raises(StudyError, match=cause):
        parse_study(SURVIVAL | changes)
