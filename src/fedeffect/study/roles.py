"""Which columns a study uses, and for what."""

import threading
from collections.abc import Callable, Iterable, Iterator
from typing import Literal, TypeVar

from cachetools import LRUCache, cached
from msgspec import UNSET, json
from msgspec.structs import replace

from fedeffect.study.conditions import Condition, Test
from fedeffect.study.derived import (
    Formulas,
    behind,
    check_written_out,
    each_written_out,
    gather,
    sources,
    written_out,
)
from fedeffect.study.formulas import ColumnReference, names, nodes
from fedeffect.study.grammar import parse_condition
from fedeffect.study.model import FollowUp, Question

T = TypeVar("T")
Q = TypeVar("Q", bound=Question)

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
    "cluster",
]


_QUESTIONS_KEPT = 32  # a judgement


def _remembered(work: Callable[[Question], T]) -> Callable[[Question], T]:
    """Every check asks again, and walking long code lists each time would take a series minutes."""
    return cached(LRUCache(_QUESTIONS_KEPT), key=json.encode, lock=threading.Lock())(work)


@_remembered
def formulas(question: Question) -> Formulas:
    """The formulas of its derived columns."""
    return gather(question.derived or {}, [condition for _, condition in _as_written(question)])


def worked_out(question: Question) -> set[str]:
    """The derived columns that hold numbers, and not a condition's truth."""
    return {name for name, formula in formulas(question).items() if not isinstance(formula, Condition)}


def check_conditions(question: Question) -> None:
    check_written_out((condition for _, condition in _as_written(question)), formulas(question))


def condition_of(question: Question, text: str) -> Condition:
    """One of its conditions, with those that it names written out."""
    return written_out(parse_condition(text), formulas(question) if question.derived else {})


def conditions(question: Question) -> Iterator[tuple[Role, Condition]]:
    """Every part of the question that is true or false of a row, with named conditions written out."""
    derived = formulas(question) if question.derived else {}
    roles, written = zip(*_as_written(question), strict=True)
    return zip(roles, each_written_out(written, derived), strict=True)


def _as_written(question: Question) -> Iterator[tuple[Role, Condition]]:
    texts: list[tuple[Role, str | None]] = [
        ("cohort", question.cohort),
        ("treatment", question.treatment),
        ("outcome", None if question.outcome_type == "continuous" else question.outcome),
        ("follow_up", question.follow_up.competing if question.follow_up else None),
    ]
    if question.outcome_type != "continuous":
        texts += [("outcome", text) for text in question.secondary_outcomes or ()]
    texts += [("subgroup", text) for text in question.subgroups.values()]
    texts += [("negative_control", text) for text in question.negative_controls]
    return ((role, parse_condition(text)) for role, text in texts if text is not None)


def measures(question: Question) -> Iterator[tuple[Role, str]]:
    """The columns that must hold numbers."""
    if question.outcome_type == "continuous":
        yield "outcome", question.outcome
        yield from (("outcome", column) for column in question.secondary_outcomes or ())
    if question.follow_up:
        times = (*question.follow_up.endings, question.follow_up.treatment_time)
        yield from (("follow_up", column) for column in times if column is not None)


def named(question: Question) -> list[tuple[Role, str]]:
    """Each role and column pair that the question names outside [derived], once."""
    found = [(role, column) for role, condition in _as_written(question) for column in condition.columns()]
    found += measures(question)
    found += [("covariate", column) for column in question.covariates]
    found += [("modifier", column) for column in question.modifiers]
    found += question.design.columns
    if question.cluster:
        found.append(("cluster", question.cluster))
    return list(dict.fromkeys(found))


@_remembered
def reads(question: Question) -> tuple[tuple[Role, str], ...]:
    """The pairs of `named`, and each column behind a derived one, in that one's role."""
    derived = formulas(question)
    found = ((role, name) for role, column in named(question) for name in behind(column, derived))
    return tuple(dict.fromkeys(found))


def uses(question: Question) -> list[tuple[Role, str]]:
    """The pairs of `reads` whose columns are the table's own."""
    derived = formulas(question)
    return [(role, column) for role, column in reads(question) if column not in derived]


