"""A source's files, and whether they have changed. Only a PostgreSQL source loads Arrow for this."""

import datetime
import hashlib
import secrets
from pathlib import Path
from typing import NamedTuple

from fedeffect.data.sources import folders
from fedeffect.data.sources.source import PLACES, Source, TableError


class Stamp(NamedTuple):
    """One version of a file."""

    path: str
    inode: int
    size: int
    modified_ns: int
    changed_ns: int


def stamp(file: Path) -> Stamp:
    state = file.stat()
    return Stamp(str(file), state.st_ino, state.st_size, state.st_mtime_ns, state.st_ctime_ns)


def signature(source: Source) -> object:
    """A value that changes whenever the source's rows may have."""
    if source.postgres is not None:
        from fedeffect.data.sources import databases

        return databases.checksum(source)
    if source.is_unwatched:
        return secrets.token_hex()
    return [stamp(file) for file in files(source)]


def digests(source: Source) -> list[str]:
    """The same for a copy of the files, wherever it is."""

    def digest(path: Path) -> str:
        with path.open("rb") as file:
            return hashlib.file_digest(file, "sha256").hexdigest()

    return sorted(map(digest, files(source)))


def files(source: Source) -> list[Path]:
    if source.is_server:
        return []
    path = existing(source)
    if source.is_database and (log := Path(f"{path.resolve()}.wal")).exists():
        return [path, log]
    return list(folders.walk(path)) if path.is_dir() else [path]


def existing(source: Source) -> Path:
    if source.path is None:
        raise TableError(f"The source needs {PLACES}.")
    if not Path(source.path).exists():
        raise TableError(f"{source.path} does not exist.")
    return Path(source.path)


def check_tail(path: Path, most_zeros: int) -> None:
    """Refuses a file that ends in more zero bytes than its format has a use for."""
    with path.open("rb") as file:
        file.seek(max(path.stat().st_size - most_zeros - 1, 0))
        if file.read() == bytes(most_zeros + 1):
            raise unfinished(path)


def unfinished(path: Path) -> TableError:
    return TableError(
        f"{path} ends in zero bytes, as an unfinished copy does. Copy it again. If its last rows really "
        "are all zeros, save it as Parquet or CSV."
    )


def last_change(source: Source) -> datetime.date:
    changes = [datetime.date.fromtimestamp(file.stat().st_mtime) for file in files(source)]
    return max(changes, default=datetime.date.today())
