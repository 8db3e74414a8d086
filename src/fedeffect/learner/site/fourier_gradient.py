"""A site's sums for the pooled fit of the Fourier features, by conjugate gradients.

The first turn sends the gradient over the terms and the features. Each later one sends the curvature times a
direction.
"""

import numpy as np

from fedeffect.cohort.model_rows import Cohort
from fedeffect.disclosure.draft import Draft, PartSize, fits
from fedeffect.exact.features import FULL_SCALE
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.message import Message
from fedeffect.learner.site.fit_sample import FitBlock, FitSample
from fedeffect.learner.site.likelihood import CALIBRATION_ROWS, Likelihood
from fedeffect.learner.site.small_cells import WITHHELD, view, without_rare_levels
from fedeffect.messages.learner.design import Design
from fedeffect.messages.learner.fourier_features import FourierFeatures
from fedeffect.messages.learner.linear import Linear
from fedeffect.messages.learner.plan import fit_rows
from fedeffect.messages.learner.problem import NuisanceProblem
from fedeffect.messages.learner.terms import Map
from fedeffect.messages.protocol import Limits

_CURVATURE_ROWS = 200_000  # nearly as good as 800,000, at half the cost: journal/quick-planning.md


def answer(design: Design, fourier: FourierFeatures, cohort: Cohort, limits: Limits) -> Draft:
    """Zeros, if the site has too few rows. Its own intercepts are profiled out."""
    problem, folds, width = design.plan.problem, design.plan.folds, design.width
    arrays = {"sums": np.zeros(fourier.whole.shape), "weight": np.zeros(len(problem.guides))}
    rows = fit_rows(problem)
    if fourier.law.turn:  # curvature needs fewer rows than the gradient
        rows = min(rows, _rows_for_curvature(cohort, problem, fourier, limits))
    samples = list(map(FitSample(cohort, problem.guides, rows, folds).fold, range(folds)))
    part = PartSize(
        "Fourier features", fourier.whole.shape[-1], min(int(sample.known.min()) for sample in samples)
    )
    if not fits([part], limits):
        return Draft(Message(arrays=arrays))
    samples = without_rare_levels(samples, problem.covariates, limits.min_cell)
    allowed = view(samples, design.columns, design.terms[:width], limits.min_cell)
    if not allowed.own[:2].all():
        return Draft(Message(arrays=arrays))
    models, guides = [design.models[m] for m in problem.guides], list(problem.guides)
    head, whole = (design.columns.compile(design.terms[:width] + more) for more in ([], fourier.terms))

    def fill(fold: int) -> Floats:
        likelihood = Likelihood(samples[fold], models, head)
        start = likelihood.calibrate(
            [design.spread(design.candidates[0, fold])[guides, :width]], CALIBRATION_ROWS
        )
        change = fourier.change[fold] * np.r_[allowed.stand_in != WITHHELD, np.ones(fourier.law.free)]
        along = (
            np.hstack([change[:, :width], fourier.untied(change[:, width:])]) if fourier.law.turn else None
        )
        sums, weights = _sums(likelihood, start, whole, along)
        sums -= weights * sums[:, :1] / np.maximum(weights[:, :1], 1e-6)
        terms = sums[:, allowed.stand_in] * (allowed.stand_in > 0)
        arrays["sums"][fold] = np.hstack([terms, fourier.tied(sums[:, width:])])
        return weights[:, 0]

    arrays["weight"][:] = total(list(map(fill, range(folds))), axis=0) / folds
    return Draft(Message(arrays=arrays), {"terms": allowed.cells}, (part,))


def _rows_for_curvature(
    cohort: Cohort, problem: NuisanceProblem, fourier: FourierFeatures, limits: Limits
) -> int:
    """Enough that each of two folds has twice the rows with known labels that the release limits ask for."""
    known = FitSample(cohort, problem.guides, CALIBRATION_ROWS).known.min() / CALIBRATION_ROWS
    return int(max(_CURVATURE_ROWS, 4 * fourier.whole.shape[-1] * limits.rows_per_entry / max(known, 1e-3)))


def _sums(likelihood: Likelihood, start: Floats, whole: Map, along: Floats | None) -> list[Floats]:
    """Two sums for each feature: times the residual, and times the weight.

    With `along`, the residual is replaced by the weight times the predictor's change in that direction.
    """
    fitted, change = Linear(start), None if along is None else Linear(along)

    def work(chunk: FitBlock) -> Floats:
        errors = likelihood.errors(fitted.of_codes(likelihood.fmap, chunk.codes), chunk.labels, chunk.known)
        first = errors.weight * change.of_codes(whole, chunk.codes) if change else errors.residual
        return _accumulated(whole, chunk, np.vstack([first, errors.weight]))

    return np.split(sum(likelihood.sample.each_chunk(work), np.zeros((2 * len(start), len(whole)))), 2)


def _accumulated(fmap: Map, chunk: FitBlock, values: Floats) -> Floats:
    units = np.maximum(np.abs(values).max(axis=1, keepdims=True), 1e-30) / 32767
    return fmap.accumulate(chunk.codes, np.rint(values / units).astype(np.int16)) * (units / FULL_SCALE)
