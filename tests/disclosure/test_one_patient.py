"""One patient's extreme outcome cannot be read from what a site releases."""

import numpy as np
import pytest

from fedeffect.messages.protocol import Limits
from tests.worlds.wards import covers, redrawn, rows_of, run, wards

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
    assert read_cost(cost, UNPROTECTED) == pytest.approx(cost, rel=0.1)
    ratios = []
    for draw in range(6):
        usual, found = (
            run(with_one_cost(each), redrawn(draw), covariates=[]).estimate for each in (10, cost)
        )
        assert found.sites[0].status == "included"
        assert covers(found.effect, usual.effect.estimate)
        ratios.append(found.standard_error / usual.standard_error)
    assert np.mean(ratios) == pytest.approx(1, abs=0.15)


def test_the_result_is_the_same_in_any_order_of_rows():
    sites = with_one_cost(1e7)
    backwards = {"site_0": rows_of(sites["site_0"], slice(None, None, -1))}
    assert run(sites, covariates=[]).estimate == run(backwards, covariates=[]).estimate
