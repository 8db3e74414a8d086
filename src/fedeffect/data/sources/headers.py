"""Tells a CSV file's header from a patient's row, which must never be taken for the columns' names."""

import itertools
import re
from collections.abc import Sequence

from fedeffect.data.sources import datetimes
from fedeffect.study.codes import as_number
from fedeffect.study.table import USUAL_BLANKS, fold

SAMPLE_ROWS = 200  # read to judge a header; by judgement, more than any title takes

_FIGURE = re.compile(rf"[-+<>=$€£ ]*[.,]?\d[\d.,' ]*(e[-+]?\d+)?%?|true|false|{datetimes.LOOKS_LIKE}")
_ROWS_A_KIND = 5  # a judgement
_LEAST_RUN, _LEAST_STEPS = 8, 100  # judgements
_SERIAL = re.compile(r"[\da-f-]{16,}|\d{4,}")
_BLANKS = {*map(fold, USUAL_BLANKS)}


def is_figure(cell: str) -> bool:
    """Whether a cell is a number, a flag, a date or a time."""
    return bool(_FIGURE.fullmatch(fold(cell)))


def is_a_row(header: Sequence[str], rows: Sequence[Sequence[str]]) -> bool:
    """Whether the supposed header is like the rows below it.

    A true header has words above its columns of figures. Some of its names may be figures, such as codes or
    years, but seldom ones that their own columns could hold.
    """
    rows = [row for row in rows if len(row) == len(header) and row != header]
    words_above_figures = figures = figures_alike = words_alike = answers = strangers = rare = 0
    counted, counted_alike = _counted_off(header, rows), 0
    for at, name in enumerate(map(fold, header)):
        below = [cell for row in rows if (cell := fold(row[at])) not in _BLANKS]
        if name in _BLANKS or name.startswith("unnamed: "):  # as pandas names a blank
            continue
        if is_figure(name):
            figures += 1
            figures_alike += (is_alike := _could_be_among(name, below))
            counted_alike += is_alike and at in counted
        elif {*below} != {name} and _is_numbered_like(name, below):
            return True
        elif name in below:
            words_alike += 1
            answers += len({*below}) > 1
        elif 2 * sum(map(is_figure, below)) > len(below):
            words_above_figures += 1
        elif 0 < (kinds := len({_SERIAL.sub("", cell) for cell in below})) <= len(below) / _ROWS_A_KIND:
            strangers += 1  # a word above a few others, or above records' numbers
            rare |= kinds > 2  # a patient may well have one rare value among several, but seldom two
    if words_above_figures and answers > 2 * (words_above_figures + strangers - rare):
        return True
    if words_above_figures:
        figures_alike -= counted_alike  # which are names only where such words show a header
        return figures_alike > 0 and figures_alike + words_alike > words_above_figures
    names = sum(fold(name) not in _BLANKS for name in header)
    if figures and (words_alike or not rows):
        return True
    return figures_alike > 0 or words_alike > 1 or 0 < figures == names


def _counted_off(header: Sequence[str], rows: Sequence[Sequence[str]]) -> set[int]:
    """The columns in long runs of names such as 2010, 2011, 2012, where the rows below seldom count up so."""
    counted: set[int] = set()
    for counts_up, steps in itertools.groupby(range(1, len(header)), lambda at: _step(header, at) == 1):
        if counts_up and len(run := [*steps]) + 1 >= _LEAST_RUN:
            below = [step for row in rows for at in run if (step := _step(row, at)) == step]
            if len(below) >= _LEAST_STEPS and 4 * below.count(1) < len(below):
                counted |= {run[0] - 1, *run}
    return counted


def _step(row: Sequence[str], at: int) -> float:
    return as_number(row[at]) - as_number(row[at - 1])


def _is_numbered_like(name: str, cells: Sequence[str]) -> bool:
    """As a record's number is: a long run of digits, or a UUID, among the same letters as in most cells."""
    shape = _SERIAL.sub("\0", name)
    return shape != name and 2 * sum(_SERIAL.sub("\0", cell) == shape for cell in cells) > len(cells)


def _could_be_among(figure: str, cells: Sequence[str]) -> bool:
    numbers = [number for number in map(as_number, cells) if number == number]
    if not numbers or (number := as_number(figure)) != number:
        return any(map(is_figure, cells))
    spread = max(numbers) - min(numbers)
    return min(numbers) - spread <= number <= max(numbers) + spread
