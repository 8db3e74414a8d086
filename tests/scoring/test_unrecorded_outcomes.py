"""Kinds of patient whose outcome is never recorded."""

import numpy as np
import pytest

from tests.worlds.wards import check, covers, run, true_effect, wards

KINDS = {
    "a flag": lambda site: site["diabetes"] == 1,
    "a flag, in one arm": lambda site: (site["diabetes"] == 1) & (site["treated"] == 1),
    "a number's end": lambda site: site["age"] > 75,
    "two flags together": lambda site: (site["diabetes"] == 1) & (site["payer"] == "a"),
}


def harmed_and_unrecorded(kind, recorded=0.0):
    sites, shares = wards(8000, 8000), []
    for site in sites.values():
        rows = KINDS[kind](site)
        site["days"] = site["days"] + 6 * rows * site["treated"]
        site["days"][rows & (np.arange(8000) % 10 >= 10 * recorded)] = np.nan
        shares.append(KINDS[kind](site | {"treated": np.ones(8000)}).mean())
    return sites, true_effect(sites) + 6 * np.mean(shares)


@pytest.mark.parametrize("kind", KINDS)
def test_the_interval_allows_for_any_outcome_of_theirs_and_says_so(kind):
    sites, truth = harmed_and_unrecorded(kind)
    estimate = run(sites, features=None).estimate
    assert covers(estimate.effect, truth)
    assert check(estimate, "unobserved_outcomes").sentence in estimate.warnings


def test_nothing_is_allowed_where_some_of_them_are_recorded():
    sites, truth = harmed_and_unrecorded("a flag", recorded=0.3)
    estimate = run(sites, features=None).estimate
    assert covers(estimate.effect, truth) and estimate.effect.high - estimate.effect.low < 0.6
    assert "unobserved_outcomes" not in [each.name for each in estimate.diagnostics]
