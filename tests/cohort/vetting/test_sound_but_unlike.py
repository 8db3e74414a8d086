"""Sound tables that look a little like faulty ones keep their hospitals and their narrow intervals."""

import math

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.local.inprocess import run_study
from fedeffect.messages.protocol import Limits
from fedeffect.study.memory import MemoryTable
from fedeffect.study.parse import parse_study

STUDY = {"treatment": "drug", "outcome": "y", "outcome_type": "binary", "covariates": ["age"]}


def estimated(sites, limits=None, **changes):
    tables = {f"site_{at}": MemoryTable.of(columns) for at, columns in enumerate(sites)}
    return run_study(parse_study(STUDY | changes), tables, limits=limits).estimate


def width(interval):
    return interval.high - interval.low


@pytest.mark.parametrize("seed", range(3))
def test_a_centre_whose_transplants_cost_seventy_times_as_much_is_not_cut(seed):
    random, sites, effects = np.random.default_rng(seed), [], []
    for share in (0.7, 0, 0, 0, 0):
        age, is_ill = random.normal(65, 12, 8000), random.random(8000) < 0.3
        drug = random.random(8000) < expit((age - 65) / 20)
        mean = 2000 * np.exp((age - 65) / 40) * 70.0 ** (random.random(8000) < share * is_ill)
        cost = mean * 0.8**drug * random.gamma(3, 1 / 3, 8000)
        sites.append({"age": age, "ill": is_ill, "drug": drug, "y": cost})
        effects += [*(-0.2 * mean[is_ill])]
    found = estimated(sites, outcome_type="continuous", cohort="ill = 1").face_value
    assert abs(found.estimate - np.mean(effects)) < width(found) < 2 * abs(np.mean(effects))


def admissions(random, stays, age):
    patient = np.arange(len(stays)).repeat(stays)
    age, male = age[patient], random.integers(2, size=len(stays))[patient]
    drug = random.random(len(age)) < expit((age - 65) / 20 - 1)
    bleed = random.random(len(age)) < 0.2 * expit((age - 65) / 15) * 0.7**drug
    return {"patient_id": patient, "age": age, "male": male, "drug": drug, "y": bleed}


def test_a_long_tail_of_stays_costs_little_width():
    random = np.random.default_rng(0)
    sites = [admissions(random, random.zipf(2.5, 90_000).clip(max=150), random.normal(65, 12, 90_000))]
    assert width(estimated(sites).effect) < 1.25 * width(estimated(sites, Limits(mu=math.inf)).effect)


def test_nor_does_it_widen_a_secondary_outcome():
    random = np.random.default_rng(0)
    site = admissions(random, random.zipf(2.5, 90_000).clip(max=150), random.normal(65, 12, 90_000))
    sites = [site | {"fall": random.random(len(site["y"])) < 0.1}]
    noisy, exact = (
        estimated(sites, limits, secondary_outcomes=["fall"]).secondary_outcomes["fall"].effect
        for limits in (None, Limits(mu=math.inf))
    )
    assert width(noisy) < 1.25 * width(exact)


def test_age_is_no_code_in_a_narrow_table_of_admissions():
    for random in map(np.random.default_rng, range(1, 4)):
        ages = random.normal(65, 12, (10, 30_000)).round().clip(18, 100)
        sites = [admissions(random, 1 + random.poisson(0.9, 30_000), age) for age in ages]
        for site in sites:  # the columns' names enter the hash that orders a patient's rows
            site |= {"on_drug": site.pop("drug"), "bleed": site.pop("y")}
        found = estimated(sites, treatment="on_drug", outcome="bleed", covariates=["age", "male"])
        assert [site.reason for site in found.sites if not site.rows] == []


def test_a_lab_that_is_seldom_ordered_for_older_patients_widens_nothing():
    for random in map(np.random.default_rng, range(6)):
        sites = []
        for is_older in (False, False, False, True, True):
            age, lab = random.normal(60 + 15 * is_older, 12, 30_000), random.normal(size=30_000)
            ordered = random.random(30_000) < (0.1 if is_older else 0.85)
            drug = random.random(30_000) < expit((age - 65) / 30 + 0.8 * lab * ordered)
            risk = 0.1 + 0.5 * expit((age - 65) / 15 + lab) + 0.15 * expit((age - 70) / 4) * drug
            lab = np.where(ordered, 5 + lab, np.nan)
            sites.append({"age": age, "lab": lab, "drug": drug, "y": random.random(30_000) < risk})
        found = estimated(sites, covariates=["age", "lab"])
        assert width(found.effect) < 1.25 * 3.92 * found.standard_error


def test_a_practices_own_covariates_do_not_destroy_overlap():
    random, sites = np.random.default_rng(0), []
    for rows in (3000, 2000, 1000):
        practice = random.integers(rows // 100, size=rows)
        deprivation, size, chance = random.normal(size=(3, rows // 100))[:, practice]
        age, drug = random.normal(65, 12, rows), chance + deprivation / 5 > 0
        sites.append({"practice": practice, "deprivation": deprivation, "size": size, "age": age})
        sites[-1] |= {"drug": drug, "y": random.random(rows) < expit((age - 85) / 20 - 0.3 * drug)}
    adjusted = estimated(sites, cluster="practice", covariates=["age", "deprivation", "size"])
    assert width(adjusted.effect) < 2 * width(estimated(sites, cluster="practice").effect)


def test_nor_a_subgroup_whose_mean_is_far_from_the_cohorts():
    random = np.random.default_rng(0)
    site = admissions(random, random.zipf(2.5, 30_000).clip(max=150), random.normal(65, 12, 30_000))
    site["y"] = site["age"] + random.normal(0, 6, len(site["age"]))
    noisy, exact = (
        estimated([site], limits, outcome_type="continuous", subgroups={"old": "age > 70"}).subgroups["old"]
        for limits in (None, Limits(mu=math.inf))
    )
    assert width(noisy) < 4 * width(exact)


def test_a_practices_grade_serves_as_well_in_numbers_as_in_words():
    random = np.random.default_rng(0)
    practice, grade = random.integers(300, size=30_000), random.integers(3, size=300)
    age, bend = random.normal(size=30_000), np.where(grade == 1, 1, -0.5)
    drug = (random.random(300) < expit(bend / 2))[practice]
    site = {"age": age, "practice": practice, "drug": drug}
    site["y"] = random.random(30_000) < expit(age / 2 - 1.5 + 0.35 * bend[practice] - 0.3 * drug)
    numbers, words = (
        estimated([site | {"grade": names[grade][practice]}], cluster="practice", covariates=["age", "grade"])
        for names in (np.arange(1, 4), np.array(["rural", "town", "city"], object))
    )
    assert width(numbers.effect) < 1.3 * width(words.effect)
