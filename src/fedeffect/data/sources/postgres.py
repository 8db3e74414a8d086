"""Runs a site's PostgreSQL query, read-only."""

import re
from collections.abc import Callable, Iterator
from contextlib import contextmanager, suppress
from typing import Any

import pyarrow as pa

from fedeffect.data.sources.datetimes import WITH_OFFSET, WITHIN_TIME
from fedeffect.data.sources.source import Source, TableError, TableLocked, optional
from fedeffect.support.disk import NO_ROOM

_TOKEN = re.compile(
    r"""(?P<idle> \s+ | ; | --[^\n]* ) | (?P<comment> /\* )
    | [eE]'(?:[^'\\]|\\.|'')*' | '[^']*' | "[^"]*" | (?P<tag>\$\w*\$).*?(?P=tag) | \w+ | .""",
    re.VERBOSE | re.DOTALL,
)
_COMMENT_EDGE = re.compile(r"/\*|\*/")
_DOUBLE = (
    "CASE WHEN abs({0}) < 1e-307 THEN 0 WHEN abs({0}) < 1e308 THEN {0}::float8 "
    "ELSE sign({0})::float8 * 'Infinity' END"
)
"""Rounds as a CSV file's number is rounded. A plain cast fails the whole query for one value out of range."""
_CASTS = {
    "money": "{0}::numeric::float8",  # the driver would give cents
    "numeric": _DOUBLE,
    "interval": "NULL::interval",  # no study can use one, and the driver cannot read the longest
    "timetz": "{0}::time",
    "date": WITHIN_TIME,
    "timestamp": WITHIN_TIME,
    "timestamptz": WITH_OFFSET,
}
_AS_GIVEN = ("bool", "int2", "int4", "int8", "float4", "float8", "time", "bytea")
_ARRAY = "NULL::int4[]"  # no study can use an array, and the driver cannot read them all
_DIGITS = "CASE WHEN {0} = trunc({0}) THEN trunc({0})::text ELSE (" + _DOUBLE + ")::text END"
"""A code may have more digits than a double."""
_AS_CODES = {"numeric": _DIGITS, "timestamptz": f"({WITHIN_TIME})::timestamp"}
_REPLACED = """
    SELECT count(*) FROM pg_locks LEFT JOIN pg_class ON pg_class.oid = relation
        LEFT JOIN pg_namespace ON pg_namespace.oid = relnamespace
    WHERE pid = pg_backend_pid() AND locktype = 'relation' AND (
        pg_class.oid IS NULL OR (relfilenode <> 0 AND relfilenode <> pg_relation_filenode(relation))
        OR ARRAY[nspname, relname]::text[]
            <> (pg_identify_object_as_address('pg_class'::regclass, relation, 0)).object_names
    )"""
"""The tables that this transaction has read, and that are not those of its snapshot.

A table is locked only when it is first read. One that was truncated or swapped before then looks empty,
and one whose schema was swapped is of another release.
"""
_HASH = "hashtextextended(ROW(q.*)::text, 0)"

# The times are judgements. A site does nothing else while it waits, so it soon gives up, and tries again.
_TIMEOUTS = ("connect_timeout=10", "keepalives_idle=20", "keepalives_interval=5", "keepalives_count=3")
_SET_UP = (
    "SET TRANSACTION ISOLATION LEVEL REPEATABLE READ, READ ONLY",
    "SET LOCAL lock_timeout = '1s'",
    # SQL_ASCII is bytes of no stated encoding. The server would refuse the query for one that is not UTF-8.
    "SELECT set_config('client_encoding', CASE current_setting('server_encoding') "
    "WHEN 'SQL_ASCII' THEN 'SQL_ASCII' ELSE 'UTF8' END, true)",
)
_LOCKED, _TOO_WIDE, _CONFLICT = "55P03", "54011", "40001"
_MOST_COLUMNS = 1663  # PostgreSQL gives 1,664, and the hash takes one
_QUOTE_NO_ROW = ("08", "0A", "25", "28", "3D", "3F", "42", "53", "55", "57")
"""The classes of SQLSTATE that concern the connection, the query's text or the server's state."""

_running: set[Any] = set()


def read_batches(
    source: Source, holds_codes: Callable[[str], bool], sign: Callable[[object], None]
) -> Iterator[Any]:
    """The rows, in at least one batch. The server casts each type that the driver would misread.

    `sign` is then given their `checksum`. One statement yields both, so no change can come between them.
    """
    with read_only(source) as cursor:
        names, types = _columns(cursor, source)
        columns = []
        for at, (name, (kind, category)) in enumerate(zip(names, types, strict=True)):
            cast = (
                "{0}" if kind in _AS_GIVEN else _ARRAY if category == "A" else _CASTS.get(kind, "{0}::text")
            )
            columns.append((_AS_CODES.get(kind, cast) if holds_codes(name) else cast).format(f"c{at}"))
        cursor.execute(f"SELECT {', '.join(columns)}, {_HASH} FROM {_numbered(source, names)}")
        reader, rows, total = cursor.fetch_record_batch(), 0, 0
        yield pa.record_batch([pa.array([], field.type) for field in reader.schema][:-1], names=names)
        for batch in reader:
            rows, total = rows + len(batch), total + int(batch.columns[-1].to_numpy().sum())
            yield pa.record_batch(batch.columns[:-1], names=names)
        sign([names, types, rows, total % 2**64])


