"""Intervals allow for a site whose effect may have the wrong sign, where it cannot be refused."""

from functools import cache

import numpy as np
import pytest
from scipy.special import expit

from tests.cohort.vetting.test_coding import refused
from tests.cohort.vetting.test_open_miscodings import check_harmless
from tests.worlds.wards import BINARY, covers, entry, known, run, wards

FIVE = 600, 900, 600, 600, 600


def is_warned(estimate):
    return any("run against" in warning or "clearly apart" in warning for warning in estimate.warnings)


def test_swapped_arms_among_five_small_sites():
    for seed in range(6):
        check_harmless(wards(*FIVE, seed=seed), "treated", lambda own: 1 - own["treated"], **BINARY)


@pytest.mark.parametrize(
    ("column", "count", "late"), [("treated", 2, []), ("died", 2, []), ("died", 3, ["site_2"])]
)
def test_one_of_the_two_sites_that_planned_a_study_is_the_other_way_round(column, count, late):
    sites, random = wards(*[3000] * count), np.random.default_rng(0)
    for own in sites.values():
        own["died"] = 1.0 * (random.random(3000) < expit(own["risk"] + 0.2 - 0.8 * own["treated"]))
    study = BINARY | {"subgroups": {"old": "age > 65"}, "modifiers": ["diabetes"]}
    right = run(sites, **study).estimate
    sites["site_1"][column] = 1 - sites["site_1"][column]
    wrong = run(sites, {"late": late}, **study).estimate
    assert is_warned(wrong) if count == 2 else list(refused(wrong)) == ["site_1"]
    assert not is_warned(right) and covers(wrong.effect, right.effect.estimate)
    assert covers(wrong.subgroups["old"], right.subgroups["old"].estimate)
    assert covers(wrong.modifiers["diabetes"][0].effect, right.modifiers["diabetes"][0].effect.estimate)


@pytest.mark.parametrize("sizes", [FIVE, (3000, 3000), (3000, 3000, 3000)])
def test_a_contrary_policy_with_the_usual_effect_costs_nothing(sizes):
    sites, random = wards(*sizes), np.random.default_rng(1)
    own, (first, second) = sites["site_1"], random.random((2, sizes[1]))
    own["treated"] = 1.0 * (first < expit(-0.8 * own["risk"]))
    own["died"] = 1.0 * (second < expit(own["risk"] - 1 - 0.8 * own["treated"]))
    found = run(sites, **BINARY).estimate
    assert not refused(found) and not is_warned(found)
    assert found.bias_allowance < 2 * found.standard_error


@pytest.mark.parametrize("is_reversed", [True, False])
def test_a_reversed_outcome_that_nothing_predicts_shows_in_its_rate(is_reversed):
    sites, random = wards(*[1500] * 3), np.random.default_rng(0)
    for name, own in sites.items():
        level = 0.9 if name == "site_1" and not is_reversed else -0.2
        own["died"] = 1.0 * (random.random(1500) < expit(level - 0.7 * own["treated"]))
    right = run(sites, **BINARY).estimate
    assert not is_warned(right)
    if is_reversed:
        check_harmless(sites, "died", lambda own: 1 - own["died"], **BINARY)


def test_the_arms_risks_allow_for_a_reversed_site():
    sites, random = wards(*[3000] * 4), np.random.default_rng(0)
    for own in sites.values():
        own["died"] = 1.0 * (random.random(3000) < expit(-0.8 - 0.1 * own["treated"]))
    study = BINARY | {"subgroups": {"old": "age > 65"}}
    right = run(sites, **study).estimate
    sites["site_1"]["died"] = 1 - sites["site_1"]["died"]
    wrong = run(sites, **study).estimate
    for found, truth in (
        (wrong.arms, right.arms),
        (wrong.subgroups["old"].arms, right.subgroups["old"].arms),
    ):
        assert covers(found.treated.outcome, truth.treated.outcome.estimate)
        assert covers(found.control.outcome, truth.control.outcome.estimate)


