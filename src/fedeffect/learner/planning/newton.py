"""One Newton step on the groups' totals, which also chooses among the terms on offer."""

import math
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact import linalg
from fedeffect.exact.features import Shape
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.learner.planning.stepwise import Stepwise
from fedeffect.learner.planning.trust import Groups, agreement, unshared_terms
from fedeffect.messages.learner.bias_rule import least_strong
from fedeffect.messages.learner.models import ARM, FIRST_LINE, INTERCEPT, SharedModels
from fedeffect.messages.learner.quadratic import factorise
from fedeffect.messages.learner.regressions import GUIDES, OUTCOME
from fedeffect.messages.learner.request import square
from fedeffect.messages.learner.terms import Term

KEEP = 10.0
"""The chi-squared, added over both guides, that a term must earn. `_cost` scales it."""
_LEAST_INFORMATION = 1e-4  # of a usual row. It sets the units of the sums, which must hold any site's
_SETTLED = 0.0005  # a step's chi-squared, for each row
_SHORT, _SHORT_IF_AMPLE, _AMPLE_ROWS = 0.2, 0.8, 200_000
"""A settled step, in any one coefficient. A chance that is on its way to 0 moves by about 1 each step, for
next to no chi-squared. In fewer rows, a term that has just been kept also needs a fit with less noise."""
_LONGEST_STEP = 2.5  # in one logistic coefficient. From a small chance, Newton overshoots by the odds ratio
_TOLERATED_EXCESS = (0.0, 1.0, 1.0, 1.0, 1.0)
"""At each holding back of a step. To hold one coefficient can throw another, which the rows hardly fix."""


@dataclass(frozen=True)
class Quadratic:
    """One model's log likelihood near its coefficients, counting for less where noise has blurred it."""

    at: Floats
    gradient: Floats
    curvature: Floats
    precisions: Floats  # of the prior
    is_linear: bool

    @classmethod
    def of(cls, models: SharedModels, m: int, groups: Groups) -> "Quadratic":
        used = _used(models, m)
        curvature = square(groups.sum("curvature")[m]) * np.outer(used, used)
        noise = np.maximum(
            groups.noise("gradient")[m], noise_ridge(groups.noise("curvature")[m, 0], len(used))
        )
        at, gradient = models.coefficients[m] * used, groups.sum("gradient")[m] * used
        return cls.of_noisy(at, gradient, curvature, noise, _precisions(models, m), models.linear[m])

    @classmethod
    def of_noisy(
        cls,
        at: Floats,
        gradient: Floats,
        curvature: Floats,
        noise: Floats,
        precisions: Floats,
        is_linear: bool,
    ) -> "Quadratic":
        """A gradient with variance H + S, where H is the curvature, is worth H (H + S)^-1 H."""
        half = linalg.solve_lower(positive_factor(curvature, noise), np.column_stack([curvature, gradient]))
        worth = linalg.matmul(half[:, :-1].T, half)
        return cls(at, worth[:, -1], worth[:, :-1], precisions, is_linear)

    @property
    def matrix(self) -> Floats:
        return self.curvature + np.diag(self.precisions + 1e-9 * linalg.diagonal(self.curvature))

    @property
    def target(self) -> Floats:
        return self.gradient + linalg.matvec(self.curvature, self.at)

    def best(self, kept: NDArray[np.bool_]) -> Floats:
        """The coefficients if only these terms are kept. A step that is too long is held back."""
        matrix = self.matrix[np.ix_(kept, kept)]
        target = self.target[kept]
        start = self.at[kept]
        found = linalg.solve(matrix, target)
        for tolerated in () if self.is_linear else _TOLERATED_EXCESS:
            excess = np.maximum(np.abs(found - start) / _LONGEST_STEP - 1, 0.0)
            if excess.max() <= tolerated:
                break
            damping = excess / linalg.diagonal(linalg.inverse(matrix))
            matrix, target = matrix + np.diag(damping), target + damping * start
            found = linalg.solve(matrix, target)
        coefficients = np.zeros(len(kept))
        coefficients[kept] = found
        return coefficients

    def move(self, kept: NDArray[np.bool_]) -> float:
        """The length of the step to `best`, as a chi-squared."""
        step = self.best(kept) - self.at
        return float(linalg.dot(step, linalg.matvec(self.curvature, step)))

    def freedom(self, kept: NDArray[np.bool_]) -> float:
        variances = linalg.diagonal(linalg.inverse(self.matrix[np.ix_(kept, kept)]))
        return float(total(1 - variances * self.precisions[kept]))


