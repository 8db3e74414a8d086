"""Decides when a cohort is compiled from extracts, and keeps their folder. A cohort is the same either way.

An extract costs a scan and a copy, so a lone study makes none. They begin when an arm is asked for again,
as in a screen, or a series' other outcomes and horizons. journal/screens.md has the gain.
"""

import contextvars
import shutil
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from pathlib import Path

from fedeffect.data.omop import sources
from fedeffect.data.omop.manifest import Access, Allowance, Unusable
from fedeffect.data.omop.stored import StoredCohort
from fedeffect.data.sources.source import Source, TableError
from fedeffect.site.tasks.memory import MB
from fedeffect.site.tasks.workspaces import bytes_under
from fedeffect.study.omop.design import Design
from fedeffect.study.omop.sections import ConceptSet
from fedeffect.support import checkpoints

LEAST_PEOPLE = 100_000  # in the tables; with fewer, a whole screen would save under four core-seconds
MOST_SHARE = 0.5  # of them in a cohort, for its extracts to be much smaller than the tables; a judgement
KEPT_S = 3600  # after the last use; a judgement
_DISK_SHARE = 0.25  # of `disk_mb`; a judgement


class SharedReading:
    """For one caller at a time."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._state: object = None  # of the source and the access to it
        self._arms: set[ConceptSet] = set()
        self._has_failed = False
        self._used_at = 0.0

    def compile(
        self, source: Source, design: Design, access: Access, allowed: Allowance, folder: Path
    ) -> None:
        """As `compile_cohort`."""
        from fedeffect.data.omop.compiler import compile_cohort  # a site of a flat table never loads DuckDB

        if self._state != _state_of(source, access):
            self._forget()
            self._state = _state_of(source, access)
        self._used_at = time.monotonic()
        arms = {design.concepts[name] for name in design.arms}
        if arms & self._arms and not self._has_failed:
            with suppress(TableError, OSError, checkpoints.OverLimit), self._using(allowed):
                compile_cohort(source, design, access, allowed, folder, self._folder)
                if self._state != _state_of(source, access):
                    raise TableError("The tables are newer than their extracts.")
                self._arms |= arms
                return
            self._has_failed = True
            shutil.rmtree(folder)
            folder.mkdir()
        compile_cohort(source, design, access, allowed, folder)
        cohort = StoredCohort(folder)
        if cohort.provenance.people >= max(LEAST_PEOPLE, cohort.rows / MOST_SHARE):
            self._arms |= arms

    def prune(self) -> None:
        """It also removes what an earlier run of the node left."""
        if self._state is None or time.monotonic() > self._used_at + KEPT_S:
            self._forget()

    def _forget(self) -> None:
        self._state = None
        self._arms = set()
        self._has_failed = False
        with suppress(FileNotFoundError):
            shutil.rmtree(self._folder)

    @contextmanager
    def _using(self, allowed: Allowance) -> Iterator[None]:
        """Keeps the folder within its room, and deletes it if the work stops midway."""
        outer = contextvars.copy_context()

        def checkpoint() -> None:
            outer.run(checkpoints.check)
            if bytes_under(self._folder) > _DISK_SHARE * allowed.disk_mb * MB:
                raise TableError("The extracts have no more room.")

        self._folder.mkdir(exist_ok=True)
        try:
            with checkpoints.watched(checkpoint, lambda: outer.run(checkpoints.room_bytes)):
                yield
        except Unusable:  # which comes before any extract is written
            raise
        except BaseException:
            shutil.rmtree(self._folder)
            raise


def _state_of(source: Source, access: Access) -> object:
    return source, access, sources.state(source)
