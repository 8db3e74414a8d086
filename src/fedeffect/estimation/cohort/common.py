"""What is worked out once for a whole table, and then serves every study of it.

The files only save time: each holds, for every row, what could be computed from the table again.
"""

from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedeffect import checked
from fedeffect.estimation.protocol import Workspace
from fedeffect.exact.message import canonical_json, sha256
from fedeffect.study.table import Table

LEAST_ROWS = 50_000
"""With fewer, opening a file takes about as long as the work that it saves."""

_ROWS = 131_072  # at a time; a whole number of bytes of bits


@dataclass(frozen=True)
class Common:
    folder: Path
    rows: int

    @classmethod
    def of(cls, table: Table, workspace: Workspace) -> "Common | None":
        if workspace.common is None or table.rows < LEAST_ROWS:
            return None
        workspace.common.mkdir(parents=True, exist_ok=True)
        return cls(workspace.common, table.rows)

    def path(self, kind: str, key: object) -> Path:
        return self.folder / f"{kind}-{sha256(canonical_json(key))[:32]}"

    def write(self, path: Path, piece: Callable[[int, int], NDArray[Any]]) -> None:
        """The pieces for consecutive ranges of rows. Two studies may write at once, so it is named last."""
        starts = range(0, self.rows, _ROWS)
        checked.write(path, (piece(start, min(start + _ROWS, self.rows)) for start in starts))


def read_into(array: NDArray[Any], path: Path, offset: int) -> None:
    """Fills the array from `offset` bytes into the file. Raises `Damaged`."""
    np.copyto(array, checked.read(path, offset, array.nbytes).view(array.dtype).reshape(array.shape))
