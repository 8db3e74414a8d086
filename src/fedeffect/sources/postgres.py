"""Runs a site's PostgreSQL query, read-only."""

import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any

import pyarrow as pa

from fedeffect.sources.source import Source, TableError, optional

_TOKEN = re.compile(
    r"""(?P<idle> \s+ | ; | --[^\n]* | /\*.*?\*/ )
    | [eE]'(?:[^'\\]|\\.|'')*' | '[^']*' | "[^"]*" | (?P<tag>\$\w*\$).*?(?P=tag) | \w+ | .""",
    re.VERBOSE | re.DOTALL,
)
_FINITE = "CASE WHEN isfinite({0}) THEN {0} END"
_CASTS = {
    "money": "{0}::numeric::float8",  # the driver would give cents
    "numeric": "{0}::float8",
    "timetz": "{0}::time",
    "date": _FINITE,
    "timestamp": _FINITE,
    "timestamptz": _FINITE,
}
_AS_GIVEN = ("bool", "int2", "int4", "int8", "float4", "float8", "time", "interval", "bytea")


def read_batches(source: Source, may_identify: Callable[[str], bool]) -> Iterator[Any]:
    """The rows, in at least one batch. The server casts each type that the driver would misread."""
    with _cursor(source) as cursor:
        cursor.execute(f"SELECT * FROM {_rows(source)} LIMIT 0")
        names = cursor.fetch_arrow_table().schema.names
        own = [f"c{at}" for at in range(len(names))]
        rows = f"{_rows(source)}({', '.join(own)})"
        columns = []
        for column, name, (kind, category) in zip(own, names, _types(cursor, rows, own), strict=True):
            cast = "{0}" if kind in _AS_GIVEN or category == "A" else _CASTS.get(kind, "{0}::text")
            if kind == "numeric" and may_identify(name):  # it may have more digits than a float holds
                cast = "{0}::text"
            columns.append(cast.format(column))
        cursor.execute(f"SELECT {', '.join(columns)} FROM {rows}")
        reader = cursor.fetch_record_batch()
        yield pa.record_batch([pa.array([], field.type) for field in reader.schema], names=names)
        yield from (batch.rename_columns(names) for batch in reader)


def checksum(source: Source) -> object:
    """A checksum of the query's rows, in any order, with its columns' names."""
    with _cursor(source) as cursor:
        cursor.execute(f"SELECT * FROM {_rows(source)} LIMIT 0")
        names = cursor.fetch_arrow_table().schema.names
        cursor.execute(
            f"SELECT count(*), sum(hashtextextended(ROW(q.*)::text, 0))::text FROM {_rows(source)}"
        )
        return [names, cursor.fetchone()]


def _rows(source: Source) -> str:
    """The query as a subquery, without the semicolon and comments that may end it."""
    query = source.query or ""
    end = max((token.end() for token in _TOKEN.finditer(query) if not token["idle"]), default=0)
    return f"({query[:end]}\n) q"


def _types(cursor: Any, rows: str, columns: list[str]) -> list[tuple[str, str]]:
    """Each column's type and its category. COALESCE looks through a domain to the type beneath."""
    types = ", ".join(f"pg_typeof(COALESCE({column}, NULL))" for column in columns)
    cursor.execute(
        "SELECT typname::text, typcategory::text "
        f"FROM (SELECT) one LEFT JOIN (SELECT * FROM {rows} LIMIT 0) q ON true, "
        f"unnest(ARRAY[{types}]) WITH ORDINALITY t(id, place) JOIN pg_type ON oid = t.id ORDER BY place"
    )
    return cursor.fetchall()


@contextmanager
def _cursor(source: Source) -> Iterator[Any]:
    driver = optional("adbc_driver_postgresql.dbapi", "postgres")
    try:
        with driver.connect(source.postgres) as connection, connection.cursor() as cursor:
            cursor.execute("SET TRANSACTION READ ONLY")
            yield cursor
    except (driver.Error, pa.ArrowException, OSError) as error:  # once rows flow, the errors are Arrow's
        raise TableError(f"The PostgreSQL query failed: {error}") from None
