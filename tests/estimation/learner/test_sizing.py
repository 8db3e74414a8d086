"""Which sites are asked for the heavier rounds."""

from collections import Counter

import pytest
from msgspec.structs import replace

from fedeffect.learner.planning import sizing
from fedeffect.messages.learner.plan import SEARCH_ROWS
from fedeffect.synth.scenarios import MERIDIAN, ORDINARY
from tests.estimation.learner.network import problem


def asked(network, scale=1.0):
    """The sizes of the sites that search, and of all."""
    sizes = {f"site {at}": rows for at, rows in enumerate(network.rows(scale))}
    return [sizes[site] for site in sizing.searching_sites(problem(), sizes)], list(sizes.values())


def test_the_sites_that_limit_the_last_round_do_none_of_the_planning():
    searching, every = asked(MERIDIAN)
    assert max(searching) < 0.6 * max(every)
    assert min(searching) >= SEARCH_ROWS


def test_the_search_is_spread_over_many_sites():
    sizes = {f"site {at}": int(0.6 * rows) for at, rows in enumerate(MERIDIAN.rows(1.0))}
    studies = [replace(problem(), seed=seed) for seed in range(200)]
    turns = Counter(site for study in studies for site in sizing.searching_sites(study, sizes))
    assert max(turns.values()) < 0.55 * len(studies)


@pytest.mark.parametrize("network", [ORDINARY, MERIDIAN])
def test_the_largest_sites_search_where_rows_are_few(network):
    searching, every = asked(network, 60_000 / network.total)
    assert searching[0] == max(every)
