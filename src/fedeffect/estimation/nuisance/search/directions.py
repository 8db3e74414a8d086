"""Directions, such as a severity index, along which risk or treatment is curved.

Products of three atoms cannot follow a function of ten covariates' sum. A small network finds such
directions roughly, and Gauss-Newton steps on the whole model then aim them.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from fedeffect.estimation.nuisance.basis import prior_of, used_by
from fedeffect.estimation.nuisance.inputs import CODE_UNIT
from fedeffect.estimation.nuisance.likelihood import Gram, Linear, weigh
from fedeffect.estimation.nuisance.newton import factorise
from fedeffect.estimation.nuisance.search.state import State
from fedeffect.estimation.nuisance.terms import Source, Term, directions_of, product
from fedeffect.exact import features as exact
from fedeffect.exact import linalg
from fedeffect.exact.features import FULL_SCALE, WEIGHT_BUDGET, WEIGHT_UNIT
from fedeffect.exact.linalg import dot, matmul
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.random import Stream

_UNITS = 32
_STEPS = 400
_BATCH = 1024
_RATE = 0.06
_ALIKE = 0.9  # the correlation beyond which two directions count as one
_NUDGE = CODE_UNIT // 4
_STEEPEST = 2.0  # logits to a standard deviation
_DAMPING = 100.0
_FAINT = 0.02  # weights well under this are drawn to zero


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
        whole = np.rint(weights * WEIGHT_UNIT) * (np.abs(weights) > _FAINT / 2)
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
        min(_STEPS, int(state.sample.known.max()) // 128),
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


def aim(state: State, space: Space) -> State:
    """One Gauss-Newton step on all directions and coefficients together, kept if it lowers the loss."""
    sources = directions_of(state.learned)
    if not sources:
        return state
    used = [used_by(model, state.columns, state.terms) for model in state.models]
    weights, prior = space.weights(sources), prior_of(state.columns, state.terms)
    ends = np.cumsum([0, *map(len, used)])
    size, shared = len(state.terms), ends[-1] + np.arange(weights.size)
    curvature, score = np.zeros((ends[-1] + weights.size,) * 2), np.zeros(ends[-1] + weights.size)
    for m, (own_score, own_curvature) in enumerate(zip(*_linearised(state, space, sources), strict=True)):
        place, index = np.r_[ends[m] : ends[m + 1], shared], np.r_[used[m], size : size + weights.size]
        curvature[np.ix_(place, place)] += own_curvature[np.ix_(index, index)] / state.dispersion[m]
        score[place] += own_score[index] / state.dispersion[m]
    at = np.concatenate(
        [*(row[index] for row, index in zip(state.coefficients, used, strict=True)), weights.ravel()]
    )
    penalty = 1 / np.concatenate(
        [*(prior.variance[index] for index in used), at[shared] * at[shared] + _FAINT * _FAINT]
    )
    factor = factorise(curvature, penalty + _DAMPING * (np.arange(len(at)) >= ends[-1]))
    step = linalg.solve_factored(factor, score - penalty * at)
    before = _loss(state)
    for stride in (1.0, 0.4):
        moved, coefficients = at + stride * step, state.coefficients.copy()
        for m, index in enumerate(used):
            coefficients[m, index] = moved[ends[m] : ends[m + 1]]
        aimed = {
            old: space.source(row) or old
            for old, row in zip(sources, moved[shared].reshape(weights.shape), strict=True)
        }
        learned = [
            product(*(a._replace(source=aimed.get(a.source, a.source)) for a in t)) for t in state.learned
        ]
        trial = replace(state, learned=learned, coefficients=coefficients)
        if _loss(trial) < before + weights.size / 4:  # the pull towards zero may cost a little fit
            return trial
    return state


def _loss(state: State) -> float:
    return float(total(state.likelihood().evaluate(state.coefficients).loss / state.dispersion))


def _linearised(state: State, space: Space, sources: Sequence[Source]) -> tuple[Floats, list[Floats]]:
    """Each model's score and curvature in its coefficients and then in each direction's weights."""
    nudged, slopes = _slopes(state, sources)
    size, models = len(state.terms), len(state.models)
    likelihood, width = state.likelihood([*space.terms, *nudged]), size + len(sources) * len(space.terms)
    padded = np.pad(state.coefficients, ((0, 0), (0, len(space.terms) + len(nudged))))
    grams, score = [Gram(width) for _ in range(models)], np.zeros((models, width), np.int64)
    seen = rows = 0
    for _, block, errors in likelihood.stream(padded):
        lines = block[size : size + len(space.terms)]
        steepness = slopes(block[size + len(lines) :]).reshape(len(sources), models, -1).clip(-1, 1)
        along = (likelihood.sums(lines, errors.residual * slope) for slope in steepness)
        score += np.hstack([likelihood.sums(block[:size], errors.residual), *along])
        rows += block.shape[1]
        if seen < 20 * width:
            seen = rows
            for m, gram in enumerate(grams):
                gram.add(
                    np.vstack([block[:size], *(weigh(lines, slope) for slope in steepness[:, m])]),
                    errors.weight[m],
                )
    unit = np.concatenate([np.ones(size), np.tile(space.unit * FULL_SCALE * _STEEPEST, len(sources))])
    return likelihood.unscaled(score) * unit, [
        gram.matrix(rows / seen, seen) * np.outer(unit, unit) for gram in grams
    ]


def _slopes(state: State, sources: Sequence[Source]) -> tuple[list[Term], Linear]:
    """Shifted terms whose differences give each model's slope along each direction, over _STEEPEST."""
    nudged, entries = [], []
    for at, term in enumerate(state.learned, len(state.given)):
        for a, atom in enumerate(term):
            for sign in (1, -1) if atom.source in sources else ():
                nudged.append((*term[:a], atom._replace(start=atom.start - sign * _NUDGE), *term[a + 1 :]))
                entry = np.zeros((len(sources), len(state.models)))
                entry[sources.index(atom.source)] = sign * state.coefficients[:, at]
                entries.append(entry.ravel())
    return nudged, Linear(np.array(entries).T * CODE_UNIT / (2 * _NUDGE * _STEEPEST))
