"""Sound hospitals whose values are just those of a miscoding. A question's own line lets them in."""

import numpy as np
import pytest

from tests.cohort.vetting.test_coding import treated_a_day_early
from tests.worlds.declaring import declaring, questions, settled
from tests.worlds.wards import BINARY, run, wards


def test_a_renal_centre_stays_in_a_cohort_on_creatinine():
    sites, random = wards(600, *[4000] * 4), np.random.default_rng(0)
    for at, site in enumerate(sites.values()):
        site["creatinine"] = random.lognormal(0, 0.35, len(site["age"])) * (1 if at else 5)
    assert settled(sites, cohort="creatinine > 1.5", **BINARY).effect.high < 0


def test_hospitals_that_often_give_no_dose_stay_in():
    sites, random = wards(*[800] * 4, 8000, 8000), np.random.default_rng(0)
    for at, site in enumerate(sites.values()):
        given = random.random(len(site["age"])) > 0.25 * (at < 4)
        site["days"] = np.rint(random.gamma(8, 8, len(given))) * given
    assert settled(sites).effect


def test_an_outcome_of_ones_and_blanks_is_not_reversed_once_a_blank_is_declared_zero():
    sites = wards(*[3000] * 4)
    for site in sites.values():
        site["died"] *= np.arange(3000) % 2
    sites["site_0"]["died"] = np.where(sites["site_0"]["died"], 1.0, np.nan)
    assert "site_0" in questions(sites, **BINARY)
    assert not run(sites, declaring('columns.died.blank = "zero"'), **BINARY).non_contributors


def test_an_infants_hospital_is_not_told_that_its_ages_are_in_other_units():
    sites = wards(*[2000] * 5)
    sites["site_0"]["age"] = np.random.default_rng(0).integers(0, 3, 2000) * 1.0
    assert not any("other units" in warning for warning in run(sites, **BINARY).estimate.warnings)


def test_a_true_minus_one_is_a_value_in_a_condition_that_does_not_name_it():
    sites = treated_a_day_early()
    found = settled(sites, treatment="wait <= 2").effect
    assert found.estimate == pytest.approx(run(sites).estimate.effect.estimate, abs=0.05)
