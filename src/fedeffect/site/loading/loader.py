"""Gives studies the data that the hospital last said were whole.

A refresh copies the source, and then replaces the manifest, so a load that fails changes nothing. The node
loads by itself only what needs nobody's word: a lone file, or the very parts that the manifest lists, when
their copy is lost or the settings have changed. `State` decides, and journal/source-state.md has the reasons.
"""

import fcntl
import math
import threading
import time
from collections.abc import Callable, Collection, Iterator, Mapping
from contextlib import contextmanager, nullcontext, suppress
from datetime import UTC, datetime
from functools import partial

from msgspec import DecodeError
from msgspec.json import decode, encode, format
from msgspec.structs import replace

from fedeffect.data.omop import cdm, store
from fedeffect.data.omop import sources as omop
from fedeffect.data.omop.store import Store
from fedeffect.data.sources.files import signature
from fedeffect.data.sources.parts import Part
from fedeffect.data.sources.source import NotRefreshed, Room, Source, TableError, TableLocked, Unreadable
from fedeffect.identity.addresses import HomeError
from fedeffect.identity.home import write_file
from fedeffect.site.access.budget import Aside
from fedeffect.site.access.policy import Policy
from fedeffect.site.home import SiteHome
from fedeffect.site.loading.changes import Changes
from fedeffect.site.loading.manifest import Manifest
from fedeffect.site.loading.state import Failure, Look, State, as_expected
from fedeffect.site.loading.stores import Stores
from fedeffect.site.omop.cohorts import allowance
from fedeffect.site.tables.snapshots import Snapshot, Snapshots
from fedeffect.site.tables.versions import LAYOUT
from fedeffect.site.tasks.workspaces import threads

Loaded = Snapshot | Store
_LOST = FileNotFoundError, DecodeError, UnicodeDecodeError

QUERY_EVERY_S = 3600.0
"""Between an idle site's looks at a database, each of which may read it all. A judgement."""
_QUERY_SHARE = 0.55  # of `memory_mb`, for a DuckDB file's query: journal/database-reader.md


class _Busy(TableError):
    pass


