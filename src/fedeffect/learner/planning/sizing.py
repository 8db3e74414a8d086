"""How much to learn, and from which sites, given only the sizes of their cohorts.

Constants that name no source are judgements, with no recorded tuning. Most trade the models' accuracy against
the sites' time.
"""

from collections.abc import Mapping

from fedeffect.exact.random import hash64
from fedeffect.messages.learner.plan import (
    LEAST_SEARCH_ROWS,
    SEARCH_ROWS,
)
from fedeffect.messages.learner.problem import NuisanceProblem

_NETWORK_SEARCH_ROWS = 2_400_000
"""Over all the searching sites. Six of 400,000 rows did better than eight of 200,000:
journal/quick-planning.md."""
_SMALL_SEARCH_ROWS, _MOST_SEARCHING = 150_000, 40
"""Where sites are small, more of them search, up to so many rows or sites. journal/nuisance-map.md compares
8, 20 and 40 sites."""
_SPARED, _SPARED_THE_SEARCH = 0.25, 0.6
"""A site with more than this share of the largest cohort's rows is asked last: for a fit, and for the search.
The second was chosen to even out the load in a burst of studies (journal/harsh-week.md)."""


def searching_sites(problem: NuisanceProblem, sizes: Mapping[str, int]) -> tuple[str, ...]:
    """The sites that search: several large ones, so that none shapes the map, or more small ones."""
    ranked = ranked_sites(problem, sizes, SEARCH_ROWS, "search", _SPARED_THE_SEARCH)
    best = min(max(sizes.values(), default=0), SEARCH_ROWS)
    able = [site for site in ranked if sizes[site] >= LEAST_SEARCH_ROWS]
    able = [site for at, site in enumerate(able) if sizes[site] >= best / (30 if at < 3 else 8)]
    return tuple(
        able[
            : max(
                min(_NETWORK_SEARCH_ROWS // max(best, 1), 8),
                min(_SMALL_SEARCH_ROWS // max(best, 1), _MOST_SEARCHING),
            )
        ]
    )


def ranked_sites(
    problem: NuisanceProblem, sizes: Mapping[str, int], enough: int, task: str, spared: float = _SPARED
) -> list[str]:
    """The sites in the order in which to ask them: largest first, up to `enough` rows.

    Among larger ones, those with the most rows to score come last, and a hash spreads different studies' work
    over the rest.
    """
    least = _least_spared(sizes, enough, spared)
    return sorted(
        sizes,
        key=lambda site: (-min(sizes[site], enough), sizes[site] >= least, hash64(task, problem.seed, site)),
    )


def _least_spared(sizes: Mapping[str, int], enough: int, share: float = _SPARED) -> int:
    """The size from which a site is asked last, since Score waits for the largest sites."""
    return max(2 * enough, int(share * max(sizes.values(), default=0)))
