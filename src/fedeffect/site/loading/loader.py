"""Gives studies the data that the hospital last said were whole.

A refresh copies the source, and then replaces the manifest, so a load that fails changes nothing. The node
loads by itself only what needs nobody's word: a lone file, or the very parts that the manifest lists, when
their copy is lost or the settings have changed. journal/refresh.md has the reasons.
"""

import datetime
import fcntl
import math
import threading
import time
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import contextmanager, nullcontext, suppress
from pathlib import Path

from msgspec.structs import replace

from fedeffect.data.omop import cdm, store
from fedeffect.data.omop import sources as omop
from fedeffect.data.omop.store import Store
from fedeffect.data.sources.files import digests, existing, files, signature
from fedeffect.data.sources.parts import Part, checksums, file_part
from fedeffect.data.sources.source import NotRefreshed, Source, TableError, TableLocked, Unreadable
from fedeffect.identity.addresses import HomeError
from fedeffect.identity.home import write_file
from fedeffect.site.access.budget import Aside
from fedeffect.site.access.policy import Policy
from fedeffect.site.home import SiteHome
from fedeffect.site.loading.changes import QUERY, Changes, lone_file
from fedeffect.site.loading.manifest import Manifest, read_manifest, write_manifest
from fedeffect.site.loading.stores import Stores, absent_tables
from fedeffect.site.omop.cohorts import allowance
from fedeffect.site.tables.faults import TableFaults
from fedeffect.site.tables.snapshots import Snapshot, Snapshots
from fedeffect.site.tables.versions import LAYOUT
from fedeffect.site.tasks.workspaces import threads

Loaded = Snapshot | Store

QUERY_EVERY_S = 3600.0
"""Between an idle site's looks at a database, each of which may read it all. A judgement."""
_ADVICE = "The site takes no new study until `fedeffect site refresh` is run."


class _Busy(TableError):
    pass


