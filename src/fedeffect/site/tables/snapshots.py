"""Private, unchanging copies of a hospital's table, so that a study sees one version from start to end."""

import datetime
import re
import shutil
import tempfile
from collections.abc import Callable, Collection, Iterator, Mapping
from concurrent.futures import Executor
from contextlib import AbstractContextManager, nullcontext, suppress
from functools import partial
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from msgspec.structs import replace
from numpy.typing import NDArray

from fedeffect.data.sources.files import signature
from fedeffect.data.sources.parts import Part
from fedeffect.data.sources.source import Room, Source, TableError, TableLocked
from fedeffect.exact.message import canonical_json, sha256
from fedeffect.exact.random import Keys
from fedeffect.site.tables.columns import FINGERPRINTS, KEYS, StoredColumn
from fedeffect.site.tables.manifest import SnapshotManifest, redated, remember, remembered
from fedeffect.site.tables.parts import parts_of
from fedeffect.site.tables.scratch import Scratch
from fedeffect.site.tables.versions import CHECKSUMMED, LAYOUT, Map, measure
from fedeffect.study.conditions import ColumnMismatch
from fedeffect.study.dates import AS_OFFSETS
from fedeffect.study.spelling import unknown
from fedeffect.study.table import Kind, Listed, Values, fold
from fedeffect.support.checked import Checksums, Damaged, FixedWidthFile
from fedeffect.support.disk import sync_path
from fedeffect.support.threads import Threads

_MANIFEST, _SCRATCH = "manifest.json", "tmp"
_ATTEMPTS = 3  # at reading a file that changes meanwhile; a judgement

Vet = Callable[[tuple[Part, ...], object], None]
"""Is given the parts that were read and their state. If it raises, no copy is kept and no date is spent."""


def is_made_here(name: str) -> bool:
    """Whether `Snapshots` gives such names: to a version, a source's state, or a build in progress."""
    return bool(re.fullmatch(rf"[0-9a-f]{{64}}(\.state)?|{_SCRATCH}[a-z0-9_]{{8}}", name))


def _read_manifest(folder: Path) -> SnapshotManifest:
    path = folder / _MANIFEST
    sums = Checksums.of(path)  # so that a missing file or a bad sector is `Damaged` too
    try:
        manifest = msgspec.json.decode(sums.read(path, 0, sums.size).data, type=SnapshotManifest)
    except (msgspec.DecodeError, UnicodeDecodeError):
        raise Damaged(path) from None
    if (manifest.seal or manifest.layout >= CHECKSUMMED) and manifest != manifest.sealed():
        raise Damaged(path)
    return manifest


