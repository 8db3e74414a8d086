"""Whether an entry study leaves out the patients who are already on its treatment."""

import numpy as np

from fedeffect.study.computing import WithDerived
from fedeffect.study.conditions import Test
from fedeffect.study.derived import behind, sources, written_out
from fedeffect.study.grammar import and_terms, parse_condition
from fedeffect.study.model import Question
from fedeffect.study.omop import columns
from fedeffect.study.omop.design import Design
from fedeffect.study.roles import formulas
from fedeffect.study.table import is_blank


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
    lookbacks = {name: each for name, each in design.lookbacks.items() if each.concepts == treatment}
    flags = {treatment, design.flag(treatment)}
    recent = flags | {name for name, each in lookbacks.items() if each.days[0] < 0 <= each.days[1] + 1}
    zeros = flags | {name for name, each in lookbacks.items() if each.take != "latest"}
    derived = formulas(question)

    def shuts_out_a_patient_with_no_record(test: Test, sign: bool) -> bool:
        if recent.isdisjoint(read := sources([test.column], derived)):
            return False
        from fedeffect.study.memory import MemoryTable  # it loads Arrow, which a node can start without

        cells = {name: np.array([0.0 if name in zeros else np.nan]) for name in read}
        row = MemoryTable(np.zeros(1, np.uint64), cells)
        needed = behind(test.column, derived)
        table = WithDerived(row, {name: each for name, each in derived.items() if name in needed})
        value = table.read(test.column, 0, 1)
        if test.operator == "blank" and not is_blank(value)[0]:  # a count, which no patient has blank
            return False
        truth = test.evaluate({test.column: value})
        return not (truth if sign else ~truth).holds[0]

    cohort = written_out(parse_condition(question.cohort), derived)
    return any(shuts_out_a_patient_with_no_record(*each) for each in cohort.signed_tests())
