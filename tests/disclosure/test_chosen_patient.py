"""A study that is written for one patient gets the same kind of answer whatever that patient's secret."""

import math

import numpy as np
import pytest

from fedeffect.cohort.workspace import Workspace
from fedeffect.disclosure.noise import Noise
from fedeffect.disclosure.sealing.totals import totals_of
from fedeffect.messages.protocol import Limits
from fedeffect.planning.planner import first_step
from fedeffect.site.answers import answer
from tests.worlds.wards import BINARY, covers, entry, known, rows_of, run, study, tables, ward, wards

CHOSEN = "n = 700 AND hiv = 1"
EVERYONE_ELSE = f"NOT ({CHOSEN})"


def hospitals(secret, rows=1000):
    sites = wards(rows, rows)
    for at, columns in enumerate(sites.values()):
        n = np.arange(rows) + at * rows
        columns |= {"n": n, "patient_id": n, "hiv": np.where(n == 700, secret, n % 29 == 0) * 1.0}
        columns["lactate"] = np.where(n % 2, 1.5 + n / rows, np.nan)
        columns["treated"][: 60 * (at == 0)] = np.arange(60 * (at == 0)) % 2
    return sites


def verdicts(secret, **changes):
    """All that has no noise of its own: the refusal, or which parts and figures are there."""
    finished = run(hospitals(secret), **changes)
    if refusals := [each.reason for each in finished.non_contributors if each.site == "site_0"]:
        return refusals
    arrays = finished.summaries["site_0"].arrays
    parts = [
        sorted(total.sums) for total in totals_of(finished.request, finished.summaries, finished.opening)
    ]
    return (
        parts,
        (arrays["arms"] > 0).tolist(),
        [arrays[name].tolist() for name in ("filled", "odd", "lacks")],
    )


def derived(formula, **changes):
    return {"derived": {"x": formula}, **changes}


AIMED = {
    "a subgroup": BINARY | {"subgroups": {"a": CHOSEN}},
    "outside a subgroup": BINARY | {"subgroups": {"a": EVERYONE_ELSE}},
    "outside a small cohort's subgroup": BINARY
    | {"subgroups": {"a": EVERYONE_ELSE}, "cohort": "n BETWEEN 600 AND 1400"},
    "a lone event": {"outcome": CHOSEN, "outcome_type": "binary"},
    "an odd flag": BINARY
    | {"covariates": ["age", "y"], "derived": {"x": "2 * hiv * (n = 700)", "y": "x OR age > 65"}},
    "a code for unknown": derived(f"days + (9999 - days) * ({CHOSEN})", outcome="x"),
    "an outcome that never fails": BINARY | {"outcome": f"lactate > 0 AND NOT ({CHOSEN})"},
    "a flag's balance": BINARY | derived(f"({CHOSEN}) OR n >= 1500", covariates=["age", "x"]),
    "a number's balance": BINARY
    | derived(f"({CHOSEN}) + age * (n >= 1000)", covariates=["x"], cohort="n < 1000 OR n > 1000"),
}


@pytest.mark.parametrize("name", AIMED)
def test_nobody_and_one_patient_look_alike(name):
    assert verdicts(0, **AIMED[name]) == verdicts(1, **AIMED[name])


def test_ten_known_patients_seldom_give_an_eleventh_away():
    subgroups = {str(k): f"n < 20 OR n = 20 OR (n = 21 AND hiv = 0 AND n > -{k})" for k in range(30)}
    found = run(hospitals(0), **BINARY, subgroups=subgroups).estimate
    assert {subgroup.estimate for subgroup in found.subgroups.values()} == {None}


def test_a_cohort_with_a_few_outside_a_subgroup_stands_for_it():
    found = run(hospitals(1), subgroups={"nearly all": EVERYONE_ELSE}).estimate
    assert found.subgroups["nearly all"].omitted == ()
    assert found.subgroups["nearly all"].estimate == pytest.approx(found.effect.estimate)


