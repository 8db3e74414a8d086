"""Estimates the bias that the fitted models leave in the doubly robust score, from the weak terms found.

That bias is the confounding in the terms that the search missed. Take the map's terms in order, each less its
regression on those before it. If the two fitted predictors have coefficients a and b on such a term, of unit
variance, then it removed a bias of a b. A strong term says nothing of others. A faint one is taken as a
sample of many like it, most of which the search missed, so it counts several times over. So does one late in
a long map, since it shows that more terms would still have helped.

A small site or study also tests its residuals (`misfit`). Where a neural network was trained, a large site
measures part of the bias directly (`probe`). None of these gives a bound.
"""

import math
from collections.abc import Mapping

import numpy as np

from fedeffect.cohort.model_rows import Cohort, ModelRows
from fedeffect.exact import linalg
from fedeffect.exact.maths import Floats, total
from fedeffect.learner.site.fit_sample import with_arm
from fedeffect.learner.site.linearisation import linearise, log_odds, projections
from fedeffect.learner.site.misfit import importance_of, misfit
from fedeffect.learner.site.predictor import Predictor
from fedeffect.learner.site.probe import measured_bias
from fedeffect.messages.learner.design import Design
from fedeffect.messages.learner.fixed_terms import SPARSE, linear_terms, prior_of
from fedeffect.messages.learner.linear import Linear
from fedeffect.messages.learner.neural_features import DeepColumns
from fedeffect.messages.learner.quadratic import factorise
from fedeffect.messages.learner.terms import Map, Term
from fedeffect.messages.score.bias_evidence import (
    LEAST_REACH,
    SAMPLE_ROWS,
    SMALL_REACH,
    USUAL_REACH,
    BiasEvidence,
)

# The constants down to _NOISE_PER_TERM were tuned on simulated networks of 1,000 to 60M rows.
# journal/sharp-intervals.md and journal/small-studies.md give the method and the coverage.
_FAINT = 36.0
"""A term counts half where the product of its chi-squares in the two models is this."""
_CROWD = 5.0
"""How many times the faintest terms count."""
_LATE, _LATE_FAINT, _LONG_MAP = 10.0, 100 * _FAINT, 30
"""Like _CROWD and _FAINT, for a term that is in the later half of the learned ones, and after the first
_LONG_MAP of them."""
_OFFSET_SHARE = 0.18
"""Of the faint terms' sizes, the share that a large search allows for even if their signs cancel."""
_ROUGHNESS = 3.0
"""Over the root of a site's rows: the bias that its freed terms may leave, as a share of what they remove.
Small sites' sums give a shape only roughly. See journal/bugs/u-shaped-confounder-at-small-sites.md."""
_NOISE, _NOISE_PER_TERM = 300, 20
"""What chance adds to the variance of the log odds of treatment, times the rows fitted: in all, and for each
learned term."""
_MOST_TERMS, _RIDGE, _LEAST_KNOWN = 1600, 0.01, 0.25
"""Judgements: limits on the cost, on near collinearity, and on the enlargement for missing outcomes."""


