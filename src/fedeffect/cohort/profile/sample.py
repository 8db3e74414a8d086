"""A site's first few thousand cohort patients: a uniform sample, from which its columns are described."""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.flat.selection import first_rows, select
from fedeffect.exact.maths import Floats, coarse, total
from fedeffect.study.conditions import Mask
from fedeffect.study.model import Question
from fedeffect.study.table import Labels, Table, Values, spans

# Both sizes are judgements, between time and the precision of rare levels and tails.
PATIENTS = 65_536
CHECKED_PATIENTS = 16_384
"""Enough for a site to check its columns, though not to describe their tails."""


@dataclass(frozen=True)
class PatientSample:
    """One row a patient, so that a count of values is a count of patients."""

    table: Table
    picks: tuple[tuple[int, int, NDArray[np.intp]], ...]  # (start, stop, rows within that range)
    outcome: Floats
    treated: Mask

    @classmethod
    def of(cls, question: Question, table: Table, wanted: int = PATIENTS) -> "PatientSample":
        picks, outcomes, arms = [], [], []
        for start, stop in spans(table):
            selection = select(question, table, start, stop)
            rows = np.flatnonzero(selection.kept)
            rows = rows[first_rows(table.keys(start, stop)[rows])][:wanted]
            picks.append((start, start + int(rows.max(initial=0)) + 1, rows))
            outcomes.append(selection.outcome[rows])
            arms.append(selection.treated[rows])
            wanted -= len(rows)
            if wanted == 0:
                break
        return cls(table, tuple(picks), np.concatenate(outcomes), np.concatenate(arms))

    @classmethod
    def of_table(cls, table: Table, wanted: int = PATIENTS) -> "PatientSample":
        """A sample of all the table's patients, whatever the cohort. It has no outcome or arms."""
        picks = []
        for start, stop in spans(table, wanted):
            picks.append((start, stop, np.flatnonzero(first_rows(table.keys(start, stop)))[:wanted]))
            wanted -= len(picks[-1][2])
            if wanted == 0:
                break
        return cls(table, tuple(picks or [(0, 0, np.zeros(0, np.intp))]), np.zeros(0), np.zeros(0, bool))

    def read(self, column: str) -> Values:
        numbers, codes, levels = [], [], None
        for start, stop, rows in self.picks:
            values = self.table.read(column, start, stop)
            if isinstance(values, Labels):
                codes.append(values.codes[rows])
                levels = values.levels
            else:
                numbers.append(values if len(rows) == len(values) else values.take(rows))
        return np.concatenate(numbers) if levels is None else Labels(np.concatenate(codes), levels)


def in_order(values: Floats) -> Floats:
    """Sorted and without blanks. Absurd sizes are cut down so that their squares stay finite."""
    with np.errstate(over="ignore"):
        single = values.astype(np.float32)
    filled = len(values) - np.count_nonzero(np.isnan(single))
    ordered = np.sort(
        single if np.count_nonzero(single == values) == filled else values
    )  # singles are faster
    return np.clip(ordered[:filled].astype(np.float64, copy=False), -1e100, 1e100) + 0.0


def rough_spread(ordered: Floats) -> float:
    """A robust standard deviation: winsorised at 5% on each side, and scaled by 1.1 to suit a normal law."""
    outer = min(len(ordered) // 20 + 1, (len(ordered) - 1) // 2)
    inner = np.clip(ordered, ordered[outer], ordered[-1 - outer]) - ordered[len(ordered) // 2]
    deviations = inner - total(inner) / len(inner)
    return float(coarse(1.1 * np.sqrt(total(deviations * deviations) / len(inner)), 4))