@pytest.mark.parametrize(
    "changes",
    [
        derived("treated + 2 * hiv * (n = 700)", outcome="x"),
        derived("age + lab + 150 * hiv * (n = 700)", outcome="x"),
        derived("1e6 * hiv * (n = 700)", outcome="x", outcome_bounds=[0, 1e6]),
        derived("days + 1e6 * hiv * (n = 700)", outcome="x", outcome_bounds=[0, 1e6]),
        derived("days + 1e6 * hiv * (n = 700)", outcome="x", outcome_bounds=[999, 999.001]),
        derived("1 / (1e-3 + ABS(n - 700) + 1 - hiv)", outcome="x"),
        derived("age + lab + 1e4 * GREATEST(hiv - (n - 700) * (n - 700), 0)", outcome="x"),
        derived("age + 1e6 / ((n - 699.999 + (1 - hiv) / 2) * (n - 600.001))", outcome="x"),
        derived("age + lab + 1 / ((n - 700) * (n - 700) + 1.0001 - hiv)", outcome="x"),
        derived("treated + 2 * hiv", outcome="x", cohort="hiv = 0 OR n = 700"),
        derived("treated + 2 * hiv * (n = 700)", outcome="x", cohort="n / 29 > FLOOR(n / 29)"),
        {"outcome": "hiv", "cohort": "n / 29 > FLOOR(n / 29)", "outcome_bounds": [0, 1]},
    ],
    ids=repr,
)
def test_the_size_of_the_noise_does_not_show_one_patient(changes):
    def errors(secret):
        runs = (run({"site_0": hospitals(secret)["site_0"]}, seed=seed, **changes) for seed in range(6))
        return np.log([each.estimate.standard_error for each in runs])

    without, found = errors(0), errors(1)
    assert abs(found.mean() - without.mean()) < 0.35


def test_a_covariate_that_gives_one_patient_the_only_residual_does_not_show_her():
    def error(secret):
        site = hospitals(secret)["site_0"]
        site["total"] = site["age"] + 3 * site["lab"]
        changes = derived("age + (30 - age) * hiv * (n = 700)", outcome="total", covariates=["x", "lab"])
        runs = [run({"site_0": site}, seed=seed, **changes) for seed in range(12)]
        return np.mean(np.log([each.estimate.standard_error for each in runs]))

    assert abs(error(1) - error(0)) < 0.3


@pytest.mark.parametrize("rows", [1000, 10_000])
def test_one_patient_who_breaks_an_exact_rule_does_not_show(rows):
    def error(secret):
        site = ward(rows, 0)
        site["total"] = site["age"] + 3 * site["lab"]
        site["total"][700] += secret * 9 * site["total"].std()
        runs = (run({"site_0": site}, seed=seed, outcome="total") for seed in range(12))
        return np.mean(np.log([each.estimate.standard_error for each in runs]))

    assert abs(error(1) - error(0)) < 0.3


@pytest.mark.parametrize(("first", "step"), [(699, 1000), (699, 7), (670, 7)])
def test_neighbours_whose_values_are_known_do_not_let_a_divisor_aim(first, step):
    def error(secret):
        site = hospitals(secret)["site_0"]
        site["hiv"][670:700], site["hiv"][699::step] = 0, 1
        study = derived("hiv / (GREATEST(n, 700) - 699.999)", outcome="x", cohort=f"n >= {first}")
        study |= {"outcome_bounds": [0, 1000]} if step == 1000 else {}  # or nobody else has a value
        return np.log(
            [run({"site_0": site}, seed=seed, **study).estimate.standard_error for seed in range(16)]
        )

    assert abs(error(1).mean() - error(0).mean()) < 0.35


