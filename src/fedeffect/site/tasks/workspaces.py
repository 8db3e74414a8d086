"""The folders, threads and memory that a site lends to computations, within the hospital's limits.

Working files hold patients' rows in encoded form. They live under the version of the table that they came
from, so they cannot be read for another version, and are deleted with it.
"""

import os
import shutil
import time
from collections.abc import Callable, Collection
from contextlib import suppress
from dataclasses import replace
from importlib import metadata
from pathlib import Path

from fedeffect.cohort.store import WorkStore
from fedeffect.cohort.workspace import Workspace
from fedeffect.exact.message import sha256
from fedeffect.site.access.policy import Resources
from fedeffect.site.tasks.memory import MB, give_back, private_bytes
from fedeffect.support.checked import UNFINISHED
from fedeffect.support.checkpoints import OverLimit

RELEASE = metadata.version("fedeffect")

MOST_TASKS = 6
"""At once. The node checks and seals for them all, which leaves it time for no more."""

_TABLE_CACHE = "common"
_FILLING = 0.5  # above this share of the memory limit, freed memory is given back before the room is judged
_THREADED_ROWS, _THREADED_CODES = 100_000, 5_000_000  # journal/fused-rows.md
_LOOK_EVERY_S = 0.005
"""The least time between a task's checks, by judgement. Each reads files, which takes longer than a small
block of rows does."""


class Abandoned(Exception):
    """Nobody wants this answer any more."""


def threads(resources: Resources) -> int:
    available = len(os.sched_getaffinity(0)) if hasattr(os, "sched_getaffinity") else os.cpu_count()
    return min(resources.cores, available or 1)


def tasks_at_once(resources: Resources) -> int:
    """Each has serial stretches, so few leave cores idle. The node itself and the compiler need the rest."""
    cores = threads(resources)
    return min(max(3 * cores // 4, min(cores, 2)), MOST_TASKS)


def for_size(workspace: Workspace, rows: int, covariates: int) -> Workspace:
    """A small table gets one thread. More would finish no sooner, at half as much again in core time."""
    is_small = rows < _THREADED_ROWS and rows * covariates < _THREADED_CODES
    return replace(workspace, threads=1) if is_small else workspace


def memory_share(resources: Resources) -> float:
    return private_bytes() / (resources.memory_mb * MB)


def room_bytes(resources: Resources) -> float:
    if memory_share(resources) > _FILLING:
        give_back()
    return (1 - memory_share(resources)) * resources.memory_mb * MB


def checkpoint_for(resources: Resources, wanted: Callable[[], bool]) -> Callable[[], None]:
    due_at = 0.0

    def checkpoint() -> None:
        nonlocal due_at
        if (now := time.monotonic()) < due_at:
            return
        if not wanted():
            raise Abandoned
        if memory_share(resources) > 1 and room_bytes(resources) < 0:  # what is free is not held against it
            raise OverLimit
        due_at = now + _LOOK_EVERY_S

    return checkpoint


class Workspaces:
    def __init__(self, folder: Path) -> None:
        """Working files outlive a restart, as their checksums show any page that a power cut lost.

        Another release may compute them otherwise, so each release has folders of its own.
        """
        self._folder = folder
        self._store = WorkStore()
        folder.mkdir(exist_ok=True)
        for unfinished in folder.rglob(f"{UNFINISHED}*"):
            unfinished.unlink()

    def lend(
        self,
        study: str,
        version: str,
        resources: Resources,
        wanted: Callable[[], bool],
        crowded: Callable[[], bool] = lambda: False,
    ) -> Workspace:
        checkpoint = checkpoint_for(resources, wanted)
        folder = self._folder / _of_release(version) / _name(study)
        folder.mkdir(parents=True, exist_ok=True)
        folder.touch()
        store = self._store.in_folder(folder.with_name(_TABLE_CACHE))
        return Workspace(folder, threads(resources), checkpoint, store, crowded)

    def free_memory(self) -> None:
        self._store.forget()

    def drop(self, study: str) -> None:
        for folder in self._folder.glob(f"*/{_name(study)}"):
            shutil.rmtree(folder)

    def discard(self, file: Path) -> None:
        """Deletes a damaged file with its whole folder, since one file's presence may stand for another's."""
        if file.is_relative_to(self._folder):
            shutil.rmtree(file.parent, ignore_errors=True)

    def keep_versions(self, versions: Collection[str]) -> None:
        kept = {self._folder / _of_release(version) for version in versions}
        self._store.forget(but_for={folder / _TABLE_CACHE for folder in kept})
        for folder in self._folder.iterdir():
            if folder not in kept:
                shutil.rmtree(folder)

    def shrink(self, limit_bytes: int, in_use: Collection[str] = ()) -> None:
        """Delete the least recently used folders. They never take more than half of the disk's free room.

        One of the studies `in_use` is about to begin. Any other may be reading the cache folder.
        """
        spared = {_name(study) for study in in_use} | ({_TABLE_CACHE} if len(in_use) > 1 else set())
        sizes = {
            folder: bytes_under(folder) for folder in self._folder.glob("*/*") if folder.name not in spared
        }
        used = sum(sizes.values())
        limit_bytes = min(limit_bytes, (used + shutil.disk_usage(self._folder).free) // 2)
        for folder in sorted(sizes, key=lambda folder: folder.stat().st_mtime):
            if used <= limit_bytes:
                return
            shutil.rmtree(folder)
            used -= sizes[folder]


def _of_release(version: str) -> str:
    return f"{version}-{RELEASE}"


def _name(study: str) -> str:
    """A study's id comes from outside the hospital, so it is never used as a path."""
    return sha256(study.encode())[:24]


def bytes_under(folder: Path) -> int:
    """Another task may be deleting files meanwhile."""
    size = 0
    with suppress(FileNotFoundError), os.scandir(folder) as entries:
        for entry in entries:
            with suppress(FileNotFoundError):
                size += bytes_under(Path(entry)) if entry.is_dir() else entry.stat().st_size
    return size
