"""What a search of few rows may have overlooked, judged by the confounding that it found.

In a small study no sum of residuals can measure that, so this is a prior, calibrated on simulations. A
part of the models removed as much bias as the mean of slope x that part of one predictor x that part of the
other. The interactions and sharp edges that a search finds are the largest of many, so they count for more
than smooth curves do. The shares fall as the search grows, and as the probe takes over.
"""

import math
from collections.abc import Mapping
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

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

_SHARES = np.array([0.17, 1.2])  # of the smooth curves, and of all else that is nonlinear
_SMALL_REACH, _LEAST_REACH = (
    16_000,
    6000,
)  # rows searched: the shares double at the first, and stop at the second
_MOST_MISSED = 650.0  # as a chi-square: so much confounding would have been found
_PROBED_ROWS = 100_000  # a site's, at which the probe has taken over half of the allowance
_NOISE, _NOISE_PER_TERM = 300, 20  # over the study's rows, what chance adds to the logit's variance
_LOGIT_UNIT, _LARGEST = 2048, 15.0


@dataclass(frozen=True)
class Overlooked:
    fmap: Map  # the linear terms and the ladders
    simpler: Linear  # both predictors' best linear approximations, then their best additive ones
    losses: Mapping[str, Floats]  # each arm's pull on `selection`, by the model of who is lost
    shares: Floats
    found: float  # the size of the nonlinear confounding that the models removed
    harshness: float  # from 0 where the search found no confounding, towards 1 where it found plenty

    def parts(self, rows: Rows, means: Mapping[str, Floats], reading: Reading) -> Floats:
        """(2, n): the confounding that the smooth curves removed, and that the searched terms did."""
        codes = with_arm(rows, np.arange(len(rows.lots)), True)
        linear, additive = self.simpler.of_codes(self.fmap, codes).reshape(2, 2, -1)
        fitted = np.array([selection(means, self.losses), reading.prognosis])
        return np.array(
            [first * second * reading.slope for first, second in (additive - linear, fitted - additive)]
        )

    def bias(self, rows: Rows, means: Mapping[str, Floats], reading: Reading) -> Floats:
        return total(self.shares[:, None] * self.parts(rows, means, reading), 0)


def selection(means: Mapping[str, Floats], losses: Mapping[str, Floats]) -> Floats:
    """To first order, the log of e p1 / ((1 - e) p0), with p each arm's chance of a known outcome."""
    index = log_odds(means["treatment"])
    for name, pull in losses.items():
        index = index + total(pull[:, None] * log_odds(means[name]), 0)
    return index


def fit_overlooked(
    design: Design, rows: Rows, means: Mapping[str, Floats], reading: Reading, site_rows: int
) -> Overlooked:
    """From a sample of the cohort."""
    count, sides = len(rows.lots), np.array([-1.0, 1.0])
    losses = {name: total(means[name]) / count for name in ("observed", "censored") if name in means}
    losses = {name: sides * (float(name == "observed") - mean) for name, mean in losses.items()}
    terms = [(), *linear_terms(design.columns), *design.ladders]
    linear = prior_of(design.columns, terms).group != SPARSE  # too many flags to fit without shrinking them
    linear[len(terms) - len(design.ladders) :] = False
    fmap, index = design.columns.compile(terms), selection(means, losses)
    simpler = _project(fmap, linear, rows, np.array([index, reading.prognosis]), reading.slope)
    unset = Overlooked(fmap, simpler, losses, np.zeros(2), 0.0, 0.0)
    removed, most = total(unset.parts(rows, means, reading)) / count, _most(design, means, reading)
    smallness = _SMALL_REACH / max(design.reach, _LEAST_REACH)
    shares = _SHARES * (1 + smallness * smallness) * _confounded(design, index)
    shares *= most / max(abs(float(linalg.dot(shares, removed))), most) / (1 + site_rows / _PROBED_ROWS)
    searched = abs(float(removed[1]))
    return replace(
        unset, shares=shares, found=float(total(np.abs(removed))), harshness=searched / (searched + most / 2)
    )


def _project(fmap: Map, linear: NDArray[np.bool_], rows: Rows, predictors: Floats, weight: Floats) -> Linear:
    """Weighted least squares on the `linear` features, and on all of them."""
    count, top = len(weight), max(float(weight.max()), 1e-12)
    centres = linalg.matvec(predictors, weight) / max(float(total(weight)), 1e-12)
    values = (predictors - centres[:, None]).clip(-_LARGEST, _LARGEST) * (weight / top)
    whole = np.rint(values * _LOGIT_UNIT).astype(np.int16)
    gram, sums = Gram(len(fmap)), np.zeros((2, len(fmap)), np.int64)
    for start in range(0, count, BLOCK_ROWS):
        members = np.arange(start, min(start + BLOCK_ROWS, count))
        features = fmap.features(with_arm(rows, members, True))
        gram.add(features, weight[members] / top)
        sums += accumulate(features, whole[:, members])
    curvature, coefficients = gram.matrix(1.0, count), np.zeros((2, 2, len(fmap)))
    for pair, kept in zip(coefficients, (linear, np.ones_like(linear)), strict=True):
        factor = factorise(curvature[np.ix_(kept, kept)], np.full(np.count_nonzero(kept), 0.01))
        pair[:, kept] = linalg.solve_factored(factor, sums[:, kept].T / (_LOGIT_UNIT * FULL_SCALE)).T
    coefficients[:, :, 0] += centres
    return Linear(coefficients.reshape(4, -1))


def _confounded(design: Design, index: Floats) -> float:
    """0 if the weights vary no more than noise would make them, as in a trial; 1 from twice that."""
    variance = float(total(np.square(index - total(index) / len(index)))) / len(index)
    excess = variance * design.plan.rows / (_NOISE + _NOISE_PER_TERM * len(design.learned)) - 1
    return min(max(excess, 0.0), 1.0)


def _most(design: Design, means: Mapping[str, Floats], reading: Reading) -> float:
    """The bias that would add so much to both models' deviances, over the rows searched."""
    propensity = means["treatment"]
    spread = max(float(total(propensity * (1 - propensity))) / len(propensity), 1e-9)
    return _MOST_MISSED / max(design.reach, 1) * math.sqrt(max(reading.noise, 1e-12) / spread)
