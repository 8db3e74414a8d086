"""Grows a map in stages at one site: refine the terms, offer candidates, and keep the significant ones.

Strong terms show in few rows, so the search takes more rows only when its stages stop gaining. It ends with
guesses: terms too weak for this site to be sure of. The pooled fit has the rows to tell, and a wrong guess
costs it only a little variance.

journal/term-search.md and journal/quick-planning.md measure the levels, the guesses and _EARLY_PROGRESS. The
other constants were set by hand in those trials, between time and bias.
"""

from collections.abc import Sequence
from dataclasses import replace
from functools import partial

import numpy as np

from fedeffect.cohort import blocks
from fedeffect.exact.maths import total
from fedeffect.exact.random import Stream
from fedeffect.learner.search.choose import Selected, renew
from fedeffect.learner.search.directions import discover
from fedeffect.learner.search.fit_sample import FitSample
from fedeffect.learner.search.narrowing import narrowed
from fedeffect.learner.search.offers import Scope
from fedeffect.learner.search.points_scores import with_score
from fedeffect.learner.search.refine import refine
from fedeffect.learner.search.screen import functions_of
from fedeffect.learner.search.state import State, mean_squares, means
from fedeffect.messages.learner.fixed_terms import linear_terms
from fedeffect.messages.learner.problem import Model
from fedeffect.messages.learner.terms import DesignColumns, MapCapacity, Term, directions_of

# At each level: the share of the rows, the most stages, how many new directions its first stage seeks, and
# how many the model must already have for that to be worth while.
_LEVELS = ((0.1, 3, 6, 0), (0.33, 2, 4, 0), (1.0, 3, 3, 3))
_LEAST_STAGE_ROWS = 49152
_FIRST_MIXED_STAGE = 2  # until directions are well fitted, products with them would only patch their errors
_MOST_SCREENED = 96  # columns
_MOST_GUESSES, _ROWS_PER_GUESS = 40, 100
# The chi-square that a stage's best term must reach for another stage to follow on the same rows.
_PROGRESS, _ROWS_PER_PROGRESS = 20.0, 6_500  # the more rows it reads, the more it must gain
_EARLY_PROGRESS = 50.0  # on under half of the rows, since the next level finds whatever is fainter


def grow(
    sample: FitSample,
    models: Sequence[Model],
    columns: DesignColumns,
    ladders: Sequence[Term],
    room: MapCapacity,
    stream: Stream,
) -> dict[Term, float]:
    """Terms, best first, each with its worth."""
    state = additive(_share(sample, _LEVELS[0][0]), models, columns, ladders)
    relevant = by_relevance(state)
    state, sample = narrowed(state, sample, relevant)
    scope = Scope.of(state, relevant, int(sample.known.max()), room.atoms)
    if room.units:
        state, scores = with_score(replace(state, sample=_share(sample, _LEVELS[1][0])), sample, scope, room)
        scope, room = replace(scope, scores=scores), room._replace(directions=room.directions // 2)
    found = stages(state, sample, scope, room, stream, min(sample.stop // _ROWS_PER_GUESS, _MOST_GUESSES))
    return found.terms | dict.fromkeys(found.guesses[: room.terms - len(found.worth)], 0.0)


def stages(
    state: State, sample: FitSample, scope: Scope, room: MapCapacity, stream: Stream, guesses: int
) -> Selected:
    found, offered, stage = Selected(state, []), list[Term](), 0
    for share, most, wanted, needed in _LEVELS:
        rows, known = _share(sample, share), len(directions_of(found.state.learned))
        early = 2 * rows.stop < sample.stop
        enough = _EARLY_PROGRESS if early else _PROGRESS + rows.stop / _ROWS_PER_PROGRESS
        again = stage > 0 and found.state.sample.stop == rows.stop
        wanted = min(wanted, room.directions - known, len(scope.relevant) - 1) * (
            known >= max(needed, 2 * again)
        )
        if again and found.gain < enough and wanted <= 0:
            continue
        for _ in range(most):
            state = refine(replace(found.state, sample=rows), scope.space)
            state, offered = _candidates(state, scope, offered, stage >= _FIRST_MIXED_STAGE, wanted, stream)
            found = renew(state, offered, room.terms, guesses * (rows is sample))
            stage, wanted = stage + 1, 0
            if found.gain < enough:
                break
    return found


def _candidates(
    state: State, scope: Scope, earlier: Sequence[Term], mixed: bool, directions: int, stream: Stream
) -> tuple[State, list[Term]]:
    """The scope's offers, and curves along new directions. The two are found at once, on separate threads."""
    offers = partial(scope.offers, state, earlier, mixed=mixed)
    if directions <= 0:
        return offers()
    state.evaluate()
    seek = partial(discover, state, scope.space, directions, stream)
    new, found = blocks.both(seek, offers, state.sample.cohort.workspace)
    state, offered = found
    return state, offered + functions_of({source: scope.space.centre(source) for source in new})


def _share(sample: FitSample, share: float) -> FitSample:
    return sample.first(max(int(share * sample.stop), _LEAST_STAGE_ROWS))


def additive(
    sample: FitSample, models: Sequence[Model], columns: DesignColumns, ladders: Sequence[Term]
) -> State:
    given = [(), (columns.arm,), *linear_terms(columns), *ladders]
    state = State(
        columns, sample, models, given, [], np.zeros((len(models), len(given))), np.ones(len(models))
    )
    return state.fitted()


def by_relevance(state: State) -> list[int]:
    """The columns worth searching, by how much their own terms move the additive model."""
    block = state.features(state.given, 8192)
    variance = mean_squares(block) - np.square(means(block))
    sizes = total(state.coefficients * state.coefficients, axis=0) * variance
    worth = np.zeros(state.columns.treatment + 1)
    for term, size in zip(state.given, sizes, strict=True):
        if term:
            worth[term[0].source[0][0]] += size
    ranked = np.argsort(-worth[:-1], kind="stable").tolist()
    unsearched = {*state.columns.tails, *state.columns.design_effects}
    return [index for index in ranked if index not in unsearched][:_MOST_SCREENED]
