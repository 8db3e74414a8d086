"""Reads a DuckDB file, or any database that has an ADBC or an ODBC driver.

Only plain queries are sent, with names unquoted, since engines quote them differently.
"""

import importlib.util
from collections.abc import Callable, Generator, Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any, NamedTuple

import pyarrow as pa

from fedeffect.data.sources.files import existing
from fedeffect.data.sources.source import Source, TableError, optional
from fedeffect.support.disk import NO_ROOM

_BATCH_ROWS = 1 << 16
_LONGEST_TEXT = 4096  # for which ODBC keeps room in each cell. A longer one is an error
_DUCKDB: dict[str, Any] = {
    "threads": 1,
    "memory_limit": "256MiB",
    "temp_directory": "",
    "autoinstall_known_extensions": False,
}


class Database(NamedTuple):
    run: Callable[[str], Any]
    """Gives a query's rows, as Arrow's reader."""
    columns: Callable[[str | None, str], list[tuple[str, str]]]
    """The tables and columns of a catalogue's schema."""

    def batches(self, query: str) -> Iterator[Any]:
        """The first has no rows."""
        try:
            reader = self.run(query)
            schema = pa.schema(
                (each.name, getattr(each.type, "storage_type", each.type)) for each in reader.schema
            )
            yield pa.RecordBatch.from_pylist([], schema)
            for batch in reader:
                yield pa.record_batch(
                    [getattr(each, "storage", each) for each in batch.columns], schema=schema
                )
        except Exception as error:
            raise _failure(error) from None


class Checksum:
    """Of a query's rows, in any order."""

    def __init__(self) -> None:
        import duckdb

        self._engine = duckdb.connect(config=_DUCKDB)
        self.value: list[Any] = [[], 0, 0]

    def add(self, batch: Any) -> Any:
        names, rows, total = batch.schema.names, *self.value[1:]
        numbered = pa.table(batch.columns, names=[f"c{at}" for at in range(len(names))])
        [(added,)] = self._engine.register("q", numbered).execute("SELECT sum(hash(q)) FROM q").fetchall()
        self.value = [names, rows + len(batch), (total + (added or 0)) % 2**64]
        return batch


def read_batches(source: Source, sign: Callable[[object], None]) -> Iterator[Any]:
    """Of a flat table's query. `sign` is then given their checksum, unless they have a file."""
    with connected(source) as database:
        batches = database.batches((source.query or "").strip().rstrip(";"))
        if source.path:
            yield from batches
        else:
            yield from map((checksum := Checksum()).add, batches)
            sign(checksum.value)


@contextmanager
def connected(source: Source) -> Iterator[Database]:
    """Whatever fails within `Database.batches` or a connection raises TableError."""
    opening = (_adbc if source.adbc else _odbc if source.odbc else _duckdb)(source)
    try:
        database = next(opening)
    except Exception as error:
        raise _failure(error) from None
    try:
        yield database
    finally:
        opening.close()


def _duckdb(source: Source) -> Generator[Database, None, None]:
    import duckdb

    with duckdb.connect(existing(source).absolute(), read_only=True, config=_DUCKDB) as connection:
        connection.execute("SET TimeZone = 'UTC'; SET enable_progress_bar = false")
        connection.execute("SET enable_external_access = false")  # a view of other files could change unseen
        yield _with_information_schema(lambda query: connection.sql(query).to_arrow_reader(_BATCH_ROWS))


def _odbc(source: Source) -> Generator[Database, None, None]:
    connection = optional("arrow_odbc", "odbc").connect(source.odbc, login_timeout_sec=30)
    limits = {"batch_size": _BATCH_ROWS, "max_bytes_per_batch": 64 << 20, "max_text_size": _LONGEST_TEXT}
    yield _with_information_schema(lambda query: connection.read_arrow_batches(query, **limits))


def _with_information_schema(run: Callable[[str], Any]) -> Database:
    def columns(catalogue: str | None, schema: str) -> list[tuple[str, str]]:
        listing = f"{catalogue + '.' if catalogue else ''}INFORMATION_SCHEMA.COLUMNS"
        named = schema.lower().replace("'", "''")
        query = f"SELECT TABLE_NAME, COLUMN_NAME FROM {listing} WHERE LOWER(TABLE_SCHEMA) = '{named}'"
        return [(*row.values(),) for batch in database.batches(query) for row in batch.to_pylist()]

    return (database := Database(run, columns))


def _adbc(source: Source) -> Generator[Database, None, None]:
    """A driver is a Python package such as adbc_driver_snowflake, or whatever the driver manager finds."""
    options = dict(source.adbc)
    driver = options.pop("driver")
    package = importlib.util.find_spec(f"adbc_driver_{driver}") if driver.isidentifier() else None
    if package and package.origin:
        driver = str(next(Path(package.origin).parent.glob("libadbc_driver_*"), driver))
    manager = optional("adbc_driver_manager.dbapi", "adbc")
    with (
        manager.connect(driver=driver, db_kwargs=options, autocommit=True) as connection,
        connection.cursor() as cursor,
    ):

        def run(query: str) -> Any:
            cursor.execute(query)
            return cursor.fetch_record_batch()

        def columns(catalogue: str | None, schema: str) -> list[tuple[str, str]]:
            try:
                found = connection.adbc_get_objects(
                    catalog_filter=catalogue, db_schema_filter=schema or None
                ).read_all()
            except manager.Error as error:
                raise _failure(error) from None
            return [
                (table["table_name"], column["column_name"])
                for listed in found["catalog_db_schemas"].to_pylist()
                for own in listed or ()
                if (own["db_schema_name"] or "") == schema  # since the filter is a pattern
                for table in own["db_schema_tables"] or ()
                for column in table["table_columns"] or ()
            ]

        yield Database(run, columns)


def _failure(error: Exception) -> Exception:
    """A driver's own words may quote a row or a password."""
    if isinstance(error, TableError) or getattr(error, "errno", None) in NO_ROOM:
        return error
    return TableError(f"The database could not be read: {type(error).__name__}.", str(error))
