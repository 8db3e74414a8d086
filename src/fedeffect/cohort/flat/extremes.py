"""Counts the patients whose continuous outcome lies far out. Each counts once, by their furthest row."""

from collections.abc import Iterator

import numpy as np
from msgspec import structs
from numpy.typing import NDArray

from fedeffect.cohort import blocks
from fedeffect.cohort.flat.selection import first_rows, select
from fedeffect.cohort.workspace import Workspace
from fedeffect.exact.maths import Floats
from fedeffect.messages.cohort import distances
from fedeffect.messages.cohort.encoding import Encoding
from fedeffect.study.model import Question
from fedeffect.study.outcomes import continuous_outcomes
from fedeffect.study.table import Table, spans, to_precision


def distances_from(
    median: float, column: str, question: Question, table: Table, workspace: Workspace
) -> NDArray[np.int64]:
    counts = np.zeros(distances.SHAPE, np.int64)
    for lowest, highest in _patients_ends(column, question, table, workspace):
        furthest = np.where(highest - median >= median - lowest, highest, lowest)
        counts += distances.histogram(furthest - median)
    return counts


def cut_counts(question: Question, encoding: Encoding, table: Table, workspace: Workspace) -> Floats:
    """The patients whom the bounds cut, with a row for each continuous outcome."""
    columns = continuous_outcomes(question)
    cut = np.zeros((len(columns), distances.CUT_COUNTS))
    for row, column, outcome in zip(cut, columns, (encoding.outcome, *encoding.others), strict=False):
        low, high = to_precision(outcome.bounds).tolist()
        width = outcome.bounds[1] - outcome.bounds[0]
        for lowest, highest in _patients_ends(column, question, table, workspace):
            row += distances.cut_counts(np.maximum(low - lowest, highest - high) / width)
    return cut


def beyond_counts(question: Question, encoding: Encoding, table: Table, workspace: Workspace) -> Floats:
    """(continuous outcomes, below and above, bins): the patients beyond bounds that nobody declared."""
    columns = continuous_outcomes(question)
    counts = np.zeros((len(columns), 2, len(distances.DOUBLINGS)))
    for sides, column, outcome in zip(counts, columns, (encoding.outcome, *encoding.others), strict=False):
        if outcome.bounds_from != "profile":
            continue
        for ends in _patients_ends(column, question, table, workspace):
            for side, values, bound in zip(sides, ends, outcome.bounds, strict=True):
                if bound != outcome.centre:
                    side += distances.doubling_counts((values - outcome.centre) / (bound - outcome.centre))
    return counts


def _patients_ends(
    column: str, question: Question, table: Table, workspace: Workspace
) -> Iterator[tuple[Floats, Floats]]:
    """Each patient's lowest and highest value in the cohort, or NaN, for one block of rows at a time."""
    measured = structs.replace(question, outcome=column)

    def ends(start: int, stop: int) -> tuple[Floats, Floats]:
        selection = select(measured, table, start, stop)
        values = np.where(selection.kept, selection.outcome, np.nan).astype(np.float64)
        firsts = np.flatnonzero(first_rows(table.keys(start, stop)))
        if len(firsts) == len(values):
            return values, values
        return np.fmin.reduceat(values, firsts), np.fmax.reduceat(values, firsts)

    return blocks.each_block(ends, spans(table), workspace)
