"""Whether a source is OMOP tables, and whether they have changed. None of this loads the engine."""

import datetime
from pathlib import Path

from fedeffect.data.omop import folder
from fedeffect.data.sources.files import existing
from fedeffect.data.sources.source import Source, TableError


def is_omop(source: Source) -> bool:
    return source.schema is not None or (source.path is not None and folder.is_omop(Path(source.path)))


def state(source: Source) -> object:
    """A value that changes whenever the tables' rows may have."""
    if source.postgres:
        from fedeffect.data.sources import postgres

        return postgres.last_write(source)
    try:
        return folder.signature(existing(source))
    except OSError as error:
        raise TableError(f"Cannot read {source.path}: {error.strerror}.") from None


def extract_date(source: Source) -> datetime.date:
    if source.postgres:
        return source.extract_date or datetime.date.today()
    changed_ns = max(modified for _, _, _, modified, _ in folder.signature(existing(source)))
    return source.extract_date or datetime.date.fromtimestamp(changed_ns / 1e9)
