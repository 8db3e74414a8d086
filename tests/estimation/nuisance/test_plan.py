"""Which sites are asked for the heavier rounds."""

from collections import Counter

import pytest
from msgspec.structs import replace

from fedeffect.learner.planning import sizing
from fedeffect.messages.learner.plan import SEARCH_ROWS
from fedeffect.synth.scenarios import MERIDIAN, ORDINARY, THOUSAND
from tests.estimation.nuisance.network import problem


def asked(network, scale=1.0):
    """The sizes of the sites that search, that send curvature and that send the gradient; and of all."""
    sizes = {f"site {at}": rows for at, rows in enumerate(network.rows(scale))}
    made = sizing.make_plan(problem(), sizes)
    rounds = (
        sizing.searching_sites(problem(), sizes),
        sizing.curvature_sites(made, sizes, 100, 300_000),
        sizing.fitting_sites(made, sizes, 100),
        sizes,
    )
    return [[sizes[site] for site in sites] for sites in rounds]


def test_the_sites_that_limit_the_last_round_do_none_of_the_planning():
    searching, curving, stepping, every = asked(MERIDIAN)
    assert max(curving + stepping) < max(every) / 4
    assert max(searching) < 0.6 * max(every)
    assert min(searching) >= SEARCH_ROWS
    assert min(stepping) > min(every)


def test_the_search_is_spread_over_many_sites():
    sizes = {f"site {at}": int(0.6 * rows) for at, rows in enumerate(MERIDIAN.rows(1.0))}
    studies = [replace(problem(), seed=seed) for seed in range(200)]
    turns = Counter(site for study in studies for site in sizing.searching_sites(study, sizes))
    assert max(turns.values()) < 0.55 * len(studies)


@pytest.mark.parametrize("network", [ORDINARY, MERIDIAN])
def test_the_largest_sites_plan_where_rows_are_few(network):
    searching, curving, stepping, every = asked(network, 60_000 / network.total)
    assert searching[0] == curving[0] == max(every)
    assert sum(stepping) > 0.85 * sum(every)


def test_few_of_a_thousand_sites_are_asked_for_the_gradient():
    assert len(asked(THOUSAND)[2]) == 64
