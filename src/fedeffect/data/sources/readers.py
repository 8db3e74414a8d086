"""Streams each kind of source as Arrow arrays, through that format's own library.

Larger pieces spread each one's fixed cost, and take more memory. journal/reading-tables.md measured
`_PART_BYTES`; the other sizes are judgements.
"""

import itertools
import threading
from collections.abc import Callable, Collection, Iterable, Iterator, Mapping, Sequence
from functools import partial
from pathlib import Path
from typing import Any, Protocol

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.parquet as pq

from fedeffect.data.sources import (
    databases,
    delimited,
    delta,
    folders,
    headers,
    identifier_names,
    statistical,
)
from fedeffect.data.sources.files import existing, files
from fedeffect.data.sources.source import (
    PARQUET_SUFFIXES,
    STATISTICAL_SUFFIXES,
    Room,
    Source,
    TableError,
    Unreadable,
    is_text,
)
from fedeffect.data.sources.texts import as_text
from fedeffect.data.sources.unusable import problem_of
from fedeffect.study.model import IDENTIFIER
from fedeffect.study.table import fold

_PART_BYTES = 32 << 20
_PIECE_ROWS = 1 << 19
_PIECE_ROWS_OF_TEXT = 1 << 16  # a cell may be a long note
_FEW_VALUES = 4096
_PIECE_BYTES = 16 << 20
_INDEX_BYTES, _DICTIONARY_BYTES = 4, 1 << 20
"""Text that takes more than these, for each row and for each row group, is not all dictionary-encoded."""


class RowRange(Protocol):
    """Consecutive rows of a source."""

    @property
    def names(self) -> list[str]: ...

    @property
    def untyped(self) -> Collection[str]:
        """The columns that come as text only because their source has no types."""

    @property
    def may_have_decimal_commas(self) -> bool:
        """As in `delimited`."""

    def column(self, position: int) -> Iterator[Any]:
        """One column, in consecutive pieces. Each of several threads may read one."""


def read_parts(
    source: Source,
    keep_blank_rows: bool,
    sign: Callable[[object], None],
    expected: Collection[str],
    room: Room | None = None,
) -> Iterator[RowRange]:
    """The source's rows, in at least one part, so that an empty table still has its columns.

    A query calls `sign` with the signature of the rows that it gave.
    """
    if source.is_database:
        return _gathered(databases.read_batches(source, room, partial(_holds_codes, source), sign))
    path = existing(source)
    if path.is_dir():
        if len(found := files(source)) == 1 and delta.is_commit(found[0]):
            return _gathered(delta.read_batches(found[0]))
        return _named(_parquet_folder(path, found, source), source)
    if path.name.lower().endswith(PARQUET_SUFFIXES):
        return _named(iter([_ParquetFile(path, {})]), source)
    if is_text(path):
        return _gathered(delimited.read_cells(path, source, keep_blank_rows, expected), typed=False)
    if path.suffix.lower() in STATISTICAL_SUFFIXES:
        return _gathered(statistical.read_batches(path, source))
    raise TableError(
        f"{path} does not end in .parquet, .csv, .tsv, .csv.gz, .sas7bdat, .xpt, .dta or .duckdb."
    )


def is_parquet(source: Source) -> bool:
    return source.path is not None and (
        source.path.lower().endswith(PARQUET_SUFFIXES) or Path(source.path).is_dir()
    )


def is_number(kind: Any) -> bool:
    tests = (
        pa.types.is_integer,
        pa.types.is_floating,
        pa.types.is_boolean,
        pa.types.is_decimal,
        pa.types.is_null,
    )
    return any(test(kind) for test in tests)


def _holds_codes(source: Source, column: str) -> bool:
    identifier = fold(source.identifier or IDENTIFIER)
    names = {fold(ours) for ours, theirs in source.columns.items() if fold(theirs) == fold(column)}
    coded = {IDENTIFIER, identifier, *map(fold, (*source.text, *source.codes))}
    is_coded = any(name in coded or identifier_names.is_sure(name) for name in names or [fold(column)])
    return is_coded or fold(column) == identifier


