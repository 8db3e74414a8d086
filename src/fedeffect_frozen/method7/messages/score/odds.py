"""The Census's histogram of the odds of treatment, which shows how uneven the weights are."""

import math

import numpy as np

from ...exact.maths import exp, floats, total
from ...exact.message import Message
from ...messages.learner.models import FIRST_LINE, INTERCEPT, SharedModels
from ...messages.learner.regressions import TREATMENT
from ...messages.request import header_of
from ...messages.score.census import NOISE
from ...messages.score.design_effects import DOUBLINGS
from ...messages.score.sealed import part
from ...messages.sums import Part
from ...study.model import Question

_STEEPEST = 5.0  # log odds, beyond which a weight is held
_EVEN = 2.0
"""With a lesser variance of the log odds, the limits for even weights take too little to matter."""


def may_be_uneven(question: Question, models: SharedModels) -> bool:
    """Whether the covariates or the sites sway treatment enough for the weights to be worth counting."""
    if not question.design.has_inverse_weights:
        return False
    # A gentle slope adds its square. A steep one in a rare flag adds far more, as it does to the weights.
    slopes = exp(models.coefficients[TREATMENT].clip(-_STEEPEST, _STEEPEST))
    by_terms = total(((slopes + 1 / slopes - 2) * models.mean_squares)[FIRST_LINE:])
    return bool(by_terms + models.own_variances[TREATMENT, INTERCEPT] > _EVEN)


def odds_parts(request: Message) -> tuple[Part, ...]:
    """Those of a Census request."""
    question = header_of(request).question
    if not (request.arrays and may_be_uneven(question, SharedModels.of(request))):
        return ()
    subgroups = len(question.subgroups)
    noise = NOISE * floats([1.0, 1.0, *[math.sqrt(subgroups)] * subgroups])
    return (part("odds", noise[:, None] * np.ones(len(DOUBLINGS))),)
