"""A subgroup's column need not be a covariate, even if it decides treatment."""

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.study.memory import MemoryTable
from tests.worlds.hidden import Hidden
from tests.worlds.hospitals import BINARY, Hospitals, errors, hospitals, width
from tests.worlds.wards import known

STUDY = {"treatment": "treated", "outcome": "stay", "outcome_type": "continuous", "covariates": ["age"]}


def studied(sizes, favoured, **changes):
    rng, sites = np.random.default_rng(0), {}
    for at, rows in enumerate(sizes):
        age, icu = rng.normal(size=rows), rng.random(rows) < 0.25
        treated = rng.random(rows) < expit(age / 2 - 1 + favoured * icu)
        stay = age + icu * (2 - treated) + rng.normal(size=rows)
        sites[f"site_{at}"] = {"age": age, "icu": icu, "treated": treated, "stay": stay}
    return Hospitals(sites).run(STUDY | {"subgroups": {"critical": "icu = 1"}} | changes)


@pytest.mark.parametrize(
    ("sizes", "favoured", "estimand"),
    [([6000] * 2, 1.5, "ate"), ([6000] * 2, -1, "att"), ([300] * 15, 1.5, "ate")],
)
def test_its_effect_and_its_contrast_with_the_rest_are_right(sizes, favoured, estimand):
    estimate = studied(sizes, favoured, estimand=estimand).estimate
    for found in (estimate.subgroups["critical"], estimate.contrasts[0].difference):
        assert errors(found, -1) < 3 and width(found) < 0.9


def test_it_may_go_with_a_covariate():
    rng = np.random.default_rng(1)
    age, lab = rng.normal(size=(2, 30_000))
    frail = rng.random(30_000) < expit(1.5 * age - 0.5)
    treated = rng.random(30_000) < expit(lab / 2 - 1.2 + 2 * frail)
    stay = age - lab + 4 * frail - treated + rng.normal(0, 2, 30_000)
    site = {"age": age, "lab": lab, "frail": frail, "treated": treated, "stay": stay}
    study = STUDY | {"covariates": ["age", "lab"], "subgroups": {"weak": "frail = 1", "fit": "frail = 0"}}
    for found in Hospitals({"only": site}).run(study).estimate.subgroups.values():
        assert errors(found, -1) < 3 and width(found) < 0.4


def test_it_may_hold_nearly_everyone():
    rng = np.random.default_rng(2)
    age, ckd = rng.normal(size=6000), rng.random(6000) < 0.05
    site = {"age": age, "ckd": ckd, "treated": rng.random(6000) < expit(age / 2 - 2 * ckd)}
    site["stay"] = rng.random(6000) < expit(age / 2 - 2)
    study = STUDY | {"outcome_type": "binary", "subgroups": {"sound": "ckd = 0"}, "features": 4}
    found = [Hospitals({"only": site}).run(study | {"seed": seed}).estimate for seed in range(25)]
    assert np.median([errors(each.contrasts[0].difference, 0) for each in found]) < 3


def test_a_covariate_may_confound_only_inside_it():
    rng = np.random.default_rng(4)
    age, lab = rng.normal(size=(2, 30_000))
    frail = rng.random(30_000) < 0.3
    treated = rng.random(30_000) < expit(age / 2 + lab * np.where(frail, 0.7, -0.3))
    stay = age + lab * np.where(frail, 0.7, -0.3) - treated + rng.normal(size=30_000)
    site = {"age": age, "lab": lab, "frail": frail, "treated": treated, "stay": stay}
    study = STUDY | {"covariates": ["age", "lab"], "subgroups": {"weak": "frail = 1"}}
    assert errors(Hospitals({"only": site}).run(study).estimate.subgroups["weak"], -1) < 3


