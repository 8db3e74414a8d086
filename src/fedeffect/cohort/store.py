"""The one place for work that a site may use again: in a later round, or for another study of its table.

All of it only saves time. Any of it may be gone when it is next wanted, and is then made again.
"""

import threading
from collections.abc import Callable, Collection, Hashable, Iterable
from pathlib import Path
from typing import Any, TypeVar

from cachetools import LRUCache
from numpy.typing import NDArray

from fedeffect.exact.message import sha256
from fedeffect.support import checked

T = TypeVar("T")
Pieces = Iterable[NDArray[Any] | bytes]

_MOST_BYTES, _USUAL_BYTES = 64 << 20, 256 << 10
"""In memory, and what any result but an array counts for. That is enough for the last few dozen studies; a
judgement. A site that is short of memory forgets them all."""


class WorkStore:
    """For one version of a table. A key names all that the work depends on, apart from the table."""

    def __init__(self, folder: Path | None = None) -> None:
        """`folder` is for the files that serve every study. It may be lent to two at once."""
        self.folder = folder
        self._results: LRUCache[Any, Any] = LRUCache(_MOST_BYTES, _bytes_of)
        self._lock = threading.Lock()

    def __reduce__(self) -> tuple[type["WorkStore"], tuple[Path | None]]:
        """A copy for another process has only the files."""
        return WorkStore, (self.folder,)

    def in_folder(self, folder: Path | None) -> "WorkStore":
        """The store of another table, which shares this one's allowance of memory."""
        other = WorkStore(folder)
        other._results, other._lock = self._results, self._lock
        return other

    def recall(self, key: Hashable, make: Callable[[], T]) -> T:
        """A result that is kept in memory. It must be small, or an array."""
        key = self.folder, key
        with self._lock:
            if key in self._results:
                return self._results[key]
        result = make()
        with self._lock:
            return self._results.setdefault(key, result)

    def path(self, kind: str, key: bytes, folder: Path | None = None) -> Path:
        """`folder` is a study's own, for a file that can go when the study does."""
        folder = folder or self.folder
        assert folder is not None
        folder.mkdir(parents=True, exist_ok=True)
        return folder / f"{kind}-{sha256(key)[:32]}"

    def file(self, kind: str, key: bytes, make: Callable[[], Pieces], folder: Path | None = None) -> Path:
        """A file that is written unless it is there. It is not synced, so is to be read through `checked`."""
        if not (path := self.path(kind, key, folder)).exists():
            checked.write(path, make())
        return path

    def forget(self, but_for: Collection[Path] = ()) -> None:
        """Frees the memory, except for the stores of these folders, and leaves the files."""
        with self._lock:
            for key in [key for key in self._results if key[0] not in but_for]:
                del self._results[key]


def _bytes_of(result: object) -> int:
    return min(max(getattr(result, "nbytes", 0), _USUAL_BYTES), _MOST_BYTES)
