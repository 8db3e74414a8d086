"""Whether a source is OMOP tables, and whether they have changed. None of this loads the engine."""

from pathlib import Path
from typing import Any

from fedeffect.data.omop import cdm, folder
from fedeffect.data.sources.files import existing, signature
from fedeffect.data.sources.source import Source, TableError
from fedeffect.exact.message import canonical_json, sha256

_SCHEMA_STATE = """
    SELECT pg_postmaster_start_time()::text, txid_current_snapshot()::text, current_setting('TimeZone')
    WHERE NOT pg_is_in_recovery() AND NOT EXISTS (
        WITH RECURSIVE used(id) AS (
            SELECT pg_class.oid FROM pg_class JOIN pg_namespace ON pg_namespace.oid = relnamespace
            WHERE nspname::text IN ({}, {}) AND lower(relname) = ANY(string_to_array({}, ' '))
            UNION SELECT inhrelid FROM pg_inherits JOIN used ON inhparent = id
        )
        SELECT FROM used JOIN pg_class ON oid = id WHERE relkind IN ('v', 'f') OR relrowsecurity
    )"""
"""A view, a foreign table or a policy can give other rows with no write to this server.

A standby's snapshot lists no running transaction, so a commit may leave it the same.
"""


def is_omop(source: Source) -> bool:
    if source.is_database:
        return source.query is None
    return source.path is not None and folder.is_omop(Path(source.path))


def state(source: Source) -> object | None:
    """A value that changes whenever the tables' rows may have. None if only reading them could tell."""
    if source.postgres:
        from fedeffect.data.sources import databases

        with databases.connected(source) as database:
            return schema_state(database.connection)
    if source.is_unwatched:
        return None
    try:
        return signature(source) if source.is_database else folder.signature(existing(source))
    except OSError as error:
        raise TableError(f"Cannot read {source.path}: {error.strerror}.") from None


def schema_state(connection: Any) -> tuple[str, ...] | None:
    """The `state` of the moment that the connection's transaction sees."""
    source, names = connection.source, " ".join(table.name for table in cdm.TABLES)
    given = source.schema, source.vocabulary_schema or source.schema, names
    return next(iter(connection.fetch(_SCHEMA_STATE.format(*map(literal, given)))), None)


def literal(text: str) -> str:
    """As PostgreSQL writes one."""
    return "E'" + text.replace("\\", "\\\\").replace("'", "''") + "'"


def key_of(*inputs: object) -> str:
    """Under which to keep what was worked out from these."""
    return sha256(canonical_json(inputs))
