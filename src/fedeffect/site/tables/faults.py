"""Tells a table that cannot be read from one that is still being written."""

import time
from collections.abc import Iterator
from contextlib import contextmanager

from fedeffect.data.sources.source import Unreadable

SETTLED_S = 30.0
"""A table that has not changed for so long is taken to be finished. A judgement."""
_MOST_VERSIONS = 4096


class TableFaults:
    def __init__(self) -> None:
        self._found: dict[str, tuple[Unreadable, float]] = {}

    @contextmanager
    def remembered(self, version: str) -> Iterator[None]:
        """Wraps the reading of one version, which is not read again once it has proved unreadable."""
        if version in self._found:
            error, since = self._found[version]
            error.is_lasting = time.monotonic() >= since + SETTLED_S
            raise error.with_traceback(None)
        try:
            yield
        except Unreadable as error:
            if len(self._found) >= _MOST_VERSIONS:
                self._found.clear()
            self._found[version] = error, time.monotonic()
            raise
