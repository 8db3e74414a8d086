"""Where a hospital's table is, and how its names and codes map to the network's."""

import datetime
import importlib
import os
from pathlib import Path
from types import ModuleType
from typing import Literal

from msgspec import Struct, field, structs

from fedeffect.study.strict import convert, read_toml
from fedeffect.study.table import USUAL_BLANKS

TEXT_SUFFIXES = (".csv", ".tsv", ".csv.gz", ".tsv.gz")
PARQUET_SUFFIXES = (".parquet", ".pq")
STATISTICAL_SUFFIXES = (".sas7bdat", ".xpt", ".dta")
SETTINGS_SUFFIX = ".source.toml"


class TableError(ValueError):
    """A table that cannot be read. The message is for the hospital's operator, and must not be released.

    It may be logged, so it holds no patient's value. Words that might are `private`, for `site check` alone.
    """

    def __init__(self, message: str, private: str = "") -> None:
        super().__init__(f"{message} `fedeffect site check` says more." if private else message)
        self.in_full = f"{message} {private}".rstrip()


class TableLocked(TableError):
    """Another user of the database holds a lock that the query needs."""


class Source(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """Either `path`, or `postgres` with `query`. Every setting but `columns` uses the network's names."""

    path: str | None = None
    postgres: str | None = None
    query: str | None = None
    extract_date: datetime.date | None = None

    encoding: str = "utf-8"
    separator: str | None = None
    decimal: str = "."
    date_order: Literal["dmy", "mdy"] | None = None
    skip_lines: int | None = None
    missing: tuple[str, ...] = USUAL_BLANKS
    text: tuple[str, ...] = ()

    columns: dict[str, str] = field(default_factory=dict)
    """Maps the network's name for a column to the hospital's."""
    codes: dict[str, dict[str, str | float]] = field(default_factory=dict)
    """For each column, maps the hospital's codes to the network's."""
    scale: dict[str, float] = field(default_factory=dict)
    """For each column, the factor that converts it to the network's units."""

    def __post_init__(self) -> None:
        if (self.postgres is None) != (self.query is None) or (self.path and self.postgres):
            raise ValueError("Give either `path`, or both `postgres` and `query`")
        if self.decimal not in (".", ","):
            raise ValueError('`decimal` must be "." or ","')
        if self.separator is not None and len(self.separator.encode()) != 1:
            raise ValueError("`separator` must be one ASCII character")


def optional(module: str, extra: str) -> ModuleType:
    """Imports a library that only some sources need, or names the extra that installs it."""
    try:
        return importlib.import_module(module)
    except ImportError:
        raise TableError(
            f"This source needs fedeffect's `{extra}` extra: pip install '.[{extra}]'."
        ) from None


def find_sources(folder: Path) -> dict[str, Source]:
    """One source for each table in a folder, by site name, with any settings from NAME.source.toml."""
    if not folder.is_dir():
        raise TableError(f"{folder} is not a folder.")
    paths: dict[str, Path] = {}
    for path in sorted(folder.absolute().iterdir()):
        if name := _site_name(path):
            if name in paths:
                raise TableError(f"Site {name!r} has two tables: {paths[name].name} and {path.name}.")
            paths[name] = path
    sources = {name: Source(path=str(path)) for name, path in paths.items()}
    for settings in folder.absolute().glob(f"*{SETTINGS_SUFFIX}"):
        name = settings.name.removesuffix(SETTINGS_SUFFIX)
        written = read_toml(settings, TableError)
        source = convert(written["source"] if written.keys() == {"source"} else written, Source, TableError)
        table = settings.parent / source.path if source.path else paths.get(name)
        if table is None and source.postgres is None:
            raise TableError(f"{settings} has no table beside it, and names no `path` or `postgres`.")
        sources[name] = source if source.postgres else structs.replace(source, path=str(table))
    if not sources:
        raise TableError(f"{folder} holds no Parquet, CSV, SAS or Stata table.")
    return dict(sorted(sources.items()))


def _site_name(path: Path) -> str | None:
    if path.name.startswith((".", "_", "~$")):
        return None
    for suffix in (*TEXT_SUFFIXES, *PARQUET_SUFFIXES, *STATISTICAL_SUFFIXES):
        if path.name.lower().endswith(suffix):
            return path.name[: -len(suffix)]
    names = (name for _, _, files in os.walk(path, followlinks=True) for name in files)
    return path.name if any(name.endswith(".parquet") for name in names) else None