class Snapshot:
    """A Table on disk. Its `version` is a hash of the rows, and must never leave the site."""

    def __init__(self, folder: Path, sums: Mapping[str, Checksums] | None = None, each: Map = map) -> None:
        """Without its `sums`, every file is read to verify it. Any later read is checked against them."""
        self.folder = folder
        self.version = folder.name
        self.manifest = _read_manifest(folder)
        if sums is None:
            found, sums = measure(folder, self.manifest, each)
            if found != self.version:
                raise Damaged(folder)
        self._files = {file: (folder / file, checksums) for file, checksums in sums.items()}
        self.rows = self.manifest.rows
        self.problems = self.manifest.problems
        self.origins = self.manifest.origins or {}
        self.notes = (*self.problems.values(), *self.manifest.notes)
        self.extract_date: datetime.date = self.manifest.extract_date
        usable = {
            name: column.kind
            for name, column in self.manifest.columns.items()
            if not name.startswith((FINGERPRINTS, AS_OFFSETS))
        }
        self.kinds: Mapping[str, Kind] = usable | dict.fromkeys(self.problems, "blank")

    def keys(self, start: int, stop: int) -> Keys:
        return self.stored(KEYS, start, stop)

    def read(self, column: str, start: int, stop: int) -> Values:
        stored = self._column(column)
        return stored.decode(self.stored(stored, start, stop))

    def flag(self, column: str, start: int, stop: int) -> NDArray[np.bool_] | None:
        kept = self._column(column)
        return None if kept.bit is msgspec.UNSET else kept.is_set(self.stored(kept, start, stop))

    def listed(self, column: str) -> Listed | None:
        kept = self.manifest.columns.get(fold(column))
        if kept is None or kept.counts is msgspec.UNSET:
            return None
        counts = np.frombuffer(kept.counts, np.int64)
        return Listed(
            kept.decode(np.where(counts, np.arange(len(counts)), -1).astype(kept.dtype)),
            counts,
            FixedWidthFile(*self._files[kept.file], self.rows),
        )

    def offsets(self, column: str, start: int, stop: int) -> Values | None:
        kept = self.manifest.columns.get(AS_OFFSETS + column)
        return kept.decode(self.stored(kept, start, stop)) if kept else None

    def fingerprints(self, column: str, start: int, stop: int) -> NDArray[np.float64] | None:
        """Of text that has too many values for any study, if rows may repeat patients by it."""
        kept = self.manifest.columns.get(FINGERPRINTS + column)
        return self.stored(kept, start, stop) if kept else None

    def stored(self, column: StoredColumn, start: int, stop: int) -> NDArray[Any]:
        """A column's file, by rows. Raises `Damaged`."""
        (path, sums), width = self._files[column.file], np.dtype(column.dtype).itemsize
        return sums.read(path, start * width, (min(stop, self.rows) - start) * width).view(column.dtype)

    def _column(self, column: str) -> StoredColumn:
        name = fold(column)
        if name not in self.manifest.columns:
            raise ColumnMismatch(self.problems.get(name) or unknown("column", name, ()))
        return self.manifest.columns[name]


def ingest(source: Source, scratch: Scratch, pool: Executor, room: Room) -> tuple[SnapshotManifest, object]:
    """Imports Arrow only now. It is an eighth of a site's imports, and an existing snapshot needs none."""
    from fedeffect.site.tables import ingest as reading

    return reading.ingest(source, scratch, pool, room)