class Loader:
    """Safe for several threads, and for a command beside the node."""

    def __init__(self, home: SiteHome, policy: Callable[[], Policy]) -> None:
        self._home, self._policy = home, policy
        self._snapshots = Snapshots(home.snapshots_folder, dates=home.dates_file)
        self._stores = Stores(home.stores_folder)
        self._changes, self._faults = Changes(), TableFaults()
        self._lock = threading.Lock()
        self._seen: Manifest | None = None
        self._looked_at = -math.inf
        self._is_stopping = False
        self._begun = self._ended = 0  # loads

    def source(self) -> Source:
        """A site waits out settings that it cannot read, since the last ones may name the wrong table."""
        try:
            source = self._home.source()
        except HomeError as error:
            raise TableError(str(error)) from None
        if source.is_unwatched and not source.max_age_hours:
            raise TableError(
                "The site cannot see when this database changes. Set `max_age_hours` in [source] to how long "
                "after a refresh its copy may serve, such as 30."
            )
        return source

    def manifest(self) -> Manifest | None:
        manifest = read_manifest(self._home.manifest_file)
        if manifest != self._seen:  # the same rows may have been given another date
            self._seen = manifest
            self._snapshots.reread()
        return manifest

    def refresh(self, rows: Mapping[str, int] | None = None) -> Manifest:
        """Loads the source, once a database's locks allow. `rows` is as for `Manifest.check_rows`."""
        with self._lock, self._alone(waits=True):
            source = self.source()
            while True:
                try:
                    manifest = self._read(source)
                    break
                except TableLocked:
                    continue
                except Unreadable as error:
                    with suppress(OSError):
                        write_file(self._home.refresh_fault_file, error.reason.encode())
                    raise
            try:
                manifest.check_rows(rows or {})
            except TableError:
                self._stores.prune([last.version] if (last := self.manifest()) else [])
                raise
            self._commit(manifest)
            return manifest

    def current(self, aside: Aside = nullcontext) -> Snapshot:
        """For a new study of a flat table. Raises `NotRefreshed`."""
        if isinstance(found := self._current(aside), Store):
            raise TableError("The source has just become OMOP tables.")
        return found

    def store(self) -> Store:
        """For a new study of OMOP tables. Raises `NotRefreshed`."""
        if isinstance(found := self._current(), Snapshot):
            raise TableError("The source has just become a flat table.")
        return found

    def recent(self) -> Loaded:
        """The same, but a database is taken to be as it was at the last look."""
        source, manifest = self.source(), self.manifest()
        if not (source.is_server and manifest and (loaded := self._serving(source, manifest))):
            return self._current()
        if (source.is_unwatched or self._changes.were_found(manifest)) and not _is_young(source, manifest):
            raise self._not_refreshed(manifest)
        return loaded

    def look_if_due(self, aside: Aside) -> None:
        """Looks at a database every `QUERY_EVERY_S`, and remakes a copy that cannot serve. Call it often."""
        source, manifest = self.source(), self.manifest()
        is_due = time.monotonic() >= self._looked_at + QUERY_EVERY_S
        if (source.postgres and is_due) or not (manifest and self._serving(source, manifest)):
            self._current(aside)

    def last(self) -> Loaded | None:
        """What was last loaded, whatever the source now is."""
        manifest = self.manifest()
        return self._copy(manifest) if manifest else None

    def warning(self) -> str | None:
        """Why a node that has run would take no new study. Nothing is loaded."""
        source, manifest = self.source(), self.manifest()
        is_ready = (
            self._changes.needs_no_refresh(source, manifest)
            or (manifest and _is_young(source, manifest))
            or not self._may_have_changed(source, manifest)
        )
        return None if is_ready else str(self._not_refreshed(manifest))

    def is_omop(self) -> bool:
        source, manifest = self.source(), self.manifest()
        is_kept = manifest and _is_young(source, manifest) and manifest.settings == _settings(source, True)
        return bool(is_kept) or omop.is_omop(source)

    def source_is_there(self) -> bool:
        try:
            self._changes.state(source := self.source())
            if source.query:
                signature(source)
        except (OSError, TableError):
            return False
        return True

    def rest_from_now(self) -> Callable[[], bool]:
        """Gives whether no load has run since this call. One may take most of the site's memory."""
        ended = self._ended
        return lambda: self._begun == ended

    @property
    def source_hangs(self) -> bool:
        return self._changes.hangs

    def versions(self) -> list[str]:
        return self._snapshots.versions()

    def open(self, version: str) -> Snapshot | None:
        return self._snapshots.open(version)

    def doubt(self) -> None:
        """Verifies each copy again before its next use. A damaged one is then rebuilt, if it can be."""
        self._snapshots.doubt()
        self._stores.doubt()

    def prune(self, keep: Collection[str]) -> bool:
        """Deletes every copy but these and the manifest's. False if some are in use, as during a load."""
        with suppress(_Busy), self._alone(waits=False):
            if manifest := self.manifest():
                self._snapshots.prune({*keep, manifest.version})
                return self._stores.prune([manifest.version])
            return True
        return False

    def stop(self) -> None:
        """Ends any query that another thread is running, so that the node can stop."""
        self._is_stopping = True
        with suppress(TableError):
            if self.source().postgres:
                from fedeffect.data.sources import postgres

                postgres.cancel()

    def _current(self, aside: Aside = nullcontext) -> Loaded:
        """A query or a load of OMOP tables may take minutes, so it runs `aside`."""
        is_slow = self.source().is_database or (self._seen and self._seen.is_omop)
        with aside() if is_slow else nullcontext(), self._lock:
            if self._is_stopping:
                raise TableError("The site is stopping.")
            source, manifest = self.source(), self.manifest()
            loaded = manifest and self._serving(source, manifest)
            if self._changes.needs_no_refresh(source, manifest):
                is_same = manifest and self._changes.state(source) == manifest.state
                return loaded if loaded and is_same else self._rebuilt(source, None)
            if manifest and loaded and _is_young(source, manifest):
                return loaded
            has_changed = self._may_have_changed(source, manifest)
            self._looked_at = time.monotonic()
            if has_changed:
                raise self._not_refreshed(manifest)
            return loaded or self._rebuilt(source, manifest)

    def _may_have_changed(self, source: Source, manifest: Manifest | None) -> bool:
        if source.is_unwatched:
            return not (manifest and _is_young(source, manifest))
        return self._changes.have_come(source, manifest)

    def _serving(self, source: Source, manifest: Manifest) -> Loaded | None:
        """The manifest's copy, if it is sound and was made by these settings."""
        return self._copy(manifest) if manifest.settings == _settings(source, manifest.is_omop) else None

    def _copy(self, manifest: Manifest) -> Loaded | None:
        return (self._stores.open if manifest.is_omop else self._snapshots.open)(manifest.version)

    def _rebuilt(self, source: Source, listed: Manifest | None) -> Loaded:
        """Loads the parts that are `listed`, or else a lone file."""
        state = self._changes.state(source)
        with self._alone(waits=False), self._faults.remembered(omop.key_of(state, source, listed)):
            self._begun += 1
            try:
                manifest = self._read(source)
            finally:
                self._ended += 1
            if listed:
                if checksums(manifest.parts) != checksums(listed.parts) or self.manifest() != listed:
                    raise self._not_refreshed(listed)
                manifest = replace(manifest, refreshed=listed.refreshed)
            self._commit(manifest)
        if not (loaded := self._serving(source, manifest)):
            raise TableError("The site's copy of its source was deleted as it was made.")
        return loaded

    def _read(self, source: Source) -> Manifest:
        """Copies the source, and lists what was read."""
        began, policy, absent = _now(), self._policy(), tuple[str, ...]()
        if is_omop := omop.is_omop(source):
            made, state = self._stores.build(source, policy.omop_access(), allowance(policy.resources))
            version, parts, absent = made.version, made.index.parts, absent_tables(made)
        else:
            snapshot, state = self._snapshots.load(source, threads(policy.resources))
            version, parts = snapshot.version, _flat_parts(source, snapshot, state)
        return Manifest(
            refreshed=began,
            parts=parts,
            absent=absent,
            is_omop=is_omop,
            version=version,
            settings=_settings(source, is_omop),
            state=None if state is None or source.query else omop.key_of(state),
            lone_file=lone_file(source),
        )

    def _commit(self, manifest: Manifest) -> None:
        write_manifest(self._home.manifest_file, manifest)
        self._home.refresh_fault_file.unlink(missing_ok=True)
        self._looked_at = time.monotonic()
        self._stores.prune([manifest.version])

    def _not_refreshed(self, manifest: Manifest | None) -> NotRefreshed:
        with suppress(OSError, UnicodeError):
            reason = self._home.refresh_fault_file.read_text("utf-8")
            return NotRefreshed(f"The last refresh failed. {reason} {_ADVICE}", reason)
        if manifest is None:
            return NotRefreshed(f"The source has not been loaded. {_ADVICE}")
        when = f"{manifest.refreshed:%Y-%m-%d %H:%M} UTC"
        has = "may have" if self.source().is_unwatched else "has"
        return NotRefreshed(f"The source {has} changed since it was loaded at {when}. {_ADVICE}")

    @contextmanager
    def _alone(self, *, waits: bool) -> Iterator[None]:
        """The lock on loading, between processes. It ends with its holder, however that ends."""
        self._home.make_folders()
        with self._home.loading_lock_file.open("a") as lock:
            try:
                fcntl.flock(lock, fcntl.LOCK_EX | (0 if waits else fcntl.LOCK_NB))
            except BlockingIOError:
                raise _Busy("A refresh is under way.") from None
            yield


