"""Intervals allow for a few patients whom a site hides, or happens not to have."""

from tests.estimation.pipeline.test_modifier_levels import network
from tests.estimation.pipeline.wards import covers, run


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


def test_small_sites_allow_for_a_rare_large_harm_that_the_network_shows():
    def harm(random, rows, at):
        return {"harm": (random.random(rows) < 0.004) * random.gamma(4, 25, rows)}

    sites = network([8000] * 2 + [600] * 12, harm, lambda c: c["harm"])
    entries = run(sites, covariates=["age"]).estimate.sites
    given = [(site.own, site.effect) if site.own else (site.borrowed,) for site in entries]
    assert sum(all(covers(each, 0.4) for each in intervals) for intervals in given) >= 13
