"""Which sites the learner asks, and on how many rows, given only the sizes of their cohorts.

journal/fitting-panel.md has the trials behind the constants.
"""

from bisect import bisect_left
from collections.abc import Mapping
from dataclasses import dataclass, replace
from itertools import accumulate

from fedeffect.exact.random import Stream, hash64
from fedeffect.messages.learner.plan import SEARCH_ROWS
from fedeffect.messages.learner.regressions import Problem
from fedeffect.messages.learner.request import LEADING_ROWS, Stage

_LEAST_LARGE, _OTHERS = 8, 12  # sites in a panel
_LEAST_SEARCHING, _MOST_SEARCHING = 3, 8
_ROWS_TO_PROPOSE = 10_000  # at one site
_MANY_MORE = 1.5
_MANY_SMALL = ((1000, 0.05), (300, 0.005))
"""Sites under so many rows are many if they have this share of the patients. Smaller ones find less alone."""
_SPARED, _SPARED_THE_SEARCH = 0.25, 0.6
"""A site with more than this share of the largest cohort's rows is asked last: to train or fit, and to
search. The second was chosen to even out the load in a burst of studies (journal/harsh-week.md)."""


@dataclass(frozen=True)
class Panel:
    """The sites on which the shared models are fitted. Every site adapts them to itself, and is scored."""

    rows: int  # that they read together, if they have as many
    sites: tuple[str, ...]
    searching: tuple[str, ...]  # the sites that propose terms

    @classmethod
    def of(cls, problem: Problem, sizes: Mapping[str, int], rows: int) -> "Panel":
        return cls(rows, _fitting_sites(problem, sizes, rows), _searching_sites(problem, sizes, rows))

    def enlarged(self, problem: Problem, sizes: Mapping[str, int], rows: int) -> "Panel | None":
        """The panel for so many rows, if it would read many more. So must a site, to search again."""
        larger = Panel.of(problem, sizes, rows)
        if larger._read(sizes) < _MANY_MORE * self._read(sizes):
            return None
        least = _MANY_MORE * _searched_rows(self.rows)
        done = [site for site in self.searching if min(sizes[site], _searched_rows(rows)) < least]
        return replace(larger, searching=tuple(site for site in larger.searching if site not in done))

    def _read(self, sizes: Mapping[str, int]) -> int:
        most = self.rows_each(sizes, "fit")
        return sum(min(sizes[site], most) for site in self.sites)

    def rows_each(self, sizes: Mapping[str, int], stage: Stage) -> int:
        """The most that a site reads."""
        if stage == "propose":
            return _searched_rows(self.rows)
        left = self.rows // 2 if stage in ("imbalance", "multiply") else self.rows
        for at, rows in enumerate(sorted(sizes[site] for site in self.sites)):
            share = left // (len(self.sites) - at)
            if rows > share:
                return share
            left -= rows
        return max([LEADING_ROWS, *(sizes[site] for site in self.sites)])


def _fitting_sites(problem: Problem, sizes: Mapping[str, int], rows: int) -> tuple[str, ...]:
    """The fewest large sites that have the rows, and a sample of the others, whose patients may differ.

    Small sites may share a rule that large ones lack, and none can find. If many, they get their share.
    """
    seat = rows // _LEAST_LARGE
    ranked = ranked_sites(problem, sizes, seat, "fit")
    count = max(_needed(ranked, sizes, rows), _LEAST_LARGE)
    others = ranked[count:]
    draws = dict(zip(others, Stream(problem.seed, "panel").uniform(len(others)).tolist(), strict=True))
    others.sort(key=lambda site: draws[site] / min(sizes[site], seat))
    chosen = {*ranked[:count], *others[:_OTHERS]}
    for size, least_share in _MANY_SMALL:
        small = [site for site in ranked if sizes[site] < size]
        small.sort(key=lambda site: draws.get(site, 0.0) / sizes[site])
        share = sum(sizes[site] for site in small) / max(sum(sizes.values()), 1)
        if share >= least_share:
            chosen.update(small[: _needed(small, sizes, share * rows)])
    return tuple(sorted(chosen))


def _needed(sites: list[str], sizes: Mapping[str, int], rows: float) -> int:
    """How many of the leading sites it takes to read so many rows, at a page each."""
    return bisect_left([0, *accumulate(min(sizes[site], LEADING_ROWS) for site in sites)], rows)


def _searched_rows(rows: int) -> int:
    return min(rows // 4, SEARCH_ROWS)


def _searching_sites(problem: Problem, sizes: Mapping[str, int], rows: int) -> tuple[str, ...]:
    """Several large sites, so that none shapes the models alone. They search three quarters as many rows."""
    sizes = {site: size for site, size in sizes.items() if size >= _ROWS_TO_PROPOSE}
    ranked = ranked_sites(problem, sizes, _searched_rows(rows), "search", _SPARED_THE_SEARCH)
    best = min(max(sizes.values(), default=1), _searched_rows(rows))
    able = [site for at, site in enumerate(ranked) if sizes[site] >= best / (30 if at < 3 else 8)]
    return tuple(able[: min(max(3 * rows // (4 * best), _LEAST_SEARCHING), _MOST_SEARCHING)])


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
