"""Which columns a study uses, and for what."""

from collections.abc import Iterator
from typing import Literal

from fedeffect.study.conditions import Condition
from fedeffect.study.grammar import parse_condition
from fedeffect.study.model import Question

Role = Literal[
    "treatment",
    "outcome",
    "covariate",
    "modifier",
    "cohort",
    "subgroup",
    "negative_control",
    "proxy",
    "follow_up",
]


def conditions(question: Question) -> Iterator[tuple[Role, Condition]]:
    """Every part of the question that is true or false of a row."""
    texts: list[tuple[Role, str | None]] = [
        ("cohort", question.cohort),
        ("treatment", question.treatment),
        ("outcome", None if question.outcome_type == "continuous" else question.outcome),
        ("follow_up", question.follow_up.competing if question.follow_up else None),
    ]
    texts += [("subgroup", text) for text in question.subgroups.values()]
    texts += [("negative_control", text) for text in question.negative_controls]
    return ((role, parse_condition(text)) for role, text in texts if text is not None)


def measures(question: Question) -> Iterator[tuple[Role, str]]:
    """The columns that must hold numbers."""
    if question.outcome_type == "continuous":
        yield "outcome", question.outcome
    if question.follow_up:
        times = (question.follow_up.time, question.follow_up.treatment_time)
        yield from (("follow_up", column) for column in times if column is not None)


def uses(question: Question) -> list[tuple[Role, str]]:
    """Each role and column pair, once."""
    found = [(role, column) for role, condition in conditions(question) for column in condition.columns()]
    found += measures(question)
    found += [("covariate", column) for column in question.covariates]
    found += [("modifier", column) for column in question.modifiers]
    if question.proxies:
        found += [("proxy", column) for column in (*question.proxies.treatment, *question.proxies.outcome)]
    return list(dict.fromkeys(found))
