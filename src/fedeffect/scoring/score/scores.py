"""What each row contributes to a doubly robust estimate, before any estimand is chosen.

Arm a's score is m_a(x) + 1{T = a} residual / e_a(x). An estimator is a way to get those pieces: its
`Scorer` turns a block of rows and their predictions into `Scores`, and everything after that is shared.
A scorer is traced (see `exact/tracing.py`), so it may use only arithmetic within a row.
"""

import math
from collections.abc import Callable, Mapping
from dataclasses import dataclass

import numpy as np

from fedeffect.cohort.flat.encoded import EncodedCohort
from fedeffect.cohort.flat.selection import Census
from fedeffect.cohort.rows import Block
from fedeffect.exact.maths import Floats, log
from fedeffect.messages.score.bias_evidence import BIAS_TERMS
from fedeffect.scoring.score.survey import Survey
from fedeffect.study.conditions import Mask


@dataclass(frozen=True)
class Response:
    """One outcome's part in the scores, in standardised units. Pairs of rows run (control, treated)."""

    means: Floats  # (2, n): m_a(x)
    residual: Floats  # has mean E(Y | x, T) - m_T(x), whatever was missing or censored
    variance: Floats  # (2, n): of the residual; if that is continuous, over the arm's mean `squared`
    squared: Floats  # has mean E((Y - m_T)^2 | x, T)
    bias: Floats  # (terms, n): allowances for what the row cannot show: a closed arm, or weak proxies


@dataclass(frozen=True)
class Scores:
    propensity: Floats
    inverse: Floats  # (2, n): 1 / e_a(x), capped
    outcome: Response
    others: dict[str, Response]  # by their names in `ScoreRequest.effects`
    standing: Floats  # the weight for missing or censored outcomes: 0 for those, and 1 or more for the rest
    regression: Response | None = None  # for the checks, where `outcome` is not the plain regression's
    event_free: Floats | None = None  # survival: (2, intervals, n), the chance of no event by each one's end


Means = Mapping[str, Floats]
"""The models' predictions, by name."""

Scorer = Callable[[Block, Means], Scores]


def in_own_arm(pair: Floats, treated: Mask) -> Floats:
    return np.where(treated, pair[1], pair[0])


def least_chance(rows: int) -> float:
    """The floor on a propensity: 5 / (sqrt(n) log n), from Gruber and others (2022), and at most 0.05.

    It falls fast enough with n that the bias of capping the weights vanishes. journal/honest-intervals.md
    compares it with fixed floors.
    """
    return min(5 / (math.sqrt(rows) * float(log(max(rows, 2)))), 0.05)


def least_propensities(census: Census) -> Floats:
    """Scaled by each arm's share, since a rare treatment has small propensities throughout."""
    rows = sum(census.rows)
    return least_chance(rows) * 2 * np.array(census.rows) / rows


def inverse_propensities(propensity: Floats, census: Census) -> Floats:
    return 1 / np.maximum(np.stack([1 - propensity, propensity]), least_propensities(census)[:, None])


def no_bias(rows: int) -> Floats:
    return np.broadcast_to(0.0, (BIAS_TERMS, rows))


def observed_response(
    values: Floats, known: Mask, treated: Mask, means: Floats, chance: Floats, *, risk: bool
) -> Response:
    """For an outcome that may be missing. A residual is weighted by 1 / its `chance` of being recorded."""
    error = (values - in_own_arm(means, treated)) * known
    residual = error / in_own_arm(chance, treated)
    variance = (means * (1 - means) if risk else np.ones_like(means)) / chance
    return Response(means, residual, variance, residual * error, no_bias(len(error)))


def control_responses(block: Block, means: Means, survey: Survey) -> dict[str, Response]:
    """The negative controls' responses.

    One model serves both arms, as it should if the treatment cannot affect the control.
    """
    responses = {}
    for index in np.flatnonzero(survey.controls):
        name, rows = f"control {index}", len(block.treated)
        responses[name] = observed_response(
            block.controls[index].astype(float),
            block.controls_known[index],
            block.treated,
            np.broadcast_to(means[name], (2, rows)),
            survey.controls_known[:, index, None],
            risk=True,
        )
    return responses


def plain_response(block: Block, means: Means, cohort: EncodedCohort) -> tuple[Response, Floats]:
    """A binary or continuous outcome, and its chance of being recorded in each arm."""
    census = cohort.census
    chance = 1 - np.array(census.unknown)[:, None] / np.array(census.rows)[:, None]
    if "observed" in means and any(census.unknown):
        chance = np.maximum(means["observed"], least_chance(cohort.rows) * 2 * chance)
    risk = any(model.name == "outcome" and model.link == "logistic" for model in cohort.models)
    predicted = means["outcome"]
    if not risk:  # no mean can lie beyond the bounds, however a model extrapolates
        low, high = cohort.outcome.standard_bounds
        predicted = np.minimum(np.maximum(predicted, low), high)
    outcome = observed_response(block.outcome, block.known, block.treated, predicted, chance, risk=risk)
    return outcome, chance


def plain_scorer(cohort: EncodedCohort, survey: Survey) -> Scorer:
    """For a binary or continuous outcome, with no hidden confounding."""

    def score(block: Block, means: Means) -> Scores:
        (plain, chance), propensity = plain_response(block, means, cohort), means["treatment"]
        inverse = inverse_propensities(propensity, cohort.census)
        standing = block.known / in_own_arm(chance, block.treated)
        return Scores(propensity, inverse, plain, control_responses(block, means, survey), standing)

    return score
