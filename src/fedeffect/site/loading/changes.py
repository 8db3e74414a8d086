"""Whether a source is still what a manifest lists."""

import math
import time
from pathlib import Path
from typing import Any

from fedeffect.data.omop import folder
from fedeffect.data.omop import sources as omop
from fedeffect.data.sources.files import digests, existing, files, signature, stamp
from fedeffect.data.sources.parts import checksums, file_checksum, file_name
from fedeffect.data.sources.source import PARQUET_SUFFIXES, Source, TableError
from fedeffect.site.loading.manifest import Manifest
from fedeffect.site.loading.state import Look
from fedeffect.site.tables.parts import QUERY
from fedeffect.support.disk import birth_ns

HUNG_S = 5.0
"""A `stat` of the source that takes this long means that its network share has stopped answering."""
_LEAST_PAUSE_S, _IDLE_TIMES = 5.0, 10  # before a source that has changed is read again; judgements
_NO_TABLE = "no table"  # the state of files that make none at present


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

    def look(self, source: Source, settings: str) -> Look:
        """Raises TableError if the source is out of reach."""
        if source.is_server:
            state = omop.state(source) if source.schema else None
            return Look(settings, state=None if state is None else omop.key_of(state))
        self._looking_since = time.monotonic()
        try:
            return _look_at_files(source, existing(source), settings)
        except OSError as error:
            raise TableError(f"Cannot read {source.path}: {error.strerror}.") from None
        finally:
            self._looking_since = math.inf

    def were_found(self, manifest: Manifest) -> bool:
        return self._changed == manifest

    def have_come(self, source: Source, state: str | None, manifest: Manifest) -> bool:
        """A source that was only touched or moved is the same."""
        if state is not None and (state == manifest.state or (manifest, state) == self._same):
            self._changed = None
        elif not self.were_found(manifest) or time.monotonic() >= self._due_at:
            began = time.monotonic()
            is_same = state != _NO_TABLE and _has_checksums(source, manifest)
            self._due_at = time.monotonic() + max(_LEAST_PAUSE_S, _IDLE_TIMES * (time.monotonic() - began))
            self._same, self._changed = ((manifest, state), None) if is_same else (None, manifest)
        return self.were_found(manifest)


def _look_at_files(source: Source, path: Path, settings: str) -> Look:
    try:
        stamps: Any = omop.state(source) if omop.is_omop(source) else signature(source)
    except TableError as error:
        return Look(settings, omop.key_of(str(error)), _NO_TABLE)
    export = omop.key_of([(each.inode, each.size, each.modified_ns) for each in stamps])
    if source.is_database or path.is_dir():
        return Look(settings, export, omop.key_of(stamps))
    chain = tuple(map(stamp, (file := path.resolve(), file.parent, file.parent.parent)))
    return Look(
        settings, export, omop.key_of(stamps), chain, birth_ns(file), path.suffix.lower() in PARQUET_SUFFIXES
    )


def _has_checksums(source: Source, manifest: Manifest) -> bool:
    listed = checksums(manifest.parts)
    if source.is_database and source.path:
        return {omop.key_of(digests(source))} == {*listed.values()}
    if source.schema:
        from fedeffect.data.omop import databases  # a site of a flat table never loads DuckDB

        return databases.checksums(source) == listed
    if source.postgres:
        return {QUERY: omop.key_of(signature(source))} == listed
    path = existing(source)
    tables = folder.table_files(path).values() if omop.is_omop(source) else [files(source)]
    named = {file_name(file, path): file for own in tables for file in own}
    sizes = {part.name: part.size for part in manifest.parts}
    if {name: file.stat().st_size for name, file in named.items()} != sizes:
        return False
    return all(file_checksum(file) == listed[name] for name, file in named.items())
