"""A site's answers to the Map and Fit rounds."""

import math
from dataclasses import replace
from itertools import chain
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.model_rows import Cohort
from fedeffect.disclosure.draft import Draft, PartSize
from fedeffect.disclosure.noise import Noise, Share
from fedeffect.disclosure.thinning import IN_SHAPES, IN_SUMS
from fedeffect.exact.linalg import matvec
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.message import Message
from fedeffect.exact.random import Stream
from fedeffect.learner.search import offer_sums
from fedeffect.learner.search.grow import grow
from fedeffect.learner.site import fourier_gradient as fourier
from fedeffect.learner.site.fit_sample import FitSample
from fedeffect.learner.site.likelihood import CALIBRATION_ROWS, Likelihood
from fedeffect.learner.site.neural_turn import take_turn
from fedeffect.learner.site.newton import Fit, NotConverged, curvature_rows, fit
from fedeffect.learner.site.small_cells import WITHHELD, ReleasableTerms, view, without_rare_levels
from fedeffect.learner.site.small_overlaps import crossings, safe_factor
from fedeffect.learner.site.thinning import Thinned
from fedeffect.messages.learner import packed_curvature
from fedeffect.messages.learner.design import Design
from fedeffect.messages.learner.fit_summary import shapes
from fedeffect.messages.learner.linear import Index
from fedeffect.messages.learner.plan import FIT_ROWS, ROUGH_ROWS, fit_rows, search_room, search_rows
from fedeffect.messages.learner.terms import MapCapacity, pack
from fedeffect.messages.protocol import Limits

Arrays = dict[str, NDArray[Any]]

# These sizes are judgements, between time and noise.
_LEAST_ROWS = 8  # behind any sum, however lax the policy
_COUNTED_ROWS = 8192  # counted at a time
_WEIGHED_ROWS = 65536  # for the weights' sums, by which an intercept is profiled out


def answer(request: Message, site: str, cohort: Cohort, limits: Limits) -> Draft:
    """A fit that does not converge is withheld. The site may still score with the others' models."""
    try:
        return _answer(request, site, cohort, limits)
    except NotConverged:
        return Draft(Message(arrays=_blank(request, site)))


def _blank(request: Message, site: str) -> Arrays:
    kinds = shapes(request, site).items()
    return {name: np.full(shape, name == "dispersion", dtype) for name, (dtype, shape) in kinds}


def _answer(request: Message, site: str, cohort: Cohort, limits: Limits) -> Draft:
    design = Design.of(request)
    if design.task in ("search", "train"):
        cohort = Thinned(cohort, IN_SHAPES, limits, design.plan.problem)
    if design.task == "train" and design.deep:
        return take_turn(design.plan.problem, design.deep, cohort, limits)
    if design.task == "offers":
        return offer_sums.answer(design, Thinned(cohort, IN_SUMS, limits, design.plan.problem), limits)
    if design.task == "waves" and design.fourier:
        thinned = Thinned(cohort, IN_SUMS, limits, design.plan.problem)
        return fourier.answer(design, design.fourier, thinned, limits)
    arrays = _blank(request, site)
    if design.task == "search":
        return _search(design, site, cohort, limits, arrays)
    parts, counted = _releasable(design, cohort, limits)
    if not parts:
        return Draft(Message(arrays=arrays))
    folds, terms = design.plan.folds, design.terms[: design.width]
    cohort = Thinned(cohort, IN_SUMS, limits, design.plan.problem)
    most = fit_rows(design.plan.problem)
    rows = min(max(ROUGH_ROWS, counted), most) if design.task == "curvature" else most
    every = FitSample(cohort, tuple(parts), rows, folds)
    samples = without_rare_levels(
        [every.fold(fold) for fold in range(folds)], design.plan.problem.covariates, limits.min_cell
    )
    allowed = view(samples, design.columns, terms, limits.min_cell)
    if not allowed.own[:2].all():  # too few patients, or too few in an arm
        return Draft(Message(arrays=arrays))
    models, fmap = [design.models[m] for m in parts], design.columns.compile(terms)
    likelihoods = [Likelihood(sample, models, fmap) for sample in samples]
    if design.task == "curvature":
        _expand(design, likelihoods, allowed, limits, arrays)
        arrays["caution"] += 1 / Noise(limits).allowed(Share(1.0))
    else:
        _gradient(design, likelihoods, allowed, arrays)
    return Draft(Message(arrays=arrays), {"terms": allowed.cells}, tuple(chain(*parts.values())))


