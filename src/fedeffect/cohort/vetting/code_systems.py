"""Refuses a cohort that is partly coded in another revision of ICD than the one that a study names."""

import numpy as np

from fedeffect.cohort.vetting.deciding_blanks import batches
from fedeffect.disclosure.decisions import is_enough, patients_among
from fedeffect.messages.cohort.conventions import System
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.study.model import Question
from fedeffect.study.table import Labels, Table

_MOST_OTHER = 0.05  # of the patients with a code of either system; a judgement


def check(question: Question, system: System, table: Table, limits: Limits) -> None:
    column, kinds, counts = system.column, None, np.zeros(2, int)
    for keys, columns, cohort in batches(question, table, {column}):
        if not isinstance(values := columns[column], Labels):
            return
        if kinds is None:  # the last is for a blank
            kinds = np.array(
                [[*map(test, values.levels), False] for test in (system.is_usual, system.is_other)]
            )
        if not kinds[1].any():
            return
        counts += [patients_among(cohort & kind[values.codes], keys) for kind in kinds]
    about = "other system", system, question.cohort, question.derived or {}
    if is_enough(int(counts[1]), limits, *about, least=_MOST_OTHER * counts.sum()):
        raise NotEstimable(
            f"Column {column!r} is partly in another system of codes here, as after a change to a newer "
            "revision of ICD. Name both systems' codes in the condition, limit the cohort to the years of "
            "one, or recode it in the site's mapping."
        )