def remaining_bias(cohort: Cohort, predictor: Predictor) -> BiasEvidence:
    """In the outcome's standardised units. The sizes are zero if nothing predicts the treatment."""
    design, rows = predictor.design, cohort.read(0, SAMPLE_ROWS)
    means = predictor.predict(rows).means
    index, linearised = selection(means), linearise(predictor.models, means, rows)
    confounded = _confounded(design, rows, means, cohort.rows)
    is_tested = min(design.reach, cohort.rows) < SMALL_REACH
    if not confounded and not is_tested:
        return BiasEvidence()
    linear = [(), *linear_terms(design.columns)][:_MOST_TERMS]
    given = len(linear)
    linear += [term for term in design.freed if term not in linear]
    heads, measured = list[Term](), 0.0
    if isinstance(design.columns, DeepColumns):  # terms cannot tell how much of their crowd a network learned
        measured = measured_bias(cohort, predictor, rows, linearised)
        heads = design.columns.terms if measured else []
    terms = [*linear, *design.ladders, *heads, *design.learned, *design.own][:_MOST_TERMS]
    predictors = np.array([index, linearised.prognosis])
    coefficients = _decompose(design.columns.compile(terms), rows, predictors, linearised.slope)
    coefficients[1, coefficients[1] == 0] = (
        1e-12  # a size of zero gets no noise, which would tell of outcomes
    )

    spread, found = means["treatment"] * (1 - means["treatment"]), 0.0
    if is_tested:
        residuals = np.array([linearised.weight * spread, linearised.residual])
        found = misfit(design, rows, residuals, importance_of(design.columns, terms, coefficients))
    reach, known = (
        max(design.reach, LEAST_REACH),
        max(_mean(linearised.known.astype(np.float64)), _LEAST_KNOWN),
    )
    removed = confounded * coefficients[0] * coefficients[1]
    products = reach * known * coefficients[0] * coefficients[1]
    strengths = products * products * _mean(spread) / (linearised.noise + 1e-12)  # of chi-squares, multiplied
    missed, late = (
        _CROWD * removed / (1 + strengths / _FAINT),
        _LATE * removed / (1 + strengths / _LATE_FAINT),
    )
    # Linear terms are all fitted, and hardly shrunk unless they are a great many flags.
    missed[: len(linear)] *= prior_of(design.columns, linear).group == SPARSE
    first, shortfall = len(linear) + len(design.ladders), math.sqrt(USUAL_REACH / max(reach, USUAL_REACH))
    start, count = first + len(heads), len(design.learned)
    least = _OFFSET_SHARE * (1 - shortfall) * float(total(np.abs(missed[start:])))
    least += _ROUGHNESS * abs(float(total(removed[given : len(linear)]))) / math.sqrt(len(index))
    missed[start:][np.flatnonzero(design.worth[: len(missed[start:])] == 0)] = 0  # guesses are mostly noise
    late = late[start + max(count // 2, _LONG_MAP) : start + count]
    learned = float(total(missed[start:]) + total(late)) / known
    learned *= math.sqrt(shortfall * math.sqrt(shortfall))
    return BiasEvidence(learned, float(total(missed[:first])) * shortfall, least, measured, found)


def selection(means: Mapping[str, Floats]) -> Floats:
    """To first order, the log of e p1 / ((1 - e) p0), with p each arm's chance of a known outcome."""
    index = log_odds(means["treatment"])
    for name, usual in (("observed", 1), ("censored", 0)):
        if name in means:
            control, treated = (usual - total(means[name]) / len(index))[:, None] * log_odds(means[name])
            index = index + treated - control
    return index


def _decompose(fmap: Map, rows: ModelRows, predictors: Floats, weight: Floats) -> Floats:
    """Two predictors' coefficients on the features, each made orthonormal in turn under `weight`."""
    count, top = len(weight), max(float(weight.max()), 1e-12)
    centred = predictors - linalg.matvec(predictors, weight)[:, None] / max(float(total(weight)), 1e-12)
    gram, sums = projections(fmap, with_arm(rows, np.arange(count), True), centred, weight / top)
    factor = factorise(gram, np.full(len(fmap), _RIDGE))
    return linalg.solve_lower(factor, sums.T).T * math.sqrt(top / count)


def _confounded(design: Design, rows: ModelRows, means: Mapping[str, Floats], own_rows: int) -> float:
    """A weight: 0 if the propensity varies no more than noise explains, as in a trial; 1 from twice that.

    The shared propensity has the noise of all sites' rows, and the site's correction that of its own.
    Freed terms settle it, since the small sites' pooled rows showed them in both models.
    """
    if design.freed:
        return 1.0
    index = shared = selection(means)
    if len(design.candidates):
        codes = with_arm(rows, np.arange(len(rows.lots)), True)
        treatment = Linear(design.spread(design.candidates[0, 0])[:1])
        shared = index - log_odds(means["treatment"])
        shared += treatment.of_codes(design.columns.compile(design.terms), codes)[0]
    signal = max(_variance(shared) * design.plan.rows, _variance(index) * min(own_rows, design.plan.rows))
    return min(max(signal / (_NOISE + _NOISE_PER_TERM * len(design.learned)) - 1, 0.0), 1.0)


def _variance(values: Floats) -> float:
    return _mean(np.square(values - total(values) / len(values)))


def _mean(positive: Floats) -> float:
    return max(float(total(positive)) / max(len(positive), 1), 1e-12)
