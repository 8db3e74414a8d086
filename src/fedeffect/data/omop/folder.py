"""Finds the files of each table in a folder of OMOP tables."""

import os
import re
from collections.abc import Iterator
from contextlib import nullcontext, suppress
from functools import lru_cache
from itertools import islice
from pathlib import Path
from typing import NamedTuple

from fedeffect.data.omop import cdm, glimpses
from fedeffect.data.sources import folders
from fedeffect.data.sources.files import Stamp, stamp
from fedeffect.data.sources.source import (
    MAYBE_TEXT_SUFFIXES,
    PARQUET_SUFFIXES,
    TEXT_SUFFIXES,
    TableError,
    Unreadable,
)

_SUFFIX = re.compile(r"(\.([ct]sv|txt)(\.gz)?|(\.(snappy|zstd|gz))?\.parquet|\.pq)$", re.IGNORECASE)
_NAMES = {table.name: table for table in cdm.TABLES}
_UNREAD_TABLES = (
    "concept_class",
    "concept_metadata",
    "concept_recommended",
    "concept_synonym",
)
"""The standard tables whose names begin with that of one which is read."""
_NAMED = re.compile(f"({'|'.join(sorted({*_NAMES, *_UNREAD_TABLES}, reverse=True))})(?![a-z])(.*)")
_NUMBERED = re.compile(r"(([ ._-]*(part|chunk|of)[ ._-]*|[._-]*)\d+(?!\d))+")  # macOS names a copy "x 2"
_ARCHIVES = {"zip", "7z", "bz2", "xz", "zst", "lz4", "gz", "tar", "tgz"}
_OTHER_FORMATS = {"xls", "xlsx", "sas7bdat", "xpt", "dta", "sav", "rds", "feather", "orc", "avro"}
_DATED = re.compile(r"(?<!\d)(19|20)\d\d[._-]?[01]\d[._-]?[0-3]\d")
_CPT4 = "concept_cpt4"  # which comes with Athena's tables, for its own tool to merge
_MOST_FOLDERS, _LOOKED_INTO = 100, 50  # other folders, and files in each; judgements


class Stray(NamedTuple):
    table: str
    version: Stamp
    top: str
    """The entry of the tables' folder that it is, or lies in."""
    is_alongside: bool
    """Whether that is named for the table, and the file is no archive or JSON, so that it may replace it."""


def is_omop(folder: Path) -> bool:
    """One table is enough, so that a folder which is being refreshed is never read as a flat table."""
    names = [_SUFFIX.sub("", path.name).lower() for path in folder.iterdir()] if folder.is_dir() else []
    return any(name in _NAMES or name.startswith(cdm.PERIOD.name) for name in names)


def table_files(folder: Path) -> dict[str, list[Path]]:
    """By the table's name. A table that is not read is not listed."""
    return {name: [Path(each.path) for each in own] for name, own in _stamps(folder).items()}


def _stamps(folder: Path) -> dict[str, list[Stamp]]:
    named: dict[str, dict[Path, str]] = {}
    for path in sorted(folder.iterdir()):
        found = _NAMED.fullmatch(_SUFFIX.sub("", path.name).lower())
        if found and found[1] in _NAMES and not _is_a_note(found[1], path):
            named.setdefault(found[1], {})[path] = found[2]
    tables = {}
    for name, endings in named.items():
        with suppress(TableError) if _NAMES[name].is_extra else nullcontext():
            if files := _files(folder, name, endings):
                tables[name] = files
    for table in (cdm.PERSON, cdm.PERIOD):
        if table.name not in tables:
            raise TableError(f"{folder} holds OMOP tables, but not the table {table.name}.")
    return tables


def strays(folder: Path, tables: dict[str, list[Path]]) -> list[Stray]:
    """The files that are not among those `tables`, at any depth, but may hold rows that one lacks."""
    read = {file.relative_to(folder).parts[0] for files in tables.values() for file in files}
    found = []
    for file in _others(folder, read):
        top = file.relative_to(folder).parts[0]
        named = _NAMED.search(top.lower())
        is_plain = not file.name.lower().endswith((".zip", *glimpses.JSON_SUFFIXES))
        with suppress(FileNotFoundError):
            shown = glimpses.tables_shown(version := stamp(file))
            if shown is None:
                shown = frozenset([named[1]] if named and _SUFFIX.search(file.name) else ())
            for name in sorted(shown & _NAMES.keys()):
                is_named = named is not None and named[1] == name
                if "person" in _NAMES[name].fields or (
                    is_named and _NAMES[name].key and _CPT4 not in top.lower()
                ):
                    found.append(Stray(name, version, top, is_plain and is_named))
    return found


def signature(folder: Path) -> list[Stamp]:
    """A value that changes whenever the tables' rows may have."""
    return [each for own in _stamps(folder).values() for each in own]


