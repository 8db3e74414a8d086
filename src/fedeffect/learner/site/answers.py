"""A site's answer to one of the learner's rounds: a pure function of the request and the cohort."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.model_rows import Cohort
from fedeffect.disclosure.draft import Draft
from fedeffect.exact import features as exact
from fedeffect.exact import linalg
from fedeffect.exact.features import FULL_SCALE
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.exact.message import Message
from fedeffect.learner.site.balancing import Balancing
from fedeffect.learner.site.noise_floor import further_noise, squares
from fedeffect.learner.site.own_effects import OwnDesign, OwnFit, fit_own
from fedeffect.learner.site.pages import Page
from fedeffect.learner.site.passes import Sample, rounded
from fedeffect.learner.site.predictions import Predictions, in_parts
from fedeffect.learner.site.stages import Sums, packed, page_sums
from fedeffect.messages.learner.linear import Index
from fedeffect.messages.learner.models import FIRST_LINE, INTERCEPT, SharedModels
from fedeffect.messages.learner.quadratic import factorise
from fedeffect.messages.learner.regressions import GUIDES, OUTCOME, TREATMENT
from fedeffect.messages.learner.request import Request, triangle
from fedeffect.messages.learner.survey import Survey
from fedeffect.support import checkpoints

_LEAST_WEIGHT = 0.1  # of a row in the curvature, as a share of the mean
_SQUARED = "squared "
_BYTES_PER_SUM = 48  # to work one out and seal it: journal/wide-studies.md


def answer(request: Request, cohort: Cohort) -> Draft:
    """Exact sums in the request's layout. They still need the floor and the noise."""
    checkpoints.claim(_BYTES_PER_SUM * request.layout.size)

    def of_page(_: Page, sample: Sample) -> Sums:
        sums, squared = _sums(request, sample)
        return (
            sums | {_SQUARED + name: each for name, each in squared.items()} | {"rows": floats(sample.rows)}
        )

    sums = page_sums(of_page, cohort, request.models.problem, request.rows)
    for name in sums.keys() & {"own squares", "own freedom"}:  # in which a site counts once
        sums[name] /= sums["pages"]
    squared = {name.removeprefix(_SQUARED): each for name, each in sums.items() if name.startswith(_SQUARED)}
    further = further_noise(request.layout, squared, int(sums["rows"]))
    return Draft(Message(), sums=packed(request.layout, sums), further_noise=further)


def _sums(request: Request, sample: Sample) -> tuple[Sums, Sums]:
    """The sums, and for each part that a request can magnify, the `squares` of what the rows add to it."""
    if not request.layout.parts:
        return {}, {}
    models = request.models
    design = OwnDesign(models)
    if request.stage == "fit" or request.is_first_fit:
        fits = fit_own(sample, design, models.coefficients)
        sums = _expansion(sample, models, fits) | _variation(sample, models, fits)
        return sums, _in_expansion(sample, models, fits) | _in_variation(models, fits)
    if request.stage == "survey":
        fits = fit_own(sample, design, models.coefficients)
        sums = _surveyed(sample, request.survey, fits[GUIDES]) | _variation(sample, models, fits)
        return sums, _in_survey(fits[GUIDES]) | _in_variation(models, fits)
    guides = models.coefficients[GUIDES]
    sample.lines(models.basis, [*guides, *in_parts(models.basis, guides)])
    effects = np.array([fit.effects for fit in fit_own(sample, design, guides)])
    balancing = Balancing(Predictions.of(sample, design, guides, effects))
    shares = sample.worth[TREATMENT]  # of a patient, to which the request's scale refers
    if request.stage == "imbalance":
        squared = {"imbalance": squares(balancing.gaps * shares), "curvature": squares(balancing.costs)}
        return _imbalance(balancing), squared
    pulls = balancing.pulls(request.directions)
    return {"products": balancing.sums(pulls) * _balanced(models)}, {"products": squares(pulls * shares)}


def _in_expansion(sample: Sample, models: SharedModels, fits: Sequence[OwnFit]) -> Sums:
    shared = sample.predict(models.basis, models.coefficients)
    shared -= total(shared)[:, None] / sample.rows
    residuals = np.array([fit.residuals for fit in fits])
    weights = np.array([_floored(fit.weights) for fit in fits])
    multiples = np.array([fit.effects[-1:] for fit in fits])
    own = np.vstack([fit.columns.predict(np.append(fit.effects[:-1], 0.0)[None]) for fit in fits])
    return {
        "gradient": squares(residuals + weights * shared * multiples),
        "curvature": squares(weights),
        "level": squares(residuals + weights * own),
    }


def _in_survey(fits: Sequence[OwnFit]) -> Sums:
    return {
        "waves": squares(np.array([fit.residuals for fit in fits])),
        "cell information": squares(np.array([fit.weights for fit in fits])),
    }


def _in_variation(models: SharedModels, fits: Sequence[OwnFit]) -> Sums:
    residuals = np.array([fit.residuals for fit in fits])
    slopes = np.array([2 * fit.effects * (1 - fit.freedom) for fit in fits])
    return {
        "own squares": squares(residuals) * slopes * slopes,
        "errors": squares(np.square(residuals * models.dispersions[:, None])),
    }


def _profiled(gram: Floats, own: Index, precisions: Floats) -> tuple[Floats, Floats]:
    """The columns' curvature once the site's effects in the `own` ones adjust, and their slopes on those."""
    slopes = linalg.solve_factored(factorise(gram[np.ix_(own, own)], precisions), gram[own])
    return gram - linalg.matmul(gram[own].T, slopes), slopes