def test_its_contrast_with_a_seldom_treated_rest_is_covered():
    found = []
    for rng in map(np.random.default_rng, range(36)):
        age, ckd = rng.normal(size=6000), rng.random(6000) < 0.1
        treated = rng.random(6000) < expit(age / 2 - 3 * ckd)
        site = {"age": age, "ckd": ckd, "treated": treated, "stay": age + 3 * ckd + rng.normal(size=6000)}
        estimate = Hospitals({"only": site}).run(STUDY | {"subgroups": {"sound": "ckd = 0"}}).estimate
        found += [each.difference for each in estimate.contrasts]  # none, if too few are treated
    assert len(found) >= 24 and np.mean([errors(each, 0) < 1.96 for each in found]) >= 7 / 8
    assert abs(np.mean([each.estimate for each in found])) < 0.12


@pytest.mark.parametrize("favoured", [0, 1.5])
def test_a_secondary_outcome_allows_for_a_subgroup_that_confounds_it(favoured):
    """`secondary_outcome_ignores_a_confounding_subgroup`. The column does not touch the main outcome."""
    rng, sites = np.random.default_rng(0), {}
    for at in range(2):
        age, icu = rng.normal(size=6000), rng.random(6000) < 0.25
        treated = rng.random(6000) < expit(age / 2 - 1 + favoured * icu)
        stay, cost = age + rng.normal(size=(2, 6000))
        sites[f"site_{at}"] = {
            "age": age,
            "icu": icu,
            "treated": treated,
            "stay": stay,
            "cost": cost + 2 * icu,
        }
    asked = STUDY | {"subgroups": {"critical": "icu = 1"}, "secondary_outcomes": ["cost"]}
    found = Hospitals(sites).run(asked).estimate
    effect = found.secondary_outcomes["cost"].effect
    assert effect.low < 0.03 and effect.high > -0.03 and (width(effect) > 0.4) == bool(favoured)
    assert any("'cost'" in each and "subgroups" in each for each in found.warnings) == bool(favoured)


def test_a_profile_that_gives_its_column_is_covered():
    finished = studied([6000] * 4, 1.5, modifiers=["age"])
    (outside,), (inside,) = (finished.predict(MemoryTable.of({"age": [0.0], "icu": [x]})) for x in (0.0, 1.0))
    assert outside.low < 0 < outside.high and inside.low < -1 < inside.high


def test_a_covariate_may_confound_only_inside_it_at_sites_too_small_to_see_that():
    rng, sites = np.random.default_rng(5), {}
    for at in range(25):
        age, lab, frail = *rng.normal(size=(2, 400)), rng.random(400) < 0.3
        treated = rng.random(400) < expit(np.where(frail, lab, age))
        stay = age + frail * lab - treated + rng.normal(size=400)
        sites[f"site_{at}"] = {"age": age, "lab": lab, "frail": frail, "treated": treated, "stay": stay}
    study = STUDY | {"covariates": ["age", "lab"], "subgroups": {"weak": "frail = 1"}}
    found = Hospitals(sites).run(study).estimate.subgroups["weak"]
    assert errors(found, -1) < 3 and width(found) < 0.3


@pytest.mark.parametrize("favoured", [0, 1.5])
def test_the_headline_keeps_its_covariates_and_spans_the_effect_given_the_subgroup(favoured):
    found, alone = (studied([3000] * 2, favoured, **each).estimate for each in ({}, {"subgroups": {}}))
    assert abs(found.effect.estimate - alone.effect.estimate) < 1.5 * alone.standard_error
    assert any("subgroups too" in each for each in found.warnings) == bool(favoured)
    if favoured:
        assert found.effect.low < -0.25 < alone.effect.low
    else:
        assert width(found.effect) < 1.2 * width(alone.effect)


def test_the_chance_in_a_seldom_treated_subgroup_is_not_taken_for_confounding():
    for rng in map(np.random.default_rng, range(12)):
        age, icu = rng.normal(size=30_000), rng.random(30_000) < 0.5
        treated = rng.random(30_000) < np.where(icu, 0.02, 0.5)
        site = {"age": age, "icu": icu, "treated": treated, "stay": rng.normal(size=30_000)}
        found = Hospitals({"only": site}).run(STUDY | {"subgroups": {"critical": "icu = 1"}}).estimate
        assert not any("subgroups too" in each for each in found.warnings)


