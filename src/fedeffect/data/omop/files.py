"""OMOP tables in Parquet or CSV files, or Delta tables. Each is read as a flat table's would be."""

import datetime
import zlib
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from itertools import islice
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from fedeffect.data.omop import cdm, fields, folder
from fedeffect.data.sources import delimited, delta, folders
from fedeffect.data.sources.files import existing, stamp
from fedeffect.data.sources.parts import Part, file_part
from fedeffect.data.sources.readers import open_parquet, parquet_batches
from fedeffect.data.sources.source import Source, TableError, Unreadable, is_text
from fedeffect.study.table import fold

_BATCH_ROWS = 1 << 19
_JOINED = 3  # blocks of text, since each different date is read once in a batch


@contextmanager
def opened(source: Source) -> Iterator[tuple[Sequence["FileReader"], object, datetime.date]]:
    """A reader of each file, their state and their date. Raises TableError if they change meanwhile."""
    path = existing(source)
    state, files = folder.signature(path), folder.table_files(path)
    readers = [FileReader(file, table, source) for table in cdm.TABLES for file in files.get(table.name, ())]
    changed_ns = max(stamp(reader.path).modified_ns for reader in readers)
    yield readers, state, datetime.date.fromtimestamp(changed_ns / 1e9)
    if folder.signature(path) != state:
        raise TableError(f"The files in {path} changed while they were read.")


class FileReader:
    def __init__(self, path: Path, table: cdm.CdmTable, source: Source, place: Path | None = None) -> None:
        """If the file is a copy, `place` is where its original lies in the source's folder."""
        self.path = path
        self.table = table
        self.where = str(path)
        self._root = Path(source.path or "")
        self._wanted = {field.column for field in table.fields.values()}
        keys = folders.partition((place or path).relative_to(self._root))
        self._keys = {fold(key): value for key, value in keys.items() if fold(key) in self._wanted}
        self._spelling = fields.Spelling.of(source)
        self.may_have_decimal_commas = False

    def finish(self) -> None:
        pass

    def part(self, rows: int | None) -> Part:
        return file_part(self.path, self._root, rows, self.table.name)

    def batches(self) -> Iterator[dict[str, Any]]:
        """Batches of the wanted columns, as they are stored. The first has no rows."""
        try:
            for batch in self._stored():
                names = [fold(name) for name in batch.schema.names]
                for name in sorted(name for name in self._wanted if names.count(name) > 1):
                    raise Unreadable(f"{self.path} has two columns named {name}.")
                keys = {
                    key: pa.repeat(pa.scalar(value, pa.string()), len(batch))
                    for key, value in self._keys.items()
                }
                yield keys | {name: batch.column(at) for at, name in enumerate(names) if name in self._wanted}
        except Unreadable as error:
            error.reason = f"The site's table {self.table.name} cannot be read."
            raise
        except (pa.ArrowInvalid, OSError, EOFError, zlib.error) as error:
            if getattr(error, "errno", None):
                raise
            raise TableError(f"Cannot read {self.path}. It may be unfinished.", str(error)) from None

    def _stored(self) -> Iterator[Any]:
        if delta.is_commit(self.path):
            return delta.read_batches(self.path, lambda name: fold(name) in self._wanted)
        return self._text() if is_text(self.path) else self._parquet()

    def _text(self) -> Iterator[Any]:
        """Athena's vocabulary files are in UTF-8, have tabs, and quote nothing."""
        spelling = self._spelling
        source = Source(
            encoding=spelling.encoding, separator=spelling.separator, skip_lines=spelling.skip_lines
        )
        if is_bare := self.table.is_vocabulary and delimited.begins_bare(self.path):
            source = Source(separator="\t")
        cells = delimited.read_cells(
            self.path, source, False, self._wanted, is_bare=is_bare, is_all_read=False
        )
        first = next(cells)
        self.may_have_decimal_commas = delimited.may_have_decimal_commas(first)
        yield first
        while joined := [*islice(cells, _JOINED)]:
            columns = map(pa.concat_arrays, zip(*(each.columns for each in joined), strict=True))
            yield _without_empty_rows(pa.record_batch([*columns], names=first.schema.names))

    def _parquet(self) -> Iterator[Any]:
        """Spark's INT96 states no zone, but is in UTC."""
        with open_parquet(self.path) as file:
            in_utc = {column.path for column in file.schema if column.physical_type == "INT96"}
            schema = pa.schema(
                field.with_type(pa.timestamp("us", "UTC")) if field.name in in_utc else field
                for field in file.schema_arrow
                if fold(field.name) in self._wanted
            )
            yield pa.RecordBatch.from_pylist([], schema)
            for batch in parquet_batches(file, self.path, _BATCH_ROWS, schema.names):
                yield batch.cast(schema) if in_utc else batch


def _without_empty_rows(batch: Any) -> Any:
    """The first column usually shows that there are none."""
    is_empty = pa.repeat(True, len(batch))
    for cells in batch.columns:
        if not (is_empty := pc.and_(is_empty, pc.equal(pc.binary_length(cells), 0))).true_count:
            return batch
    return batch.filter(pc.invert(is_empty))
