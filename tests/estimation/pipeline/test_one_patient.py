"""One patient's extreme outcome cannot be read from what a site releases."""

import numpy as np
import pytest

from fedeffect.messages.protocol import Limits
from tests.estimation.pipeline.wards import covers, rows_of, run, top_coding, wards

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


@pytest.mark.parametrize("cost", [-1e9, 1e4, 1e15])
def test_a_lone_extreme_outcome_leaves_no_trace(cost):
    assert read_cost(cost, UNPROTECTED) == pytest.approx(cost, rel=0.05)
    usual, found = (run(with_one_cost(each), covariates=[]).estimate for each in (10, cost))
    assert found.sites[0].status == "included"
    assert covers(found.effect, usual.effect.estimate)
    assert found.standard_error == pytest.approx(usual.standard_error, rel=0.2)


def test_two_extreme_outcomes_stay_in_the_mean_under_noise_of_their_own_size():
    ratios = []
    for cost in 1e7 * np.arange(1, 121):
        sites = with_one_cost(cost)
        sites["site_0"]["days"][3] = cost
        effect = run(sites, covariates=[]).estimate.effect
        ratios.append(effect.estimate * 200 / cost)
    assert np.mean(ratios) == pytest.approx(2, abs=0.5)
    assert 1 < np.std(ratios) < 1.8


@pytest.mark.parametrize("rows", [40, 400, 40_000])
def test_ordinary_outcomes_are_left_exactly_as_they_are(rows):
    random = np.random.default_rng(0)
    rare = [(np.arange(rows) < count) * 1.0 for count in (1, 3)]
    for values in (random.normal(140, 4, rows), random.poisson(3, rows) * 1.0, *rare):
        assert not top_coding({"treated": np.ones(rows), "days": values}).any()


@pytest.mark.parametrize(("spread", "most"), [(1.0, 0.003), (1.5, 0.01)])
def test_skewed_costs_keep_their_mean(spread, most):
    costs = np.random.default_rng(0).lognormal(0, spread, (300, 1000))
    lost = sum(top_coding({"treated": np.ones(1000), "days": site}).sum() for site in costs)
    assert -most < lost / costs.sum() <= 0


def test_only_the_extreme_row_changes():
    columns = with_one_cost(1e7)["site_0"]
    columns["days"][2] = np.nan
    assert np.flatnonzero(top_coding(columns)).tolist() == [1, 2]
    assert np.isnan(top_coding(columns)[2])


def test_the_result_is_the_same_in_any_order_of_rows():
    sites = with_one_cost(1e7)
    backwards = {"site_0": rows_of(sites["site_0"], slice(None, None, -1))}
    assert run(sites, covariates=[]).estimate == run(backwards, covariates=[]).estimate


def test_a_costly_arm_that_is_rare_in_a_large_site_is_left_alone():
    treated, noise = np.arange(400_000) < 20, np.random.default_rng(0).normal(size=400_000)
    days = 10 + noise + 1000 * treated
    assert not top_coding({"patient_id": np.arange(400_000), "treated": treated * 1.0, "days": days}).any()


def test_a_patient_with_many_extreme_rows_counts_once():
    columns = with_one_cost(1e7)["site_0"]
    columns["patient_id"][:30], columns["days"][:30] = 0, 1e7 + np.arange(30)
    assert np.flatnonzero(top_coding(columns)).tolist() == list(range(30))