def test_its_follow_up_may_stop_short_of_a_late_harm():
    rng = np.random.default_rng(6)
    age, (recent, treated) = rng.normal(size=12_000), rng.random((2, 12_000)) < 0.4
    day = np.where(recent & treated, 70, np.inf).clip(max=rng.exponential(400, 12_000))
    lost = np.where(recent, rng.uniform(20, 50, 12_000), 200)
    site = {
        "age": age,
        "recent": recent,
        "treated": treated,
        "stay": day < lost,
        "days": np.minimum(day, lost),
    }
    study = STUDY | {"outcome_type": "survival", "follow_up": {"time": "days", "horizon": 90}}
    finished = Hospitals({"only": site}).run(study | {"subgroups": {"new": "recent = 1"}})
    (outside,), (inside,) = (finished.predict(MemoryTable.of({"recent": [each]})) for each in (0.0, 1.0))
    for found in (finished.estimate.subgroups["new"], inside):
        assert found.low < np.exp(-90 / 400) < found.high
    assert width(outside) < 0.1


def test_its_column_may_confound_a_study_with_proxies():
    world = Hidden(sizes=(4000,) * 2)
    sites = world.draw(0)
    for columns in sites.values():
        columns["frail"] = 1.0 * (columns["x1"] > 0)
        columns["y"] += 3 * columns["frail"]
    study = world.study(covariates=["x0", "x2", "sex"], subgroups={"weak": "frail = 1"})
    found = Hospitals(sites).run(study).estimate
    assert errors(found.subgroups["weak"], 1) < 3 and errors(found.contrasts[0].difference, 0) < 3


def test_a_subgroup_by_a_proxy_does_not_cost_the_study_its_sites():
    world = Hidden(sizes=(2000,) * 2, flags=True)
    found = Hospitals(world.draw(0)).run(world.study(subgroups={"marked": "z0 = 1"})).estimate
    assert errors(found.effect, 1) < 3 and {each.status for each in found.sites} == {"included"}
    assert found.subgroups["marked"].estimate is None


def test_a_site_that_is_said_to_be_left_out_of_a_subgroup_is_not_in_it():
    sites = hospitals(0, [1500] * 3)
    sites.columns["site_00"]["creatinine"][:] = 1.1
    found = sites.run(BINARY | {"subgroups": {"renal": "creatinine > 1"}}).estimate.subgroups["renal"]
    assert found.omitted == ("site_00",) and found.rows < 1700


@pytest.mark.parametrize("women", [1, 2])
def test_a_hospital_for_women_is_in_the_subgroup_of_women(women):
    sites, rng = hospitals(0, [1000] * 4), np.random.default_rng(0)
    for at, columns in enumerate(sites.columns.values()):
        columns["sex"] = rng.choice([1.0, 2.0] if at else [float(women)], 1000)
    study = BINARY | {"covariates": ["age", "sex"], "subgroups": {"women": f"sex = {women}"}}
    found = sites.run(study).estimate.subgroups["women"]
    assert found.omitted == () and found.rows > 2300


@pytest.mark.parametrize("others", [{}, {"women": "female = 1"}])
def test_a_subgroup_of_treated_patients_alone_does_not_spoil_the_other_figures(others):
    sites, rng = hospitals(1, [2000] * 3), np.random.default_rng(0)
    for columns in sites.columns.values():
        columns |= {"female": rng.random(2000) < 0.5, "high": columns["treated"] & (rng.random(2000) < 0.4)}
    found = sites.run(BINARY | {"modifiers": ["age"], "subgroups": {"dose": "high = 1"} | others}).estimate
    assert found.subgroups["dose"].estimate is None
    assert max(map(width, [found.modifiers["age"][4].effect, *map(found.subgroups.get, others)])) < 0.1


def with_another_subgroup(follows_treatment):
    rng = np.random.default_rng(7)
    age, (diabetes, female, other) = rng.normal(size=15_000), rng.random((3, 15_000)) < 0.25
    treated = rng.random(15_000) < expit(age / 2 - 3.5 * other * (not follows_treatment))
    if follows_treatment:
        other = rng.random(15_000) < 0.7 - 0.5 * treated
    site = {"age": age, "diabetes": diabetes, "female": female, "other": other, "treated": treated}
    site["stay"] = age + rng.normal(size=15_000) + (2.0 * other if follows_treatment else -1.0 * treated)
    study = STUDY | {"covariates": ["age", "female"], "modifiers": ["female"]}
    study["subgroups"] = {"diabetic": "diabetes = 1", "others": "other = 1"}
    finished = Hospitals({"only": site}).run(study)
    return finished.estimate, *finished.predict(MemoryTable.of({"female": [0.0], "diabetes": [1.0]}))


