"""Finds whether a study's cohort is of one sex."""

from collections import Counter

from fedeffect.messages.cohort.column_names import is_sex
from fedeffect.messages.cohort.description import PROBABILITIES, Description, Kind
from fedeffect.planning.cohort.derived_scale import MadeUp
from fedeffect.planning.cohort.registered import RegisteredSites
from fedeffect.study.computing import WithDerived
from fedeffect.study.conditions import All, ColumnMismatch, Condition, Not
from fedeffect.study.model import Question
from fedeffect.study.roles import condition_of, formulas, uses
from fedeffect.study.table import Table, read_columns


def columns_of_one_sex(question: Question, registered: RegisteredSites) -> set[str]:
    """The columns named as a sex, of whose two commonest values the cohort bars one, whatever else is so."""
    if not question.cohort:
        return set()
    found, cohort = set(), condition_of(question, question.cohort)
    for column in (name for role, name in uses(question) if role == "cohort" and is_sex(name)):
        patients: Counter[str] = Counter()
        sites = registered.descriptions(column).values()
        for site in sites:
            patients.update(site.levels)
        is_number = all(site.numeric for site in sites if site.levels)
        for sex, _ in patients.most_common(2):
            patient = MadeUp({column: _everyone(sex, is_number)})
            try:
                if not _may_be(cohort, True, WithDerived(patient, formulas(question))):
                    found.add(column)
            except ColumnMismatch:  # each site refuses it by name
                continue
    return found


def _everyone(value: str, is_number: bool) -> Description:
    if is_number:
        return Description(Kind.NUMBER, 1, cuts=(float(value),) * len(PROBABILITIES))
    return Description(Kind.TEXT, 1, levels={value: 1})


def _may_be(condition: Condition, wanted: bool, patient: Table) -> bool:
    """Whether a patient can have this answer, given any values in the columns that their table lacks."""
    if isinstance(condition, Not):
        return _may_be(condition.operand, not wanted, patient)
    if isinstance(condition, All):
        return (all if wanted else any)(_may_be(each, wanted, patient) for each in condition.operands)
    if not patient.kinds.keys() >= set(condition.columns()):
        return True
    truth = condition.evaluate(read_columns(patient, condition.columns(), 0, 1))
    return bool((truth if wanted else ~truth).holds[0])
