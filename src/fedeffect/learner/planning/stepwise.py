"""Stepwise selection of terms for the two guiding models at once, on their quadratics."""

import numpy as np

from fedeffect.exact import linalg
from fedeffect.exact.maths import Floats, total


class Stepwise:
    """Holds each model's matrix, bordered by its target and swept on the terms that are kept."""

    def __init__(self, matrices: Floats, targets: Floats, fixed: int) -> None:
        """The loss is x' matrix x / 2 - target' x. The first `fixed` terms stay, and have no index."""
        size = targets.shape[1]
        bordered = np.zeros((len(targets), size + 1, size + 1))
        bordered[:, :size, :size] = matrices
        bordered[:, size, :size] = targets
        bordered[:, :size, size] = targets
        half = linalg.solve_lower(linalg.cholesky(matrices[:, :fixed, :fixed]), bordered[:, :fixed, fixed:])
        self._swept = bordered[:, fixed:, fixed:] - linalg.matmul(linalg.transpose(half), half)
        self.kept = np.zeros(size - fixed, bool)

    @property
    def chi_squares(self) -> Floats:
        """What each term would add, or does add, over both models."""
        pivots = np.abs(linalg.diagonal(self._swept)[:, :-1])
        return total(np.square(self._swept[:, -1, :-1]) / pivots, axis=0)

    def toggle(self, term: int) -> None:
        """The sweep operator, which is its own inverse."""
        column = self._swept[:, term].copy()
        pivot = column[:, term, None]
        self._swept -= column[:, :, None] * (column / pivot)[:, None]
        self._swept[:, term] = column / np.abs(pivot)
        self._swept[:, :, term] = column / np.abs(pivot)
        self._swept[:, term, term] = -1 / pivot[:, 0]
        self.kept[term] = not self.kept[term]

    def select(self, costs: Floats, room: int) -> float:
        """Drops and adds terms until just those are kept that are worth their costs. Gives the net gain."""
        gained = 0.0
        for _ in range(2 * len(costs)):
            gains = self.chi_squares - costs
            inside = np.where(self.kept, gains, np.inf)
            outside = np.where(self.kept, -np.inf, gains)
            spare = room - int(np.count_nonzero(self.kept))
            if inside.min() < 0 or spare < 0:
                gained -= inside.min()
                self.toggle(int(inside.argmin()))
            elif outside.max() > (0 if spare else inside.min()):
                gained += outside.max()
                self.toggle(int(outside.argmax()))
            else:
                break
        return float(gained)
