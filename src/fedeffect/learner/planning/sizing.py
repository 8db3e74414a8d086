"""Which large sites do the heavier work, given only the sizes of their cohorts."""

from collections.abc import Mapping

from fedeffect.exact.random import hash64
from fedeffect.messages.learner.plan import SEARCH_ROWS
from fedeffect.messages.learner.regressions import Problem

_NETWORK_SEARCH_ROWS = 2_400_000
"""Over all the searching sites. Six of 400,000 rows did better than eight of 200,000:
journal/quick-planning.md."""
_MOST_SEARCHING = 8
_SPARED, _SPARED_THE_SEARCH = 0.25, 0.6
"""A site with more than this share of the largest cohort's rows is asked last: to train, and to search.
The second was chosen to even out the load in a burst of studies (journal/harsh-week.md)."""


def searching_sites(problem: Problem, sizes: Mapping[str, int]) -> tuple[str, ...]:
    """Several large sites, so that none shapes the models alone."""
    ranked = ranked_sites(problem, sizes, SEARCH_ROWS, "search", _SPARED_THE_SEARCH)
    best = min(max(sizes.values(), default=1), SEARCH_ROWS)
    able = [site for at, site in enumerate(ranked) if sizes[site] >= best / (30 if at < 3 else 8)]
    return tuple(able[: min(_NETWORK_SEARCH_ROWS // best, _MOST_SEARCHING)])


def ranked_sites(
    problem: Problem, sizes: Mapping[str, int], enough: int, task: str, spared: float = _SPARED
) -> list[str]:
    """The sites in the order in which to ask them: largest first, up to `enough` rows.

    Among larger ones, those with the most rows to score come last, and a hash spreads different studies' work
    over the rest.
    """
    least = max(2 * enough, int(spared * max(sizes.values(), default=0)))
    return sorted(
        sizes,
        key=lambda site: (-min(sizes[site], enough), sizes[site] >= least, hash64(task, problem.seed, site)),
    )
