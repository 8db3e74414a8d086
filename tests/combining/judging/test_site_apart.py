"""From three sites up, intervals span the estimates with and without a site that lies clearly apart."""

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.combining.bundle import audit, write_bundle
from fedeffect.combining.totals.judging.outlying import lying_apart, seem_mirrored
from fedeffect.study.memory import MemoryTable
from tests.cohort.vetting.test_coding import refused
from tests.combining.judging.test_mirrored_sites import is_warned
from tests.worlds.wards import BINARY, covers, run, ward, wards

ROWS, LATE = 6000, {"late": ["site_2"]}


def treating(policies, effect=-0.8, seed=0):
    """The sites, and each one's true effect."""
    sites, random, truths = wards(*[ROWS] * len(policies), seed=seed), np.random.default_rng(seed), []
    for own, policy in zip(sites.values(), policies, strict=True):
        own["treated"] = 1.0 * (random.random(ROWS) < expit(policy * own["risk"] - 0.3))
        own["died"] = 1.0 * (random.random(ROWS) < expit(own["risk"] + 0.2 + effect * own["treated"]))
        truths.append(np.mean(expit(own["risk"] + 0.2 + effect) - expit(own["risk"] + 0.2)))
    return sites, np.array(truths)


def with_reversed(sites, name="site_1"):
    return sites | {name: sites[name] | {"died": 1 - sites[name]["died"]}}


def apart(estimate):
    found = [warning for warning in estimate.warnings if "clearly apart" in warning]
    return [site.site for site in estimate.sites if any(repr(site.site) in each for each in found)]


def partly_recorded(count, share):
    """As in the case confounder_partly_recorded. The drug does nothing."""
    sites, random = wards(*[12_000] * count), np.random.default_rng(0)
    for name, own in sites.items():
        ill = random.random(12_000) < 0.3
        own["treated"] = 1.0 * (random.random(12_000) < expit(1.6 * ill - 0.7))
        own["died"] = 1.0 * (random.random(12_000) < 0.1 + 0.35 * ill)
        own["ill"] = 1.0 * ill * (random.random(12_000) < (share if name == "site_1" else 1))
    return run(sites, covariates=["age", "ill"], modifiers=["age"], subgroups={"old": "age > 65"}, **BINARY)


@pytest.mark.parametrize("count", [3, 4])
def test_every_figure_spans_the_estimate_without_a_site_that_records_a_confounder_in_part(count):
    done, clean = partly_recorded(count, 0.25), partly_recorded(count, 1).estimate
    found = done.estimate
    assert apart(found) == ["site_1"] and not apart(clean)
    assert {site.status for site in found.sites} == {"included"}
    assert found.effect.estimate == found.face_value.estimate and found.consensus == found.face_value
    assert not covers(found.face_value, 0) and clean.effect == clean.face_value
    (profile,) = done.predict(MemoryTable.of({"age": [65.0]}))
    others = found.estimands.treated, found.estimands.equal_hospitals, found.modifiers["age"][4].effect
    for interval in (found.effect, found.subgroups["old"], found.whole_network, profile, *others):
        assert covers(interval, 0), interval
    assert covers(found.estimands.risk_ratio, 1)
    assert found.effect.high - found.effect.low < 4 * (clean.effect.high - clean.effect.low)


def test_patients_who_differ_in_a_modifier_set_no_site_apart():
    sites = {f"site_{at}": ward(8000, at, age) for at, age in enumerate([60, 60, 60, 80])}
    found = run(sites, modifiers=["age"]).estimate
    assert not apart(found) and found.effect == found.face_value


def test_one_odds_ratio_among_sicker_patients_sets_no_site_apart():
    sites = {f"site_{at}": ward(20_000, at, age) for at, age in enumerate([45, 45, 45, 75])}
    found = run(sites, **BINARY).estimate
    own = [site.own for site in found.sites]
    assert own[3].high < min(each.low for each in own[:3]) and not apart(found)


@pytest.mark.parametrize(
    ("level", "expected"),
    [
        ([0, 0, 9], [2]),
        ([0, 9], []),
        ([-9, 0, 9], []),
        ([0, 0, 9, 9], []),
        ([0, 1, 2], []),
        ([0, 0, 1e90], [2]),
    ],
)
def test_a_site_is_apart_only_from_two_or_more_that_agree(level, expected):
    ones = np.ones(len(level))
    assert np.flatnonzero(lying_apart(level * ones, ones, 99 * ones, 0 * ones)).tolist() == expected


@pytest.mark.parametrize(("by_mix", "is_mirrored"), [(0.0, True), (-1.5, False)])
def test_an_effect_is_not_mirrored_if_its_patients_explain_as_much(by_mix, is_mirrored):
    effect, none = np.array([-2.8, 1.0, 1.0, 1.0]), np.zeros(4)
    level = effect - [by_mix, 0, 0, 0]
    assert seem_mirrored(effect, level, np.array([1.0, 0.3, 0.3, 0.3]), none, none)[0] == is_mirrored