def noise_ridge(variance: float, size: int) -> float:
    """Noise of this variance on each entry of a symmetric matrix moves no eigenvalue by more than this."""
    return 2.5 * float(np.sqrt(variance * size)) + 1e-3


def positive_factor(matrix: Floats, ridge: Floats) -> Floats:
    """The Cholesky factor of the matrix plus the ridge, which is enlarged if need be."""
    while True:
        try:
            return factorise(matrix, ridge)
        except linalg.NotPositiveDefinite:
            ridge = 4 * ridge


def vetted(models: SharedModels, groups: Groups) -> Groups:
    """The groups, each trusted as far as it agrees with the others on both guides."""
    for m in range(len(models.problem.guides)):
        used = _used(models, m)
        curvatures = [square(group.sums["curvature"][m]) * np.outer(used, used) for group in groups.totals]
        ridges = [
            group.variances["gradient"][m] + 2 * noise_ridge(group.variances["curvature"][m, 0], len(used))
            for group in groups.totals
        ]
        gradients = groups.each("gradient")[:, m] * used
        at = models.coefficients[m] * used
        groups = groups.doubting(
            agreement(at, gradients, curvatures, ridges + _precisions(models, m), groups.allowed)
        )
        is_unshared = unshared_terms(curvatures)[:, models.varied] & (models.varied != INTERCEPT)
        is_compared = ~is_unshared & (models.varied != INTERCEPT)
        of_predictor = ~is_unshared.any(axis=1)  # since the predictor holds those terms
        groups = groups.with_usual_effects(m, np.column_stack([is_compared, of_predictor]))
    return groups


def stepped(models: SharedModels, groups: Groups, offered: int, room: int, scored: int) -> "Step":
    """The last `offered` learned terms are new, and at most `room` are kept. `scored` is the study's rows."""
    quadratics = [Quadratic.of(models, m, groups) for m in range(len(models.coefficients))]
    models = replace(models, rows=max(round(groups.trusted_rows), 1))
    choice = Choice.of(models, quadratics[GUIDES], offered, room, scored)
    kept = choice.kept
    weights = groups.sum("means")
    information = np.maximum(weights[:, INTERCEPT], 2 * np.sqrt(groups.noise("means")[:, INTERCEPT]) + 1e-3)
    means = (weights / information[:, None]).clip(-4, 4) * models.shared
    means[:, INTERCEPT] = 1.0
    # With next to no events, the level is mostly noise, and so counts for less.
    doubt = groups.noise("level") / np.maximum(models.own_variances[:, INTERCEPT], 1.0)
    shifts = groups.sum("level") * information / (information * information + doubt)
    moved = linalg.dot(models.coefficients, means) + shifts
    centres = np.where(models.linear, moved, moved.clip(-12, 12))

    def centred(m: int, terms: NDArray[np.bool_]) -> Floats:
        coefficients = quadratics[m].best(terms)
        coefficients[INTERCEPT] = centres[m] - linalg.dot(coefficients, means[m])
        return coefficients[kept]

    is_kept = kept[len(models.fixed) :].tolist()
    after = replace(
        models,
        learned=tuple(term for term, stays in zip(models.learned, is_kept, strict=True) if stays),
        coefficients=np.array([centred(m, kept) for m in range(len(quadratics))]),
        coarse=np.array([centred(m, choice.strong) for m in range(len(quadratics[GUIDES]))]),
        mean_squares=(groups.sum("squares") / information[OUTCOME]).clip(1e-4, 4.0)[kept],
        centres=centres,
        information=np.maximum(information / models.rows, _LEAST_INFORMATION),
        freedom=quadratics[OUTCOME].freedom(kept),
    )
    curvature = quadratics[OUTCOME].curvature[np.ix_(kept, kept)]
    is_old = np.arange(len(kept)) < len(kept) - offered
    move = math.fsum(quadratic.move(is_old) for quadratic in quadratics)
    longest = float(np.abs(after.coefficients - models.coefficients[:, kept])[:, INTERCEPT + 1 :].max())
    is_short = longest < (_SHORT_IF_AMPLE if models.rows >= _AMPLE_ROWS else _SHORT)
    is_settled = move < _SETTLED * models.rows and is_short
    return Step(after, choice.gain, _weak_bias(after, curvature, scored), is_settled)


