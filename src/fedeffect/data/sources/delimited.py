"""Reads a CSV file as cells of text, past any title and empty rows."""

import codecs
import csv
import io
import itertools
from collections import Counter, deque
from collections.abc import Collection, Iterator
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from fedeffect.data.sources import headers, stray_quotes
from fedeffect.data.sources.files import check_tail
from fedeffect.data.sources.source import Source, TableError
from fedeffect.study.table import fold

_SEPARATORS = ",;\t|"
_MOST_ZEROS = 4096  # at the file's end: a fixed-width export may pad its last cell with them
_LONGEST_CELL = 1 << 30
_TOTALS = ("total", "totals", "grand total", "sum")
_MOST_TOTALS = 0.05  # in a larger share of rows, such a word is a category; a judgement
_latest_options: deque[Any] = deque(maxlen=1)
"""Keeps the row handler alive. If Arrow's own thread frees it while Python is exiting, the process aborts."""


def read_cells(path: Path, source: Source, keep_blank_rows: bool, expected: Collection[str]) -> Iterator[Any]:
    csv.field_size_limit(_LONGEST_CELL)
    check_tail(path, _MOST_ZEROS)
    lines = list(itertools.islice(_lines(path, source), headers.SAMPLE_ROWS + (source.skip_lines or 0)))
    separator = source.separator or max(_SEPARATORS, key=lambda each: _usual_width(lines, each))
    skipped, header = _find_header(path, lines, separator, source, expected)
    ragged: list[Any] = []

    def on_ragged_row(row: Any) -> str:
        if not row.text.strip(f"{separator} \t"):
            return "skip"
        ragged.append(row)
        return "error"

    options = pyarrow.csv.ParseOptions(
        delimiter=separator,
        newlines_in_values=True,
        ignore_empty_lines=not (keep_blank_rows and len(header) == 1),  # as a lone blank cell is saved
        invalid_row_handler=on_ragged_row,
    )
    _latest_options.append(options)
    names = [str(position) for position in range(len(header))]
    yield pa.record_batch([pa.array([], pa.string())] * len(header), names=header)
    rows, totals, ends_in_total, has_line_breaks = skipped, 0, False, False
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
            has_line_breaks = has_line_breaks or stray_quotes.has_line_breaks(batch)
            rows += len(batch)
            yield batch.rename_columns(header)
            if len(batch):
                is_total = pc.is_in(
                    pc.ascii_lower(pc.ascii_trim_whitespace(batch.column(0))), pa.array(_TOTALS)
                )
                totals, ends_in_total = totals + is_total.true_count, is_total[-1].as_py()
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
    if has_line_breaks:
        body = itertools.islice(_lines(path, source), skipped, None)
        if line := stray_quotes.first_line(body, separator, len(header), {"", *map(fold, source.missing)}):
            raise _open_quote(path, f"in row {skipped + line}")
    if ends_in_total and totals <= max(_MOST_TOTALS * rows, 1):
        raise TableError(f"The last row of {path} is a total, not a patient. Remove it.")


def _bytes(path: Path) -> Any:
    """The file's bytes, decompressed. Arrow itself would recognise only a lower-case suffix."""
    return pa.input_stream(path, compression="gzip" if path.suffix.lower() == ".gz" else None)


def _open_quote(path: Path, where: str) -> TableError:
    return TableError(f'A quote (") {where} of {path} takes in the rows after it. Close it or remove it.')


def _not_text(path: Path, source: Source) -> TableError:
    return TableError(
        f"{path} is not {source.encoding} text. Save it as UTF-8, "
        'or set `encoding`, such as "cp1252" or "utf-16".'
    )


def _lines(path: Path, source: Source) -> Iterator[str]:
    try:
        encoding = "utf-8-sig" if codecs.lookup(source.encoding).name == "utf-8" else source.encoding
        with io.TextIOWrapper(_bytes(path), encoding, newline="") as text:
            yield from text
    except (UnicodeError, LookupError):
        raise _not_text(path, source) from None


def _usual_width(lines: list[str], separator: str) -> tuple[int, int]:
    """The commonest number of cells in a row with this separator, and how many rows have it."""
    widths = Counter(len(row) for row in csv.reader(lines, delimiter=separator) if "".join(row).strip())
    return max(widths.items(), key=lambda entry: entry[::-1], default=(0, 0))


def _find_header(
    path: Path, lines: list[str], separator: str, source: Source, expected: Collection[str]
) -> tuple[int, list[str]]:
    """The line on which the header ends, and the header: the first row that names most of the columns."""
    start, is_placed = source.skip_lines or 0, source.skip_lines is not None
    rows = list(csv.reader(lines[start:], delimiter=separator))
    width = max((sum(bool(cell.strip()) for cell in row) for row in rows), default=0)
    reader = csv.reader(lines[start:], delimiter=separator)
    for at, row in enumerate(reader):
        names = [fold(cell) for cell in row if cell.strip()]
        if names and (is_placed or 2 * len(names) > width):
            is_named = source.columns and {*names} >= {*map(fold, source.columns.values())}
            if not (is_named or {*names} & {*expected}) and headers.is_a_row(row, rows[at + 1 :]):
                break
            return start + reader.line_num, row
    raise TableError(
        f"{path} has no header row of column names. Add one, or set `skip_lines`. If its names do look like "
        "a patient's values, list one of them under [columns]."
    )