def checksum(source: Source) -> object:
    """A checksum of the query's rows, in any order, with its columns' names and types."""
    with read_only(source) as cursor:
        names, types = _columns(cursor, source)
        cursor.execute(f"SELECT count(*), sum({_HASH})::text FROM {_numbered(source, names)}")
        rows, total = cursor.fetchone()
        return [names, types, rows, int(total or 0) % 2**64]


def cancel() -> None:
    """Ends the queries that other threads are running."""
    for cursor in [*_running]:
        with suppress(Exception):  # it may have just ended
            cursor.adbc_cancel()


def _columns(cursor: Any, source: Source) -> tuple[list[str], list[tuple[str, str]]]:
    cursor.execute(f"SELECT * FROM {_rows(source)} LIMIT 0")
    names = cursor.fetch_arrow_table().schema.names
    return names, _types(cursor, _numbered(source, names), [f"c{at}" for at in range(len(names))])


def _numbered(source: Source, names: list[str]) -> str:
    return f"{_rows(source)}({', '.join(f'c{at}' for at in range(len(names)))})"


def _rows(source: Source) -> str:
    """The query as a subquery, without the semicolon and comments that may end it."""
    query, at, end = source.query or "", 0, 0
    while token := _TOKEN.match(query, at):
        closed = token["comment"] and _comment_end(query, at)
        at = closed or token.end()
        end = end if closed or token["idle"] else at
    return f"({query[:end]}\n) q"


def _comment_end(query: str, start: int) -> int | None:
    """PostgreSQL's comments nest."""
    depth = 0
    for edge in _COMMENT_EDGE.finditer(query, start):
        if not (depth := depth + (1 if edge[0] == "/*" else -1)):
            return edge.end()
    return None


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
def read_only(source: Source) -> Iterator[Any]:
    """One moment of the database. What was read counts only once this has been left."""
    driver = optional("adbc_driver_postgresql.dbapi", "postgres")
    try:
        with (
            driver.connect(_with_timeouts(source.postgres or "")) as connection,
            connection.cursor() as cursor,
        ):
            _running.add(cursor)
            try:
                for statement in _SET_UP:
                    cursor.execute(statement)
                yield cursor
                _check_unreplaced(cursor)
            finally:
                _running.discard(cursor)
    except (driver.Error, pa.ArrowException, OSError) as error:  # once rows flow, the errors are Arrow's
        raise error if getattr(error, "errno", None) in NO_ROOM else _failure(error) from None


def _check_unreplaced(cursor: Any) -> None:
    cursor.execute(_REPLACED)
    if cursor.fetchall()[0][0]:
        raise TableLocked("A PostgreSQL table was reloaded while it was read. It will be read again.")


def _with_timeouts(address: str) -> str:
    """The address with defaults that end the wait for a server that has gone. Its own settings come later,
    and so prevail."""
    if "://" not in address:
        return " ".join([*_TIMEOUTS, address])
    login = found[0] if (found := re.match(r"[^/]*//[^@/]*@", address)) else ""  # a password may hold a "?"
    server, _, own = address.removeprefix(login).partition("?")
    return f"{login}{server}?{'&'.join(filter(None, [*_TIMEOUTS, own]))}"


def _failure(error: Exception) -> TableError:
    state = getattr(error, "sqlstate", None) or ""
    if state == _LOCKED or "lock timeout" in str(error):
        return TableLocked("The PostgreSQL query is waiting for a lock that another user holds.")
    if state == _CONFLICT or "conflict with recovery" in str(error):
        return TableError(
            "The PostgreSQL standby cancelled the query to apply its primary's changes. Read from the "
            "primary, or raise the standby's `max_standby_streaming_delay`."
        )
    if "idle-in-transaction timeout" in str(error):
        return TableError(
            "The PostgreSQL server ended the session while the site was working on the rows. Set "
            "`idle_in_transaction_session_timeout` to 0 for the site's role."
        )
    if state == _TOO_WIDE:
        return TableError(
            f"A PostgreSQL query may have {_MOST_COLUMNS:,} columns at most. Select fewer, or save the "
            "table as Parquet."
        )
    if state.startswith(_QUOTE_NO_ROW) or "Failed to connect" in str(error):
        return TableError(f"The PostgreSQL query failed: {error}")
    return TableError("The PostgreSQL query failed on some row.", str(error))
