"""Samples what each node's processes are doing, from the states that Linux gives their threads."""

import threading
import time
from collections.abc import Callable, Mapping
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import numpy as np

from benchmarks.speed.trouble import family

EVERY_S = 0.05
FAMILY_EVERY_S = 1.0
STATES = "TRDS"
"""Stopped or dead, running, waiting for a disk, and asleep. A node has the first that any thread has."""


def _state(pids: list[int]) -> str:
    found = set()
    for pid in pids:
        with suppress(OSError):
            for thread in Path(f"/proc/{pid}/task").iterdir():
                with suppress(OSError):
                    found.add((thread / "stat").read_text().rpartition(") ")[2][:1])
    return next((state for state in STATES if state in found), "T")


def sample_in_background(pids: Mapping[str, int], file_of: Callable[[str], Path]) -> None:
    """Writes a line to a node's file whenever its state changes. `pids` may change meanwhile."""

    def sample() -> None:
        files = {name: file_of(name).open("w", buffering=1) for name in pids}
        last: dict[str, str] = {}
        while True:
            families = {name: [each.pid for each in family(pid)] for name, pid in pids.items()}
            for _ in range(round(FAMILY_EVERY_S / EVERY_S)):
                time.sleep(EVERY_S)
                for name, processes in families.items():
                    if (state := _state(processes)) != last.get(name):
                        last[name] = state
                        files[name].write(f"{time.time():.2f} {state}\n")

    threading.Thread(target=sample, daemon=True).start()


@dataclass(frozen=True)
class Activity:
    times: np.ndarray
    totals: dict[str, np.ndarray]
    """The seconds spent in each state, up to each of those times."""

    @classmethod
    def read(cls, path: Path) -> "Activity":
        words = path.read_text().rpartition("\n")[0].split()
        times, states = np.array([*map(float, words[::2]), time.time()]), np.array(words[1::2])
        spent = {state: np.diff(times) * (states == state) for state in STATES}
        return cls(times, {state: np.cumsum([0, *seconds]) for state, seconds in spent.items()})

    def seconds(self, start: float, end: float) -> dict[str, float]:
        return {
            state: float(np.diff(np.interp([start, end], self.times, total))[0])
            for state, total in self.totals.items()
        }
