"""Limits that 0.4.0 met, before bounds on outcomes and the dictionary. See journal/changed-tests.md."""

import numpy as np
import pytest

from tests.cohort.vetting import test_blank_events as blanks
from tests.cohort.vetting import test_hidden_miscodings as hidden
from tests.cohort.vetting import test_unlike_hospitals as unlike
from tests.disclosure.test_one_patient import UNPROTECTED, read_cost, with_one_cost
from tests.planning.test_outcome_bounds import bounds_of, with_days
from tests.worlds.declaring import questions
from tests.worlds.wards import joined, known, run, wards

NEEDS_A_LINE = known("R2: the table is asked about until a line of the dictionary says that it is right")


@pytest.mark.parametrize("rows", [60, 400, 40_000])
@pytest.mark.parametrize("draw", [lambda r, n: r.normal(140, 4, n), lambda r, n: r.poisson(3, n)])
def test_ordinary_outcomes_are_left_exactly_as_they_are(rows, draw):
    sites = with_days([rows], draw)
    days = joined(sites)["days"]
    assert (days.clip(*bounds_of(sites)) == days).all()


@pytest.mark.parametrize(("spread", "most"), [(1.0, 0.003), (1.5, 0.01)])
def test_skewed_costs_keep_their_mean(spread, most):
    sites = with_days([30_000] * 10, lambda random, rows: random.lognormal(0, spread, rows))
    days = joined(sites)["days"]
    assert 0 <= 1 - days.clip(*bounds_of(sites)).sum() / days.sum() < most


def test_twenty_costly_patients_in_a_large_site_are_within_the_bounds():
    place, noise = np.arange(400_000), np.random.default_rng(0).normal(size=400_000)
    days = 10 + noise + 1000 * (place < 20)
    assert bounds_of({"s": {"treated": 1.0 * (place < 400), "days": days}})[1] > days.max()


def test_two_extreme_outcomes_stay_in_the_mean_within_stated_bounds():
    ratios = []
    for cost in 1e7 * np.arange(1, 41):
        sites = with_one_cost(cost)
        sites["site_0"]["days"][3] = cost
        found = run(sites, covariates=[], outcome_bounds=[-100, float(cost)]).estimate
        ratios.append(found.effect.estimate * 200 / cost)
    assert np.mean(ratios) == pytest.approx(2, abs=0.5)


def test_a_site_with_no_floor_shows_an_extreme_outcome_to_a_twentieth():
    for seed in range(20):
        assert read_cost(1e4, UNPROTECTED, seed=seed) == pytest.approx(1e4, rel=0.05)


@pytest.mark.parametrize("differing", [0, 1, 3])
def test_an_outcome_that_hardly_varies_needs_no_bounds(differing):
    sites = wards(400, 400)
    for columns in sites.values():
        columns["days"] = 7.0 + (np.arange(400) < differing)
    effect = run(sites).estimate.effect
    assert effect.low < 0 < effect.high


@NEEDS_A_LINE
def test_a_site_with_no_censoring_is_not_taken_for_a_filler():
    sites, random = wards(*[2000] * 4), np.random.default_rng(2)
    for at, site in enumerate(sites.values()):
        site["stay"] = random.exponential(8, 2000)
        site["discharged"] = 1.0 * (random.random(2000) > 0.04 * (at > 0))
    follow_up = {"time": "stay", "horizon": 7}
    assert not questions(sites, outcome="discharged", outcome_type="survival", follow_up=follow_up)


@NEEDS_A_LINE
def test_a_fixed_tariff_is_no_code():
    sites = unlike.network(2)
    for columns in sites.values():
        columns["days"] = unlike.coded("days", 45_000)(columns)
    assert not questions(sites)


@NEEDS_A_LINE
def test_a_column_may_be_blank_where_another_stands_in_for_it():
    sites = hidden.hospitals()
    for site in sites.values():
        site["death"] = hidden.blank(None)
    sites["site_1"] |= {"death": sites["site_1"]["died_on"], "died_on": hidden.blank(None)}
    assert not questions(sites, **hidden.outcome("died_on IS NOT NULL OR death IS NOT NULL"))


@NEEDS_A_LINE
@pytest.mark.parametrize(
    ("column", "test", "blank"),
    [("minutes_to_scan", "> 45", 0.3), ("viral_load", "< 200", 0.7)],
)
def test_a_measurement_that_is_blank_for_many_is_taken_as_missing(column, test, blank):
    sites, random = blanks.followed(), np.random.default_rng(0)
    for site in sites.values():
        site[column] = np.where(random.random(blanks.ROWS) < blank, np.nan, site["time"])
    assert not questions(sites, outcome=f"{column} {test}", outcome_type="binary")
