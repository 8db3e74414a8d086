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
            WHERE nspname::text IN ($1, $2) AND lower(relname) = ANY(string_to_array($3, ' '))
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
        from fedeffect.data.sources import postgres

        with postgres.read_only(source) as cursor:
            return schema_state(cursor, source)
    if source.is_unwatched:
        return None
    try:
        return signature(source) if source.is_database else folder.signature(existing(source))
    except OSError as error:
        raise TableError(f"Cannot read {source.path}: {error.strerror}.") from None


def schema_state(cursor: Any, source: Source) -> tuple[str, ...] | None:
    """The same, of the moment that this transaction sees."""
    names = " ".join(table.name for table in cdm.TABLES)
    cursor.execute(_SCHEMA_STATE, (source.schema, source.vocabulary_schema or source.schema, names))
    return next(map(tuple, cursor.fetchall()), None)


def key_of(*inputs: object) -> str:
    """Under which to keep what was worked out from these."""
    return sha256(canonical_json(inputs))
