"""A Gauss-Newton step on everything continuous: coefficients, directions, and the place and width of atoms.

Choosing among fixed atoms leaves every term with an error just too small to detect, and dozens of those add
up to a bias. Fitting a parameter costs only its sampling error, which is about ten times less:
journal/nuisance-map.md.

The constants are judgements. They trade the length of a step against its safety, and time against precision.
"""

from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact import linalg
from fedeffect.exact.features import FULL_SCALE, Shape
from fedeffect.exact.layers import Singles
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.regression import whole_residuals
from fedeffect.learner.search.directions import FAINT, Space
from fedeffect.learner.search.fit_sample import FitBlock
from fedeffect.learner.search.likelihood import Gram, Likelihood, weigh
from fedeffect.learner.search.state import State
from fedeffect.messages.learner.linear import Features, Linear
from fedeffect.messages.learner.problem import CODE_UNIT
from fedeffect.messages.learner.quadratic import factorise
from fedeffect.messages.learner.terms import REACH, Atom, Source, Term, directions_of, product

_NUDGE = CODE_UNIT // 4  # the shift in a finite difference along a direction
_STEEPEST = 2.0  # logits to a standard deviation
_WEIGHT_DAMPING = 100.0
_ATOM_DAMPING = 0.5
_STRETCH: dict[int, float] = {Shape.SIGMOID: 0.25, Shape.SINUSOID: 0.06, Shape.BUMP: 0.15}
"""The relative change in an atom's width for a unit of its parameter."""
_SHIFTS: dict[int, int] = {Shape.SIGMOID: 3, Shape.BUMP: 20}
"""Units of the parameter for an atom's start that make one width."""
_CAUTION = 0.3  # Levenberg and Marquardt's multiple of the diagonal, for a second try
_LEAST_ROWS = 16384
_MOST_PARAMETERS = 200
_ROWS_PER_PARAMETER = 14


@dataclass(frozen=True)
class _AtomParameter:
    """One atom's start or width, in units small enough for the atom to change almost linearly."""

    term: int
    atom: int
    widens: bool

    def moved_by(self, term: Term, amount: float) -> Term:
        atom = term[self.atom]
        if self.widens:
            stretch = 1 + abs(amount) * _STRETCH[atom.shape]
            size = abs(atom.width) * (stretch if amount > 0 else 1 / stretch)
            atom = atom._replace(
                width=round(min(max(size, 24), 24 * CODE_UNIT)) * (1 if atom.width > 0 else -1)
            )
        else:
            unit = abs(atom.width) / _SHIFTS.get(atom.shape, 14)
            atom = atom._replace(start=min(max(atom.start + round(amount * unit), -4 * REACH), 4 * REACH))
        return (*term[: self.atom], atom, *term[self.atom + 1 :])


def refine(state: State, space: Space) -> State:
    """The step is kept only if the exact loss confirms it."""
    sources, parameters = list(filter(space.holds, directions_of(state.learned))), _atom_parameters(state)
    if not sources and not parameters:
        return state
    weights, prior = space.weights(sources), state.prior
    ends = np.cumsum([0, *map(len, state.used)])
    shared = np.arange(len(parameters) + weights.size)
    curvature, score = np.zeros((ends[-1] + len(shared),) * 2), np.zeros(ends[-1] + len(shared))
    before, scores, curvatures = _linearised(state, space, sources, parameters)
    for m, used in enumerate(state.used):
        place, index = np.r_[ends[m] : ends[m + 1], ends[-1] + shared], np.r_[used, len(state.terms) + shared]
        curvature[np.ix_(place, place)] += curvatures[m][np.ix_(index, index)] / state.dispersion[m]
        score[place] += scores[m, index] / state.dispersion[m]
    fitted = [row[used] for row, used in zip(state.coefficients, state.used, strict=True)]
    at = np.concatenate([*fitted, np.zeros(len(parameters)), weights.ravel()])
    sparse = (weights * weights + FAINT * FAINT).ravel()
    penalty = 1 / np.concatenate(
        [*(prior.variance[u] for u in state.used), np.full(len(parameters), 1 / _ATOM_DAMPING), sparse]
    )
    damping = _WEIGHT_DAMPING * (np.arange(len(at)) >= len(at) - weights.size)
    for caution in (0.0, _CAUTION):
        held = caution * linalg.diagonal(curvature) * (np.arange(len(at)) >= ends[-1])
        moved = at + linalg.solve_factored(
            factorise(curvature, penalty + damping + held), score - penalty * at
        )
        *fitted, moves, direction_parts = np.split(moved, [*ends[1:], ends[-1] + len(parameters)])
        new_directions = {
            s: space.source(row) or s
            for s, row in zip(sources, direction_parts.reshape(weights.shape), strict=True)
        }
        trial = _rebuilt(state, fitted, dict(zip(parameters, moves.tolist(), strict=True)), new_directions)
        if trial.loss(state.dispersion) < before + weights.size / 8:  # the pull to zero may cost a little fit
            return trial
    return state


def _rebuilt(
    state: State,
    fitted: Sequence[Floats],
    moves: dict[_AtomParameter, float],
    new_directions: dict[Source, Source],
) -> State:
    coefficients, learned = state.coefficients.copy(), list(state.learned)
    for row, used, values in zip(coefficients, state.used, fitted, strict=True):
        row[used] = values
    for parameter, amount in moves.items():
        learned[parameter.term] = parameter.moved_by(learned[parameter.term], amount)
    learned = [
        product(*(atom._replace(source=new_directions.get(atom.source, atom.source)) for atom in t))
        for t in learned
    ]
    return replace(state, learned=learned, coefficients=coefficients)


