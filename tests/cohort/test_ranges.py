"""A number is adjusted for wherever a site's values lie, and is rescaled only if its units differ."""

import numpy as np
import pytest
from scipy.special import expit

from fedeffect.study.memory import MemoryTable
from tests.planning.test_late_sites import EFFECT, errors
from tests.worlds.wards import check, entry, run


def site(rows, seed, draw, factor=1):
    """`x` confounds within the site, wherever its values lie."""
    random = np.random.default_rng(seed)
    age, x = np.rint(random.normal(65, 12, rows)), draw(random, rows) * 1.0
    risk = (x - x.mean()) / x.std()
    treated = random.random(rows) < expit(0.8 * risk)
    days = 10 + age / 10 + 2 * risk + EFFECT * treated + random.normal(0, 2, rows)
    return {"age": age, "x": x * factor, "treated": treated * 1.0, "days": days}


def grade(random, rows):
    return random.integers(1, 5, rows)


def count(mean):
    return lambda random, rows: random.poisson(mean, rows).clip(0, 14)


def adults(random, rows):
    return np.rint(random.normal(65, 12, rows))


def lab(random, rows):
    return random.lognormal(0, 0.35, rows)


def children(random, rows):
    return random.integers(0, 18, rows)


@pytest.mark.parametrize(
    ("usual", "odd", "factor", "options", "coding"),
    [
        (grade, grade, 10, {}, "fail"),
        (count(0.4), count(6), 1, {}, "pass"),
        (adults, children, 1, {}, "pass"),
        (count(0.4), count(6), 1, {"late": ["odd"]}, "fail"),
    ],
    ids=["grade in tens", "more admissions", "children", "more admissions at a late site"],
)
def test_values_beyond_the_other_sites_are_adjusted_for(usual, odd, factor, options, coding):
    sites = {f"site_{at}": site(8000, at, usual) for at in range(3)} | {"odd": site(12_000, 9, odd, factor)}
    found = run(
        sites, options, covariates=["age", "x"], cohort="age > 66" if options else "age > 18"
    ).estimate
    assert errors(entry(found, "odd").own) < 3
    assert check(found, "coding").verdict == coding


@pytest.mark.parametrize("modifiers", [[], ["x"]])
def test_a_cohort_that_leaves_out_a_columns_tail_rescales_no_site(modifiers):
    sites = {f"site_{at}": site(5000, at, lambda r, rows: r.lognormal(2.7, 0.7, rows)) for at in range(3)}
    for at, columns in enumerate(sites.values()):
        random = np.random.default_rng([1, at])
        columns["infarct"] = (random.random(5000) < 0.2) * 1.0
        columns["x"] = np.where(columns["infarct"] > 0, random.lognormal(7.5, 1, 5000), columns["x"])
    found = run(sites, covariates=["age", "x"], cohort="infarct = 0", modifiers=modifiers).estimate
    assert check(found, "coding").verdict == "pass"
    assert all(point.value < 200 for curve in found.modifiers.values() for point in curve)


def test_late_sites_outvote_one_in_other_units():
    sites = {f"site_{at}": site(3000, at, lab) for at in range(3)} | {"odd": site(12_000, 9, lab, 88.4)}
    late = {"late": [name for name in sites if name != "odd"]}
    found = run(sites, late, covariates=["age", "x"], cohort="age > 68").estimate
    assert [name for name in sites if check(entry(found, name), "coding").verdict == "fail"] == ["odd"]


def test_late_sites_with_a_count_are_not_refused_because_it_was_a_flag_at_the_first():
    sites = {"first": site(9000, 0, lambda random, rows: random.random(rows) < 0.4)}
    late = {f"site_{at}": site(4000, at, count(3)) for at in (1, 2)}
    found = run(sites | late, {"late": [*late]}, covariates=["age", "x"], cohort="age > 68").estimate
    assert all(errors(entry(found, name).own) < 3 for name in late)
    assert check(found, "coding").verdict == "pass"


def test_a_curve_keeps_to_the_cohorts_range_however_few_are_left_out():
    sites = {f"site_{at}": site(5000, at, adults) for at in range(3)}
    for columns in sites.values():
        columns["child"] = (np.arange(5000) < 100) * 1.0
        columns["x"][:100] = np.arange(100) % 10
    found = run(sites, covariates=["age", "x"], cohort="child = 0", modifiers=["x"])
    assert found.predict(MemoryTable.of({"x": np.array([2.0])})) == [None]
