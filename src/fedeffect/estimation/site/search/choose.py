"""Which terms join a search's model, and which leave it."""

from collections import Counter
from collections.abc import Sequence
from dataclasses import replace
from itertools import takewhile
from typing import NamedTuple

import numpy as np

from fedeffect.estimation.messages.nuisance.fixed_terms import prior_of
from fedeffect.estimation.messages.nuisance.terms import Source, Term, directions_of
from fedeffect.estimation.site.search.state import State
from fedeffect.estimation.site.search.stepwise import eliminate, project, select
from fedeffect.exact.maths import Floats, total

# Tolls are chi-square statistics, with a degree of freedom for each model.
_TOLL_PER_ATOM = 2.0
_TOLL_TO_STAY = 15.0
_SMALL_TOLL, _SMALL_ROWS = 13.0, 2000
_TOLL_PER_DIRECTION, _TOLL_PER_WEIGHT = 50.0, 2.5  # a direction's weights could fit noise by that much
_TOLL_TO_ENTER, _TOLL_TO_GUESS = 12.0, 2.0
_MOST_ADDED = 60
_STEPS = 1
_ROWS_PER_TERM = 10


class Selected(NamedTuple):
    state: State
    worth: list[float]  # of each learned term
    gain: float = 0.0  # the statistic of the best term offered
    guesses: Sequence[Term] = ()  # the best of those that were not kept

    @property
    def terms(self) -> dict[Term, float]:
        return dict(zip(self.state.learned, self.worth, strict=True))


def renew(state: State, offered: Sequence[Term], count: int, guesses: int = 0) -> Selected:
    """Add terms, refit, and drop terms, to leave `count` at most."""
    toll = _TOLL_TO_ENTER + _surcharge(state)
    ranked = _rank(state, offered, max(guesses, _MOST_ADDED), _TOLL_TO_GUESS if guesses else toll)
    added = list(takewhile(lambda term: ranked[term] > toll, ranked))[: min(count, _MOST_ADDED)]
    coefficients = np.pad(state.coefficients, ((0, 0), (0, len(added))))
    state, worth = prune(replace(state, learned=state.learned + added, coefficients=coefficients), count)
    left = [term for term in ranked if term not in state.learned][:guesses]
    return Selected(state, worth, max(ranked.values(), default=0.0), left)


def _surcharge(state: State) -> float:
    """The best of many idle terms scores about 28. A large site can carry a few, but a small one would later
    fit them to the very noise that chose them, in every fold."""
    return _SMALL_TOLL * min(_SMALL_ROWS / int(state.sample.known.max()), 1.0)


def _rank(state: State, offered: Sequence[Term], count: int, toll: float) -> dict[Term, float]:
    """Up to `count` of the offered terms, best first, with their statistics less their atoms' tolls."""
    present = set(state.terms)
    offered = [term for term in dict.fromkeys(offered) if term not in present]
    terms = state.terms + offered
    curvature, score, weight = _quadratic(state, offered)
    penalty = 1 / (prior_of(state.columns, terms).variance * float(weight.max()))
    tolls = np.array([toll + _TOLL_PER_ATOM * len(term) for term in offered])
    chosen = select(curvature, score, penalty, len(state.terms), count, tolls)
    return {terms[at]: toll + profit for at, profit in chosen.items()}


def prune(state: State, count: int) -> tuple[State, list[float]]:
    """Refit, and keep up to `count` learned terms that earn their place, best first, with their worth."""
    result, given = state.fit(steps=_STEPS, refreshes=1), len(state.given)
    penalty = 1 / state.prior.variance
    curvatures = [part / unit for part, unit in zip(result.curvature, result.dispersion, strict=True)]
    order, costs = eliminate(
        [part + np.diag(penalty[used]) for part, used in zip(curvatures, state.used, strict=True)],
        [row[used] for row, used in zip(result.coefficients, state.used, strict=True)],
        [used >= given for used in state.used],
    )
    worth = _earning(state, [state.learned[at] for at in order], costs)
    places = np.flatnonzero(worth)[:count]
    kept, coefficients = [*range(given), *(given + order[at] for at in places)], result.coefficients
    for row, curvature, used in zip(coefficients, curvatures, state.used, strict=True):
        row[used] = project(curvature, row[used], np.isin(used, kept), penalty[used])
    learned = [state.terms[at] for at in kept[given:]]
    pruned = replace(state, learned=learned, coefficients=coefficients[:, kept], dispersion=result.dispersion)
    return pruned, worth[places].tolist()


def _earning(state: State, terms: Sequence[Term], costs: Floats) -> Floats:
    """The greatest cost paid by the time that each term went, or zero if it does not pay its tolls."""
    worth, earned = np.maximum.accumulate(costs[::-1])[::-1], Counter[Source]()
    toll, to_aim = (
        _TOLL_TO_STAY + _surcharge(state),
        _TOLL_PER_DIRECTION + _TOLL_PER_WEIGHT * state.columns.mixable,
    )
    for term, cost in zip(terms, costs * (costs > toll), strict=True):
        earned.update(dict.fromkeys(directions_of([term]), int(cost)))
    aimed = [all(earned[source] > to_aim for source in directions_of([term])) for term in terms]
    return worth * (worth > toll) * aimed


def _quadratic(state: State, offered: Sequence[Term]) -> tuple[Floats, Floats, Floats]:
    """One curvature for all the models, their scores standardised to match it, and their mean weights."""
    likelihood, padded = state.likelihood(offered), np.pad(state.coefficients, ((0, 0), (0, len(offered))))
    score, subsample = state.score(likelihood), likelihood.first(_ROWS_PER_TERM * padded.shape[1])
    weights = state.residuals(next(state.sample.chunks()))[1].astype(np.float64)
    weight = total(weights) / weights.shape[1] + 1e-6
    scale = 8 * len(weight) * weight * state.dispersion
    (gram,) = subsample.grams(
        padded, [(slice(None), lambda weights: total(weights / scale[:, None], axis=0))]
    )
    seen = int(subsample.sample.known.max())
    for row, used in zip(score, state.used, strict=True):  # the arm predicts the treatment all too well
        row[np.setdiff1d(np.arange(len(state.terms)), used)] = 0
    curvature = 8 * gram.matrix(int(state.sample.known.max()) / seen, seen)
    return curvature, score / (state.dispersion * np.sqrt(weight))[:, None], weight
