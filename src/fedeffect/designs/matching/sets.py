"""Puts rows in matched sets or in strata. Each gives, for every row, the share of its set that is treated."""

import math
from collections.abc import Callable

import numpy as np

from fedeffect.exact.maths import Floats
from fedeffect.exact.random import Keys
from fedeffect.study.conditions import Mask

_CHECK_EVERY = 1 << 16  # treated patients


def stratified(scores: Floats, treated: Mask, order: Keys, counts: Mask, strata: int) -> Floats:
    """Only the rows that `counts` set the edges and the shares.

    Equal scores are split by `order`, since otherwise one patient could move all of them across an edge.
    """
    ranked = np.lexsort((order, scores))
    ranks = np.empty(len(scores), np.int64)
    ranks[ranked] = np.cumsum(counts[ranked]) - counts[ranked]
    stratum = np.minimum(ranks * strata // max(int(counts.sum()), 1), strata - 1)
    sizes, in_arm = (np.bincount(stratum[among], minlength=strata) for among in (counts, counts & treated))
    return (in_arm / np.maximum(sizes, 1))[stratum]


def matched(
    scores: Floats, treated: Mask, order: Keys, ratio: int, caliper: float, checkpoint: Callable[[], None]
) -> Floats:
    """Greedy matching without replacement, as MatchIt does it. An unmatched row gets NaN.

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
