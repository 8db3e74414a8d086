"""Finds whether a study's cohort is of one sex."""

from collections import Counter
from contextlib import suppress

import numpy as np

from fedeffect.estimation.messages.cohort.column_names import is_sex
from fedeffect.estimation.planning.cohort.registered import RegisteredSites
from fedeffect.study.conditions import ColumnMismatch, conjuncts
from fedeffect.study.model import Question
from fedeffect.study.roles import condition_of
from fedeffect.study.table import Labels


def columns_of_one_sex(question: Question, registered: RegisteredSites) -> set[str]:
    """The columns named as a sex, of whose two commonest values some criterion of the cohort bars one."""
    found = set()
    for criterion in conjuncts(condition_of(question, question.cohort)) if question.cohort else ():
        column, *others = criterion.columns()
        if others or not is_sex(column):
            continue
        patients: Counter[str] = Counter()
        for site in registered.descriptions(column).values():
            patients.update(site.levels)
        sexes = tuple(sorted(level for level, _ in patients.most_common(2)))
        with suppress(ColumnMismatch):  # each site refuses it by name
            if not criterion.evaluate(
                {column: Labels(np.arange(len(sexes), dtype=np.int32), sexes)}
            ).holds.all():
                found.add(column)
    return found
