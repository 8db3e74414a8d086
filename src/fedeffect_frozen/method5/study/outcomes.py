"""A study's continuous outcomes."""

from ..study.model import Question


def continuous_outcomes(question: Question) -> tuple[str, ...]:
    """The main outcome's column and then the secondary ones', or none if they are events."""
    if question.outcome_type != "continuous":
        return ()
    return (question.outcome, *(question.secondary_outcomes or ()))