def _floored(weights: Floats) -> Floats:
    """Rows whose chance is next to 0 or 1 add no curvature, so the terms that put them there would look
    idle."""
    is_known = weights > 0
    mean = float(total(weights)) / max(int(np.count_nonzero(is_known)), 1)
    return np.maximum(weights, _LEAST_WEIGHT * mean * is_known)


def _expansion(sample: Sample, models: SharedModels, fits: Sequence[OwnFit]) -> Sums:
    """Each model's gradient and curvature, with the site's own effects profiled out.

    The intercept is left free, and its `level` is sent apart. The site's multiple of the shared predictor is
    handed back to the terms. Otherwise the sites' multiples could all grow while the shared model withered.
    """
    scores = sample.sums(models.basis, np.array([fit.residuals for fit in fits]))
    sums: dict[str, list[Floats]] = {"gradient": [], "curvature": [], "means": [], "level": []}
    grams = sample.grams(
        lambda rows: models.basis.fmap.features(sample.codes[:, rows]),
        models.basis.scales,
        np.array([_floored(fit.weights) for fit in fits]),
    )
    for m, (fit, score, gram) in enumerate(zip(fits, scores, grams, strict=True)):
        shared = models.shared[m]
        precisions = fit.precisions[:-1].copy()
        precisions[INTERCEPT] = 1e-6
        curvature, slopes = _profiled(gram, models.varied, precisions)
        own_gradient = score[models.varied] - precisions * fit.effects[:-1]
        used = shared * min(2 * fit.heed, 1.0)
        gradient = score - linalg.matvec(slopes.T, own_gradient)
        gradient += linalg.matvec(curvature, models.coefficients[m]) * fit.effects[-1]
        sums["gradient"].append(used * used * gradient)
        sums["curvature"].append(triangle(curvature * np.outer(used, used)))
        sums["means"].append(gram[INTERCEPT] * shared)
        level = score[INTERCEPT] + linalg.dot(gram[INTERCEPT, models.varied], fit.effects[:-1])
        sums["level"].append(level * (fit.heed > 0))
    diagonal = linalg.diagonal(grams[OUTCOME]) * models.shared[OUTCOME]
    return {name: np.array(rows) for name, rows in sums.items()} | {"squares": diagonal}


def _variation(sample: Sample, models: SharedModels, fits: Sequence[OwnFit]) -> Sums:
    """A site that runs against a shared model has no say in how far the others may stray from it."""
    freedom = np.array([fit.freedom for fit in fits])
    residuals = np.array([fit.residuals for fit in fits]) * models.dispersions[:, None]
    is_tail = np.isin(np.append(models.varied, -1), models.tails)
    is_tuned = np.array([[fit.heed > 0] for fit in fits]) & ~is_tail
    return {
        "own squares": np.array([fit.effects * fit.effects * fit.precisions for fit in fits]) * is_tuned,
        "own freedom": freedom * is_tuned,
        "known": total(sample.worth),
        "errors": total(residuals * residuals / np.maximum(sample.worth, 1e-12)),
    }


def _surveyed(sample: Sample, survey: Survey, fits: Sequence[OwnFit]) -> Sums:
    residuals = np.array([fit.residuals * fit.heed for fit in fits])
    weights = np.array([fit.weights * fit.heed * fit.heed for fit in fits])
    whole, unit = rounded(np.vstack([residuals, weights]))
    blocks, (parent, lower, upper) = survey.cells

    def above_steps(rows: slice) -> NDArray[np.int64]:
        codes = sample.codes[:, rows]
        parents = survey.parent_basis.fmap.features(codes).astype(np.int32)
        first = whole[:2, rows] * parents[:, None] + (1 << 6) >> 7
        second = whole[2:, rows] * np.square(parents)[:, None] + (1 << 13) >> 14
        values = np.concatenate([first, second], axis=1, dtype=np.int16, casting="unsafe")
        holds = survey.steps.features(codes)
        sums = np.zeros((len(parents), 4, len(holds) + 1), np.int64)
        for some, own in blocks:
            found = exact.accumulate(holds[own], values[some].reshape(-1, codes.shape[1]))
            sums[some, :, own] = found.reshape(-1, 4, found.shape[1])
        return sums

    above = sample.add_up(above_steps).swapaxes(0, 1)
    cells = (above[:, parent, lower] - above[:, parent, upper]) * (unit / FULL_SCALE)
    scales = survey.parent_basis.scales[parent] * ((1 << 7) / FULL_SCALE)
    return {
        "cell residuals": cells[:2] * scales,
        "cell information": cells[2:] * scales * scales,
        "waves": sample.sums(survey.wave_basis, residuals),
    }


def _balanced(models: SharedModels) -> NDArray[np.bool_]:
    return np.append(models.shared[OUTCOME], np.ones(models.features, bool))


def _imbalance(balancing: Balancing) -> Sums:
    """The imbalance and the terms' curvature, with the moments from which the solver invents patients."""
    models, own, sample = (
        balancing.predictions.models,
        balancing.predictions.own,
        balancing.predictions.sample,
    )
    last = own.features[-1 if own.places is None else own.places[-1]]
    (joint,) = sample.grams(
        lambda rows: np.vstack([models.basis.fmap.features(sample.codes[:, rows]), last[None, rows]]),
        np.append(models.basis.scales, own.scales[-1]),
        balancing.costs[None],
    )
    curvature, _ = _profiled(joint, np.append(models.varied, -1), balancing.precisions)
    shared = models.shared[OUTCOME]
    numbers = FIRST_LINE + models.leading_numbers
    return {
        "imbalance": balancing.imbalance() * _balanced(models),
        "curvature": triangle(curvature[:-1, :-1] * np.outer(shared, shared)),
        "means": (joint[INTERCEPT, : len(shared)] * shared)[: len(models.fixed)],
        "products": triangle(joint[np.ix_(numbers, numbers)]),
    }
