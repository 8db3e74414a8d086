"""A site's own effects, fitted to convergence with the shared coefficients held still."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from fedeffect.exact import features as exact
from fedeffect.exact import linalg
from fedeffect.exact.features import FULL_SCALE
from fedeffect.exact.fused import fused
from fedeffect.exact.maths import Floats, exp, expit, log, total
from fedeffect.learner.site.passes import Sample, grams, rounded
from fedeffect.messages.learner.linear import Features, Index, Linear
from fedeffect.messages.learner.models import Basis, SharedModels
from fedeffect.messages.learner.quadratic import factorise
from fedeffect.messages.learner.regressions import TREATMENT
from fedeffect.messages.learner.request import LARGEST_RESIDUAL, residual_scales
from fedeffect.messages.learner.terms import Term
from fedeffect.support import checkpoints
from fedeffect.support.caching import cached_property

_PREDICTOR_RANGE = 6.0  # either side of its mean, as a feature
_MOST_LOG_HAZARD = 8.0  # for each whole follow-up
_LEAST_EXPOSURE = 2.0**-10  # of the whole follow-up, which keeps the best hazard under that
_MOST_STEPS = 50
_SLOW, _CONVERGED = 0.02, 0.05  # what a step gains: over the last one's, and as a chi-squared
_CONVERGED_NEAR = 2.0  # from another page's fit, which is so near that a step leaves a fiftieth at most
_REWEIGHING = 0.2  # the deviation between sites of a learned term's coefficient, as a share of it


def as_column(centred: Floats) -> Floats:
    """The part of a shared predictor that a site has its own multiple of."""
    return centred.clip(-_PREDICTOR_RANGE, _PREDICTOR_RANGE)


@fused
def _as_feature(predictor: Floats, centre: float) -> Features:
    return np.rint(as_column(predictor - centre) * (FULL_SCALE / _PREDICTOR_RANGE)).astype(np.int8)


@dataclass(frozen=True)
class OwnColumns:
    """The features of one model's own effects, for some rows. The last is the shared predictor."""

    features: Features
    scales: Floats
    places: Index | None = None
    """Those of the model's columns, if it shares the `features` with other models."""

    @classmethod
    def of(cls, sample: Sample, basis: Basis, predictor: Floats, centre: float = 0.0) -> "OwnColumns":
        features, places = sample.features_and(basis, _as_feature(predictor, centre))
        return cls(features, np.append(basis.scales, _PREDICTOR_RANGE), places)

    def predict(self, coefficients: Floats) -> Floats:
        """(functions, rows), from coefficients (functions, columns)."""
        return Linear(coefficients * self.scales)(self.features, self.places)

    def sums(self, values: Floats) -> Floats:
        whole, unit = rounded(values)
        return exact.accumulate(self.features, whole, self.places) * unit * (self.scales / FULL_SCALE)

    def gram(self, weights: Floats) -> Floats:
        checkpoints.check()
        return grams(self.features, self.places, self.scales, weights[None])[0]


@dataclass(frozen=True)
class OwnDesign:
    """The terms in which a site has effects: the shared models' `varied`, and any that it found itself."""

    models: SharedModels
    found: Sequence[Term] = ()
    reweighed: Sequence[int] = ()
    """The places of the learned terms that the site may weigh in its own way."""

    @cached_property
    def basis(self) -> Basis:
        if not (self.found or self.reweighed):
            return self.models.own_basis
        return Basis.of(self.models.columns, self._terms)

    @cached_property
    def precisions(self) -> Floats:
        """(models, terms + 1): of the effects' prior. An effect that a model may not have is pinned at 0."""
        models = self.models
        variances = models.own_variances
        found = np.ones((len(variances), len(self.found)))
        reweighed = np.square(_REWEIGHING * models.coefficients[:, list(self.reweighed)])
        chosen = np.hstack([variances[:, models.varied], reweighed, found]) * models.allowed(self._terms)
        chosen /= list(map(models.columns.design_effect, self._terms))
        return 1 / np.maximum(np.column_stack([chosen, variances[:, -1] / models.design_effects]), 1e-12)

    @property
    def _terms(self) -> list[Term]:
        places = [*self.models.varied, *self.reweighed]
        return [*(self.models.terms[place] for place in places), *self.found]


@dataclass(frozen=True)
class OwnFit:
    """One model at one site. Residuals and weights are over the dispersion, and 0 for an unknown label."""

    columns: OwnColumns
    effects: Floats
    precisions: Floats
    residuals: Floats
    weights: Floats
    factor: Floats  # of the effects' curvature, with their prior's
    is_swapped: bool = False  # whether the site treats the very patients whom the others do not

    @cached_property
    def variances(self) -> Floats:
        half = linalg.solve_lower(self.factor, np.eye(len(self.effects)))
        return total(half * half, axis=0)

    @property
    def freedom(self) -> Floats:
        """How far the rows determine each effect, from 0 to 1."""
        return 1 - self.variances * self.precisions

    @property
    def heed(self) -> float:
        """The site's multiple of the shared predictor. With swapped arms, none of its models is heeded."""
        if self.is_swapped:
            return 0.0
        return min(max(1 + float(self.effects[-1]), 0.0), 2.0)


