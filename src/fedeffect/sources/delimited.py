"""Reads a CSV file as cells of text, past any title and empty rows."""

import codecs
import csv
import io
import itertools
from collections import Counter, deque
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from fedeffect.sources.source import Source, TableError
from fedeffect.study.table import fold

_SEPARATORS = ",;\t|"
_SAMPLE_LINES = 200  # read to find the separator and the header; by judgement, more than any title takes
_latest_options: deque[Any] = deque(maxlen=1)
"""Keeps the row handler alive. If Arrow's own thread frees it while Python is exiting, the process aborts."""


def read_cells(path: Path, source: Source) -> Iterator[Any]:
    lines = _first_lines(path, source)
    separator = source.separator or max(_SEPARATORS, key=lambda each: _usual_width(lines, each))
    skipped, header = _find_header(path, lines, separator, source.skip_lines)
    ragged: list[Any] = []

    def on_ragged_row(row: Any) -> str:
        if not row.text.strip(f"{separator} \t"):
            return "skip"
        ragged.append(row)
        return "error"

    options = pyarrow.csv.ParseOptions(
        delimiter=separator, newlines_in_values=True, invalid_row_handler=on_ragged_row
    )
    _latest_options.append(options)
    names = [str(position) for position in range(len(header))]
    yield pa.record_batch([pa.array([], pa.string())] * len(header), names=header)
    last_cell, rows = "", skipped
    try:
        for batch in pyarrow.csv.open_csv(
            _bytes(path),
            pyarrow.csv.ReadOptions(
                use_threads=False,
                block_size=1 << 22,
                skip_rows=skipped,
                column_names=names,
                encoding=source.encoding,
            ),
            options,
            pyarrow.csv.ConvertOptions(column_types=dict.fromkeys(names, pa.string())),
        ):
            if (row := _row_with_open_quote(batch, separator)) is not None:
                raise _open_quote(path, f"in row {rows + row + 1}")
            rows += len(batch)
            yield batch.rename_columns(header)
            last_cell = batch.column(0)[-1].as_py() if len(batch) else last_cell
    except (pa.ArrowInvalid, UnicodeError) as error:
        if ragged:
            raise TableError(
                f"Row {ragged[0].number} of {path} has {ragged[0].actual_columns} cells, but the header "
                f"has {len(header)}. Look for a footer, a cut line or an unquoted {separator!r}, "
                "or set `separator` or `skip_lines`."
            ) from None
        if "straddl" in str(error):
            raise _open_quote(path, f"after row {rows}") from None
        if "Empty CSV" not in str(error):
            raise _not_text(path, source) if "UTF" in str(error).upper() else error from None
    if fold(last_cell) in ("total", "totals", "grand total", "sum"):
        raise TableError(f"The last row of {path} is a total, not a patient. Remove it.")


def _bytes(path: Path) -> Any:
    """The file's bytes, decompressed. Arrow itself would recognise only a lower-case suffix."""
    return pa.input_stream(path, compression="gzip" if path.suffix.lower() == ".gz" else None)


def _row_with_open_quote(batch: Any, separator: str) -> int | None:
    """The position of a row in which one cell holds whole further rows.

    Arrow lets a stray quote run on to the next quote or the end of the file, with no error. Such a cell
    has a row's separators for each of its line breaks, which a note on several lines has not.
    """
    for cells in batch.columns:
        content = bytes(cells.buffers()[2] or b"")
        if b"\n" in content or b"\r" in content:
            breaks = pc.count_substring_regex(cells, r"[\r\n][^\r\n]").to_numpy()
            separators = pc.count_substring(cells, separator).to_numpy()
            swallowing = (breaks > 0) & (separators >= breaks * (batch.num_columns - 1))
            if swallowing.any():
                return int(swallowing.argmax())
    return None


def _open_quote(path: Path, where: str) -> TableError:
    return TableError(f'A quote (") {where} of {path} takes in the rows after it. Close it or remove it.')


def _not_text(path: Path, source: Source) -> TableError:
    return TableError(
        f"{path} is not {source.encoding} text. Save it as UTF-8, "
        'or set `encoding`, such as "cp1252" or "utf-16".'
    )


def _first_lines(path: Path, source: Source) -> list[str]:
    try:
        encoding = "utf-8-sig" if codecs.lookup(source.encoding).name == "utf-8" else source.encoding
        with io.TextIOWrapper(_bytes(path), encoding, newline="") as text:
            return list(itertools.islice(text, _SAMPLE_LINES + (source.skip_lines or 0)))
    except (UnicodeError, LookupError):
        raise _not_text(path, source) from None


def _usual_width(lines: list[str], separator: str) -> tuple[int, int]:
    """The commonest number of cells in a row with this separator, and how many rows have it."""
    widths = Counter(len(row) for row in csv.reader(lines, delimiter=separator) if "".join(row).strip())
    return max(widths.items(), key=lambda entry: entry[::-1], default=(0, 0))


def _find_header(
    path: Path, lines: list[str], separator: str, skip_lines: int | None
) -> tuple[int, list[str]]:
    """The line on which the header ends, and the header: the first row that names most of the columns."""
    start = skip_lines or 0
    rows = list(csv.reader(lines[start:], delimiter=separator))
    width = max((sum(bool(cell.strip()) for cell in row) for row in rows), default=0)
    reader = csv.reader(lines[start:], delimiter=separator)
    for row in reader:
        names = [cell.strip() for cell in row if cell.strip()]
        if names and (skip_lines is not None or 2 * len(names) > width):
            if skip_lines is None and all(name.lstrip("-").replace(".", "", 1).isdigit() for name in names):
                break
            return start + reader.line_num, row
    raise TableError(f"{path} has no header row of column names. Add one, or set `skip_lines`.")
