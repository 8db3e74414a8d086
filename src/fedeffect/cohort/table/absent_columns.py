"""A site that does not record a covariate, or a subgroup's or a control's column, has it blank throughout."""

from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.table.cache import CachedTable, TableCache
from fedeffect.messages.protocol import NotEstimable
from fedeffect.study.check import check_measures
from fedeffect.study.computing import WithDerived
from fedeffect.study.conditions import ColumnMismatch
from fedeffect.study.derived import behind
from fedeffect.study.formulas import spelt
from fedeffect.study.model import Question
from fedeffect.study.omop.columns import DAY_0
from fedeffect.study.other_outcomes import modelled
from fedeffect.study.roles import every_test, formulas, reads
from fedeffect.study.table import Table, Values

OPTIONAL = ("covariate", "modifier", "subgroup", "negative_control")


class WithBlanks(CachedTable):
    """The table as a study reads it: with its derived columns, and blanks for optional columns it lacks."""

    def __init__(
        self,
        table: Table,
        question: Question,
        table_cache: TableCache | None = None,
        miscoded: frozenset[str] = frozenset(),
    ) -> None:
        """The `miscoded` columns are blank too, with all that are derived from them."""
        if derived := formulas(question):
            flags = {test.column for _, test in every_test(question) if test.operator == "flag"}
            try:
                table = WithDerived(table, derived, flags)
                check_measures(question, table.kinds)
            except ColumnMismatch as error:
                raise NotEstimable(str(error)) from error
            written = (
                (name, spelt(each) + " flag" * (name in flags)) for name, each in sorted(derived.items())
            )
            table_cache = table_cache and replace(table_cache, derived=(*table_cache.derived, *written))
        self.miscoded = {
            name for _, name in reads(question) if miscoded and miscoded & {*behind(name, derived)}
        }
        if table_cache and self.miscoded:  # so that no other study reuses their blanks
            blanked = ((name, "miscoded") for name in sorted(self.miscoded))
            table_cache = replace(table_cache, derived=(*table_cache.derived, *blanked))
        super().__init__(table, table_cache)
        self._present = {name: kind for name, kind in table.kinds.items() if name not in self.miscoded}
        self.kinds = {column: self._present.get(column, "blank") for _, column in reads(question)}
        self.kinds |= {name: kind for name, kind in self._present.items() if name == DAY_0}
        for role, column in reads(modelled(question)):
            if role not in OPTIONAL and column not in self._present:
                raise NotEstimable(
                    f"It has no column {column!r}, which the study's {role.replace('_', '-')} needs."
                )

    def read(self, column: str, start: int, stop: int) -> Values:
        if column in self._present:
            return super().read(column, start, stop)
        return np.full(min(stop, self.rows) - start, np.nan)

    def flag(self, column: str, start: int, stop: int) -> NDArray[np.bool_] | None:
        return super().flag(column, start, stop) if column in self._present else None
