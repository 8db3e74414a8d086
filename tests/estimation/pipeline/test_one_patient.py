"""One patient's extreme outcome cannot be read from what a site releases."""

import numpy as np
import pytest

from fedeffect.estimation.extremes import Fence
from fedeffect.estimation.protocol import Limits
from fedeffect.exact.random import Stream
from tests.estimation.pipeline.wards import blur, covers, rows_of, run, wards

UNPROTECTED = {"limits": Limits(min_cell=1)}


def with_one_cost(cost):
    sites = wards(400)
    sites["site_0"] |= {"patient_id": np.arange(400), "n": np.arange(400), "treated": np.arange(400) % 2}
    sites["site_0"]["days"][1] = cost
    return sites


def read_cost(cost, options=None, **changes):
    """As an analyst would: the treated arm's mean, less the usual, times the arm's size."""
    treated = run(with_one_cost(cost), options, covariates=[], **changes).estimate.arms.treated
    return (treated.outcome.estimate - 10) * treated.rows


def test_an_extreme_outcome_is_known_only_to_within_a_half():
    costs = np.geomspace(2e4, 1e9, 12).round()
    assert [read_cost(cost, UNPROTECTED) / cost for cost in costs[::4]] == pytest.approx([1] * 3, abs=0.05)
    ratios = np.array([read_cost(cost) / cost for cost in costs])
    assert ratios.std() > 0.2
    assert 0.45 < ratios.min() < ratios.max() < 1.55


def test_other_cohorts_and_seeds_cannot_average_the_blur_away():
    costs = 1e7 * np.arange(1, 13)
    first = np.array([read_cost(cost) for cost in costs])
    for seed in (2, 3):
        others = [read_cost(cost, cohort=f"n < {100 * seed}", seed=seed) for cost in costs]
        assert others == pytest.approx(first, rel=0.05)
    assert (first / costs).std() > 0.2  # any one draw may be near its cost by chance


@pytest.mark.parametrize("cost", [-1e9, 1e4, 1e15])
def test_a_site_with_an_extreme_outcome_still_contributes_and_covers(cost):
    estimate = run(with_one_cost(cost), covariates=[]).estimate
    assert estimate.sites[0].status == "included"
    assert covers(estimate.effect, 0)
    assert covers(estimate.effect, cost / 200)


def test_the_blur_is_unbiased_whatever_is_known_of_the_patient():
    keys, fence = Stream("patients").bits(20_000), Fence(median=10, reach=100)
    for values, patients in (
        (np.full(20_000, 5e4), keys),
        (5e4 + np.arange(20_000.0), keys[:1].repeat(20_000)),
    ):
        factors = (fence.blur(values, patients) - 10) / (values - 10)
        assert factors.mean() == pytest.approx(1, abs=0.007)
        assert factors.var() == pytest.approx(1 / 12, rel=0.05)


@pytest.mark.parametrize("rows", [40, 400, 40_000])
def test_ordinary_outcomes_are_left_exactly_as_they_are(rows):
    random = np.random.default_rng(0)
    for values in (random.normal(140, 4, rows), random.poisson(3, rows) * 1.0, (np.arange(rows) < 3) * 1.0):
        assert not blur({"treated": np.ones(rows), "days": values}).any()


def test_only_the_extreme_row_changes():
    columns = with_one_cost(1e7)["site_0"]
    columns["days"][2] = np.nan
    assert np.flatnonzero(blur(columns)).tolist() == [1, 2]
    assert np.isnan(blur(columns)[2])


def test_two_cohorts_medians_do_not_give_two_equations():
    """With a factor on the exact distance, the results differed by (1 - factor) times the medians' gap."""
    values, keys = np.geomspace(2e4, 1e9, 100), Stream().bits(100)
    first, second = (Fence(median, 100).blur(values, keys) for median in (10, 12))
    assert (first == second).all()
    at_an_edge = np.full(2000, 17 * 1024 + 11.0), Stream().bits(2000)
    first, second = (Fence(median, 100).blur(*at_an_edge) for median in (10, 12))
    assert abs(np.corrcoef(first, second)[0, 1]) < 0.07


def test_knowing_the_patient_and_guessing_the_value_does_not_give_the_blur():
    columns = with_one_cost(1e7)["site_0"]
    guesses = [
        blur(columns | {"days": np.where(columns["n"] == 1, 1e7, columns["days"] + error)})[1]
        for error in np.arange(40) / 100
    ]
    assert np.std(guesses) > 0.2 * 1e7


def test_the_blur_is_the_same_in_any_order_of_rows():
    sites = with_one_cost(1e7)
    backwards = {"site_0": rows_of(sites["site_0"], slice(None, None, -1))}
    assert run(sites, covariates=[]).estimate == run(backwards, covariates=[]).estimate


def test_a_costly_arm_that_is_rare_in_a_large_site_is_not_blur():
    treated, noise = np.arange(400_000) < 20, np.random.default_rng(0).normal(size=400_000)
    days = 10 + noise + 1000 * treated
    assert not blur({"patient_id": np.arange(400_000), "treated": treated * 1.0, "days": days}).any()


def test_a_patient_with_many_extreme_rows_counts_once():
    columns = with_one_cost(1e7)["site_0"]
    columns["patient_id"][:30], columns["days"][:30] = 0, 1e7 + np.arange(30)
    assert np.flatnonzero(blur(columns)).tolist() == list(range(30))
