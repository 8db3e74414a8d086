"""A site corrects the shared models on its own rows, and then predicts each fold from the others."""

from collections.abc import Sequence
from dataclasses import replace

import numpy as np

from fedeffect.cohort.model_rows import Cohort
from fedeffect.exact.maths import Floats
from fedeffect.exact.message import Message
from fedeffect.learner.search import local
from fedeffect.learner.site.bends import fit_bends
from fedeffect.learner.site.constant import or_constant
from fedeffect.learner.site.fit_sample import FitSample
from fedeffect.learner.site.fourier_offset import Offset
from fedeffect.learner.site.likelihood import CALIBRATION_ROWS, Likelihood
from fedeffect.learner.site.merging import with_merged
from fedeffect.learner.site.newton import Descent, Fit, fit
from fedeffect.learner.site.predictor import Predictor
from fedeffect.learner.site.rare_flags import counts_of_rare_flags
from fedeffect.messages.learner.design import Design
from fedeffect.messages.learner.fixed_terms import prior_of_correction, with_free_main_effects, with_freed
from fedeffect.messages.learner.plan import fit_rows
from fedeffect.messages.learner.terms import DesignColumns

# A small site cannot spare half its rows, so it takes ten folds, each within one of the network's two or
# five. journal/nuisance-fit.md measures the gain. The limits on rows and terms are judgements, which bound
# the cost.
_MANY_FOLDS, _FEW_ROWS, _FEW_TERMS = 10, 500, 200
_ROWS_PER_FREED = 20  # a judgement, which bounds the noise of a site's own coefficients


def correct(request: Message, cohort: Cohort, is_unplanned: bool = False) -> Predictor:
    """The network's search says nothing of a site that `is_unplanned`. If its own finds no term, the reach
    is that of its own rows, so that a small site's residuals are tested for what is left."""
    design = Design.of(request)
    counts = counts_of_rare_flags(design.columns, _indicator_shares(design.columns, cohort), cohort.rows)
    design = replace(design, counts=counts) if counts else design
    if design.loose and cohort.rows < design.loose_below:
        freed = design.loose[: cohort.rows // _ROWS_PER_FREED]
        design = replace(design, freed=local.with_own_cuts(freed, design, cohort))
    predictor = _corrected(
        replace(design, reach=min(design.reach, cohort.rows)) if is_unplanned else design, cohort
    )
    if own := local.own_terms(predictor, cohort, is_unplanned):
        predictor = _corrected(replace(design, own=own), cohort)
    return with_merged(predictor, cohort)


def _corrected(design: Design, cohort: Cohort) -> Predictor:
    plan, columns, models = design.plan, design.columns, design.models
    terms = design.terms + (design.fourier.terms if design.fourier else [])
    head = columns.compile(design.terms)
    whole = columns.compile(terms) if len(terms) > len(head) else head
    folds = _MANY_FOLDS if cohort.rows < _FEW_ROWS and len(head) < _FEW_TERMS else plan.folds
    every, fitted = FitSample(cohort, tuple(range(len(models))), fit_rows(plan.problem), folds), []
    first: Sequence[Descent] = ()
    shares = _indicator_shares(columns, cohort)
    for fold in range(folds):
        sample = every.fold(fold)
        offset = Offset.of(design, design.fourier, sample, whole) if design.fourier else None
        likelihood = Likelihood(replace(sample, cohort=offset) if offset else sample, models, head)
        result = _fit(design, likelihood, fold % plan.folds, first, shares)
        first = first or result.descents
        coefficients = np.pad(result.coefficients, ((0, 0), (0, len(whole) - len(head))))
        if offset:
            coefficients += offset.change
        bends = fit_bends(likelihood, result.predictors)
        fitted.append(or_constant(Likelihood(sample, models, whole), coefficients, bends))
        del result
        sample.forget()
    return Predictor.of(design, terms, fitted)


def _indicator_shares(columns: DesignColumns, cohort: Cohort) -> Floats:
    codes, flags = (
        cohort.read(0, min(cohort.rows, CALIBRATION_ROWS)).codes,
        slice(columns.numbers, columns.treatment),
    )
    pairs = zip(columns.covariate[flags], columns.level[flags], strict=True)
    return np.array([np.count_nonzero(codes[j] == level) for j, level in pairs]) / codes.shape[1]


def _fit(design: Design, likelihood: Likelihood, fold: int, like: Sequence[Descent], shares: Floats) -> Fit:
    """Start from the shared version that fits best here, or from nothing if none beats an intercept alone."""
    versions = [design.spread(candidate[fold]) for candidate in design.candidates]
    nothing = np.zeros((len(design.models), len(design.terms)))
    start = likelihood.calibrate(
        [*versions, *(first / 2 for first in versions[:1]), nothing], CALIBRATION_ROWS
    )
    borrows = [bool(row[1:].any()) for row in start]
    priors = [
        prior_of_correction(design.prior, design.width, design.departures[m]) if borrowing else design.prior
        for m, borrowing in enumerate(borrows)
    ]
    priors = [
        with_free_main_effects(prior, design.columns, shares, likelihood.sample.cohort.rows)
        for prior in priors
    ]
    priors = [with_freed(prior, design.columns, design.terms, design.freed) for prior in priors]
    refreshes = 2 if all(borrows) else 3
    return fit(likelihood, design.used, priors, start, borrowed=True, refreshes=refreshes, like=like)
