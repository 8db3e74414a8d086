"""Remembers the tasks that were in hand when the system killed the node for its memory.

Without this, a node under a hard cap would begin the same task after every restart.
"""

from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

import msgspec

from fedeffect.exact.message import sha256
from fedeffect.site.tasks import memory
from fedeffect.wire.site_api import Task

MOST_KILLS = 3
"""A task is declined after so many, since one or two may be another program's doing. A judgement."""
_TASKS_KEPT = 64


class _Record(msgspec.Struct):
    system_kills: int = 0
    """The system's count at the time. If it has not grown since, something else ended the node."""
    in_hand: list[str] = []
    kills: dict[str, int] = {}


class Kills:
    """Call it only with the turn. No answer rests on the file, so its faults are ignored."""

    def __init__(self, path: Path) -> None:
        self._path, last = path, _Record()
        with suppress(OSError, ValueError):
            last = msgspec.json.decode(path.read_bytes(), type=_Record)
        for name in last.in_hand if memory.system_kills() > last.system_kills else ():
            last.kills[name] = last.kills.pop(name, 0) + 1
        self._record = _Record(kills=dict([*last.kills.items()][-_TASKS_KEPT:]))
        self._save()

    def of(self, task: Task) -> int:
        return self._record.kills.get(_name(task), 0)

    @contextmanager
    def during(self, task: Task) -> Iterator[None]:
        self._record.in_hand.append(name := _name(task))
        self._save()
        try:
            yield
        finally:
            self._record.in_hand.remove(name)
            self._save()

    def _save(self) -> None:
        with suppress(OSError):
            self._path.unlink(missing_ok=True)  # ext4 writes out at once a file that is cut or replaced
            if self._record.in_hand or self._record.kills:
                self._record.system_kills = memory.system_kills()
                self._path.write_bytes(msgspec.json.encode(self._record))


def _name(task: Task) -> str:
    return sha256(f"{task.study}/{task.round}/{task.request}".encode())[:24]
