"""Directions, such as a severity index, along which risk or treatment is curved.

Products of three atoms cannot follow a function of ten covariates' sum. A small network finds such
directions roughly, and `refine` then aims them.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from fedeffect.estimation.nuisance.inputs import CODE_UNIT
from fedeffect.estimation.nuisance.likelihood import Linear
from fedeffect.estimation.nuisance.search.state import State
from fedeffect.estimation.nuisance.terms import Source, Term, directions_of
from fedeffect.exact import features as exact
from fedeffect.exact import linalg
from fedeffect.exact.features import FULL_SCALE, WEIGHT_BUDGET, WEIGHT_UNIT
from fedeffect.exact.linalg import dot, matmul
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.random import Stream

_UNITS = 32
_MOST_STEPS = 900
_LEAST_STEPS = 200
_RATE = 0.035
_ALIKE = 0.9  # the correlation beyond which two directions count as one
FAINT = 0.02  # weights well under this are drawn to zero


@dataclass(frozen=True)
class Space:
    """The columns that directions mix. A column's value is its code over CODE_UNIT."""

    indices: list[int]
    terms: list[Term]
    unit: Floats  # of a column's value, to one step of its feature
    mean: Floats
    covariance: Floats

    @classmethod
    def of(cls, state: State, indices: list[int]) -> "Space":
        terms: list[Term] = [(state.columns.linear(index),) for index in indices]
        unit = np.where(np.array(indices) < state.columns.numbers, 4.0, 1.0) / FULL_SCALE
        block, sums = state.features(terms, 16384), np.zeros((len(terms), len(terms)), np.int64)
        exact.curvature(block, block, sums)
        mean = block.sum(axis=1) * unit / block.shape[1]
        return cls(
            indices, terms, unit, mean, sums * np.outer(unit, unit) / block.shape[1] - np.outer(mean, mean)
        )

    def weights(self, sources: Sequence[Source]) -> Floats:
        rows = [[weights.get(index, 0) for index in self.indices] for weights in map(dict, sources)]
        return np.array(rows).reshape(-1, len(self.indices)) / WEIGHT_UNIT

    def source(self, weights: Floats) -> Source:
        """Empty unless the weights mix two columns or more, and keep within their budget."""
        whole = np.rint(weights * WEIGHT_UNIT) * (np.abs(weights) > FAINT / 2)
        if np.count_nonzero(whole) < 2 or np.abs(whole).sum() > WEIGHT_BUDGET:
            return ()
        return tuple((index, int(w)) for index, w in zip(self.indices, whole, strict=True) if w)

    def centre(self, source: Source) -> int:
        return round(CODE_UNIT * float(dot(self.weights([source])[0], self.mean)))

    def spread(self, weights: Floats) -> Floats:
        return np.sqrt(np.maximum(dot(matmul(weights, self.covariance), weights), 1e-12))


def discover(state: State, space: Space, count: int, stream: Stream) -> list[Source]:
    """The most useful of a network's hidden units, leaving out any that is like a known direction."""
    weights, worth = _train(state, space, stream)
    known = space.weights(directions_of(state.learned))
    kept = list(known / space.spread(known)[:, None])
    found: list[Source] = []
    for row in (weights / space.spread(weights)[:, None])[np.argsort(-worth, kind="stable")]:
        along = linalg.matvec(space.covariance, row)
        if (
            len(found) < count
            and all(abs(dot(along, other)) < _ALIKE for other in kept)
            and space.source(row)
        ):
            kept.append(row)
            found.append(space.source(row))
    return found


def _train(state: State, space: Space, stream: Stream) -> tuple[Floats, Floats]:
    """Fit one layer of hinges to the residuals by whitened, normalised gradient steps with momentum."""
    size, models = len(space.indices), len(state.models)
    whiten = linalg.inverse(space.covariance + 0.05 * np.eye(size))
    weights = matmul(stream.normal((_UNITS, size)), linalg.cholesky(whiten).T)
    weights *= 0.3 / space.spread(weights)[:, None]
    inner = np.column_stack([weights, 0.15 * stream.normal(_UNITS)])  # the last column is the threshold
    outer = 0.02 * stream.normal((_UNITS, models))
    direct = np.zeros((models, size + 1))
    optimisers = _Adam(), _Adam(), _Adam()
    fmap, step, steps = (
        state.columns.compile([*space.terms, ()]),
        0,
        min(_MOST_STEPS, _LEAST_STEPS + int(state.sample.known.max()) // 512),
    )
    mean, unit = np.append(space.mean, 0.0), np.append(space.unit, 1 / FULL_SCALE)
    whiten = np.block([[whiten, np.zeros((size, 1))], [np.zeros(size), 1.0]])
    while step < steps:
        for codes, residual, weight in state.residuals():
            if step == steps:
                break
            block, both = exact.features(fmap, codes), np.vstack([inner, direct])
            signals = Linear(both * unit * FULL_SCALE)(block) - linalg.matvec(both, mean)[:, None]
            hidden = np.maximum(signals[:_UNITS], 0)
            error = (residual - weight * (matmul(outer.T, hidden) + signals[_UNITS:])) * np.sqrt(
                state.dispersion
            )[:, None]
            pushes = np.vstack([matmul(outer, error) * (hidden > 0), error])
            top = np.abs(pushes).max(axis=1, keepdims=True) / 32767 + 1e-30
            sums = exact.accumulate(block, np.rint(pushes / top).astype(np.int16)) * top * unit
            sums -= sums[:, -1:] * mean
            natural, rate = matmul(sums, whiten), _RATE * min(1.0, 2 - 2 * step / steps)
            sizes = dot(natural, sums)[:, None] / size
            inner += rate * (optimisers[0](natural[:_UNITS], sizes[:_UNITS]) / 3 - 0.03 * inner)
            direct += rate * optimisers[1](natural[_UNITS:], sizes[_UNITS:]) / 3
            pulls = total(hidden[:, None] * error)
            outer += rate * (optimisers[2](pulls, pulls * pulls) / 3 - 0.03 * outer)
            step += 1
    return inner[:, :size], total(outer * outer) * dot(
        matmul(inner[:, :size], space.covariance), inner[:, :size]
    )


class _Adam:
    """Momentum, divided by the root of the recent mean of `size`."""

    def __init__(self) -> None:
        self._drift: Floats | float = 0.0
        self._size: Floats | float = 0.0
        self._seen = 0.0

    def __call__(self, push: Floats, size: Floats) -> Floats:
        self._drift = 0.9 * self._drift + 0.1 * push
        self._size, self._seen = 0.97 * self._size + 0.03 * size, 0.97 * self._seen + 0.03
        return self._drift / np.sqrt(self._size / self._seen + 1e-20)
