"""A second patient, whose values are known, does not make the noise show a chosen one's."""

import numpy as np
import pytest

from fedeffect.study.model import StudyError
from tests.disclosure.test_chosen_patient import hospitals, long_stays
from tests.worlds.wards import EXACT, redrawn, run, wards

LAST_TWO_OUTSIDE_ICU = "n >= 699"


def site(secret):
    """Patient 699 is known to have HIV, and 700 is the chosen one. Those after them are in intensive care."""
    columns, random = hospitals(secret)["site_0"], np.random.default_rng(5)
    columns["hiv"][699::7], columns["hiv"][:699:9] = 1, 1
    icu = 1.0 * (columns["n"] > 700)
    egfr = np.where(columns["n"] % 7, 60 + columns["n"] % 61, 5 + columns["n"] % 55)
    return columns | {
        "icu": icu,
        "icu_or_blank": np.where(icu, 1, np.nan),
        "stay": icu * (1 + random.poisson(5, 1000)),
        "load": columns["hiv"] * random.lognormal(3, 0.1, 1000),
        "fee": np.where(icu, 1, 1000) + random.random(1000),
        "weight": random.normal(70, 10, 1000),
        "spare": 1.0 * (columns["n"] > 800) * (1 - columns["hiv"]),
        "dose": np.isin(columns["n"], [699, 700]) * columns["n"] / 7,
        "ckd": 1.0 * (columns["n"] % 7 == 0),
        "egfr": np.where(columns["n"] == 700, 58 - 50 * secret, egfr),
        "bedside": np.where(columns["n"] >= 699, 1.0 + random.random(1000), np.nan),
        "only": secret * (columns["n"] == 700) * 1.0,
        "gravity": 1 + np.sin(columns["n"]) / 200,
        "hers": 1.0 * (columns["n"] == 700),
        "theirs": 1.0 * np.isin(columns["n"], [699, 700]),
    }


def shown(formula, draws=4, **changes):
    """How far her secret moves the logarithm of the standard error."""

    def error(secret):
        study = {"outcome": "x", "derived": {"x": formula}, **changes}
        runs = (run({"site_0": site(secret)}, seed=seed, **study) for seed in range(draws))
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
        "hiv / (icu + 0.001) + 0 * SQRT(n - 699)",
        "COALESCE(icu_or_blank * stay, 100 * load)",
    ],
)
def test_a_cohort_that_leaves_two_patients_cannot_aim_a_formula(formula):
    assert shown(formula, cohort=LAST_TWO_OUTSIDE_ICU) < 0.35


@pytest.mark.parametrize("formula", ["weight + 1e4 * hiv", "gravity" + " + hiv" * 30])
def test_a_cohort_in_which_two_patients_have_a_flag_cannot_aim_its_weight(formula):
    assert shown(formula, cohort="n BETWEEN 697 AND 705 OR spare = 1") < 0.35


@pytest.mark.parametrize(
    ("formula", "highest"), [("hiv * hers", 1), ("load * hers", 30), ("1e4 * only", 1e4)]
)
def test_the_noise_does_not_show_whether_anyone_has_a_value(formula, highest):
    assert shown(formula, draws=32, outcome_bounds=[0, highest]) < 0.35
    for secret in (0, 1):
        with pytest.raises(StudyError, match="outcome_bounds"):
            run({"site_0": site(secret)}, outcome="x", derived={"x": formula})


@pytest.mark.parametrize("formula", ["weight + 1e4 * hiv * theirs", "weight + 100 * hiv * dose"])
def test_a_stored_flag_that_few_have_cannot_aim_a_formula(formula):
    assert shown(formula) < 0.35


@pytest.mark.parametrize(
    "formula",
    [
        "weight + 1e4 * only",
        "weight + 1e4 * GREATEST(only, 0)",
    ],
)
def test_the_noise_does_not_show_whether_a_site_has_one_patient_with_a_flag(formula):
    assert shown(formula) < 0.35


def test_a_covariate_that_leaves_one_patient_out_cannot_aim_a_plain_outcome():
    formulas = {"x": "egfr * gravity", "c": "egfr * (n <> 700)"}
    assert shown("", draws=32, derived=formulas, covariates=["c"]) < 0.35


def test_a_known_patient_at_a_columns_end_in_the_cohort_does_not_show_the_next():
    assert shown("weight + 1e4 * GREATEST(30 - egfr, 0)", cohort="ckd = 0 OR n IN (385, 700)") < 0.35


def test_rows_without_a_treatment_cannot_aim_a_formula():
    assert shown("load * fee", treatment="treated / (n >= 699) = 1") < 0.35


