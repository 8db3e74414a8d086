"""Derived columns, against SQLite and against arithmetic done by hand."""

import sqlite3

import numpy as np
import pytest

from fedeffect.exact.message import canonical_json
from fedeffect.site.access.policy import ColumnRules, Policy
from fedeffect.study.check import Offer, check_columns
from fedeffect.study.computing import WithDerived
from fedeffect.study.derived import gather
from fedeffect.study.memory import MemoryTable
from fedeffect.study.model import StudyError
from fedeffect.study.parse import parse_study

STUDY = {"treatment": "drug", "outcome": "died", "outcome_type": "binary", "covariates": ["x"]}
NAN = np.nan


def computed(formula, **columns):
    rows = len(next(iter(columns.values())))
    table = WithDerived(MemoryTable.of(columns | {"place": np.arange(rows)}), gather({"x": formula}, []))
    return table.read("x", 0, rows + 5)[np.argsort(table.read("place", 0, rows))]


def random_formula(random, depth):
    if depth == 0:
        return random.choice(["a", "b", "c", "a", "2.0", "0.5"])
    one, other = random_formula(random, depth - 1), random_formula(random, random.integers(depth))
    forms = [f"({one} {sign} {other})" for sign in "+-*/"]
    forms += [f"(1.0 * (a + {one} {sign} {other}))" for sign in ("<", ">=", "=", "<>")]
    forms += [
        f"ABS({one})",
        f"COALESCE({one}, {other})",
        f"(- {one})",
        f"(1.0 * (b * {one} IS NULL OR c > {other}))",
    ]
    return random.choice([*forms, f"a - {one} * {other}", f"(1.0 * (NOT c BETWEEN {one} AND {other}))"])


def test_formulas_agree_with_sql():
    random, database = np.random.default_rng(0), sqlite3.connect(":memory:")
    columns = {name: random.choice([NAN, -2, 0, 0.5, 1, 4], 200) for name in "abc"}
    database.execute("CREATE TABLE t (a REAL, b REAL, c REAL)")
    database.executemany("INSERT INTO t VALUES (?, ?, ?)", zip(*columns.values(), strict=True))
    for _ in range(300):
        formula = f"c * 0 + {random_formula(random, 2)}"
        expected = np.array([row[0] for row in database.execute(f"SELECT {formula} FROM t")], float)
        np.testing.assert_allclose(computed(formula, **columns), expected, rtol=1e-6, err_msg=formula)


def days(*texts):
    return np.array(texts, "M8[s]")


@pytest.mark.parametrize(
    ("formula", "columns", "expected"),
    [
        ("a - b >= 0.3", {"a": [1.3, 1.29, 4.1, 100.3], "b": [1.0, 1.0, 3.8, 100]}, [1, 0, 1, 1]),
        ("a >= 1.5 * b", {"a": [1.65, 1.2], "b": [1.1, 0.8]}, [1, 1]),
        ("3 < a", {"a": [3, 4]}, [0, 1]),
        ("a / b", {"a": [1, 0, 7], "b": [0, 0, 2]}, [NAN, NAN, 3.5]),
        ("1 / (1 / a)", {"a": [0, 2]}, [NAN, 2]),
        ("a * 1e300 * 1e300", {"a": [1, 0]}, [NAN, 0]),
        ("LN(a) + SQRT(a)", {"a": [1, 0, -1]}, [1, NAN, NAN]),
        ("FLOOR(a / 0.1)", {"a": [0.3, -0.25]}, [3, -3]),
        ("GREATEST(a, b, 2)", {"a": [NAN, 3], "b": [1, NAN]}, [2, 3]),
        ("b - a", {"a": days("2024-02-28", "NaT"), "b": days("2024-03-01T12:00", "2024-01-01")}, [2.5, NAN]),
        ("b <= a + 30", {"a": days("2014-11-05T07:13:11"), "b": days("2014-12-05T07:13:11")}, [1]),
        (
            "LEAST(a, '2024-01-10') - b",
            {"a": days("NaT", "2024-01-03"), "b": days(*["2024-01-01"] * 2)},
            [9, 2],
        ),
        ("COALESCE(a, b) - b", {"a": [NAN], "b": days("2024-01-01")}, [0]),
        ("a LIKE 'I50%'", {"a": ["I50.9", "i50", "XI50", None]}, [1, 1, 0, NAN]),
        ("a NOT LIKE 'E1_.[*%'", {"a": ["E11.[*9", "E11.9"]}, [0, 1]),
        ("a LIKE '250%'", {"a": [25001, 250.01, 1250, NAN]}, [1, 1, 0, NAN]),
        ("a <> b", {"a": ["x", "y", "z", None], "b": ["X", "w", "y", "y"]}, [0, 1, 1, NAN]),
    ],
)
def test_values(formula, columns, expected):
    np.testing.assert_array_equal(computed(formula, **columns), expected)


