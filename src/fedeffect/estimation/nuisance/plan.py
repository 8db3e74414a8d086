"""How much to learn, and from which sites, given only the sizes of their cohorts."""

import math
from collections.abc import Mapping

import msgspec

from fedeffect.estimation.nuisance.inputs import Problem
from fedeffect.estimation.nuisance.terms import MOST_ATOMS, Columns
from fedeffect.estimation.protocol import Limits
from fedeffect.exact.random import hash64

FIT_ROWS = 800_000
"""The most rows, over all folds, on which a site fits coefficients. Every row is scored."""

_USUAL = Limits()
_LEAST_SEARCH_ROWS, SEARCH_ROWS, _SEARCH_CODES = 600, 600_000, 100_000_000
_NETWORK_SEARCH_ROWS = 2_400_000
_MOST_PROPOSED, _MOST_DIRECTIONS = 300, 12
_ROWS_PER_DIRECTION = 1000
_MOST_LEARNED = 1000
_LEAST_FEATURES = 16
_LEAST_WIDTH = 96
_CURVATURE_BYTES = 16_000_000  # from all sites together


class Plan(msgspec.Struct, frozen=True):
    problem: Problem
    folds: int
    ladders: int
    learned: int  # the most terms that the map may learn
    proposed: int  # the terms, and then the directions, that a Map summary has room for
    directions: int

    def seeded(self, learned: int) -> int:
        """The random features that make up the number asked for."""
        return max((self.problem.features or _LEAST_FEATURES) - self.ladders - learned, 0)


def make_plan(problem: Problem, sizes: Mapping[str, int]) -> Plan:
    rows, columns = sum(sizes.values()), Columns(problem.covariates)
    rungs = 2 + (rows >= 3_000) + (rows >= 100_000) + (rows >= 1_000_000)
    ladders = min(rungs * columns.numbers, 300, problem.features or 300)
    learned = min(_MOST_LEARNED, rows // 100, (problem.features or math.inf) - ladders)
    searchers = searching_sites(problem, sizes) if columns.treatment else ()
    proposed, directions = search_room(columns, max(sizes.values()) if searchers else 0, _USUAL)
    return Plan(
        problem, 5 if rows < 5_000 else 2, ladders, int(learned), int(min(proposed, learned)), directions
    )


def search_rows(problem: Problem) -> int:
    """The most rows on which a site searches for terms. It reads them dozens of times."""
    return min(SEARCH_ROWS, _SEARCH_CODES // max(len(problem.covariates), 1))


def search_room(columns: Columns, rows: int, limits: Limits) -> tuple[int, int]:
    """How many terms and directions a site with so many rows may propose."""
    entries = min(rows, SEARCH_ROWS) / max(limits.rows_per_entry, 1.0)
    directions = min(_MOST_DIRECTIONS, entries // (2 * columns.mixable), rows // _ROWS_PER_DIRECTION)
    return int(min(_MOST_PROPOSED, entries // (4 * MOST_ATOMS))), int(directions)


def searching_sites(problem: Problem, sizes: Mapping[str, int]) -> tuple[str, ...]:
    """Several large sites, so that no one shapes the map. Where they are small, more are asked."""
    ranked = _ranked(problem, sizes, SEARCH_ROWS, "search")
    best = min(max(sizes.values(), default=0), SEARCH_ROWS)
    able = [site for site in ranked if sizes[site] >= _LEAST_SEARCH_ROWS]
    able = [site for at, site in enumerate(able) if sizes[site] >= best / (30 if at < 3 else 8)]
    return tuple(able[: min(_NETWORK_SEARCH_ROWS // max(best, 1), 8)])


def pooled_width(plan: Plan, sizes: Mapping[str, int]) -> int:
    """The most terms for which sites with half the rows can send sums, under the usual limits."""
    rows = sorted((min(size, FIT_ROWS) for size in sizes.values()), reverse=True)
    while 2 * sum(rows[:-1]) >= sum(min(size, FIT_ROWS) for size in sizes.values()) > 0:
        rows.pop()
    values = rows[-1] * len(plan.problem.covariates) / _USUAL.rows_per_entry
    return max(min(_vector_room(plan, rows[-1]), math.isqrt(int(1.6 * values))), _LEAST_WIDTH)


def fitting_sites(plan: Plan, sizes: Mapping[str, int], width: int) -> list[str]:
    """Those that can send a vector so wide, largest first; or else all, as their limits may be looser."""
    ranked = _ranked(plan.problem, sizes, FIT_ROWS, "fit")
    return [site for site in ranked if _vector_room(plan, sizes[site]) >= width] or ranked


def curvature_sites(plan: Plan, sizes: Mapping[str, int], width: int, entries: int) -> tuple[str, ...]:
    """As many as may send `entries` numbers each, but at least five, to outvote a bad one."""
    return tuple(fitting_sites(plan, sizes, width)[: min(max(_CURVATURE_BYTES // (2 * entries), 5), 48)])


def _vector_room(plan: Plan, rows: int) -> int:
    """With a margin for uneven folds and missing outcomes."""
    return int(0.8 * rows * (1 - 1 / plan.folds) / _USUAL.rows_per_entry)


def _ranked(problem: Problem, sizes: Mapping[str, int], enough: int, task: str) -> list[str]:
    """Largest first, up to `enough` rows. Beyond that, a hash spreads different studies' work over the sites
    and spares those with the most rows to score."""
    return sorted(
        sizes,
        key=lambda site: (
            -min(sizes[site], enough),
            sizes[site] > 5 * enough,
            hash64(task, problem.seed, site),
        ),
    )