@pytest.mark.parametrize("change", [{"mu": 0.25}, {"min_cell": 20}, {"rows_per_entry": 5}])
def test_another_limit_draws_other_noise(change):
    first, second = (Noise(limits, b"sums").normal(500) for limits in (Limits(), Limits(**change)))
    assert abs(np.corrcoef(first, second)[0, 1]) < 0.15


def with_a_frequent_patient():
    columns = ward(3000, 0) | {"patient_id": np.arange(3000), "transplant": (np.arange(3000) == 17) * 1.0}
    return rows_of(columns, np.r_[np.arange(3000), np.full(149, 17)])


@pytest.mark.parametrize(("column", "step"), [("treated", 1), ("days", -1)])
def test_one_patients_many_rows_are_not_counted_as_lost(column, step):
    columns = with_a_frequent_patient()
    columns[column][columns["patient_id"] == 17] = np.nan
    assert not run({"site_0": columns}).estimate.sites[0].attrition[step].lost


def test_one_patients_many_rows_make_no_level_in_table_one():
    lines = run(
        {"site_0": with_a_frequent_patient()}, covariates=["age", "transplant"]
    ).estimate.table_one.lines
    (line,) = (line.before for line in lines if line.covariate == "transplant")
    assert line.treated.value is line.control.value is None


def test_a_lone_code_for_unknown_is_read_as_blank():
    sites = wards(1500)
    sites["site_0"]["days"][:2] = 9999
    exact = {"limits": Limits(mu=math.inf)}
    found = run(sites, exact).estimate
    sites["site_0"]["days"][:2] = np.nan
    assert entry(found, "site_0").status == "included"
    assert found.effect.estimate == pytest.approx(run(sites, exact).estimate.effect.estimate, abs=0.005)


def rare_costs(sizes, chances, cost):
    sites, random = wards(*sizes), np.random.default_rng(1)
    for columns in sites.values():
        count = len(columns["age"])
        columns["event"] = (random.random(count) < np.take(chances, columns["treated"].astype(int))) * 1.0
        columns["bill"] = np.rint(random.gamma(4, cost / 4, count))
        columns["days"] = columns["event"] * columns["bill"]
    return sites


@pytest.mark.parametrize("formula", ["0.7 * days + 0.3 * days", "bill * (event = 1)", "GREATEST(days, 0)"])
def test_a_derived_cost_that_few_have_at_each_site_keeps_its_mean(formula):
    found = run(rare_costs([200] * 40, [0.045, 0.015], 10_000), **derived(formula, outcome="x")).estimate
    assert covers(found.effect, -300) and covers(found.arms.control.outcome, 450)
    assert found.standard_error < 250


def test_a_site_with_no_costly_event_is_not_sure_of_no_effect():
    sites = rare_costs([30_000, 20_000, *[300] * 9], [0.006, 0.002], 50_000)
    empty = [name for name, columns in sites.items() if not columns["days"].any()]
    found = [run(sites, seed=seed).estimate for seed in range(6)]
    intervals = [entry(each, name).own for each in found for name in empty]
    assert np.mean([covers(each, -200) for each in intervals]) > 0.85
    assert min(each.high - each.low for each in intervals) > 2000


def long_stays():
    """The drug prevents rare long stays, which takes 0.4 days off the mean."""
    sites, random = wards(*[2500] * 16), np.random.default_rng(2)
    for columns in sites.values():
        is_long = random.random(2500) < np.where(columns["treated"], 0.001, 0.005)
        columns["days"] = 1.0 + random.poisson(3, 2500) + is_long * random.gamma(10, 10, 2500)
        columns["years"] = 1 + random.random(2500) / 100
    return sites


