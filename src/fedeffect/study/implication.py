"""Whether a cohort's criteria, by their text alone, keep a condition from failing."""

from collections.abc import Sequence

import numpy as np

from fedeffect.study.conditions import Condition, conjuncts
from fedeffect.study.table import to_precision


def cannot_fail(condition: Condition, criteria: Sequence[Condition]) -> bool:
    """True only if that is certain: each part is a criterion, or follows from those on its one number."""
    return all(part in criteria or _follows(part, criteria) for part in conjuncts(condition))


def implies(given: Condition, condition: Condition) -> bool:
    """True only if that is certain. A condition that cannot fail may still be unknown for a blank."""
    blanks = {column: np.array([np.nan]) for column in (*given.columns(), *condition.columns())}
    is_unsure = given.evaluate(blanks).holds & ~condition.evaluate(blanks).holds
    return cannot_fail(condition, [given]) and not is_unsure.any()


def _follows(part: Condition, criteria: Sequence[Condition]) -> bool:
    """Tries a blank, each constant, and a value on either side of it."""
    if len(part.columns()) > 1 or not _is_of_numbers(part):
        return False
    alike = [each for each in criteria if each.columns() == part.columns() and _is_of_numbers(each)]
    tests = [test for each in (part, *alike) for test in each.tests()]
    if any(test.operator == "flag" for test in tests):
        values = np.array([0.0, 1.0])
    else:
        marks = np.unique([float(constant) for test in tests for constant in test.constants] + [-1e30, 1e30])
        values = np.append(marks, (marks[1:] + marks[:-1]) / 2)
    columns = {part.columns()[0]: to_precision([*values, np.nan]).astype(np.float64)}
    fails = (~part.evaluate(columns)).holds
    return not np.all([fails, *(each.evaluate(columns).holds for each in alike)], 0).any()


def _is_of_numbers(condition: Condition) -> bool:
    return not any(isinstance(constant, str) for test in condition.tests() for constant in test.constants)
