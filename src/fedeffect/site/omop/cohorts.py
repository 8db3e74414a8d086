"""A site's compiled cohorts. A study is pinned to one, as it is to a snapshot of a flat table."""

import math
import operator
import os
import shutil
import tempfile
import threading
import time
from collections import Counter
from collections.abc import Callable, Collection, Iterator
from contextlib import contextmanager, nullcontext, suppress
from dataclasses import dataclass
from functools import cache, partial
from pathlib import Path
from typing import Any

from fedeffect.data.omop import sources
from fedeffect.data.omop.manifest import RULES, Allowance, Problem, Unusable
from fedeffect.data.omop.store import Store, held
from fedeffect.data.omop.stored import StoredCohort
from fedeffect.data.sources.source import Source, TableError, Unreadable
from fedeffect.site.access.budget import WINDOW_S, Aside
from fedeffect.site.access.policy import Policy, Resources
from fedeffect.site.omop.compiling import Compilation
from fedeffect.site.tasks.killable import Lost
from fedeffect.site.tasks.kills import MOST_KILLS
from fedeffect.site.tasks.memory import MB, system_kills
from fedeffect.site.tasks.workspaces import RELEASE, bytes_under, room_bytes, threads
from fedeffect.site.troubles import MachineFault
from fedeffect.study.omop.design import Design
from fedeffect.support import checkpoints
from fedeffect.support.checked import Damaged
from fedeffect.support.disk import sync_path

_SCRATCH = "tmp"
_ENGINE_SHARE = 0.4
"""Of `memory_mb`, for DuckDB's own buffers. It needs more beside them: journal/omop-cohorts.md."""
_KEPT_SHARE = 0.25  # of `disk_mb`, for cohorts to which no study is pinned; a judgement
_SHARES, _LEAST_SHARE = (1.0, 0.5), 0.25
"""Of the allowance, for the cohorts that are compiled at once, so that a huge one holds up no small one."""


def allowance(resources: Resources, share: float = 1.0) -> Allowance:
    return Allowance(
        math.ceil(share * threads(resources)),
        int(share * _ENGINE_SHARE * resources.memory_mb),
        resources.disk_mb,
    )


def versions_in(folder: Path) -> list[str]:
    used = {}
    for each in folder.glob("?" * 64):
        with suppress(FileNotFoundError):
            used[each.name] = each.stat().st_mtime_ns
    return sorted(used, key=used.__getitem__, reverse=True)


