"""Streams each kind of source as Arrow arrays, through that format's own library.

Larger pieces spread each one's fixed cost, and take more memory. journal/reading-tables.md measured
`_PART_BYTES`; the other sizes are judgements.
"""

import itertools
import threading
from collections.abc import Iterable, Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import Any, Protocol

import pyarrow as pa
import pyarrow.parquet as pq

from fedeffect.sources import delimited, identifier_names, postgres, statistical
from fedeffect.sources.files import existing
from fedeffect.sources.source import PARQUET_SUFFIXES, STATISTICAL_SUFFIXES, TEXT_SUFFIXES, Source, TableError
from fedeffect.study.model import IDENTIFIER
from fedeffect.study.table import fold

_PART_BYTES = 32 << 20
_PIECE_ROWS = 1 << 19
_PIECE_ROWS_OF_TEXT = 1 << 16  # a cell may be a long note
_FEW_VALUES = 4096
_TABLE_FORMAT_MARKS = ("_delta_log", ".hoodie", "metadata/*.metadata.json")


class RowRange(Protocol):
    """Consecutive rows of a source."""

    @property
    def names(self) -> list[str]: ...

    def column(self, position: int) -> Iterator[Any]:
        """One column, in consecutive pieces. Each of several threads may read one."""


def read_parts(source: Source) -> Iterator[RowRange]:
    """The source's rows, in at least one part, so that an empty table still has its columns."""
    if source.postgres is not None:
        return _gathered(postgres.read_batches(source, partial(_may_identify, source)))
    path = existing(source)
    if path.is_dir():
        return _parquet_folder(path)
    if path.name.lower().endswith(PARQUET_SUFFIXES):
        return iter([_ParquetFile(path, {})])
    if is_text(source):
        return _gathered(delimited.read_cells(path, source))
    if path.suffix.lower() in STATISTICAL_SUFFIXES:
        return _gathered(statistical.read_batches(path, source))
    raise TableError(f"{path} does not end in .parquet, .csv, .tsv, .csv.gz, .sas7bdat, .xpt or .dta.")


def is_text(source: Source) -> bool:
    """Whether the source's cells all come as text, with no types of their own."""
    return (source.path or "").lower().endswith(TEXT_SUFFIXES)


def is_number(kind: Any) -> bool:
    tests = (
        pa.types.is_integer,
        pa.types.is_floating,
        pa.types.is_boolean,
        pa.types.is_decimal,
        pa.types.is_null,
    )
    return any(test(kind) for test in tests)


def _may_identify(source: Source, column: str) -> bool:
    stated = [fold(theirs) for ours, theirs in source.columns.items() if fold(ours) == IDENTIFIER]
    return fold(column) in stated or identifier_names.is_sure(fold(column))


class _Batches:
    def __init__(self, batches: Sequence[Any]) -> None:
        self._batches = batches
        self.names: list[str] = batches[0].schema.names

    def column(self, position: int) -> Iterator[Any]:
        for _, alike in itertools.groupby(
            (batch.column(position) for batch in self._batches), lambda c: c.type
        ):
            yield pa.concat_arrays(alike)


def _gathered(batches: Iterable[Any]) -> Iterator[RowRange]:
    """Joins batches into parts. A wide table's batches are short, and each has a fixed cost a column."""
    waiting, size = [], 0
    for batch in batches:
        waiting.append(batch)
        size += batch.get_total_buffer_size()
        if size >= _PART_BYTES:
            yield _Batches(waiting)
            waiting, size = [], 0
    if waiting:
        yield _Batches(waiting)


class _ParquetFile:
    """Read a column at a time, so that pieces are long and memory is small however wide the table is."""

    def __init__(self, path: Path, partition: Mapping[str, object]) -> None:
        self._file, self._threads = pa.OSFile(str(path)), threading.local()
        self._metadata = pq.read_metadata(self._file)
        schema, texts = self._metadata.schema.to_arrow_schema(), (pa.string(), pa.large_string())
        labels = {
            each.name
            for each in schema
            if each.type in texts and not identifier_names.is_sure(fold(each.name))
        }
        self._labels = sorted(labels - _delta_encoded(self._metadata, labels))
        self._constants = {name: partition[name] for name in sorted(partition.keys() - set(schema.names))}
        self._numbers = {each.name for each in schema if is_number(each.type)}
        self.names: list[str] = [*schema.names, *self._constants]

    def column(self, position: int) -> Iterator[Any]:
        name, rows = self.names[position], self._metadata.num_rows
        if name in self._constants:
            for start in range(0, rows, _PIECE_ROWS):
                yield pa.repeat(self._constants[name], min(_PIECE_ROWS, rows - start))
        else:
            length = _PIECE_ROWS if name in self._numbers else _PIECE_ROWS_OF_TEXT
            batches = self._reader().iter_batches(length, columns=[name], use_threads=False)
            yield from _joined(batch.column(batch.schema.names.index(name)) for batch in batches)

    def _reader(self) -> Any:
        """This thread's reader. With Arrow's defaults it would hold about the whole file in memory."""
        if not hasattr(self._threads, "reader"):
            self._threads.reader = pq.ParquetFile(
                self._file,
                metadata=self._metadata,
                pre_buffer=False,
                buffer_size=1 << 16,
                read_dictionary=self._labels,
                page_checksum_verification=True,
            )
        return self._threads.reader


def _joined(pieces: Iterable[Any]) -> Iterator[Any]:
    """Text is read in short pieces, and each has a fixed cost. Those with few values are put together."""
    waiting: list[Any] = []
    for piece in pieces:
        waiting.append(piece)
        is_small = pa.types.is_dictionary(piece.type) and len(piece.dictionary) <= _FEW_VALUES
        if not is_small or sum(map(len, waiting)) >= _PIECE_ROWS:
            yield from _as_one(waiting)
            waiting = []
    yield from _as_one(waiting)


def _as_one(pieces: list[Any]) -> list[Any]:
    """Concatenates dictionary arrays, unless their indices are narrow enough to overflow when merged."""
    return (
        [pa.concat_arrays(pieces)] if len(pieces) > 1 and pieces[0].type.index_type == pa.int32() else pieces
    )


def _delta_encoded(metadata: Any, names: set[str]) -> set[str]:
    """The named columns that are delta-encoded, which Arrow cannot read straight into a dictionary."""
    places = [at for at in range(metadata.num_columns) if metadata.schema.column(at).path in names]
    groups = map(metadata.row_group, range(metadata.num_row_groups))
    chunks = (group.column(at) for group in groups for at in places)
    return {chunk.path_in_schema for chunk in chunks if "DELTA" in "".join(chunk.encodings)}


def _parquet_folder(folder: Path) -> Iterator[RowRange]:
    import pyarrow.dataset as ds

    if any(next(folder.glob(mark), None) for mark in _TABLE_FORMAT_MARKS):
        raise TableError(
            f"{folder} is a Delta, Hudi or Iceberg table, whose files also hold deleted and replaced rows. "
            "Export its current rows as plain Parquet."
        )
    fragments = list(ds.dataset(folder, format="parquet", partitioning="hive").get_fragments())
    if not fragments:
        raise TableError(f"{folder} holds no Parquet file.")
    for fragment in fragments:
        yield _ParquetFile(Path(fragment.path), ds.get_partition_keys(fragment.partition_expression))
