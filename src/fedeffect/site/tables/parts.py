"""The parts of a flat table's source, as the manifest of a refresh lists them."""

from pathlib import Path

from fedeffect.data.omop.sources import key_of
from fedeffect.data.sources.files import digests, existing, files, signature
from fedeffect.data.sources.parts import Part, file_part
from fedeffect.data.sources.source import Source, TableError

QUERY = "query"
"""The name of a query's rows."""


def parts_of(source: Source, rows: int, state: object) -> tuple[Part, ...]:
    if source.is_server:
        return (Part(name=QUERY, rows=rows, checksum=key_of(state)),)
    path, found = existing(source), files(source)
    if source.is_database:
        parts = [Part(name=QUERY, rows=rows, checksum=key_of(digests(source)))]
    else:
        parts = [file_part(f, path, _rows(f) if found[1:] else rows) for f in found]
    if signature(source) != state:
        raise TableError(f"{path} changed while it was read.")
    return tuple(parts)


def _rows(file: Path) -> int:
    import pyarrow.parquet as pq

    return int(pq.read_metadata(file).num_rows)
