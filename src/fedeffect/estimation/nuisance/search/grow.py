"""Growing a map in stages at one site: refit, refine what there is, offer candidates, keep the best."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from fedeffect.estimation.nuisance.basis import arrange, prior_of
from fedeffect.estimation.nuisance.inputs import Model
from fedeffect.estimation.nuisance.likelihood import Gram
from fedeffect.estimation.nuisance.sample import Sample
from fedeffect.estimation.nuisance.search.cuts import sharpen
from fedeffect.estimation.nuisance.search.directions import Space, aim, discover
from fedeffect.estimation.nuisance.search.screen import candidates, variants
from fedeffect.estimation.nuisance.search.state import State
from fedeffect.estimation.nuisance.selection import select
from fedeffect.estimation.nuisance.terms import MOST_MIXED, Columns, Term, column, directions_of
from fedeffect.exact.linalg import matvec
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.random import Stream

_STAGES = 5
_NEW_DIRECTIONS = (8, 0, 4, 0, 0, 0, 0, 0)
_MOST_SCREENED = 96
_TOLL_TO_ENTER, _TOLL_TO_STAY = 12.0, 8.0
_CURVATURE_ROWS = 32768
_POOL = 900


def grow(
    sample: Sample,
    models: Sequence[Model],
    columns: Columns,
    ladders: Sequence[Term],
    count: int,
    directions: int,
    stream: Stream,
) -> list[Term]:
    """Up to `count` terms, best first, in up to so many directions."""
    given = arrange(columns, ladders, [], 0)
    state = State(
        columns, sample, models, given, [], np.zeros((len(models), len(given))), np.ones(len(models))
    )
    state = replace(state, coefficients=state.likelihood().calibrate([state.coefficients], 8192))
    state = state.refit(steps=4, refreshes=2)
    relevant = _relevant(state)
    space = Space.of(state, sorted(relevant[:MOST_MIXED]))
    numbers = {column(index): 0 for index in sorted(relevant) if index < columns.numbers}
    flags = [index for index in sorted(relevant) if index >= columns.numbers]
    leads: list[Term] = []
    for stage in range(_STAGES):
        state = sharpen(aim(state, space))
        sources = directions_of(state.learned)
        if (room := min(_NEW_DIRECTIONS[stage], directions - len(sources))) > 0 and len(relevant) > 1:
            sources += discover(state, space, room, stream)
        centres = numbers | {source: space.centre(source) for source in sources}
        offered = candidates(state, centres, flags, leads, _POOL)
        leads = [term for term in offered if len(term) % 2 == 0 and not directions_of([term])][:60]
        before = set(state.learned)
        state = _choose(state, offered + variants(state.learned)[:_POOL], count)
        if before >= set(state.learned):
            return state.learned
        state = state.refit(steps=2, refreshes=1)
    return sharpen(aim(state, space)).learned


def _relevant(state: State) -> list[int]:
    """The columns worth searching, by how much their own terms move the additive model."""
    block = state.features(state.given, 16384).astype(np.int16)
    mean = block.sum(axis=1) / block.shape[1]
    variance = (block * block).sum(axis=1) / block.shape[1] - mean * mean
    sizes = total(state.coefficients * state.coefficients, axis=0) * variance
    worth = np.zeros(state.columns.treatment + 1)
    for term, size in zip(state.given, sizes, strict=True):
        if term:
            worth[term[0].source[0][0]] += size
    return np.argsort(-worth[:-1], kind="stable")[:_MOST_SCREENED].tolist()


def _choose(state: State, offered: Sequence[Term], count: int) -> State:
    """Add the best of the offered terms, then choose afresh among old and new to drop what they replace."""
    present = set(state.terms)
    offered = [term for term in dict.fromkeys(offered) if term not in present]
    terms, size = state.terms + offered, len(state.terms)
    curvature, score, weight = _quadratic(state, offered)
    penalty = 1 / (prior_of(state.columns, terms).variance * float(weight.max()))
    added = select(curvature, score, penalty, size, count // 2 + 1, _TOLL_TO_ENTER)
    index = np.array([*range(size), *added])
    curvature, coefficients = curvature[np.ix_(index, index)], state.coefficients * np.sqrt(weight)[:, None]
    score = score[:, index] + matvec(
        curvature[:, len(state.given) : size], coefficients[:, len(state.given) :]
    )
    kept = select(curvature, score, penalty[index], len(state.given), count, _TOLL_TO_STAY)
    return state.with_terms([terms[index[at]] for at in kept])


def _quadratic(state: State, offered: Sequence[Term]) -> tuple[Floats, Floats, Floats]:
    """One curvature for all the models, their scores standardised to match it, and their mean weights."""
    _, _, first = next(state.residuals())
    weight = total(first) / first.shape[1] + 1e-6
    likelihood = state.likelihood(offered)
    padded = np.pad(state.coefficients, ((0, 0), (0, len(offered))))
    gram, score = Gram(padded.shape[1]), np.zeros(padded.shape, np.int64)
    seen = rows = 0
    for _, block, errors in likelihood.stream(padded):
        score += likelihood.sums(block, errors.residual)
        rows += block.shape[1]
        if seen < _CURVATURE_ROWS:
            relative = errors.weight / (weight * state.dispersion)[:, None]
            gram.add(block, total(relative, axis=0) / (8 * len(weight)))
            seen = rows
    scale = state.dispersion * np.sqrt(weight)
    return 8 * gram.matrix(rows / seen, seen), likelihood.unscaled(score) / scale[:, None], weight
