"""A standing profile bounds any cohort from above, and closely where the condition reads one column."""

from pathlib import Path

import msgspec
import numpy as np
import pytest

from fedeffect.cohort.flat.selection import select
from fedeffect.cohort.profile.pair_counts import count_pairs
from fedeffect.cohort.profile.tallying import standing_profile
from fedeffect.cohort.workspace import Workspace
from fedeffect.messages.cohort.pairs import Pairs
from fedeffect.messages.cohort.standing import ColumnProfile
from fedeffect.messages.protocol import Limits
from fedeffect.planning.cohort.bound import most_rows
from fedeffect.study.conditions import ColumnMismatch
from fedeffect.study.memory import MemoryTable
from tests.worlds.wards import study


def hospital(rows, seed=0):
    random = np.random.default_rng(seed)

    age = random.normal(65, 12, rows).round()

    def with_blanks(values):
        return np.where(random.random(rows) < 0.1, "" if values.dtype == object else np.nan, values)

    return MemoryTable.of(
        {
            "patient_id": random.integers(0, 2 * rows, rows),
            "treated": with_blanks(random.integers(0, 2, rows)),
            "days": random.random(rows),
            "age": age,
            "lab": with_blanks(random.lognormal(0, 0.5, rows).round(2)),
            "large": random.integers(0, 10**10, rows),
            "admitted": np.datetime64("2020-01-01T00:00") + random.integers(0, 2_000_000, rows),
            "stage": random.binomial(4, np.clip(age / 100 - 0.35, 0, 1)),
            "flag": (random.random(rows) < 0.02) + 2 * (np.arange(rows) < seed % 2),
            "sparse": np.where(np.arange(rows) < 15, random.normal(0, 1, rows), np.nan),
            "payer": with_blanks(
                random.choice(np.array(["a", "b", "c"], object), rows, p=[0.6, 0.399, 0.001])
            ),
            "code": np.array([f"{code:03}" for code in random.geometric(0.02, rows) % 1000], object),
        }
    )


def registered(table, limits=None):
    limits = limits or Limits()
    profile = standing_profile(table, table.kinds, limits, Workspace(Path()))
    sent = msgspec.json.encode([profile, count_pairs(table, profile, limits, Workspace(Path()))])
    return msgspec.json.decode(sent, type=tuple[dict[str, ColumnProfile], Pairs])


def bound_and_truth(table, profile, cohort):
    question = study(covariates=[], cohort=cohort).question()
    truth = np.count_nonzero(select(question, table, 0, table.rows).kept)
    return most_rows(question, profile[0], table.rows, lambda: profile[1]), truth


def any_condition(table, random, depth):
    if depth and random.random() < 0.7:
        left, right = (any_condition(table, random, depth - 1) for _ in range(2))
        return f"{random.choice(['', 'NOT '])}({left} {random.choice(['AND', 'OR'])} {right})"
    column = random.choice(
        ["age", "age", "lab", "large", "stage", "flag", "sparse", "payer", "code", "admitted"]
    )
    values = table.read(column, 0, table.rows)

    def constant():
        if column == "admitted":
            return f"'{np.datetime64('2020-01-01') + random.integers(-10, 1400)}'"
        if table.kinds[column] == "text":
            level = random.choice([*values.levels, "000"])
            return f"'{level}'" if column == "payer" or random.random() < 0.7 else str(int(level))
        return f"{np.nan_to_num(random.choice(values)) + random.choice([0, 0, 0.5, -1000]):.2f}"

    return random.choice(
        [
            *(f"{column} {operator} {constant()}" for operator in ("=", "<>", "<", "<=", ">", ">=")),
            f"{column} IN ({constant()}, {constant()})",
            f"{column} IS {random.choice(['', 'NOT '])}NULL",
            "flag",
        ]
    )


