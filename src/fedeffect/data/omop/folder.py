"""Finds the files of each table in a folder of OMOP tables."""

import re
from functools import lru_cache
from pathlib import Path

from fedeffect.data.omop import cdm
from fedeffect.data.sources import folders
from fedeffect.data.sources.files import Stamp, stamp
from fedeffect.data.sources.source import PARQUET_SUFFIXES, TEXT_SUFFIXES, TableError, Unreadable

_SUFFIX = re.compile(r"(\.[ct]sv(\.gz)?|(\.(snappy|zstd|gz))?\.parquet|\.pq)$", re.IGNORECASE)
_NAMES = {table.name: table for table in cdm.TABLES}
_NAMED = re.compile(f"({'|'.join(sorted(_NAMES, reverse=True))})(?![a-z])(.*)")
_NUMBERED = re.compile(r"(([ ._-]*(part|chunk|of)[ ._-]*|[._-]*)\d+(?!\d))+")  # macOS names a copy "x 2"
_ARCHIVES = {"zip", "7z", "bz2", "xz", "zst", "lz4", "gz", "tar", "tgz"}
_OTHER_FORMATS = {"xls", "xlsx", "sas7bdat", "xpt", "dta", "sav", "rds", "feather", "orc", "avro"}
_DATED = re.compile(r"(?<!\d)(19|20)\d\d[._-]?[01]\d[._-]?[0-3]\d")
_LOOKED_INTO = 4  # files of another folder, at least, since some may be notes


def is_omop(folder: Path) -> bool:
    """One table is enough, so that a folder which is being refreshed is never read as a flat table."""
    names = [_SUFFIX.sub("", path.name).lower() for path in folder.iterdir()] if folder.is_dir() else []
    return any(name in _NAMES or name.startswith(cdm.PERIOD.name) for name in names)


def table_files(folder: Path) -> dict[str, list[Path]]:
    """By the table's name. A table that is not read is not listed."""
    named: dict[str, dict[Path, str]] = {}
    for path in sorted(folder.iterdir()):
        if found := _NAMED.fullmatch(_SUFFIX.sub("", path.name).lower()):
            named.setdefault(found[1], {})[path] = found[2]
        elif found := _NAMED.search(_SUFFIX.sub("", path.name).lower()):
            rest = found.string.replace(found[1], "")
            if not (path.name[0] in "._~" or _NAMES[found[1]].is_vocabulary or _is_marked_old(rest)):
                _check_other(found[1], path)
    tables = {name: files for name, endings in named.items() if (files := _files(folder, name, endings))}
    for table in (cdm.PERSON, cdm.PERIOD):
        if table.name not in tables:
            raise TableError(f"{folder} holds OMOP tables, but not the table {table.name}.")
    return tables


def signature(folder: Path) -> list[Stamp]:
    """A value that changes whenever the tables' rows may have."""
    return [stamp(file) for files in table_files(folder).values() for file in files]


def _files(folder: Path, name: str, endings: dict[Path, str]) -> list[Path]:
    """The table's own file or folder, and its numbered ones. `endings` has what follows the table's name.

    Whatever else may hold its rows is asked about, unless it is marked as a copy.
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
            if is_piece or (is_other and is_closed) or (not places and endings[path].startswith(".")):
                raise Unreadable(
                    f"{path} cannot be read as the table {name}. Save it as Parquet or CSV. If it is no "
                    "part of that table, move it, or begin its name with an underscore."
                )
            if is_other:
                _check_other(name, path)
        elif not (places and (_NAMES[name].is_vocabulary or _is_marked_old(endings[path]))):
            _check_other(name, path)
    files = []
    for path in places:
        if not (within := _within(path)):
            raise TableError(f"{path} holds no Parquet or CSV file.")
        files += within
    if files != own:
        _check(folder, tuple(map(stamp, places)), tuple(map(stamp, files)))
    return files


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


@lru_cache(maxsize=256)
def _may_hold(name: str, file: Stamp) -> bool:
    needed = {field.column for field in _NAMES[name].fields.values() if not field.is_optional}
    needed -= {key.lower() for key in folders.partition(Path(file.path))}
    return bool(needed) and folders.may_have_columns(Path(file.path), needed)


def _check_other(name: str, path: Path) -> None:
    files = _within(path)
    if any(_may_hold(name, stamp(file)) for file in files[:: max(len(files) // _LOOKED_INTO, 1)]):
        raise Unreadable(
            f"{path} has the columns of the table {name}. If it is a part of it, put all the parts in a "
            f"folder named {name}. If not, move it, or begin its name with an underscore."
        )


@lru_cache(maxsize=2 * len(_NAMES))
def _check(folder: Path, places: tuple[Stamp, ...], files: tuple[Stamp, ...]) -> None:
    """It reads the end of every file, and a site asks every few seconds."""
    folders.check(folder, [Path(file.path) for file in files], (*PARQUET_SUFFIXES, *TEXT_SUFFIXES))
