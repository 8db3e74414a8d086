"""A second patient, whose values are known, does not make the noise show a chosen one's."""

import numpy as np
import pytest

from tests.estimation.pipeline.test_chosen_patient import hospitals, long_stays
from tests.estimation.pipeline.wards import run, wards

LAST_TWO_OUTSIDE_ICU = "n >= 699"


def site(secret):
    """Patient 699 is known to have HIV, and 700 is the chosen one. Those after them are in intensive care."""
    columns, random = hospitals(secret)["site_0"], np.random.default_rng(5)
    columns["hiv"][699::7], columns["hiv"][:699:9] = 1, 1
    icu = 1.0 * (columns["n"] > 700)
    return columns | {
        "icu": icu,
        "icu_or_blank": np.where(icu, 1, np.nan),
        "stay": icu * (1 + random.poisson(5, 1000)),
        "load": columns["hiv"] * random.lognormal(3, 0.1, 1000),
        "fee": np.where(icu, 1, 1000) + random.random(1000),
        "weight": random.normal(70, 10, 1000),
        "spare": 1.0 * (columns["n"] > 800) * (1 - columns["hiv"]),
        "hers": 1.0 * (columns["n"] == 700),
        "theirs": 1.0 * np.isin(columns["n"], [699, 700]),
    }


def shown(formula, **changes):
    """How far her secret moves the logarithm of the standard error."""

    def error(secret):
        study = {"outcome": "x", "derived": {"x": formula}, **changes}
        runs = (run({"site_0": site(secret)}, seed=seed, **study) for seed in range(4))
        return np.mean(np.log([each.estimate.standard_error for each in runs]))

    return abs(error(1) - error(0))


@pytest.mark.parametrize(
    "formula",
    [
        "hiv / (icu + 0.001)",
        "load / (stay + 0.001)",
        "weight + 1e4 * hiv * (1 - icu)",
        "weight + 1e4 * GREATEST(1 - (icu + hiv), 0)",
        "weight + 1e4 * hiv * (1 - COALESCE(icu_or_blank, 0))",
        "load * fee",
    ],
)
def test_a_cohort_that_leaves_two_patients_cannot_aim_a_formula(formula):
    assert shown(formula, cohort=LAST_TWO_OUTSIDE_ICU) < 0.35


def test_a_cohort_in_which_two_patients_have_a_flag_cannot_aim_its_weight():
    assert shown("weight + 1e4 * hiv", cohort="n BETWEEN 697 AND 705 OR spare = 1") < 0.35


@pytest.mark.parametrize("formula", ["hiv * hers", "load * hers", "weight + 1e4 * hiv * theirs"])
def test_a_stored_flag_that_few_have_cannot_aim_a_formula(formula):
    assert shown(formula) < 0.35


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="two may be a rare kind that the mean must count"
)
def test_a_second_far_patient_does_not_show_whether_the_first_is_far_in_a_stored_column():
    def error(secret):
        columns = site(secret)
        columns["days"] += 1e4 * columns["hiv"] * columns["theirs"]
        return run({"site_0": columns}).estimate.standard_error

    assert error(1) < 1.5 * error(0)


def against_stored(sites, formula, **changes):
    for columns in sites.values():
        columns["stored"] = eval(formula, {"GREATEST": np.maximum}, columns)
    studies = {"outcome": "stored"}, {"outcome": "x", "derived": {"x": formula}}
    stored, found = (run(sites, covariates=["age"], **each, **changes).estimate for each in studies)
    return found.standard_error / stored.standard_error


@pytest.mark.parametrize("formula", ["cost / GREATEST(days - 1, 1)", "cost / (days - 0.5)"])
def test_a_shifted_divisor_is_about_as_precise_as_its_stored_values(formula):
    sites = dict(list(long_stays().items())[:4])
    for columns in sites.values():
        columns["cost"] = columns["days"] * columns["lab"]
    assert against_stored(sites, formula) < 3


@pytest.mark.parametrize("changes", [{}, {"cohort": "age > 60"}], ids=repr)
def test_the_noise_on_a_cheap_kind_of_care_does_not_follow_the_dear_kind(changes):
    sites = wards(3000, 3000)
    for columns in sites.values():
        columns["cost"] = columns["days"] * np.where(columns["diabetes"], 1, 1000)
    assert against_stored(sites, "diabetes * cost", **changes) < 1.5


def test_the_longest_chain_of_derived_columns_can_be_an_outcome():
    chain = {f"x{at}": f"x{at - 1}" + " + 1" * 63 for at in range(1, 8)}
    chain["x0"] = "days * sprain / GREATEST(lab - 1, 1)"
    study = {"derived": chain, "cohort": "age > 30", "covariates": ["age"]}
    long, short = (run(wards(2000), outcome=name, **study).estimate for name in ("x7", "x0"))
    assert abs(long.effect.estimate - short.effect.estimate) < 3 * short.standard_error
