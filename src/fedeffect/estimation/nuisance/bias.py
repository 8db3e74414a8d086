"""The bias that the fitted models leave in the doubly robust score, judged by the faint confounding found.

That bias is the confounding in the terms that the search missed. Take the map's terms in order, each less
its regression on those before it. If the two fitted predictors have coefficients a and b on such a term, of
unit variance, then it removed a bias of a b. A strong term says nothing of others. A faint one is one of a
crowd, most of which the search missed, so it counts several times over. Behind a network, a large site
measures part of the bias with a probe instead. Neither gives a bound.
"""

import math
from collections.abc import Mapping
from typing import NamedTuple

import numpy as np

from fedeffect.estimation.nuisance.basis import SPARSE, linear_terms, prior_of
from fedeffect.estimation.nuisance.deep.features import DeepColumns
from fedeffect.estimation.nuisance.design import Design, Header
from fedeffect.estimation.nuisance.inputs import Cohort, Rows
from fedeffect.estimation.nuisance.likelihood import Gram
from fedeffect.estimation.nuisance.newton import factorise
from fedeffect.estimation.nuisance.predictor import Predictor
from fedeffect.estimation.nuisance.probe import measured_bias
from fedeffect.estimation.nuisance.reading import log_odds, read
from fedeffect.estimation.nuisance.sample import BLOCK_ROWS, with_arm
from fedeffect.estimation.nuisance.terms import Map, Term
from fedeffect.exact import linalg
from fedeffect.exact.features import FULL_SCALE, accumulate
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.message import Message

# Fitted to simulated networks of 5,000 to 60M rows: journal/sharp-intervals.md.
_FAINT = 8.0
"""The chi-square, in both models together, at which a term counts half."""
_CROWD = 9.0
"""How many times the faintest terms count."""
_USUAL_REACH = 30_000
"""A search of more rows than this leaves less of that crowd, though by how much is unsure."""
_FIXED_SHARE = 0.25
"""Faint fixed terms move an estimate this much, if the search was large enough to have replaced them."""
_OFFSET_SHARE = 1 / 6
"""Of the faint terms' sizes, the share that a large search allows for even if their signs cancel."""
_NOISE, _NOISE_PER_TERM = 300, 20
"""What chance adds to the variance of the log odds of treatment, times the rows fitted."""

_SAMPLE_ROWS, _LEAST_REACH, _MOST_TERMS, _RIDGE = 8192, 1000, 1600, 0.01
_LOGIT_UNIT, _LARGEST = 2048, 15.0


class Signs(NamedTuple):
    """What a site knows of the bias in each row's score."""

    learned: float = 0.0  # as the faint learned terms imply it
    fixed: float = 0.0  # as the fixed ones do. They are shrunk rather than missed, and only hint at a crowd
    least: float = 0.0  # the allowance, however the learned terms offset one another
    measured: float = 0.0  # by the probe, or zero if there was none


def remaining_bias(cohort: Cohort, predictor: Predictor) -> Signs:
    """In the outcome's standardised units. All are zero if nothing predicts the treatment, as in a trial."""
    design, rows = predictor.design, cohort.read(0, _SAMPLE_ROWS)
    means = predictor.predict(rows).means
    index, reading = selection(means), read(predictor.models, means, rows)
    if not (confounded := _confounded(design, index)):
        return Signs()
    linear = [(), *linear_terms(design.columns)][:_MOST_TERMS]
    heads, measured = list[Term](), 0.0
    if isinstance(design.columns, DeepColumns):  # terms cannot tell how much of their crowd a network learned
        measured = measured_bias(cohort, predictor, rows, reading)
        heads = design.columns.terms if measured else []
    terms = [*linear, *design.ladders, *heads, *design.learned, *design.own][:_MOST_TERMS]
    predictors = np.array([index, reading.prognosis])
    coefficients = _decompose(design.columns.compile(terms), rows, predictors, reading.slope)

    reach, propensity = max(design.reach, _LEAST_REACH), means["treatment"]
    spread, slope, noise = _mean(propensity * (1 - propensity)), _mean(reading.slope), reading.noise + 1e-12
    squares = reach * linalg.matvec(np.square(coefficients).T, [spread / slope, slope / noise])
    counts = _CROWD / (1 + np.square(squares / _FAINT))
    # Linear terms are all fitted, and hardly shrunk unless they are a great many flags.
    counts[: len(linear)] *= prior_of(design.columns, linear).group == SPARSE
    missed, first = confounded * counts * coefficients[0] * coefficients[1], len(linear) + len(design.ladders)
    fixed, learned, shortfall = missed[:first], missed[first + len(heads) :], _shortfall(reach)
    least = _OFFSET_SHARE * (1 - shortfall) * float(total(np.abs(learned)))
    guesses = np.flatnonzero(design.worth[: len(learned)] == 0)  # a large search guesses at mere detail
    learned[guesses] *= math.sqrt(shortfall)
    return Signs(float(total(learned)), float(total(fixed)) * shortfall, least, measured)


def shares_expected(request: Message) -> tuple[float, float]:
    """How much of the learned terms' figure is taken out of an estimate, and how much of the fixed terms'."""
    reach = Header.of(request).reach
    return math.sqrt(math.sqrt(_shortfall(reach))), _FIXED_SHARE * min(reach / _USUAL_REACH, 1.0)


def _shortfall(reach: int) -> float:
    return math.sqrt(_USUAL_REACH / max(reach, _USUAL_REACH))


def selection(means: Mapping[str, Floats]) -> Floats:
    """To first order, the log of e p1 / ((1 - e) p0), with p each arm's chance of a known outcome."""
    index = log_odds(means["treatment"])
    for name, usual in (("observed", 1), ("censored", 0)):
        if name in means:
            control, treated = (usual - total(means[name]) / len(index))[:, None] * log_odds(means[name])
            index = index + treated - control
    return index


def _decompose(fmap: Map, rows: Rows, predictors: Floats, weight: Floats) -> Floats:
    """Two predictors' coefficients on the features, each made orthonormal in turn under `weight`."""
    count, top = len(weight), max(float(weight.max()), 1e-12)
    centred = predictors - linalg.matvec(predictors, weight)[:, None] / max(float(total(weight)), 1e-12)
    whole = np.rint(centred.clip(-_LARGEST, _LARGEST) * (weight * (_LOGIT_UNIT / top))).astype(np.int16)
    gram, sums = Gram(len(fmap)), np.zeros((2, len(fmap)), np.int64)
    for start in range(0, count, BLOCK_ROWS):
        members = np.arange(start, min(start + BLOCK_ROWS, count))
        features = fmap.features(with_arm(rows, members, True))
        gram.add(features, weight[members] / top)
        sums += accumulate(features, whole[:, members])
    factor = factorise(gram.matrix(1.0, count), np.full(len(fmap), _RIDGE)) * math.sqrt(top / count)
    return linalg.solve_lower(factor, sums.T * (top / (count * _LOGIT_UNIT * FULL_SCALE))).T


def _confounded(design: Design, index: Floats) -> float:
    """0 if the weights vary no more than noise would make them, as in a trial; 1 from twice that."""
    variance = _mean(np.square(index - total(index) / len(index)))
    excess = variance * design.plan.rows / (_NOISE + _NOISE_PER_TERM * len(design.learned)) - 1
    return min(max(excess, 0.0), 1.0)


def _mean(positive: Floats) -> float:
    return max(float(total(positive)) / max(len(positive), 1), 1e-12)
