"""Reads a CSV file as cells of text, past any title and empty rows."""

import codecs
import csv
import functools
import io
import itertools
from collections import Counter, deque
from collections.abc import Callable, Collection, Iterator
from pathlib import Path
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc
import pyarrow.csv

from fedeffect.data.sources import headers, stray_quotes
from fedeffect.data.sources.files import check_tail
from fedeffect.data.sources.source import Source, TableError, Unreadable
from fedeffect.study.table import fold

_SEPARATOR = b"separator"  # the key under which the schema of a file's first batch names it
_SEPARATORS = ",;\t|"
_MOST_ZEROS = 4096  # at the file's end: a fixed-width export may pad its last cell with them
_LONGEST_CELL = 1 << 30
_BLOCK_BYTES = (4 << 20, 32 << 20, 256 << 20)
_TOTALS = ("total", "totals", "grand total", "sum")
_MOST_TOTALS = 0.05  # in a larger share of rows, such a word is a category; a judgement
_latest_options: deque[Any] = deque(maxlen=1)
"""Keeps the row handler alive. If Arrow's own thread frees it while Python is exiting, the process aborts."""


def read_cells(
    path: Path,
    source: Source,
    keep_blank_rows: bool,
    expected: Collection[str],
    *,
    is_bare: bool = False,
    is_all_read: bool = True,
) -> Iterator[Any]:
    """A bare file has tabs, and its quotes are text. Unless all is read, the caller checks for UTF-8."""
    csv.field_size_limit(_LONGEST_CELL)
    check_tail(path, _MOST_ZEROS)
    all_lines = functools.partial(_lines, path, source, "strict" if is_all_read else "replace")
    lines = list(
        itertools.islice(all_lines(), 2 if is_bare else headers.SAMPLE_ROWS + (source.skip_lines or 0))
    )
    if lines and lines[0].startswith("\ufffd\ufffd") and "\0" in lines[0]:  # UTF-16, with its mark
        raise _not_text(path, source)
    separator = source.separator or max(
        _SEPARATORS, key=lambda each: (_names_in(lines, each, expected), _usual_width(lines, each))
    )
    skipped, header = _find_header(path, lines, separator, source, expected)
    body = [row for row in csv.reader(lines[skipped:], delimiter=separator) if row]
    if not is_all_read and body and all(row[len(header) :] == [""] for row in body):
        header = [*header, ""]  # each row ends in a separator
    ragged: list[Any] = []

    def on_ragged_row(row: Any) -> str:
        if not row.text.strip(f"{separator} \t"):
            return "skip"
        ragged.append(row)
        return "error"

    options = pyarrow.csv.ParseOptions(
        delimiter=separator,
        quote_char=not is_bare and '"',
        newlines_in_values=not is_bare,
        ignore_empty_lines=not (keep_blank_rows and len(header) == 1),  # as a lone blank cell is saved
        invalid_row_handler=on_ragged_row,
    )
    _latest_options.append(options)
    names = [str(position) for position in range(len(header))]

    def open_in_blocks(block_bytes: int) -> Any:
        reading = pyarrow.csv.ReadOptions(
            use_threads=False,
            block_size=block_bytes,
            skip_rows=skipped,
            column_names=names,
            encoding=source.encoding,
        )
        as_text = pyarrow.csv.ConvertOptions(
            column_types=dict.fromkeys(names, pa.string()), check_utf8=is_all_read
        )
        return pyarrow.csv.open_csv(_bytes(path), reading, options, as_text)

    @functools.cache
    def check_quotes() -> None:
        body = itertools.islice(all_lines(), skipped, None)
        if line := stray_quotes.first_line(body, separator, len(header), {"", *map(fold, source.missing)}):
            raise Unreadable(
                f'A quote (") in row {skipped + line} of {path} takes in the rows after it. '
                "Close it or remove it."
            )

    empty = [pa.array([], pa.string())] * len(header)
    yield pa.record_batch(empty, names=header, metadata={_SEPARATOR: separator})
    if len(lines) == skipped == 1:
        return
    rows, totals, ends_in_total, has_line_breaks = skipped, 0, False, False
    try:
        for batch in _batches(path, open_in_blocks, check_quotes):
            has_line_breaks = has_line_breaks or stray_quotes.has_line_breaks(batch)
            rows += len(batch)
            yield batch.rename_columns(header)
            if pc.ascii_is_decimal(firsts := batch.column(0)).false_count:
                is_total = pc.is_in(pc.ascii_lower(pc.ascii_trim_whitespace(firsts)), pa.array(_TOTALS))
                totals, ends_in_total = totals + is_total.true_count, is_total[-1].as_py()
            elif len(batch):
                ends_in_total = False
    except (pa.ArrowInvalid, UnicodeError) as error:
        if ragged:
            raise (TableError if _is_cut(path, ragged[0].text) else Unreadable)(
                f"Row {ragged[0].number} of {path} has {ragged[0].actual_columns} cells, but the header "
                f"has {len(header)}. Look for a footer, a cut line or an unquoted {separator!r}, "
                "or set `separator` or `skip_lines`."
            ) from None
        if "Empty CSV" not in str(error):
            raise _not_text(path, source) if "UTF" in str(error).upper() else error from None
    if has_line_breaks:
        check_quotes()
    if ends_in_total and totals <= max(_MOST_TOTALS * rows, 1):
        raise Unreadable(f"The last row of {path} is a total, not a patient. Remove it.")