CATALOG = {name: [Offer("number")] for name in ("drug", "died", "age", "weight")}
CATALOG |= {"admitted": [Offer("date")], "payer": [Offer("text", ("medicare", "private"), True)]}


@pytest.mark.parametrize(
    ("changes", "cause"),
    [
        ({"x": "wieght / 2"}, "Did you mean 'weight'"),
        ({"x": "weight /"}, "derived column 'x'.*ends too soon"),
        ({"x": "weight -- a comment"}, "unexpected"),
        ({"x": "__import__('os')"}, "Unknown function"),
        ({"x": "ABS(age, weight)"}, "one value"),
        ({"x": "age / (2 - 2)"}, "divides by the number 0"),
        ({"x": "1 + 2"}, "reads no column"),
        ({"x": "payer * 2"}, "payer is text"),
        ({"x": "payer"}, "is text"),
        ({"x": "payer = private"}, "single quotes"),
        ({"x": "payer LIKE 'mediCAID%'"}, "No value of 'payer' matches"),
        ({"x": "payer = 'privat'"}, "Did you mean 'private'"),
        ({"x": "admitted + admitted"}, "admitted is a date"),
        ({"x": "admitted > age"}, "age is a number"),
        ({"x": "admitted - '1/2/2024'"}, "YYYY-MM-DD"),
        ({"x": "age = NULL"}, "IS NULL"),
        ({"x": "y + 1", "y": "x"}, "in terms of itself"),
        ({"x": "age", "age": "weight"}, "needs another name"),
        ({"x": "age", "patient_id": "age"}, "cannot name"),
        ({"x": "y", "y": "Patient_ID + 0"}, "identifies patients"),
        ({"x": "age + 0 * died"}, "'died' defines the outcome"),
        ({"x": "drug = 1"}, "'drug' defines the treatment"),
        ({"x": "+".join(["age"] * 3000)}, "at most 64"),
        ({"x": "(" * 25 + "age" + " BETWEEN 1 AND 2)" * 25}, "at most 500"),
        ({"x": "x0"} | {f"x{k}": "+".join([f"x{k + 1}"] * 9) for k in range(6)} | {"x6": "age"}, "too long"),
    ],
)
def test_a_mistake_is_named_before_any_site_works(changes, cause):
    with pytest.raises(StudyError, match=cause):
        check_columns(parse_study(STUDY | {"derived": changes}), CATALOG)


def test_a_change_from_baseline_may_adjust_for_the_baseline_but_not_for_both_ends():
    study = STUDY | {
        "outcome": "change",
        "outcome_type": "continuous",
        "derived": {"change": "after - before"},
    }
    assert parse_study(study | {"covariates": ["before"]})
    with pytest.raises(StudyError, match="defines the outcome"):
        parse_study(study | {"covariates": ["before", "after"]})


