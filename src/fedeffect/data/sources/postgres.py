"""Reads PostgreSQL by any driver. The server casts each type to one that no driver misreads."""

import uuid
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from fedeffect.data.sources import drivers
from fedeffect.data.sources.datetimes import DATE, FIRST_DATE, LAST_DATE
from fedeffect.data.sources.drivers import ODBC_BYTES, Connection
from fedeffect.data.sources.source import Room, TableLocked
from fedeffect.data.sources.unusable import LENGTHS_OF_TIME, NESTED, set_aside_filled

_DOUBLE = (
    "CASE WHEN abs({0}) < 1e-307 THEN 0 WHEN abs({0}) < 1e308 THEN {0}::float8 "
    "ELSE sign({0})::float8 * 'Infinity' END"
)
"""Rounds as a CSV file's number is rounded. A plain cast fails the whole query for one value out of range."""
_WITHIN_TIME = (
    f"CASE WHEN {{0}} >= DATE '10000-01-01' THEN '{LAST_DATE}' "
    f"WHEN {{0}} < DATE '{FIRST_DATE}' THEN '{FIRST_DATE}' ELSE {{0}} END"
)
_TIME = "(extract(epoch FROM {0}::time) * 1e6)::int8", pa.time64("us")
_TEXT, _FILLED = ("{0}::text", pa.string()), ("nullif({0} IS NOT NULL, false)", pa.bool_())
_TYPES = {
    "bool": ("{0}", pa.bool_()),
    "int2": ("{0}::int4", pa.int32()),
    "int4": ("{0}", pa.int32()),
    "int8": ("{0}", pa.int64()),
    "float4": ("{0}", pa.float32()),
    "float8": ("{0}", pa.float64()),
    "numeric": (_DOUBLE, pa.float64()),
    "money": ("{0}::numeric::float8", pa.float64()),  # a driver would give cents
    "date": (_WITHIN_TIME, pa.date32()),
    "timestamp": (_WITHIN_TIME, DATE),
    "timestamptz": (f"to_char({_WITHIN_TIME}, 'YYYY-MM-DD HH24:MI:SS.USOF')", pa.string()),  # not in UTC
    "time": _TIME,
    "timetz": _TIME,
    "bytea": (
        "CASE WHEN length({0}) > 999 THEN sha256({0}) ELSE {0} END",
        pa.binary(),
    ),  # serves only as an id
    "interval": _FILLED,
    "array": _FILLED,
}
"""The SQL that selects each type, and what it gives. Any other is read as text."""
_AS_CODES = _TYPES | {
    "numeric": (
        f"CASE WHEN {{0}} = trunc({{0}}) THEN trunc({{0}})::text ELSE ({_DOUBLE})::text END",
        pa.string(),
    ),
    "timestamptz": (f"({_WITHIN_TIME})::timestamp", DATE),
}
"""A code may have more digits than a double."""
_UNUSABLE = {"interval": LENGTHS_OF_TIME, "array": NESTED}
_SHORT = f"CASE WHEN length(convert_to({{0}}, 'UTF8')) > {ODBC_BYTES} THEN chr(1) ELSE {{0}} END"
_TOO_LONG = f"has text of over {ODBC_BYTES:,} bytes, which ODBC cannot read"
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
BEGIN = "BEGIN ISOLATION LEVEL REPEATABLE READ, READ ONLY"
_SET_UP = (
    "SET LOCAL lock_timeout = '1s'",
    "SET LOCAL cursor_tuple_fraction = 1",
    "SET LOCAL extra_float_digits = 3",
)
# SQL_ASCII is bytes of no stated encoding. The server would refuse the query for one that is not UTF-8.
_SET_ENCODING = (
    "SELECT pg_backend_pid(), set_config('client_encoding', CASE current_setting('server_encoding') "
    "WHEN 'SQL_ASCII' THEN 'SQL_ASCII' ELSE 'UTF8' END, true)"
)