def _search(design: Design, site: str, cohort: Cohort, limits: Limits, blank: Arrays) -> Draft:
    plan, columns = design.plan, design.columns
    guides = design.plan.problem.guides
    sample = FitSample(cohort, guides, rows := min(cohort.rows, search_rows(plan.problem)))
    room = MapCapacity(*map(min, search_room(columns, rows, limits), plan.room))
    parts = tuple(PartSize(name, math.prod(shape), rows) for name, shape in room.shapes(columns).items())
    if sample.known.min() < 100 or not room.terms:
        return Draft(Message(arrays=blank))
    models, stream = [design.models[m] for m in guides], Stream(plan.problem.seed, "search", site)
    found = grow(sample, models, columns, design.ladders, room, stream)
    allowed = view([sample], columns, [(), *found], limits.min_cell)
    terms = [term for term, own in zip(found, allowed.own[1:], strict=True) if own]
    blank["worth"][: len(terms)] = [int(found[term]).bit_length() for term in terms]
    blank["worth"][0] |= not terms  # which tells a search that found nothing from one that was not made
    return Draft(
        Message(arrays=blank | pack(terms, columns, plan.room)),
        {"terms": allowed.cells},
        parts,
    )


def _releasable(design: Design, cohort: Cohort, limits: Limits) -> tuple[dict[int, list[PartSize]], int]:
    """The models that have rows enough behind their sums, each with the sizes of those sums.

    Rows are counted only until every model has enough, and the second result is how many were.
    """
    folds, stop = design.plan.folds, min(cohort.rows, fit_rows(design.plan.problem))
    inside, found = np.zeros((folds, len(design.models)), np.int64), {}
    for start in range(0, stop, _COUNTED_ROWS):
        rows = cohort.read(start, min(start + _COUNTED_ROWS, stop))
        inside += [np.count_nonzero(rows.known & (rows.lots % folds == k), axis=1) for k in range(folds)]
        if len(found := _with_enough(design, inside, limits)) == len(design.models):
            return found, start + _COUNTED_ROWS
    return found, stop


def _with_enough(design: Design, inside: NDArray[np.int64], limits: Limits) -> dict[int, list[PartSize]]:
    """`inside` counts each model's labels in each fold."""
    folds, found = design.plan.folds, {}
    known = inside.sum(axis=0) - inside
    values = known.sum(axis=0) // (folds - 1) * len(design.plan.problem.covariates)
    for m, (model, index) in enumerate(zip(design.models, design.pooled, strict=True)):
        parts = [PartSize(f"{model.name} score", len(index), int(known[:, m].min()))]
        if design.task == "curvature":
            parts.append(
                PartSize(f"{model.name} curvature", packed_curvature.entries(len(index)), int(values[m]))
            )
        if len(index) and all(max(p.entries * limits.rows_per_entry, _LEAST_ROWS) <= p.behind for p in parts):
            found[m] = parts
    return found