def _others(folder: Path, read: set[str]) -> Iterator[Path]:
    """The nearest first. What is hidden, or marked as a copy, is the hospital's word that it is no part."""
    queue = [folder]
    for inner in islice(queue, _MOST_FOLDERS):
        _, within, files = next(os.walk(inner), (inner, list[str](), list[str]()))
        within, files = (
            sorted(
                each for each in names if not (inner == folder and each in read) and not _is_set_aside(each)
            )
            for names in (within, files)
        )
        queue += [
            inner / each for each in within if not inner.resolve().is_relative_to((inner / each).resolve())
        ]
        files = [each for each in files if each.lower().rpartition(".")[2] not in _OTHER_FORMATS]
        step = 1 if inner == folder else len(files) // _LOOKED_INTO + 1
        yield from filter(os.path.isfile, (inner / each for each in files[::step]))


def _is_set_aside(name: str) -> bool:
    rest = _NAMED.sub(r"\2", _SUFFIX.sub("", name.lower().removesuffix(".zip")))
    return name[0] in "._~" or _is_marked_old(re.sub(r"\.([ct]sv|parquet)", "", rest))


def _files(folder: Path, name: str, endings: dict[Path, str]) -> list[Stamp]:
    """The table's own file or folder, and its numbered ones. `endings` has what follows the table's name.

    What may hold its rows, and cannot be compared with them, is asked about unless it is marked as a copy.
    """
    readable = [path for path in endings if path.is_dir() or _SUFFIX.search(path.name)]
    own = [path for path in readable if not endings[path]]
    if len(own) > 1:
        raise Unreadable(f"{folder} has the table {name} twice: {own[0].name} and {own[1].name}.")
    places = own + _numbered({path: endings[path] for path in readable}, own)
    for path in sorted(endings.keys() - {*places}):
        if path not in readable:
            stem, *packing = re.split(r"\.(?=[a-z]|7z)", endings[path])
            is_piece = re.fullmatch(r"\.([ct]sv|parquet)\.(\d+|a[a-z])", endings[path])
            is_other = not (stem in map(endings.get, places) or _DATED.search(stem) or _is_marked_old(stem))
            is_other &= bool(_NUMBERED.fullmatch(stem)) or not _NAMES[name].is_vocabulary
            is_closed = (_ARCHIVES | _OTHER_FORMATS).intersection(packing[-1:])
            is_hidden = is_other and is_closed and _may_hide(name, path)
            if is_piece or is_hidden or (not places and endings[path].startswith(".")):
                raise Unreadable(
                    f"{path} cannot be read as the table {name}. Save it as Parquet or CSV. If it is no "
                    "part of that table, move it, or begin its name with an underscore."
                )
        elif not places and any(_may_hide(name, file) for file in _within(path) if _SUFFIX.search(file.name)):
            raise misplaced(name, path)
    files = []
    for path in places:
        if not (within := _within(path)):
            raise TableError(f"{path} holds no Parquet or CSV file.")
        files += within
    stamps = [*map(stamp, files)]
    if files != own:
        _check(folder, tuple(map(stamp, places)), tuple(stamps))
    return stamps


def _is_a_note(name: str, path: Path) -> bool:
    """Whether it is a `.txt` file that only shares the table's name."""
    return path.suffix.lower() == ".txt" and not _may_hide(name, path)


def _is_marked_old(ending: str) -> bool:
    """Not so `_old_town`, nor `_new`, which may hold further records."""
    rest = folders.COPY_MARK.sub("", ending)
    return rest != ending and "new" not in ending and not re.search("[a-z]", rest)


def _numbered(endings: dict[Path, str], own: list[Path]) -> list[Path]:
    """Parts are numbered in an unbroken run, in which the table's own file is the first. None has a date."""
    numbers = {
        path: int(re.findall(r"\d+", ending)[0])
        for path, ending in endings.items()
        if _NUMBERED.fullmatch(ending) and not _DATED.search(ending)
    }
    run = {*numbers.values(), *[1] * len(own)}
    stated = {int(count) for path in numbers for count in re.findall(r"of[ ._-]*(\d+)", endings[path])}
    if not numbers or not _is_whole(run) or stated - {len(run)} or (own and min(numbers.values()) < 2):
        return []
    return [*numbers]


def _is_whole(run: set[int]) -> bool:
    """It has no gap, and begins at the beginning unless it is of years."""
    return max(run) - min(run) < len(run) and (min(run) <= 1 or min(run) >= 1900)


def _within(path: Path) -> list[Path]:
    return list(folders.walk(path)) if path.is_dir() else [path]


def _may_hide(name: str, file: Path) -> bool:
    """A zip file that opens hides nothing, since it is judged by its records."""
    shown = glimpses.tables_shown(stamp(file))
    return shown is None or (name in shown and file.suffix.lower() != ".zip")


def misplaced(name: str, path: Path) -> Unreadable:
    return Unreadable(
        f"{path} may hold records that the table {name} lacks. If it is a part of it, put all the parts in a "
        f"folder named {name}. If not, move it, or begin its name or its folder's with an underscore.",
        reason=f"A file that the site does not read may be a part of its table {name}.",
    )


@lru_cache(maxsize=2 * len(_NAMES))
def _check(folder: Path, places: tuple[Stamp, ...], files: tuple[Stamp, ...]) -> None:
    """It reads the end of every file, and a site asks every few seconds."""
    suffixes = (*PARQUET_SUFFIXES, *TEXT_SUFFIXES, *MAYBE_TEXT_SUFFIXES)
    folders.check(folder, [Path(file.path) for file in files], suffixes)
