"""How much to learn, and from which sites, given only the sizes of their cohorts.

Constants that name no source are judgements, with no recorded tuning. Most trade the models' accuracy against
the sites' time.
"""

import math
from bisect import bisect_left
from collections.abc import Mapping, Sequence
from itertools import accumulate

from fedeffect.disclosure.thinning import IN_SUMS
from fedeffect.exact.maths import coarse
from fedeffect.exact.random import hash64
from fedeffect.messages.learner import packed_curvature
from fedeffect.messages.learner.design import Design
from fedeffect.messages.learner.plan import (
    FIT_ROWS,
    LEAST_SEARCH_ROWS,
    POOLED_SEARCH_ROWS,
    SEARCH_ROWS,
    NuisancePlan,
    fit_rows,
    search_room,
    search_rows,
)
from fedeffect.messages.learner.problem import NuisanceProblem
from fedeffect.messages.learner.terms import DesignColumns
from fedeffect.messages.protocol import Limits
from fedeffect.messages.score.bias_evidence import SMALL_REACH, outweighed_below

_USUAL = Limits()
_NETWORK_SEARCH_ROWS = 2_400_000
"""Over all the searching sites. Six of 400,000 rows did better than eight of 200,000:
journal/quick-planning.md."""
_SMALL_STUDY = 20_000  # with fewer rows a study takes five folds, not two (journal/nuisance-fit.md)
_CRAMPED = 200  # it also does if two folds allow fewer pooled terms than this, and five allow clearly more
_SMALL_SEARCH_ROWS, _MOST_SEARCHING = 150_000, 40
"""Where sites are small, more of them search, up to so many rows or sites. journal/nuisance-map.md compares
8, 20 and 40 sites."""
_MOST_POOLED_SEARCHING, _LEAST_POOLED_ROWS, _MOST_OFFERS, _POOLING_GAIN = 64, 60, 400, 1.5
_MOST_SCREENS = 5  # rounds in which to offer every linear term and curve once
_ROWS_TO_MATTER = 8
"""Times the root of a study's rows. At sites with fewer between them, even a strong rule that goes unadjusted
moves the estimate by under a standard error."""
_MOST_LADDERS, _MOST_LEARNED = 300, 1000  # the most cosine terms, and learned terms, in a map
_MOST_FITTING, _ENOUGH_FITTED = 64, 2_000_000
"""More sites than the first are asked for gradients only until they hold the second, in rows."""
_FITTED_SHARE = 0.97  # of the rows. The smallest sites would add little to the fit, and one may be slow
_LEAST_POOLED = 5  # sites, so that a bad one is outvoted
_SPARED, _SPARED_THE_SEARCH = 0.25, 0.6
"""A site with more than this share of the largest cohort's rows is asked last: for a fit, and for the search.
The second was chosen to even out the load in a burst of studies (journal/harsh-week.md)."""
_MOST_FOURIER_SITES = 16
_CURVATURE_BYTES = 3_200_000
"""From all sites together. Twice the sites did only a little better: journal/quick-planning.md."""


