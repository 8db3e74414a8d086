"""A study's continuous outcomes."""

from fedeffect.study.model import Question

FURTHEST_LABEL = 8.0
"""Standard deviations to which the models see an outcome, so that no extreme patient shows in them. The
scores read it in full. A judgement."""


def continuous_outcomes(question: Question) -> tuple[str, ...]:
    """The main outcome's column and then the secondary ones', or none if they are events."""
    if question.outcome_type != "continuous":
        return ()
    return (question.outcome, *(question.secondary_outcomes or ()))
