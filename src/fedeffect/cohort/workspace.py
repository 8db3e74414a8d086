"""The folders, threads and memory that a site lends to a computation."""

from collections.abc import Callable
from dataclasses import dataclass, field
from pathlib import Path

from fedeffect.cohort.memo import Memo


@dataclass(frozen=True)
class Workspace:
    """What a site lends to a computation. Nothing here can change its result."""

    folder: Path
    """Kept between the rounds of one study on one snapshot, but may be found empty at any round.

    Its files are not synced, so each must be written and read through `checked`.
    """
    threads: int = 1
    checkpoint: Callable[[], None] = lambda: None
    """Called between blocks of rows. It raises if the work is no longer wanted."""
    table_cache: Path | None = None
    """Like `folder`, but for every study of the snapshot, and perhaps lent to two at once."""
    memo: Memo = field(default_factory=Memo)
    """For every study of the snapshot too, but in memory."""
    crowded: Callable[[], bool] = bool  # always False, and unlike a lambda it can cross to another process
    """Whether another task wants the cores just now. More than one thread would then only slow both."""
