"""Whether a study could shape its continuous outcome for a chosen patient, and how far that could go.

Both answers come from the question and from whole columns, so no chosen patient's value changes them.
"""

from collections.abc import Callable

import numpy as np

from fedeffect.study.computing import Typed, typed, typed_operands
from fedeffect.study.conditions import COMPARISONS, Condition, conjuncts
from fedeffect.study.derived import Formulas, sources
from fedeffect.study.formulas import ColumnReference, Formula, Operation, names
from fedeffect.study.model import Question
from fedeffect.study.ranges import Range, range_of
from fedeffect.study.roles import condition_of, formulas
from fedeffect.study.table import Table

_MOST_DEGREE = 4  # a judgement: `weight / (height * height)` has 3, and picking out a patient takes far more


def is_shaped(question: Question) -> bool:
    """Whether the outcome's formula could pick out a patient, or the rest of the study could leave one
    patient as the only one whose outcome the models do not foresee."""
    derived = formulas(question)
    own, degree = sources([question.outcome], derived), _degree(ColumnReference(question.outcome), derived)
    cohort = conjuncts(condition_of(question, question.cohort)) if question.cohort else ()
    covariates = [sources([name], derived) for name in question.described]
    mixed = [each for each in (*(sources(names(c), derived) for c in cohort), *covariates) if len(each) > 1]
    treatment = sources(names(condition_of(question, question.treatment)), derived)
    others = [treatment, *mixed, *(covariates if degree > 1 else ())]
    return degree > _MOST_DEGREE or any(own & each for each in others)


def outcome_range(question: Question, table: Table, measure: Callable[[Typed], Range]) -> Range:
    """Bounds on the outcome, for any patient. `measure` gives a plain formula's range over the whole table.

    A formula with no bounds, such as a quotient of differences, is given those of its largest part.
    """
    derived, measured = formulas(question), [0.0]

    def bounds(formula: Formula, computed: Typed) -> Range:
        if isinstance(formula, Condition):
            return Range(0.0, 1.0)
        if _degree(formula, derived) <= _MOST_DEGREE:
            measured.extend(found := measure(computed))
            return found
        if isinstance(formula, ColumnReference):
            return bounds(derived[formula.name], computed)
        assert isinstance(formula, Operation)
        if formula.operator in COMPARISONS:
            return Range(0.0, 1.0)
        parts = list(map(bounds, formula.operands, typed_operands(formula, table.kinds.__getitem__)))
        if formula.operator == "sqrt":
            return Range(*np.sqrt(np.maximum(parts[0], 0.0)))
        ends = [*range_of(formula.operator, parts)]
        if formula.operator in ("least", "greatest"):  # an operand stands alone where the others are blank
            varying = [part for part in parts if part.low < part.high]
            ends += [end for part in parts if len(varying) > 1 or part not in varying for end in part]
        return Range(np.fmin.reduce(ends), np.fmax.reduce(ends))

    outcome = ColumnReference(question.outcome)
    found = bounds(outcome, typed(outcome, table.kinds.__getitem__))
    largest = np.fmax.reduce(np.abs(measured))
    return found if np.isfinite(found).all() else Range(-largest, largest)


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
