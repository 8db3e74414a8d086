"""Top-codes the one patient whose continuous outcome dwarfs everyone else's at the site.

No unbiased sum can hide such a value: noise on its scale would still name the hospital. So it is brought in
to the next patient's. That is done only where the site's own tail makes it surprising, so that skewed
outcomes keep their means. Two or more extreme patients are summed in full, with noise on their scale.
"""

from dataclasses import dataclass

import numpy as np

from fedeffect.estimation.messages.protocol import Limits
from fedeffect.estimation.site import blocks
from fedeffect.estimation.site.cohort.selection import first_rows, select
from fedeffect.estimation.site.profile.sample import PatientSample, in_order
from fedeffect.estimation.site.workspace import Workspace
from fedeffect.exact.maths import Floats, exp, log, total
from fedeffect.study.model import Question
from fedeffect.study.roles import formulas
from fedeffect.study.table import spans

# The constants are judgements, between hiding a patient and biasing a mean. journal/noise.md measures both.
_TAIL = 22  # the largest values, from which the tail's index is estimated
_SURPRISE = 4.0  # a Pareto tail passes the fence at one site in e^4, and a log-normal one at fewer
_LEAST_GAP, _GAP_AMONG_FEW = 3.0, 11.0
"""The ratio of the largest distance to the next that counts as extreme: at least, and where there are too few
patients to estimate the tail."""


@dataclass(frozen=True)
class Fence:
    """Values within `reach` of the median are left as they are."""

    median: float = 0.0
    reach: float = np.inf

    @classmethod
    def of(cls, median: float, distances: Floats) -> "Fence":
        """From each patient's distance to the median.

        The tail's index is Hill's estimate, without the furthest patient.
        """
        if len(largest := _largest(distances)) < 2:
            return cls()
        gap = _GAP_AMONG_FEW
        if len(largest) > _TAIL // 2:
            index = float(total(log(largest[1:-1] / largest[-1]))) / (len(largest) - 2)
            gap = max(float(exp(min(_SURPRISE * index, 100.0))), _LEAST_GAP)
        return cls(median, float(largest[1])) if largest[0] > gap * largest[1] else cls()

    @classmethod
    def of_a_formula(cls, median: float, distances: Floats, min_cell: int) -> "Fence":
        """A formula can be made extreme for any chosen few, so any group smaller than a cell is top-coded."""
        if len(largest := _largest(distances, min_cell)) < min_cell:
            return cls(median, 0.0)
        fences = (cls.of(median, largest[others:]) for others in reversed(range(min_cell - 1)))
        return next((fence for fence in fences if fence != cls()), cls())

    def top_coded(self, values: Floats) -> Floats:
        return np.clip(values, self.median - self.reach, self.median + self.reach)


def cohort_fence(question: Question, sample: PatientSample, limits: Limits, workspace: Workspace) -> Fence:
    """The sample gives the median, but the reach needs every row: a rare arm may be barely in the sample."""
    if question.outcome_type != "continuous" or limits.min_cell == 1:
        return Fence()
    table, ordered = sample.table, in_order(sample.outcome)
    median = float(ordered[len(ordered) // 2]) if len(ordered) else 0.0

    def furthest(start: int, stop: int) -> Floats:
        selection = select(question, table, start, stop)
        distances = np.abs(selection.outcome[selection.kept] - median)
        if not (first := first_rows(table.keys(start, stop)[selection.kept])).all():
            distances = np.fmax.reduceat(distances, np.flatnonzero(first))
        return _largest(distances, limits.min_cell)

    distances = np.concatenate(list(blocks.each_block(furthest, spans(table), workspace)))
    if question.outcome in formulas(question):
        return Fence.of_a_formula(median, distances, limits.min_cell)
    return Fence.of(median, distances)


def _largest(distances: Floats, more: int = 0) -> Floats:
    """Largest first, and only as many as can decide the reach."""
    off, most = distances[distances > 0], _TAIL + more
    return np.sort(np.partition(off, -most)[-most:] if len(off) > most else off)[::-1]
