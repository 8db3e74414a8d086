"""The conventions for columns whose blanks a study reads as an answer, and not as unknown."""

from collections.abc import Iterator

from fedeffect.messages.cohort.fillers import Filled
from fedeffect.planning.cohort.registered import RegisteredSites
from fedeffect.study.derived import sources
from fedeffect.study.formulas import Operation, names, nodes
from fedeffect.study.grammar import parse_condition
from fedeffect.study.model import Question
from fedeffect.study.roles import Role, every_test, formulas, reads


def agree_filled(question: Question, registered: RegisteredSites) -> Iterator[Filled]:
    read: dict[Role, set[str]] = {}
    for role, columns in _answering(question):
        read.setdefault(role, set()).update(sources(columns, formulas(question)))
    for role, names_read in sorted(read.items()):
        described = {column: registered.descriptions(column) for column in sorted(names_read)}
        yield from filter(None, (Filled.among(column, role, described) for column in described))


def _answering(question: Question) -> Iterator[tuple[Role, list[str]]]:
    """Those under IS NULL, COALESCE, LEAST or GREATEST, and a competing event's.

    COALESCE between columns gives the same thing from another source. A follow-up time is the exception,
    where it gives the end of follow-up for want of an event's date.
    """
    yield from ((role, [test.column]) for role, test in every_test(question) if test.operator == "blank")
    if question.follow_up and question.follow_up.competing:
        yield "follow_up", [*parse_condition(question.follow_up.competing).columns()]
    derived = formulas(question)
    for role, column in reads(question):
        for node in nodes(derived[column]) if column in derived else ():
            if isinstance(node, Operation) and node.operator in ("coalesce", "least", "greatest"):
                choices = sum(bool(names(each)) for each in node.operands)
                if choices == 1 or role == "follow_up" or (role, node.operator) == ("outcome", "greatest"):
                    yield role, names(node)
