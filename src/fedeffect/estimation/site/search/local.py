"""Terms for one site alone, such as its own protocols, which no shared map can hold.

The site's fitted predictors stand in for the whole map, as two more covariates, so this search starts
where the fit ended and costs less than the Map round's. It begins only if a screen of the residuals finds
something, and goes past its first stage only if that removes bias: what moves the treatment alone is no
confounder, and to model it would only add variance. The terms never leave the site.
"""

from collections.abc import Callable
from functools import partial

import numpy as np

from fedeffect.estimation.messages.nuisance.fixed_terms import ladder_terms
from fedeffect.estimation.messages.nuisance.plan import fit_rows, search_rows
from fedeffect.estimation.messages.nuisance.problem import CODE_LIMIT, CODE_UNIT, Covariate
from fedeffect.estimation.messages.nuisance.terms import (
    LONGEST_RULE,
    DesignColumns,
    MapCapacity,
    Term,
    column,
)
from fedeffect.estimation.site.nuisance.fit_sample import BLOCK_ROWS, FitSample
from fedeffect.estimation.site.nuisance.predictor import Predictor
from fedeffect.estimation.site.nuisance.rows import Cohort, ModelRows, Recoded
from fedeffect.estimation.site.search.choose import renew
from fedeffect.estimation.site.search.grow import additive, by_relevance, stages
from fedeffect.estimation.site.search.offers import Scope
from fedeffect.estimation.site.search.residual_screen import screen_residuals
from fedeffect.estimation.site.search.state import State
from fedeffect.exact.linalg import dot
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.random import Stream
from fedeffect.exact.rows import Shorts

LEAST_ROWS = 20_000  # a judgement: a smaller site would find little, at the same cost
_LEAST_UNPLANNED = 1000  # the same, where no other search has covered the site

_TRIAL_ROWS = 131_072  # 40,000 were too few to find a site's own rules: journal/term-search.md
_LEAST_SEEN = 8.5  # in the screen; sites with terms to find showed over 10: journal/fast-fits.md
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


def own_terms(predictor: Predictor, cohort: Cohort, is_unplanned: bool = False) -> tuple[Term, ...]:
    """Empty at a small site, and at a network's only site, on whose rows the map was made.

    A site that `is_unplanned` had no part in the map, so it searches in full, as it might have for that.
    """
    design, predictors = predictor.design, predictor.guiding
    plan, problem = design.plan, design.plan.problem
    least_rows = _LEAST_UNPLANNED if is_unplanned else LEAST_ROWS
    if cohort.rows < least_rows or not plan.learned:
        return ()
    if not is_unplanned and (
        plan.rows <= min(cohort.rows, fit_rows(problem))
        or screen_residuals(predictor, cohort, min(cohort.rows, _TRIAL_ROWS)) < _LEAST_SEEN
    ):
        return ()
    guides = problem.guides
    leading = predictors(cohort.read(0, BLOCK_ROWS))
    extended = Recoded(cohort, partial(_extended, predictors, total(leading) / leading.shape[1]))
    sample = FitSample(extended, guides, min(cohort.rows, search_rows(problem)))
    trial = sample.first(_TRIAL_ROWS)
    if trial.known.min() < least_rows // 4:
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
    if not found.worth or (not is_unplanned and abs(_removed(start, found.state)) < _LEAST_REMOVED):
        return ()
    found = stages(found.state, sample, scope, _ROOM, Stream(problem.seed), guesses=0)
    original = {column(index): column(index - len(added)) for index in scope.flags}
    terms = (
        tuple(a._replace(source=original.get(a.source, a.source)) for a in t) for t in found.state.learned
    )
    return tuple(term for term in terms if term not in design.terms)


def _removed(before: State, after: State) -> float:
    """The bias that a stage removed, as a chi-square: the product of its changes to the two models."""
    product = 0.0
    for chunk in before.sample.chunks():
        (old, weight), (new, _) = before.residuals(chunk), after.residuals(chunk)
        change = (old - new * (after.dispersion / before.dispersion)[:, None]) / np.sqrt(weight + 1e-3)
        product += float(dot(change[0], change[-1]))
    return product
