"""A site's compiled cohorts. A study is pinned to one, as it is to a snapshot of a flat table."""

import os
import shutil
import tempfile
import threading
import time
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager, nullcontext, suppress
from dataclasses import dataclass
from pathlib import Path

from fedeffect.data.omop import sources
from fedeffect.data.omop.manifest import FORMAT, Access, Allowance, Problem, Unusable
from fedeffect.data.omop.stored import StoredCohort
from fedeffect.data.sources.source import Source
from fedeffect.exact.message import canonical_json, sha256
from fedeffect.site.access.budget import WINDOW_S, Aside
from fedeffect.site.access.policy import Policy, Resources
from fedeffect.site.omop.refresh import Refreshes
from fedeffect.site.omop.shared_reading import SharedReading
from fedeffect.site.tasks.memory import MB, give_back
from fedeffect.site.tasks.workspaces import threads
from fedeffect.study.omop.design import Design
from fedeffect.support import checkpoints
from fedeffect.support.checked import Damaged
from fedeffect.support.disk import sync_path

_SCRATCH = "tmp"
_ENGINE_SHARE = 0.4
"""Of `memory_mb`, for DuckDB's own buffers. It needs more beside them: journal/omop-cohorts.md."""
_KEPT_SHARE = 0.25  # of `disk_mb`, for cohorts to which no study is pinned; a judgement


def allowance(resources: Resources) -> Allowance:
    return Allowance(threads(resources), int(_ENGINE_SHARE * resources.memory_mb), resources.disk_mb)


class Cohorts:
    """Each is synced before a study begins on it, since it cannot be compiled again once the source changes.

    One that no study is pinned to is kept while the privacy budget may need it, if there is room.
    """

    def __init__(self, folder: Path, source: Callable[[], Source]) -> None:
        self._folder = folder
        self.source = source
        self._opened: dict[str, StoredCohort] = {}
        self._compiled: dict[str, str] = {}
        """The version that came of each state of the source, design and access."""
        self._compiling = threading.Lock()
        self._reading = SharedReading(folder / "extracts")
        self.refreshes = Refreshes(folder / "tables.json", self.scratch)

    def versions(self) -> list[str]:
        """The versions on disk, sound or not, with the last used first."""
        used = {}
        for folder in self._folder.glob("?" * 64):
            with suppress(FileNotFoundError):
                used[folder.name] = folder.stat().st_mtime_ns
        return sorted(used, key=used.__getitem__, reverse=True)

    def open(self, version: str) -> StoredCohort | None:
        """None if it is gone or damaged."""
        folder = self._folder / version
        if version not in self._opened or not folder.exists():
            try:
                cohort = StoredCohort(folder)
            except Damaged:
                return None
            if cohort.version != version:
                return None
            self._opened[version] = cohort
        return self._opened[version]

    def compiled(self, design: Design, policy: Policy) -> StoredCohort:
        """The design's cohort in the tables as they are now. Raises `Unusable` and `TableError`."""
        source = self.source()
        access = policy.omop_access()
        state = sha256(canonical_json([FORMAT, source, sources.state(source), design, access]))
        if cohort := self._reused(state):
            return cohort
        # One compilation at a time has all of the allowance. A task that waits here must pass no checkpoint:
        # it would count as moving, and the one that it waits for could stay paused for it.
        with self._compiling:
            cohort = self._reused(state) or self._compile(source, design, access, allowance(policy.resources))
            self._compiled[state] = cohort.version
            return cohort

    def latest(self, design: Design, policy: Policy) -> StoredCohort:
        """The design's cohort as it was last compiled, or else as it is now."""
        for cohort in filter(None, map(self.open, self.versions())):
            if cohort.manifest.design == design:
                return cohort
        return self.compiled(design, policy)

    @contextmanager
    def scratch(self) -> Iterator[Path]:
        """A folder for one use of the engine."""
        self._folder.mkdir(parents=True, exist_ok=True, mode=0o700)
        with tempfile.TemporaryDirectory(prefix=_SCRATCH, dir=self._folder) as folder:
            yield Path(folder)

    def doubt(self) -> None:
        """Deletes any open cohort that is damaged. It is compiled again, if its source is still the same."""
        for version, cohort in [*self._opened.items()]:
            try:
                cohort.verify()
            except Damaged:
                self._delete(version)

    def prune(self, pinned: Collection[str], resources: Resources) -> None:
        """While a cohort is being compiled, it does nothing."""
        if not self._compiling.acquire(blocking=False):
            return
        try:
            for left in self._folder.glob(f"{_SCRATCH}*"):  # by a node that was killed
                shutil.rmtree(left)
            self._reading.prune()
            room = _KEPT_SHARE * resources.disk_mb * MB
            for place, version in enumerate(self.versions()):
                folder = self._folder / version
                if version not in pinned:
                    room -= sum(file.stat().st_size for file in folder.iterdir())
                    if (place and room < 0) or folder.stat().st_mtime < time.time() - WINDOW_S:
                        self._delete(version)
        finally:
            self._compiling.release()

    def _reused(self, state: str) -> StoredCohort | None:
        cohort = self.open(self._compiled[state]) if state in self._compiled else None
        if cohort:
            os.utime(cohort.folder)
        return cohort

    def _compile(self, source: Source, design: Design, access: Access, allowed: Allowance) -> StoredCohort:
        with self.scratch() as scratch:
            folder = scratch / "cohort"
            try:
                self._compile_whole(source, design, access, allowed, folder)
            finally:
                give_back()
            version = StoredCohort(folder).version
            if kept := self.open(version):
                os.utime(kept.folder)
                return kept
            for path in (*folder.iterdir(), folder):
                sync_path(path)
            self._delete(version)
            folder.rename(self._folder / version)
        for path in (self._folder, self._folder.parent):
            sync_path(path)
        if cohort := self.open(version):
            return cohort
        raise Damaged(self._folder / version)

    def _compile_whole(
        self, source: Source, design: Design, access: Access, allowed: Allowance, folder: Path
    ) -> None:
        """From the very files that were found to be whole."""
        while True:
            checked = sources.state(source)
            self.refreshes.check_finished(source, access, allowed)
            folder.mkdir()
            self._reading.compile(source, design, access, allowed, folder)
            if source.postgres or sources.state(source) == checked:
                return
            shutil.rmtree(folder)

    def _delete(self, version: str) -> None:
        self._opened.pop(version, None)
        shutil.rmtree(self._folder / version, ignore_errors=True)


@dataclass(frozen=True)
class DesignCohorts:
    """The versions of one design's cohort, among which a study is pinned."""

    cohorts: Cohorts
    design: Design
    policy: Policy
    checkpoint: Callable[[], None]

    def versions(self) -> list[str]:
        return self.cohorts.versions()

    def open(self, version: str) -> StoredCohort | None:
        """A cohort that holds what the policy no longer allows counts as gone."""
        cohort = self.cohorts.open(version)
        if cohort is None or cohort.manifest.design != self.design:
            return None
        return cohort if self.policy.omop_access().allows(cohort.manifest.access) else None

    def check_allowed(self, version: str) -> None:
        """Raises `Unusable` if that cohort is here, but holds what the policy no longer allows."""
        cohort = self.cohorts.open(version)
        if cohort and not self.policy.omop_access().allows(cohort.manifest.access):
            reason = "The site's policy has been narrowed since this study began. Submit it again."
            raise Unusable(Problem(reason, is_denied=True))

    def current(self, aside: Aside = nullcontext) -> StoredCohort:
        with aside(), checkpoints.watched(self.checkpoint, checkpoints.room_bytes):
            return self.cohorts.compiled(self.design, self.policy)
