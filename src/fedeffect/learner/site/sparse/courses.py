"""What became of a compiled cohort's patients, as far as the sparse models need it."""

from dataclasses import dataclass

import numpy as np

from fedeffect.cohort.listed_events import at_risk_at, column_at
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.study.conditions import Mask
from fedeffect.study.model import Question
from fedeffect.study.omop import columns
from fedeffect.study.omop.design import Design, design_of
from fedeffect.study.omop.events import CohortTable, Rows
from fedeffect.support.caching import cached_property


@dataclass(frozen=True)
class Courses:
    """Each method takes some rows of the table."""

    table: CohortTable
    question: Question

    def at_risk(self, rows: Rows) -> Mask:
        """Of the main outcome."""
        if self._design.baseline_rule not in self.question.covariates:
            return np.ones(len(rows), bool)
        return column_at(self.table, columns.NO_PRIOR_OUTCOME, rows) == 1

    def prior(self, rows: Rows) -> Mask:
        """Whether each had the main outcome by day 0."""
        return column_at(self.table, self._design.baseline_rule, rows) == 0

    def followed(self, rows: Rows) -> tuple[Floats, Mask]:
        """The days, if no outcome ended them, and whether censoring did."""
        days, died = at_risk_at(self.table, rows)
        return days, (days < self._design.horizon) & ~died

    def past_main(self, rows: Rows) -> Floats:
        """The day from which each was followed for the other outcomes alone, or NaN if it never came."""
        main = self._design.outcomes[0]
        struck, days = (column_at(self.table, name, rows) for name in (main, columns.days_to(main)))
        return np.where(np.isnan(struck), 0.0, np.where(struck == 1, days, np.nan))

    def untested(self, measures: tuple[str, ...], rows: Rows) -> Floats | None:
        """The share of these that each lacks, among those that the study has and the site can tell."""
        usable = [
            name for name in self._design.measures or () if name in measures and name in self.table.kinds
        ]
        blanks = floats([np.isnan(column_at(self.table, name, rows)) for name in usable])
        return total(blanks, 0) / len(usable) if usable else None

    @cached_property
    def _design(self) -> Design:
        return design_of(self.question)
