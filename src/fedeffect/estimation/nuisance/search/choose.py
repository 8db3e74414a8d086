"""Which terms join a search's model, and which leave it."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from fedeffect.estimation.nuisance.basis import prior_of
from fedeffect.estimation.nuisance.likelihood import Gram
from fedeffect.estimation.nuisance.search.state import State
from fedeffect.estimation.nuisance.selection import eliminate, project, select
from fedeffect.estimation.nuisance.terms import Source, Term, directions_of
from fedeffect.exact.maths import Floats, total

# Tolls are chi-square statistics, with a degree of freedom for each model.
_TOLL_PER_ATOM = 2.0
_TOLL_TO_STAY = 12.0
_TOLL_PER_DIRECTION = 100.0  # a direction has dozens of weights, which could fit noise by that much
_STEPS = 2
_ROWS_PER_TERM = 10


def add(state: State, offered: Sequence[Term], count: int, toll: float) -> State:
    """With up to `count` of the offered terms, best first, whose coefficients start at zero."""
    present = set(state.terms)
    offered = [term for term in dict.fromkeys(offered) if term not in present]
    terms = state.terms + offered
    curvature, score, weight = _quadratic(state, offered)
    penalty = 1 / (prior_of(state.columns, terms).variance * float(weight.max()))
    tolls = np.array([toll + _TOLL_PER_ATOM * len(term) for term in offered])
    added = [terms[at] for at in select(curvature, score, penalty, len(state.terms), count, tolls)]
    coefficients = np.pad(state.coefficients, ((0, 0), (0, len(added))))
    return replace(state, learned=state.learned + added, coefficients=coefficients)


def prune(state: State, count: int) -> tuple[State, list[float]]:
    """Refit, and keep up to `count` learned terms that earn their place, best first, with their worth."""
    result, given = state.fit(steps=_STEPS, refreshes=1), len(state.given)
    penalty = 1 / prior_of(state.columns, state.terms).variance
    curvatures = [part / unit for part, unit in zip(result.curvature, result.dispersion, strict=True)]
    order, costs = eliminate(
        [part + np.diag(penalty[used]) for part, used in zip(curvatures, state.used, strict=True)],
        [row[used] for row, used in zip(result.coefficients, state.used, strict=True)],
        [used >= given for used in state.used],
    )
    worth = _earning([state.learned[at] for at in order], costs)
    places = np.flatnonzero(worth)[:count]
    kept, coefficients = [*range(given), *(given + order[at] for at in places)], result.coefficients
    for row, curvature, used in zip(coefficients, curvatures, state.used, strict=True):
        row[used] = project(curvature, row[used], np.isin(used, kept), penalty[used])
    learned = [state.terms[at] for at in kept[given:]]
    pruned = replace(state, learned=learned, coefficients=coefficients[:, kept], dispersion=result.dispersion)
    return pruned, worth[places].tolist()


def _earning(terms: Sequence[Term], costs: Floats) -> Floats:
    """The greatest cost paid by the time that each term went, or zero if it does not pay its tolls."""
    worth, earned = np.maximum.accumulate(costs[::-1])[::-1], Counter[Source]()
    for term, cost in zip(terms, costs * (costs > _TOLL_TO_STAY), strict=True):
        earned.update(dict.fromkeys(directions_of([term]), int(cost)))
    aimed = [all(earned[source] > _TOLL_PER_DIRECTION for source in directions_of([term])) for term in terms]
    return worth * (worth > _TOLL_TO_STAY) * aimed


def _quadratic(state: State, offered: Sequence[Term]) -> tuple[Floats, Floats, Floats]:
    """One curvature for all the models, their scores standardised to match it, and their mean weights."""
    first = state.residuals(next(iter(state.sample)))[1]
    weight = total(first) / first.shape[1] + 1e-6
    likelihood, padded = state.likelihood(offered), np.pad(state.coefficients, ((0, 0), (0, len(offered))))
    gram, score = Gram(padded.shape[1]), np.zeros(padded.shape, np.int64)
    seen = rows = 0
    for sums, block, errors in likelihood.each(
        padded, lambda _, f, e: (likelihood.sums(f, e.residual), f, e)
    ):
        score += sums
        rows += block.shape[1]
        if seen < _ROWS_PER_TERM * len(block):
            relative = errors.weight / (weight * state.dispersion)[:, None]
            gram.add(block, total(relative, axis=0) / (8 * len(weight)))
            seen = rows
    scale = state.dispersion * np.sqrt(weight)
    return 8 * gram.matrix(rows / seen, seen), likelihood.unscaled(score) / scale[:, None], weight