@pytest.mark.parametrize("rows", [5, 60, 2001, 90_000])
def test_the_bound_is_never_below_the_cohort(rows):
    table, random, tried = hospital(rows, rows), np.random.default_rng(rows), 0
    profile = registered(table)
    for trial in range(600):
        cohort = " AND ".join(any_condition(table, random, 0 if trial % 2 else 2) for _ in range(2))
        try:
            bound, truth = bound_and_truth(table, profile, cohort)
        except ColumnMismatch:
            continue
        assert truth <= bound < rows + 11, cohort
        tried += 1
    assert tried > 150


@pytest.mark.parametrize(
    ("cohort", "slack"),
    [
        ("age >= 80", 22),
        ("age BETWEEN 40 AND 50 AND age <> 200", 1000),
        ("age > 200", 100),
        ("lab > 3", 22),
        ("admitted < '2020-03-01'", 3200),
        ("lab IS NULL", 11),
        ("stage = 4 OR stage = 0", 44),
        ("flag = 1", 44),
        ("payer = 'c'", 11),
        ("payer = 'none'", 11),
        ("NOT payer IN ('a', 'b')", 33),
        ("code = '150'", 900),
    ],
)
def test_a_condition_on_one_column_is_bounded_closely(cohort, slack):
    table = hospital(100_000)
    table.columns["treated"][:] = 1
    bound, truth = bound_and_truth(table, registered(table), cohort)
    assert 0 <= bound - truth <= slack + 4 * 33  # the noise on up to four counts
    bound, truth = bound_and_truth(table, registered(table, Limits(mu=np.inf)), cohort)
    assert 0 <= bound - truth <= slack


@pytest.mark.parametrize(
    "cohort",
    [
        "age >= 80 AND payer = 'b'",
        "age < 50 AND lab >= 2",
        "flag = 1 AND stage >= 2",
        "age >= 60 AND payer <> 'b' AND flag = 0",
        "(flag = 1 AND age >= 70) AND lab > 0",
    ],
)
def test_two_conditions_together_are_bounded_closely(cohort):
    table = hospital(100_000)
    table.columns["treated"][:] = 1
    bound, truth = bound_and_truth(table, registered(table), cohort)
    assert truth <= bound < 1.25 * truth


def test_a_column_with_no_profile_bounds_nothing():
    table = hospital(1000)
    assert bound_and_truth(table, ({}, None), "age > 90")[0] == 1000


def _counts(table, limits):
    """The registered bounds on the rows with the flag: alone, and with each payer and stage."""
    profile = standing_profile(table, ["flag", "payer", "stage"], limits, Workspace(Path()))
    pairs = count_pairs(table, profile, limits, Workspace(Path()))
    cohorts = ["flag = 1", "flag = 1 AND payer = 'b'", "flag = 1 AND stage >= 2"]
    return np.array([bound_and_truth(table, (profile, pairs), cohort)[0] for cohort in cohorts])


def test_two_registrations_do_not_show_the_patient_in_whom_they_differ():
    """With no noise, a count that has changed is always the patient's doing."""
    changes = {True: [], False: []}
    for seed in range(0, 120, 2):
        table = hospital(3000, seed)
        before = _counts(table, Limits(secret=f"{seed}"))
        for has_flag, found in changes.items():
            table.columns["flag"][np.flatnonzero(table.columns["flag"] == 0)[0]] = has_flag
            found.append((_counts(table, Limits(secret=f"{seed} {has_flag}")) - before).sum())
            table = hospital(3000, seed)
    assert np.mean(np.array(changes[False]) != 0) > 0.6
    assert abs(np.mean(changes[True]) - np.mean(changes[False])) < 0.6 * np.std(changes[False])


def test_a_code_is_bounded_at_a_site_that_has_lost_its_zeros():
    columns = {"treated": np.arange(900) % 2, "days": np.ones(900), "dx": np.resize(["38.9", "486"], 900)}
    table = MemoryTable.of(columns)
    bound, truth = bound_and_truth(table, registered(table), "dx = '038.9'")
    assert bound >= truth == 450