def test_a_contrary_policy_does_not_put_the_arms_risks_in_doubt():
    def estimate(seed):
        sites, random = wards(3000, 3000, seed=seed), np.random.default_rng(seed)
        for own, policy in zip(sites.values(), (0.8, -0.8), strict=True):
            own["treated"] = 1.0 * (random.random(3000) < expit(policy * own["risk"]))
            own["died"] = 1.0 * (random.random(3000) < expit(own["risk"] - 1.5))
        return run(sites, **BINARY).estimate

    found = [estimate(seed) for seed in range(3)]
    assert any(map(is_warned, found)) and max(each.arms.treated.outcome.high for each in found) < 0.35


@cache
def with_a_mirrored_rate(is_reversed):
    sites, random = wards(*[6000] * 3), np.random.default_rng(0)
    for name, own in sites.items():
        own["treated"], own["woman"] = 1.0 * (random.random((2, 6000)) < 0.5)
        level = 0.6 if name == "site_1" and not is_reversed else 0.4
        own["died"] = 1.0 * (random.random(6000) < level + own["treated"] * (0.2 * own["woman"] - 0.1))
    if is_reversed:
        sites["site_1"]["died"] = 1 - sites["site_1"]["died"]
    return run(sites, subgroups={"women": "woman = 1"}, **BINARY).estimate


@known("P8: the sound site is named, and an arm's interval is four times as wide as in 0.4.0")
def test_a_site_is_cleared_by_helping_and_harming_the_same_patients():
    assert not is_warned(with_a_mirrored_rate(False))


@pytest.mark.parametrize("is_reversed", [True, False])
def test_a_site_whose_rate_mirrors_the_others_widens_a_subgroup_only_if_it_is_reversed(is_reversed):
    found = with_a_mirrored_rate(is_reversed)
    women = found.subgroups["women"]
    assert is_warned(found) or not is_reversed
    assert covers(women, 0.1) if is_reversed else women.high - women.low < 0.07


@pytest.mark.parametrize("sizes", [[2000] * 2, [2000] * 3, [2000] * 6, [1500, 12_000, 1500, 1500]], ids=str)
def test_swapped_arms_in_a_trial_are_allowed_for(sizes):
    sites, random = wards(*sizes), np.random.default_rng(2)
    for own, rows in zip(sites.values(), sizes, strict=True):
        own["treated"] = 1.0 * (random.random(rows) < 0.5)
        own["died"] = 1.0 * (random.random(rows) < expit(own["risk"] - 0.8 * own["treated"]))
    check_harmless(sites, "treated", lambda own: 1 - own["treated"], **BINARY)


def test_a_reversed_outcome_is_refused_at_a_site_with_too_few_treated_for_its_own_effect():
    sites = wards(*[1500] * 6)
    own = sites["site_1"]
    own["treated"] *= np.cumsum(own["treated"]) <= 6
    assert entry(run(sites, **BINARY).estimate, "site_1").own is None
    own["died"] = 1.0 * (np.random.default_rng(0).random(1500) < expit(-own["risk"]))
    assert list(refused(run(sites, **BINARY).estimate)) == ["site_1"]


def test_no_site_is_refused_where_practices_choose_an_arm_by_a_coin():
    for seed in range(16):
        sites, random = wards(4000, 3000, 2000, 2000, seed=seed), np.random.default_rng(seed)
        for at, own in enumerate(sites.values()):
            practice = random.integers(30, size=len(own["age"]))
            own["practice"] = 100.0 * at + practice
            own["age"] += random.normal(0, 6, 30).round()[practice]
            own["treated"] = 1.0 * (random.random(30) < 0.5)[practice]
        assert not refused(run(sites, **BINARY, cluster="practice").estimate), seed


def test_no_site_is_refused_for_a_policy_that_differs_no_more_than_the_others_do():
    sites, random = wards(*[6000] * 4), np.random.default_rng(0)
    for own, policy in zip(sites.values(), (0.7, 0.25, 0.05, -0.25), strict=True):
        own["treated"] = 1.0 * (random.random(6000) < expit(policy * own["risk"]))
        own["died"] = 1.0 * (random.random(6000) < expit(own["risk"] - 1))
    assert not refused(run(sites, **BINARY).estimate)