@contextmanager
def one_moment(connection: Connection) -> Iterator[None]:
    """Within a transaction. What was read counts only once this has been left."""
    connection.failure = None
    with connection.explained():
        for statement in _SET_UP:
            connection.execute(statement)
    [(process, _)] = connection.fetch(_SET_ENCODING)

    def cancel() -> None:
        with drivers.connected(connection.source, Room()) as other:
            other.fetch(f"SELECT pg_cancel_backend({process})")

    with ExitStack() as stack:
        if connection.source.odbc:  # whose library cannot cancel
            stack.enter_context(drivers.cancelled_by(cancel))
        yield
    if connection.failure:
        raise connection.failure
    if connection.fetch(_REPLACED)[0][0]:
        raise TableLocked("A PostgreSQL table was reloaded while it was read. It will be read again.")


def read_batches(
    connection: Connection, rows: str, holds_codes: Callable[[str], bool], sign: Callable[[Any], None]
) -> Iterator[Any]:
    """One statement yields the rows and their `checksum`, so no change can come between them."""
    names, types, numbered = _columns(connection, rows)
    kinds = ["array" if category == "A" else kind for kind, category in types]
    chosen = [
        (_AS_CODES if holds_codes(name) else _TYPES).get(kind, _TEXT)
        for name, kind in zip(names, kinds, strict=True)
    ]
    is_odbc, count, total = bool(connection.source.odbc), 0, 0

    def typed(cells: Any, kind: str, selected: tuple[str, Any]) -> Any:
        if kind in _UNUSABLE:
            return set_aside_filled(_UNUSABLE[kind], cells)
        if is_odbc and selected is _TEXT and pc.equal(cells, "\1").true_count:
            return set_aside_filled(_TOO_LONG, cells.is_valid())
        return cells.view(selected[1])

    columns = [
        (_SHORT.format(each[0]) if is_odbc and each is _TEXT else each[0]).format(f"c{at}")
        for at, each in enumerate(chosen)
    ]
    query = f"SELECT {', '.join(columns)}, {_HASH} FROM {numbered}"
    fetched = [pa.int64() if each is _TIME else each[1] for each in chosen]
    for batch in (_in_pieces if is_odbc else Connection.batches)(connection, query, [*fetched, pa.int64()]):
        count, total = count + len(batch), total + int(batch.columns[-1].to_numpy().sum())
        yield pa.record_batch([*map(typed, batch.columns, kinds, chosen)], names=names)
    sign([names, types, count, total % 2**64])


def checksum(connection: Connection, rows: str) -> list[Any]:
    """A checksum of the rows, in any order, with their columns' names and types."""
    names, types, numbered = _columns(connection, rows)
    [(count, total)] = connection.fetch(f"SELECT count(*), sum({_HASH})::text FROM {numbered}")
    return [names, types, count, int(total or 0) % 2**64]


def _in_pieces(connection: Connection, query: str, types: list[Any]) -> Iterator[Any]:
    """The ODBC driver holds all of a statement's rows in memory."""
    cursor, most = f"c{uuid.uuid4().hex}", drivers.BATCH_CELLS // len(types)
    with connection.explained():
        connection.execute(f"DECLARE {cursor} NO SCROLL CURSOR FOR {query}")
    while True:
        yield from (batches := [*connection.batches(f"FETCH {most} FROM {cursor}", types)])
        if sum(map(len, batches)) < most:
            return


def _columns(connection: Connection, rows: str) -> tuple[list[str], list[tuple[str, ...]], str]:
    """The names, each type with its category, and the rows with numbered columns.

    COALESCE looks through a domain to the type beneath.
    """
    names = connection.names(rows)
    numbered = f"{rows}({', '.join(f'c{at}' for at in range(len(names)))})"
    types = ", ".join(f"pg_typeof(COALESCE(c{at}, NULL))" for at in range(len(names)))
    found = connection.fetch(
        "SELECT typname::text, typcategory::text "
        f"FROM (SELECT) one LEFT JOIN (SELECT * FROM {numbered} LIMIT 0) q ON true, "
        f"unnest(ARRAY[{types}]) WITH ORDINALITY t(id, place) JOIN pg_type ON oid = t.id ORDER BY place"
    )
    return names, found, numbered
