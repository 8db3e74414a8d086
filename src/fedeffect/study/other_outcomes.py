"""A study's outcomes beyond the main one, in the order in which cohorts and summaries hold them."""

from collections.abc import Mapping
from typing import NamedTuple

from msgspec import UNSET
from msgspec.structs import replace

from fedeffect.study.grammar import and_terms, parse_condition
from fedeffect.study.model import OutcomeType, Question
from fedeffect.study.omop.columns import NO_PRIOR_OUTCOME
from fedeffect.study.roles import uses, without_unused
from fedeffect.study.table import Kind


class Other(NamedTuple):
    text: str
    """A condition, or a continuous outcome's column."""
    kind: OutcomeType
    time: str | None
    """For survival: the column that has its time."""


def other_outcomes(question: Question) -> list[Other]:
    """The secondary outcomes, and then the negative controls.

    A negative control is an event. In a survival study it is timed only if it has a time of its own.
    """
    follow_up = question.follow_up
    times = (follow_up and follow_up.times) or {}
    others = []
    for text in question.secondary_outcomes or ():
        time = times.get(text, follow_up.time) if follow_up else None
        others.append(Other(text, question.outcome_type, time))
    for text in question.negative_controls:
        others.append(Other(text, "survival" if text in times else "binary", times.get(text)))
    return others


def every_outcome(question: Question) -> list[Other]:
    """The main one, and then the others. Their places here are their numbers."""
    main = Other(
        question.outcome, question.outcome_type, question.follow_up.time if question.follow_up else None
    )
    return [main, *other_outcomes(question)]


def untimed(question: Question) -> list[str]:
    """A survival study's secondary outcomes that name no time, and so take the main outcome's."""
    if question.follow_up is None:
        return []
    return [
        text for text in question.secondary_outcomes or () if text not in (question.follow_up.times or ())
    ]


def columns_of(other: Other) -> tuple[str, ...]:
    own = (other.text,) if other.kind == "continuous" else parse_condition(other.text).columns()
    return (*own, other.time) if other.time else own


def as_recorded(question: Question, kinds: Mapping[str, Kind]) -> Question:
    """The question without the other outcomes that need a column in which a site has no value."""
    others = other_outcomes(question)
    kept = {other.text for other in others if all(kinds[name] != "blank" for name in columns_of(other))}
    follow_up = question.follow_up
    if follow_up and follow_up.times:
        times = {text: time for text, time in follow_up.times.items() if text in kept}
        follow_up = replace(follow_up, times=times or UNSET)
    recorded = replace(
        question,
        secondary_outcomes=tuple(text for text in question.secondary_outcomes or () if text in kept) or UNSET,
        negative_controls=tuple(text for text in question.negative_controls if text in kept),
        follow_up=follow_up,
    )
    return without_unused(recorded)


def only_for_other_outcomes(question: Question) -> set[str]:
    """The table's columns that nothing else reads."""
    return {column for _, column in uses(question)} - {column for _, column in uses(modelled(question))}


def for_every_outcome(question: Question) -> Question:
    """The question with all who are at risk of any outcome in its cohort.

    In a design, a prior main outcome leaves a patient out of that outcome alone.
    """
    if not (question.is_omop and question.cohort and other_outcomes(question)):
        return question
    terms = (term for term in and_terms(question.cohort) if term != NO_PRIOR_OUTCOME)
    return replace(question, cohort=" AND ".join(terms))


def modelled(question: Question) -> Question:
    """The question without the further outcomes, which a site encodes apart."""
    question = for_every_outcome(question)
    follow_up = question.follow_up and replace(question.follow_up, times=UNSET)
    alone = replace(
        question, secondary_outcomes=UNSET, secondary_bounds=UNSET, negative_controls=(), follow_up=follow_up
    )
    return without_unused(replace(alone, estimand=question.resolved_estimand))
