"""Cuts a cohort into pages, so that a fit can read any number of rows in bounded memory.

Rows are in a random order, so each page is a uniform sample. It is fitted as if it were a site.
journal/fits-in-pages.md has the trials.
"""

from dataclasses import dataclass
from itertools import pairwise

from fedeffect.cohort.model_rows import Cohort, Derived, ModelRows
from fedeffect.messages.learner.regressions import Problem

PAGE_ROWS = 1 << 18
_MOST_CODES = 1 << 26  # in a page
_LOOK_BACK = 256  # rows at a time


@dataclass(frozen=True)
class Page(Derived):
    start: int
    stop: int

    @property
    def rows(self) -> int:
        return self.stop - self.start

    def read(self, start: int, stop: int) -> ModelRows:
        return self.cohort.read(self.start + start, min(self.start + stop, self.stop))


def pages(cohort: Cohort, problem: Problem, most: int) -> list[Page]:
    """The leading rows, up to `most`. The last two pages are of one size, and no patient is in two."""
    rows = min(cohort.rows, most)
    starts = [*range(0, rows, min(PAGE_ROWS, _MOST_CODES // (len(problem.covariates) + 1)))]
    if len(starts) > 1:
        starts[-1] = (starts[-2] + rows) // 2
    cuts = {_first_row_of_patient(cohort, start) for start in starts[1:]} - {0}
    return [Page(cohort, *span) for span in pairwise([0, *sorted(cuts), rows])]


def _first_row_of_patient(cohort: Cohort, row: int) -> int:
    for stop in range(row + 1, 0, -_LOOK_BACK):
        first = cohort.read(max(stop - _LOOK_BACK, 0), stop).first
        if first.any():
            return stop - 1 - int(first[::-1].argmax())
    return 0
