"""Puts rows in matched sets or in strata."""

import math
from collections.abc import Callable

import numpy as np

from fedeffect.cohort.rows import Places
from fedeffect.exact.maths import Floats, exp, floats, log
from fedeffect.exact.random import Keys
from fedeffect.messages.learner.regressions import tilt
from fedeffect.study.conditions import Mask
from fedeffect.study.model import Estimand

_CHECK_EVERY = 1 << 16  # treated patients
_LEAST_CHANCE = 0.01


def stratified(scores: Floats, order: Keys, counts: Mask, strata: int) -> Places:
    """Each row's stratum. Only the rows that `counts` set the edges.

    Equal scores are split by `order`, since otherwise one patient could move all of them across an edge.
    """
    ranked = np.lexsort((order, scores))
    ranks = np.empty(len(scores), np.intp)
    ranks[ranked] = np.cumsum(counts[ranked]) - counts[ranked]
    return np.minimum(ranks * strata // max(int(counts.sum()), 1), strata - 1)


def weighted_strata(
    strata: Places, treated: Mask, counts: Mask, chances: Floats, estimand: Estimand
) -> tuple[Floats, Floats]:
    """The share of each row's stratum that is treated, and the row's weight.

    A small stratum may lack an arm by chance. So those that have it stand for those that do not, by the
    inverse of the chance of having it. In a large stratum that chance is 1.
    """

    def by_stratum(values: Floats | Mask) -> Floats:
        return floats(np.bincount(strata, values * counts))[strata]

    sizes = np.maximum(by_stratum(counts), 1.0)
    none_treated, all_treated = (exp(by_stratum(log(each))) for each in (1 - chances, chances))
    having = np.ones((2, len(strata)))
    shares, least = by_stratum(treated) / sizes, np.minimum(1 / sizes, 0.5)
    if estimand == "ate":
        having -= all_treated, none_treated
        shares = shares.clip(least, 1 - least)
    elif estimand == "att":  # the controls stand for the treated, who are most where controls are lacking
        having[0] -= all_treated * sizes / np.maximum(by_stratum(chances), _LEAST_CHANCE)
        shares = np.minimum(shares, 1 - least)
    in_arm = np.maximum(np.where(treated, by_stratum(treated), by_stratum(~treated)), 1.0)
    own = in_arm / sizes * np.maximum(np.where(treated, having[1], having[0]), _LEAST_CHANCE)
    return shares, tilt(by_stratum(treated) / sizes, estimand) / own


def matched(
    scores: Floats, treated: Mask, order: Keys, ratio: int, caliper: float, checkpoint: Callable[[], None]
) -> Floats:
    """Greedy matching without replacement, as MatchIt does it. Gives the share of each row's set that is
    treated, or NaN if it is in none.

    In `order`, each treated row takes its nearest free control within the caliper. Then each takes a second,
    and so on.
    """
    cases, controls = np.flatnonzero(treated), np.flatnonzero(~treated)
    cases = cases[np.argsort(order[cases], kind="stable")]
    controls = controls[np.lexsort((order[controls], scores[controls]))]
    pool = _Pool(scores[controls])
    sizes, owners = np.zeros(len(cases)), np.full(len(controls), -1)
    seeking = np.arange(len(cases))
    for _ in range(ratio):
        taken = np.empty(len(seeking), np.int64)
        for start in range(0, len(seeking), _CHECK_EVERY):
            checkpoint()
            some = slice(start, start + _CHECK_EVERY)
            taken[some] = pool.take(scores[cases[seeking[some]]], caliper)
        seeking = seeking[taken >= 0]
        owners[taken[taken >= 0]] = seeking
        sizes[seeking] += 1
    shares = np.full(len(scores), np.nan)
    shares[cases] = np.where(sizes > 0, 1 / (1 + sizes), np.nan)
    shares[controls[owners >= 0]] = shares[cases[owners[owners >= 0]]]
    return shares


class _Pool:
    """The controls in order of score, between two that nobody can take. Links skip those that are taken."""

    def __init__(self, scores: Floats) -> None:
        self._scores = np.concatenate([[-math.inf], scores, [math.inf]])
        self._down, self._up = np.arange(len(self._scores)), np.arange(len(self._scores))

    def take(self, sought: Floats, caliper: float) -> list[int]:
        """The place of the control that each takes in turn, or -1."""
        scores, down, up = self._scores.data, self._down.data, self._up.data
        taken = []
        for score, above in zip(sought.tolist(), self._scores.searchsorted(sought).tolist(), strict=True):
            low, high = above - 1, above
            while (link := down[low]) != low:
                down[low] = link = down[link]
                low = link
            while (link := up[high]) != high:
                up[high] = link = up[link]
                high = link
            nearest = low if score - scores[low] < scores[high] - score else high
            if abs(scores[nearest] - score) <= caliper:
                down[nearest], up[nearest] = nearest - 1, nearest + 1
                taken.append(nearest - 1)
            else:
                taken.append(-1)
        return taken