class Cohorts:
    """Each is synced before a study begins on it, since it cannot be compiled again once the source changes.

    One that no study is pinned to is kept while the privacy budget may need it, if there is room.
    """

    def __init__(
        self,
        folder: Path,
        source: Callable[[], Source],
        store: Callable[[], Store],
        run: Callable[[Callable[[], Any]], Any] = operator.call,
    ) -> None:
        """A node gives a way to `run` the compiler in a process that it can kill."""
        self.folder = folder
        self._source, self._store, self._run = source, store, run
        self._kills = Counter[str]()  # by key, how often the system has ended that process for its memory
        self._opened: dict[str, StoredCohort] = {}
        self._compiled: dict[str, str] = {}
        """The version that came of each store, design and access."""
        self._compiling: dict[str, float] = {}  # by state, each one's share of the allowance
        self._changed = threading.Condition()

    def versions(self) -> list[str]:
        """The versions on disk, sound or not, with the last used first."""
        return versions_in(self.folder)

    def open(self, version: str) -> StoredCohort | None:
        """None if it is gone or damaged."""
        cohort = self._columns(version)
        return cohort if cohort and cohort.has_history else None

    def _columns(self, version: str) -> StoredCohort | None:
        folder = self.folder / version
        has_history = (folder / "history").exists()
        cohort = self._opened.get(version)
        if cohort is None or cohort.has_history != has_history or not folder.exists():
            try:
                cohort = StoredCohort(folder, has_history)
            except Damaged:
                return None
            if cohort.version != version:
                return None
            self._opened[version] = cohort
        return cohort

    def compiled(self, design: Design, policy: Policy) -> StoredCohort:
        """The design's cohort in the store. Raises `Unusable` and `TableError`."""
        source, store, access = self._source(), self._store(), policy.omop_access()
        key = sources.key_of(store.version, source, design, access)
        if cohort := self._reused(key):
            return cohort
        with self._turn(key) as share, self.reading(store) as scratch:
            if cohort := self._reused(key):
                return cohort
            (folder := scratch / "cohort").mkdir()
            allowed = allowance(policy.resources, share)
            stored = store.folder, store.index, store.counts
            store.counts = self._compile(
                key, Compilation(RELEASE, source, design, access, allowed, folder, *stored)
            )
            version = self._keep(StoredCohort(folder))
            if not (cohort := self.open(version)):
                raise Damaged(self.folder / version)
            with self._changed:  # an earlier key may stand for another extract date
                self._compiled = {old: each for old, each in self._compiled.items() if each != version}
                self._compiled[key] = version
            return cohort

    def finder(self, policy: Policy) -> Callable[[Design], StoredCohort]:
        """Gives a design's cohort as last compiled, or else as it is now. It may have lost its history."""

        @cache
        def latest() -> dict[str, StoredCohort]:
            kept = filter(None, map(self._columns, reversed(self.versions())))
            return {cohort.manifest.design.digest: cohort for cohort in kept}

        return lambda design: latest().get(design.digest) or self.compiled(design, policy)

    def _compile(self, key: str, compilation: Compilation) -> Any:
        if self._kills[key] >= MOST_KILLS:
            raise checkpoints.OverLimit
        kills = system_kills()
        try:
            return self._run(compilation.run)
        except Lost as error:
            self._kills[key] += system_kills() > kills
            raise MachineFault(str(error)) from None

    @contextmanager
    def _turn(self, state: str) -> Iterator[float]:
        """A task that waits here passes no checkpoint, or the one that it waits for could pause for it.

        Only the scheduler limits how many are compiled at once, since it knows which of them have paused.
        """
        with self._changed:
            self._changed.wait_for(lambda: state not in self._compiling)
            share = max({*_SHARES} - {*self._compiling.values()}, default=_LEAST_SHARE)
            self._compiling[state] = share
        try:
            yield share
        finally:
            with self._changed:
                del self._compiling[state]
                self._changed.notify_all()

    @contextmanager
    def reading(self, store: Store) -> Iterator[Path]:
        """A scratch folder for work on the store, which no refresh deletes meanwhile."""
        self.folder.mkdir(parents=True, exist_ok=True, mode=0o700)
        with tempfile.TemporaryDirectory(prefix=_SCRATCH, dir=self.folder) as folder:
            try:
                with held(store.folder):
                    yield Path(folder)
            except (TableError, Damaged, FileNotFoundError) as error:
                if not store.folder.exists():
                    raise TableError(
                        "The tables were refreshed meanwhile. They will be read again."
                    ) from None
                if isinstance(error, Unreadable):
                    error.is_lasting = True
                raise

    def free_memory(self) -> None:
        self._opened = {}

    def doubt(self) -> None:
        """Deletes any open cohort that is damaged. It is compiled again, if its source is still the same."""
        for version, cohort in [*self._opened.items()]:
            try:
                cohort.verify()
            except Damaged:
                self._delete(version)

    def prune(self, pinned: Collection[str], resources: Resources) -> None:
        """Histories go first, since they take most of the room and the budget reads none."""
        with self._changed:
            if not self._compiling:
                for left in self.folder.glob(f"{_SCRATCH}*"):  # by a node that was killed
                    shutil.rmtree(left)
            shutil.rmtree(self.folder / "extracts", ignore_errors=True)  # release 0.6.0's copies of records
            versions = self.versions()
            spared = {*pinned, *versions[: 1 + len(self._compiling)]}  # the newest may be about to be pinned
            unpinned = [version for version in reversed(versions) if version not in pinned]
            excess = sum(bytes_under(self.folder / each) for each in unpinned)
            excess -= int(_KEPT_SHARE * resources.disk_mb * MB)
            folders = [self.folder / version for version in unpinned if version not in spared]
            for folder in folders:
                if excess > 0 and (folder / "history").exists():
                    used = folder.stat()
                    excess -= (folder / "history").stat().st_size
                    (folder / "history").unlink()
                    os.utime(folder, ns=(used.st_atime_ns, used.st_mtime_ns))
            for folder in (self.folder / version for version in unpinned):
                if (excess > 0 and folder in folders) or folder.stat().st_mtime < time.time() - WINDOW_S:
                    excess -= bytes_under(folder)
                    self._delete(folder.name)

    def _reused(self, key: str) -> StoredCohort | None:
        cohort = self.open(self._compiled[key]) if key in self._compiled else None
        if cohort:
            os.utime(cohort.folder)
        return cohort

    def _keep(self, new: StoredCohort) -> str:
        """A cohort that is here already takes the new date and rules, which its version does not cover."""
        target = self.folder / new.version
        kept = self.open(new.version)
        if kept and kept.manifest == new.manifest:
            os.utime(target)
            return new.version
        for path in (*new.folder.iterdir(), new.folder):
            sync_path(path)
        if kept:
            (new.folder / "manifest").replace(target / "manifest")
            self._opened.pop(new.version, None)
        else:
            self._delete(new.version)
            new.folder.rename(target)
        for path in (target, self.folder, self.folder.parent):
            sync_path(path)
        return new.version

    def _delete(self, version: str) -> None:
        self._opened.pop(version, None)
        shutil.rmtree(self.folder / version, ignore_errors=True)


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
        """One that earlier rules made, or that holds what the policy no longer allows, counts as gone."""
        cohort = self.cohorts.open(version)
        if cohort is None or (cohort.manifest.design, cohort.manifest.rules) != (self.design, RULES):
            return None
        return cohort if self.policy.omop_access().allows(cohort.manifest.access) else None

    def check_allowed(self, version: str) -> None:
        """Raises `Unusable` if that cohort is here, but holds what the policy no longer allows."""
        cohort = self.cohorts.open(version)
        if cohort and not self.policy.omop_access().allows(cohort.manifest.access):
            reason = "The site's policy has been narrowed since this study began. Submit it again."
            raise Unusable(Problem(reason, is_denied=True))

    def current(self, aside: Aside = nullcontext) -> StoredCohort:
        with aside(), checkpoints.watched(self.checkpoint, partial(room_bytes, self.policy.resources)):
            return self.cohorts.compiled(self.design, self.policy)
