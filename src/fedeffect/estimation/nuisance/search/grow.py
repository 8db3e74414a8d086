"""Growing a map in stages at one site: refit, refine what there is, offer candidates, keep the best."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from fedeffect.estimation.nuisance.basis import arrange, prior_of
from fedeffect.estimation.nuisance.inputs import Model
from fedeffect.estimation.nuisance.likelihood import Gram
from fedeffect.estimation.nuisance.sample import Sample
from fedeffect.estimation.nuisance.search.cuts import sharpen
from fedeffect.estimation.nuisance.search.directions import Space, discover
from fedeffect.estimation.nuisance.search.refine import refine
from fedeffect.estimation.nuisance.search.screen import candidates, variants
from fedeffect.estimation.nuisance.search.state import State
from fedeffect.estimation.nuisance.selection import eliminate, project, select
from fedeffect.estimation.nuisance.terms import Columns, Source, Term, column, directions_of
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.random import Stream

_STAGES = 6
_NEW_DIRECTIONS = (6, 0, 4, 0, 0, 0, 0, 0)
_MOST_SCREENED = 96
_TOLL_TO_ENTER, _TOLL_PER_ATOM, _TOLL_TO_STAY = 8.0, 3.0, 12.0
_STEPS = 3
_ADD = 100
_FILL, _FILL_TOLL = 100, (2.0, 2.0)
_REFINES = 1
_MIXING = 3
_TOLL_PER_DIRECTION = 100.0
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
) -> dict[Term, float]:
    """Up to `count` terms in up to so many directions, best first, each with its worth."""
    given = arrange(columns, ladders, [], 0)
    state = State(
        columns, sample, models, given, [], np.zeros((len(models), len(given))), np.ones(len(models))
    )
    state = replace(state, coefficients=state.likelihood().calibrate([state.coefficients], 8192))
    additive = state.fit(steps=4, refreshes=2)
    state = replace(state, coefficients=additive.coefficients, dispersion=additive.dispersion)
    relevant = _relevant(state)
    space = Space.of(state, sorted(relevant[: columns.mixable]))
    numbers = {column(index): 0 for index in sorted(relevant) if index < columns.numbers}
    flags = [index for index in sorted(relevant) if index >= columns.numbers]
    leads: list[Term] = []
    worth: list[float] = []
    for stage in range(_STAGES):
        jumps: list[Term] = []
        if stage:
            for _ in range(_REFINES):
                state = refine(state, space)
            state, jumps = sharpen(state, [index for index in sorted(relevant) if index < columns.numbers])
        sources = directions_of(state.learned)
        if (room := min(_NEW_DIRECTIONS[stage], directions - len(sources))) > 0 and len(relevant) > 1:
            sources += discover(state, space, room, stream)
        centres = numbers | {source: space.centre(source) for source in sources}
        offered = candidates(state, centres, flags, leads, _POOL)
        if stage < _MIXING:
            offered = [term for term in offered if len(term) == 1 or not directions_of([term])]
        leads = [term for term in offered if len(term) % 2 == 0 and not directions_of([term])][:60]
        offered = jumps + offered + variants(state.learned)[:_POOL]
        if stage == _STAGES - 1:
            break
        larger = _add(state, offered, min(count, _ADD), _TOLL_TO_ENTER, _TOLL_PER_ATOM)
        if larger.learned == state.learned:
            break
        state, worth = _prune(larger, count)
    terms = _add(state, offered, min(count - len(state.learned), _FILL), *_FILL_TOLL).learned
    return dict.fromkeys(terms, 0.0) | dict(zip(state.learned, worth, strict=True))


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


def _add(state: State, offered: Sequence[Term], count: int, entry: float, per_atom: float) -> State:
    """With the best of the offered terms, whose coefficients start at zero."""
    present = set(state.terms)
    offered = [term for term in dict.fromkeys(offered) if term not in present]
    terms, size = state.terms + offered, len(state.terms)
    curvature, score, weight = _quadratic(state, offered)
    penalty = 1 / (prior_of(state.columns, terms).variance * float(weight.max()))
    toll = np.array([entry + per_atom * len(term) for term in offered])
    added = [terms[at] for at in select(curvature, score, penalty, size, count, toll)]
    return replace(
        state,
        learned=state.learned + added,
        coefficients=np.pad(state.coefficients, ((0, 0), (0, len(added)))),
    )


def _prune(state: State, count: int) -> tuple[State, list[float]]:
    """Refit, then keep up to `count` learned terms that still earn their place, best first."""
    result, given = state.fit(steps=_STEPS, refreshes=1), len(state.given)
    penalty = 1 / prior_of(state.columns, state.terms).variance
    curvatures = [
        curvature / unit for curvature, unit in zip(result.curvature, result.dispersion, strict=True)
    ]
    order, worth = eliminate(
        [
            curvature + np.diag(penalty[index])
            for curvature, index in zip(curvatures, state.used, strict=True)
        ],
        [row[index] for row, index in zip(result.coefficients, state.used, strict=True)],
        [index >= given for index in state.used],
    )
    costs = dict(zip(order, np.maximum.accumulate(worth[::-1])[::-1].tolist(), strict=True))
    earned: Counter[Source] = Counter()
    for at, cost in zip(order, worth.tolist(), strict=True):
        earned.update(dict.fromkeys(directions_of([state.learned[at]]), int(cost * (cost > _TOLL_TO_STAY))))
    order = order[: np.flatnonzero(worth > _TOLL_TO_STAY).max(initial=-1) + 1]
    order = [
        at for at in order if all(earned[s] > _TOLL_PER_DIRECTION for s in directions_of([state.learned[at]]))
    ][:count]
    kept, coefficients = [*range(given), *(given + at for at in order)], result.coefficients
    for row, curvature, index in zip(coefficients, curvatures, state.used, strict=True):
        row[index] = project(curvature, row[index], np.isin(index, kept), penalty[index])
    learned = [state.learned[at] for at in order]
    return replace(
        state, learned=learned, coefficients=coefficients[:, kept], dispersion=result.dispersion
    ), [costs[at] for at in order]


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
