"""Decides which columns of a text file hold numbers, from all of their cells."""

from dataclasses import dataclass, field
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

_NUMBER = r"^([-+]?(\d+\.?\d*|\.\d+)(e[-+]?\d+)?|[-+]?inf(inity)?|true|false)$"
_DRESSED_NUMBER = r"^[-+\x{2212}(<>=$€£' ]*\d[\d.,' \x{a0}\x{202f}]*[-)%$€£ ]*$"
_MOST_CODES = 20


def _to_numbers(cells: Any, decimal: str) -> Any:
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


def _rows(chosen: Any, counts: NDArray[np.intp]) -> int:
    return int(counts[chosen.fill_null(False).to_numpy(zero_copy_only=False)].sum())


@dataclass
class Tally:
    """What one column's folded cells have looked like so far."""

    decimal: str
    numbers: int = 0
    dressed: int = 0
    words: int = 0
    distinct_numbers: set[str] = field(default_factory=set)

    def add(self, cells: Any, counts: NDArray[np.intp]) -> Any:
        """Each cell stands for `counts` rows. Gives the cells as numbers, or None unless they all are."""
        try:
            _to_numbers(cells[:8], self.decimal)  # a failed cast is slow, so fail early
            numbers, plain = _to_numbers(cells, self.decimal), cells.is_valid()
        except pa.ArrowInvalid:
            numbers, plain = None, pc.match_substring_regex(_with_points(cells, self.decimal), _NUMBER)
            if not plain.false_count:
                raise
            others = pc.invert(plain)
            dressed = _rows(pc.and_(others, pc.match_substring_regex(cells, _DRESSED_NUMBER)), counts)
            self.dressed += dressed
            self.words += _rows(others, counts) - dressed
        self.numbers += _rows(plain, counts)
        if len(self.distinct_numbers) <= _MOST_CODES:
            self.distinct_numbers.update(pc.unique(cells.filter(plain))[: _MOST_CODES + 1].to_pylist())
        return numbers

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
