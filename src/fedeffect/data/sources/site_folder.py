"""Finds the sites in a folder of tables, for a network on one machine."""

import os
import re
import zipfile
from collections.abc import Iterator, Mapping
from contextlib import suppress
from pathlib import Path

from msgspec import structs

from fedeffect.data.omop.folder import is_omop
from fedeffect.data.sources.source import (
    DUCKDB_SUFFIX,
    PARQUET_SUFFIXES,
    STATISTICAL_SUFFIXES,
    TEXT_SUFFIXES,
    Source,
    TableError,
)
from fedeffect.dictionary.model import NOTHING_DECLARED, Dictionary
from fedeffect.dictionary.parse import dictionary_beside
from fedeffect.study.strict import convert, read_toml

SETTINGS_SUFFIX = ".source.toml"

_READ = (*TEXT_SUFFIXES, *PARQUET_SUFFIXES, *STATISTICAL_SUFFIXES, DUCKDB_SUFFIX)
_UNREAD = (
    *(".xlsx", ".xlsm", ".xlsb", ".xls", ".ods", ".sav", ".zsav", ".por", ".rds", ".rda", ".rdata"),
    *(".feather", ".arrow", ".orc", ".avro", ".parq", ".jsonl", ".ndjson", ".pkl", ".pickle", ".h5"),
    *(".sqlite", ".sqlite3", ".mdb", ".accdb", ".dbf", ".psv", ".tab"),
)
_MAYBE_TEXT = (".txt", ".dat")
_STARTS = {
    ".db": rb"SQLite format",
    ".json": rb'\s*(\[\s*\{|\{"[^"]*":\{"0":)',
}  # records, or as pandas writes
_PACKED = ("", ".gz", ".gzip", ".bz2", ".xz", ".zst", ".snappy", ".zip", ".7z")
_SUFFIXES = (
    *(suffix + packed for suffix in (*_READ, *_UNREAD) for packed in _PACKED),
    *(suffix + packed for suffix in _MAYBE_TEXT for packed in _PACKED[1:]),
    *(".tar.gz", ".tar.bz2", ".tar.xz", ".tar", ".tgz", ".gz", ".bz2", ".xz", ".zst", ".7z"),
)
_SEPARATORS, _LINES, _TITLE_LINES, _LINE_BYTES = b",;\t|", 20, 5, 1 << 16
_HIDDEN = (".", "_", "~$")
_PARQUET_START = b"PAR1"


def find_sources(folder: Path) -> dict[str, Source]:
    """One source for each table in a folder, by site name, with any settings from NAME.source.toml.

    No table is two sites, and none is left out in silence.
    """
    if not folder.is_dir():
        raise TableError(f"{folder} is not a folder.")
    folder = folder.absolute()
    stated = {
        file.name.removesuffix(SETTINGS_SUFFIX): _read(file) for file in folder.glob(f"*{SETTINGS_SUFFIX}")
    }
    sources = {name: source for name, source in stated.items() if source.path or source.is_server}
    claimed = [Path(source.path).resolve() for source in sources.values() if source.path]
    unread: dict[str, Path] = {}
    for path in sorted(folder.iterdir()):
        if path.name.startswith(_HIDDEN) or (name := _name(path)) is None:
            continue
        if name not in stated and any(table.is_relative_to(path.resolve()) for table in claimed):
            continue
        if not _is_readable(path):
            unread[name] = path
        elif name not in sources:
            sources[name] = structs.replace(stated.get(name, Source()), path=str(path))
        elif name not in stated or sources[name] != stated[name]:
            raise TableError(
                f"Site {name!r} has two tables: {Path(sources[name].path or '').name} and {path.name}."
            )
    for name in sorted(unread.keys() - sources.keys()):
        raise TableError(
            f"{unread[name]} cannot be read as a site's table. Save it as Parquet or as one CSV file. If it "
            "is no site, move it, or begin its name with an underscore."
        )
    for name in sorted(stated.keys() - sources.keys()):
        raise TableError(
            f"{folder / name}{SETTINGS_SUFFIX} has no table beside it, and names no `path` or database."
        )
    if not sources:
        raise TableError(f"{folder} holds no Parquet, CSV, SAS or Stata table.")
    dictionary = dictionary_beside(folder) or NOTHING_DECLARED
    return {name: _declared(source, dictionary) for name, source in sorted(sources.items())}


def passed_over(folder: Path, sources: Mapping[str, Source]) -> list[Path]:
    """The folders and broken links that hold no table. One may be a hospital's disk that is not mounted."""
    tables = [Path(source.path).resolve() for source in sources.values() if source.path]
    return [
        path
        for path in sorted(folder.iterdir())
        if not (path.is_file() or path.name.startswith(_HIDDEN) or _is_home(path))
        and not any(table.is_relative_to(path.resolve()) for table in tables)
    ]


def _declared(source: Source, dictionary: Dictionary) -> Source:
    """With what the dictionary says of how to read a table. The site's own settings come first."""
    identifier = source.identifier or dictionary.identifier
    names = filter(None, (dictionary.identifier, *dictionary.columns))
    return structs.replace(source, identifier=identifier, header=source.header or tuple(names))


def _read(settings: Path) -> Source:
    written = read_toml(settings, TableError)
    source = convert(written["source"] if written.keys() == {"source"} else written, Source, TableError)
    return structs.replace(source, path=str(settings.parent / source.path)) if source.path else source


def _name(path: Path) -> str | None:
    """The site that a file or folder would be, if it holds a table in any format."""
    for suffix in _SUFFIXES:
        if path.name.lower().endswith(suffix):
            return path.name[: -len(suffix)]
    if path.is_file():
        return path.stem if _holds_rows(path) else None
    if _is_home(path):
        return None
    has_tables = is_omop(path) or any(_is_parquet(file) or _name(file) for file in _within(path))
    return path.name if has_tables else None


def _is_home(path: Path) -> bool:
    """Whether it is the folder of a network or of one of its members."""
    return (path / "network.toml").exists() or (path / "authority" / "network.toml").exists()


def _holds_rows(file: Path) -> bool:
    """Tells a table from the notes and bundles that may lie beside the tables."""
    with suppress(OSError, zipfile.BadZipFile):
        if file.suffix.lower() == ".zip":
            with zipfile.ZipFile(file) as archive:
                return any(
                    name == file.stem or name.lower().endswith(_SUFFIXES) for name in archive.namelist()
                )
        if start := _STARTS.get(file.suffix.lower()):
            with file.open("rb") as opened:
                return bool(re.match(start, opened.read(_LINE_BYTES)))
        if file.suffix.lower() in _MAYBE_TEXT:
            with file.open("rb") as opened:
                lines = [opened.readline(_LINE_BYTES) for _ in range(_LINES)][_TITLE_LINES:]
            return any(
                min(line.count(mark) for line in lines) >= max(lines[0].count(mark), 2)
                for mark in _SEPARATORS
            )
    return False


def _is_readable(path: Path) -> bool:
    if path.is_dir():
        return is_omop(path) or any(map(_is_parquet, _within(path)))
    return path.name.lower().endswith(_READ)


def _within(folder: Path) -> Iterator[Path]:
    return (Path(parent, name) for parent, _, names in os.walk(folder, followlinks=True) for name in names)


def _is_parquet(file: Path) -> bool:
    """Hive's files have no suffix."""
    if file.suffix or not file.is_file() or not os.access(file, os.R_OK):
        return file.suffix.lower() in (*PARQUET_SUFFIXES, ".parq")
    with file.open("rb") as opened:
        return opened.read(len(_PARQUET_START)) == _PARQUET_START
