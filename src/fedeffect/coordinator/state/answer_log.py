"""The answer store's entries on disk, one file for each open round. A line is a hash, a space and the JSON.

It saves sites from answering again after every coordinator has restarted at once. Since they can,
nothing here is synced, and a line that is torn or damaged is skipped.
"""

from collections import deque
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from itertools import groupby
from operator import attrgetter
from pathlib import Path

import msgspec

from fedeffect.coordinator.state.answer_store import AnswerEntry, RoundKey
from fedeffect.exact.message import sha256


class FileAnswerLog:
    def __init__(self, folder: Path) -> None:
        self._folder = folder
        folder.mkdir(parents=True, exist_ok=True)

    def read(self) -> Iterator[AnswerEntry]:
        for path in sorted(self._folder.iterdir()):
            with suppress(OSError):
                for line in path.read_bytes().splitlines():
                    content = line.partition(b" ")[2]
                    if line == _line(content):
                        yield msgspec.json.decode(content, type=AnswerEntry)

    def add(self, entry: AnswerEntry) -> None:
        self._append([entry])

    def _append(self, entries: Iterable[AnswerEntry]) -> None:
        for round, alike in groupby(sorted(entries, key=_round), _round):
            with suppress(OSError), self._path(round).open("ab") as file:
                file.writelines(b"\n" + _line(msgspec.json.encode(entry)) for entry in alike)

    def drop(self, round: RoundKey) -> None:
        with suppress(OSError):
            self._path(round).unlink()

    def _path(self, round: RoundKey) -> Path:
        return self._folder / f"{round.study}-{round.number}.jsonl"


class BackgroundAnswerLog(FileAnswerLog):
    """Writes in a thread, since even an unsynced write would stall the event loop while the disk is busy."""

    def __init__(self, folder: Path) -> None:
        super().__init__(folder)
        self._thread = ThreadPoolExecutor(1, "answer-log")
        self._unwritten: deque[AnswerEntry] = deque()
        self._is_due = False

    def add(self, entry: AnswerEntry) -> None:
        self._unwritten.append(entry)
        if not self._is_due:
            self._is_due = True
            self._thread.submit(self._write)

    def _write(self) -> None:
        self._is_due = False
        self._append([self._unwritten.popleft() for _ in range(len(self._unwritten))])

    def drop(self, round: RoundKey) -> None:
        self._thread.submit(super().drop, round)

    def close(self) -> None:
        self._thread.shutdown()


_round = attrgetter("round")


def _line(content: bytes) -> bytes:
    return sha256(content).encode() + b" " + content
