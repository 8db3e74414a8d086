"""The steps and criteria by which rows leave a cohort, in the order in which summaries count them."""

from fedeffect.study.grammar import and_terms
from fedeffect.study.model import Question
from fedeffect.study.omop import columns

STEPS = ("outside the cohort", "treatment unknown", "follow-up ended by the landmark", "outcome unknown")
"""Rows leave the cohort at the first three steps. Those with an unknown outcome stay in it, and the rows with
an outcome are weighted to stand for them."""

MOST_CRITERIA = 32
"""A site keeps two bits a row for each of a cohort's AND terms, so their number is capped, by judgement. Any
further ones count with the last."""

ROW_LIMIT = "rows_per_patient = "
"""Begins the name of the last criterion, in a study that has that key."""

_BROKEN_RULES = {
    None: "Other criteria, with too few at any site to place",
    columns.ONE_DRUG: "Started both drugs on day 0",
    columns.OBSERVED: "Not alive and under observation on day 0, or too little prior observation",
    columns.IN_PERIOD: "Outside the study period",
    columns.UNTREATED: "Still on the treatment from before day 0",
    columns.STAYED: "Discharged or dead by the landmark",
    columns.FOLLOWED: "Dead or no longer observed by the landmark",
    columns.NO_PRIOR_OUTCOME: "Had the outcome before",
}


def cause_of_loss(criterion: str | None) -> str:
    if criterion and criterion.startswith(ROW_LIMIT):
        return f"Beyond a patient's limit of {criterion.removeprefix(ROW_LIMIT)}"
    return _BROKEN_RULES.get(criterion, f"Did not meet {criterion}")


def leading_criteria(question: Question) -> list[str]:
    """The first criterion, the first two, and so on up to them all."""
    terms = criteria(question)
    return [" and ".join(terms[: at + 1]) for at in range(len(terms))]


def criteria(question: Question) -> tuple[str, ...]:
    """The cohort's top-level AND terms, as the analyst wrote them."""
    terms = and_terms(question.cohort) if question.cohort else ()
    if len(terms) <= MOST_CRITERIA:
        return terms
    return (*terms[: MOST_CRITERIA - 1], " AND ".join(terms[MOST_CRITERIA - 1 :]))
