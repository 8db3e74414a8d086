"""What the learner is told about a study."""

from fedeffect.exact.maths import Floats
from fedeffect.messages.cohort.encoding import Encoding
from fedeffect.messages.learner import regressions
from fedeffect.messages.learner.problem import Model, NuisanceProblem
from fedeffect.study.conditions import Mask
from fedeffect.study.model import Estimand, Question

TREATMENT, OUTCOME = 0, 1
GUIDES = slice(0, 2)
"""The places of the two models for which terms are sought. The others use the same terms."""

EVENT = "event"
"""The model of the event's hazard. The cohort's label in its place is the time at risk."""


class Problem(NuisanceProblem, frozen=True):
    estimand: Estimand
    trim: tuple[float, float] | None = None


def is_kept(trim: tuple[float, float] | None, propensity: Floats) -> Mask:
    low, high = trim or (0.0, 1.0)
    return (propensity >= low) & (propensity <= high)


def problem_of(question: Question, encoding: Encoding, estimand: Estimand) -> Problem:
    """A survival study has a hazard for each way of ending. The event's takes the place of "lived"."""
    listed = regressions.problem(question, encoding)
    hazards = {"censored": "censored", "competing": "competing", "lived": EVENT}
    models = tuple(
        Model(hazards[model.name], "log", by_arm=True) if model.name in hazards else model
        for model in listed.models
    )
    return Problem(listed.covariates, models, listed.features, listed.seed, estimand, question.trim or None)
