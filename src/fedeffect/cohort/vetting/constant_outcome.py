"""Refuses an outcome that a filler has made the same for everyone, so that the site would show no effect.

A hospital may truly have no events, or little else. So one outcome for all is not enough. Either most
patients elsewhere have the other, or a measurement that it reads has one value too. A stored flag that is
1 in every row is judged as one that is 0 in every row: by how many should have the other value.
"""

import numpy as np

from fedeffect.cohort.flat.selection import numbers, truth
from fedeffect.cohort.vetting.unrecorded import has_patients
from fedeffect.disclosure.decisions import is_enough, patients_among
from fedeffect.exact.maths import Floats
from fedeffect.exact.random import Keys
from fedeffect.messages.cohort.fillers import SURELY_EXPECTED, Varied
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.study.model import Question
from fedeffect.study.table import Labels, Table, spans

_LEAST_CELLS = 20
"""The patients with the one value, in smallest cells. A few others cannot be told from none, so they must be
a small share. It is a judgement."""


def check(question: Question, varied: Varied, table: Table, stop: int, limits: Limits) -> None:
    """Judges the table's first `stop` rows, whatever the cohort."""
    keys = table.keys(0, stop)
    if question.outcome_type == "continuous":
        outcomes = numbers(table, question.outcome, 0, stop)
    else:
        holds, known = truth(question.outcome, table, 0, stop)
        outcomes = np.where(known, holds, np.nan)
    answer = _only_value(outcomes, keys, limits, "outcome", question.outcome, question.derived or {})
    if answer is None or not has_patients(question, table, limits):
        return
    for column in varied.measured:
        values = table.read(column, 0, stop)
        if (
            not isinstance(values, Labels)
            and _only_value(np.asarray(values), keys, limits, column) is not None
        ):
            raise NotEstimable(
                f"Column {column!r} is the same for all or nearly all patients here, though not at other "
                "sites, so the outcome seems not to be recorded. Check the site's extract and mapping."
            )
    if (varied.least_noes or 0) * table.rows >= SURELY_EXPECTED and _is_all_ones(varied.column, table):
        raise NotEstimable(
            f"Column {varied.column!r} is the same for every patient here, though not at other sites, so "
            "it seems not to be recorded. Check the site's extract and mapping."
        )
    if answer in varied.unusual:
        raise NotEstimable(
            f"The outcome {question.outcome!r} is the same for all or nearly all patients here, though most "
            "at other sites have the other answer. Check the site's extract and mapping, and list any value "
            "that stands for a blank under `missing`."
        )


def _is_all_ones(column: str, table: Table) -> bool:
    values = (table.read(column, *span) for span in spans(table))
    return all(not isinstance(each, Labels) and (each == 1).all() for each in values)


def _only_value(values: Floats, keys: Keys, limits: Limits, *about: object) -> float | None:
    """The value that many patients have, if too few have any other."""
    filled = ~np.isnan(values)
    if not filled.any():
        return None
    middle = float(np.sort(values[filled])[filled.sum() // 2])
    same, others = patients_among(values == middle, keys), patients_among(filled & (values != middle), keys)
    is_many = is_enough(same, limits, "one value", about, least=_LEAST_CELLS * limits.min_cell)
    return middle if is_many and not is_enough(others, limits, "other values", about) else None
