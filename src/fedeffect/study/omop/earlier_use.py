"""Whether an entry study leaves out the patients who are already on its treatment."""

import numpy as np

from fedeffect.study.conditions import Test
from fedeffect.study.grammar import and_terms, parse_condition
from fedeffect.study.model import Question
from fedeffect.study.omop import columns
from fedeffect.study.omop.design import Design
from fedeffect.study.roles import uses


def leaves_out_the_treated(question: Question, design: Design) -> bool:
    """They cannot start it, so they stay only if the cohort asks for earlier users and lacks the rule."""
    if not design.entry:
        return False
    is_written = question.cohort and columns.UNTREATED in and_terms(question.cohort)
    return bool(is_written) or not asks_for_earlier_users(question, design)


def asks_for_earlier_users(question: Question, design: Design) -> bool:
    """Whether the cohort reads the treatment's records of the day before, other than to rule them out.

    A rule against recent records misses a long course that began sooner, so it is no rule on who goes on.
    """
    if not (design.entry and question.cohort):
        return False
    treatment = design.arms[1]
    if_none = dict.fromkeys((treatment, design.flag(treatment)), 0.0) | {
        name: np.nan if each.take == "latest" else 0.0
        for name, each in design.lookbacks.items()
        if each.concepts == treatment and each.days[0] < 0 <= each.days[1] + 1
    }

    def admits_none(test: Test, sign: bool) -> bool:
        truth = test.evaluate({test.column: np.array([if_none[test.column]])})
        return bool((truth if sign else ~truth).holds[0])

    tests = parse_condition(question.cohort).signed_tests()
    admits = [(test.column, admits_none(test, sign)) for test, sign in tests if test.column in if_none]
    against = {column for column, _ in admits} - {column for column, each in admits if not each}
    return any(role == "cohort" and name in if_none and name not in against for role, name in uses(question))