def may_have_decimal_commas(batch: Any) -> bool:
    """Whether it begins a text file whose cells are not separated by commas."""
    return bool((batch.schema.metadata or {}).get(_SEPARATOR, b",") != b",")


def begins_bare(path: Path) -> bool:
    """Whether its first line is plain ASCII with tabs, and has no quote."""
    header = next(_lines(path, Source(), "replace"), "")
    return "\t" in header and not {*header} & {'"', "\0"}


def _batches(
    path: Path, open_in_blocks: Callable[[int], Any], check_quotes: Callable[[], None]
) -> Iterator[Any]:
    """Arrow needs a row to fit in a block. After a longer row, the rest is read in larger blocks."""
    given = 0
    for block_bytes in _BLOCK_BYTES:
        read = 0
        try:
            for batch in open_in_blocks(block_bytes):
                fresh = batch.slice(min(given - read, len(batch)))
                read += len(batch)
                given += len(fresh)
                yield fresh
            return
        except pa.ArrowInvalid as error:
            if "straddl" not in str(error):
                raise
        check_quotes()
    raise Unreadable(f"A row of {path} is longer than {_BLOCK_BYTES[-1] >> 20} MiB. Leave out its long text.")


def _is_cut(path: Path, row: str) -> bool:
    """Whether the file stops within that row, as one that is still being copied does."""
    with path.open("rb") as file:
        file.seek(max(path.stat().st_size - len(row.encode()), 0))
        return file.read() == row.encode()


def _bytes(path: Path) -> Any:
    """The file's bytes, decompressed. Arrow itself would recognise only a lower-case suffix."""
    return pa.input_stream(path, compression="gzip" if path.suffix.lower() == ".gz" else None)


def _not_text(path: Path, source: Source) -> Unreadable:
    return Unreadable(
        f"{path} is not {source.encoding} text. Save it as UTF-8, "
        'or set `encoding`, such as "cp1252" or "utf-16".'
    )


def _lines(path: Path, source: Source, errors: str) -> Iterator[str]:
    try:
        encoding = "utf-8-sig" if codecs.lookup(source.encoding).name == "utf-8" else source.encoding
        with io.TextIOWrapper(_bytes(path), encoding, errors, newline="") as text:
            yield from text
    except (UnicodeError, LookupError):
        raise _not_text(path, source) from None


def _names_in(lines: list[str], separator: str, expected: Collection[str]) -> int:
    return sum(fold(cell) in expected for row in csv.reader(lines[:1], delimiter=separator) for cell in row)


def _usual_width(lines: list[str], separator: str) -> tuple[int, int]:
    """The commonest number of cells in a row with this separator, and how many rows have it."""
    widths = Counter(len(row) for row in csv.reader(lines, delimiter=separator) if "".join(row).strip())
    return max(widths.items(), key=lambda entry: entry[::-1], default=(0, 0))


def _find_header(
    path: Path, lines: list[str], separator: str, source: Source, expected: Collection[str]
) -> tuple[int, list[str]]:
    """The line on which the header ends, and the header: the first row that names most of the columns."""
    start, is_placed = source.skip_lines or 0, source.skip_lines is not None
    if not "".join(lines[start:]).strip(f"{_SEPARATORS} \r\n"):
        below = " below its `skip_lines`" * bool(start)
        raise (Unreadable if lines else TableError)(f"{path} is empty{below}, and has no header row.")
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
    raise Unreadable(
        f"{path} has no header row of column names. Add one, or set `skip_lines`. Its first row looks "
        f"like a patient's values. {headers.IF_A_HEADER}"
    )
