"""Blurs a continuous outcome that is so far out that the sums over it would give it away.

Any sum that keeps such a value in full shows it, so sharing it among other patients does not help, and
clipping it biases the estimate. It is moved instead by up to half of its distance from the median, either
way with equal chance. Every sum is then unbiased, and the variance, which is taken from the blurred values,
includes the noise.

The move is a hash of the patient, the value and a few other patients' values. So other studies cannot
average it away, a guess at the value cannot be checked, and the same rows give the same bits in any network.
"""

from dataclasses import dataclass

import numpy as np

from fedeffect.estimation import blocks
from fedeffect.estimation.cohort.sample import Sample, in_order
from fedeffect.estimation.cohort.selection import first_rows, numbers, select
from fedeffect.estimation.disclosure import coarse
from fedeffect.estimation.protocol import Limits, Workspace
from fedeffect.exact.maths import Floats
from fedeffect.exact.random import Keys, hash64, mix
from fedeffect.study.model import Question
from fedeffect.study.table import Table, spans

_SECRET_PATIENTS = 4
"""More would be harder to guess, but a new extract would more often change them, and so redraw the moves."""


@dataclass(frozen=True)
class Fence:
    """Values within `reach` of the median are left as they are."""

    median: float = 0.0
    reach: float = np.inf
    secret: int = 0

    @classmethod
    def of(cls, median: float, distances: Floats, limits: Limits, secret: int = 0) -> "Fence":
        """From each patient's distance. Inside the fence, 11 patients together outweigh any one.

        The reach is 11 times the 11th largest distance from the median. Where few patients are off the
        median at all, it is 11 times their middle distance: over 7 standard deviations of a normal law.
        """
        if not len(largest := _largest(distances, limits)):
            return cls()
        rank = min(limits.min_cell - 1, len(largest) // 2)
        return cls(median, max(limits.min_cell, 11) * float(largest[rank]), secret)

    def blur(self, values: Floats, keys: Keys) -> Floats:
        """The distance is coarse, and in the hash, or two cohorts' medians would give two equations."""
        beyond = np.flatnonzero(np.abs(values - self.median) > self.reach)
        if not len(beyond):
            return values
        distances = coarse(np.abs(values[beyond] - self.median), 4)
        bits = mix(mix(keys[beyond], self.secret) ^ values[beyond].view(np.uint64))
        bits = mix(bits ^ distances.view(np.uint64))
        blurred = values.copy()
        blurred[beyond] += distances * ((bits >> np.uint64(12)).astype(np.float64) / 2**52 - 0.5)
        return blurred


def cohort_fence(question: Question, sample: Sample, limits: Limits, workspace: Workspace) -> Fence:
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
        return _largest(distances, limits)

    distances = np.concatenate(list(blocks.each_block(furthest, spans(table), workspace)))
    return Fence.of(median, distances, limits, _secret(table, question.outcome))


def _largest(distances: Floats, limits: Limits) -> Floats:
    """Largest first, and only as many as can decide the reach."""
    off, most = distances[distances > 0], 2 * limits.min_cell
    return np.sort(np.partition(off, -most)[-most:] if len(off) > most else off)[::-1]


def _secret(table: Table, column: str) -> int:
    """A hash of the table's first few patients whose value is not 0 or blank, whatever the cohort."""
    found: list[tuple[int, float]] = []
    for start, stop in spans(table):
        keys, values = table.keys(start, stop), numbers(table, column, start, stop)
        rows = np.flatnonzero(np.abs(values) > 0)
        rows = rows[first_rows(keys[rows])][: _SECRET_PATIENTS - len(found)]
        found += zip(keys[rows].tolist(), values[rows].tolist(), strict=True)
        if len(found) == _SECRET_PATIENTS:
            break
    return hash64("extremes", repr(found))