@pytest.mark.parametrize(
    "changes",
    [
        derived("LEAST(days, 5000)", outcome="x"),
        derived("days / GREATEST(years, 0.01)", outcome="x"),
        {"outcome": "x", "covariates": ["y"], "derived": {"x": "days + years", "y": "age + years"}},
        {"cohort": "days > 0 OR age >= 65"},
    ],
    ids=["a cap", "a divisor", "a covariate", "a criterion"],
)
def test_rare_long_stays_count_in_full_in_a_study_that_could_be_aimed(changes):
    found = [run(long_stays(), seed=seed, **changes).estimate.effect for seed in range(5)]
    assert covers(found[0], -0.4) and found[0].high - found[0].low < 0.8
    assert sum(covers(each, -0.4) for each in found) >= 4
    assert np.mean([each.estimate for each in found]) == pytest.approx(-0.4, abs=0.15)
    assert np.median([each.high - each.low for each in found]) < 0.8


@pytest.mark.parametrize(
    "formula",
    [
        "1 / GREATEST(pace, 0.0001)",
        "LEAST(years, 1) / (pace + 1e-6)",
        "1 / (ended - years)",
        "ABS(years) / gaps",
    ],
)
def test_a_quotient_that_a_rare_small_divisor_makes_large_counts_in_full(formula):
    sites = long_stays()
    for columns in sites.values():
        columns["pace"] = pace = 1 / columns["days"]
        columns |= {"ended": columns["years"] + pace, "gaps": np.where(np.arange(2500) % 50, pace, 0)}
    found = [run(sites, **derived(formula, outcome="x"), seed=seed).estimate for seed in range(3)]
    assert np.mean([each.effect.estimate for each in found]) == pytest.approx(-0.4, abs=0.2)
    assert covers(found[0].effect, -0.4)
    assert all(each.standard_error < 0.4 for each in found)


def test_the_noise_on_a_cost_for_each_day_does_not_follow_the_longest_stays():
    sites = dict(list(long_stays().items())[:4])
    for columns in sites.values():
        columns["cost"] = columns["days"] * columns["lab"]
    assert (
        run(
            sites, **derived("cost / GREATEST(days, 1)", outcome="x"), covariates=["age"]
        ).estimate.standard_error
        < 0.5
    )


@pytest.mark.parametrize(
    "formula",
    [
        "100 * post / (post + pre)",
        "100 * post / (post + pre + rest)",
        "100 * ABS(post - pre) / pre",
        "age * post / (rest * SQRT(pre))",
        "skewed_after / GREATEST(skewed, 1)",
        "skewed_after / (skewed + 0.1)",
    ],
)
def test_an_ordinary_quotient_is_about_as_precise_as_its_stored_values(formula):
    sites, random = wards(3000, 2000), np.random.default_rng(0)
    for columns in sites.values():
        columns["pre"] = pre = random.lognormal(4.5, 0.5, len(columns["age"]))
        columns["post"], columns["rest"] = pre * random.lognormal(
            -0.05 * columns["treated"], 0.2, (2, len(pre))
        )
        columns["skewed"] = random.lognormal(12, 3, len(pre))
        columns["skewed_after"] = columns["skewed"] * columns["post"] / pre
        columns["stored"] = eval(formula, {"SQRT": np.sqrt, "ABS": np.abs, "GREATEST": np.maximum}, columns)
    stored, found = (
        run(sites, **each).estimate for each in ({"outcome": "stored"}, derived(formula, outcome="x"))
    )
    assert found.standard_error < 2 * stored.standard_error
    assert covers(found.effect, stored.effect.estimate)


def test_a_cohorts_noise_does_not_follow_the_costs_of_other_patients():
    sites = wards(3000, 3000)
    for columns in sites.values():
        columns["days"] *= np.where(columns["diabetes"], 1, 1000)
    found = run(sites, **derived("GREATEST(days, 0)", outcome="x", cohort="diabetes = 1")).estimate
    assert found.standard_error < 0.25


