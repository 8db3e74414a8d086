"""Where a hospital's table is, and how its names and codes map to the network's."""

import datetime
import importlib
from pathlib import Path
from types import ModuleType
from typing import Literal, NamedTuple
from zoneinfo import ZoneInfo

from msgspec import Struct, field

from fedeffect.dictionary.declarations import Declaration, OwnRow
from fedeffect.study.omop.reasons import ACCEPTABLE
from fedeffect.study.spelling import unknown
from fedeffect.study.table import USUAL_BLANKS, fold

TEXT_SUFFIXES = (".csv", ".tsv", ".csv.gz", ".tsv.gz")
MAYBE_TEXT_SUFFIXES = (".txt", ".txt.gz")
"""Notes have these too, so such a file is a table only if the settings or its own name say so."""
PARQUET_SUFFIXES = (".parquet", ".pq")
STATISTICAL_SUFFIXES = (".sas7bdat", ".xpt", ".dta")
DUCKDB_SUFFIX = ".duckdb"
PLACES = (
    "either `path`, or one of `postgres`, `adbc` and `odbc` with a `query` (or a `schema`, for OMOP tables)"
)

_FAULTS = (*ACCEPTABLE, "repeated parts")
TimesHeld = Literal["as written", "instants", "dates and instants"]


class TableError(ValueError):
    """A table that cannot be read. The message is for the hospital's operator, and must not be released.

    It may be logged, so it holds no patient's value. Words that might are `private`, for `site check` alone.
    """

    def __init__(self, message: str, private: str = "") -> None:
        super().__init__(f"{message} `fedeffect site check` says more." if private else message)
        self.message = message
        self.private = private
        self.in_full = f"{message} {private}".rstrip()


class Unreadable(TableError):
    """The fault is in the table's bytes, so it lasts until they change. Any other TableError may pass.

    Its `reason` may be released.
    """

    def __init__(
        self, message: str, private: str = "", reason: str = "The site's table cannot be read."
    ) -> None:
        super().__init__(message, private)
        self.reason = reason
        self.is_lasting = False
        """Whether the table is known to be no half-written one."""


class NotRefreshed(TableError):
    """The source is not what the hospital last said was whole.

    If a refresh has since failed for a fault in the source's bytes, its `reason` may be released.
    """

    def __init__(self, message: str, reason: str | None = None) -> None:
        super().__init__(message)
        self.reason = reason


class TableLocked(TableError):
    """Another user of the database holds a lock that the query needs, or has just replaced a table."""


class Room(NamedTuple):
    """What a DuckDB file's query may use."""

    memory_mb: int = 400
    disk_mb: int = 20_480
    spill: Path | None = None


class Source(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """A `path`, or a database with a `query` or a `schema`. All but `columns` use the network's names."""

    path: str | None = None
    postgres: str | None = None
    adbc: dict[str, str] = field(default_factory=dict)
    """The `driver`, and its options."""
    odbc: str | None = None
    query: str | None = None
    schema: str | None = None
    """Of OMOP tables. Those of the vocabulary may be in a `vocabulary_schema` of their own."""
    vocabulary_schema: str | None = None
    accept: tuple[str, ...] = ()
    """The faults of its tables that the hospital has looked into, and says are harmless."""
    time_zone: str | None = None
    """The hospital's, on whose clock timestamps that state a zone are read."""
    times: dict[str, TimesHeld] = field(default_factory=dict)
    """What a column of timestamps holds, where its cells cannot tell. Instants with no zone are in UTC."""
    extract_date: datetime.date | None = None
    max_age_hours: float | None = None
    """For so long after a refresh, new studies may begin on it though the source has changed."""

    encoding: str = "utf-8"
    separator: str | None = None
    decimal: str | None = None
    """The decimal mark. The other then separates thousands. With none, a point is read where it is clear."""
    date_order: Literal["dmy", "mdy"] | None = None
    skip_lines: int | None = None
    missing: tuple[str, ...] = USUAL_BLANKS
    text: tuple[str, ...] = ()
    identifier: str | None = None
    """The column that names the patient, where the table has it."""
    row: OwnRow | None = None
    declared: dict[str, Declaration] = field(default_factory=dict)
    """What each column means, where its values cannot tell. Neither this nor `row` changes the rows."""
    header: tuple[str, ...] = ()
    """A first row with any of these names is the header, whatever lies below."""
    rows: int | None = None
    """The number of rows, without which a file that is cut at the end of a row cannot be told."""

    columns: dict[str, str] = field(default_factory=dict)
    """Maps the network's name for a column to the hospital's."""
    codes: dict[str, dict[str, str | float]] = field(default_factory=dict)
    """For each column, maps the hospital's codes to the network's."""
    scale: dict[str, float] = field(default_factory=dict)
    """For each column, the factor that converts it to the network's units."""

    def __post_init__(self) -> None:
        selections = (self.query is not None) + (self.schema is not None)
        places = sum(map(bool, (self.path, self.postgres is not None, self.adbc, self.odbc)))
        if places > 1 or not self.is_server <= selections <= self.is_database:
            raise ValueError(f"Give {PLACES}")
        if self.adbc and "driver" not in self.adbc:
            raise ValueError("`adbc` needs a `driver`")
        for name in self.declared:
            if name != fold(name) and fold(name) in map(fold, self.declared.keys() - {name}):
                raise ValueError(f"Column {name!r} is declared twice. Letter case does not count")
        if self.vocabulary_schema and not self.schema:
            raise ValueError("`vocabulary_schema` needs `schema`")
        if self.time_zone is not None:
            try:
                ZoneInfo(self.time_zone)
            except (KeyError, ValueError, OSError):
                raise ValueError('`time_zone` must name a zone, such as "Asia/Tokyo" or "UTC"') from None
        for fault in sorted({*self.accept} - {*_FAULTS}):
            raise ValueError(f"`accept`: {unknown('fault', fault, _FAULTS)}")
        if self.max_age_hours is not None and not self.max_age_hours > 0:
            raise ValueError("`max_age_hours` must be above 0")
        if self.decimal not in (None, ".", ","):
            raise ValueError('`decimal` must be "." or ","')
        if self.separator is not None and len(self.separator.encode()) != 1:
            raise ValueError("`separator` must be one ASCII character")

    @property
    def is_server(self) -> bool:
        return self.postgres is not None or self.is_unwatched

    @property
    def is_unwatched(self) -> bool:
        """Whether only reading all of its rows again could tell that they have changed."""
        return bool(self.adbc or self.odbc)

    @property
    def is_database(self) -> bool:
        return self.is_server or (self.path or "").lower().endswith(DUCKDB_SUFFIX)


def is_text(file: Path) -> bool:
    return file.name.lower().endswith((*TEXT_SUFFIXES, *MAYBE_TEXT_SUFFIXES))


def optional(module: str, extra: str) -> ModuleType:
    """Imports a library that only some sources need, or names the extra that installs it."""
    try:
        return importlib.import_module(module)
    except ImportError:
        raise TableError(
            f"This source needs fedeffect's `{extra}` extra: pip install '.[{extra}]'."
        ) from None
