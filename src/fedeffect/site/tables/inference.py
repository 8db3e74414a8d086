"""Decides which columns of a text file hold numbers, from all of their cells."""

from dataclasses import dataclass, field
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

_NUMBER = r"^([-+]?(\d+\.?\d*|\.\d+)(e[-+]?\d+)?|[-+]?inf(inity)?|true|false)$"
_DRESSED_NUMBER = r"^[-+\x{2212}(<>=$€£' ]*\d[\d.,' \x{a0}\x{202f}]*[-)%$€£ ]*$"
_MOST_CODES = 20


def to_numbers(cells: Any, decimal: str) -> Any:
    """Raises ArrowInvalid unless every cell is a number, true, false or null."""
    cells = _with_points(cells, decimal)
    try:
        return cells.cast(pa.float64())
    except pa.ArrowInvalid:
        digits = pc.replace_substring(pc.replace_substring(cells, "true", "1"), "false", "0")
        return digits.cast(pa.float64())


def _with_points(cells: Any, decimal: str) -> Any:
    """Beside decimal commas a point may mark thousands, so it is made into something that is no number."""
    return cells if decimal == "." else pc.replace_substring(pc.replace_substring(cells, ".", "'"), ",", ".")


@dataclass
class Tally:
    """What one column's folded cells have looked like so far."""

    decimal: str
    numbers: int = 0
    dressed: int = 0
    words: int = 0
    distinct_numbers: set[str] = field(default_factory=set)

    def add(self, cells: Any) -> None:
        numeric = cells = cells.drop_null()
        try:
            to_numbers(cells[:8], self.decimal)  # a failed cast is slow, so fail early
            to_numbers(cells, self.decimal)
        except pa.ArrowInvalid:
            plain = pc.match_substring_regex(_with_points(cells, self.decimal), _NUMBER)
            numeric, others = cells.filter(plain), cells.filter(pc.invert(plain))
            dressed = pc.match_substring_regex(others, _DRESSED_NUMBER).true_count
            self.dressed += dressed
            self.words += len(others) - dressed
        self.numbers += len(numeric)
        if len(self.distinct_numbers) <= _MOST_CODES:
            self.distinct_numbers.update(pc.unique(numeric)[: _MOST_CODES + 1].to_pylist())

    @property
    def is_numbers(self) -> bool:
        return self.dressed + self.words == 0

    def doubt(self) -> str | None:
        """Why the column is neither clearly numbers nor clearly text. Read as text, it would hide a typo."""
        if self.dressed and not self.words:
            return (
                'has numbers written with commas, spaces or signs. Set `decimal = ","` for decimal commas, '
                "write plain numbers, or list it under `text`"
            )
        many_numbers = len(self.distinct_numbers) > _MOST_CODES and self.numbers > self.words
        if self.words and (many_numbers or self.dressed > self.words):
            return (
                "mixes numbers with text. List what means blank under `missing`, or the column under `text`"
            )
        return None
