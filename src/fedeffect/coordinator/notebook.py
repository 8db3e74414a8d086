"""The board's entries on disk, one file of JSON lines for each open round.

It saves sites from answering again after every coordinator has restarted at once. Since they can,
nothing here is synced, and a line that a full disk or a power cut has torn is skipped.
"""

from collections.abc import Iterator
from contextlib import suppress
from pathlib import Path

import msgspec

from fedeffect.coordinator.board import Entry, RoundKey


class FileNotebook:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        folder.mkdir(parents=True, exist_ok=True)

    def read(self) -> Iterator[Entry]:
        for path in sorted(self._folder.iterdir()):
            for line in path.read_bytes().splitlines():
                with suppress(msgspec.DecodeError, UnicodeDecodeError):
                    yield msgspec.json.decode(line, type=Entry)

    def add(self, entry: Entry) -> None:
        with suppress(OSError), self._path(entry.round).open("ab") as file:
            file.write(b"\n" + msgspec.json.encode(entry))

    def drop(self, round: RoundKey) -> None:
        with suppress(OSError):
            self._path(round).unlink()

    def _path(self, round: RoundKey) -> Path:
        return self._folder / f"{round.study}-{round.number}.jsonl"
