"""Miscoded columns, each beside the sound one that looks most like it."""

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.combining import prediction
from fedeffect.combining.totals import warnings
from tests.worlds.declaring import declaring, lines_in, questions
from tests.worlds.wards import BINARY, redrawn, run, wards

ZERO = 'columns.hospice.blank = "zero"'


def with_hospice(*spellings):
    sites = wards(*[1200] * len(spellings))
    for site, values in zip(sites.values(), spellings, strict=True):
        site["hospice"] = np.array(values * 300, object)
    return sites


@pytest.mark.parametrize(
    ("values", "cohort", "rows"),
    [
        (["Y", "N", None, None], "hospice <> 'Y'", 900),
        (["Yes", "No", "Unsure", None], "hospice = 'No'", 600),
        (["T", "F", None, None], "hospice = 'F'", 900),
        (["1", "0", "U", None], "hospice = '0'", 600),
        (["home", "ward", "absent", None], "hospice = 'absent'", 600),
    ],
)
def test_a_blank_that_is_declared_zero_is_the_columns_own_no(values, cohort, rows):
    found = run(with_hospice(values), declaring(ZERO), cohort=cohort).estimate
    assert found.rows == pytest.approx(rows, abs=30)


def test_a_flag_of_y_or_blank_is_settled_by_the_line_that_its_refusal_gives():
    sites = with_hospice(["Y", None, None, None], ["Y", "N", "N", "N"])
    line = lines_in(questions(sites, cohort="hospice = 'N'")["site_0"])[0]
    assert run(sites, declaring(line), cohort="hospice = 'N'").estimate.rows == pytest.approx(1800, abs=30)


@pytest.mark.parametrize("values", [["home", "ward", None, None], ["home", "no", "0", None]])
def test_a_zero_that_cannot_be_spelt_is_refused_in_a_condition_but_not_in_a_covariate(values):
    sites = with_hospice(values)
    assert "stands for zero" in questions(sites, ZERO, cohort="hospice <> 'home'")["site_0"]
    assert not questions(sites, ZERO, covariates=["hospice"])


def test_a_profiles_blank_is_the_studys_no_whatever_the_other_profiles_hold():
    study = {"covariates": ["age", "hospice"], "modifiers": ["hospice"]}
    done = run(with_hospice(["Y", "N", "U", None]), declaring(ZERO), **study)

    def first(*values):
        profiles = {"hospice": np.array(values, object)}
        return prediction.answers(done.request, done.summaries, profiles, len(values), None, done.opening)[0]

    assert first(None) == first(None, "U") == first(None, "Y") == first("N")
    assert first("N").estimate != first("Y").estimate


def test_a_common_exclusion_that_is_zero_throughout_is_asked_about():
    sites = wards(1000, 1000, 1000)
    for at, site in enumerate(sites.values()):
        site["smoker"] = np.arange(1000.0) % 2 * (at > 0)
    assert "site_0" in questions(sites, cohort="smoker = 0")


def test_a_hospital_with_no_smokers_stays_in_once_that_is_declared():
    sites = wards(1000, 1000, 1000)
    for at, site in enumerate(sites.values()):
        site["smoker"] = np.arange(1000.0) % 2 * (at > 0)
    assert not questions(sites, 'columns.smoker.at.site_0 = "checked"', cohort="smoker = 0")


@pytest.mark.parametrize("test", ["<= 30", "> 30"])
@pytest.mark.parametrize(
    ("shares", "is_asked"), [((0, 0.11), True), ((0.09, 0), True), ((0.05, 0.05), False)]
)
def test_a_few_blanks_are_asked_about_where_their_meaning_moves_the_effect(shares, is_asked, test):
    sites, random = wards(4000), np.random.default_rng(0)
    site, study = sites["site_0"], {"outcome": f"days_to_visit {test}", "outcome_type": "binary"}
    never = random.random(4000) < np.take(shares, site["treated"].astype(int))
    site["days_to_visit"] = np.where(never, np.nan, random.integers(1, 61, 4000))
    assert never.mean() < 1 / 16
    assert bool(questions(sites, **study)) == is_asked
    assert not questions(sites, 'columns.days_to_visit.blank = "unknown"', **study)


