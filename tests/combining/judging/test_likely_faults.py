"""Intervals span the readings of a site that remain likely, though it cannot be replaced."""

from dataclasses import replace

import numpy as np
import pytest

from fedeffect.combining.totals.judging.agreement import Agreement
from fedeffect.combining.totals.judging.likely_swaps import allowances_for_swaps
from tests.cohort.vetting.test_coding import refused
from tests.combining.judging.test_baseline_risks import swapped
from tests.combining.judging.test_site_apart import apart, treating
from tests.worlds.wards import BINARY, covers, run, true_effect, ward, wards


@pytest.mark.parametrize(
    ("effects", "by_policy", "expected"),
    [
        ([1, -1.5, -1.5], 0, [2 / 3, 0]),
        ([-1, 1.5, 1.5], 0, [0, 2 / 3]),
        ([1, -1.5, -1.5], -9, [0, 0]),
        ([-1, -1.5, -1.5], 9, [0, 0]),
        ([1, 0, 0], 0, [0, 0]),
        ([3, 3, 3, -5, -5, -5], 0, [0, 0]),
    ],
    ids=["above", "below", "the usual policy", "a contrary policy", "no effect", "two families"],
)
def test_a_swap_is_allowed_for_only_where_it_is_likely(effects, by_policy, expected):
    effects, ones = np.array(effects, float), np.ones(len(effects))
    found = allowances_for_swaps(effects, effects, ones, by_policy * np.eye(len(ones))[0], ones / len(ones))
    assert found == pytest.approx(expected)


def test_a_few_patients_elsewhere_put_no_site_in_doubt():
    effects, variances, shares = np.array([[1, -2], [0.01, 1], [0.99, 0.01]])
    assert not allowances_for_swaps(effects, effects, variances, np.zeros(2), shares).any()


def test_that_allowance_covers_studies_in_which_a_small_sites_swap_is_not_sure(monkeypatch):
    networks = [wards(150, 150, 150, seed=seed) for seed in range(50)]
    runs = [run(sites | {"site_1": swapped(sites["site_1"])}, **BINARY) for sites in networks]

    def covered():
        return sum(covers(replace(each).estimate.effect, -0.128) for each in runs)

    with_it = covered()
    monkeypatch.setattr(Agreement, "by_swaps", np.zeros(2))
    assert with_it >= max(covered() + 3, 37)


def test_two_faulty_sites_of_ten_lie_apart_though_they_hold_most_of_the_patients():
    sites = wards(10_000, 10_000, *[2000] * 8)
    for name in ("site_0", "site_1"):
        sites[name]["days"] -= 1.5 * sites[name]["treated"]
    found = run(sites).estimate
    assert apart(found) == ["site_0", "site_1"] and covers(found.effect, true_effect(sites))
    assert {site.status for site in found.sites} == {"included"}


@pytest.mark.parametrize("column", ["died", "treated"])
def test_a_faulty_site_needs_no_second_plan_to_be_refused(column):
    sites, _ = treating([0.8] * 4)
    sites["site_0"][column] = 1 - sites["site_0"][column]
    assert list(refused(run(sites, {"late": ["site_2", "site_3"]}, **BINARY).estimate)) == ["site_0"]


def test_the_whole_networks_range_covers_an_absent_site_with_far_older_patients():
    sites = {f"site_{at}": ward(5000, at) for at in range(6)}
    found = run(sites, {"absent": {"geriatric": 7000}}, modifiers=["age"]).estimate.whole_network
    assert covers(found, true_effect(sites | {"geriatric": ward(7000, 9, 83.0)}))
