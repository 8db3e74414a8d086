"""A site's sums of each Fourier feature, and of each feature times the score.

No feature is evaluated for any row. Rows are added into a few grids of cells, and the features' tables are
applied to the grids' margins at the end.
"""

import math
import threading
from dataclasses import replace

import numpy as np

from fedeffect.disclosure.draft import Draft, PartSize, fits
from fedeffect.exact.grids import CELLS, tally
from fedeffect.exact.maths import Floats
from fedeffect.exact.message import Message
from fedeffect.exact.rows import look_up
from fedeffect.messages.cohort.encoding import Codes
from fedeffect.messages.protocol import Limits
from fedeffect.messages.score.modifier_features import ModifierFeatures, Support

_ONE, _LARGEST = 2.0**10, 2.0**28
"""Scores are added as whole multiples of 1 / _ONE, so that the order of the rows cannot matter."""


class FourierAccumulator:
    """`add` may be called from several threads."""

    def __init__(self, features: ModifierFeatures, parts: tuple[PartSize, ...] = ()) -> None:
        self._features, self._parts, self._adding = features, parts, threading.Lock()
        self._axes = self._cover()
        self._grids = np.zeros((len(self._axes), CELLS, 2))
        self._strides = np.zeros((len(self._axes), len(features.axes)), np.int16)
        for strides, axes in zip(self._strides, self._axes, strict=True):
            strides[list(axes)] = np.array([self._size(axes[at + 1 :]) for at in range(len(axes))])

    @classmethod
    def if_allowed(cls, features: ModifierFeatures, rows: int, limits: Limits) -> "FourierAccumulator | None":
        parts = tuple(PartSize(f"Fourier {name}", features.size, rows) for name in ("mix", "scores"))
        parts += (PartSize("Fourier cells", features.cells, rows),) if features.size else ()
        return cls(features, parts) if features.size and fits(parts, limits) else None

    def added_to(self, draft: Draft) -> Draft:
        sums, cells = self.sums()
        arrays = {**draft.summary.arrays, "fourier": sums, "fourier_cells": cells}
        return replace(draft, summary=Message({}, arrays), parts=draft.parts + self._parts)

    def add(self, codes: Codes, scores: Floats) -> None:
        """`codes` has a row for each covariate."""
        cells = np.empty((len(self._features.axes), len(scores)), np.int16)
        for axis, row in zip(self._features.axes, cells, strict=True):
            look_up(axis.cell_of_code, codes[axis.source], row)
        values = scores * _ONE
        np.rint(values.clip(-_LARGEST, _LARGEST, out=values), out=values)
        with self._adding:
            tally(cells, self._strides, values, self._grids)

    def sums(self) -> tuple[Floats, Floats]:
        """(2, features): each feature's sum, and its sum with the scores less their mean.

        Then the rows in each cell of each axis in turn.
        """
        known, found = self._whole(), []
        for support in [*self._supports(), *((at,) for at in range(len(self._features.axes)))]:
            known[support] = self._margin(known, support)
        for group in self._features.groups:
            rows, scores = known[group.support]
            centred = (scores - rows * (scores.sum() / rows.sum())) / _ONE
            found.append(self._features.summed(group, np.array([rows, centred])))
        return np.hstack(found), np.concatenate([known[at,][0] for at in range(len(self._features.axes))])

    def _whole(self) -> dict[Support, Floats]:
        return {
            axes: grid[: self._size(axes)].T.copy().reshape(2, *(self._features.axes[at].size for at in axes))
            for axes, grid in zip(self._axes, self._grids, strict=True)
        }

    def _margin(self, known: dict[Support, Floats], support: Support) -> Floats:
        """From the smallest table that has all its axes. Whole numbers may be added in any order."""
        axes = min((axes for axes in known if set(support) <= set(axes)), key=self._size)
        kept = [0, *(1 + axes.index(at) for at in support)]
        summed = [at for at in range(len(axes) + 1) if at not in kept]
        return np.asarray(known[axes].transpose(kept + summed).sum(tuple(range(len(kept), len(axes) + 1))))

    def _supports(self) -> list[Support]:
        """The sets of modifiers on which features depend, those with most cells first."""
        return sorted((group.support for group in self._features.groups), key=self._size, reverse=True)

    def _size(self, axes: Support) -> int:
        return math.prod(self._features.axes[axis].size for axis in axes)

    def _cover(self) -> list[Support]:
        """A few grids, chosen greedily so that each feature's modifiers all lie in one of them."""
        grids: list[Support] = []
        for support in self._supports():
            joined = [tuple(sorted({*grid, *support})) for grid in grids]
            fitting = [at for at, axes in enumerate(joined) if self._size(axes) <= CELLS]
            if fitting:
                best = min(fitting, key=lambda at: len(joined[at]) - len(grids[at]))
                grids[best] = joined[best]
            else:
                grids.append(tuple(sorted(support)))
        return list(dict.fromkeys(grids))