@pytest.mark.parametrize(
    "formula", ["1e6 * weight / (egfr * egfr * egfr)", "weight + 1e4 * GREATEST(30 - egfr, 0)"]
)
def test_the_noise_does_not_follow_the_one_patient_at_a_columns_end_in_the_cohort(formula):
    assert shown(formula, cohort="ckd = 0 OR n = 700") < 0.35


def test_a_stored_column_that_leaves_two_patients_cannot_aim_a_formula():
    assert shown("load * fee * bedside") < 0.35


def test_a_second_far_patient_does_not_show_whether_the_first_is_far_in_a_stored_column():
    def error(secret):
        columns = site(secret)
        columns["days"] += 1e4 * columns["hiv"] * columns["theirs"]
        return run({"site_0": columns}).estimate.standard_error

    assert error(1) < 1.5 * error(0)


def against_stored(sites, formula, covariates=("age",), draw=0, **changes):
    for columns in sites.values():
        columns["stored"] = eval(
            formula,
            {"GREATEST": np.maximum, "FLOOR": np.floor, "COALESCE": lambda a, b: np.where(np.isnan(a), b, a)},
            columns,
        )
    studies = {"outcome": "stored"}, {"outcome": "x", "derived": {"x": formula}}
    stored, found = (
        run(sites, redrawn(draw), covariates=[*covariates], **each, **changes).estimate for each in studies
    )
    return found.standard_error / stored.standard_error


@pytest.mark.parametrize(
    "formula",
    [
        "cost / GREATEST(days - 1, 1)",
        "cost / (days - 0.5)",
        "(cost - 10) / GREATEST(days - 1, 1)",
        "cost / GREATEST(FLOOR(days) - 1, 1)",
        "cost / GREATEST(COALESCE(days, 1) - 1, 1)",
        "cost / GREATEST(days - 1 + years, 1)",
    ],
)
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


@pytest.mark.parametrize(
    "formula",
    ["(day_case + clinic) * cost", "clinic * cost + 5 * rare", "cost / nights + a + b + c + d + e + f"],
)
def test_flags_in_a_formula_do_not_widen_it(formula):
    sites, random = wards(3000, 3000), np.random.default_rng(0)
    for columns in sites.values():
        kind = random.integers(0, 3, 3000)
        columns |= {"day_case": 1.0 * (kind == 0), "clinic": 1.0 * (kind == 1)}
        columns |= {flag: 1.0 * (random.random(3000) < 0.3) for flag in "abcdef"}
        columns |= {"rare": 1.0 * (random.random(3000) < 0.002), "nights": np.where(kind == 2, 1000.0, 1.0)}
        columns["cost"] = columns["days"] * columns["nights"]
    assert against_stored(sites, formula) < 1.5


@pytest.mark.parametrize("formula", ["fee + COALESCE(ward, 0)", "fee + 1.2 * billed", "nights * fee"])
def test_a_column_that_is_the_same_throughout_a_cohort_does_not_widen_it(formula):
    sites, random = wards(3000, 3000), np.random.default_rng(0)
    for columns in sites.values():
        columns["nights"] = np.where(columns["diabetes"], np.ceil(random.lognormal(3, 1, 3000)), 1)
        columns["ward"] = np.where(columns["diabetes"], 100 * columns["nights"], np.nan)
        columns |= {"fee": columns["days"], "billed": np.nan_to_num(columns["ward"])}
    assert against_stored(sites, formula, cohort="diabetes = 0") < 1.5


@pytest.mark.parametrize(
    "formula", ["price * count + 0.2 * rare * price * count", "days + rare * count / count2"]
)
def test_a_surcharge_that_a_few_patients_have_does_not_widen_a_formula(formula):
    sites, random = wards(3000, 3000), np.random.default_rng(0)
    for columns in sites.values():
        columns["count"] = count = np.ceil(random.lognormal(3, 1.5, 3000))
        columns |= {"price": columns["days"] / count, "count2": count * random.uniform(0.9, 1.1, 3000)}
        columns["rare"] = 1.0 * (random.random(3000) < 0.002)
    assert against_stored(sites, formula) < 2


def test_a_rare_flag_of_cheap_patients_does_not_widen_a_formula():
    sites = wards(3000, 3000)
    for columns in sites.values():
        columns["cost"] = columns["days"] * np.where(columns["diabetes"], 1000, 1)
        columns["rare"] = (np.arange(3000) < 8) * (1 - columns["diabetes"])
    assert against_stored(sites, "days + rare * cost") < 3


