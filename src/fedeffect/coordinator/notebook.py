"""The board's entries on disk, one file for each open round. A line is a hash, a space and the JSON.

It saves sites from answering again after every coordinator has restarted at once. Since they can,
nothing here is synced, and a line that is torn or damaged is skipped.
"""

from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

import msgspec

from fedeffect.coordinator.board import Entry, RoundKey
from fedeffect.exact.message import sha256


class FileNotebook:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        folder.mkdir(parents=True, exist_ok=True)

    def read(self) -> Iterator[Entry]:
        for path in sorted(self._folder.iterdir()):
            with suppress(OSError):
                for line in path.read_bytes().splitlines():
                    content = line.partition(b" ")[2]
                    if line == _line(content):
                        yield msgspec.json.decode(content, type=Entry)

    def add(self, entry: Entry) -> None:
        with suppress(OSError), self._path(entry.round).open("ab") as file:
            file.write(b"\n" + _line(msgspec.json.encode(entry)))

    def drop(self, round: RoundKey) -> None:
        with suppress(OSError):
            self._path(round).unlink()

    def _path(self, round: RoundKey) -> Path:
        return self._folder / f"{round.study}-{round.number}.jsonl"


class BackgroundNotebook(FileNotebook):
    """Writes in a thread. Even an unsynced write stalls while the disk is busy, and every reader with it."""

    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self._thread = ThreadPoolExecutor(1, "notebook")

    def add(self, entry: Entry) -> None:
        self._thread.submit(super().add, entry)

    def drop(self, round: RoundKey) -> None:
        self._thread.submit(super().drop, round)

    def close(self) -> None:
        self._thread.shutdown()


def _line(content: bytes) -> bytes:
    return sha256(content).encode() + b" " + content
