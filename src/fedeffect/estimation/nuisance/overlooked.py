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
from fedeffect.estimation.nuisance.probe import LEAST_ROWS
from fedeffect.estimation.nuisance.reading import Reading, log_odds
from fedeffect.estimation.nuisance.sample import BLOCK_ROWS, with_arm
from fedeffect.estimation.nuisance.terms import Map
from fedeffect.exact import linalg
from fedeffect.exact.features import FULL_SCALE, accumulate
from fedeffect.exact.maths import Floats, total

_CROWD, _FAINT = 7.0, 16.0  # the faintest terms count so many times, and those of this chi-square half that
_FLAG_SHARE = 0.3  # flags are shrunk, not missed
_PROBED_ROWS = 100_000  # beyond the least that is probed, at which the probe has taken over half
_PLENTY, _FLOOR = 325.0, 165.0  # of confounding, as chi-squares
_CLEAR, _MANY = 8.0, 30  # a term confounds if it has this chi-square in both models; so many make a broad map
_NOISE, _NOISE_PER_TERM = 300, 20  # over the study's rows, what chance adds to the logit's variance
_LEAST_REACH, _MOST_TERMS, _RIDGE = 1000, 1600, 0.01
_LOGIT_UNIT, _LARGEST = 2048, 15.0


@dataclass(frozen=True)
class Overlooked:
    fmap: Map
    faint: Linear  # both predictors' faint parts, each term's enlarged by the root of its count
    even: float  # a further allowance, the same for every row
    found: float  # the size of the nonlinear confounding that the models removed
    harshness: float  # from 0 where the search found no confounding, towards 1 where it found plenty
    breadth: float  # from 0 where few learned terms confound, to 1 where many do

    def bias(self, rows: Rows, reading: Reading) -> Floats:
        first, second = self.faint.of_codes(self.fmap, with_arm(rows, np.arange(len(rows.lots)), True))
        return first * second * reading.slope + self.even


def fit_overlooked(
    design: Design, rows: Rows, means: Mapping[str, Floats], reading: Reading, site_rows: int
) -> Overlooked:
    """From a sample of the cohort. At a large site the probe takes over, but a broad map keeps a floor."""
    linear = [(), *linear_terms(design.columns)][:_MOST_TERMS]
    terms = [*linear, *design.ladders, *design.learned, *design.own][:_MOST_TERMS]
    fmap, index, fixed = design.columns.compile(terms), selection(means), len(linear) + len(design.ladders)
    factor, coefficients, whole = _decompose(fmap, rows, np.array([index, reading.prognosis]), reading.slope)
    information, removed = _information(design, means, reading), coefficients[0] * coefficients[1]
    squares, unit = (
        information[:, None] * np.square(coefficients),
        1 / math.sqrt(information[0] * information[1]),
    )
    unprobed = 1 / (1 + max(site_rows * math.sqrt(reading.worth) - LEAST_ROWS, 0) / _PROBED_ROWS)
    counts = _CROWD / (1 + np.square(total(squares, 0) / _FAINT)) * _confounded(design, index) * unprobed
    # Linear terms are all fitted, and hardly shrunk unless they are a great many flags.
    counts[: len(linear)] *= _FLAG_SHARE * (prior_of(design.columns, linear).group == SPARSE)
    faint = Linear(linalg.solve_upper(factor.T, (coefficients * np.sqrt(counts)).T).T)
    curves, searched = float(total(removed[len(linear) : fixed])), whole - float(total(removed[:fixed]))
    clear = min(int((squares[:, fixed:] > _CLEAR).all(axis=0).sum()) / _MANY, 1.0)
    breadth, sign = clear * clear, math.copysign(1.0, curves + searched)
    short = _FLOOR * unit * breadth - sign * float(linalg.dot(counts, removed))
    even = sign * min(max(short, 0.0), _FLOOR * unit * breadth) * (1 - unprobed)
    harshness = abs(searched) / (abs(searched) + _PLENTY * unit)
    return Overlooked(fmap, faint, even, abs(curves) + abs(searched), harshness, breadth)


def _information(design: Design, means: Mapping[str, Floats], reading: Reading) -> Floats:
    """For each model, what turns a squared coefficient into its chi-square in the rows searched."""
    count, propensity = len(reading.slope), means["treatment"]
    slope = max(float(total(reading.slope)) / count, 1e-12)
    spread = max(float(total(propensity * (1 - propensity))) / count, 1e-9)
    return max(design.reach, _LEAST_REACH) * np.array([spread / slope, slope / max(reading.noise, 1e-12)])


def selection(means: Mapping[str, Floats]) -> Floats:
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
