"""How far out an outcome's formula could put a patient by combining columns in which she is not unusual.

`hiv / (icu + 0.001)` is far out for anyone with HIV who is not in intensive care, and a cohort can leave just
two who are not. If the noise followed only the values that occur, it would show whether both have HIV. So it
follows what the cohort's columns could give together, as far as many of the table's patients would reach.
"""

import math
from itertools import product

import numpy as np

from fedeffect.estimation.site.cohort.shaped_outcomes import Measure
from fedeffect.estimation.site.profile.sample import CHECKED_PATIENTS
from fedeffect.exact.maths import Floats
from fedeffect.study.computing import Typed, typed, typed_operands
from fedeffect.study.conditions import COMPARISONS, Condition
from fedeffect.study.dates import TEMPORAL
from fedeffect.study.derived import replaced, sources
from fedeffect.study.formulas import ColumnReference, Formula, Operation, nodes
from fedeffect.study.model import Question
from fedeffect.study.ranges import Range, range_of
from fedeffect.study.roles import formulas
from fedeffect.study.table import Table

_MOST_WAYS = 32  # to set the flags, each of which takes a pass over the table


def combined_reach(question: Question, table: Table, measure: Measure, median: float, usual: float) -> float:
    """That distance from the median, or 0 if it is within the `usual` reach of the cohort's own tail."""
    derived = formulas(question)
    outcome, kind_of = replaced(ColumnReference(question.outcome), derived, {}), table.kinds.__getitem__
    operators = {node.operator for node in nodes(outcome) if isinstance(node, Operation)}
    if operators <= {"+", "-", "coalesce"} or len(sources([question.outcome], derived)) < 2:
        return 0.0  # nothing in it magnifies one column against another
    cohort, measured = question if question.cohort else None, dict[Formula, Range]()

    def apart(formula: Formula, computed: Typed) -> Range:
        """By interval arithmetic, in which a span between dates counts as one column."""
        if isinstance(formula, Condition):
            return Range(0.0, 1.0)
        if isinstance(formula, int | float):
            return Range(float(formula), float(formula))
        if isinstance(formula, Operation):
            operands = typed_operands(formula, kind_of)
            if formula.operator in COMPARISONS:
                return Range(0.0, 1.0)
            if formula.operator != "-" or operands[1].kind not in TEMPORAL:
                parts = [apart(*each) for each in zip(formula.operands, operands, strict=True)]
                return range_of(formula.operator, parts)
        if formula not in measured:
            measured[formula] = measure(computed, cohort, "ends")
        return measured[formula]

    def distance(ends: Range) -> float:
        return float(np.fmax.reduce([0.0, ends.high - median, median - ends.low]))

    flags = _flags(outcome, table, measure)
    if not cohort and not flags:
        return 0.0
    low, high = apart(outcome, typed(outcome, kind_of))
    if distance(Range(low, high)) <= usual:
        return 0.0
    is_few = math.prod(map(len, flags.values())) <= _MOST_WAYS
    if is_few or not np.isfinite([low, high]).all():
        # The table does not show what a mix of flags gives if few have it, so everyone is given that mix.
        ways = [dict(zip(flags, way, strict=True)) for way in product(*flags.values())] if is_few else []
        rare = [way for way in ways if way and not (usual and _is_common(way, measure))]
        tried = (typed(replaced(outcome, derived, way), kind_of) for way in ({}, *rare))
        lows, highs = zip(*(measure(each, None, "bulk") for each in tried), strict=True)
        low, high = np.fmax(low, min(lows)), np.fmin(high, max(highs))
    return reach if (reach := distance(Range(low, high))) > usual else 0.0


def _flags(outcome: Formula, table: Table, measure: Measure) -> dict[Formula, list[float]]:
    """The columns of up to two numbers that it reads, with their values, blank included."""
    found: dict[Formula, list[float]] = {}
    for column in dict.fromkeys(node for node in nodes(outcome) if isinstance(node, ColumnReference)):
        if (computed := typed(column, table.kinds.__getitem__)).kind == "number":
            leading = np.unique(computed.values(table, 0, CHECKED_PATIENTS))
            if np.count_nonzero(~np.isnan(leading)) <= 2:
                found[column] = np.unique([*leading, *measure(computed, None, "ends")]).tolist()
    return found


def _is_common(way: dict[Formula, float], measure: Measure) -> bool:
    """Whether enough of the table's patients have these values of the flags, and enough have others."""

    def has(table: Table, start: int, stop: int) -> Floats:
        values = (typed(flag, table.kinds.__getitem__).values(table, start, stop) for flag in way)
        same = [np.isclose(*each, atol=0, equal_nan=True) for each in zip(values, way.values(), strict=True)]
        return np.where(np.all(same, axis=0), 1.0, 0.0)

    return bool(np.isfinite(measure(Typed("number", has), None, "either side")).all())