class Step(NamedTuple):
    models: SharedModels
    gain: float  # of the choice of terms
    weak_bias: float
    is_settled: bool  # whether the models had converged on the terms that they already had


def _weak_bias(models: SharedModels, curvature: Floats, scored: int) -> float:
    """About how much bias the weak terms remove, in the study's standard errors.

    The curvature is the outcome's.
    """
    in_treatment, in_outcome = models.coefficients[GUIDES] - models.coarse
    bias = float(linalg.dot(in_treatment, linalg.matvec(curvature, in_outcome))) / models.rows
    share = models.treated_share
    return abs(bias) * math.sqrt(scored * share * (1 - share) / models.information[OUTCOME])


@dataclass(frozen=True)
class Choice:
    kept: NDArray[np.bool_]
    strong: NDArray[np.bool_]  # kept, and not weak
    gain: float  # in chi-squared, net of the costs of the terms that came and went

    @classmethod
    def of(
        cls, models: SharedModels, guides: list[Quadratic], offered: int, room: int, scored: int
    ) -> "Choice":
        fixed = np.ones(len(models.fixed), bool)
        if not models.learned:
            return cls(fixed, fixed, 0.0)
        matrices = np.array([guide.matrix for guide in guides])
        search = Stepwise(matrices, np.array([guide.target for guide in guides]), len(fixed))
        for term in range(len(models.learned) - offered):
            search.toggle(term)
        costs = KEEP * floats([_cost(term) * models.columns.design_effect(term) for term in models.learned])
        gain = search.select(costs, room)
        kept = np.append(fixed, search.kept)
        search.select(np.where(search.kept, costs * least_strong(models.rows, scored) / KEEP, np.inf), room)
        return cls(kept, np.append(fixed, search.kept), gain)


def _cost(term: Term) -> float:
    """The more shapes of its kind there are to choose from, the more the best of them earns by chance."""
    is_wave = term[0].shape == Shape.SINUSOID
    if len(term[0].source) > 1:
        return 1.5 if is_wave else 1.0
    return 0.6 if len(term) == 1 and not is_wave else 1.0


def _used(models: SharedModels, m: int) -> NDArray[np.bool_]:
    """The coefficients that the quadratic is in. The intercept follows from the sites' levels."""
    used = models.shared[m].copy()
    used[INTERCEPT] = False
    return used


def _precisions(models: SharedModels, m: int) -> Floats:
    """A number's line has a prior deviation of 0.35, an indicator 0.7, and any other term 1.

    The prior has Cauchy's tails, so that a rule which bars an arm can take its chance close to zero.
    """
    precisions = np.ones(len(models.terms))
    precisions[ARM] = 0.25
    precisions[FIRST_LINE : len(models.fixed)] = 2.0
    precisions[FIRST_LINE : FIRST_LINE + models.columns.numbers] = 8.0
    return precisions / (1 + precisions * np.square(models.coefficients[m]) / 2)
