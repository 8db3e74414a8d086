"""The codes of a study's numbers and categories, for any rows of the table."""

from collections.abc import Sequence

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation import blocks
from fedeffect.estimation.cohort import distinct
from fedeffect.estimation.cohort.common import Common
from fedeffect.estimation.cohort.encoder import Encoder
from fedeffect.estimation.cohort.encoding import Codes, Encoding, Number
from fedeffect.estimation.protocol import Workspace
from fedeffect.exact.features import take
from fedeffect.exact.rows import look_up
from fedeffect.study.table import Table

_AT_ONCE = 12  # columns whose rows are chosen together


def prepare_numbers(encoding: Encoding, table: Table, workspace: Workspace) -> None:
    """Listing a column's values costs more than encoding it once, so it waits for a second study."""
    if not (common := Common.of(table, workspace)):
        return
    if (used := common.folder / "used").exists():
        names = [column.name for column in encoding.described if isinstance(column, Number)]
        spans = [(at, at) for at in range(len(names))]
        list(blocks.each_block(lambda at, _: distinct.prepare(names[at], table, common), spans, workspace))
    used.touch()


class Columns:
    def __init__(self, encoder: Encoder, table: Table, workspace: Workspace) -> None:
        self._encoder, self._table, self._described = encoder, table, encoder.encoding.described
        self._listed: dict[int, tuple[distinct.Distinct, Codes]] = {}
        common = Common.of(table, workspace)
        for index, column in enumerate(self._described):
            if (
                isinstance(column, Number)
                and common
                and (listed := distinct.Distinct.of(column.name, common))
            ):
                codes = np.zeros(distinct.MOST_VALUES, np.int16)
                codes[: len(listed.values)] = encoder.encode(index, listed.values)
                self._listed[index] = listed, codes

    def fill(
        self, outputs: Sequence[Codes], indices: Sequence[int], start: int, kept: NDArray[np.intp]
    ) -> None:
        """Each of `outputs` gets a column's codes for the `kept` rows, which rise and count from `start`."""
        length = int(kept[-1]) + 1
        for first in range(0, len(indices), _AT_ONCE):
            some = indices[first : first + _AT_ONCE]
            every = np.empty((len(some), length), np.int16)
            for row, index in zip(every, some, strict=True):
                if index in self._listed:
                    self._listed[index][0].read(start, row)
                else:
                    values = self._table.read(self._described[index].name, start, start + length)
                    row[:] = self._encoder.encode(index, values)
            for output, row, index in zip(outputs[first:], take(every, kept), some, strict=False):
                if index in self._listed:
                    look_up(self._listed[index][1], row, output)
                else:
                    output[:] = row
