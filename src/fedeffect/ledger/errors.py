"""What the ledger raises."""

from collections.abc import Collection


class LedgerError(Exception):
    """The ledger cannot start or be maintained as asked. The message names the remedy."""


class Unavailable(Exception):
    """A temporary failure. A write that raises this may still take effect, and repeating it is safe."""


class DiskFull(Unavailable):
    """There is no room for the write. Writes resume when space returns."""


class HistoryChanged(Exception):
    """Records that this replica has shown were another history's. All that was made from them must go."""


class MissingFile(Exception):
    """No replica that answers holds a sound copy of these files."""

    def __init__(self, digests: Collection[str]) -> None:
        self.digests = sorted(digests)
        super().__init__(f"no replica that answers holds {len(digests)} file(s), such as {self.digests[0]}")