def test_one_site_s_cents_get_no_cheap_site_refused():
    sites, random = wards(*[1000] * 5), np.random.default_rng(0)
    for site, price in zip(sites.values(), (1, 3, 6, 7, 500), strict=True):
        site["days"] = price * random.lognormal(6, 0.5, 1000)
    assert list(questions(sites)) == ["site_4"]


def test_a_site_with_a_far_higher_hazard_is_not_asked_about_its_units():
    sites, random = wards(1000, 1000, 1000), np.random.default_rng(0)
    for site, mean in zip(sites.values(), (15, 600, 600), strict=True):
        event, end = random.exponential(mean, 1000), random.uniform(0, 730, 1000)
        site |= {"days": np.minimum(event, end), "died": 1.0 * (event < end)}
    assert not questions(
        sites, outcome="died", outcome_type="survival", follow_up={"time": "days", "horizon": 30}
    )


@pytest.mark.parametrize("means", [(600, 600), (300, 600), (3, 15)])
def test_weeks_among_days_are_asked_about_whatever_the_hazard(means):
    sites, random = wards(1000, 1000, 1000), np.random.default_rng(0)
    for at, site in enumerate(sites.values()):
        event, end = random.exponential(means[at > 0], 1000), random.uniform(0, 730, 1000)
        site |= {"days": np.minimum(event, end) / (1 if at else 7), "died": 1.0 * (event < end)}
    plan = {"time": "days", "horizon": 30}
    assert (
        "other units" in questions(sites, outcome="died", outcome_type="survival", follow_up=plan)["site_0"]
    )


def staged(seed, first=("i", "ii", "iii", "iv")):
    sites, random = wards(*[60] * 10, seed=seed), np.random.default_rng(seed)
    for at, site in enumerate(sites.values()):
        names, counts = (("i", "ii", "iii", "iv"), [24, 20, 10, 6]) if at else (first, [20, 17, 13, 10])
        site["stage"] = random.permutation(np.repeat(np.array(names, object), counts))
    found = run(sites, redrawn(seed), **BINARY, covariates=["age", "stage"], modifiers=["stage"]).estimate
    return [warning for warning in found.warnings if "codes" in warning]


@pytest.mark.parametrize("seed", range(2))
def test_levels_that_small_sites_cannot_name_are_no_other_codes(seed):
    assert not staged(seed)
    assert "'site_0'" in staged(seed, ("one", "two", "three", "four"))[0]


def test_noise_in_a_sites_own_count_is_no_blank_treatment(monkeypatch):
    counted = warnings.unassigned
    monkeypatch.setattr(
        warnings, "unassigned", lambda each: 0.25 if each.totals.plan.is_own else counted(each)
    )
    assert not any("treatment is blank" in each for each in run(wards(500, 500, 500)).estimate.warnings)


@pytest.mark.parametrize("is_the_practices", [True, False])
def test_a_practices_own_score_is_no_code_though_a_patients_may_be(is_the_practices):
    random = np.random.default_rng(0)
    practice, group = random.integers(0, 80, (2, 8000))
    holder = practice if is_the_practices else group
    treated, died = 1.0 * (random.random((2, 8000)) < expit(random.normal(0, 0.7, (2, 80))[:, holder]))
    score = random.normal(25, 8, 80).round(1)[holder]
    sites = {"only": {"practice": 1.0 * practice, "score": score, "treated": treated, "died": died}}
    asked = questions(sites, **BINARY, covariates=["score"], cluster="practice")
    assert ["seems to hold codes" in each for each in asked.values()] == [True] * (not is_the_practices)
