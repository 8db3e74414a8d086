"""A checksum of each table's rows, which SQLite lacks: it reads most damage as other values.

Triggers keep each in the transaction that changes its table. They last only as long as the connection.
"""

import sqlite3
from hashlib import blake2b


def watch(connection: sqlite3.Connection, table: str, *, may_begin: bool) -> bool:
    """Keeps the table's checksum from now on. Returns False if the table does not match the one it has."""
    connection.create_function("toggled", -1, _toggled, deterministic=True)
    columns = [name for _, name, *_ in connection.execute(f"PRAGMA table_info({table})")]

    def values(row: str) -> str:
        return ", ".join(f'CAST(quote({row}."{column}") AS BLOB)' for column in columns)

    found = _toggled(0, *map(str.encode, columns))
    for row in connection.execute(f"SELECT {values(table)} FROM {table}"):
        found = _toggled(found, *row)
    for event, rows in {"INSERT": ["NEW"], "DELETE": ["OLD"], "UPDATE": ["OLD", "NEW"]}.items():
        steps = (
            f"UPDATE checksums SET sum = toggled(sum, {values(row)}) WHERE name = '{table}';" for row in rows
        )
        connection.execute(
            f"CREATE TEMP TRIGGER {table}_{event} AFTER {event} ON {table} BEGIN {' '.join(steps)} END"
        )
    kept = connection.execute("SELECT sum FROM checksums WHERE name = ?", [table]).fetchone()
    if kept is None and may_begin:
        connection.execute("INSERT INTO checksums VALUES (?, ?)", [table, found])
    return kept in (None, (found,))


def _toggled(checksum: int, *row: bytes) -> int:
    """With the row added, or taken away again."""
    return checksum ^ int.from_bytes(blake2b(b",".join(row), digest_size=7).digest())
