"""A site corrects the shared models on its own rows, and then predicts each fold from the others."""

from collections.abc import Sequence
from dataclasses import dataclass, replace

import numpy as np

from fedeffect.estimation.nuisance import tail
from fedeffect.estimation.nuisance.basis import is_additive, prior_of_correction, seeded_terms
from fedeffect.estimation.nuisance.design import Design
from fedeffect.estimation.nuisance.inputs import Cohort, Model, Rows
from fedeffect.estimation.nuisance.likelihood import Likelihood, Linear
from fedeffect.estimation.nuisance.newton import Fit, fit
from fedeffect.estimation.nuisance.plan import FIT_ROWS
from fedeffect.estimation.nuisance.sample import BLOCK_ROWS, Sample
from fedeffect.estimation.nuisance.selection import project
from fedeffect.exact import features as exact
from fedeffect.exact.features import FeatureMap
from fedeffect.exact.maths import Floats, expit
from fedeffect.exact.message import Message

_CALIBRATION_ROWS = 32768
# A small site cannot spare half its rows. Each of its folds lies within one of the network's two or five.
_MANY_FOLDS, _FEW_ROWS, _FEW_TERMS = 10, 500, 200


@dataclass(frozen=True)
class Predictions:
    """By model: its mean for each row, or (2, rows) for control and treated if it is by arm.

    `simple` has the models that guide the map, cut down to what is additive in the covariates.
    """

    means: dict[str, Floats]
    simple: dict[str, Floats]


@dataclass(frozen=True)
class Predictor:
    """Each fold's `Linear` has a row for every model in `outputs`, or two rows if it is by arm."""

    fmap: FeatureMap
    models: Sequence[Model]
    folds: Sequence[Linear]

    def predict(self, rows: Rows) -> Predictions:
        outputs = [*self.models, *(model for model in self.models if model.guides)]
        codes = np.pad(rows.codes, ((0, 1), (0, 0)), constant_values=1)
        predictors = np.empty((sum(1 + model.by_arm for model in outputs), len(rows.lots)))
        for fold, linear in enumerate(self.folds):
            members = np.flatnonzero(rows.lots % len(self.folds) == fold)
            for start in range(0, len(members), BLOCK_ROWS):
                block = members[start : start + BLOCK_ROWS]
                predictors[:, block] = linear(exact.features(self.fmap, codes.take(block, axis=1)))
        means, at = [], 0
        for model in outputs:
            predictor = predictors[at : at + 2] if model.by_arm else predictors[at]
            means.append((model.name, expit(predictor) if model.link == "logistic" else predictor))
            at += 1 + model.by_arm
        return Predictions(dict(means[: len(self.models)]), dict(means[len(self.models) :]))


def correct(request: Message, cohort: Cohort) -> Predictor:
    design = Design.of(request)
    plan, columns, models = design.plan, design.columns, design.models
    terms = design.terms + seeded_terms(columns, plan.seeded(len(design.learned)), plan.problem.seed)
    head, whole = columns.compile(design.terms), columns.compile(terms)
    guides = [m for m, model in enumerate(models) if model.guides]
    control = np.array([-1 if columns.arm in term else 1 for term in terms])
    folds = []
    count = _MANY_FOLDS if cohort.rows < _FEW_ROWS and len(head) < _FEW_TERMS else plan.folds
    for fold in range(count):
        sample = Sample(cohort, tuple(range(len(models))), FIT_ROWS, count, fold)
        result = _fit_fold(design, Likelihood(sample, models, head), fold % plan.folds)
        coefficients = np.zeros((len(models) + len(guides), len(terms)))
        coefficients[:, : len(head)] = [*result.coefficients, *(_additive(design, result, m) for m in guides)]
        if len(whole) > len(head) and guides:
            guiding = Likelihood(replace(sample, models=tuple(guides)), [models[m] for m in guides], whole)
            coefficients[guides] = tail.extend(
                guiding, result.coefficients[guides], result.dispersion[guides]
            )
        by_arm = [model.by_arm for model in [*models, *(models[m] for m in guides)]]
        rows = [[row * control, row][not both :] for row, both in zip(coefficients, by_arm, strict=True)]
        folds.append(Linear(np.concatenate(rows)))
    return Predictor(whole, models, folds)


def _fit_fold(design: Design, likelihood: Likelihood, fold: int) -> Fit:
    """Start from the shared version that fits best here, or from nothing if none beats an intercept alone."""
    versions = [design.spread(candidate[fold]) for candidate in design.candidates]
    starts = [
        *versions,
        *(version / 2 for version in versions[:1]),
        np.zeros((len(design.models), len(design.terms))),
    ]
    start = likelihood.calibrate(starts, _CALIBRATION_ROWS)
    borrows = [bool(row[1:].any()) for row in start]
    priors = [
        prior_of_correction(design.prior, design.width, design.departures[m]) if borrowing else design.prior
        for m, borrowing in enumerate(borrows)
    ]
    steps, refreshes = (4, 2) if all(borrows) else (6, 3)
    return fit(likelihood, design.used, priors, start, borrowed=True, steps=steps, refreshes=refreshes)


def _additive(design: Design, result: Fit, m: int) -> Floats:
    """The additive model nearest to model m, in the metric of its curvature."""
    used, nearest = design.used[m], np.zeros(len(design.terms))
    additive = np.array([is_additive(design.columns, design.terms[at]) for at in used])
    nearest[used] = project(result.curvature[m], result.coefficients[m, used], additive, np.ones(len(used)))
    return nearest
