"""Streams each kind of source as Arrow arrays, through that format's own library."""

import importlib
import itertools
import threading
from collections.abc import Iterable, Iterator, Mapping, Sequence
from pathlib import Path
from types import ModuleType
from typing import Any, Protocol

import pyarrow as pa
import pyarrow.parquet as pq

from fedeffect.site.tables import delimited
from fedeffect.site.tables.source import PARQUET_SUFFIXES, TEXT_SUFFIXES, Source, TableError
from fedeffect.study.model import IDENTIFIER
from fedeffect.study.table import fold

_BATCH_CELLS = 750_000
_MAX_BATCH_ROWS = 65_536
_PART_BYTES = 32 << 20
_PIECE_ROWS = 1 << 19
_PIECE_ROWS_OF_TEXT = 1 << 16  # a cell may be a long note
_TABLE_FORMAT_MARKS = ("_delta_log", ".hoodie", "metadata/*.metadata.json")
_TRANSPORT_RECORD_BYTES = 80
_STATISTICAL_READERS = {".sas7bdat": "read_sas7bdat", ".xpt": "read_xport", ".dta": "read_dta"}


class Part(Protocol):
    """Consecutive rows of a source."""

    @property
    def names(self) -> list[str]: ...

    def column(self, position: int) -> Iterator[Any]:
        """One column, in consecutive pieces. Each of several threads may read one."""


def read_parts(source: Source) -> Iterator[Part]:
    """At least one part, so that an empty table still has its columns."""
    if source.postgres is not None:
        return _gathered(_query(source.postgres, source.query or ""))
    path = _existing(source)
    if path.is_dir():
        return _parquet_folder(path)
    if path.name.lower().endswith(PARQUET_SUFFIXES):
        return iter([_ParquetFile(path, {})])
    if is_text(source):
        return _gathered(delimited.read_cells(path, source))
    if path.suffix.lower() in _STATISTICAL_READERS:
        return _gathered(_statistical(path, source))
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


def signature(source: Source) -> object:
    """A value that changes whenever the source's rows may have."""
    if source.postgres is not None:
        rows = (source.query or "").strip().rstrip(";")
        checksum = f"SELECT count(*), sum(hashtextextended(q::text, 0))::text AS hash FROM ({rows}\n) q"
        return [batch.to_pylist() for batch in _query(source.postgres, checksum)]
    states = ((file.name, file.stat()) for file in files(source))
    return [(name, s.st_ino, s.st_size, s.st_mtime_ns, s.st_ctime_ns) for name, s in states]


def files(source: Source) -> list[Path]:
    if source.postgres is not None:
        return []
    path = _existing(source)
    return sorted(file for file in path.rglob("*") if file.is_file()) if path.is_dir() else [path]


def _existing(source: Source) -> Path:
    if source.path is None:
        raise TableError("The source needs either `path`, or both `postgres` and `query`.")
    if not Path(source.path).exists():
        raise TableError(f"{source.path} does not exist.")
    return Path(source.path)


def _empty(schema: Any) -> Any:
    return pa.RecordBatch.from_arrays([pa.array([], field.type) for field in schema], schema=schema)


class _Batches:
    def __init__(self, batches: Sequence[Any]) -> None:
        self._batches = batches
        self.names: list[str] = batches[0].schema.names

    def column(self, position: int) -> Iterator[Any]:
        for _, alike in itertools.groupby(
            (batch.column(position) for batch in self._batches), lambda c: c.type
        ):
            yield pa.concat_arrays(alike)


def _gathered(batches: Iterable[Any]) -> Iterator[Part]:
    """Each piece of a column has a fixed cost, which a wide table's short batches would pay too often."""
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
        self._labels = [each.name for each in schema if each.type in texts and fold(each.name) != IDENTIFIER]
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
            for batch in self._reader().iter_batches(length, columns=[name], use_threads=False):
                yield batch.column(batch.schema.names.index(name))

    def _reader(self) -> Any:
        """A reader serves one thread. By default it would hold about the whole file in memory."""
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


def _parquet_folder(folder: Path) -> Iterator[Part]:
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


def _statistical(path: Path, source: Source) -> Iterator[Any]:
    pyreadstat = _optional("pyreadstat", "sas")
    read = getattr(pyreadstat, _STATISTICAL_READERS[path.suffix.lower()])
    # A transport file does not state its number of rows, so its reader takes any end for the true one.
    if path.suffix.lower() == ".xpt" and path.stat().st_size % _TRANSPORT_RECORD_BYTES:
        raise TableError(f"{path} is cut short, or is no SAS transport file. Copy it again.")
    options = {"output_format": "dict", "encoding": None if source.encoding == "utf-8" else source.encoding}
    try:
        _, metadata = read(path, metadataonly=True, **options)
        # Cells arrive as Python objects, which take ten times the memory of Arrow's.
        rows, offset = min(_MAX_BATCH_ROWS, _BATCH_CELLS // max(metadata.number_columns, 1)), 0
        while True:
            cells, _ = read(path, row_offset=offset, row_limit=rows, **options)
            batch = pa.record_batch(
                {name: pa.array(column, from_pandas=True) for name, column in cells.items()}
            )
            yield batch
            offset += rows
            if len(batch) < rows or offset == metadata.number_rows:
                return
    except (pyreadstat.ReadstatError, pyreadstat.PyreadstatError) as error:
        raise TableError(f"Cannot read {path}: {error}.") from None


def _query(address: str, query: str) -> Iterator[Any]:
    driver = _optional("adbc_driver_postgresql.dbapi", "postgres")
    try:
        with driver.connect(address) as connection, connection.cursor() as cursor:
            cursor.execute("SET TRANSACTION READ ONLY")
            cursor.execute(query.strip().rstrip(";"))
            reader = cursor.fetch_record_batch()
            yield _with_numerics(_empty(reader.schema))
            yield from map(_with_numerics, reader)
    except (driver.Error, pa.ArrowException, OSError) as error:  # once rows flow, the errors are Arrow's
        raise TableError(f"The PostgreSQL query failed: {error}") from None


def _with_numerics(batch: Any) -> Any:
    """The driver hands over NUMERIC columns as text."""
    for index, field in enumerate(batch.schema):
        if getattr(field.type, "type_name", None) == "numeric":
            digits = batch.column(index).storage
            batch = batch.set_column(
                index, field.name, digits if fold(field.name) == IDENTIFIER else digits.cast(pa.float64())
            )
    return batch


def _optional(module: str, extra: str) -> ModuleType:
    try:
        return importlib.import_module(module)
    except ImportError:
        raise TableError(
            f"This source needs fedeffect's `{extra}` extra: pip install '.[{extra}]'."
        ) from None