def acts(question: Question) -> Iterator[tuple[Role, str, str | None]]:
    """Every role in which a table's column can act, all of which a site's policy must allow.

    Beyond `uses`, each comes with the key of the study that gives the column that role.
    """
    yield from ((role, column, None) for role, column in uses(question))
    for role, columns, key in _further_roles(question):
        yield from ((role, column, key) for column in sorted(sources(columns, formulas(question))))


def _further_roles(question: Question) -> Iterator[tuple[Role, Iterable[str], str]]:
    if question.trim:  # it keeps patients by a function of their covariates
        yield "cohort", (*question.covariates, *question.modifiers), "trim"
    if question.design.selects_by_covariates:
        yield "cohort", question.covariates, question.design.folder
    if plan := question.follow_up:
        if plan.competing:  # a result gives its events and its risk
            yield "outcome", parse_condition(plan.competing).columns(), "follow_up.competing"
        if plan.landmark is not None:
            yield "cohort", _ending_follow_up(question, plan), "follow_up.landmark"
        if plan.treatment_time:
            yield "treatment", [plan.treatment_time], "follow_up.treatment_time"


def _ending_follow_up(question: Question, plan: FollowUp) -> Iterator[str]:
    """The columns that decide when an outcome's follow-up ends, and so who reaches a landmark."""
    yield plan.time
    yield from (plan.times or {}).values()
    yield from plan.on_treatment.columns if plan.on_treatment else ()
    if plan.competing and plan.competing_time:  # which counts only for those who lack the outcome
        yield plan.competing_time
        for event in (plan.competing, question.outcome):
            yield from parse_condition(event).columns()


@_remembered
def subgroup_families(question: Question) -> list[list[int]]:
    """The places, by name, of the subgroups that the covariates do not decide, by their other columns."""
    derived = formulas(question)
    others = {name: formula for name, formula in derived.items() if name not in question.covariates}
    families: dict[frozenset[str], list[int]] = {}
    for at, (_, condition) in enumerate(sorted(question.subgroups.items())):
        if columns := sources(parse_condition(condition).columns(), others) - {*question.covariates}:
            families.setdefault(frozenset(columns), []).append(at)
    return [*families.values()]


def unadjusted_subgroups(question: Question) -> list[int]:
    return sorted(at for family in subgroup_families(question) for at in family)


def profile_sources(question: Question) -> list[str]:
    """The table's columns from which derived modifiers and subgroups are worked out."""
    read = {column for role, column in uses(question) if role in ("modifier", "subgroup")}
    return sorted(read - {*question.modifiers})


def without_unused(study: Q) -> Q:
    """Drops the derived columns that the study does not read, so that they cannot change its digest."""
    read = {column for _, column in reads(study)}
    return replace(
        study, derived={n: text for n, text in (study.derived or {}).items() if n in read} or UNSET
    )


def selection_of(question: Question) -> Question:
    """A question that reads only what decides who is in the cohort. Its treatment is its outcome too."""
    treatment, cohort, derived = question.treatment, question.cohort, question.derived
    return without_unused(
        Question(
            treatment=treatment,
            outcome=treatment,
            outcome_type="binary",
            covariates=(),
            cohort=cohort,
            derived=derived,
        )
    )


def every_test(question: Question) -> Iterator[tuple[Role, Test]]:
    """Every test of a column, in a condition or within a derived column."""
    yield from ((role, test) for role, condition in _as_written(question) for test in condition.tests())
    yield from _within_formulas(question, Test)


def operands(question: Question) -> list[tuple[Role, str]]:
    """The table's columns whose values enter arithmetic, or a comparison with another column."""
    derived = formulas(question)
    found = ((role, column.name) for role, column in _within_formulas(question, ColumnReference))
    return [(role, name) for role, name in dict.fromkeys(found) if name not in derived]


def feeds_a_formula(question: Question, column: str) -> bool:
    return any(column in names(formula) for formula in formulas(question).values())


def _within_formulas(question: Question, kind: type[T]) -> Iterator[tuple[Role, T]]:
    derived = formulas(question)
    for role, column in reads(question) if derived else ():
        if column in derived:
            yield from ((role, node) for node in nodes(derived[column]) if isinstance(node, kind))
