"""Whether a study could shape its continuous outcome for a chosen patient, and how far that could go.

Both answers come from the question and from plain columns, so no chosen patient's value changes them.
"""

from collections.abc import Callable
from typing import Literal

import numpy as np

from fedeffect.study.computing import Typed, typed, typed_operands
from fedeffect.study.conditions import COMPARISONS, Condition, conjuncts
from fedeffect.study.dates import TEMPORAL
from fedeffect.study.derived import Formulas, sources
from fedeffect.study.formulas import ColumnReference, Formula, Operation, names
from fedeffect.study.model import Question
from fedeffect.study.ranges import Range, range_of
from fedeffect.study.roles import condition_of, formulas
from fedeffect.study.table import Table

_MOST_DEGREE = 4  # a judgement: `weight / (height * height)` has 3, and picking out a patient takes far more

_Extent = Literal["any", "likely", "median"]


def is_shaped(question: Question) -> bool:
    """Whether the outcome's formula could pick out a patient, or the rest of the study could leave one
    patient as the only one whose outcome the models do not foresee."""
    derived = formulas(question)
    own, degree = sources([question.outcome], derived), _degree(ColumnReference(question.outcome), derived)
    covariates = [sources([name], derived) for name in question.described]
    others = [each for each in covariates if len(each) > 1 or degree > 1]
    return degree > _MOST_DEGREE or _chooses_by_outcome(question) or any(own & each for each in others)


def _chooses_by_outcome(question: Question) -> bool:
    """Whether the treatment reads one of the outcome's columns, or a criterion mixes one with another."""
    derived = formulas(question)
    cohort = conjuncts(condition_of(question, question.cohort)) if question.cohort else ()
    mixed = [each for c in cohort if len(each := sources(names(c), derived)) > 1]
    treatment = sources(names(condition_of(question, question.treatment)), derived)
    return any(sources([question.outcome], derived) & each for each in (treatment, *mixed))


def outcome_ranges(
    question: Question, table: Table, measure: Callable[[Typed, Question | None], tuple[Range, float]]
) -> tuple[Range, Range]:
    """Bounds on the outcome for any patient, and the range that its columns make likely, or NaN if unknown.

    `measure` gives a plain formula's range and median, over the whole table or a study's cohort. The likely
    range is the cohort's, unless that could be aimed, with each divisor at its median and no operand blank. A
    formula with no bounds, such as a quotient of differences, is given those of its largest part.
    Dates move together, so the likely range of a span between them is measured directly.
    """
    derived, measured = formulas(question), dict[tuple[Formula, bool], tuple[Range, float]]()
    cohort = question if question.cohort and not _chooses_by_outcome(question) else None
    outcome = ColumnReference(question.outcome)
    span = _span(outcome, derived, table)

    def bounds(formula: Formula, computed: Typed, extent: _Extent) -> Range:
        if isinstance(formula, Condition):
            return Range(0.0, 1.0)
        if _degree(formula, derived) <= _MOST_DEGREE or (formula == span and extent != "any"):
            among = None if extent == "any" else cohort
            if (key := (formula, among is None)) not in measured:
                measured[key] = measure(computed, among)
            found, median = measured[key]
            return Range(median, median) if extent == "median" else found
        if isinstance(formula, ColumnReference):
            return bounds(derived[formula.name], computed, extent)
        assert isinstance(formula, Operation)
        if formula.operator in COMPARISONS:
            return Range(0.0, 1.0)
        extents = [extent] * len(formula.operands)
        if formula.operator == "/" and extent == "likely":
            extents[1] = "median"
        parts = list(map(bounds, formula.operands, typed_operands(formula, table.kinds.__getitem__), extents))
        if formula.operator == "sqrt":
            return Range(*np.sqrt(np.maximum(parts[0], 0.0)))
        ends = [*range_of(formula.operator, parts)]
        if formula.operator in ("least", "greatest") and extent == "any":
            # An operand stands alone where the others are blank.
            varying = [part for part in parts if part.low < part.high]
            ends += [end for part in parts if len(varying) > 1 or part not in varying for end in part]
        return Range(np.fmin.reduce(ends), np.fmax.reduce(ends))

    computed = typed(outcome, table.kinds.__getitem__)
    found, likely = bounds(outcome, computed, "any"), bounds(outcome, computed, "likely")
    largest = np.fmax.reduce(np.abs([0.0, *(end for ends, _ in measured.values() for end in ends)]))
    return (
        found if np.isfinite(found).all() else Range(-largest, largest),
        likely if np.isfinite(likely).all() else Range(np.nan, np.nan),
    )


def _span(formula: Formula, derived: Formulas, table: Table) -> Formula | None:
    """The difference of two plain dates, or choices among them, if the formula varies with that alone.

    Beside another term, a span that is zero for all but one patient would pass for an outcome that many have.
    """
    if isinstance(formula, ColumnReference) and formula.name in derived:
        return _span(derived[formula.name], derived, table)
    if not isinstance(formula, Operation):
        return None
    if formula.operator == "-" and typed_operands(formula, table.kinds.__getitem__)[1].kind in TEMPORAL:
        dates = [date for end in formula.operands for date in _choices(end, derived)]
        is_plain = all(max(_degree(d, derived), len(sources(names(d), derived))) <= 1 for d in dates)
        return formula if is_plain else None
    varying = [each for each in formula.operands if names(each)]
    return _span(varying[0], derived, table) if len(varying) == 1 else None


def _choices(formula: Formula, derived: Formulas) -> tuple[Formula, ...]:
    match formula:
        case ColumnReference(name) if name in derived:
            return _choices(derived[name], derived)
        case Operation("least" | "greatest" | "coalesce", operands):
            return operands
    return (formula,)


def _degree(formula: Formula, derived: Formulas, *, divides: bool = False) -> float:
    """The most columns in one term of a sum of products. It is infinite for any other formula."""
    match formula:
        case ColumnReference(name):
            return _degree(derived[name], derived, divides=divides) if name in derived else 1
        case Operation("+" | "-" | "coalesce", operands) if not divides:
            return max(_degree(each, derived) for each in operands)
        case Operation("*" | "/" as operator, (first, second)):
            below = _degree(second, derived, divides=divides or operator == "/")
            return _degree(first, derived, divides=divides) + below
        case Operation() | Condition():
            return np.inf
    return 0
