"""Connects to a DuckDB file, or to a database by ADBC or ODBC. Rows come as the driver gives them."""

import importlib.util
import re
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from dataclasses import dataclass
from pathlib import Path
from typing import Any

import pyarrow as pa

from fedeffect.data.sources.files import existing
from fedeffect.data.sources.source import Room, Source, TableError, TableLocked, optional
from fedeffect.support.disk import NO_ROOM

ODBC_BYTES = 4096  # for which ODBC keeps room in each cell
BATCH_CELLS, _BATCH_ROWS = 1 << 19, 1 << 16
_ODBC = {"max_bytes_per_batch": 32 << 20, "max_text_size": ODBC_BYTES, "max_binary_size": ODBC_BYTES}
_ODBC_TYPES = (
    (pa.types.is_integer, pa.int64()),
    (pa.types.is_floating, pa.float64()),  # 17 digits would be taken for 17 bits
    (pa.types.is_decimal, pa.string()),  # NaN would be 0
    (pa.types.is_date, pa.string()),  # infinity would be today
    (pa.types.is_timestamp, pa.timestamp("us")),  # nanoseconds end in 2262
    (pa.types.is_fixed_size_binary, pa.binary()),  # a shorter cell would end the process
)
NUMERIC = {b"ADBC:postgresql:typname": b"numeric"}
"""Marks decimals that come as text."""
# The times are judgements. A site does nothing else while it waits, so it soon gives up, and tries again.
_TIMEOUTS = ("connect_timeout=10", "keepalives_idle=20", "keepalives_interval=5", "keepalives_count=3")
_QUOTE_NO_ROW = ("08", "0A", "25", "28", "3D", "3F", "42", "53", "55", "57")
"""The classes of SQLSTATE that concern the connection, the query's text or the server's state."""
_EXPLAINED = {
    "conflict with recovery": "The PostgreSQL standby cancelled the query to apply its primary's changes. "
    "Read from the primary, or raise the standby's `max_standby_streaming_delay`.",
    "idle-in-transaction timeout": "The PostgreSQL server ended the session while the site was working on "
    "the rows. Set `idle_in_transaction_session_timeout` to 0 for the site's role.",
    "at most 1664 entries": "A PostgreSQL query may have 1,663 columns at most. Select fewer, or save "
    "the table as Parquet.",
    "too large to be written into": f"A cell is longer than ODBC can read: {ODBC_BYTES:,} bytes of text, "
    "or its column's stated width. Leave that column out of the query, or cast it.",
    "Out of Memory Error": "The DuckDB query needs more room. Raise `memory_mb` or `disk_mb` in the policy.",
}

_cancels: set[Callable[[], object]] = set()


@dataclass
class Connection:
    source: Source
    run: Callable[[str, Any], Any]
    """Gives Arrow's reader of a query's rows. Only ODBC takes their types, if they are known."""
    execute: Callable[[str], object]
    cursor: Any = None  # ADBC's
    failure: Exception | None = None
    """The first, which ends a transaction."""

    def batches(self, query: str, types: list[Any] | None = None) -> Iterator[Any]:
        """The first has no rows."""
        with self.explained():
            reader = self.run(query, types)
            yield pa.record_batch([pa.nulls(0, each) for each in reader.schema.types], schema=reader.schema)
            yield from reader

    def fetch(self, query: str) -> list[tuple[Any, ...]]:
        if self.cursor:  # whose errors lose their SQLSTATE in Arrow's reader
            with self.explained():
                self.execute(query)
                return self.cursor.fetchall()
        columns = ([each.to_pylist() for each in batch.columns] for batch in self.batches(query))
        return [row for each in columns for row in zip(*each, strict=True)]

    def names(self, rows: str) -> list[str]:
        return [*self.batches(f"SELECT * FROM {rows} WHERE 1 = 0")][-1].schema.names

    @contextmanager
    def explained(self) -> Iterator[None]:
        try:
            yield
        except Exception as error:
            failure = _failure(error, self.source)
            self.failure = self.failure or failure
            raise failure from None


@contextmanager
def connected(source: Source, room: Room) -> Iterator[Connection]:
    with ExitStack() as stack:
        try:
            opening = _odbc if source.odbc else _adbc if source.is_server else _duckdb
            connection = opening(source, room, stack)
        except Exception as error:
            raise _failure(error, source) from None
        yield connection


def cancel() -> None:
    """Ends the queries that other threads are running."""
    for each in [*_cancels]:
        with suppress(Exception):  # it may have just ended
            each()