class Loader:
    """Safe for several threads, and for a command beside the node."""

    def __init__(self, home: SiteHome, policy: Callable[[], Policy]) -> None:
        self._home, self._policy = home, policy
        self._snapshots = Snapshots(home.snapshots_folder, dates=home.dates_file)
        self._stores = Stores(home.stores_folder)
        self._changes, self._lock = Changes(), threading.Lock()
        self._seen: Manifest | None = None
        self._looked_at = -math.inf
        self._is_stopping = self._serves_unseen = False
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
        last = source.extract_date and self.state().accepted
        is_outdated = last and last.is_omop and last.is_outdated and last.stated_date == source.extract_date
        return replace(source, extract_date=None) if is_outdated else source

    def state(self) -> State:
        """A damaged file counts as absent, and so does what was noted of an earlier export."""
        manifest, since, noted, home = None, None, State(), self._home
        with suppress(*_LOST):
            manifest = decode(home.manifest_file.read_bytes(), type=Manifest)
        with suppress(*_LOST):
            since, noted = decode(home.source_state_file.read_bytes(), type=tuple[datetime | None, State])
        if manifest != self._seen:  # the same rows may have been given another date
            self._seen = manifest
            self._snapshots.reread()
        return replace(noted if since == (manifest and manifest.refreshed) else State(), accepted=manifest)

    def refresh(self, rows: Mapping[str, int] | None = None) -> Manifest:
        """Loads the source, once a database's locks allow. `rows` is as for `Manifest.check_rows`."""

        def vet(found: Manifest) -> Manifest:
            try:
                found.check_rows(rows or {})
            except Unreadable:
                self._note(self.state().miscounted(found))
                raise
            return replace(found, is_counted=bool(rows))

        with self._lock, self._alone(waits=True):
            if rows:
                self._note(replace(self.state(), awaits_count=True))
            while True:
                with suppress(TableLocked):
                    return self._load(source := self.source(), self._look(source), vet, is_asked=True)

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
        state, source = self.state(), self.source()
        if not (source.is_server and (last := state.standing) and (loaded := self._serving(source, last))):
            return self._current()
        if (source.is_unwatched or self._changes.were_found(last)) and not _is_young(source, state):
            raise state.refusal(Look(self._read_by(source)), _now(), is_seen=not source.is_unwatched)
        return loaded

    def look_if_due(self, aside: Aside) -> None:
        """Looks at a database every `QUERY_EVERY_S`, and remakes a copy that cannot serve. Call it often."""
        state, source = self.state(), self.source()
        is_due = time.monotonic() >= self._looked_at + QUERY_EVERY_S
        if (source.postgres and is_due) or not (state.standing and self._serving(source, state.standing)):
            self._current(aside)
        elif _is_young(source, state) and state.standing.lone_file:
            with suppress(TableError), aside():  # the young copy serves meanwhile
                self._looked(source)

    def last(self) -> Loaded | None:
        """What was last loaded, whatever the source now is."""
        return self._copy(manifest) if (manifest := self.state().accepted) else None

    def warning(self) -> str | None:
        """Why a node that has run would take no new study. Nothing is loaded."""
        state, source = self.state(), self.source()
        try:
            if not _is_young(source, state):
                self._listed(source, state, self._look(source))
        except (NotRefreshed, Unreadable) as error:
            return str(error)
        return None

    def is_omop(self) -> bool:
        state, source = self.state(), self.source()
        is_kept = state.standing and state.standing.settings == _settings(source, True)
        return bool(is_kept and _is_young(source, state)) or omop.is_omop(source)

    def source_is_there(self) -> bool:
        with suppress(OSError, TableError):
            if self._look(source := self.source()) and source.query:
                signature(source)
            return True
        return False

    def rest_from_now(self) -> Callable[[], bool]:
        """Gives whether no load has run since this call. One may take most of the site's memory."""
        ended = self._ended
        return lambda: self._begun == ended

    @property
    def source_hangs(self) -> bool:
        return self._changes.hangs and not self._serves_unseen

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
            if manifest := self.state().accepted:
                self._snapshots.prune({*keep, manifest.version})
                return self._stores.prune([manifest.version])
            return True
        return False

    def stop(self) -> None:
        """Ends any query that another thread is running, so that the node can stop."""
        self._is_stopping = True
        with suppress(TableError):
            if self.source().is_database:
                from fedeffect.data.sources import drivers

                drivers.cancel()

    def _current(self, aside: Aside = nullcontext) -> Loaded:
        """A query or a load of OMOP tables may take minutes, so it runs `aside`."""
        state, source = self.state(), self.source()
        young = state.standing and _is_young(source, state) and self._serving(source, state.standing)
        self._serves_unseen = bool(young)
        if young:
            return young
        with aside() if source.is_database or (self._seen and self._seen.is_omop) else nullcontext():
            return self._looked(source)

    def _looked(self, source: Source) -> Loaded:
        with self._lock:
            if self._is_stopping:
                raise TableError("The site is stopping.")
            before, look = self.state(), self._look(source)
            state = self._note_if_free(before, before.seen(look))
            listed = self._listed(source, state, look)
            if listed and (loaded := self._serving(source, listed)):
                self._note_if_free(state, replace(state, failure=None))
                return loaded
            if fault := state.fault(look, _now()):
                raise fault
            with self._alone(waits=False):
                if self.state() not in (before, state):
                    raise _Busy("A refresh has just run.")
                manifest = self._load(source, look, partial(as_expected, look, listed), is_asked=False)
        if not (loaded := self._serving(source, manifest)):
            raise TableError("The site's copy of its source was deleted as it was made.")
        return loaded

    def _look(self, source: Source) -> Look:
        return self._changes.look(source, self._read_by(source))

    def _read_by(self, source: Source) -> str:
        domains = sorted(self._policy().omop_access().domains)
        return omop.key_of(_settings(source, False), _settings(source, True), domains)

    def _listed(self, source: Source, state: State, look: Look) -> Manifest | None:
        """The manifest whose parts the source still has, or None for a lone file that is to be loaded."""
        if state.needs_no_refresh(look):
            return None
        is_same = (last := state.standing) and (
            _is_young(source, state)
            if source.is_unwatched
            else not self._changes.have_come(source, look.state, last)
        )
        self._looked_at = time.monotonic()
        if not is_same:
            raise state.refusal(look, _now(), is_seen=not source.is_unwatched)
        return last

    def _serving(self, source: Source, manifest: Manifest) -> Loaded | None:
        """The manifest's copy, if it is sound and was made by these settings."""
        return self._copy(manifest) if manifest.settings == _settings(source, manifest.is_omop) else None

    def _copy(self, manifest: Manifest) -> Loaded | None:
        return (self._stores.open if manifest.is_omop else self._snapshots.open)(manifest.version)

    def _load(
        self, source: Source, look: Look, vet: Callable[[Manifest], Manifest], *, is_asked: bool
    ) -> Manifest:
        """Copies the source. What `vet` refuses leaves only its failure, and what it passes is accepted."""
        began, policy, is_omop, vetted = _now(), self._policy(), omop.is_omop(source), list[Manifest]()

        def found(parts: tuple[Part, ...], state: object) -> None:
            manifest = Manifest(
                refreshed=began,
                parts=parts,
                is_omop=is_omop,
                settings=_settings(source, is_omop),
                state=None if state is None or (source.is_server and source.query) else omop.key_of(state),
                lone_file=next(iter(look.chain), None),
                born_ns=look.born_ns,
                stated_date=self._home.source().extract_date,
            )
            vetted.append(vet(self.state().dated(manifest)))

        self._begun += 1
        try:
            if is_omop:
                copy: Loaded = self._stores.build(
                    source, policy.omop_access(), allowance(policy.resources), found
                )
            else:
                room = Room(int(_QUERY_SHARE * policy.resources.memory_mb), policy.resources.disk_mb)
                copy = self._snapshots.load(source, threads(policy.resources), found, room)
        except TableError as error:
            if failure := Failure.of(error, look, source, None if is_asked else _now()):
                self._note(replace(self.state(), failure=failure))
            raise
        except (ValueError, EOFError, NotImplementedError) as error:  # as the libraries of formats raise
            raise TableError("The source cannot be read.", f"{error!r}") from None
        finally:
            self._ended += 1
        manifest = replace(vetted[-1], version=copy.version)
        write_file(self._home.manifest_file, format(encode(manifest)))
        self._looked_at = time.monotonic()
        self._stores.prune([copy.version])
        return manifest

    def _note(self, state: State) -> None:
        """Only for the holder of the lock on loading."""
        since = state.accepted and state.accepted.refreshed
        write_file(self._home.source_state_file, encode([since, replace(state, accepted=None)]))

    def _note_if_free(self, old: State, new: State) -> State:
        if new != old:
            with suppress(_Busy, OSError), self._alone(waits=False):
                self._note(new if self.state() == old else self.state())
        return new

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


def _now() -> datetime:
    return datetime.now(UTC)


def _is_young(source: Source, state: State) -> bool:
    return state.is_young(source.max_age_hours, _now())


def _settings(source: Source, is_omop: bool) -> str:
    """A store does not depend on what is applied to each cohort."""
    source = replace(source, max_age_hours=None, row=None, declared={})
    if not is_omop:
        return omop.key_of(LAYOUT, source)
    accept = tuple(each for each in source.accept if each == "repeated parts")
    return omop.key_of(store.RULES, cdm.TABLES, replace(source, accept=accept, extract_date=None))
