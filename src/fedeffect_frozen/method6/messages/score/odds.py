"""The Census's histogram of the odds of treatment, which shows how uneven the weights are."""

import math

import numpy as np

from ...exact.maths import floats, total
from ...exact.message import Message
from ...messages.learner.models import FIRST_LINE, INTERCEPT, SharedModels
from ...messages.learner.regressions import TREATMENT
from ...messages.request import header_of
from ...messages.score.census import NOISE
from ...messages.score.sealed import part
from ...messages.sums import Part
from ...study.model import Question

DOUBLINGS = np.arange(-10, 11)
"""Of the network's odds. A patient is shared between the two that are on either side of her own."""
_EVEN = 2.0
"""With a lesser variance of the log odds, the limits for even weights take too little to matter."""


def may_be_uneven(question: Question, models: SharedModels) -> bool:
    """Whether the covariates or the sites sway treatment enough for the weights to be worth counting."""
    if question.proxies:  # whose weights come from a bridge
        return False
    by_terms = total((np.square(models.coefficients[TREATMENT]) * models.mean_squares)[FIRST_LINE:])
    return bool(by_terms + models.own_variances[TREATMENT, INTERCEPT] > _EVEN)


def odds_parts(request: Message) -> tuple[Part, ...]:
    """Those of a Census request. The rows are the cohort's, and then each subgroup's."""
    question = header_of(request).question
    if not (request.arrays and may_be_uneven(question, SharedModels.of(request))):
        return ()
    subgroups = len(question.subgroups)
    noise = NOISE * floats([1.0, *[math.sqrt(subgroups)] * subgroups])
    return (part("odds", noise[:, None] * np.ones(len(DOUBLINGS))),)
