"""What the learner is told about a study."""

from fedeffect.messages.cohort.encoding import Encoding
from fedeffect.messages.learner import regressions
from fedeffect.messages.learner.problem import NuisanceProblem
from fedeffect.study.model import Estimand, Question

TREATMENT, OUTCOME = 0, 1
GUIDES = slice(0, 2)
"""The places of the two models for which terms are sought. The others use the same terms."""


class Problem(NuisanceProblem, frozen=True):
    estimand: Estimand


def problem_of(question: Question, encoding: Encoding, estimand: Estimand) -> Problem:
    listed = regressions.problem(question, encoding)
    return Problem(listed.covariates, listed.models, listed.features, listed.seed, estimand)
