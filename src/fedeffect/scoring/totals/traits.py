"""The exact sums of a site's traits, which `messages/score/traits.py` describes."""

import math
from collections.abc import Iterator

import numpy as np

from fedeffect.cohort.model_rows import ModelRows
from fedeffect.cohort.rows import Cohort
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.exact.message import Message
from fedeffect.exact.random import mix
from fedeffect.learner.search.fit_sample import codes_of
from fedeffect.learner.site.own_effects import mean_of
from fedeffect.messages.cohort.encoding import Encoding
from fedeffect.messages.learner.further import SIGN
from fedeffect.messages.learner.linear import Linear
from fedeffect.messages.learner.models import FIRST_LINE, INTERCEPT, SharedModels
from fedeffect.messages.learner.regressions import GUIDES, OUTCOME
from fedeffect.messages.pooled import PooledScore
from fedeffect.messages.score.traits import (
    BUCKETS,
    COLUMNS,
    HASHED_COVARIATES,
    MOST_ROWS,
    PREDICTORS,
    has_measurement,
    traits_layout,
)
from fedeffect.messages.sums import Vector
from fedeffect.scoring.further.predictors import SharedPredictors
from fedeffect.study.conditions import Mask

_FURTHEST = 2.5  # standard deviations, along a direction


def traits_vector(
    request: Message, asked: PooledScore, cohort: Cohort, stated_rows: int, *, has_both_arms: bool
) -> Vector:
    """From the first row of each leading patient. Where an arm is too small, they say nothing of the arms."""
    models = SharedModels.of(request)
    rows = cohort.read(0, min(cohort.rows, MOST_ROWS))
    predictors, directions = _directions(models, rows)
    directions = directions[:, rows.first]
    treated = rows.treated[rows.first] & has_both_arms
    known = rows.known[OUTCOME, rows.first]
    outcomes = rows.labels[OUTCOME, rows.first]
    if models.linear[OUTCOME]:
        outcomes = _as_label(outcomes)
    labels = np.array([_centred(floats(treated)), _within_arms(outcomes, known, treated)])
    centred = _centred(directions)
    sums = {
        "patients": floats(len(known)),
        "directions": total(directions),
        "direction squares": total(centred * centred),
        "label squares": total(labels * labels),
        "products": total(labels[:, None] * centred),
        "outcomes": total(outcomes[known]),
        "expected outcomes": total(_expected(models, predictors[OUTCOME, rows.first])),
        "fingerprint": _fingerprint(asked.encoding, rows),
    }
    counts = [np.count_nonzero(known)]
    for at, (known, outcomes, own) in enumerate(_compared(request, asked, cohort, rows)):
        along = centred.copy()
        if own is not None:
            along[OUTCOME] = _centred(own)
        label = _within_arms(outcomes, known, treated)
        squares = total(np.square([along[OUTCOME], label]))
        sums[f"further {at}"] = floats([*total(label * along), *squares, total(outcomes[known])])
        counts.append(np.count_nonzero(known))
    return traits_layout(stated_rows, len(asked.compared)).pack(counts, sums)


def _compared(
    request: Message, asked: PooledScore, cohort: Cohort, rows: ModelRows
) -> Iterator[tuple[Mask, Floats, Floats | None]]:
    """For each compared outcome: who has it, its labels, and the direction of its shared predictor if any."""
    if not asked.compared:
        return
    block, shared = cohort.block(0, len(rows.first), ()), SharedPredictors.of(request)
    predictors = shared.on(rows)
    for number in asked.compared:
        listed, values = block.others[number - 1], np.zeros(len(rows.first))
        values[listed.rows] = listed.values
        if asked.plan.outcomes[number].kind == "continuous":
            values = _as_label(values)
        own = None
        if spread := _spread(shared, number - 1):
            midway = total(predictors.by_arm("outcome", number - 1), 0) / 2
            own = np.clip(midway / spread, -_FURTHEST, _FURTHEST)[rows.first]
        yield listed.is_present(len(values))[rows.first], values[rows.first], own


def _spread(shared: SharedPredictors, place: int) -> float:
    """About that of a further outcome's predictor. It is public, so no patient can scale the others'."""
    regression = shared.regressions.get((place, "outcome", None))
    if regression is None or shared.factors is None or not regression.columns:
        return 0.0
    squares = np.square(regression.coefficients) * shared.factors.mean_squares(regression.columns)
    return math.sqrt(total(squares * [SIGN not in column for column in regression.columns]))


def _as_label(standardised: Floats) -> Floats:
    return np.clip(standardised / 2, -1.0, 1.0)


def _within_arms(labels: Floats, known: Mask, treated: Mask) -> Floats:
    found = np.zeros_like(labels)
    for arm in (known & treated, known & ~treated):
        found[arm] = _centred(labels[arm])
    return found


def _centred(values: Floats) -> Floats:
    return values - total(values)[..., None] / max(values.shape[-1], 1)


def _expected(models: SharedModels, predictor: Floats) -> Floats:
    return np.clip(mean_of(predictor, models.links[OUTCOME]), -2 * _FURTHEST, 2 * _FURTHEST)


def _directions(models: SharedModels, rows: ModelRows) -> tuple[Floats, Floats]:
    """The shared predictors midway between the arms, and all the directions, each with a spread near 1."""
    midway = models.coefficients[GUIDES] * models.allowed(models.terms)[0]
    coefficients = np.vstack([midway, _leading_lines(models)])
    values = Linear(coefficients * models.basis.scales).of_codes(models.basis.fmap, codes_of(rows))
    variances = total(np.delete(midway * midway * models.mean_squares, INTERCEPT, axis=1))
    predictors = values[:PREDICTORS]
    standard = (predictors - models.centres[GUIDES, None]) / np.sqrt(np.maximum(variances, 1e-6))[:, None]
    return predictors, np.clip(np.vstack([standard, values[PREDICTORS:]]), -_FURTHEST, _FURTHEST)


def _leading_lines(models: SharedModels) -> Floats:
    """The columns with the steepest slopes. Sites' own count too, since opposite ones cancel when shared."""
    lines = slice(FIRST_LINE, len(models.fixed))
    squares = np.square(models.coefficients[GUIDES, lines]) + models.own_variances[GUIDES, lines]
    strengths = total(squares, 0) * models.mean_squares[lines]
    strengths[models.columns.tails] = 0.0
    chosen = np.zeros((COLUMNS, len(models.terms)))
    for row, column in zip(chosen, np.argsort(-strengths, kind="stable"), strict=False):
        row[FIRST_LINE + column] = 1.0 if column < models.columns.numbers else 2.0
    return chosen


def _fingerprint(encoding: Encoding, rows: ModelRows) -> Floats:
    """A patient's sign and bucket are a hash of her arm and covariates, since identifiers may be recoded.

    Without a measurement those take too few values, so the hash of her identifier counts too.
    """
    columns = encoding.columns[:HASHED_COVARIATES]
    hashes = mix(rows.lots.astype(np.uint64) * np.uint64(not has_measurement(encoding)), 1)
    for codes in (rows.treated, *rows.codes[: len(columns)]):
        hashes = mix(hashes + codes.astype(np.uint16), 1)
    hashes = hashes[rows.first]
    signs = np.where(hashes & np.uint64(BUCKETS), 1.0, -1.0)
    return floats(np.bincount((hashes % np.uint64(BUCKETS)).astype(np.intp), signs, BUCKETS))
