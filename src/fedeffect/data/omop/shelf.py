"""What a site keeps of its reading for later studies. A cohort is the same with it or without it."""

import os
import threading
import time
from collections.abc import Callable, Hashable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any, TypeVar

import numpy as np
from numpy.typing import NDArray

from fedeffect.data.sources.source import TableError
from fedeffect.support.checkpoints import OverLimit

T = TypeVar("T")
Parts = Mapping[Hashable, int]
"""A table's rows are those of its parts, which never change. Each has its number of rows."""

KEPT_S = 2 * 86_400  # after the last use; a judgement
_MOST_ADDED = 0.2  # of a table's rows, that may be newer than an extract; a judgement
_MOST_COUNTS = 50_000


@dataclass(eq=False)
class Extract:
    """A file with the rows of some parts of a table, whose field is among the ids."""

    column: tuple[str, str]  # the table and the field
    ids: NDArray[np.int64]
    parts: Parts
    name: str
    size: int = 0
    used_at: float = 0.0

    def serves(self, parts: Parts) -> bool:
        is_most = sum(self.parts.values()) >= (1 - _MOST_ADDED) * sum(parts.values())
        return is_most and self.parts.keys() <= parts.keys()


class Shelf:
    """Safe for several threads. Each reads through links of its own, so a file may go at any time."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._extracts: list[Extract] = []
        self._lock = threading.RLock()
        self.counts: dict[Hashable, Any] = {}
        """Figures of the whole database. Each key holds the parts that were counted."""

    def tried(self, work: Callable[["Shelf | None"], T]) -> T:
        """A fault may be an extract's, so the work is then done again without them."""
        try:
            return work(self)
        except (TableError, OSError):
            self._keep_only([])
        except OverLimit:
            pass
        return work(None)

    def lend(self, column: tuple[str, str], ids: NDArray[np.int64], parts: Parts, to: Path) -> list[Extract]:
        """Links to that folder some extracts that have as many of the ids as any do."""
        with self._lock:
            self._keep_only([each for each in self._extracts if each.column != column or each.serves(parts)])
            lent = []
            for extract in sorted(self._extracts, key=lambda each: each.size):
                if extract.column == column and (is_held := np.isin(ids, extract.ids)).any():
                    with suppress(FileExistsError):
                        os.link(self._folder / extract.name, to / extract.name)
                    extract.used_at = time.monotonic()
                    ids = ids[~is_held]
                    lent.append(extract)
            return lent

    def add(self, extract: Extract, file: Path, room_bytes: float) -> None:
        """The longest unused make room for it."""
        extract.size = file.stat().st_size
        extract.used_at = time.monotonic()
        if extract.size > room_bytes:
            return
        with self._lock:
            self._folder.mkdir(exist_ok=True)
            os.link(file, self._folder / extract.name)
            kept = sorted([*self._extracts, extract], key=lambda each: -each.used_at)
            while sum(each.size for each in kept) > room_bytes:
                kept.pop()
            self._keep_only(kept)

    def prune(self) -> None:
        """It also removes what an earlier run of the node left."""
        with self._lock:
            self._keep_only([each for each in self._extracts if time.monotonic() < each.used_at + KEPT_S])
        if len(self.counts) > _MOST_COUNTS:
            self.counts = {}

    def _keep_only(self, extracts: list[Extract]) -> None:
        with self._lock:
            self._extracts = extracts
            names = {each.name for each in extracts}
            for path in self._folder.glob("*"):
                if path.name not in names:
                    path.unlink()
