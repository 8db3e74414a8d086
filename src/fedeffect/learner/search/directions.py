"""Directions: weighted sums of covariates, such as a severity index, in which risk or treatment is curved.

Products of three atoms cannot follow a function of ten covariates' sum. A small neural network finds such
directions roughly, and `refine` then fits their weights.
"""

from collections.abc import Iterator, Sequence
from dataclasses import dataclass
from itertools import cycle, islice, pairwise

import numpy as np

from fedeffect.exact import features as exact
from fedeffect.exact import layers, linalg
from fedeffect.exact.features import FULL_SCALE, WEIGHT_BUDGET, WEIGHT_UNIT
from fedeffect.exact.layers import ROWS, Singles
from fedeffect.exact.linalg import dot, matmul
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.random import Stream
from fedeffect.learner.search.state import State, moments
from fedeffect.messages.learner.linear import Features, Linear
from fedeffect.messages.learner.problem import CODE_UNIT
from fedeffect.messages.learner.terms import Map, Source, Term, directions_of

# journal/nuisance-map.md compares numbers of units and of steps. The other constants were set by hand,
# between time and the directions' accuracy.
_UNITS, _BATCH_ROWS = 32, 29 * ROWS  # nine batches to a chunk
_LEAST_STEPS, _ROWS_PER_STEP, _MOST_STEPS = 300, 512, 900
_ABSOLUTE_VALUE = np.array([0.5, 0], np.float32)  # the mix for `layers` that makes the activation |z| / 2
_RATE, _DECAY = 0.035, 0.03  # the learning rate, and the weight decay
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
        unit = np.array([state.columns.step(index) for index in indices])
        mean, covariance = moments(state.features(terms, 16384))
        return cls(indices, terms, unit, mean * unit, covariance * np.outer(unit, unit))

    def holds(self, source: Source) -> bool:
        return set(self.indices).issuperset(index for index, _ in source)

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
    """Up to `count` new directions, from a network's most useful hidden units."""
    weights, worth = _train(state, space, stream)
    known = space.weights(list(filter(space.holds, directions_of(state.learned))))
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


def summed(state: State, space: Space, first: int) -> Source:
    """The models' linear predictors regressed on the space, with only the columns from `first` on kept.

    A threshold is likely to act on such a sum.
    """
    block = state.features([*space.terms, *state.terms], 16384)
    inputs, predictors = block[: len(space.terms)], Linear(state.coefficients)(block[len(space.terms) :])
    whole = np.rint(predictors * (32767 / (np.abs(predictors).max() + 1e-9))).astype(np.int16)
    moments = exact.accumulate(inputs, whole) * space.unit - whole.sum(axis=1)[:, None] * space.mean
    fits = linalg.solve(space.covariance + 1e-3 * np.eye(len(inputs)), moments.T).T
    fits *= [index >= first for index in space.indices]
    fits /= space.spread(fits)[:, None]
    weights = total(fits * np.sign(matmul(fits, matmul(space.covariance, fits[:1].T))), axis=0)[None]
    return space.source((weights / space.spread(weights))[0])