def _atom_parameters(state: State) -> list[_AtomParameter]:
    return [
        _AtomParameter(t, a, widens)
        for t, term in enumerate(state.learned)
        for a, atom in enumerate(term)
        for widens in (False, True)[: _freedom(atom)]
    ][:_MOST_PARAMETERS]


def _freedom(atom: Atom) -> int:
    """How many of the atom's start and width are fitted."""
    if atom.shape == Shape.RAMP:
        return int(abs(atom.width) == REACH)
    return 0 if atom.shape == Shape.LINE else 2


def _linearised(
    state: State, space: Space, sources: Sequence[Source], parameters: Sequence[_AtomParameter]
) -> tuple[float, Floats, list[Floats]]:
    """The loss, and each model's score and curvature in coefficients, atoms' parameters and directions."""
    nudged, slopes, steepest = _slopes(state, sources)
    moved_terms = [
        parameter.moved_by(state.learned[parameter.term], amount)
        for amount in (1, -1)
        for parameter in parameters
    ]
    size, models, more = len(state.terms), len(state.models), [*moved_terms, *space.terms, *nudged]
    likelihood, width = state.likelihood(more), size + len(parameters) + len(sources) * len(space.terms)
    padded, splits = (
        np.pad(state.coefficients, ((0, 0), (0, len(more)))),
        np.cumsum([size, len(parameters), len(parameters)]),
    )
    found = state.likelihood(moved_terms).evaluate(padded[:, : splits[-1]])
    own, up, down, _ = np.split(found.score, splits, axis=1)
    score = np.hstack([own, up - down, *_direction_scores(state, space, nudged, slopes, found.predictors)])

    subsample = likelihood.first(max(_ROWS_PER_PARAMETER * width, _LEAST_ROWS if width < 300 else 0))
    parts: list[list[tuple[Features, Floats]]] = [[] for _ in range(models)]
    grams = [Gram(width) for _ in range(models)]
    for _, block, errors in subsample.stream(padded):
        plain, raised, lowered, lines, rest = np.split(block, [*splits, splits[-1] + len(space.terms)])
        moves = (raised.astype(np.int16) - lowered).clip(-FULL_SCALE, FULL_SCALE).astype(np.int8)
        steepness = slopes(rest).reshape(len(sources), models, block.shape[1])
        for m, own_parts in enumerate(parts):
            direction_parts = (weigh(lines, slope[m]) for slope in steepness)
            own_parts.append((np.vstack([plain, moves, *direction_parts]), errors.weight[m]))
    for gram, own_parts in zip(grams, parts, strict=True):
        gram.add_all(own_parts, likelihood.matrix_workspace)
    rows, seen = int(state.sample.known.max()), int(subsample.sample.known.max())
    levers = state.coefficients[:, [len(state.given) + parameter.term for parameter in parameters]] / 2
    steps = np.tile(np.outer(steepest, space.unit * FULL_SCALE).ravel(), (models, 1))
    units = np.hstack([np.ones((models, size)), levers, steps])
    curvatures = [
        g.matrix(rows / seen, seen) * np.outer(unit, unit) for g, unit in zip(grams, units, strict=True)
    ]
    return float(total(found.loss / state.dispersion)), score * units, curvatures


def _direction_scores(
    state: State, space: Space, nudged: Sequence[Term], slopes: Linear, predictors: Sequence[Singles]
) -> list[Floats]:
    """For each direction, (models, columns): sums of residual x the predictor's slope along it x column."""
    models, (along, lines) = len(state.models), map(state.columns.compile, (nudged, space.terms))
    if not (count := len(slopes.whole) // models):
        return []
    likelihood = Likelihood(state.sample, state.models, lines)
    own = dict(zip((chunk.number for chunk in state.sample.chunks()), predictors, strict=True))

    def work(chunk: FitBlock) -> NDArray[np.int64]:
        residual = likelihood.errors(own[chunk.number].astype(np.float64), chunk.labels, chunk.known).residual
        weighted = slopes.of_codes(along, chunk.codes).clip(-1, 1) * np.tile(residual, (count, 1))
        return lines.accumulate(chunk.codes, whole_residuals(np.tile(likelihood.logistic, count), weighted))

    sums = np.sum(list(state.sample.each_chunk(work)), axis=0)
    return [likelihood.unscaled(part) for part in np.split(sums, count)]


def _slopes(state: State, sources: Sequence[Source]) -> tuple[list[Term], Linear, Floats]:
    """Finite differences for each model's slope along each direction.

    Gives the shifted terms, the coefficients that turn them into slopes relative to the steepest, and each
    direction's steepest slope.
    """
    nudged: list[Term] = [()]
    entries = [np.zeros((len(sources), len(state.models)))]
    steepest = np.full(len(sources), _STEEPEST)
    for at, term in enumerate(state.learned, len(state.given)):
        for a, atom in enumerate(term):
            if atom.source not in sources:
                continue
            row, nudge = (
                sources.index(atom.source),
                min(abs(atom.width), _NUDGE) if _freedom(atom) else _NUDGE,
            )
            slope = state.coefficients[:, at] * CODE_UNIT / (2 * nudge)
            if nudge < _NUDGE:
                steepest[row] = max(steepest[row], np.abs(slope).max())
            for sign in (1, -1):
                nudged.append((*term[:a], atom._replace(start=atom.start - sign * nudge), *term[a + 1 :]))
                entries.append(np.zeros_like(entries[0]))
                entries[-1][row] = sign * slope
    scaled = np.array(entries) / steepest[:, None]
    return nudged, Linear(scaled.reshape(len(entries), -1).T), steepest
