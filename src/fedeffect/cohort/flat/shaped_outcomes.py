"""Whether a study could shape its continuous outcome for a chosen patient, and how far that could go.

Both answers come from the question and from plain columns, so no chosen patient's value changes them.
"""

from collections.abc import Callable
from functools import reduce
from typing import Literal

import numpy as np

from fedeffect.study.computing import Typed, typed, typed_operands
from fedeffect.study.conditions import COMPARISONS, Condition, conjuncts
from fedeffect.study.dates import TEMPORAL
from fedeffect.study.derived import Formulas, replaced, sources
from fedeffect.study.formulas import ColumnReference, Formula, Operation, names
from fedeffect.study.model import Question
from fedeffect.study.ranges import Range, range_of
from fedeffect.study.roles import condition_of, formulas
from fedeffect.study.table import Table

_MOST_DEGREE = 4  # a judgement: `weight / (height * height)` has 3, and picking out a patient takes far more

Reach = Literal["ends", "as a flag", "second ends", "either side", "bulk"]
"""How far a measured range goes: to the lowest and highest values; the same, or NaN with over two values;
to the next patient's at each end; as far as the further end on either side of the median, or NaN if too few
patients differ; or as far on either side as enough patients lie."""
Measure = Callable[[Typed, bool, Reach], Range]
"""Gives a formula's range over the study's cohort if asked, and otherwise over the whole table."""


def is_shaped(question: Question, table: Table, measure: Measure) -> bool:
    """Whether the outcome's formula could pick out a patient, or the rest of the study could leave one
    patient as the only one whose outcome the models do not foresee."""
    derived = formulas(question)
    own, degree = sources([question.outcome], derived), _degree(ColumnReference(question.outcome), derived)
    covariates = [sources([name], derived) for name in question.described]
    if degree > _MOST_DEGREE or chooses_by_outcome(question):
        return True
    if not any(own & each for each in covariates if len(each) > 1 or degree > 1):
        return False
    # Among bare formulas, no model foresees a column that no covariate reads, if many patients' differ.
    sharing = [name for name, each in zip(question.described, covariates, strict=True) if own & each]
    is_plain = all(_is_bare(ColumnReference(name), derived) for name in (question.outcome, *sharing))
    unread = own.difference(*covariates) if is_plain else set()
    columns = (typed(ColumnReference(name), table.kinds.__getitem__) for name in sorted(unread))
    return not any(np.isfinite(measure(each, True, "either side")).all() for each in columns)


def chooses_by_outcome(question: Question) -> bool:
    """Whether the treatment reads one of the outcome's columns, or a criterion mixes one with another."""
    derived = formulas(question)
    cohort = conjuncts(condition_of(question, question.cohort)) if question.cohort else ()
    mixed = [each for c in cohort if len(each := sources(names(c), derived)) > 1]
    treatment = sources(names(condition_of(question, question.treatment)), derived)
    return any(sources([question.outcome], derived) & each for each in (treatment, *mixed))


