"""Tells a file's header from a patient's row, which must never be taken for the columns' names."""

import re
from collections import Counter
from collections.abc import Sequence

from fedeffect.data.sources import datetimes
from fedeffect.study.codes import as_number
from fedeffect.study.table import USUAL_BLANKS, fold

SAMPLE_ROWS = 200  # read to judge a header; by judgement, more than any title takes
IF_A_HEADER = (
    'If those are its names, declare any of its columns in dictionary.toml, or set `header = ["NAME"]` in '
    "the site's settings."
)

_FIGURE = re.compile(rf"[-+<>=$€£ ]*[.,]?\d[\d.,' ]*(e[-+]?\d+)?[%+]?|true|false|{datetimes.LOOKS_LIKE}")
_SERIAL = re.compile(r"[\da-f-]{16,}|\d{4,}")  # as in a record's number
_ROWS_A_KIND = 5  # with so many rows to each of its words, a column is a category; a judgement
_FIGURES_WEIGHT = 4  # a true name is far more seldom a figure than a word of its own column; a judgement
_COUNTED_OFF = 6  # so many figures that count up are no chance, and say no more than the first; a judgement
_BLANKS = {*map(fold, USUAL_BLANKS)}


def is_figure(cell: str) -> bool:
    """Whether a cell is a number, a flag, a date or a time."""
    return bool(_FIGURE.fullmatch(fold(cell)))


def is_a_row(header: Sequence[str], rows: Sequence[Sequence[str]]) -> bool:
    """Whether the supposed header is like the rows below it.

    A patient's row has values that its columns could hold, and perhaps an odd one. A header has several names
    that they could not.
    """
    rows = [row for row in rows if len(row) == len(header) and row != header]
    alike = 0
    unlike = 0
    runs = Counter[float]()  # figures that count up by one from column to column share a key
    for at, name in enumerate(map(fold, header)):
        if name in _BLANKS or name.startswith("unnamed: "):  # as pandas names a blank
            continue
        below = [fold(row[at]) for row in rows]
        below = [cell for cell in below if cell not in _BLANKS]
        shapes = {_SERIAL.sub("\0", cell) for cell in below}
        if is_figure(name):
            runs[as_number(name) - at] += _could_be_among(name, below)
        elif name in below:
            alike += set(below) != {name}  # a flag may be its own name, or blank
        elif _SERIAL.sub("\0", name) in shapes:
            return True
        elif 2 * sum(map(is_figure, below)) > len(below) or 0 < _ROWS_A_KIND * len(shapes) <= len(below):
            unlike += 1
    alike += _FIGURES_WEIGHT * sum(1 if length >= _COUNTED_OFF else length for length in runs.values())
    return alike > 0 and (unlike < 2 or alike > 2 * unlike)


def _could_be_among(figure: str, cells: Sequence[str]) -> bool:
    numbers = [number for number in map(as_number, cells) if number == number]
    number = as_number(figure)
    if not numbers:
        return not cells or any(map(is_figure, cells))
    if number != number:
        return not re.fullmatch(datetimes.LOOKS_LIKE, figure)
    spread = max(numbers) - min(numbers) or abs(numbers[0])
    return min(numbers) - spread <= number <= max(numbers) + spread
