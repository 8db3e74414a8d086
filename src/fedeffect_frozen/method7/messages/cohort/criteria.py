"""The steps and criteria by which rows leave a cohort, in the order in which summaries count them."""

from ...study.grammar import and_terms
from ...study.model import Question

STEPS = ("outside the cohort", "treatment unknown", "follow-up ended by the landmark", "outcome unknown")
"""Rows leave the cohort at the first three steps. Those with an unknown outcome stay in it, and the rows with
an outcome are weighted to stand for them."""

MOST_CRITERIA = 32
"""A site keeps two bits a row for each of a cohort's AND terms, so their number is capped, by judgement. Any
further ones count with the last."""

ROW_LIMIT = "rows_per_patient = "
"""Begins the name of the last criterion, in a study that has that key."""


def criteria(question: Question) -> tuple[str, ...]:
    """The cohort's top-level AND terms, as the analyst wrote them."""
    terms = and_terms(question.cohort) if question.cohort else ()
    if len(terms) <= MOST_CRITERIA:
        return terms
    return (*terms[: MOST_CRITERIA - 1], " AND ".join(terms[MOST_CRITERIA - 1 :]))
