"""A condition cannot fail only where the text of the criteria says so."""

import pytest

from fedeffect.study.conditions import conjuncts
from fedeffect.study.grammar import parse_condition
from fedeffect.study.implication import cannot_fail


@pytest.mark.parametrize(
    ("condition", "cohort", "expected"),
    [
        ("hospice = 0", "age > 18 AND NOT hospice", True),
        ("age > 18", "age >= 65", True),
        ("ward = 'icu'", "ward = 'icu' AND age > 18", True),
        ("age > 65", "age >= 65", False),
        ("stage = 0", "stage != 1", False),
        ("died = 0", "died IS NOT NULL", False),
        ("hospice = 0", "hospice = 0 OR age > 18", False),
        ("age IS NOT NULL", "hospice", False),
    ],
)
def test_what_a_cohort_implies(condition, cohort, expected):
    assert cannot_fail(parse_condition(condition), [*conjuncts(parse_condition(cohort))]) == expected
