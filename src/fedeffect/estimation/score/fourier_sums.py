"""A site's sums over the Fourier features: of every row, and of every row's score.

No feature is evaluated for any row. Rows are added into a few grids of cells, and the features' tables are
applied to the grids' margins at the end.
"""

import math
import threading
from dataclasses import replace

import numpy as np

from fedeffect.estimation.cohort.encoding import Codes
from fedeffect.estimation.disclosure import fits
from fedeffect.estimation.protocol import Draft, Limits, Part
from fedeffect.estimation.score.fourier import Features, Support
from fedeffect.exact.linalg import matmul
from fedeffect.exact.maths import Floats
from fedeffect.exact.message import Message

_MOST_CELLS = 1 << 16
_ONE, _LARGEST = 2.0**10, 2.0**28
"""Scores are added as whole multiples of 1 / _ONE, so that the order of the rows cannot matter."""


class FourierSums:
    """`add` may be called from several threads."""

    def __init__(self, features: Features, parts: tuple[Part, ...] = ()) -> None:
        self._features, self._parts, self._adding = features, parts, threading.Lock()
        self._grids = {axes: np.zeros(self._size(axes), complex) for axes in self._cover()}

    @classmethod
    def if_allowed(cls, features: Features, rows: int, limits: Limits) -> "FourierSums | None":
        parts = tuple(Part(f"Fourier {name}", features.size, rows) for name in ("mix", "scores"))
        parts += (Part("Fourier cells", features.cells, rows),) if features.size else ()
        return cls(features, parts) if features.size and fits(parts, limits) else None

    def added_to(self, draft: Draft) -> Draft:
        arrays = {**draft.summary.arrays, "fourier": self.sums(), "fourier_cells": self.margins()}
        return replace(draft, summary=Message({}, arrays), parts=draft.parts + self._parts)

    def add(self, codes: Codes, scores: Floats) -> None:
        """`codes` has a row for each covariate."""
        cells = [axis.cells(codes[axis.source]).view(np.uint16) for axis in self._features.axes]
        both = np.empty(len(scores), complex)  # one scatter then adds to a cell's count and to its total
        both.real, both.imag = 1.0, np.rint(np.clip(scores * _ONE, -_LARGEST, _LARGEST))
        for axes, grid in self._grids.items():
            places = cells[axes[0]].copy()
            for axis in axes[1:]:
                places *= self._features.axes[axis].size
                places += cells[axis]
            with self._adding:
                np.add.at(grid, places.astype(np.intp), both)

    def sums(self) -> Floats:
        """(2, features): each feature's sum, and its sum of products with the scores less their mean."""
        found = np.empty((2, self._features.size))
        for group, part in self._features.parts():
            margin = self._margin(group.support).ravel()
            centred = (margin.imag - margin.real * (margin.imag.sum() / margin.real.sum())) / _ONE
            table = self._features.table(group).reshape(len(group), -1)
            found[:, part] = matmul(table, np.column_stack([margin.real, centred])).T
        return found

    def margins(self) -> Floats:
        """The rows in each cell of each axis in turn."""
        return np.concatenate([self._margin((axis,)).real for axis in range(len(self._features.axes))])

    def _margin(self, support: Support) -> np.ndarray:
        axes = next(axes for axes in self._grids if set(support) <= set(axes))
        grid = self._grids[axes].reshape([self._features.axes[axis].size for axis in axes])
        return np.asarray(np.einsum(grid, list(range(len(axes))), [axes.index(axis) for axis in support]))

    def _size(self, axes: Support) -> int:
        return math.prod(self._features.axes[axis].size for axis in axes)

    def _cover(self) -> list[Support]:
        """Few grids, such that each feature's modifiers are all in one."""
        grids: list[Support] = []
        for support in sorted(
            (group.support for group in self._features.groups), key=self._size, reverse=True
        ):
            joined = [tuple(sorted({*grid, *support})) for grid in grids]
            fitting = [at for at, axes in enumerate(joined) if self._size(axes) <= _MOST_CELLS]
            if fitting:
                best = min(fitting, key=lambda at: len(joined[at]) - len(grids[at]))
                grids[best] = joined[best]
            else:
                grids.append(tuple(sorted(support)))
        return list(dict.fromkeys(grids))
