"""Whether a source is still what a manifest lists."""

import math
import os
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from fedeffect.data.omop import sources as omop
from fedeffect.data.omop.folder import table_files
from fedeffect.data.sources.files import Stamp, digests, existing, files, signature, stamp
from fedeffect.data.sources.parts import checksums, file_checksum, file_name
from fedeffect.data.sources.source import PARQUET_SUFFIXES, Source, TableError
from fedeffect.site.loading.manifest import Manifest

QUERY = "query"
"""The name of a query's rows in a manifest."""
HUNG_S = 5.0
"""A `stat` of the source that takes this long means that its network share has stopped answering."""
_LEAST_PAUSE_S, _IDLE_TIMES = 5.0, 10  # before a source that has changed is read again; judgements


def lone_file(source: Source) -> Stamp | None:
    """Of a source that is one file, behind any link. A database may be changing at any time."""
    is_lone = source.path and not source.is_database and Path(source.path).is_file()
    return stamp(Path(source.path or "").resolve()) if is_lone else None


def _was_written_in_place(now: Stamp, before: Stamp) -> bool:
    """A rename is a later change than the last write, to the file and to its folder.

    Within one tick of the clock only a new inode shows it, and a file that was deleted may give one too.
    """
    is_latest = now.changed_ns > stamp(Path(now.path).parent).changed_ns
    is_unmoved = now.path == before.path and now.changed_ns == now.modified_ns
    return is_unmoved and (now.inode == before.inode or is_latest)


class Changes:
    """Remembers its last verdict, since the checksums take a pass over the whole source."""

    def __init__(self) -> None:
        self._looking_since = math.inf
        self._same: tuple[Manifest, str | None] | None = None
        self._changed: Manifest | None = None
        self._due_at = 0.0

    @property
    def hangs(self) -> bool:
        return time.monotonic() > self._looking_since + HUNG_S

    def needs_no_refresh(self, source: Source, manifest: Manifest | None) -> bool:
        """Whether the source is one file that shows by itself that it is whole.

        It does if it was renamed into place, or is Parquet, whose index is written last.
        """
        with self._looking(source):
            if (now := lone_file(source)) is None:
                return False
            before = manifest.lone_file if manifest else None
            is_parquet = (source.path or "").lower().endswith(PARQUET_SUFFIXES)
            return is_parquet or before is None or not _was_written_in_place(now, before)

    def state(self, source: Source) -> str | None:
        """A hash that changes whenever the rows may have. None if only reading them could tell."""
        if source.is_server:
            state = omop.state(source) if source.schema else None
            return None if state is None else omop.key_of(state)
        with self._looking(source):
            return omop.key_of(omop.state(source) if omop.is_omop(source) else signature(source))

    @contextmanager
    def _looking(self, source: Source) -> Iterator[None]:
        self._looking_since = time.monotonic()
        try:
            yield
        except OSError as error:
            raise TableError(f"Cannot read {source.path}: {error.strerror}.") from None
        finally:
            self._looking_since = math.inf

    def were_found(self, manifest: Manifest) -> bool:
        return self._changed == manifest

    def have_come(self, source: Source, manifest: Manifest | None) -> bool:
        """Raises TableError if the source is out of reach. One that was only touched or moved is the same."""
        try:
            state = self.state(source)
        except TableError:
            if source.postgres or not os.access(source.path or "", os.R_OK | os.X_OK):
                raise
            return True  # its files make no table at present
        if manifest is None:
            return True
        if state is not None and (state == manifest.state or (manifest, state) == self._same):
            self._changed = None
        elif not self.were_found(manifest) or time.monotonic() >= self._due_at:
            began = time.monotonic()
            is_same = _has_checksums(source, manifest)
            self._due_at = time.monotonic() + max(_LEAST_PAUSE_S, _IDLE_TIMES * (time.monotonic() - began))
            self._same, self._changed = ((manifest, state), None) if is_same else (None, manifest)
        return self.were_found(manifest)


def _has_checksums(source: Source, manifest: Manifest) -> bool:
    listed = checksums(manifest.parts)
    if source.is_database and source.path:
        return {omop.key_of(digests(source))} == {*listed.values()}
    if source.schema:
        from fedeffect.data.omop import postgres  # a site of a flat table never loads DuckDB

        return postgres.checksums(source) == listed
    if source.postgres:
        return {QUERY: omop.key_of(signature(source))} == listed
    path = existing(source)
    found = (
        [each for own in table_files(path).values() for each in own]
        if omop.is_omop(source)
        else files(source)
    )
    named = {file_name(file, path): file for file in found}
    if {name: file.stat().st_size for name, file in named.items()} != {
        p.name: p.size for p in manifest.parts
    }:
        return False
    return all(file_checksum(file) == listed[name] for name, file in named.items())
