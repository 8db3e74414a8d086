"""The append-only record of all that has left a site: one JSON line a message, each naming the line before.

A line is on disk before its message is sent, so the log may list a message that never arrived, but never
omits one that did.
"""

import os
from collections.abc import Iterator
from datetime import UTC, datetime
from pathlib import Path
from typing import Literal

import msgspec

from fedeffect.disk import sync_path
from fedeffect.exact.message import sha256
from fedeffect.wire.api import Task

FORMAT = 1
_TAIL_BYTES = 1 << 16

Kind = Literal["registration", "poll", "summary", "refusal", "withdrawal"]


class LogBroken(ValueError):
    """A line of the release log was changed, removed or damaged."""


class Entry(msgspec.Struct, frozen=True, kw_only=True):
    format: int = FORMAT
    number: int
    time: str
    kind: Kind
    study: str | None
    round: int | None
    analyst: str | None
    bytes: int
    sha256: str
    note: str
    """A summary's step, a refusal's reason, or a few words on any other message."""
    previous: str
    """SHA-256 of the line before; empty for the first."""


class ReleaseLog:
    """The writing end. The caller lets one thread append at a time."""

    def __init__(self, path: Path) -> None:
        self._file = os.open(path, os.O_RDWR | os.O_CREAT | os.O_APPEND, 0o600)
        last, self._size = _last_whole_line(self._file)
        self._number = _parse(last, f"The last line of {path}").number if last else 0
        self._previous = sha256(last) if last else ""
        sync_path(path.parent)

    def append(self, kind: Kind, body: bytes, note: str, task: Task | None = None) -> None:
        """Return only once the entry would survive a power cut. If this raises, do not send the body."""
        entry = Entry(
            number=self._number + 1,
            time=datetime.now(UTC).isoformat(timespec="seconds"),
            kind=kind,
            study=task.study if task else None,
            round=task.round if task else None,
            analyst=task.owner if task else None,
            bytes=len(body),
            sha256=sha256(body),
            note=note,
            previous=self._previous,
        )
        line = msgspec.json.encode(entry) + b"\n"
        # Anything past the last whole entry is an append that failed, so its message was never sent.
        if os.fstat(self._file).st_size > self._size:
            os.ftruncate(self._file, self._size)
        with os.fdopen(self._file, "ab", closefd=False) as file:
            file.write(line)
        os.fsync(self._file)
        self._number, self._previous, self._size = entry.number, sha256(line), self._size + len(line)

    def close(self) -> None:
        os.close(self._file)


def read_log(path: Path) -> Iterator[Entry]:
    """The entries, oldest first, each checked against the one before. Safe while the node is writing."""
    if not path.exists():
        return
    previous = ""
    with path.open("rb") as file:
        for number, line in enumerate(file, start=1):
            if not line.endswith(b"\n"):
                return
            entry = _parse(line, f"Line {number} of {path}")
            if (entry.number, entry.previous) != (number, previous):
                raise LogBroken(
                    f"Line {number} of {path} does not follow the line before: the log was edited."
                )
            previous = sha256(line)
            yield entry


def _last_whole_line(file: int) -> tuple[bytes, int]:
    """The last line that has its newline, and the offset at which it ends. Reads only the file's tail."""
    size, span = os.fstat(file).st_size, _TAIL_BYTES
    while True:
        start = max(0, size - span)
        tail = os.pread(file, size - start, start)
        end = tail.rfind(b"\n") + 1
        begin = tail.rfind(b"\n", 0, max(end - 1, 0)) + 1
        if begin or not start:
            return tail[begin:end], start + end
        span *= 4


def _parse(line: bytes, where: str) -> Entry:
    try:
        return msgspec.json.decode(line, type=Entry)
    except ValueError as error:
        raise LogBroken(f"{where} is damaged ({error}). Keep a copy, and restore the log.") from error