def test_a_subgroup_that_follows_treatment_does_not_make_sound_figures_wrong():
    found, profile = with_another_subgroup(follows_treatment=True)
    for each in (found.subgroups["diabetic"], profile):
        assert each.low < -1 < each.high and abs(each.estimate + 1) < 0.2
    assert all(abs(point.effect.estimate + 1) < 0.2 for point in found.modifiers["female"])


def test_a_later_subgroup_may_carry_the_effect_in_one_subgroup_alone():
    rng = np.random.default_rng(8)
    age, diabetes, treated = rng.normal(size=15_000), rng.random(15_000) < 0.15, rng.random(15_000) < 0.5
    icu = rng.random(15_000) < 0.7 - 0.5 * treated
    stay = age + 2.0 * (icu & diabetes) + rng.normal(size=15_000)
    site = {"age": age, "diabetes": diabetes, "icu": icu, "treated": treated, "stay": stay}
    study = STUDY | {"subgroups": {"diabetic": "diabetes = 1", "critical": "icu = 1"}}
    found = Hospitals({"only": site}).run(study).estimate.subgroups["diabetic"]
    assert found.low < -1 < found.high


def test_a_seldom_treated_subgroup_does_not_widen_the_curves():
    found, _ = with_another_subgroup(follows_treatment=False)
    assert width(found.modifiers["female"][0].effect) < 1.4 * width(found.effect)


def test_a_seldom_treated_subgroup_does_not_widen_another():
    found, _ = with_another_subgroup(follows_treatment=False)
    assert width(found.subgroups["diabetic"]) < 2.2 * width(found.effect)


@known("W72: a profile that gives a subgroup's column takes the weights of all such subgroups")
def test_a_seldom_treated_subgroup_does_not_widen_a_profile_in_another():
    found, profile = with_another_subgroup(follows_treatment=False)
    assert width(profile) < 2.7 * width(found.effect)


def test_each_of_several_confounding_columns_is_adjusted_for_in_its_own_subgroup():
    """The last acts only in a third subgroup, whose interval must span that reading too."""
    rng = np.random.default_rng(9)
    age, (icu, frail, renal) = rng.normal(size=20_000), rng.random((3, 20_000)) < [[0.4], [0.4], [0.1]]
    treated = rng.random(20_000) < expit(age / 2 - 1 + icu + 2 * (frail & renal))
    stay = age + 2.0 * icu + 2.0 * (frail & renal) - treated + rng.normal(size=20_000)
    site = {"age": age, "icu": icu, "frail": frail, "renal": renal, "treated": treated, "stay": stay}
    subgroups = {"critical": "icu = 1 AND renal = 0", "weak": "frail = 1", "kidneys": "renal = 1"}
    found = Hospitals({"only": site}).run(STUDY | {"subgroups": subgroups | {"all": "icu = 1"}}).estimate
    assert abs(found.subgroups["critical"].estimate + 1) < 0.08
    assert found.subgroups["kidneys"].low < -1 < found.subgroups["kidneys"].high


def test_its_column_may_predict_censoring():
    rng = np.random.default_rng(3)
    age, (frail, treated) = rng.normal(size=40_000), rng.random((2, 40_000)) < 0.4
    day = rng.exponential(np.where(frail, 100, 900))
    lost = rng.exponential(np.where(frail & treated, 60, 2000))
    site = {"age": age, "frail": frail, "treated": treated, "stay": day < lost, "days": np.minimum(day, lost)}
    study = STUDY | {"outcome_type": "survival", "follow_up": {"time": "days", "horizon": 90}}
    estimate = Hospitals({"only": site}).run(study | {"subgroups": {"weak": "frail = 1"}}).estimate
    assert errors(estimate.subgroups["weak"], 0) < 3
