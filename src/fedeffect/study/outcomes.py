"""A study's continuous outcomes, and whether it takes the main one as it finds it."""

from fedeffect.study.model import Question
from fedeffect.study.roles import uses

FURTHEST_LABEL = 8.0
"""Standard deviations to which the models see an outcome that the study shapes, so that a chosen patient does
not show in them. The scores read it in full. A judgement."""


def continuous_outcomes(question: Question) -> tuple[str, ...]:
    """The main outcome's column and then the secondary ones', or none if they are events."""
    if question.outcome_type != "continuous":
        return ()
    return (question.outcome, *(question.secondary_outcomes or ()))


def shapes_outcome(question: Question) -> bool:
    """Whether the study has a hand in its outcome's values, and so could put a chosen patient at a bound.

    It has if it computes the outcome, sets its bounds, or reads its column in a second role.
    """
    if question.outcome_type != "continuous":
        return False
    roles = [role for role, column in uses(question) if column == question.outcome]
    return roles != ["outcome"] or bool(question.outcome_bounds)
