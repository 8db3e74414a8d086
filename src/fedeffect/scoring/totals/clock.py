"""How much of each interval of follow-up a patient was at risk for.

Where times are whole months, events happen only on those. Someone who is censored on an interval's one month
was at risk for all of its events, though she left before its end.
"""

from dataclasses import dataclass

import numpy as np

from fedeffect.exact.maths import Floats, floats, total
from fedeffect.scoring.totals.hazards import CELLS, EDGE_CELLS, cells_of
from fedeffect.study.conditions import Mask
from fedeffect.support.caching import cached_property

_BETWEEN_TICKS = 1e-9  # of a tick, so that an interval with none still has its patients at risk
_OFF_A_TICK = 0.02  # of the step between two
_FEWEST_TIES = 20  # with fewer, times may lie on a coarse lattice by chance


@dataclass(frozen=True, eq=False)
class Clock:
    ticks: Floats | None = None
    """For each cell after 0, how many times an event could be recorded at. It is None for continuous time."""

    @classmethod
    def of(cls, lived: Floats, had_event: Mask) -> "Clock":
        """From some rows' shares of the horizon."""
        within = lived[(lived > 0) & (lived < 1)]
        times = np.unique(within)
        if len(within) - len(times) < _FEWEST_TIES:
            return cls()
        gaps = np.diff(times, prepend=0.0)
        counts = np.add.accumulate(np.rint(gaps / gaps.min()))
        step = times[-1] / counts[-1]
        if step * CELLS < 1 or np.abs(times / step - counts).max() > _OFF_A_TICK:
            return cls()
        first = 0 if (had_event & (lived == 0)).any() else 1
        lattice = np.minimum(step * np.arange(first, int(1 / step + _OFF_A_TICK) + 1), 1.0)
        return cls(floats(np.bincount(cells_of(lattice, lattice >= 0) - 1, minlength=CELLS)) + _BETWEEN_TICKS)

    @cached_property
    def spans(self) -> Floats:
        """The length of each fine interval."""
        return np.diff(self.at_edges)

    @cached_property
    def cell_lengths(self) -> Floats:
        return np.diff(self._by_cell)

    def elapsed(self, lived: Floats) -> Floats:
        return lived if self.ticks is None else self._by_cell[cells_of(lived, lived >= 0)]

    def shares(self, lived: Floats) -> Floats:
        """(fine intervals, rows): the share of each for which a row was at risk. A negative time has none."""
        return np.clip((self.elapsed(lived) - self.at_edges[:-1, None]) / self.spans[:, None], 0.0, 1.0)

    def means(self, by_cell: Floats) -> Floats:
        """Each fine interval's mean of a figure that is given at the end of every cell, just before an
        event."""
        weighted = np.split(by_cell[:-1] * self.cell_lengths, EDGE_CELLS[1:-1])
        return floats([total(each) for each in weighted]) / self.spans

    @cached_property
    def _by_cell(self) -> Floats:
        if self.ticks is None:
            return np.arange(CELLS + 1) / CELLS
        return np.append(0.0, np.add.accumulate(self.ticks))

    @cached_property
    def at_edges(self) -> Floats:
        return self._by_cell[EDGE_CELLS]


CONTINUOUS = Clock()
