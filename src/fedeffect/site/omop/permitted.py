"""The part of a compiled cohort that one study may read."""

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.table.absent_columns import OPTIONAL
from fedeffect.data.omop.manifest import Unusable
from fedeffect.data.omop.stored import StoredCohort
from fedeffect.exact.random import Keys
from fedeffect.study.conditions import ColumnMismatch
from fedeffect.study.model import Question
from fedeffect.study.omop import columns
from fedeffect.study.omop.events import Choices, Events
from fedeffect.study.other_outcomes import modelled
from fedeffect.study.roles import uses
from fedeffect.study.table import Listed, Values, fold


def check_usable(cohort: StoredCohort, question: Question) -> None:
    """Raises `Unusable`. A set that the site lacks is blank where it can be, but a denied one has no role."""
    design = cohort.manifest.design
    for name, problem in cohort.manifest.problems.items():
        roles = {role for role, column in uses(modelled(question)) if column in design.columns_of(name)}
        is_denied = problem.is_denied and (roles or name in design.outcomes)
        if is_denied or roles.difference(OPTIONAL):
            raise Unusable(problem)


class PermittedCohort:
    """A `CohortTable` with only the columns that the question names, which the budget was checked against,
    and the measurements and history that every design implies."""

    def __init__(self, cohort: StoredCohort, question: Question) -> None:
        self._cohort = cohort
        self.rows = cohort.rows
        self.history = cohort.history
        self.provenance = cohort.provenance
        named = {*(column for _, column in uses(question)), *cohort.measurements()}
        named.update([columns.DAY_0] if question.rows_per_patient else ())
        self.kinds = {column: kind for column, kind in cohort.kinds.items() if column in named}
        self._implied = {*map(columns.first_day_of, named)}

    def keys(self, start: int, stop: int) -> Keys:
        return self._cohort.keys(start, stop)

    def read(self, column: str, start: int, stop: int) -> Values:
        return self._cohort.read(self._named(column), start, stop)

    def _named(self, column: str) -> str:
        if fold(column) not in self.kinds and column not in self._implied:
            raise ColumnMismatch("The request reads a column that its question does not name.")
        return column

    def flag(self, column: str, start: int, stop: int) -> NDArray[np.bool_] | None:
        return None

    def listed(self, column: str) -> Listed | None:
        return None

    def events(self, outcome: str, start: int, stop: int) -> Events | None:
        return self._cohort.events(outcome, start, stop)

    def at_risk(self, start: int, stop: int) -> tuple[NDArray[np.float64], NDArray[np.bool_]]:
        return self._cohort.at_risk(start, stop)

    def choices(self) -> Choices:
        return self._cohort.choices()

    def at_choices(self, measurement: str, start: int, stop: int) -> NDArray[np.float64]:
        return self._cohort.at_choices(self._named(measurement), start, stop)

    def measurements(self) -> dict[str, int]:
        return self._cohort.measurements()