@contextmanager
def cancelled_by(function: Callable[[], object]) -> Iterator[None]:
    _cancels.add(function)
    try:
        yield
    finally:
        _cancels.discard(function)


def _duckdb(source: Source, room: Room, stack: ExitStack) -> Connection:
    import duckdb

    settings: dict[str, Any] = {
        "threads": 3,  # with fewer, a GROUP BY grows a table that it cannot spill
        "external_threads": 3,  # so that only the caller works
        "memory_limit": f"{room.memory_mb}MiB",
        "temp_directory": str(room.spill or ""),
        "max_temp_directory_size": f"{room.disk_mb}MiB",
        "autoinstall_known_extensions": False,
    }
    opened = stack.enter_context(duckdb.connect(existing(source).absolute(), read_only=True, config=settings))
    stack.enter_context(cancelled_by(opened.interrupt))
    if source.time_zone:
        opened.execute("SET TimeZone = ?", [source.time_zone])
    # A view of other files could change unseen.
    opened.execute("SET enable_progress_bar = false; SET enable_external_access = false")

    def run(query: str, _: object) -> Any:
        rows = opened.sql(query)
        return rows.to_arrow_reader(min(_BATCH_ROWS, 4 * BATCH_CELLS // len(rows.columns)))

    return Connection(source, run, opened.execute)


def _odbc(source: Source, room: Room, stack: ExitStack) -> Connection:
    opened = optional("arrow_odbc", "odbc").connect(source.odbc, login_timeout_sec=30)

    def run(query: str, types: list[Any] | None) -> Any:
        def retyped(schema: Any) -> Any:
            known = zip(schema.names, types, strict=True) if types else map(_for_odbc, schema)
            return pa.schema(known)

        return opened.read_arrow_batches(
            query, _BATCH_ROWS, map_schema=retyped, fetch_concurrently=False, **_ODBC
        )

    return Connection(source, run, opened.execute)


def _for_odbc(field: Any) -> Any:
    kind = next((kind for test, kind in _ODBC_TYPES if test(field.type)), field.type)
    return pa.field(field.name, kind, metadata=NUMERIC if pa.types.is_decimal(field.type) else None)


def _adbc(source: Source, room: Room, stack: ExitStack) -> Connection:
    """A driver is a Python package such as adbc_driver_snowflake, or whatever the driver manager finds."""
    options = dict(source.adbc) or {"driver": "postgresql", "uri": source.postgres or ""}
    if not source.adbc:
        optional("adbc_driver_postgresql", "postgres")
    if (driver := options.pop("driver")) == "postgresql":
        options["uri"] = _with_timeouts(options.get("uri", ""))
    package = importlib.util.find_spec(f"adbc_driver_{driver}") if driver.isidentifier() else None
    if package and package.origin:
        driver = str(next(Path(package.origin).parent.glob("libadbc_driver_*"), driver))
    manager = optional("adbc_driver_manager.dbapi", "adbc")
    opened = stack.enter_context(manager.connect(driver=driver, db_kwargs=options, autocommit=True))
    cursor = stack.enter_context(opened.cursor())
    stack.enter_context(cancelled_by(cursor.adbc_cancel))

    def run(query: str, _: object) -> Any:
        cursor.execute(query)
        return cursor.fetch_record_batch()

    return Connection(source, run, cursor.execute, cursor)


def _with_timeouts(address: str) -> str:
    """The address with defaults that end the wait for a server that has gone. Its own settings come later,
    and so prevail."""
    if "://" not in address:
        return " ".join([*_TIMEOUTS, address])
    login = found[0] if (found := re.match(r"[^/]*//[^@/]*@", address)) else ""  # a password may hold a "?"
    server, _, own = address.removeprefix(login).partition("?")
    return f"{login}{server}?{'&'.join(filter(None, [*_TIMEOUTS, own]))}"


def _failure(error: Exception, source: Source) -> Exception:
    """A driver's own words may quote a row or a password."""
    if isinstance(error, TableError) or getattr(error, "errno", None) in NO_ROOM:
        return error
    state = getattr(error, "sqlstate", None) or ""
    if state == "55P03" or "lock timeout" in str(error):
        return TableLocked("The query is waiting for a lock that another user of the database holds.")
    for words, explanation in _EXPLAINED.items():
        if words in str(error):
            return TableError(explanation)
    if source.postgres and (state.startswith(_QUOTE_NO_ROW) or "Failed to connect" in str(error)):
        return TableError(f"The PostgreSQL query failed: {error}")
    return TableError(f"The database could not be read: {type(error).__name__}.", str(error))
