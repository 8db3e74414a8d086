"""Loss and blanks that a covariate explains, where it has more levels than can each have a term.

In each arm, a site scales each level's chances of loss until they match what happened in it. No other model
may read that, since it comes after the treatment. journal/many-codes.md has the trials.
"""

from collections.abc import Callable, Iterable
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.rows import Block, Cohort, Ending
from fedeffect.exact.maths import Floats, floats, ramp, total
from fedeffect.exact.row_sums import ONE, Whole, rounded
from fedeffect.learner.interface import Fitted, SiteFit, in_own_arm
from fedeffect.scoring.totals.weighted import Named, added
from fedeffect.study.conditions import Mask

_BY_CHANCE, _BEYOND_CHANCE = 2.0, 4.0  # z scores of the levels' spread
_MOST_FACTOR = 20.0
_LEAST_CHANCE = 0.01
_SPARE = 0.1  # losses, seen and expected


@dataclass(frozen=True)
class LevelLoss:
    """For the one such covariate that explains most."""

    covariate: int
    factors: Floats  # (arms, levels): on the odds of a blank, or on the hazard of censoring

    @classmethod
    def of(cls, sums: Iterable[Named]) -> "LevelLoss | None":
        """From each block's `blank_sums` or `censored_sums`. It is None if levels differ only by chance."""
        found = []
        for covariate, by_cell in added(sums).items():
            seen, scaled, residuals, squares = by_cell.reshape(-1, 2, 4).T / ONE
            terms = residuals * residuals - squares  # the products of two patients' residuals
            z = total(terms) / np.sqrt(total(terms * terms) + 1)
            factors = np.where(scaled > 0, np.minimum((seen + _SPARE) / (scaled + _SPARE), _MOST_FACTOR), 1.0)
            heeded = ramp(z, _BY_CHANCE, _BEYOND_CHANCE)[:, None]
            found.append((float(z.max()), cls(int(covariate), 1 + heeded * (factors - 1))))
        strongest, best = max(found, key=lambda each: each[0])
        return best if strongest > _BY_CHANCE else None

    def of_rows(self, block: Block) -> Floats:
        return floats(self.factors[:, block.levels()[self.covariate]])

    def chances(self, block: Block, plain: Floats) -> Floats:
        """(arms, rows), of a recorded outcome."""
        return floats(plain / (plain + (1 - plain) * self.of_rows(block)))


def blank_sums(block: Block, known: Mask, chances: Floats, among: Mask | bool = True) -> Named:
    """With these factors, the weights of those who are recorded add up to all the patients of their cell."""
    own = np.maximum(in_own_arm(block.treated, chances), _LEAST_CHANCE)
    return _by_cell(block, floats([~known, known * (1 - own) / own, own - known]) * among)


def censored_sums(block: Block, hazards: Floats) -> Named:
    censored, expected = block.ending == Ending.CENSORED, in_own_arm(block.treated, hazards) * block.outcome
    expected = np.minimum(expected, _MOST_FACTOR)
    return _by_cell(block, floats([censored, expected, censored - expected]))


def _by_cell(block: Block, terms: Floats) -> Named:
    """By level and arm: the losses, what the factor multiplies, the residuals and their squares."""
    whole = rounded(np.vstack([terms, terms[-1:] * terms[-1:]]))

    def sums(levels: NDArray[np.int32]) -> Whole:
        cells = 2 * levels.astype(np.intp) + block.treated
        size = 2 * int(levels.max()) + 2
        return np.column_stack([np.bincount(cells, each, size) for each in whole]).astype(np.int64).ravel()

    return {str(covariate): sums(levels) for covariate, levels in enumerate(block.levels())}


def main_weighting(cohort: Cohort, models: SiteFit) -> Callable[[int, int, Fitted], Fitted] | None:
    """What scales the main outcome's models of loss, if any such covariate explains it."""
    if not cohort.block(0, 1, ()).levels() or {"censored", "observed"}.isdisjoint(models.of_rows(0, 1).means):
        return None

    def of_block(start: int, stop: int, fitted: Fitted) -> Named:
        block = cohort.block(start, stop, ())
        if "censored" in fitted.means:
            return censored_sums(block, fitted.means["censored"])
        return blank_sums(block, block.known, fitted.means["observed"])

    loss = LevelLoss.of(models.each(of_block, cohort.spans()))

    def weighted(start: int, stop: int, fitted: Fitted) -> Fitted:
        assert loss is not None
        block, means = cohort.block(start, stop, ()), {**fitted.means}
        if "censored" in means:
            means["censored"] = means["censored"] * loss.of_rows(block)
        else:
            means["observed"] = loss.chances(block, means["observed"])
        return replace(fitted, means=means)

    return weighted if loss else None
