"""The append-only record of all that has left a site: one JSON line a message, each naming the line before.

A line is on disk before its message is sent, so the log may list a message that never arrived, but never
omits one that did.
"""

import os
from collections.abc import Iterable, Iterator
from contextlib import suppress
from datetime import UTC, datetime
from pathlib import Path
from typing import Any, Literal, NamedTuple

import msgspec

from fedeffect.exact.message import sha256
from fedeffect.site.home import RecordLost
from fedeffect.support.disk import is_disposable, sync_path
from fedeffect.wire.site_api import ReceivedAnswer, Task

FORMAT = 1
_TAIL_BYTES = 1 << 16

Kind = Literal["registration", "poll", "summary", "envelopes", "refusal", "withdrawal", "gap"]
"""A `gap` is no message, but marks a place where entries were lost."""


class LogBroken(ValueError):
    """A line of the release log was changed, removed or damaged."""


class LogEntry(msgspec.Struct, frozen=True, kw_only=True):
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
    recovered: bool = False
    """The entry was lost, and was restored from the network's record at `time`. It then has no size, and a
    refusal has no hash."""
    computed_s: float | None = None
    """The seconds that were sent with a summary."""


class Head(NamedTuple):
    """A log's length in bytes and the hash of its last line, which together stand for all of it."""

    size: int
    line: str


class ReleaseLog:
    """The writing end. The caller lets one thread append at a time."""

    def __init__(self, path: Path) -> None:
        self.path, self._file = path, os.open(path, os.O_RDWR | os.O_CREAT | os.O_APPEND, 0o600)
        last, size = _last_whole_line(self._file, os.fstat(self._file).st_size)
        entry = _parse(last, f"The last line of {path}") if last else None
        self._number = entry.number if entry else 0
        self.time_when_opened = entry.time if entry else None
        """The time of the entry that was then the last."""
        self.head = Head(size, sha256(last) if last else "")
        self._is_unfinished = os.fstat(self._file).st_size > size
        sync_path(path.parent)

    def append(
        self,
        kind: Kind,
        body: bytes,
        note: str,
        task: Task | None = None,
        computed_s: float | None = None,
        parcel: bytes = b"",
    ) -> None:
        """Return only once the entry would survive a power cut. If this raises, do not send the body.

        A sealed summary's `parcel` of envelopes is entered before it.
        """
        study, round, analyst = (task.study, task.round, task.owner) if task else (None, None, None)
        facts = {"study": study, "round": round, "analyst": analyst}

        def entry(kind: Kind, content: bytes, note: str) -> dict[str, Any]:
            return {"kind": kind, **facts, "bytes": len(content), "sha256": sha256(content), "note": note}

        envelopes = [entry("envelopes", parcel, f"for the sealed {note}")] if parcel else []
        self._write([*envelopes, entry(kind, body, note) | {"computed_s": computed_s}])

    def recover(self, received: Iterable[ReceivedAnswer]) -> int:
        """Add the answers that the log lacks, and count them."""
        missing = {(answer.study, answer.summary): answer for answer in received}
        with self.path.open("rb") as file:
            for line in file:
                if not missing:
                    return 0
                with suppress(ValueError):  # a damaged line accounts for no answer
                    if line.endswith(b"\n") and (entry := _decode(line)).study:
                        missing.pop((entry.study, entry.sha256 if entry.kind == "summary" else None), None)
        self._write(
            {"kind": "summary" if answer.summary else "refusal", "sha256": answer.summary or "", "bytes": 0}
            | {"study": answer.study, "round": answer.round, "analyst": answer.analyst}
            | {"note": answer.note, "recovered": True}
            for answer in missing.values()
        )
        return len(missing)

    def _write(self, entries: Iterable[dict[str, Any]]) -> None:
        number, (size, previous), lines = self._number, self.head, []
        time = datetime.now(UTC).isoformat(timespec="seconds")
        for fields in entries:
            entry = LogEntry(number=(number := number + 1), time=time, previous=previous, **fields)
            lines.append(msgspec.json.encode(entry) + b"\n")
            size, previous = size + len(lines[-1]), sha256(lines[-1])
        state = os.fstat(self._file)
        if state.st_size < self.head.size or not (
            self.path.exists() and os.path.samestat(state, self.path.stat())
        ):
            raise RecordLost(f"{self.path} was removed, replaced or cut short")
        # Anything past the last whole entry is an append that failed, so its message was never sent.
        if state.st_size > self.head.size:
            if not self._is_unfinished:
                raise RecordLost(f"{self.path} was overwritten")
            os.ftruncate(self._file, self.head.size)
        self._is_unfinished = True
        with os.fdopen(self._file, "ab", closefd=False) as file:
            file.writelines(lines)
        if not is_disposable(self.path):
            os.fsync(self._file)
        self._is_unfinished = False
        self._number, self.head = number, Head(size, previous)

    def close(self) -> None:
        os.close(self._file)


def once_had(path: Path, head: Head) -> bool:
    """Whether the log once had that head, and so begins with all that the head stands for."""
    with suppress(FileNotFoundError), path.open("rb") as file:
        last, size = _last_whole_line(file.fileno(), head.size)
        return (size, sha256(last)) == head
    return False


def read_log(path: Path) -> Iterator[LogEntry]:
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


def _last_whole_line(file: int, size: int) -> tuple[bytes, int]:
    """The last line that has its newline within `size` bytes, and the offset at which it ends."""
    span = _TAIL_BYTES
    while True:
        start = max(0, size - span)
        tail = os.pread(file, size - start, start)
        end = tail.rfind(b"\n") + 1
        begin = tail.rfind(b"\n", 0, max(end - 1, 0)) + 1
        if begin or not start:
            return tail[begin:end], start + end
        span *= 4


_decode = msgspec.json.Decoder(LogEntry).decode


def _parse(line: bytes, where: str) -> LogEntry:
    try:
        return _decode(line)
    except ValueError as error:
        raise LogBroken(f"{where} is damaged ({error}). Keep a copy, and restore the log.") from error
