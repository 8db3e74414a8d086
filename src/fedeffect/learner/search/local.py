"""Terms for one site alone, such as its own protocols, which no shared map can hold.

The site's fitted predictors stand in for the whole map, as two more covariates, so this search starts
where the fit ended and costs less than the Map round's. It begins only if a screen of the residuals finds
something, and goes past its first stage only if that removes bias: what moves the treatment alone is no
confounder, and to model it would only add variance. The terms never leave the site.
"""

from collections.abc import Callable
from functools import partial

import numpy as np

from fedeffect.cohort.model_rows import Cohort, ModelRows, Recoded
from fedeffect.exact.linalg import dot
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.random import Stream
from fedeffect.exact.rows import Shorts
from fedeffect.learner.search.choose import renew
from fedeffect.learner.search.grow import additive, by_relevance, stages
from fedeffect.learner.search.offers import Scope
from fedeffect.learner.search.state import State
from fedeffect.learner.site.fit_sample import BLOCK_ROWS, FitSample
from fedeffect.messages.learner.fixed_terms import ladder_terms
from fedeffect.messages.learner.plan import LEAST_SEARCH_ROWS, search_rows
from fedeffect.messages.learner.problem import CODE_LIMIT, CODE_UNIT, Covariate, NuisanceProblem
from fedeffect.messages.learner.terms import LONGEST_RULE, DesignColumns, MapCapacity, Term, column

LEAST_ROWS = LEAST_SEARCH_ROWS  # as for the map

_TRIAL_ROWS = 131_072  # 40,000 were too few to find a site's own rules: journal/term-search.md
_LEAST_REMOVED = 70.0
"""Sites with terms of their own showed 141 or more, and others 55 at most: journal/term-search.md."""
_RUNGS, _MOST_RUNGS = 3, 150
"""Cosines for each number, and in all. These and _ROOM are judgements, which bound the time."""
_ROOM = MapCapacity(200, 0, 0)
_SCALE = 0.75 * CODE_UNIT  # codes to a unit of a predictor


def _extended(predictors: Callable[[ModelRows], Floats], centres: Floats, rows: ModelRows) -> Shorts:
    """The codes, with the linear predictors about their centres as further covariates."""
    codes = np.rint((predictors(rows) - centres[:, None]) * _SCALE).clip(-CODE_LIMIT, CODE_LIMIT)
    return np.vstack([rows.codes, codes.astype(np.int16)])


def terms_beyond(
    predictors: Callable[[ModelRows], Floats],
    problem: NuisanceProblem,
    cohort: Cohort,
    must_remove_bias: bool,
) -> tuple[Term, ...]:
    """The terms that the site's rows show, once the guiding models' predictors are allowed for."""
    guides = problem.guides
    leading = predictors(cohort.read(0, BLOCK_ROWS))
    extended = Recoded(cohort, partial(_extended, predictors, total(leading) / leading.shape[1]))
    sample = FitSample(extended, guides, min(cohort.rows, search_rows(problem)))
    trial = sample.first(_TRIAL_ROWS)
    if trial.known.min() < LEAST_ROWS // 4:
        return ()
    columns = DesignColumns([*problem.covariates, *[Covariate()] * len(guides)])
    added = range(columns.numbers - len(guides), columns.numbers)
    ladders = ladder_terms(columns, min(_RUNGS * columns.numbers, max(_MOST_RUNGS, columns.numbers)))
    start = additive(trial, [problem.models[m] for m in guides], columns, ladders)
    relevant = [index for index in by_relevance(start) if index not in added]
    if not relevant:
        return ()
    scope = Scope.of(start, relevant, int(trial.known.max()), LONGEST_RULE)
    found = renew(*scope.offers(start, [], mixed=False), _ROOM.terms)
    if not found.worth or (must_remove_bias and abs(_removed(start, found.state)) < _LEAST_REMOVED):
        return ()
    found = stages(found.state, sample, scope, _ROOM, Stream(problem.seed), guesses=0)
    original = {column(index): column(index - len(added)) for index in scope.flags}
    return tuple(
        tuple(a._replace(source=original.get(a.source, a.source)) for a in t) for t in found.state.learned
    )


def _removed(before: State, after: State) -> float:
    """The bias that a stage removed, as a chi-square: the product of its changes to the two models."""
    product = 0.0
    for chunk in before.sample.chunks():
        (old, weight), (new, _) = before.residuals(chunk), after.residuals(chunk)
        change = (old - new * (after.dispersion / before.dispersion)[:, None]) / np.sqrt(weight + 1e-3)
        product += float(dot(change[0], change[-1]))
    return product