@pytest.mark.parametrize(("wrong", "effect"), [(0, -0.8), (1, -0.8), (1, 0.0)])
def test_a_reversed_site_that_planned_with_one_other_is_refused(wrong, effect, tmp_path):
    sites, truths = treating([0.8] * 3, effect)
    done = run(with_reversed(sites, f"site_{wrong}"), LATE, **BINARY)
    found = done.estimate
    assert list(refused(found)) == [f"site_{wrong}"]
    assert covers(found.effect, np.delete(truths, wrong).mean()) and covers(
        found.whole_network, truths.mean()
    )
    del sites[f"site_{wrong}"]
    for arm in ("treated", "control"):
        right = getattr(run(sites, **BINARY).estimate.arms, arm).outcome.estimate
        assert covers(getattr(found.arms, arm).outcome, right)
    summaries = {site: each.encode() for site, each in done.summaries.items()}
    write_bundle(
        tmp_path / "b.zip",
        found.encode(),
        done.request.encode(),
        summaries,
        study="s",
        version=2,
        opening=done.opening.encode(),
    )
    assert audit(tmp_path / "b.zip").estimate == found


@pytest.mark.parametrize("policies", [(0.8, 0.8, -0.35), (0, 0, 0), (0, 0)], ids=["contrary", "trial", "two"])
def test_a_reversed_outcome_is_refused_among_three_sites_and_allowed_for_among_two(policies):
    sites, truths = treating(policies)
    found = run(with_reversed(sites), LATE, **BINARY).estimate
    assert list(refused(found)) == ["site_1"] * (len(policies) > 2)
    assert (is_warned(found) or refused(found)) and covers(found.whole_network, truths.mean())


@pytest.mark.parametrize("lost", [(0.1, 0.4), (0.5, 0.5), "the sick who are treated"])
def test_a_third_sites_missing_outcomes_do_not_set_a_sound_site_apart(lost):
    sites, truths = treating([0.4] * 3)
    late = sites["site_2"]
    is_treated = late["treated"] == 1
    chance = 0.8 * is_treated * (late["risk"] > 0) if isinstance(lost, str) else np.take(lost, is_treated)
    late["died"] = np.where(np.random.default_rng(1).random(ROWS) < chance, np.nan, late["died"])
    found = run(with_reversed(sites), LATE, **BINARY).estimate
    assert covers(found.whole_network, truths.mean())
    assert list(refused(found)) == ["site_1"] and not apart(found)


def test_a_site_whose_patients_lie_apart_may_truly_run_the_other_way():
    sites, random = wards(*[ROWS] * 3), np.random.default_rng(0)
    for own, (usual, slope) in zip(sites.values(), [(65, 1), (30, -1), (65, 1)], strict=True):
        own["age"] = usual + 12 * (older := random.normal(size=ROWS))
        own["treated"] = 1.0 * (random.random(ROWS) < expit(0.6 * older))
        own["died"] = 1.0 * (random.random(ROWS) < expit(slope * older - 0.8 * own["treated"]))
    found = run(sites, LATE, covariates=["age"], **BINARY).estimate
    assert not refused(found) and not is_warned(found)


def test_a_reversed_site_alone_is_refused_when_a_fourth_with_a_contrary_policy_answers():
    sites, truths = treating([0.8, 0.8, 0.4, -0.3])
    found = run(with_reversed(sites), {"late": ["site_2", "site_3"]}, **BINARY).estimate
    assert list(refused(found)) == ["site_1"] and covers(found.effect, truths.mean())


def test_the_planning_sites_missing_outcomes_do_not_get_a_sound_site_refused():
    sites, random = with_reversed(treating([0.4] * 3)[0]), np.random.default_rng(1)
    for own in (sites["site_0"], sites["site_1"]):
        chance = 0.85 * own["treated"] * (own["risk"] > 0)
        own["died"] = np.where(random.random(ROWS) < chance, np.nan, own["died"])
    assert "site_0" not in refused(run(sites, LATE, **BINARY).estimate)


@pytest.mark.parametrize(("wrong", "effect"), [(0, -0.8), (1, -0.8), (1, 0.0)])
def test_a_reversed_site_that_planned_with_one_other_leaves_the_interval_narrow(wrong, effect):
    widths = []
    for seed in range(3):
        sites, truths = treating([0.8] * 3, effect, seed)
        found = run(with_reversed(sites, f"site_{wrong}"), LATE, **BINARY).estimate
        assert abs(found.effect.estimate - np.delete(truths, wrong).mean()) < 3 * found.standard_error
        widths.append(found.effect.high - found.effect.low)
    assert np.mean(widths) < 0.05


def test_a_common_risk_ratio_does_not_set_a_somewhat_riskier_hospital_apart():
    """As in the control of the case rare_harm_missed."""
    sites, random = wards(*[15_000] * 4), np.random.default_rng(0)
    for own, risk in zip(sites.values(), [0.1, 0.1, 0.1, 0.14], strict=True):
        own["died"] = 1.0 * (random.random(15_000) < risk * 4 ** own["treated"])
    found = run(sites, **BINARY).estimate
    assert not apart(found) and found.effect == found.face_value