def make_plan(problem: NuisanceProblem, sizes: Mapping[str, int]) -> NuisancePlan:
    rows, largest, columns = (
        sum(sizes.values()),
        max(sizes.values(), default=0),
        DesignColumns(problem.covariates),
    )
    # Five folds cost four times as much as two, but train on more rows and so may send longer vectors.
    halves, fifths = pooled_width(problem, 2, sizes), pooled_width(problem, 5, sizes)
    folds, width = (5, fifths) if rows < _SMALL_STUDY or halves < min(_CRAMPED, 0.8 * fifths) else (2, halves)
    rungs = 2 + (rows >= 3_000) + (rows >= 100_000) + (rows >= 1_000_000)
    room = max(width // 4, 2 * columns.numbers) if len(sizes) > 1 else _MOST_LADDERS
    features = problem.features or _MOST_LADDERS + _MOST_LEARNED
    ladders = min(rungs * len(columns.curved), room, _MOST_LADDERS, features)
    learned = min(_MOST_LEARNED, rows // 100, largest // 5, features - ladders)
    fitted = sum(min(size, fit_rows(problem)) for size in sizes.values())
    if len(sizes) > _LEAST_POOLED:  # to three bits, so that a missing site seldom changes the request
        fitted = int(coarse(fitted, 3))
    searching = searching_sites(problem, sizes) if learned and columns.treatment else ()
    searched = [min(sizes[site], search_rows(problem)) for site in searching]
    proposal = search_room(columns, max(searched, default=0), _USUAL)
    return NuisancePlan(
        problem, folds, ladders, learned, proposal._replace(terms=min(proposal.terms, learned)), fitted
    )


def reach_of(problem: NuisanceProblem, sizes: Sequence[int]) -> int:
    """The search's effective sample size: the geometric mean of the largest site's rows and all sites'."""
    searched = [min(size, search_rows(problem)) for size in sizes]
    return math.isqrt(sum(searched) * max(searched, default=0))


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


def pooled_searchers(design: Design, sizes: Mapping[str, int]) -> tuple[int, tuple[str, ...]]:
    """The most offers in a round of the pooled search, and the sites to ask: none, if it is not worth while.

    It is for a study whose own search was small, if its sites together have far more rows than the largest.
    """
    room, able = _pool(design, sizes)
    return (room, able) if design.reach < SMALL_REACH and room >= 2 * design.columns.treatment else (0, ())


def outweighed_limit(design: Design, sizes: Mapping[str, int]) -> int:
    """The size under which sites are outweighed, or 0 if they have too few rows to move the estimate."""
    below = int(outweighed_below(design.reach))
    held = sum(rows for rows in sizes.values() if rows < below)
    return below * (held >= _ROWS_TO_MATTER * math.sqrt(sum(sizes.values())))


def searchers_apart(design: Design, sizes: Mapping[str, int]) -> tuple[int, int, tuple[str, ...]]:
    """A size, and then as `pooled_searchers` for a search among the sites under it, in place of that one.

    Outweighed sites may share confounding that the others lack. And where the columns are too many for the
    pooled search, the sites are also too small to send a learned term's sums for the fit.
    """
    room, able = _pool(design, sizes)
    is_cramped = design.reach < SMALL_REACH and able and room < _MOST_OFFERS
    below = SMALL_REACH if is_cramped else outweighed_limit(design, sizes)
    room, able = _pool(design, {site: rows for site, rows in sizes.items() if rows < below})
    is_screened = design.columns.treatment + design.columns.numbers <= _MOST_SCREENS * room
    return (below, room, able) if is_screened else (0, 0, ())


def _pool(design: Design, sizes: Mapping[str, int]) -> tuple[int, tuple[str, ...]]:
    ranked = ranked_sites(design.plan.problem, sizes, POOLED_SEARCH_ROWS, "search")[:_MOST_POOLED_SEARCHING]
    rows = [min(sizes[site], POOLED_SEARCH_ROWS) for site in ranked]
    if not (
        design.plan.learned and design.columns.treatment and sum(rows) > _POOLING_GAIN * max(rows, default=0)
    ):
        return 0, ()
    middle = rows[sum(2 * running < sum(rows) for running in accumulate(rows))]
    room = min(int(IN_SUMS * middle / _USUAL.rows_per_entry), _MOST_OFFERS)
    return room, tuple(site for site in ranked if sizes[site] >= _LEAST_POOLED_ROWS)


def pooled_width(problem: NuisanceProblem, folds: int, sizes: Mapping[str, int]) -> int:
    """The most terms for which sites with half the rows can send sums, under the usual limits.

    It is narrowed to let in a few more sites, as long as that leaves twice the linear terms.
    """
    ranked = sorted((min(size, FIT_ROWS) for size in sizes.values()), reverse=True) or [0]
    whole, enough = sum(ranked), 2 * DesignColumns(problem.covariates).treatment
    half = sum(2 * running < whole for running in accumulate(ranked))
    widest, *narrower = (
        min(
            _vector_room(folds, rows),
            math.isqrt(int(1.6 * rows * len(problem.covariates) / _USUAL.rows_per_entry)),
        )
        for rows in ranked[half : max(half + 1, _LEAST_POOLED)]
    )
    return min([widest, *(width for width in narrower if width >= enough)])


def fitting_sites(plan: NuisancePlan, sizes: Mapping[str, int], width: int) -> list[str]:
    """The sites to ask for a vector so wide, largest first.

    If the default limits let none send it, all are candidates, as their own limits may be looser. The largest
    sites, which set the pace of Score, are left out if enough others have the rows for a fit.
    """
    ranked, least = ranked_sites(plan.problem, sizes, FIT_ROWS, "fit"), _least_spared(sizes, FIT_ROWS)
    if sum(FIT_ROWS / 2 <= rows < least for rows in sizes.values()) >= 2 * _LEAST_POOLED:
        ranked = [site for site in ranked if sizes[site] < least]
    able = [site for site in ranked if _vector_room(plan.folds, sizes[site]) >= width] or ranked
    held = [0, *accumulate(min(sizes[site], FIT_ROWS) for site in able)]
    nearly_all, enough = (bisect_left(held, rows) for rows in (_FITTED_SHARE * held[-1], _ENOUGH_FITTED))
    return able[: min(max(nearly_all, 2 * _LEAST_POOLED), max(enough, _MOST_FITTING))]


def curvature_sites(
    plan: NuisancePlan, sizes: Mapping[str, int], width: int, entries: int
) -> tuple[str, ...]:
    """The fitting sites that send curvature: as many as the byte budget allows, at `entries` numbers each."""
    most = min(
        max(_CURVATURE_BYTES // (entries * packed_curvature.kind(entries).itemsize), _LEAST_POOLED), 48
    )
    return tuple(fitting_sites(plan, sizes, width)[:most])


def fourier_sites(
    plan: NuisancePlan, sizes: Mapping[str, int], width: int, count: int
) -> tuple[int, tuple[str, ...]]:
    """How many coefficients the Fourier features may have, and who is asked for their sums."""
    ranked = ranked_sites(plan.problem, sizes, FIT_ROWS, "fit")[:_MOST_FOURIER_SITES]
    rooms = [
        int(IN_SUMS * _vector_room(plan.folds, min(sizes[site], fit_rows(plan.problem)))) for site in ranked
    ]
    most = max(rooms[len(rooms) // 2], rooms[0] // 8) - width
    free = count if count <= most else most - most % 2
    return free, tuple(site for site, room in zip(ranked, rooms, strict=True) if room >= width + free)


def _vector_room(folds: int, rows: int) -> int:
    """The longest vector that a site may release, with a margin for uneven folds and missing outcomes."""
    return int(0.8 * rows * (1 - 1 / folds) / _USUAL.rows_per_entry)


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