def _expand(
    design: Design, likelihoods: list[Likelihood], allowed: ReleasableTerms, limits: Limits, arrays: Arrays
) -> None:
    """Fit each fold here, and describe its loss by the quadratic at that fit: b'x - x'Hx / 2, H = L L'.

    One H serves all folds. The intercept is profiled out, which is to drop L's first row and column.
    """
    sent, terms = likelihoods[0].sample.models, design.terms[: design.width]
    used = [np.append(0, design.pooled[m][allowed.own[design.pooled[m]]]) for m in sent]

    fits: list[Fit] = []
    sample = likelihoods[0].sample
    refreshes = 1 if sample.stop < sample.cohort.rows else 2
    for likelihood in likelihoods:
        start = likelihood.calibrate([np.zeros((len(sent), len(terms)))], CALIBRATION_ROWS)
        priors, like = [design.prior] * len(sent), fits[0].descents if fits else ()
        fits.append(fit(likelihood, used, priors, start, borrowed=False, refreshes=refreshes, like=like))
    whole = replace(sample, folds=1)
    needed = max(
        packed_curvature.entries(len(design.pooled[m])) * each for m, each in _rows_per_label(sample)
    )
    rows = max(
        curvature_rows(likelihoods[0], used),
        int(1.2 * needed * limits.rows_per_entry / len(design.plan.problem.covariates)),
    )
    average = total([result.coefficients for result in fits], axis=0) / len(fits)
    curvatures = Likelihood(whole, likelihoods[0].models, likelihoods[0].fmap).curvature(average, used, rows)
    ends = np.cumsum([0, *(packed_curvature.entries(len(index)) for index in design.pooled)])
    overlaps = list(crossings(whole.first(rows), design.columns, terms, used))

    def fill(at: int) -> None:
        m, index = sent[at], used[at]
        factor = safe_factor(curvatures[at] * (1 - 1 / len(fits)), overlaps[at], limits.min_cell)
        place, part = _places(allowed, index, design.pooled[m]), design.parts[m]
        lower = np.zeros((len(place), len(place)))
        lower[:, : len(index) - 1] = factor[place, 1:]
        arrays["factor"][ends[m] : ends[m + 1]], arrays["steps"][part] = packed_curvature.narrow(
            lower, arrays["factor"].dtype
        )
        curvature = packed_curvature.square(arrays["factor"][ends[m] : ends[m + 1]], arrays["steps"][part])
        for row, result in zip(arrays["score"], fits, strict=True):
            score = result.score[at, index] - factor[:, 0] / factor[0, 0] * result.score[at, 0]
            row[part] = score[place] * (place > 0) + matvec(curvature, result.checked[at, design.pooled[m]])
        arrays["weight"][m] = min(factor[0, 0] * factor[0, 0], FIT_ROWS)
        dispersion = float(total([result.dispersion[at] for result in fits])) / len(fits)
        arrays["dispersion"][m] = np.clip(dispersion, design.plan.problem.models[m].least_dispersion, 1e6)

    likelihoods[0].each_model(fill)


def _gradient(
    design: Design, likelihoods: list[Likelihood], allowed: ReleasableTerms, arrays: Arrays
) -> None:
    """Each fold's score at the pooled coefficients, with this site's intercept profiled out."""
    sent = list(likelihoods[0].sample.models)

    def fill(fold: int) -> Floats:
        likelihood, row = likelihoods[fold], arrays["score"][fold]
        coefficients = design.spread(design.candidates[0, fold])[sent, : design.width]
        found = likelihood.evaluate(likelihood.calibrate([coefficients], CALIBRATION_ROWS))
        weights = likelihood.weight_sums(found.predictors, _WEIGHED_ROWS)
        arrays["loss"][fold, sent] = np.maximum(found.loss, 0) * ~likelihood.logistic
        for m, score, weight in zip(sent, found.score, weights, strict=True):
            stand_in = allowed.stand_in[design.pooled[m]]
            centred: Floats = score - weight * score[0] / max(weight[0], 1e-6)
            row[design.parts[m]] = centred[stand_in] * (stand_in > 0)
        return weights[:, 0]

    weights = list(map(fill, range(len(likelihoods))))
    arrays["weight"][sent] = total(weights, axis=0) / len(weights)


def _rows_per_label(sample: FitSample) -> list[tuple[int, float]]:
    rows = min(sample.stop, sample.cohort.rows) * (1 - 1 / sample.folds)
    return [(m, rows / int(known)) for m, known in zip(sample.models, sample.known, strict=True)]


def _places(allowed: ReleasableTerms, index: Index, pooled: Index) -> Index:
    """Where in `index` each pooled term's stand-in lies. A withheld term gets the constant's place, 0."""
    stand_in = allowed.stand_in[pooled]
    return np.searchsorted(index, np.where(stand_in == WITHHELD, 0, stand_in))
