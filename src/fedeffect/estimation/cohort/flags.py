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


class Flags:
    """Those that the table keeps as bits are taken from it. Others, such as two words, are encoded first."""

    def __init__(self, columns: Sequence[Category], table: Table, workspace: Workspace) -> None:
        places = {column.name: at for at, column in enumerate(columns)}
        self._table, self._count = table, len(columns)
        self._stored = {
            name: (places[name], *columns[places[name]].encode(np.array([0.0, 1.0])).astype(bool))
            for name, _ in table.flags(places, 0, np.zeros(0, np.intp))
        }
        self._rest = sorted({*range(len(columns))} - {at for at, _, _ in self._stored.values()})
        self._encoded = _Encoded.of([columns[at] for at in self._rest], table, workspace)

    def packed(self, start: int, stop: int, kept: NDArray[np.intp]) -> NDArray[np.uint8]:
        """(flags, bytes): the bits of the `kept` rows, which count from `start`."""
        packed = np.empty((self._count, (len(kept) + 7) // 8), np.uint8)
        packed[self._rest] = self._encoded.packed(start, stop, kept)
        for name, is_one in self._table.flags(self._stored, start, kept):
            at, code_of_zero, code_of_one = self._stored[name]
            varying = is_one if code_of_zero != code_of_one else np.zeros_like(is_one)
            packed[at] = np.packbits(~varying if code_of_zero else varying)
        return packed


@dataclass(frozen=True)
class _Encoded:
    columns: Sequence[Category]
    table: Table
    paths: Sequence[Path] = ()

    @classmethod
    def of(cls, columns: Sequence[Category], table: Table, workspace: Workspace) -> "_Encoded":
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
