"""A site's part in the pooled search: its evidence for each term on offer, which the coordinator adds up.

That is the term's score and its information in each model, both after allowing for the linear terms and for
those that the search has kept. An offer to replace a kept term is judged as if that term were absent.
A narrow search allows only for the linear terms that it has on offer.
"""

from collections.abc import Callable, Sequence
from operator import itemgetter

import numpy as np

from fedeffect.cohort.model_rows import Cohort
from fedeffect.disclosure.draft import Draft, PartSize
from fedeffect.exact import linalg
from fedeffect.exact.features import Shape
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.message import Message
from fedeffect.learner.search.state import State
from fedeffect.learner.site.fit_sample import FitSample
from fedeffect.learner.site.small_cells import WITHHELD, view, without_rare_levels
from fedeffect.messages.learner.design import NO_RIVAL, Design
from fedeffect.messages.learner.linear import Index
from fedeffect.messages.learner.plan import POOLED_SEARCH_ROWS
from fedeffect.messages.learner.quadratic import factorise
from fedeffect.messages.learner.terms import REACH, Term
from fedeffect.messages.protocol import Limits

_FIRST = 2  # the constant and the arm come before the terms that may be offered
_RIDGE = 0.01  # against collinearity alone. A real penalty would leave a kept term's signal to its neighbours


def answer(design: Design, cohort: Cohort, limits: Limits) -> Draft:
    """An offer's sums are zero if they are withheld. A small site answers only the first offers.

    Sums that allow for a near twin would be those of the few patients between the two. So the kept terms give
    way to their stand-ins too, and all are checked against every earlier round's offers.
    """
    problem, columns = design.plan.problem, design.columns
    sample = FitSample(cohort, problem.guides, POOLED_SEARCH_ROWS)
    (sample,) = without_rare_levels([sample], problem.covariates, limits.min_cell)
    terms, (offered, rivals) = [(), (columns.arm,), *design.offerable], design.offers.T.astype(np.intp)
    allowed, rows = view([sample], columns, terms, limits.min_cell), int(sample.known.min())
    stand_in = allowed.stand_in[_FIRST:]
    is_new, is_own = rivals == NO_RIVAL, stand_in[offered] == _FIRST + offered
    may_replace = (stand_in[rivals] >= _FIRST) & (is_own | (offered == rivals))
    sent = np.flatnonzero(np.where(is_new, stand_in[offered] >= _FIRST, may_replace))
    room = int(rows / max(limits.rows_per_entry, 1.0))
    linear = 0 if design.is_narrow else columns.treatment
    sent = sent[: room * (room > linear)]
    sums = np.zeros((2, len(problem.guides), len(offered)))
    arrays = {"score": sums[0], "information": sums[1]}
    if not (len(sent) and allowed.own[:_FIRST].all()):
        return Draft(Message(arrays=arrays))
    held = rivals[sent] if design.is_narrow else rivals
    kept = stand_in[np.r_[:linear, held[held != NO_RIVAL]]]
    given, models = (
        np.union1d(np.arange(_FIRST), kept[kept != WITHHELD]),
        [design.models[m] for m in problem.guides],
    )
    start = np.zeros((len(models), len(given)))
    state = State(columns, sample, models, [terms[at] for at in given], [], start, np.ones(len(models)))
    places = np.where(is_new, NO_RIVAL, np.searchsorted(given, stand_in[rivals]))
    asked = [terms[at] for at in stand_in[offered[sent]]]
    sums[:, :, sent] = _evidence(state.fitted(), asked, places[sent], limits.min_cell)
    parts = (PartSize(f"{model.name} {name}", len(sent), rows) for model in models for name in arrays)
    return Draft(Message(arrays=arrays), {"terms": allowed.cells}, tuple(parts))


def _evidence(state: State, offered: Sequence[Term], rivals: Index, least: int) -> Floats:
    """(score or information, models, offers), at unit dispersion. `rivals` index the state's terms.

    Allowing for several terms can leave a rule that stands for a few patients, as "either of two flags" does
    for those with both. So a rule is withheld unless what is left of it weighs as much as `least` patients.
    """
    likelihood, given, count = state.likelihood(offered), len(state.terms), len(state.models)
    padded, scores = np.pad(state.coefficients, ((0, 0), (0, len(offered)))), state.score(likelihood)
    weights: list[Callable[[Floats], Floats]] = [
        *map(itemgetter, range(count)),
        lambda each: np.where(each.all(axis=0), 1.0, 0.0),
    ]
    *grams, plain = (g.matrix(1.0, 1) for g in likelihood.grams(padded, [(slice(None), w) for w in weights]))
    found = np.zeros((2, count, len(offered)))
    for m, (used, gram) in enumerate(zip(state.used, grams, strict=True)):
        found[:, m] = _adjusted(gram, scores[m], state.coefficients[m], used, rivals) / state.dispersion[m]
    _, left = _adjusted(plain, np.zeros(len(plain)), np.zeros(given), np.arange(given), rivals)
    is_rule = [all(a.shape == Shape.RAMP and abs(a.width) < REACH for a in term) for term in offered]
    return found * ((left >= least) | ~np.array(is_rule))


def _adjusted(gram: Floats, scores: Floats, coefficients: Floats, used: Index, rivals: Index) -> Floats:
    """The offers' scores and information, less their regression on the terms used, each but for its rival."""
    given, swaps = len(coefficients), np.flatnonzero(rivals != NO_RIVAL)
    factor = factorise(gram[np.ix_(used, used)], np.full(len(used), _RIDGE))
    inverse = linalg.solve_factored(factor, np.eye(len(used)))
    slopes = linalg.matmul(inverse, cross := gram[used, given:])
    score = scores[given:] - linalg.matvec(slopes.T, scores[used])
    information = linalg.diagonal(gram)[given:] - total(slopes * cross, axis=0)
    rival = np.searchsorted(used, rivals[swaps])
    coefficient = (coefficients[used] + linalg.matvec(inverse, scores[used]))[rival]
    slope, variance = slopes[rival, swaps], inverse[rival, rival]
    score[swaps] += slope * coefficient / variance
    information[swaps] += slope * slope / variance
    return np.array([score, np.maximum(information, 0.0)])