def _named(parts: Iterator[RowRange], source: Source) -> Iterator[RowRange]:
    """Refuses a table whose names are a patient's row, as when it was made from a CSV file with no header."""
    first = next(parts)
    is_named = source.columns or {*map(fold, source.header)} & {*map(fold, first.names)}
    if not is_named and any(map(headers.is_figure, first.names)):
        heads = [next(first.column(at), pa.nulls(0))[: headers.SAMPLE_ROWS] for at in range(len(first.names))]
        usable = (pa.nulls(0) if problem_of(head.type) else head for head in heads)
        texts = [as_text(head).fill_null("").to_pylist() for head in usable]
        if headers.is_a_row(first.names, [*itertools.zip_longest(*texts, fillvalue="")]):
            raise TableError(
                f"The names of the columns of {source.path} look like a patient's values. Save it with its "
                f"header. {headers.IF_A_HEADER}"
            )
    return itertools.chain([first], parts)


class _Batches:
    def __init__(self, batches: Sequence[Any], typed: bool) -> None:
        self._batches = batches
        self.names: list[str] = batches[0].schema.names
        self.untyped = set() if typed else set(self.names)
        self.may_have_decimal_commas = delimited.may_have_decimal_commas(batches[0])

    def column(self, position: int) -> Iterator[Any]:
        for _, alike in itertools.groupby(
            (batch.column(position) for batch in self._batches), lambda c: c.type
        ):
            yield pa.concat_arrays(alike)


def _gathered(batches: Iterable[Any], typed: bool = True) -> Iterator[RowRange]:
    """Joins batches into parts. A wide table's batches are short, and each has a fixed cost a column."""
    waiting, size = [], 0
    for batch in batches:
        waiting.append(batch)
        size += batch.get_total_buffer_size()
        if size >= _PART_BYTES:
            yield _Batches(waiting, typed)
            waiting, size = [], 0
    if waiting:
        yield _Batches(waiting, typed)


