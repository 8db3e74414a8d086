"""What the learner is told about a study."""

from typing import Literal

from fedeffect.messages.cohort.encoding import Encoding
from fedeffect.messages.learner import regressions
from fedeffect.messages.learner.problem import NuisanceProblem
from fedeffect.study.model import Question

Estimand = Literal["ate", "att", "overlap"]

TREATMENT, OUTCOME = 0, 1
GUIDES = slice(0, 2)
"""The places of the two models for which terms are sought. The others use the same terms."""


class Problem(NuisanceProblem, frozen=True):
    """The covariates are sorted by name, so that their order in the study cannot matter."""

    order: tuple[int, ...]
    """For each covariate, its row of `ModelRows.codes`."""
    estimand: Estimand


def problem_of(question: Question, encoding: Encoding, estimand: Estimand) -> Problem:
    listed = regressions.problem(question, encoding)
    names = [(0, column.name) for column in encoding.columns]
    names += [(1, encoding.columns[index].name) for index in encoding.plain]
    names += [(2, encoding.columns[index].name) for index in encoding.crowded]
    order = tuple(sorted(range(len(names)), key=names.__getitem__))
    covariates = tuple(listed.covariates[row] for row in order)
    return Problem(covariates, listed.models, listed.features, listed.seed, order, estimand)
