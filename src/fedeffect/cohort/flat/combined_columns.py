"""How far out an outcome's formula could put one of a cohort's patients, by combining its columns.

`hiv / (icu + 0.001)` is far out for anyone with HIV who is not in intensive care, and a cohort can leave just
two who are not. If the noise followed the values that the cohort has, it would show whether both have HIV.
So only single columns are measured in a cohort, each without its furthest patient.
"""

from fedeffect.cohort.flat.shaped_outcomes import Measure, Reach, chooses_by_outcome, has_rare_product
from fedeffect.study.computing import Typed, typed, typed_operands
from fedeffect.study.conditions import COMPARISONS, Condition
from fedeffect.study.dates import TEMPORAL
from fedeffect.study.derived import replaced, sources
from fedeffect.study.formulas import ColumnReference, Formula, Operation, names, nodes
from fedeffect.study.model import Question
from fedeffect.study.ranges import ANYTHING, Range, range_of
from fedeffect.study.roles import formulas
from fedeffect.study.table import Table


def combines_columns(question: Question) -> bool:
    """Whether the outcome reads several columns, and does more than add or subtract them."""
    return len(sources([question.outcome], formulas(question))) > 1 and not _is_sum(_outcome(question))


def common_range(question: Question, table: Table, measure: Measure) -> Range:
    """As far as enough of the table's patients reach, so that a cohort could leave a chosen few of them."""

    def taken(formula: Formula, reach: Reach = "either side") -> Range:
        return measure(typed(formula, table.kinds.__getitem__), False, reach)

    outcome = ColumnReference(question.outcome)
    return ANYTHING if has_rare_product(outcome, formulas(question), taken) else taken(outcome, "bulk")


def cohort_range(question: Question, table: Table, measure: Measure) -> Range:
    """By interval arithmetic, in which a span between dates, or an outcome that is a sum, is one column."""
    if chooses_by_outcome(question):
        return ANYTHING
    outcome, kind_of, measured = _outcome(question), table.kinds.__getitem__, dict[Formula, Range]()

    def column(formula: Formula, computed: Typed) -> Range:
        if formula not in measured:
            measured[formula] = measure(computed, True, "second ends")
        return measured[formula]

    def bounds(formula: Formula, computed: Typed) -> Range:
        if isinstance(formula, int | float):
            return Range(float(formula), float(formula))
        if isinstance(formula, Condition):
            return Range(0.0, 1.0)
        if not isinstance(formula, Operation):
            return column(formula, computed)
        operator, operands = formula.operator, typed_operands(formula, kind_of)
        if operator in COMPARISONS:
            return Range(0.0, 1.0)
        if operator == "-" and operands[1].kind in TEMPORAL:
            return column(formula, computed)
        parts = [bounds(*each) for each in zip(formula.operands, operands, strict=True)]
        if operator == "/" and parts[1].straddles(0) and formula.operands[1] in measured:
            inverse = Operation("/", (1.0, formula.operands[1]))
            operator, parts[1] = "*", column(inverse, typed(inverse, kind_of))
        return range_of(operator, parts)

    return (column if _is_sum(outcome) else bounds)(outcome, typed(outcome, kind_of))


def _outcome(question: Question) -> Formula:
    return replaced(ColumnReference(question.outcome), formulas(question), {})


def _is_sum(formula: Formula) -> bool:
    """Whether it only adds and subtracts different columns, in any units."""
    match formula:
        case Operation("*" | "/", (inner, int() | float())) | Operation("*", (int() | float(), inner)):
            return _is_sum(inner)
    is_plain = not any(
        isinstance(node, Condition) or (isinstance(node, Operation) and node.operator not in ("+", "-"))
        for node in nodes(formula)
    )
    return is_plain and len(read := names(formula)) == len(set(read))
