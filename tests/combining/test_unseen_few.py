"""Intervals allow for a few patients whom a site hides, or happens not to have."""

import numpy as np
import pytest

from tests.combining.profiles.test_modifier_levels import network
from tests.worlds.wards import covers, redrawn, run


def test_a_subgroup_allows_for_the_few_outside_it_where_the_cohort_stands_for_it():
    sites = network(
        [700] * 40,
        lambda r, rows, at: {"dialysis": 1.0 * (r.random(rows) < 0.02)},
        lambda c: 4 * c["dialysis"] - 1,
    )
    found = run(sites, covariates=["age", "dialysis"], subgroups={"most": "dialysis = 0"}).estimate.subgroups[
        "most"
    ]
    assert covers(found, -1) and found.high - found.low < 0.35


def harm(random, rows, at):
    return {"harm": (random.random(rows) < 0.004) * random.gamma(4, 25, rows)}


@pytest.fixture(scope="module")
def with_a_rare_harm():
    """About 45 patients have the whole effect of 0.4, and Profile's noise often hides them."""
    sites = network([8000] * 2 + [600] * 12, harm, lambda c: c["harm"])
    return [run(sites, redrawn(draw), covariates=["age"]).estimate for draw in range(6)]


def test_a_rare_large_harm_counts_in_the_headline_whatever_the_noise(with_a_rare_harm):
    assert all(each.outcome_bounds.high > 100 for each in with_a_rare_harm)
    assert np.mean([each.effect.estimate for each in with_a_rare_harm]) > 0.25


def test_small_sites_allow_for_a_rare_large_harm_that_the_network_shows(with_a_rare_harm):
    """In any one draw, two of fourteen 95% intervals miss one time in seven."""
    entries = [site for each in with_a_rare_harm for site in each.sites]
    assert all(site.own for site in entries)
    assert np.mean([covers(site.own, 0.4) and covers(site.effect, 0.4) for site in entries]) >= 13 / 14


def test_a_sites_own_interval_allows_for_what_the_bounds_cut_as_the_headlines_does():
    ratios = []
    for seed in range(8):
        found = run(network([8000], harm, lambda c: c["harm"], seed), covariates=["age"]).estimate
        own, headline = found.sites[0].own, found.effect
        ratios.append((own.high - own.low) / (headline.high - headline.low))
    assert np.mean(ratios) > 0.9
