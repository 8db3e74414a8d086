"""A hospital with other patients is not taken for a miscoded one, and the miscoding beside it still is."""

import numpy as np
import pytest
from scipy.special import expit

from tests.cohort.vetting.test_coding import coded, network, refused
from tests.worlds.declaring import declaring, settled
from tests.worlds.mixes import MIXES, STUDIES, Mix, hospital
from tests.worlds.wards import BINARY, run


def among_general(mix, count=4, rows=3000, seed=0):
    mixes = [mix, *[Mix(rows=rows)] * (count - 1)]
    return {f"site_{at}": hospital(each, [seed, at]) for at, each in enumerate(mixes)}


def estimate(sites, **study):
    return run(sites, **BINARY | {"covariates": ["age", "male", "worst"]} | study).estimate


@pytest.mark.parametrize(
    ("mix", "study", "count"),
    [
        *(("maternity", study, count) for study in ("adults", "under 40") for count in (2, 4)),
        *(("women's", "women", count) for count in (2, 4)),
        *(("newly joined", "survival", count) for count in (2, 4)),
    ],
)
def test_it_stays_in(mix, study, count):
    found = estimate(among_general(MIXES[mix], count), **STUDIES[study])
    assert not refused(found)
    assert not any("other units" in warning for warning in found.warnings)


def test_a_maternity_hospital_among_hospitals_with_few_young_patients_raises_no_question():
    sites = among_general(MIXES["maternity"])
    for name in list(sites)[1:]:
        sites[name]["age"] = np.rint(65 + 0.8 * (sites[name]["age"] - 65))
    assert not refused(estimate(sites, cohort="age < 60"))


def test_kilograms_among_pounds_are_refused():
    sites, random = among_general(Mix()), np.random.default_rng(0)
    for at, site in enumerate(sites.values()):
        site["weight"] = random.normal(80, 18, 3000).round() * (2.2046 if at else 1)
    assert list(refused(estimate(sites, cohort="weight < 150"))) == ["site_0"]


@pytest.mark.parametrize(
    "role", [{}, {"cohort": "income > 40000"}, {"subgroups": {"poor": "income < 30000"}}]
)
@pytest.mark.parametrize("factor", [1 / 3, 3])
def test_a_richer_or_poorer_district_raises_no_question(factor, role):
    sites, random = among_general(Mix()), np.random.default_rng(0)
    for at, site in enumerate(sites.values()):
        site["income"] = np.rint(random.lognormal(10.5, 0.6, 3000) * (1 if at else factor))
    found = estimate(sites, covariates=["age", "income"], **role)
    assert not refused(found) and not any("'income'" in warning for warning in found.warnings)


def test_a_womens_hospital_is_in_the_subgroup_of_women_once_that_is_declared():
    study = BINARY | {"covariates": ["age", "male", "worst"], "subgroups": {"women": "male = 0"}}
    declared = declaring('columns.male.at.site_0 = "checked"')
    found = run(among_general(MIXES["women's"], 3), declared, **study).estimate
    assert not refused(found) and not found.subgroups["women"].omitted


@pytest.mark.parametrize(
    "cohort",
    [
        "(male = 0 AND age >= 50) OR (male = 0 AND worst > 1)",
        "COALESCE(male, 1) = 0",
        "NOT (male OR age < 18)",
    ],
)
def test_a_womens_hospital_stays_in_however_the_cohort_bars_men(cohort):
    assert not refused(estimate(among_general(MIXES["women's"]), cohort=cohort))


@pytest.mark.parametrize(
    "cohort",
    [
        "male IS NOT NULL",
        "male IN (0, 1)",
        "male = 1 OR age >= 30",
        "COALESCE(male, 0) = 0 OR age IS NOT NULL",
    ],
)
def test_a_sex_of_zeros_is_not_trusted_in_a_cohort_of_both_sexes(cohort):
    sites = among_general(Mix())
    sites["site_0"]["male"] = 0 * sites["site_0"]["male"]
    found = estimate(sites, cohort=cohort)
    assert "site_0" in refused(found) or "lacking_columns" in repr(found)


def test_ages_in_months_are_still_refused():
    sites = among_general(Mix())
    sites["site_0"]["age"] *= 12
    assert list(refused(estimate(sites, cohort="age >= 65"))) == ["site_0"]


def test_ten_years_in_weeks_are_not_taken_for_one_year_in_days():
    sites = among_general(Mix())
    sites["site_0"]["days"] /= 7
    assert "other units" in refused(estimate(sites, **STUDIES["survival"]))["site_0"]


def test_units_that_would_select_the_same_patients_are_no_cause_for_refusal():
    sites = network()
    sites["site_1"]["weight"] *= 2.2
    assert not refused(run(sites, cohort="weight > 35").estimate)


def test_small_sites_do_not_vote_that_a_true_zero_is_impossible():
    sites = among_general(Mix(logit=-3.5, rows=120), 3, 4000) | {
        "small": hospital(Mix(logit=-3.5, rows=120), [1])
    }
    assert not refused(estimate(sites, **STUDIES["days at home"]))


def test_a_fixed_tariff_is_no_code_once_that_is_declared():
    sites = network(2)
    for columns in sites.values():
        columns["days"] = coded("days", 45_000)(columns)
    assert settled(sites).effect


def test_a_score_that_jumps_as_another_covariate_does_is_no_code():
    random, rows = np.random.default_rng(0), 15_000
    grades = random.choice(6, (rows, 6), p=[0.62, 0.13, 0.12, 0.08, 0.035, 0.015])
    only = {"score": (np.sort(grades)[:, -3:] ** 2).sum(1), "worst": (worst := grades.max(1))}
    only |= {
        "treated": random.random(rows) < 0.1 + 0.15 * worst,
        "died": random.random(rows) < 0.02 * worst**2,
    }
    assert run({"only": only}, **BINARY, covariates=["score", "worst"]).summaries
    assert not run({"only": only}, **BINARY, covariates=["score"]).summaries


@pytest.mark.parametrize("count", [3, 6])
@pytest.mark.parametrize("youngest", [(7, 5), (30, 5.5)])
def test_the_youngest_may_be_the_sickest_where_all_are_young(count, youngest):
    sites = among_general(Mix(age=youngest, ageing=-0.9, rows=10_000), count, 10_000)
    assert not refused(estimate(sites, covariates=["age"]))


@pytest.mark.parametrize("count", [3, 6])
def test_a_reversed_outcome_among_children_shows_in_their_other_covariates(count):
    sites = among_general(Mix(age=(7, 5), ageing=0.3, logit=0), count, seed=1)
    sites["site_0"]["died"] = 1 - sites["site_0"]["died"]
    assert "other way round" in refused(estimate(sites))["site_0"]


@pytest.mark.parametrize(("sway", "expected"), [(-0.08, []), (-1.5, ["site_0"])])
def test_a_large_site_is_reversed_only_if_it_mirrors_what_small_sites_show(sway, expected):
    def site(at, rows, sway):
        random = np.random.default_rng([6, at])
        sign, treated = random.normal(size=rows), 1.0 * (random.random(rows) < 0.5)
        return {"sign": sign, "treated": treated, "died": 1.0 * (random.random(rows) < expit(sway * sign))}

    sites = {f"site_{at}": site(at, 300, 1.5) for at in range(2, 10)}
    sites |= {"site_0": site(0, 20_000, sway), "site_1": site(1, 20_000, 0.0)}
    assert list(refused(estimate(sites, covariates=["sign"]))) == expected