class _ParquetFile:
    """Read a column at a time, so that pieces are long and memory is small however wide the table is."""

    def __init__(self, path: Path, partition: Mapping[str, str | None]) -> None:
        """Spark's INT96 states no zone, but is in UTC."""
        self._file, self._threads = pa.OSFile(str(path)), threading.local()
        self._path = path
        self._metadata = pq.read_metadata(self._file)
        schema, texts = self._metadata.schema.to_arrow_schema(), (pa.string(), pa.large_string())
        labels = {
            each.name
            for each in schema
            if each.type in texts and not identifier_names.is_sure(fold(each.name))
        }
        self._labels = sorted(labels - _not_in_a_dictionary(self._metadata, labels))
        self._constants = {name: partition[name] for name in sorted(partition.keys() - set(schema.names))}
        self._numbers = {each.name for each in schema if is_number(each.type)}
        self._in_utc = {each.path for each in self._metadata.schema if each.physical_type == "INT96"}
        self._nested = {each.name for each in schema if pa.types.is_nested(each.type)}
        self._decoded_chunks: dict[str, list[Any]] = {}
        decoded = set(schema.names) - self._numbers - set(self._labels)
        for chunk in _chunks(self._metadata, decoded):
            self._decoded_chunks.setdefault(chunk.path_in_schema, []).append(chunk)
        self.names: list[str] = [*schema.names, *self._constants]
        self.untyped = self._constants.keys()
        self.may_have_decimal_commas = False

    def column(self, position: int) -> Iterator[Any]:
        name, rows = self.names[position], self._metadata.num_rows
        if name in self._constants:
            for start in range(0, rows, _PIECE_ROWS):
                places = pa.repeat(pa.scalar(0, pa.int32()), min(_PIECE_ROWS, rows - start))
                yield pa.DictionaryArray.from_arrays(places, pa.array([self._constants[name]], pa.string()))
        elif name in self._nested:  # no study can use it, so it is not read
            for start in range(0, rows, _PIECE_ROWS_OF_TEXT):
                yield pa.nulls(min(_PIECE_ROWS_OF_TEXT, rows - start), pa.struct([]))
        else:
            length = _PIECE_ROWS if name in self._numbers else _PIECE_ROWS_OF_TEXT
            row_bytes = max(_row_bytes(self._decoded_chunks.get(name, ())), self._longest_entry(name), 1)
            length = min(length, _PIECE_BYTES // row_bytes + 1)
            batches = parquet_batches(self._reader(), self._path, length, [name])
            for piece in _joined(batch.column(batch.schema.names.index(name)) for batch in batches):
                yield piece.cast(pa.timestamp("us", "UTC")) if name in self._in_utc else piece

    def _longest_entry(self, name: str) -> int:
        """The bytes of the longest value in the dictionaries of a column that is read decoded.

        The file's sizes count such a value once, however many rows have it. A row group's first row
        comes with its whole dictionary.
        """
        chunks = enumerate(self._decoded_chunks.get(name, ()))
        groups = [group for group, chunk in chunks if _has_text_dictionary(chunk)]
        if not groups or self.names.count(name) > 1:  # columns that share a name are set aside
            return 0
        reader = self._open([name])
        longest = 0
        for group in groups:
            first = next(reader.iter_batches(1, [group], [name], use_threads=False)).column(name)
            if pa.types.is_dictionary(first.type):
                lengths = pc.binary_length(first.dictionary.cast(pa.large_binary()))
                longest = max(longest, pc.max(lengths).as_py() or 0)
        return longest

    def _reader(self) -> Any:
        """This thread's reader."""
        if not hasattr(self._threads, "reader"):
            self._threads.reader = self._open(self._labels)
        return self._threads.reader

    def _open(self, as_dictionaries: list[str]) -> Any:
        return open_parquet(self._file, metadata=self._metadata, read_dictionary=as_dictionaries)


def open_parquet(file: Any, **options: Any) -> Any:
    """With Arrow's defaults a reader would hold about the whole file in memory."""
    return pq.ParquetFile(
        file,
        pre_buffer=False,
        buffer_size=1 << 16,
        page_checksum_verification=True,
        coerce_int96_timestamp_unit="us",  # in nanoseconds, 9999-12-31 would wrap round to 1816
        **options,
    )


def parquet_batches(file: Any, path: Path, rows: int, columns: list[str]) -> Iterator[Any]:
    """A file that opens has been written to its end, so a fault within it is not one of a copy under way."""
    try:
        yield from file.iter_batches(rows, columns=columns, use_threads=False)
    except OSError as error:
        raise error if error.errno else Unreadable(f"Cannot read {path}: {error}") from None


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


def _chunks(metadata: Any, names: set[str]) -> Iterator[Any]:
    places = [at for at in range(metadata.num_columns) if metadata.schema.column(at).path in names]
    groups = map(metadata.row_group, range(metadata.num_row_groups if places else 0))
    return (group.column(at) for group in groups for at in places)


def _not_in_a_dictionary(metadata: Any, names: set[str]) -> set[str]:
    """Those of the columns that Arrow cannot read into a dictionary, or whose dictionary would be huge."""
    return {
        chunk.path_in_schema
        for chunk in _chunks(metadata, names)
        if "DELTA" in "".join(chunk.encodings)
        or chunk.total_uncompressed_size > _INDEX_BYTES * chunk.num_values + _DICTIONARY_BYTES
    }


def _row_bytes(chunks: Iterable[Any]) -> int:
    """The stored bytes of a row in a column, in the row group where they are most."""
    return max((chunk.total_uncompressed_size // max(chunk.num_values, 1) for chunk in chunks), default=0)


def _has_text_dictionary(chunk: Any) -> bool:
    is_text = chunk.physical_type == "BYTE_ARRAY" and "DELTA" not in "".join(chunk.encodings)
    return bool(is_text and chunk.has_dictionary_page and chunk.num_values)


def _parquet_folder(folder: Path, files: Sequence[Path], source: Source) -> Iterator[RowRange]:
    folders.check(folder, files)
    if "repeated parts" not in source.accept:
        folders.check_runs(folder, files)
    for file in files:
        yield _ParquetFile(file, folders.partition(file.relative_to(folder)))
