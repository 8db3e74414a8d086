"""The part of a table that one study may read."""

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact.random import Keys
from fedeffect.messages.protocol import NotEstimable
from fedeffect.site.tables.snapshots import Snapshot
from fedeffect.study.check import check_at_site
from fedeffect.study.conditions import ColumnMismatch
from fedeffect.study.model import Question
from fedeffect.study.roles import uses
from fedeffect.study.table import Listed, Values, fold


class Permitted:
    """A table with only the columns that the question names, which the policy was checked against.

    A request holds more than its question, so without this an encoding could name any column.
    """

    def __init__(self, snapshot: Snapshot, question: Question) -> None:
        named = sorted({fold(column) for _, column in uses(question)})
        for column in named:
            if column in snapshot.problems:
                raise NotEstimable(snapshot.problems[column])
        check_at_site(question, snapshot.kinds, snapshot.manifest.blanks)
        self._snapshot, self.rows = snapshot, snapshot.rows
        self.origins = snapshot.origins
        self.kinds = {column: snapshot.kinds[column] for column in named if column in snapshot.kinds}

    def keys(self, start: int, stop: int) -> Keys:
        return self._snapshot.keys(start, stop)

    def read(self, column: str, start: int, stop: int) -> Values:
        if fold(column) not in self.kinds:
            raise ColumnMismatch("The request reads a column that its question does not name.")
        return self._snapshot.read(column, start, stop)

    def offsets(self, column: str, start: int, stop: int) -> Values | None:
        return self._snapshot.offsets(column, start, stop) if column in self.kinds else None

    def flag(self, column: str, start: int, stop: int) -> NDArray[np.bool_] | None:
        return self._snapshot.flag(column, start, stop) if fold(column) in self.kinds else None

    def listed(self, column: str) -> Listed | None:
        return self._snapshot.listed(column) if fold(column) in self.kinds else None
