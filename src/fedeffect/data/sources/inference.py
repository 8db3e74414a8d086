"""Decides which columns of text hold numbers, dates or times, from all of their cells."""

import re
from dataclasses import dataclass, field
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fedeffect.data.sources import datetimes
from fedeffect.data.sources.cells import as_numbers, decimal_marks, with_points

_NUMBER = r"^([-+]?(\d+\.?\d*|\.\d+)(e[-+]?\d+)?|[-+]?inf(inity)?|true|false)$"
_FORMATTED_NUMBER = r"^[-+\x{2212}(<>=$€£' ]*\d[\d.,' \x{a0}\x{202f}]*[-)%$€£ ]*$"
"""A number with thousands separators, a currency sign, a percent sign or the like."""
_BOUND = r"^[<>]=? ?[-+]?\d+([.,]\d+)?$"
_WITH_UNIT = r"^[-<> ]*\d+(\.\d+ ?|[ ])[\pL°][\pL\pN/^.%]*$"
_PADDED, _LETTERED = r"^0\d", r"^[a-z]\d"
_TITRE = r"1:\d+"  # which looks like a time
_MOST_NOTES = 3  # different words, such as "not done", that may outnumber a measurement's own values
_MOST_CODES = 20
"""A column with more distinct numbers than this is a measurement, and not a set of codes. It is a judgement.
"""


def _rows(chosen: Any, counts: NDArray[np.intp]) -> int:
    return int(counts[chosen.fill_null(False).to_numpy(zero_copy_only=False)].sum())


def _any(cells: Any, pattern: str) -> bool:
    return bool(pc.match_substring_regex(cells, pattern).true_count)


def _note_some(distinct: set[str], cells: Any) -> None:
    """Collects distinct values, but only until there are more than `_MOST_CODES`."""
    if len(distinct) <= _MOST_CODES:
        distinct.update(pc.unique(cells)[: _MOST_CODES + 1].to_pylist())