def mean_of(predictor: Floats, link: str) -> Floats:
    if link == "log":
        return exp(np.minimum(predictor, _MOST_LOG_HAZARD))
    return expit(predictor) if link == "logistic" else predictor


Start = tuple[Floats, Floats]
"""The effects and the factor of another page's fit."""


def fit_own(
    sample: Sample, design: OwnDesign, coefficients: Floats, starts: Sequence[Start] = ()
) -> list[OwnFit]:
    """A fit for each row of shared coefficients, which are those of the leading models."""
    models = design.models
    shared = sample.lines(models.basis, coefficients)
    scales = residual_scales(models).tolist()
    fits = []
    for m, offset in enumerate(shared):
        columns = OwnColumns.of(sample, design.basis, offset, models.centres[m])
        worth = sample.worth[m] / models.dispersions[m]
        regression = Regression(
            sample.labels[m], worth, models.links[m], design.precisions[m], scales[m], sample.exposure
        )
        fit = newton(regression, columns, offset, starts[m] if starts else None)
        if fit.heed < 0.5:  # the shared model is plainly wrong here, so the site is freed from it
            freed = np.append(regression.precisions[:-1], 1.0)
            fit = newton(regression._replace(precisions=freed), columns, offset)
        fits.append(fit)
    is_swapped = bool(1 + fits[TREATMENT].effects[-1] < -0.5)
    return [replace(fit, is_swapped=is_swapped) for fit in fits]


class Regression(NamedTuple):
    labels: Floats
    worth: Floats
    link: str
    precisions: Floats  # of the effects' prior
    scale: float = 1.0  # of the residuals
    exposure: Floats | float = 1.0  # for a hazard


def newton(regression: Regression, columns: OwnColumns, offset: Floats, start: Start | None = None) -> OwnFit:
    """Newton's method, which halves any step that raises the loss, and keeps a curvature while it serves.

    With a `start`, only the effects are wanted, so the residuals do not follow the last step.
    """
    labels, worth, link, precisions, scale, exposure = regression
    given = offset, labels, worth, exposure if link == "log" else 1.0, LARGEST_RESIDUAL * scale, link
    effects, factor = start or (np.zeros(len(precisions)), None)
    step = np.zeros(len(precisions))
    least = np.inf
    gain = np.inf  # that the step promises, as a chi-squared
    for _ in range(_MOST_STEPS):
        tried = effects + step
        losses, residuals, weights = _errors(columns.predict(tried[None])[0], *given)
        loss = float(total(losses) + linalg.dot(precisions, tried * tried) / 2)
        if loss > least:
            step = step / 2
            if float(np.abs(step).max()) < 1e-3:
                break
            continue
        effects = tried
        least = loss
        gradient = columns.sums(residuals[None])[0] - precisions * effects
        if factor is not None:
            step = linalg.solve_factored(factor, gradient)
        if factor is None or linalg.dot(gradient, step) > _SLOW * gain:
            factor = factorise(columns.gram(weights), precisions)
            step = linalg.solve_factored(factor, gradient)
        fit = OwnFit(columns, effects, precisions, residuals, weights, factor)
        gain = float(linalg.dot(gradient, step))
        if gain < (
            _CONVERGED_NEAR if start else _CONVERGED
        ):  # so short a step moves the residuals along a line
            moves = 0.0 if start else weights * columns.predict(step[None])[0]
            return replace(fit, effects=effects + step, residuals=residuals - moves)
    return fit


@fused
def _errors(
    own: Floats,
    offset: Floats,
    labels: Floats,
    worth: Floats,
    exposure: Floats | float,
    largest: float,
    link: str,
) -> tuple[Floats, Floats, Floats]:
    """Each row's loss, residual and variance function, times its worth."""
    predictor = offset + own
    mean = mean_of(predictor, link)
    if link == "log":
        # An ending at time 0 would make the hazard infinite. And past its cap the loss must go on rising,
        # or a fit that starts there cannot come back.
        expected = mean * np.maximum(exposure, _LEAST_EXPOSURE)
        beyond = np.maximum(predictor - _MOST_LOG_HAZARD, 0.0)
        losses = expected * (1 + beyond) - labels * predictor
        return worth * losses, worth * (labels - expected), worth * expected
    residuals = labels - mean
    if link == "logistic":
        losses = np.maximum(predictor, 0) - log(np.maximum(mean, 1 - mean)) - labels * predictor
        return worth * losses, worth * residuals, worth * (mean * (1 - mean))
    held = residuals.clip(-largest, largest)
    return worth * (held * (residuals - held / 2)), worth * held, worth
