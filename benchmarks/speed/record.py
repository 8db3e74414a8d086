"""What a load run saw. It is written a line at a time, so a run that is cut off can still be reported."""

from dataclasses import dataclass
from pathlib import Path
from typing import Any

import msgspec
from msgspec import Struct

from benchmarks.speed.trouble import Schedule


class Start(Struct, tag=True):
    time: float
    """Unix time. Every `at_s` counts from it."""
    schedule: Schedule


class Version(Struct):
    after_s: float
    digest: str
    effect: tuple[float, float, float]
    """Estimate, low and high."""
    contributors: list[str]
    absent: list[str]
    bundle_bytes: int = 0
    audited: bool = False


class Outcome(Struct, tag=True):
    """Written again whenever it changes."""

    study: int
    analyst: int
    id: str
    at_s: float
    coverage: dict[str, Any] | None
    versions: list[Version]
    failure: str | None = None


class Read(Struct, tag=True, gc=False):
    at_s: float
    took_s: float
    late_s: float
    """The part of `took_s` that passed before the load generator woke up to send it."""
    id: str
    version: int
    digest: str
    failure: str | None = None


@dataclass
class Record:
    path: Path
    start: Start
    outcomes: list[Outcome]
    reads: list[Read]

    @classmethod
    def read(cls, path: Path) -> "Record":
        whole_lines = path.read_bytes().rpartition(b"\n")[0]
        start, *events = msgspec.json.Decoder(Start | Outcome | Read).decode_lines(whole_lines)
        outcomes = {event.id: event for event in events if isinstance(event, Outcome)}
        return cls(path, start, list(outcomes.values()), [e for e in events if isinstance(e, Read)])


class Recorder:
    def __init__(self, path: Path) -> None:
        self._file = path.open("ab")

    def add(self, event: Start | Outcome | Read) -> None:
        self._file.write(msgspec.json.encode(event) + b"\n")
        if not isinstance(event, Read):
            self._file.flush()

    def close(self) -> None:
        self._file.close()
