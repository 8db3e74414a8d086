"""Reads a query's rows from any database, so that they do not depend on the driver."""

import re
from collections.abc import Callable, Iterator
from contextlib import ExitStack, contextmanager, suppress
from typing import Any, Literal, NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from fedeffect.data.sources import drivers, postgres
from fedeffect.data.sources.datetimes import within_time
from fedeffect.data.sources.drivers import Connection
from fedeffect.data.sources.source import Room, Source, TableError
from fedeffect.data.sources.texts import without_trailing_zeros
from fedeffect.data.sources.unusable import set_aside_filled

_TOKEN = re.compile(
    r"""(?P<idle> \s+ | ; | --[^\n]* ) | (?P<comment> /\* )
    | [eE]'(?:[^'\\]|\\.|'')*' | '[^']*' | "[^"]*" | (?P<tag>\$\w*\$).*?(?P=tag) | \w+ | .""",
    re.VERBOSE | re.DOTALL,
)
_COMMENT_EDGE = re.compile(r"/\*|\*/")
_SQLITE_TYPES = (
    ("0", "{0}", pa.int64()),
    ("''", "nullif(quote({0}), 'NULL')", pa.float64()),  # ODBC would keep 15 digits
    ("''", "CAST({0} AS TEXT)", pa.string()),
    ("x'00'", "CAST({0} AS BLOB)", pa.binary()),
)
"""For a column's widest kind of cell: an example, the SQL that selects all cells so, and what they become."""
_SQLITE_KIND = "max(CASE typeof({0}) WHEN 'real' THEN 1 WHEN 'text' THEN 2 WHEN 'blob' THEN 3 ELSE 0 END)"
_OWN = "fedeffect_rows"  # it would hide a table of that name from the query

Engine = Literal["postgres", "sqlite", "other"]


class Database(NamedTuple):
    connection: Connection
    engine: Engine

    def batches(
        self, query: str, holds_codes: Callable[[str], bool], sign: Callable[[Any], None]
    ) -> Iterator[Any]:
        """The first has no rows. A server's are then signed: `sign` is given their checksum."""
        connection = self.connection
        if self.engine == "postgres":
            return postgres.read_batches(connection, _subquery(query), holds_codes, sign)
        if self.engine == "sqlite":
            batches = _from_sqlite(connection, _subquery(query))
        else:
            given = connection.batches(query.strip().rstrip(";"))
            batches = (_plain(connection, batch, holds_codes) for batch in given)
        return _signed(batches, sign) if connection.source.is_server else batches

    def checksum(self, query: str) -> list[Any]:
        """As `batches` signs. Only PostgreSQL can compute it, and no row leaves the server."""
        return postgres.checksum(self.connection, _subquery(query))


@contextmanager
def connected(source: Source, room: Room | None = None) -> Iterator[Database]:
    """What was read counts only once this has been left."""
    with drivers.connected(source, room or Room()) as connection, ExitStack() as stack:
        if (engine := _engine(connection)) != "other":
            stack.enter_context(_transaction(connection, postgres.BEGIN if engine == "postgres" else "BEGIN"))
        if engine == "postgres":
            stack.enter_context(postgres.one_moment(connection))
        yield Database(connection, engine)


@contextmanager
def _transaction(connection: Connection, begin: str) -> Iterator[None]:
    with connection.explained():
        connection.execute(begin)
    try:
        yield
    finally:
        if connection.source.odbc:  # which stays open, with its locks, until it is collected
            with suppress(Exception):
                connection.execute("ROLLBACK")


def read_batches(
    source: Source, room: Room | None, holds_codes: Callable[[str], bool], sign: Callable[[object], None]
) -> Iterator[Any]:
    with connected(source, room) as database:
        yield from database.batches(source.query or "", holds_codes, sign)


def checksum(source: Source) -> object:
    with connected(source) as database:
        return database.checksum(source.query or "")


def _engine(connection: Connection) -> Engine:
    if not connection.source.is_unwatched:
        return "postgres" if connection.source.is_server else "other"
    with suppress(TableError):  # from an engine with no such function
        if re.match(r"PostgreSQL (?!10\b)\d\d", str(connection.fetch("SELECT version()")[0][0])):
            return "postgres"
    with suppress(TableError):
        connection.fetch("SELECT sqlite_version()")
        return "sqlite"
    return "other"


def _subquery(query: str) -> str:
    """Without the semicolon and comments that may end the query."""
    at = end = 0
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


def _plain(connection: Connection, batch: Any, holds_codes: Callable[[str], bool]) -> Any:
    """Decimals that came as text are numbers, and instants are in UTC, whatever the session's zone."""
    columns = []
    for field, given in zip(batch.schema, batch.columns, strict=True):
        cells = getattr(given, "storage", given)
        if drivers.NUMERIC.items() <= (field.metadata or {}).items():
            digits = without_trailing_zeros(pc.replace_substring(cells, ",", "."))
            with connection.explained():
                cells = digits if holds_codes(field.name) else digits.cast(pa.float64())
        elif (kind := (field.metadata or {}).get(b"POSTGRESQL:type")) and _is_misread(kind, cells):
            cells = set_aside_filled(
                f"has values of type {kind.decode()} that the driver misreads", cells.is_valid()
            )
        elif connection.source.path and getattr(cells.type, "tz", None):
            cells = cells.view(pa.timestamp(cells.type.unit, "UTC"))
        columns.append(cells)
    return pa.record_batch(columns, names=batch.schema.names)


def _is_misread(kind: bytes, cells: Any) -> bool:
    """By PostgreSQL's driver from another engine, it gives cents, and wraps infinity round."""
    return kind == b"money" or (kind.startswith((b"date", b"timestamp")) and within_time(cells) is not cells)


def _from_sqlite(connection: Connection, rows: str) -> Iterator[Any]:
    """Each cell has its own type, and drivers go by the first. So a row of examples is put first."""
    names = connection.names(rows)
    numbers = [f"c{at}" for at in range(len(names))]
    numbered = f"WITH {_OWN}({', '.join(numbers)}) AS (SELECT * FROM {rows})"
    cells = [f"nullif({each}, '')" for each in numbers]
    [widest] = connection.fetch(f"{numbered} SELECT {', '.join(map(_SQLITE_KIND.format, cells))} FROM {_OWN}")
    examples, casts, types = zip(*(_SQLITE_TYPES[int(each or 0)] for each in widest), strict=True)
    selected = ", ".join(map(str.format, casts, cells))
    query = f"{numbered} SELECT {', '.join(examples)} UNION ALL SELECT {selected} FROM {_OWN}"
    skipped = 1
    for batch in connection.batches(query, [pa.string() if each == pa.float64() else each for each in types]):
        yield pa.record_batch([*map(pc.cast, batch[skipped:].columns, types)], names=names)
        skipped = 0 if len(batch) else skipped


def _signed(batches: Iterator[Any], sign: Callable[[Any], None]) -> Iterator[Any]:
    import duckdb

    names, rows, total = [], 0, 0
    with duckdb.connect(config={"threads": 1}) as engine:
        for batch in batches:
            names = batch.schema.names
            numbered = pa.table(batch.columns, names=[f"c{at}" for at in range(len(names))])
            [(added,)] = engine.register("q", numbered).execute("SELECT sum(hash(q)) FROM q").fetchall()
            rows, total = rows + len(batch), total + (added or 0)
            yield batch
    sign([names, rows, total % 2**64])