def outcome_ranges(question: Question, table: Table, measure: Measure) -> tuple[Range, Range, bool]:
    """Bounds on the outcome for any patient; the range that its columns make likely, or NaN if unknown; and
    whether that range may leave out rare values.

    Both are the whole table's, and the likely range has no operand blank. A formula with no bounds, such as
    a quotient of differences, is given those of its largest part, or its likely range.

    A range's end is one patient's value, which a function or a division around it could magnify. So there
    only bare parts are measured to their ends. A span between choices of dates is measured to either side,
    and the inverse of a divisor that may be zero by its bulk. All else is interval arithmetic, and so are the
    flags in a product that only a few patients have, since they would decide its range.
    """
    derived, measured = formulas(question), dict[tuple[Formula, Reach], Range]()
    kind_of, cancelling = table.kinds.__getitem__, list[Operation]()

    def taken(formula: Formula, computed: Typed, reach: Reach = "ends") -> Range:
        if (formula, reach) not in measured:
            measured[formula, reach] = measure(computed, False, reach)
        return measured[formula, reach]

    def is_rare(formula: Formula) -> bool:
        return has_rare_product(
            formula, derived, lambda part: taken(part, typed(part, kind_of), "either side")
        )

    def without_flags(formula: Formula, flags: list[Range]) -> Formula:
        """A product with 1 for each factor that is a flag, whose range is added to `flags`."""
        match part := _defined(formula, derived):
            case Operation("*", factors):
                return Operation("*", tuple(without_flags(each, flags) for each in factors))
            case Operation("/", (above, below)):
                return Operation("/", (without_flags(above, flags), below))
            case ColumnReference() if np.isfinite(
                ends := taken(part, typed(part, kind_of), "as a flag")
            ).all():
                flags.append(ends)
                return 1.0
        return part

    def bounds(formula: Formula, computed: Typed, is_likely: bool, is_inner: bool = False) -> Range:
        if isinstance(formula, Condition):
            return Range(0.0, 1.0)
        is_whole = _is_bare(formula, derived) or (not is_inner and _degree(formula, derived) <= _MOST_DEGREE)
        if is_whole and not is_rare(formula):
            return taken(formula, computed)
        if isinstance(formula, ColumnReference):
            return bounds(derived[formula.name], computed, is_likely, is_inner)
        assert isinstance(formula, Operation)
        if formula.operator in ("*", "/") and is_rare(formula):
            rest = without_flags(formula, flags := list[Range]())
            if flags:
                whole = bounds(rest, typed(rest, kind_of), is_likely, True)
                return reduce(lambda *pair: range_of("*", pair), flags, whole)
        operator, operands = formula.operator, typed_operands(formula, kind_of)
        if operator in COMPARISONS:
            return Range(0.0, 1.0)
        is_span = operator == "-" and operands[1].kind in TEMPORAL and _is_choice(formula.operands, derived)
        if is_span and is_likely and np.isfinite(span := taken(formula, computed, "either side")).all():
            return span
        is_inner |= operator not in ("+", "-")
        earlier = len(cancelling)
        parts = [bounds(*each, is_likely, is_inner) for each in zip(formula.operands, operands, strict=True)]
        if operator == "floor" or (operator in ("+", "-") and _may_cancel(operator, *parts)):
            cancelling.append(formula)
        if operator == "/":
            above, below = formula.operands
            # A floor only lessens a quotient. A shift towards zero could magnify a chosen few.
            is_plain = _is_bare(above, derived) and _follows_bare(below, derived) and not is_rare(above)
            if is_plain and not cancelling[earlier:]:
                return taken(formula, computed)
            if parts[1].low > 0 or parts[1].high < 0:
                if is_plain:
                    if (found := shifted(above, below, cancelling[earlier:], is_likely)) is not None:
                        return Range(*np.clip(range_of("/", parts), *found))
                elif (top := _as_shift(above, derived)) and _follows_bare(below, derived):
                    terms = [Operation("/", (each, below)) for each in top.operands]
                    ranges = [bounds(each, typed(each, kind_of), is_likely, True) for each in terms]
                    return Range(*np.clip(range_of("/", parts), *range_of(top.operator, ranges)))
            elif is_likely:
                inverse = Operation("/", (1.0, below))
                reach: Reach = "ends" if _is_bare(inverse, derived) else "bulk"
                operator, parts[1] = "*", taken(inverse, typed(inverse, kind_of), reach)
        if operator == "ln" and not parts[0].low > 0 and _is_bare(formula.operands[0], derived):
            return taken(formula, computed)
        if operator == "sqrt":
            return Range(*np.sqrt(np.maximum(parts[0], 0.0)))
        ends = [*range_of(operator, parts)]
        if operator in ("least", "greatest") and not is_likely:
            # An operand stands alone where the others are blank.
            varying = [part for part in parts if part.low < part.high]
            ends += [end for part in parts if len(varying) > 1 or part not in varying for end in part]
        return Range(np.fmin.reduce(ends), np.fmax.reduce(ends))

    def shifted(above: Formula, below: Formula, shifts: list[Operation], is_likely: bool) -> Range | None:
        """The quotient without its divisor's shifts, times the most that they magnify anyone's."""
        varying: dict[Formula, Formula] = {each: next(filter(names, each.operands)) for each in shifts}
        plain = replaced(below, derived, varying)
        if not bounds(plain, typed(plain, kind_of), is_likely, True).low > 0:
            return None
        factors = Operation("/", (above, plain)), Operation("/", (plain, below))
        return range_of("*", [taken(each, typed(each, kind_of)) for each in factors])

    computed = typed(outcome := ColumnReference(question.outcome), kind_of)
    found, likely = bounds(outcome, computed, False), bounds(outcome, computed, True)
    likely = likely if np.isfinite(likely).all() else Range(np.nan, np.nan)
    largest = np.fmax.reduce(np.abs([0.0, *likely, *(end for ends in measured.values() for end in ends)]))
    is_partial = np.isnan(likely.low) or any(reach == "bulk" for _, reach in measured)
    return found if np.isfinite(found).all() else Range(-largest, largest), likely, bool(is_partial)


