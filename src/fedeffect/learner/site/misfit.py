"""A test for confounding that a small study's models have missed, and that its search was too small to find.

Such confounding leaves both models' residuals alike among similar patients. The statistic is a sum over
pairs of patients: one's treatment residual times the other's outcome residual, times a Gaussian kernel.
Random Fourier features stand in for the kernel, so the pairs are never formed. See journal/small-studies.md.
"""

import math
from collections.abc import Sequence

import numpy as np

from fedeffect.cohort.model_rows import ModelRows
from fedeffect.exact import linalg
from fedeffect.exact.maths import Floats, exp, log, total
from fedeffect.learner.site.fit_sample import with_arm
from fedeffect.learner.site.linearisation import projections
from fedeffect.messages.learner.design import Design
from fedeffect.messages.learner.fourier_features import FourierFeatures, FrequencyLaw
from fedeffect.messages.learner.quadratic import factorise
from fedeffect.messages.learner.terms import DesignColumns, Term, column, rung

# journal/small-studies.md compares values of _FEATURES, _SPEED and _FAVOUR. The others are judgements.
_FEATURES, _MOST_INPUTS, _ROWS_PER_INPUT = 512, 48, 4
_FEW_PATIENTS = 500  # a larger site's own search and fit can find a strong effect among many columns
_SPEED = 1.3  # the standard deviation, over patients, of a usual sinusoid's phase
_FAVOUR, _EVEN = 0.8, 0.05  # the kernel's metric is this power of each column's importance, plus a little
_FLAG_REACH = 3.0  # a flag's weight in the metric, over a number's, since its variance is at most a quarter
_LARGEST = 5.0  # the limit on a residual


def misfit(design: Design, rows: ModelRows, residuals: Floats, importance: Floats) -> float:
    """Standard normal if either model is right, and otherwise of the bias's sign. Zero if it cannot be had.

    `residuals` is (treatment or outcome, rows), and `importance` has an entry for each of the columns.
    """
    columns, patients = DesignColumns(design.plan.problem.covariates), np.flatnonzero(rows.first)
    ranked, most = np.argsort(-importance, kind="stable"), len(patients) // _ROWS_PER_INPUT
    if not len(inputs := np.sort(ranked[: min(most, _MOST_INPUTS)])):
        return 0.0
    codes, residuals = with_arm(rows, patients, True), residuals[:, patients].clip(-_LARGEST, _LARGEST)
    linear: list[Term] = [()]
    if len(patients) < _FEW_PATIENTS and most < columns.treatment:
        kernel = _additive(columns, ranked[: _FEATURES // 2].tolist())
    else:
        linear += [(columns.linear(index),) for index in inputs.tolist()]
        values = columns.compile(linear[1:]).features(codes) * np.c_[list(map(columns.step, inputs.tolist()))]
        variances = total(np.square(values - total(values)[:, None] / len(patients))) / len(patients)
        kernel = _fourier(columns, inputs.tolist(), importance[inputs], variances, design.plan.problem.seed)
    gram, sums = projections(columns.compile(linear + kernel), codes, residuals, np.ones(len(patients)))

    # The linear terms are fitted already, so they would add only noise.
    given = len(linear)
    factor = factorise(gram[:given, :given], np.full(given, 1e-3))
    cross, fitted = (linalg.solve_lower(factor, part) for part in (gram[:given, given:], sums[:, :given].T))
    gram = gram[given:, given:] - linalg.matmul(cross.T, cross)
    sums = sums[:, given:] - linalg.matmul(fitted.T, cross)
    free, trace = len(patients) - given, float(total(linalg.diagonal(gram)))
    covariance = (linalg.matmul(residuals, residuals.T) - linalg.matmul(fitted.T, fitted)) / free
    pairs = float(total(np.square(gram).ravel())) - trace * trace / free
    if min(pairs, covariance[0, 0]) < 1e-4:
        return 0.0
    if covariance[1, 1] < 1e-4:  # it still counts as tested, or no event and one would differ with no noise
        return 1e-9
    statistic = (
        linalg.dot(sums[0], sums[1]) - trace * covariance[0, 1]
    )  # less each patient's pair with itself
    return float(statistic) / math.sqrt(pairs * covariance[0, 0] * covariance[1, 1])


def importance_of(columns: DesignColumns, terms: Sequence[Term], coefficients: Floats) -> Floats:
    """For each column, the share of the fitted predictors' variance that lies in its covariate.

    `coefficients` is (predictors, terms), on the terms made orthonormal.
    """
    squares, shares = np.square(coefficients), np.zeros(columns.treatment)
    for term, share in zip(terms, total(squares / (total(squares)[:, None] + 1e-30), 0), strict=True):
        for atom in term:
            length = sum(weight * weight for _, weight in atom.source)
            for index, weight in atom.source:
                if index < columns.treatment:
                    shares[index] += share * weight * weight / length / len(term)
    covariates = columns.covariate[: columns.treatment]
    return np.bincount(covariates, shares)[covariates].astype(np.float64)


def _additive(columns: DesignColumns, inputs: list[int]) -> list[Term]:
    """Each indicator, and a slope and a curve in each number.

    A site with few patients for each column can neither fit those nor send their sums, so they hold most of
    what its models miss.
    """
    curves = [(rung(column(at), turns),) for at in inputs if at < columns.numbers for turns in (1, 2)]
    return [*curves, *((columns.linear(at),) for at in inputs if at >= columns.numbers)]


def _fourier(
    columns: DesignColumns, inputs: list[int], importance: Floats, variances: Floats, seed: int
) -> list[Term]:
    """Random features, with the highest frequencies along the covariates that the models already use.

    Those covariates are the likeliest to interact.
    """
    metric = exp(_FAVOUR * log(importance + _EVEN * total(importance) / len(inputs) + 1e-12))
    metric *= np.where(np.array(inputs) < columns.numbers, 1.0, _FLAG_REACH)
    root = np.diag(_SPEED * np.sqrt(metric / (linalg.dot(metric, variances) + 1e-12)))
    law = FrequencyLaw(tuple(inputs), tuple(map(tuple, root.tolist())), _FEATURES, _FEATURES, seed)
    return FourierFeatures.of(law, np.zeros(1)).terms