class Snapshots:
    """A site's snapshots, each checked on first use.

    They are synced before any study can begin on them: once the source is replaced, they cannot be rebuilt.
    """

    def __init__(
        self, folder: Path, source: Source | None = None, threads: int = 1, dates: Path | None = None
    ) -> None:
        """The file `dates` remembers which rows a stated extract date was given for."""
        self._folder, self._threads, self._dates = folder, threads, dates
        self._source, self._room = source or Source(), Room()
        self._checked: dict[str, Snapshot] = {}

    def current(self, aside: Callable[[], AbstractContextManager[None]] = nullcontext) -> Snapshot:
        """The source's rows as they are now, with nobody's word that they are whole."""
        with aside():
            return self.load(self._source, self._threads)

    def load(
        self, source: Source, threads: int, vet: Vet | None = None, room: Room | None = None
    ) -> Snapshot:
        """Reads the source only if it differs from the last one."""

        def check(rows: int, signed: object) -> None:
            if vet:
                vet(parts_of(source, rows, signed), signed)

        self._source, self._threads, self._room = source, threads, room or Room()
        signed = self._signature()
        known = self._recorded(self._state_of(signed))
        if snapshot := self.open(known) if known else None:
            check(snapshot.rows, signed)
        else:
            snapshot, signed = self._build(signed, check)
            for earlier in self._folder.glob("*.state"):
                earlier.unlink()
            (self._folder / f"{self._state_of(signed)}.state").write_text(snapshot.version)
        return snapshot

    def open(self, version: str) -> Snapshot | None:
        """The snapshot of that version, or None if it is gone or damaged."""
        folder = self._folder / version
        if version in self._checked and folder.exists():
            return self._checked[version]
        try:
            with Threads(self._threads) as pool:
                return self._checked.setdefault(version, Snapshot(folder, each=pool.map))
        except Damaged:
            return None

    def versions(self) -> list[str]:
        """The versions on disk, sound or not."""
        return [manifest.parent.name for manifest in self._folder.glob(f"*/{_MANIFEST}")]

    def doubt(self) -> None:
        """Verify each snapshot again before its next use. A damaged one is then rebuilt, if it can be."""
        self._checked.clear()

    def reread(self) -> None:
        """Forgets any open snapshot whose manifest another process has replaced."""
        for version, snapshot in [*self._checked.items()]:
            with suppress(OSError):
                if _read_manifest(snapshot.folder) == snapshot.manifest:
                    continue
            self._checked.pop(version, None)

    def prune(self, keep: Collection[str]) -> None:
        """Deletes every snapshot but these. None may be being built."""
        for path in self._folder.glob("*"):
            if path.name not in keep and path.suffix != ".state":
                self._checked.pop(path.name, None)
                shutil.rmtree(path) if path.is_dir() else path.unlink()

    def _signature(self) -> object:
        try:
            return signature(self._source)
        except OSError as error:
            raise TableError(f"Cannot read {self._source.path}: {error.strerror}.") from None

    def _state_of(self, signed: object) -> str:
        return sha256(canonical_json([LAYOUT, replace(self._source, max_age_hours=None), signed]))

    def _recorded(self, state: str) -> str | None:
        record = self._folder / f"{state}.state"
        noted = record.read_bytes() if record.exists() else None
        return next((version for version in self.versions() if version.encode() == noted), None)

    def _build(self, signed: object, check: Callable[[int, object], None]) -> tuple[Snapshot, object]:
        self._folder.mkdir(parents=True, exist_ok=True, mode=0o700)
        for left in self._folder.glob(f"{_SCRATCH}*"):  # by a node that was killed
            shutil.rmtree(left)
        for _ in range(_ATTEMPTS):
            with (
                tempfile.TemporaryDirectory(prefix=_SCRATCH, dir=self._folder) as parent,
                Threads(self._threads) as pool,
            ):
                scratch = Scratch(Path(parent) / "snapshot")
                scratch.folder.mkdir()
                manifest, queried = ingest(self._source, scratch, pool, self._room)
                before, signed = signed, queried or self._signature()
                if queried or signed == before:
                    check(manifest.rows, signed)
                    return self._keep(scratch, manifest, pool), signed
        raise TableError(f"{self._source.path} kept changing while it was read. Replace it by renaming.")

    def _manifests(self) -> Iterator[tuple[str, SnapshotManifest]]:
        for version in self.versions():
            with suppress(OSError):
                yield version, _read_manifest(self._folder / version)

    def _version_of(self, pool: Executor, source: Source) -> str | None:
        """The version that these settings would make, if they fit the table. Nothing is kept."""
        with tempfile.TemporaryDirectory(prefix=_SCRATCH, dir=self._folder) as folder:
            try:
                manifest, _ = ingest(source, scratch := Scratch(Path(folder)), pool, self._room)
            except TableLocked:
                raise
            except TableError:
                return None
            return measure(scratch.folder, manifest, pool.map, scratch.checksums)[0]

    def _keep(self, scratch: Scratch, manifest: SnapshotManifest, pool: Executor) -> Snapshot:
        folder = scratch.folder
        version, sums = measure(folder, manifest, pool.map, scratch.checksums)
        earlier = remembered(self._dates) | dict(self._manifests())
        manifest = redated(manifest, version, earlier, self._source, partial(self._version_of, pool)).sealed()
        if self._dates and manifest.stated_date:
            remember(self._dates, earlier | {version: manifest}, manifest.stated_date)
        (folder / _MANIFEST).write_bytes(msgspec.json.encode(manifest))
        list(pool.map(sync_path, [*folder.iterdir(), folder]))
        target = self._folder / version
        if self.open(version):
            (folder / _MANIFEST).replace(target / _MANIFEST)
        else:
            shutil.rmtree(target, ignore_errors=True)
            folder.rename(target)
        for named in (target, self._folder, self._folder.parent):
            sync_path(named)
        snapshot = Snapshot(target, sums)
        if snapshot.manifest != manifest:
            raise Damaged(target / _MANIFEST)
        self._checked[version] = snapshot
        return self._checked[version]