def has_rare_product(formula: Formula, derived: Formulas, either_side: Callable[[Formula], Range]) -> bool:
    """Whether it multiplies columns whose product is the same for all but a few of the table's patients."""
    if not isinstance(formula := _defined(formula, derived), Operation):
        return False
    if formula.operator == "*" and all(map(names, formula.operands)):
        return bool(np.isnan(either_side(formula).low))
    return any(has_rare_product(each, derived, either_side) for each in formula.operands)


def _may_cancel(operator: str, first: Range, second: Range) -> bool:
    """Whether the sum or difference can be nearer to zero than one of its terms."""
    ends = np.r_[first, np.multiply(second, 1 if operator == "+" else -1)]
    return not ((ends >= 0).all() or (ends <= 0).all())


def _is_bare(formula: Formula, derived: Formulas) -> bool:
    """Whether it is a short product or quotient of stored columns, their differences and their short sums,
    or of the roots and absolute values of these.

    It has no constant with which to choose the patients at the ends of its range.
    """
    return _factors(formula, derived) <= _MOST_DEGREE


def _factors(formula: Formula, derived: Formulas) -> float:
    match _defined(formula, derived):
        case ColumnReference():
            return 1
        case Operation("*" | "/" | "sqrt" | "abs", operands):
            return sum(_factors(each, derived) for each in operands)
        case Operation("-", operands) if all(_addends(each, derived) == 1 for each in operands):
            return 1
        case Operation("+") if _addends(formula, derived) <= _MOST_DEGREE:
            return 1
        case Operation() | Condition() if sources(names(formula), derived):
            return np.inf
    return 0


def _addends(formula: Formula, derived: Formulas) -> float:
    """How many stored columns it adds up. It is infinite for any other formula."""
    match _defined(formula, derived):
        case ColumnReference():
            return 1
        case Operation("+", operands):
            return sum(_addends(each, derived) for each in operands)
    return np.inf


def _follows_bare(formula: Formula, derived: Formulas) -> bool:
    """Whether it is a bare formula, but for `FLOOR` and constants that shift, scale, cap or fill it."""
    match _defined(formula, derived):
        case Operation("/", (above, below)) if not names(below):
            return _follows_bare(above, derived)
        case Operation("+" | "-" | "*" | "least" | "greatest" | "coalesce" | "floor", operands):
            varying = [each for each in operands if names(each)]
            if len(varying) == 1 and _follows_bare(varying[0], derived):
                return True
    return _is_bare(formula, derived)


def _as_shift(formula: Formula, derived: Formulas) -> Operation | None:
    """Its operation, if that adds a constant to a bare formula or takes one from the other."""
    match _defined(formula, derived):
        case Operation("+" | "-", operands) as shift if not all(map(names, operands)):
            return shift if all(_is_bare(each, derived) for each in operands) else None
    return None


def _is_choice(dates: tuple[Formula, ...], derived: Formulas) -> bool:
    """Whether each reads one column, or chooses among dates that do."""

    def is_plain(date: Formula) -> bool:
        match _defined(date, derived):
            case Operation("least" | "greatest" | "coalesce", operands):
                return _is_choice(operands, derived)
        return max(_degree(date, derived), len(sources(names(date), derived))) <= 1

    return all(map(is_plain, dates))


def _defined(formula: Formula, derived: Formulas) -> Formula:
    while isinstance(formula, ColumnReference) and formula.name in derived:
        formula = derived[formula.name]
    return formula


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
