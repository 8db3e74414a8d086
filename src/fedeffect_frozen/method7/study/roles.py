"""Which columns a study uses, and for what."""

import threading
from collections.abc import Callable, Iterator
from typing import Literal, TypeVar

from cachetools import LRUCache, cached
from msgspec import UNSET, json
from msgspec.structs import replace

from ..study.conditions import Condition, Test
from ..study.derived import Formulas, behind, gather, sources, written_out
from ..study.formulas import ColumnReference, nodes
from ..study.grammar import parse_condition
from ..study.model import Question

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


def condition_of(question: Question, text: str) -> Condition:
    """One of its conditions, with those that it names written out."""
    return written_out(parse_condition(text), formulas(question) if question.derived else {})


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


def without_unused(study: Q) -> Q:
    """Drops the derived columns that the study does not read, so that they cannot change its digest."""
    read = {column for _, column in reads(study)}
    return replace(
        study, derived={n: text for n, text in (study.derived or {}).items() if n in read} or UNSET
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


def _within_formulas(question: Question, kind: type[T]) -> Iterator[tuple[Role, T]]:
    derived = formulas(question)
    for role, column in reads(question) if derived else ():
        if column in derived:
            yield from ((role, node) for node in nodes(derived[column]) if isinstance(node, kind))
