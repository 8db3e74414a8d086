"""Sums of residual x parent x step, for every parent and step, from a few cross-tables of the steps."""

import threading
from collections import defaultdict
from collections.abc import Sequence
from functools import reduce
from operator import iadd

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact.cells import CELLS, cell_sums
from fedeffect.exact.features import FULL_SCALE
from fedeffect.exact.maths import Floats
from fedeffect.exact.random import Stream
from fedeffect.learner.search.state import State
from fedeffect.messages.learner.terms import Atom, Term

_DITHER = Stream("dither").integers(256, 1 << 16).astype(np.int16)


def _tables(heights: Sequence[int]) -> tuple[NDArray[np.uint8], NDArray[np.bool_]]:
    """Each table's strides, (tables, steps), and the cells in which each step holds, (steps, CELLS).

    A ladder of h steps has h + 1 states. A table takes as many ladders, in order, as its cells can tell
    apart.
    """
    strides, holds = np.zeros((len(heights), sum(heights)), np.uint8), list[NDArray[np.bool_]]()
    table, size = 0, 1
    for height in heights:
        if size * (height + 1) > CELLS:
            table, size = table + 1, 1
        strides[table, len(holds) : len(holds) + height] = size
        holds += [np.arange(CELLS) // size % (height + 1) > step for step in range(height)]
        size *= height + 1
    return strides[: table + 1], np.array(holds)


def residual_sums(
    state: State, parents: Sequence[Term], ladders: Sequence[Sequence[Atom]]
) -> tuple[Floats, int]:
    """(models, parents, 1 + steps), in which the constant is the first step; and the number of rows.

    A ladder is one flag, or steps up in one source from the lowest on. Residuals have unit mean square.
    """
    steps = [(atom,) for ladder in ladders for atom in ladder]
    fmap = state.columns.compile([*parents, *steps, ()])
    (strides, holds), models = _tables([*map(len, ladders), 1]), len(state.models)
    logistic = np.array([model.link == "logistic" for model in state.models])
    scale = (256 * np.where(logistic, 1.0, np.sqrt(state.dispersion) / 4))[:, None].astype(np.float32)
    tallies: dict[int, NDArray[np.int32]] = defaultdict(
        lambda: np.zeros((len(strides), CELLS, models, len(parents)), np.int32)
    )

    def work(codes: NDArray[np.int16], errors: NDArray[np.float32]) -> NDArray[np.int64]:
        weights = np.rint(errors[0] * scale).clip(-256, 256).astype(np.int16)
        left, right = np.split(fmap.features(codes), [len(parents)])
        cell_sums(left, weights, _DITHER[: codes.shape[1]], right, strides, tallies[threading.get_ident()])
        return np.append(np.square(weights, dtype=np.int64).sum(axis=1), codes.shape[1])

    *squares, rows = np.sum(list(state.each(work)), axis=0).tolist()
    by_cell = reduce(iadd, tallies.values()).reshape(len(strides), CELLS, -1)
    whole = np.vstack(
        [holds[own > 0] @ cells.astype(np.float64) for own, cells in zip(strides, by_cell, strict=True)]
    )
    sums = np.roll(whole + 0.0, 1, axis=0).T.reshape(models, len(parents), -1)
    return sums * (256 * FULL_SCALE / np.sqrt((np.array(squares) + 1) / rows))[:, None, None], rows