def _now() -> datetime.datetime:
    return datetime.datetime.now(datetime.UTC)


def _is_young(source: Source, manifest: Manifest) -> bool:
    return 0 <= (_now() - manifest.refreshed).total_seconds() < 3600 * (source.max_age_hours or 0)


def _settings(source: Source, is_omop: bool) -> str:
    """A store does not depend on what is applied to each cohort."""
    source = replace(source, max_age_hours=None, row=None, declared={})
    if not is_omop:
        return omop.key_of(LAYOUT, source)
    accept = tuple(each for each in source.accept if each == "repeated parts")
    return omop.key_of(store.RULES, cdm.TABLES, replace(source, accept=accept, extract_date=None))


def _flat_parts(source: Source, snapshot: Snapshot, state: object) -> tuple[Part, ...]:
    if source.is_server:
        return (Part(name=QUERY, rows=snapshot.rows, checksum=omop.key_of(state)),)
    path, found = existing(source), files(source)
    if source.is_database:
        parts: tuple[Part, ...] = (
            Part(name=QUERY, rows=snapshot.rows, checksum=omop.key_of(digests(source))),
        )
    else:
        parts = tuple(file_part(file, path, _rows(file) if found[1:] else snapshot.rows) for file in found)
    if signature(source) != state:
        raise TableError(f"{path} changed while it was read.")
    return parts


def _rows(file: Path) -> int:
    import pyarrow.parquet as pq

    return int(pq.read_metadata(file).num_rows)
