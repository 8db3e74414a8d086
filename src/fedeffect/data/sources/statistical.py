"""Reads SAS and Stata files, some rows at a time."""

import io
from collections.abc import Callable, Iterator
from functools import partial
from importlib.metadata import version
from pathlib import Path
from typing import Any

import pyarrow as pa

from fedeffect.data.sources.display_formats import from_sas, from_stata
from fedeffect.data.sources.files import unfinished
from fedeffect.data.sources.sas_pages import SasPages
from fedeffect.data.sources.source import Source, TableError, optional

_READERS = {".sas7bdat": "read_sas7bdat", ".xpt": "read_xport", ".dta": "read_dta"}
_OLDEST_PYREADSTAT = (1, 3, 6)
"""Earlier releases read the rows that SAS has marked as deleted."""
# Batches are small, by judgement: cells arrive as Python objects, which take far more memory than Arrow's.
_BATCH_CELLS = 750_000
_MAX_BATCH_ROWS = 65_536
_RECORD_BYTES = 80
_COLUMN_BYTES, _LABEL_BYTES, _COLUMN_LABEL_AT, _SET_LABEL_AT = 140, 40, 16, 112  # from SAS's paper TS-140
_MOST_ZEROS = 512  # a sector; a sound file may end in a few rows of zeros and empty text
_HEADER = b"HEADER RECORD*******"

Read = Callable[..., tuple[dict[str, Any], Any]]


def read_batches(path: Path, source: Source) -> Iterator[Any]:
    pyreadstat, suffix = optional("pyreadstat", "sas"), path.suffix.lower()
    if tuple(map(int, version("pyreadstat").split(".")[:3])) < _OLDEST_PYREADSTAT:
        raise TableError("This pyreadstat would read deleted rows. Upgrade it: pip install -U '.[sas]'.")
    encoding = None if source.encoding == "utf-8" else source.encoding
    reader, dated = getattr(pyreadstat, _READERS[suffix]), from_stata if suffix == ".dta" else from_sas
    read = partial(reader, output_format="dict", encoding=encoding, disable_datetime_conversion=True)
    try:
        _, metadata = read(io.BytesIO(_head(path)) if suffix == ".xpt" else path, metadataonly=True)
        rows = min(_MAX_BATCH_ROWS, _BATCH_CELLS // max(metadata.number_columns, 1))
        batches = {".xpt": _transported, ".sas7bdat": _paged, ".dta": _by_offset}[suffix]
        last = max(_MOST_ZEROS // max(sum(metadata.variable_storage_width.values()), 1), 2) + 1
        formats = metadata.original_variable_types
        zeros, has_measures = 0, False  # the rows of zeros so far that no other has followed
        for cells in batches(read, path, metadata, rows):
            filled = _last_filled(cells)
            zeros = len(next(iter(cells.values()), ())) - filled + (0 if filled else zeros)
            has_measures = has_measures or any({*each} - {0, 1, None} for each in cells.values())
            arrays = {name: pa.array(each, from_pandas=True) for name, each in cells.items()}
            yield pa.record_batch({name: dated(each, formats[name] or "") for name, each in arrays.items()})
        if zeros >= last and has_measures:  # in a table of flags, a row of zeros is a patient
            raise unfinished(path)
    except UnicodeError:
        raise TableError(  # spelt so, the text goes through iconv, which drops a letter that is cut in two
            f'{path} is not {source.encoding} text. Set `encoding`, such as "cp1252"; or "utf8" if a label '
            "or a cell was cut inside a letter."
        ) from None
    except (pyreadstat.ReadstatError, pyreadstat.PyreadstatError) as error:
        remedy = ' Set `encoding`, such as "cp1252".' * ("encoding" in str(error))
        remedy += ' Spell `encoding` as `iconv -l` does, such as "latin1".' * ("character set" in str(error))
        raise TableError(f"Cannot read {path}: {error}.{remedy}") from None


def _last_filled(cells: dict[str, Any]) -> int:
    """The rows up to the last that has more than zeros and empty text."""
    rows = len(next(iter(cells.values()), ()))
    while rows and all(each[rows - 1] in (0, "") for each in cells.values()):
        rows -= 1
    return rows


def _by_offset(read: Read, path: Path, metadata: Any, rows: int) -> Iterator[dict[str, Any]]:
    for offset in range(0, max(metadata.number_rows, 1), rows):
        yield read(path, row_offset=offset, row_limit=rows)[0]


def _paged(read: Read, path: Path, metadata: Any, rows: int) -> Iterator[dict[str, Any]]:
    with path.open("rb") as file:
        try:
            pages = SasPages(file, metadata.number_rows)
        except EOFError:
            raise TableError(f"{path} is cut short. Copy it again.") from None

        def between(start: int, stop: int) -> dict[str, Any]:
            excerpt, offset = pages.around(start, stop)
            return dict(read(excerpt, row_offset=offset, row_limit=stop - start)[0])

        for start in range(0, max(metadata.number_rows, 1), rows):
            yield between(start, min(start + rows, metadata.number_rows))


def _head(path: Path) -> bytes:
    """A transport file up to its first row, with blank labels: they are of no use, and may end mid-letter."""
    header, starts = bytearray(), dict[bytes, int]()
    with path.open("rb") as file:
        for record in iter(partial(file.read, _RECORD_BYTES), b""):
            header += record
            if record.startswith(_HEADER):
                starts.setdefault(record[len(_HEADER) :][:3], len(header))
            if b"OBS" in starts or not starts:
                break
    if starts.keys() >= {b"DSC", b"NAM", b"OBS"}:
        columns = range(starts[b"NAM"], starts.get(b"LAB", starts[b"OBS"]) - _RECORD_BYTES, _COLUMN_BYTES)
        for at in starts[b"DSC"] + _SET_LABEL_AT, *(each + _COLUMN_LABEL_AT for each in columns):
            if at + _LABEL_BYTES <= columns.stop:
                header[at : at + _LABEL_BYTES] = b" " * _LABEL_BYTES
    return bytes(header)


def _transported(read: Read, path: Path, metadata: Any, rows: int) -> Iterator[dict[str, Any]]:
    """Reads a SAS transport file. The library cannot seek, so each batch is handed over as its own file.

    A transport file is a header and then rows of one width, all in records of 80 bytes. Version 5 does not
    count its rows, so one that is cut where both a row and a record end is a sound file of fewer rows.
    """
    cut = TableError(f"{path} is cut short, or is no SAS transport file. Copy it again.")
    if path.stat().st_size % _RECORD_BYTES:
        raise cut
    width = sum(metadata.variable_storage_width.values())
    size = width * (rows // _RECORD_BYTES + 1) * _RECORD_BYTES
    with path.open("rb") as file:
        file.seek(len(header := _head(path)))
        stated = header[-_RECORD_BYTES:][48:63].strip()
        left = int(stated) if stated.isdigit() else 0  # version 8 must be told, or it reads padding as rows
        while True:
            if _HEADER + b"MEMB" in (body := file.read(size)):
                raise TableError(f"{path} holds more than one data set. Export the table by itself.")
            cells, _ = read(io.BytesIO(header + body), row_limit=max(left, 0))
            yield cells
            left -= len(next(iter(cells.values())))
            if not file.peek(1):
                break
    padding = body[len(body) - len(body) % width :]
    if left > 0 or len(padding) >= _RECORD_BYTES or padding.strip(b" \0"):
        raise cut
