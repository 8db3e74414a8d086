"""Reads a Delta table. Its latest commit stands for it as its one file, since that decides its rows."""

from collections import deque
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from fedeffect.data.sources.source import TableError, Unreadable, optional

LOG = "_delta_log"


def latest_commit(folder: Path) -> Path:
    commits = (folder / LOG).glob("[0-9]" * 20 + ".json")
    if (latest := max(commits, default=None)) is None:
        raise Unreadable(f"{folder} is a Delta table whose log has no commit. Copy it whole.")
    return latest


def is_commit(file: Path) -> bool:
    return file.parent.name == LOG


def read_batches(commit: Path, is_wanted: Callable[[str], bool] = bool) -> Iterator[Any]:
    """The rows as of that commit, without those that were deleted. The first batch has none."""
    import pyarrow as pa

    library, folder = optional("deltalake", "delta"), commit.parent.parent
    try:
        table = library.DeltaTable(folder, version=int(commit.stem))
        names = [each.name for each in table.schema().fields if is_wanted(each.name)]
        _verify(table, names)
        reader = pa.RecordBatchReader.from_stream(table.scan(columns=names))
        plain = pa.schema(
            each.with_type(pa.string()) if each.type == pa.string_view() else each for each in reader.schema
        )
        yield pa.RecordBatch.from_pylist([], plain)
        for batch in reader:
            yield batch.cast(plain)
    except Unreadable:
        raise
    except Exception as error:
        raise TableError(
            f"Cannot read the Delta table {folder}: {type(error).__name__}.", str(error)
        ) from None


def _verify(table: Any, names: list[str]) -> None:
    """Reads the columns with Arrow, since the library's own engine verifies no page's checksum."""
    from fedeffect.data.sources.readers import open_parquet, parquet_batches

    fields = (each for each in table.schema().fields if each.name in names)
    stored = {each.metadata.get("delta.columnMapping.physicalName", each.name) for each in fields}
    for path in map(Path, table.file_uris()):
        with open_parquet(path) as file:
            for name in stored.intersection(file.schema_arrow.names):
                deque(parquet_batches(file, path, 1 << 13, [name]), 0)
