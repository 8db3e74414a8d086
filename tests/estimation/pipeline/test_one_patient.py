"""One patient's extreme outcome, or blank, cannot be read from what a site releases."""

import numpy as np
import pytest

from fedeffect.estimation.extremes import Fence
from fedeffect.estimation.protocol import Limits
from fedeffect.exact.random import Stream
from tests.estimation.pipeline.wards import covers, run, wards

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
    first = read_cost(1e7)
    others = [read_cost(1e7, cohort=f"n < {100 * seed}", seed=seed) for seed in (2, 3)]
    assert others == pytest.approx([first] * 2, rel=0.05)
    assert first != pytest.approx(1e7, rel=0.05)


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
        assert (Fence.of(np.sort(values), Limits()).blur(values, Stream().bits(rows)) == values).all()


@pytest.mark.parametrize("column", ["days", "treated"])
def test_two_cohorts_counts_do_not_show_whether_one_patients_value_is_blank(column):
    def counts(victim_is_blank, options=None):
        """The second cohort adds patient 300, and 40 whose values are known to be recorded."""
        sites = with_one_cost(10.0)
        blank = (np.arange(400) < 20) | (np.arange(400) == 300) & victim_is_blank
        sites["site_0"][column] = np.where(blank, np.nan, sites["site_0"][column])
        studies = (run(sites, options, cohort=text, covariates=[]) for text in ("n < 300", "n <= 340"))
        return [[step.lost for step in study.estimate.attrition[1:]] for study in studies]

    assert counts(True, UNPROTECTED) != counts(False, UNPROTECTED)
    assert counts(True) == counts(False)
