"""The parts of a source, as a manifest lists them: its files, or a database's tables."""

import datetime
import hashlib
from collections.abc import Iterable
from pathlib import Path

from msgspec import Struct
from xxhash import xxh3_128


class Part(Struct, frozen=True, kw_only=True):
    table: str = ""
    """The OMOP table that it belongs to."""
    name: str
    """A file's path within the source, or a database's name for a table."""
    rows: int | None
    """None if it could not be read."""
    size: int = 0
    """A file's bytes."""
    checksum: str
    written: datetime.date | None = None
    """When a file last changed, by which one that is left over stands out."""


def checksums(parts: Iterable[Part]) -> dict[str, str]:
    return {part.name: part.checksum for part in parts}


def file_name(file: Path, source_path: Path) -> str:
    return file.name if file == source_path else file.relative_to(source_path).as_posix()


def file_checksum(file: Path) -> str:
    with file.open("rb") as opened:
        return hashlib.file_digest(opened, xxh3_128).hexdigest()


def file_part(file: Path, source_path: Path, rows: int | None, table: str = "") -> Part:
    name, found = file_name(file, source_path), file.stat()
    written = datetime.date.fromtimestamp(found.st_mtime)
    return Part(
        table=table, name=name, rows=rows, size=found.st_size, checksum=file_checksum(file), written=written
    )
