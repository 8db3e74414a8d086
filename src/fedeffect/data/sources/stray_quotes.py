"""Finds a stray quote in a CSV file. Arrow lets one run on, over any rows, to the next quote or the end."""

import csv
from collections.abc import Collection, Iterable, Sequence
from typing import Any

from fedeffect.data.sources.headers import is_figure
from fedeffect.study.table import fold


def has_line_breaks(batch: Any) -> bool:
    return any(b"\n" in content or b"\r" in content for content in map(_content, batch.columns))


def _content(cells: Any) -> bytes:
    return bytes(cells.buffers()[2] or b"")


def first_line(lines: Iterable[str], separator: str, width: int, blanks: Collection[str]) -> int | None:
    """The line, from 1, on which a quote opens that takes in the rows after it.

    Such a quote is never closed, is closed in the middle of a cell, or holds what reads as rows.
    """
    reader = csv.reader(lines, delimiter=separator, strict=True)
    while True:
        line = reader.line_num + 1
        try:
            if (row := next(reader, None)) is None:
                return None
            if reader.line_num > line and _holds_rows(row, separator, width, blanks):
                return line
        except csv.Error:
            if reader.line_num > line:
                return line


def _holds_rows(row: Sequence[str], separator: str, width: int, blanks: Collection[str]) -> bool:
    """Whether, with its quotes ignored, the record begins with two rows that have numbers in like places."""
    cells = (cell if len(cell.splitlines()) > 1 else cell.replace(separator, " ") for cell in row)
    rows = [line.split(separator) for line in separator.join(cells).splitlines() if line.strip()][:2]
    if len(rows) < 2 or any(len(each) != width for each in rows):
        return False
    filled = (pair for pair in zip(*rows, strict=True) if not any(fold(cell) in blanks for cell in pair))
    pairs = [(is_figure(one), is_figure(other)) for one, other in filled]
    return sum(one != other for one, other in pairs) <= sum(one and other for one, other in pairs)
