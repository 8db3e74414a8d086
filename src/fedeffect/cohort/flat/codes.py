"""The codes of a study's numbers and categories, for any rows of the table."""

from collections.abc import Callable, Sequence
from functools import lru_cache

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort import blocks
from fedeffect.cohort.table.distinct import Distinct
from fedeffect.cohort.workspace import Workspace
from fedeffect.exact.rows import Bytes, decode
from fedeffect.messages.cohort.encoding import Codes
from fedeffect.study.table import Places, Table, Values

Coder = tuple[str, Callable[[Values], Codes]]
"""A column of the table, and what turns its values into codes."""

# The most rows, and bytes of dictionary indices, in one read. Judgements, between memory and calls.
_ROWS, _BYTES = 1 << 17, 1 << 23


def stretches_held(workspace: Workspace) -> int:
    """Row ranges to cache: one for each of a few threads and a spare, so that none evicts another's."""
    return 1 + min(workspace.threads, 4)


class CovariateCodes:
    """A column with few distinct values has each encoded once, and then looked up by the row's index.

    Any other column is encoded row by row.
    """

    def __init__(self, coders: Sequence[Coder], table: Table, workspace: Workspace) -> None:
        self._coders, self._table = coders, table
        found = blocks.each(lambda coder: Distinct.of(coder[0], table), coders, workspace)
        self._places: dict[int, Places] = {}
        self._plans, tables, offset = np.zeros((len(coders), 5), np.int64), [np.zeros(0, np.int16)], 0
        for at, distinct in enumerate(found):
            if distinct:
                codes = coders[at][1](distinct.values)
                tables.append(np.pad(codes, (0, max(256, 1 << len(codes).bit_length()) - len(codes))))
                self._places[at], self._plans[at, 1:4] = (
                    distinct.places,
                    (distinct.places.width, offset, len(tables[-1])),
                )
                offset += len(tables[-1])
        self._tables = np.concatenate(tables)
        self._step = min(_ROWS, 1 << (_BYTES // max(int(self._plans[:, 1].sum()), 1)).bit_length() - 1)
        self._held = lru_cache(maxsize=stretches_held(workspace))(self._read)

    @property
    def are_listed(self) -> bool:
        """Whether every code is a look-up."""
        return len(self._places) == len(self._coders)

    def close(self) -> None:
        self._held.cache_clear()

    def fill(self, out: Codes, at: int, targets: dict[int, int], rows: NDArray[np.int64]) -> None:
        """Writes the codes of the table's `rows`, which must rise, into the columns of `out` from `at` on.

        `targets` maps each coder that is wanted to its row of `out`.
        """
        listed = tuple(coder for coder in targets if coder in self._places)
        plans = self._plans[list(listed)]
        plans[:, 4] = [targets[coder] * out.shape[1] + at for coder in listed]
        done = 0
        while done < len(rows):
            start = int(rows[done]) // self._step * self._step
            stop, end = min(start + self._step, self._table.rows), int(rows.searchsorted(start + self._step))
            some = rows[done:end]
            if listed:
                plans[:, 0] = (np.cumsum(plans[:, 1]) - plans[:, 1]) * (stop - start)
                within = np.subtract(some, start, dtype=np.int32, casting="unsafe")
                decode(self._held(listed, start, stop), self._tables, plans, within, out.reshape(-1)[done:])
            for coder in targets.keys() - self._places.keys():
                name, encode = self._coders[coder]
                values = self._table.read(name, int(some[0]), int(some[-1]) + 1)
                out[targets[coder], at + done : at + end] = encode(values[some - some[0]])
            done = end

    def _read(self, coders: tuple[int, ...], start: int, stop: int) -> Bytes:
        ends = np.cumsum([self._places[coder].width * (stop - start) for coder in coders]).tolist()
        held = np.empty(ends[-1], np.uint8)
        for coder, low, high in zip(coders, [0, *ends], ends, strict=False):
            self._places[coder].read(start, stop, held[low:high])
        return held
