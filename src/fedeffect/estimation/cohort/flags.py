"""A study's flags, at a bit a row. A number's codes follow its cohort, but a flag's serve any study."""

from collections.abc import Sequence
from dataclasses import dataclass
from functools import partial
from pathlib import Path

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation import blocks
from fedeffect.estimation.cohort.common import Common, read_into
from fedeffect.estimation.cohort.encoding import Category
from fedeffect.estimation.protocol import Workspace
from fedeffect.exact.features import take
from fedeffect.study.table import Table

_AT_ONCE = 16  # flags that are unpacked together


@dataclass(frozen=True)
class Flags:
    columns: Sequence[Category]
    table: Table
    paths: Sequence[Path] = ()

    @classmethod
    def of(cls, columns: Sequence[Category], table: Table, workspace: Workspace) -> "Flags":
        """Encodes those that no earlier study has."""
        if not (common := Common.of(table, workspace)):
            return cls(columns, table)
        paths = [common.path("flag", column) for column in columns]

        def store(at: int, _: int) -> None:
            common.write(paths[at], partial(_encoded, columns[at], table))

        list(
            blocks.each_block(
                store, [(at, at) for at, path in enumerate(paths) if not path.exists()], workspace
            )
        )
        return cls(columns, table, paths)

    def packed(self, start: int, stop: int, kept: NDArray[np.intp]) -> NDArray[np.uint8]:
        """(flags, bytes): the bits of the `kept` rows, which count from `start`."""
        packed = np.empty((len(self.columns), (len(kept) + 7) // 8), np.uint8)
        start, kept = start - start % 8, kept + start % 8
        for first in range(0, len(packed), _AT_ONCE):
            some = np.empty((len(packed[first : first + _AT_ONCE]), (stop - start + 7) // 8), np.uint8)
            for at, bits in enumerate(some, first):
                if self.paths:
                    read_into(bits, self.paths[at], start // 8)
                else:
                    bits[:] = _encoded(self.columns[at], self.table, start, stop)
            packed[first : first + _AT_ONCE] = np.packbits(take(np.unpackbits(some, axis=1), kept), axis=1)
        return packed


def _encoded(column: Category, table: Table, start: int, stop: int) -> NDArray[np.uint8]:
    return np.packbits(column.encode(table.read(column.name, start, stop)).astype(bool))
