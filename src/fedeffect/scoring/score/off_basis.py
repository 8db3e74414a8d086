"""How much of the effect's variation the basis misses, which no sum over the basis can show.

Each half of the patients has its scores regressed on the basis. Cut up to three modifiers into a grid of
cells: if the halves' residuals rise and fall together over the cells, that is effect and not noise. With
A and B their sums in a cell of a + b = n rows, sum(A B / n) / sum(a b / n) estimates its variance.
"""

from collections.abc import Mapping

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.rows import Block
from fedeffect.exact.linalg import solve
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.program import ONE
from fedeffect.exact.rows import Shorts
from fedeffect.exact.whole import gram
from fedeffect.messages.cohort.encoding import Category, Number
from fedeffect.messages.learner.problem import BLANK, CODE_UNIT
from fedeffect.messages.request import ScoreRequest
from fedeffect.messages.score.basis import LARGEST, UNIT
from fedeffect.messages.score.off_basis_grids import grids
from fedeffect.scoring.score.fixed_point import fixed, product
from fedeffect.study.conditions import Mask

# The sizes are judgements, between noise and the detail that can be seen.
LEAST_ROWS, ROWS_PER_TERM = 300, 8
_FINE, _COARSE = 36, 12
"""A number's cells in a grid of one modifier, and of more. They span -2.4 to 2.4 normal scores, and one more
holds the blanks."""


def measure(
    request: ScoreRequest, block: Block, psi: Shorts, effect: Floats, levelled: Mapping[int, float]
) -> Floats:
    """(grid, 2): the variance that is missed and its standard error; or zeros, if withheld.

    The block has only the basis's covariates.
    """
    basis, asked, half = request.basis, grids(request), block.lots % 2 == 0
    if len(effect) < max(LEAST_ROWS, ROWS_PER_TERM * basis.size):
        return np.zeros((len(asked), 2))
    codes = dict(zip(basis.covariates, block.codes, strict=True))
    residual = np.empty(len(effect))
    for members in (half, ~half):
        residual[members] = _residuals(psi.compress(members, 1), effect[members])
    numbers = {term.source for term in basis.terms if term.kind == "number"}
    hidden = set()
    for term in (basis.terms[column - 1] for column in levelled):
        if term.kind == "level" and _is_blank(request.encoding.columns[term.source], term.level):
            # It may be another site that has the blanks. Any here share the first level's cells.
            codes[term.source] = codes[term.source] * (codes[term.source] != term.level)
        elif term.kind in ("level", "blank"):
            hidden.add(term.source)
    found = [
        _agreement(_cells(grid, codes, numbers), half, residual) if hidden.isdisjoint(grid) else (0.0, 0.0)
        for grid in asked
    ]
    return np.clip(found, -1e100, 1e100)


def _is_blank(column: Number | Category, level: int) -> bool:
    return isinstance(column, Category) and column.blanks and level == len(column.labels) - 1


def _residuals(psi: Shorts, effect: Floats) -> Floats:
    pull = product(psi, fixed(effect[None].copy()), LARGEST)[:, 0].astype(float) / ONE
    beta = solve(gram(psi) + 1e-3 * UNIT * UNIT * np.eye(len(psi)), pull[:, None])[:, 0]
    residual = effect.copy()
    for coefficient, column in zip(beta, psi, strict=True):
        residual -= coefficient * column
    return residual


def _cells(grid: tuple[int, ...], codes: Mapping[int, Shorts], numbers: set[int]) -> NDArray[np.intp]:
    count = _FINE if len(grid) == 1 else _COARSE
    width, cells = round(4.8 * CODE_UNIT / count), np.zeros(1, np.intp)
    for source in grid:
        code = codes[source]
        along = np.clip(code // width + count // 2 if source in numbers else code, 0, count - 1)
        cells = cells * (count + 1) + np.where(code == BLANK, count, along)
    return cells


def _agreement(cells: NDArray[np.intp], half: Mask, residual: Floats) -> tuple[float, float]:
    """The halves' covariance over the cells, and its standard error. Rows are added in their fixed order."""
    place, places = 2 * cells + half, 2 * int(cells.max()) + 2
    rows, sums, squares = (
        np.bincount(place, values, places).reshape(-1, 2) for values in (None, residual, residual * residual)
    )
    both = np.maximum(rows[:, 0] + rows[:, 1], 1)
    weight = max(float(total(rows[:, 0] * rows[:, 1] / both)), 1.0)
    variance = total(squares[:, 0] * squares[:, 1] / (both * both))
    return float(total(sums[:, 0] * sums[:, 1] / both)) / weight, float(np.sqrt(variance)) / weight
