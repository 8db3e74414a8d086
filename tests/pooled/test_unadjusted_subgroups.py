"""A subgroup's column need not be a covariate, even if it decides treatment."""

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.study.memory import MemoryTable
from tests.pooled.hospitals import Hospitals, errors, width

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
    for rng in map(np.random.default_rng, range(12)):
        age, ckd = rng.normal(size=6000), rng.random(6000) < 0.1
        treated = rng.random(6000) < expit(age / 2 - 3 * ckd)
        site = {"age": age, "ckd": ckd, "treated": treated, "stay": age + 3 * ckd + rng.normal(size=6000)}
        estimate = Hospitals({"only": site}).run(STUDY | {"subgroups": {"sound": "ckd = 0"}}).estimate
        found += [errors(each.difference, 0) for each in estimate.contrasts]  # none, if too few are treated
    assert len(found) >= 8 and sorted(found)[-2] < 1.96


def test_a_profile_that_gives_its_column_is_covered():
    finished = studied([6000] * 2, 1.5, modifiers=["age"])
    outside, inside = finished.predict(MemoryTable.of({"age": [0.0, 0.0], "icu": [0.0, 1.0]}))
    assert outside.low < 0 < outside.high and inside.low < -1 < inside.high


def test_its_column_may_predict_censoring():
    rng = np.random.default_rng(3)
    age, (frail, treated) = rng.normal(size=40_000), rng.random((2, 40_000)) < 0.4
    day = rng.exponential(np.where(frail, 100, 900))
    lost = rng.exponential(np.where(frail & treated, 60, 2000))
    site = {"age": age, "frail": frail, "treated": treated, "stay": day < lost, "days": np.minimum(day, lost)}
    study = STUDY | {"outcome_type": "survival", "follow_up": {"time": "days", "horizon": 90}}
    estimate = Hospitals({"only": site}).run(study | {"subgroups": {"weak": "frail = 1"}}).estimate
    assert errors(estimate.subgroups["weak"], 0) < 3
