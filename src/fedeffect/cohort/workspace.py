"""The folders, threads and memory that a site lends to a computation."""

from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from fedeffect.cohort.store import Pieces, WorkStore


@dataclass(frozen=True)
class Workspace:
    """What a site lends to a computation. Nothing here can change its result."""

    folder: Path
    """For the files that only this study reads. It may be found empty at any round."""
    threads: int = 1
    checkpoint: Callable[[], None] = lambda: None
    """Called between blocks of rows. It raises if the work is no longer wanted."""
    store: WorkStore = field(default_factory=WorkStore)
    crowded: Callable[[], bool] = bool  # always False, and unlike a lambda it can cross to another process
    """Whether another task wants the cores just now. More than one thread would then only slow both."""

    def file(self, kind: str, key: bytes, make: Callable[[], Pieces]) -> Path:
        """As the store's, for this study alone."""
        return self.store.file(kind, key, make, self.folder)