@dataclass
class TypeTally:
    """What one column's folded cells have looked like so far."""

    decimal: str | None
    date_order: str | None
    typed: bool
    """The source itself calls the column text, so its numerals are codes. It may still hold dates."""
    scaled: bool
    """The settings say that it is a measurement, so leading zeros do not make codes of it."""
    numbers: int = 0
    formatted: int = 0
    bounds: int = 0
    """Those of the `formatted` that are like >50: the end of a measurement's range, or one of a few bands."""
    words: int = 0
    dates: int = 0
    unread_dates: bool = False
    coded: bool = False
    marks: set[str] | None = None
    """As `decimal_marks`, if none is declared. It stops at the first cells that only a point fits."""
    distinct_numbers: set[str] = field(default_factory=set)
    distinct_quantities: set[str] = field(default_factory=set)
    distinct_words: set[str] = field(default_factory=set)
    distinct_dates: set[str] = field(default_factory=set)
    quantities: int = 0
    types: set[Any] = field(default_factory=set)

    def add(self, cells: Any, counts: NDArray[np.intp]) -> Any:
        """Each cell stands for `counts` rows. Gives them as numbers, dates or times, or None for text."""
        if (
            not (self.decimal or self.typed or self.marks == {"."})
            and (marks := decimal_marks(cells)) is not None
        ):
            self.marks = marks if self.marks is None else self.marks & marks
        try:
            as_numbers(cells[:8], self.decimal)  # a failed cast is slow, so fail early
            read, plain = as_numbers(cells, self.decimal), cells.is_valid()
        except pa.ArrowInvalid:
            if pc.ends_with(cells, "infinity").true_count and _any(cells, datetimes.LOOKS_LIKE):
                cells = datetimes.with_ends_of_time(cells)
            plain = pc.match_substring_regex(with_points(cells, self.decimal), _NUMBER)
            if not plain.false_count:
                raise
            read = self._add_others(cells, pc.invert(plain), counts)
        if plain.true_count:
            self.numbers += _rows(plain, counts)
            self._note_numerals(cells.filter(plain))
        if read is None or self.is_text:
            return None
        self.types.add(read.type)
        return read

    def _add_others(self, cells: Any, others: Any, counts: NDArray[np.intp]) -> Any:
        dated = pc.match_substring_regex(cells, datetimes.LOOKS_LIKE)
        self.dates += _rows(dated, counts)
        if dated.true_count:
            _note_some(self.distinct_dates, cells.filter(dated))
        if dated.false_count:
            others = pc.and_not(others, dated)
            formatted = _rows(pc.and_(others, pc.match_substring_regex(cells, _FORMATTED_NUMBER)), counts)
            self.formatted += formatted
            self.bounds += _rows(pc.match_substring_regex(cells, _BOUND), counts) if formatted else 0
            self.words += _rows(others, counts) - formatted
            _note_some(self.distinct_words, cells.filter(others))
            self.coded |= self.typed and _any(cells, _LETTERED)
            if len(cells) > _MOST_CODES:  # a few, such as doses, serve as categories
                with_unit = pc.match_substring_regex(cells, _WITH_UNIT)
                self.quantities += _rows(with_unit, counts)
                _note_some(self.distinct_quantities, cells.filter(with_unit))
            return None
        try:
            return None if self.unread_dates else datetimes.from_text(cells, self.date_order)
        except pa.ArrowInvalid:
            self.unread_dates = True
            return None

    def _note_numerals(self, numerals: Any) -> None:
        if not self.scaled and pc.starts_with(numerals, "0").true_count:
            self.coded |= _any(numerals, _PADDED)
        if self.typed:  # whole numbers may be codes, but fractions are a measurement
            numerals = numerals.filter(pc.match_substring(numerals, self.decimal or "."))
        _note_some(self.distinct_numbers, numerals)

    @property
    def is_text(self) -> bool:
        if self.formatted or self.words or self.unread_dates or (self.numbers and self.dates):
            return True
        return self.coded or (self.typed and not self.scaled and self.numbers > 0)

    def doubt(self) -> str | None:
        """Why the column is not clearly one thing. Read as text, it would hide a typo."""
        if self.dates > self.numbers + self.formatted + self.words or self._are_dates_with_fillers():
            return self._doubt_of_dates()
        if len(self.distinct_quantities) > _MOST_CODES and 2 * self.quantities > self.words:
            return "has numbers written with their units. Write plain numbers, or list it under `text`"
        are_notes = len(self.distinct_words) <= _MOST_NOTES and not self.coded
        many_numbers = len(self.distinct_numbers) > _MOST_CODES and (self.numbers > self.words or are_notes)
        if self.typed and not self.scaled:
            if many_numbers and not self.coded:
                return "holds numbers that are saved as text. Save them as numbers, or list it under `text`"
            return None
        if self.formatted == self.bounds and len(self.distinct_numbers | self.distinct_words) <= _MOST_CODES:
            return None
        if self.formatted and not self.words:
            return (
                'has numbers written with commas, spaces or signs. Set `decimal` to "," or ".", write plain '
                "numbers, or list it under `text`"
            )
        if (self.words or self.dates) and (many_numbers or self.formatted > self.words):
            return (
                "mixes numbers with text. List what means blank under `missing`, or the column under `text`"
            )
        return None

    def _are_dates_with_fillers(self) -> bool:
        """Most patients never have most events, so what stands for "no date" may outnumber the dates."""
        fillers, dates = len(self.distinct_words | self.distinct_numbers), len(self.distinct_dates)
        sure = sum(not re.fullmatch(_TITRE, cell) for cell in self.distinct_dates)
        return dates > _MOST_CODES >= fillers or (sure > 1 and fillers <= _MOST_NOTES)

    def _doubt_of_dates(self) -> str | None:
        if self.numbers or self.formatted or self.words:
            return "mixes dates with text. List what means blank under `missing`, or the column under `text`"
        if self.unread_dates or len(self.types) > 1:
            return (
                "has dates or times that are ambiguous or impossible. Write dates as YYYY-MM-DD, set "
                '`date_order` to "dmy" or "mdy", or list it under `text`'
            )
        return None