@pytest.mark.parametrize(
    ("formula", "changes"),
    [
        ("GREATEST(first - later, 0) / first", {}),
        ("100 * (heavy - light) / (heavy - 25 * height * height)", {"cohort": "obese = 1"}),
    ],
    ids=["a capped numerator", "excess weight lost"],
)
def test_a_quotient_of_several_terms_is_about_as_precise_as_its_stored_values(formula, changes):
    sites, random = wards(3000, 3000), np.random.default_rng(0)
    for columns in sites.values():
        first, index, height = (
            random.lognormal(1, 1.2, 3000),
            random.lognormal(3.4, 0.2, 3000),
            random.normal(1.7, 0.03, 3000),
        )
        columns |= {"first": first, "later": first * random.lognormal(-0.3, 0.3, 3000), "height": height}
        columns |= {"heavy": index * height**2, "obese": 1.0 * (index > 35)}
        columns["light"] = columns["heavy"] * random.uniform(0.8, 0.95, 3000)
    assert against_stored(sites, formula, **changes) < 3


def test_a_later_body_mass_index_can_be_adjusted_for_the_first():
    sites, random = wards(1000, 1000), np.random.default_rng(0)
    for columns in sites.values():
        columns["height"] = height = random.normal(1.7, 0.09, 1000)
        columns["weight"] = random.lognormal(3.35, 0.22, 1000) * height**2
        columns["later"] = columns["weight"] + random.normal(0, 2.5, 1000)
    covariates = ["age", "weight", "height"]
    ratios = [against_stored(sites, "later / (height * height)", covariates, draw) for draw in range(8)]
    assert np.mean(ratios) < 1.4


def test_rare_long_stays_count_in_full_in_a_cohort():
    study = {"outcome": "x", "derived": {"x": "days / GREATEST(years, 0.01)"}, "cohort": "diabetes = 0"}
    found, stored = (
        run(long_stays(), EXACT, **each).estimate.arms.control.outcome.estimate
        for each in (study, {"cohort": "diabetes = 0"})
    )
    assert found == pytest.approx(stored, rel=0.015)


@pytest.mark.parametrize(
    ("formula", "changes"),
    [
        ("LN(load)", {"cohort": "load > 0"}),
        ("LN(load)", {}),
        ("LN(load - 1)", {"cohort": "load > 2"}),
        ("LN(share)", {"cohort": "share > 0"}),
    ],
    ids=repr,
)
def test_rare_far_logarithms_count_in_full_though_others_have_none(formula, changes):
    sites, random = wards(*[2500] * 4), np.random.default_rng(0)
    for columns in sites.values():
        load = random.lognormal(3, 0.2, 2500) * np.where(random.random(2500) < 0.004, 1e4, 1)
        columns["load"] = np.where(random.random(2500) < 0.3, 0, load)
        columns["share"] = np.where(columns["load"], 1 / load, 0)
        with np.errstate(all="ignore"):
            stored = eval(formula, {"LN": np.log}, columns)
        columns["stored"] = np.where(np.isfinite(stored), stored, np.nan)
    found, stored = (
        run(sites, EXACT, **each, **changes).estimate.arms.control.outcome.estimate
        for each in ({"outcome": "x", "derived": {"x": formula}}, {"outcome": "stored"})
    )
    assert found == pytest.approx(stored, abs=0.008)


@pytest.mark.parametrize(
    ("formula", "changes"),
    [
        ("lab / LEAST(followed, 365)", {"cohort": "followed > 0"}),
        ("lab / LEAST(followed, 365)", {}),
        ("lab / (followed - 1)", {"cohort": "followed > 1"}),
        ("lab / FLOOR(followed)", {"cohort": "followed >= 1"}),
    ],
    ids=repr,
)
def test_rare_small_divisors_count_in_full_though_others_are_zero(formula, changes):
    sites, random = wards(*[2500] * 4), np.random.default_rng(0)
    for columns in sites.values():
        columns["followed"] = np.where(random.random(2500) < 0.02, 0.0, random.integers(200, 400, 2500))
        columns["followed"][:7] = 2
        with np.errstate(all="ignore"):
            stored = eval(formula, {"LEAST": np.minimum, "FLOOR": np.floor}, columns)
        columns["stored"] = np.where(np.isfinite(stored), stored, np.nan)
    found, stored = (
        run(sites, EXACT, covariates=["age"], **each, **changes).estimate.arms.control.outcome.estimate
        for each in ({"outcome": "x", "derived": {"x": formula}}, {"outcome": "stored"})
    )
    assert found == pytest.approx(stored, rel=0.05)


def test_the_longest_chain_of_derived_columns_can_be_an_outcome():
    chain = {f"x{at}": f"x{at - 1}" + " + 1" * 63 for at in range(1, 8)}
    chain["x0"] = "days * sprain / GREATEST(lab - 1, 1)"
    study = {"derived": chain, "cohort": "age > 30", "covariates": ["age"]}
    gaps = []
    for draw in range(3):
        long, short = (
            run(wards(2000), redrawn(draw), outcome=name, **study).estimate for name in ("x7", "x0")
        )
        gaps.append(abs(long.effect.estimate - short.effect.estimate))
    assert np.median(gaps) < 1.5 * short.standard_error
