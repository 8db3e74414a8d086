"""A site corrects the shared models on its own rows, and then predicts each fold from the others."""

from collections.abc import Sequence
from dataclasses import dataclass, replace
from functools import partial

import numpy as np

from fedeffect.estimation.nuisance import tail
from fedeffect.estimation.nuisance.basis import prior_of_correction, seeded_terms
from fedeffect.estimation.nuisance.bends import Bend, fit_bends
from fedeffect.estimation.nuisance.constant import or_constant
from fedeffect.estimation.nuisance.design import Design
from fedeffect.estimation.nuisance.inputs import Cohort, Model, Rows
from fedeffect.estimation.nuisance.likelihood import Likelihood, Linear
from fedeffect.estimation.nuisance.newton import Fit, fit
from fedeffect.estimation.nuisance.plan import fit_rows
from fedeffect.estimation.nuisance.sample import Sample, each_fold, with_arm
from fedeffect.estimation.nuisance.search import local
from fedeffect.estimation.nuisance.terms import Map
from fedeffect.exact.maths import Floats, expit, logit, total
from fedeffect.exact.message import Message

_CALIBRATION_ROWS = 32768
# A small site cannot spare half its rows. Each of its folds lies within one of the network's two or five.
_MANY_FOLDS, _FEW_ROWS, _FEW_TERMS = 10, 500, 200


@dataclass(frozen=True)
class _Fold:
    outputs: Linear  # a row for each model, or two if it is by arm
    bends: Sequence[Bend | None]  # for each of those rows


@dataclass(frozen=True)
class Predictions:
    means: dict[str, Floats]  # by model: for each row, or (2, rows) for control and treated if it is by arm


@dataclass(frozen=True)
class Predictor:
    design: Design
    fmap: Map
    folds: Sequence[_Fold]

    @property
    def models(self) -> Sequence[Model]:
        return self.design.models

    def predict(self, rows: Rows) -> Predictions:
        outputs = np.empty((len(self.folds[0].bends), len(rows.lots)))
        for number, fold in enumerate(self.folds):
            members = np.flatnonzero(rows.lots % len(self.folds) == number)
            codes = with_arm(rows, members, True)
            for output, bend, predictor in zip(
                outputs, fold.bends, fold.outputs.of_codes(self.fmap, codes), strict=True
            ):
                output[members] = bend(predictor) if bend else predictor
        means, at = {}, 0
        for model in self.models:
            output, logistic = outputs[at : at + 2] if model.by_arm else outputs[at], model.link == "logistic"
            means[model.name] = expit(output) if logistic else output
            at += 1 + model.by_arm
        return Predictions(means)


def correct(request: Message, cohort: Cohort) -> Predictor:
    design = Design.of(request)
    predictor = _corrected(design, cohort)
    if own := local.own_terms(design, cohort, partial(_guiding, predictor)):
        return _corrected(replace(design, own=own), cohort)
    return predictor


def _guiding(predictor: Predictor, rows: Rows) -> Floats:
    """The guiding models' cross-fitted linear predictors, averaged over the arms."""
    means, found = predictor.predict(rows).means, []
    for model in predictor.models:
        if model.guides:
            mean = total(means[model.name], axis=0) / 2 if model.by_arm else means[model.name]
            found.append(logit(mean) if model.link == "logistic" else mean)
    return np.array(found)


def _corrected(design: Design, cohort: Cohort) -> Predictor:
    plan, columns, models = design.plan, design.columns, design.models
    terms = design.terms + seeded_terms(columns, plan.seeded(len(design.learned)), plan.problem.seed)
    head, whole = columns.compile(design.terms), columns.compile(terms)
    guides = list(design.plan.problem.guides)
    control = np.array([-1 if columns.arm in term else 1 for term in terms])
    folds = _MANY_FOLDS if cohort.rows < _FEW_ROWS and len(head) < _FEW_TERMS else plan.folds

    def fold_of(fold: int) -> _Fold:
        sample = Sample(cohort, tuple(range(len(models))), fit_rows(plan.problem), folds, fold)
        likelihood = Likelihood(sample, models, head)
        result = _fit(design, likelihood, fold % plan.folds)
        coefficients = np.pad(result.coefficients, ((0, 0), (0, len(whole) - len(head))))
        if len(whole) > len(head):
            guiding = Likelihood(
                sample if len(guides) == len(models) else replace(sample, models=tuple(guides)),
                [models[m] for m in guides],
                whole,
            )
            coefficients[guides] = tail.extend(
                guiding, result.coefficients[guides], result.dispersion[guides]
            )
        bends = fit_bends(likelihood, result.coefficients)
        coefficients, bends = or_constant(Likelihood(sample, models, whole), coefficients, bends)
        rows = [
            [row * control, row] if m.by_arm else [row] for row, m in zip(coefficients, models, strict=True)
        ]
        return _Fold(
            Linear(np.concatenate(rows)), [b for b, own in zip(bends, rows, strict=True) for _ in own]
        )

    return Predictor(design, whole, each_fold(fold_of, folds, cohort, len(head)))


def _fit(design: Design, likelihood: Likelihood, fold: int) -> Fit:
    """Start from the shared version that fits best here, or from nothing if none beats an intercept alone."""
    versions = [design.spread(candidate[fold]) for candidate in design.candidates]
    nothing = np.zeros((len(design.models), len(design.terms)))
    start = likelihood.calibrate(
        [*versions, *(first / 2 for first in versions[:1]), nothing], _CALIBRATION_ROWS
    )
    borrows = [bool(row[1:].any()) for row in start]
    priors = [
        prior_of_correction(design.prior, design.width, design.departures[m]) if borrowing else design.prior
        for m, borrowing in enumerate(borrows)
    ]
    steps, refreshes = (4, 2) if all(borrows) else (6, 3)
    return fit(likelihood, design.used, priors, start, borrowed=True, steps=steps, refreshes=refreshes)
