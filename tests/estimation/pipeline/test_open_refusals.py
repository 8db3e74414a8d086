"""Sound hospitals whose values are just those of a miscoding, and which are taken for one."""

import numpy as np

from tests.estimation.pipeline.test_coding import refused, treated_a_day_early
from tests.estimation.pipeline.test_open_biases import known
from tests.estimation.pipeline.wards import BINARY, run, wards


@known("a measurement that is five times as high for everyone is as one in other units")
def test_a_renal_centre_stays_in_a_cohort_on_creatinine():
    sites, random = wards(600, *[4000] * 4), np.random.default_rng(0)
    for at, site in enumerate(sites.values()):
        site["creatinine"] = random.lognormal(0, 0.35, len(site["age"])) * (1 if at else 5)
    assert not refused(run(sites, cohort="creatinine > 1.5", **BINARY).estimate)


@known("true zeros apart from the other values, which some sites never have, are as zeros for unknown")
def test_hospitals_that_often_give_no_dose_stay_in():
    sites, random = wards(*[800] * 4, 8000, 8000), np.random.default_rng(0)
    for at, site in enumerate(sites.values()):
        given = random.random(len(site["age"])) > 0.25 * (at < 4)
        site["days"] = np.rint(random.gamma(8, 8, len(given))) * given
    assert not refused(run(sites).estimate)


@known("ages of 0, 1 and 2 are as codes for bands of age")
def test_an_infants_hospital_is_not_told_that_its_ages_are_in_other_units():
    sites = wards(*[2000] * 5)
    sites["site_0"]["age"] = np.random.default_rng(0).integers(0, 3, 2000) * 1.0
    assert not any("other units" in warning for warning in run(sites, **BINARY).estimate.warnings)


@known("a -1 below values that are never negative is as a code for never")
def test_a_true_minus_one_is_a_value_in_a_condition_that_does_not_name_it():
    assert not run(treated_a_day_early(), treatment="wait <= 2").non_contributors
