"""The files whose sync has failed. A second sync would pass and prove nothing, so each is written again."""

from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager, suppress
from pathlib import Path
from threading import Condition


class Doubts:
    """Each doubt is also an empty file in `folder`, for the next run. That need not be synced: it matters
    only while the system's cache still hides what the disk has."""

    def __init__(self, folder: Path) -> None:
        folder.mkdir(exist_ok=True)
        self._folder, self._doubted = folder, {path.name for path in folder.iterdir()}
        self._turn = Condition()
        self._in_hand: set[str] = set()

    @contextmanager
    def syncing(self, digests: Collection[str], rewrite: Callable[[str], bool]) -> Iterator[set[str]]:
        """Surrounds a sync of these files. Only one runs on a file, as only one would hear of its failure.

        It gives those that stay in doubt, since `rewrite` has said that it could not read them.
        """
        with self._turn:
            self._turn.wait_for(lambda: self._in_hand.isdisjoint(digests))
            self._in_hand.update(digests)
        try:
            for digest in self._doubted.intersection(digests):
                if rewrite(digest):
                    (self._folder / digest).unlink(missing_ok=True)
                    self._doubted.discard(digest)
            yield self._doubted.intersection(digests)
        except OSError:
            self._doubted.update(digests)
            for digest in digests:
                with suppress(OSError):
                    self._folder.mkdir(exist_ok=True)  # it may have been deleted with the files
                    (self._folder / digest).touch()
            raise
        finally:
            with self._turn:
                self._in_hand.difference_update(digests)
                self._turn.notify_all()