def with_dates(sites):
    """Five years of admissions. A tenth of those with short stays die, up to 100 days after leaving."""
    random = np.random.default_rng(3)
    for columns in sites.values():
        days, count = np.rint(columns["days"]).astype(int), len(columns["days"])
        columns["admitted"] = np.datetime64("2018-01-01") + random.integers(0, 1800, count)
        columns["left"] = columns["admitted"] + days
        dies = (random.random(count) < 0.1) & (days < 15)
        columns["died_on"] = np.where(
            dies, columns["left"] + random.integers(0, 100, count), np.datetime64("NaT")
        )
    return sites


@pytest.mark.parametrize(
    "formula",
    [
        "LEAST(died_on, left) - admitted",
        "LEAST(died_on, left, admitted + 90, '2030-01-01') - admitted + 1",
        "LEAST(died_on, left) - admitted + sprain",
        "COALESCE(LEAST(died_on, left), '2030-01-01') - admitted",
        "ended - GREATEST(admitted, '2010-01-01')",
    ],
)
def test_the_noise_on_a_stay_does_not_follow_the_years_of_admissions(formula):
    sites = with_dates(wards(3000, 3000))
    named = {"ended": "LEAST(died_on, left)"} if "ended" in formula else {}
    assert run(sites, outcome="x", derived=named | {"x": formula}).estimate.standard_error < 0.25


def test_rare_long_stays_count_in_full_between_dates():
    found = run(with_dates(long_stays()), **derived("LEAST(died_on, left) - admitted", outcome="x")).estimate
    assert covers(found.effect, -0.4) and found.standard_error < 0.4


def test_a_span_that_one_patient_has_does_not_show_in_the_noise():
    def error(secret):
        columns = with_dates(wards(1000))["site_0"]
        columns["left"] = np.minimum(columns["left"], np.datetime64("2022-01-01"))
        columns["left"][700] = np.datetime64("2022-01-01") + secret
        study = derived("treated + 100 * (left - LEAST(left, '2022-01-01'))")
        runs = (run({"site_0": columns}, seed=seed, outcome="x", **study) for seed in range(6))
        return np.mean(np.log([each.estimate.standard_error for each in runs]))

    assert abs(error(1) - error(0)) < 0.35


def test_the_quantiles_of_two_columns_do_not_show_the_one_patient_between_them(tmp_path):
    """Each pair differs only if she has HIV. Their factors would find any difference within the rounding."""
    pairs = {f"a{at}": f"{1 + at / 10} * lab" for at in range(10)}
    pairs |= {f"b{at}": f"{1 + at / 10} * (lab + 99 * ({CHOSEN}))" for at in range(10)}
    asked = study(derived=pairs, covariates=[*pairs], cohort="n BETWEEN 600 AND 800").question()

    def differing(secret, draw):
        table = tables(hospitals(secret))["site_0"]
        draft = answer(first_step(asked).request, "site_0", table, Limits(secret=draw), Workspace(tmp_path))
        spreads = dict(zip(asked.described, draft.summary.arrays["spreads"], strict=False))
        return any(spreads[f"a{at}"] != spreads[f"b{at}"] for at in range(10))

    well, ill = (sum(differing(secret, str(draw)) for draw in range(10)) for secret in (0, 1))
    assert ill <= well + 2, (well, ill)


@pytest.mark.parametrize(
    "as_outcome", [False, pytest.param(True, marks=known("K31: an outcome is described with its extremes"))]
)
def test_one_far_value_does_not_set_the_rounding_of_a_formulas_quantiles(tmp_path, as_outcome):
    role = {"outcome": "x"} if as_outcome else BINARY | {"covariates": ["x"]}
    formula = derived(f"1000 + lab - 1e6 * ({CHOSEN})", **role)
    request = first_step(study(cohort="n BETWEEN 600 AND 800", **formula).question()).request
    table = tables(hospitals(1))["site_0"]
    for draw in range(10):
        summary = answer(request, "site_0", table, Limits(secret=str(draw)), Workspace(tmp_path)).summary
        assert 1100 < summary.arrays["quantiles"][:, 0].max() < 1200