def test_a_policy_judges_each_source_in_the_role_of_the_derived_column():
    policy = Policy(columns=ColumnRules(any=("drug", "died", "age"), covariate=("hiv",)))
    study = STUDY | {"derived": {"x": "age * y", "y": "hiv = 1"}}
    assert policy.denial(parse_study(study)) is None
    for changes in ({"modifiers": ["x"]}, {"cohort": "y"}, {"subgroups": {"a": "age + hiv > 3"}}):
        assert "'hiv'" in policy.denial(parse_study(study | changes))


def test_a_study_that_derives_nothing_keeps_its_bytes():
    assert canonical_json(parse_study(STUDY | {"derived": {"unused": "a + b"}}).question()) == (
        b'{"cohort":null,"covariates":["x"],"features":null,"follow_up":null,"modifiers":[],'
        b'"negative_controls":[],"outcome":"died","outcome_type":"binary","proxies":null,"seed":0,'
        b'"subgroups":{},"treatment":"drug"}'
    )


@pytest.mark.parametrize("function", ["COALESCE", "LEAST", "GREATEST"])
def test_a_quoted_date_or_time_stands_in_for_a_column_that_is_blank_throughout(function):
    blank, days = np.full(2, NAN), np.array(["2024-01-01", "2024-01-31"], "M8[D]")
    assert computed(f"{function}(a, '2024-02-01') - b", a=blank, b=days).tolist() == [31, 1]
    assert computed(f"{function}(a, '8:30')", a=blank).tolist() == [8.5, 8.5]


def test_naming_a_part_of_a_formula_changes_no_value():
    minutes = np.arange(1, 1500)
    start = np.full(len(minutes), np.datetime64("2024-03-01T08:00"))
    table = MemoryTable.of({"a": start, "b": start + minutes, "m": minutes})
    named = {"wait": "b - a", "part": "m / 1440", "x": "wait * 1440 = m AND a + part = b"}
    assert WithDerived(table, gather(named, [])).read("x", 0, table.rows).all()


@pytest.mark.parametrize("formula", ["rise - 0.3 >= 0", "peak - base - 0.3 >= 0", "rise - 0.3 <= 0"])
def test_a_difference_of_decimals_meets_its_threshold_named_or_not(formula):
    tenths = np.arange(1, 400)
    table = MemoryTable.of({"base": tenths / 10, "peak": (tenths + 3) / 10})
    assert WithDerived(table, gather({"rise": "peak - base", "x": formula}, [])).read("x", 0, 399).all()


def test_text_columns_compare_alike_whether_or_not_one_has_lost_its_point_zero():
    whole, dotted, mixed = (np.array(each, object) for each in (["5", "10"], ["5.0", "2.5"], ["5", "v1"]))
    assert (
        computed("a = b", a=whole, b=dotted).tolist()
        == computed("b = a", a=whole, b=dotted).tolist()
        == [1, 0]
    )
    assert computed("a = b", a=mixed, b=dotted).tolist() == [0, 0]


@pytest.mark.parametrize(
    ("formula", "expected"),
    [
        ("died_on - admitted", [0, 2, NAN, 1, NAN]),
        ("admitted - died_on", [0.5, -1.5, NAN, -0.5, NAN]),
        ("died_on + 1 - admitted", [1, 3, NAN, 2, NAN]),
        ("COALESCE(died_on, seen) - admitted", [0, 2, 0.25, 1, 1]),
        ("seen - admitted", [0.25, 0.25, 0.25, 0.5, 1]),
    ],
)
def test_a_date_less_a_timestamp_is_whole_days(formula, expected):
    """`same_day_events_are_censored`. A midnight among timestamps is still an instant."""
    admitted = np.full(5, np.datetime64("2024-03-01T12:00"))
    died_on = np.array(["2024-03-01", "2024-03-03", "NaT", "2024-03-02", "NaT"], "M8[D]")
    seen = admitted + np.array([6, 6, 6, 12, 24], "m8[h]")
    np.testing.assert_array_equal(computed(formula, admitted=admitted, died_on=died_on, seen=seen), expected)
