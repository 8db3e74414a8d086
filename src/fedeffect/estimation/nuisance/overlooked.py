"""What a search of few rows may have overlooked, judged by the faint confounding that it found.

In a small study no sum of residuals can measure that, so this is a prior, calibrated on simulations. Take the
map's terms in order, each less its regression on those before it. If the two fitted predictors have
coefficients a and b on such a term, of unit variance, then it removed a bias of a b. A faint term is one of a
crowd, most of which the search missed, so it counts several times over. A strong term says nothing of others.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass

import numpy as np

from fedeffect.estimation.nuisance.basis import SPARSE, linear_terms, prior_of
from fedeffect.estimation.nuisance.design import Design
from fedeffect.estimation.nuisance.inputs import Rows
from fedeffect.estimation.nuisance.likelihood import Gram, Linear
from fedeffect.estimation.nuisance.newton import factorise
from fedeffect.estimation.nuisance.reading import Reading, log_odds
from fedeffect.estimation.nuisance.sample import BLOCK_ROWS, with_arm
from fedeffect.estimation.nuisance.terms import Map
from fedeffect.exact import linalg
from fedeffect.exact.features import FULL_SCALE, accumulate
from fedeffect.exact.maths import Floats, total

_CROWD, _FAINT = 5.5, 16.0  # the faintest terms count so many times, and those of this chi-square half that
_FLAG_SHARE = 0.3  # flags are shrunk, not missed
_PLENTY = 325.0  # of confounding, as a chi-square
_PROBED_ROWS = 100_000  # a site's, at which the probe has taken over half of the allowance
_NOISE, _NOISE_PER_TERM = 300, 20  # over the study's rows, what chance adds to the logit's variance
_LEAST_REACH, _MOST_TERMS, _RIDGE = 1000, 1600, 0.01
_LOGIT_UNIT, _LARGEST = 2048, 15.0


@dataclass(frozen=True)
class Overlooked:
    fmap: Map
    faint: Linear  # both predictors' faint parts, each term's enlarged by the root of its count
    found: float  # the size of the nonlinear confounding that the models removed
    harshness: float  # from 0 where the search found no confounding, towards 1 where it found plenty

    def bias(self, rows: Rows, reading: Reading) -> Floats:
        first, second = self.faint.of_codes(self.fmap, with_arm(rows, np.arange(len(rows.lots)), True))
        return first * second * reading.slope


def fit_overlooked(
    design: Design, rows: Rows, means: Mapping[str, Floats], reading: Reading, site_rows: int
) -> Overlooked:
    """From a sample of the cohort. Chi-squares are those that the rows searched would give."""
    linear, count = [(), *linear_terms(design.columns)], len(rows.lots)
    terms = [*linear, *design.ladders, *design.learned, *design.own][:_MOST_TERMS]
    fmap, index = design.columns.compile(terms), _selection(means)
    factor, (first, second), whole = _decompose(
        fmap, rows, np.array([index, reading.prognosis]), reading.slope
    )
    slope, propensity = max(float(total(reading.slope)) / count, 1e-12), means["treatment"]
    reach, spread = max(design.reach, _LEAST_REACH), float(total(propensity * (1 - propensity))) / count
    information = reach * max(spread, 1e-9) / slope, reach * slope / max(reading.noise, 1e-12)
    strength = (information[0] * first * first + information[1] * second * second) / _FAINT
    unprobed = 1 / (1 + site_rows * math.sqrt(reading.worth) / _PROBED_ROWS)
    counts = _CROWD / (1 + strength * strength) * _confounded(design, index) * unprobed
    # Linear terms are all fitted, and hardly shrunk unless they are a great many flags.
    counts[: len(linear)] *= _FLAG_SHARE * (prior_of(design.columns, linear[:_MOST_TERMS]).group == SPARSE)
    faint = linalg.solve_upper(factor.T, (np.array([first, second]) * np.sqrt(counts)).T).T
    removed, fixed = first * second, len(linear) + len(design.ladders)
    curves, searched = (
        abs(float(total(removed[len(linear) : fixed]))),
        abs(whole - float(total(removed[:fixed]))),
    )
    plenty = _PLENTY / math.sqrt(information[0] * information[1])
    return Overlooked(fmap, Linear(faint), curves + searched, searched / (searched + plenty))


def _selection(means: Mapping[str, Floats]) -> Floats:
    """To first order, the log of e p1 / ((1 - e) p0), with p each arm's chance of a known outcome."""
    index = log_odds(means["treatment"])
    for name, usual in (("observed", 1), ("censored", 0)):
        if name in means:
            control, treated = (usual - total(means[name]) / len(index))[:, None] * log_odds(means[name])
            index = index + treated - control
    return index


def _decompose(fmap: Map, rows: Rows, predictors: Floats, weight: Floats) -> tuple[Floats, Floats, float]:
    """The factor L of the features' weighted mean products; two predictors' coefficients on the features
    times the inverse of L; and the predictors' weighted covariance."""
    count, top = len(weight), max(float(weight.max()), 1e-12)
    centred = predictors - linalg.matvec(predictors, weight)[:, None] / max(float(total(weight)), 1e-12)
    centred = centred.clip(-_LARGEST, _LARGEST)
    whole = np.rint(centred * (weight * (_LOGIT_UNIT / top))).astype(np.int16)
    gram, sums = Gram(len(fmap)), np.zeros((2, len(fmap)), np.int64)
    for start in range(0, count, BLOCK_ROWS):
        members = np.arange(start, min(start + BLOCK_ROWS, count))
        features = fmap.features(with_arm(rows, members, True))
        gram.add(features, weight[members] / top)
        sums += accumulate(features, whole[:, members])
    factor = factorise(gram.matrix(1.0, count), np.full(len(fmap), _RIDGE)) * math.sqrt(top / count)
    coefficients = linalg.solve_lower(factor, sums.T * (top / (count * _LOGIT_UNIT * FULL_SCALE))).T
    return factor, coefficients, float(linalg.dot(centred[0] * centred[1], weight)) / count


def _confounded(design: Design, index: Floats) -> float:
    """0 if the weights vary no more than noise would make them, as in a trial; 1 from twice that."""
    variance = float(total(np.square(index - total(index) / len(index)))) / len(index)
    excess = variance * design.plan.rows / (_NOISE + _NOISE_PER_TERM * len(design.learned)) - 1
    return min(max(excess, 0.0), 1.0)
