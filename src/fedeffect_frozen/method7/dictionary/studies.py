"""Checks a study against the dictionary and the columns that sites offer, before any site does work."""

from ..dictionary.model import NOTHING_DECLARED, Dictionary
from ..study.model import Question
from ..study.roles import uses


def entries_for(question: Question, dictionary: Dictionary) -> Dictionary:
    """The part of the dictionary that a study keeps. A design defines its own columns, so it keeps none."""
    if not question.intake.is_mapped:
        return NOTHING_DECLARED
    return dictionary.about(column for _, column in uses(question))