def _train(state: State, space: Space, stream: Stream) -> tuple[Floats, Floats]:
    """Fits one hidden layer to the residuals. Gives each unit's weights, and its share of the fit."""
    fmap, rows = state.columns.compile([*space.terms, ()]), min(state.sample.stop, state.sample.cohort.rows)
    network = _Network(space, len(state.models), min(-(-rows // ROWS) * ROWS, _BATCH_ROWS), stream)
    steps = min(_MOST_STEPS, _LEAST_STEPS + int(state.sample.known.max()) // _ROWS_PER_STEP)
    for step, batch in enumerate(islice(cycle(_batches(state, fmap)), steps)):
        network.learn(*batch, _RATE * min(1.0, 2 - 2 * step / steps))
    weights = network.inner[:_UNITS, :-1]
    return weights, total(network.outer * network.outer) * dot(matmul(weights, space.covariance), weights)


def _batches(state: State, fmap: Map) -> Iterator[tuple[Features, Singles, Singles]]:
    """Features, residuals and weights, in nearly equal parts of each chunk."""
    scale = np.sqrt(state.dispersion).astype(np.float32)[:, None]
    for chunk in state.sample.chunks():
        errors, count = state.residuals(chunk) * scale, len(chunk.first)
        ends = np.arange((parts := -(-count // _BATCH_ROWS)) + 1) * count // parts
        for start, end in pairwise(ends.tolist()):
            yield fmap.features(chunk.codes[:, start:end]), errors[0, :, start:end], errors[1, :, start:end]


class _Network:
    """A hidden layer of |z| / 2, which is a ReLU less a line, beside a linear unit for each model.

    The last inner weight is a unit's bias. Steps are whitened by the columns' covariance, normalised for each
    unit, and given momentum.
    """

    def __init__(self, space: Space, models: int, rows: int, stream: Stream) -> None:
        size = len(space.indices)
        self._whiten = np.eye(size + 1)
        self._whiten[:size, :size] = linalg.inverse(space.covariance + 0.05 * np.eye(size))
        weights = matmul(stream.normal((_UNITS, size)), linalg.cholesky(self._whiten[:size, :size]).T)
        hidden_weights = np.column_stack(
            [0.3 * weights / space.spread(weights)[:, None], 0.15 * stream.normal(_UNITS)]
        )
        self.inner, self.outer = (
            np.pad(hidden_weights, ((0, models), (0, 0))),
            0.02 * stream.normal((_UNITS, models)),
        )
        self._mean, self._unit = np.append(space.mean, 0.0), np.append(space.unit, 1 / FULL_SCALE)
        self._inner_steps, self._outer_steps = _Adam(), _Adam()
        self._signals, self._errors = (
            layers.block(size + 1 + _UNITS, rows),
            layers.block(_UNITS + models, rows),
        )
        self._sums, self._fitted = self._errors[:_UNITS], layers.block(2 * models, rows)
        self._unused = np.zeros((layers.SHAPES, _UNITS, layers.LANES), np.float32)  # its curve is fixed

    def learn(self, block: Features, residual: Singles, weight: Singles, rate: float) -> None:
        (size, rows), models = block.shape, len(residual)
        inputs, hidden, error = self._signals[:size], self._signals[size:], self._errors[_UNITS:]
        slopes = self.inner * self._unit
        slopes[:, -1] -= linalg.matvec(self.inner, self._mean) / FULL_SCALE
        slopes32, outer = slopes.astype(np.float32), self.outer.astype(np.float32)
        inputs[:, :rows], fitted = block, self._fitted[:models]
        layers.forward(slopes32[:_UNITS], inputs, _ABSOLUTE_VALUE, self._sums, hidden)
        heads = np.ascontiguousarray(np.concatenate([slopes32[_UNITS:], outer.T], axis=1))
        layers.forward(heads, self._signals, _ABSOLUTE_VALUE, fitted, self._fitted[models:])
        error[:, :rows], error[:, rows:] = residual - weight * fitted[:, :rows], 0
        layers.backward(outer, error, _ABSOLUTE_VALUE, self._sums, self._unused)
        inner_gradient, outer_gradient = (
            layers.products(self._errors, inputs) * self._unit,
            layers.products(hidden, error),
        )
        inner_gradient -= inner_gradient[:, -1:] * self._mean
        natural = matmul(inner_gradient, self._whiten)
        sizes = dot(natural, inner_gradient)[:, None] / len(self._whiten)
        self.inner += rate * (self._inner_steps(natural, sizes) / 3 - _DECAY * self.inner)
        self.outer += rate * (
            self._outer_steps(outer_gradient, outer_gradient * outer_gradient) / 3 - _DECAY * self.outer
        )


class _Adam:
    """Momentum, divided by the root of the recent mean of `size`."""

    def __init__(self) -> None:
        self._momentum: Floats | float = 0.0
        self._size: Floats | float = 0.0
        self._seen = 0.0

    def __call__(self, gradient: Floats, size: Floats) -> Floats:
        self._momentum = 0.9 * self._momentum + 0.1 * gradient
        self._size, self._seen = 0.97 * self._size + 0.03 * size, 0.97 * self._seen + 0.03
        return self._momentum / np.sqrt(self._size / self._seen + 1e-20)
