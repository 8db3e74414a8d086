"""One fixed version of a hospital's rows, as conditions and estimators see it."""

import unicodedata
from collections.abc import Iterable, Mapping
from dataclasses import dataclass
from typing import Literal, NamedTuple, Protocol

import numpy as np
from numpy.typing import ArrayLike, NDArray

from ..exact.random import Keys
from ..study.dates import TEMPORAL

BLOCK_ROWS = 65_536

Kind = Literal["number", "text", "blank", "date", "time"]
"""Flags are numbers. Every kind but text is read as numbers: `blank` is a column with no values at all, and
`dates` has the units of dates and times."""


@dataclass(frozen=True, eq=False)
class Labels:
    """Text values as indices into `levels`, with -1 for a blank.

    The levels are the whole table's, sorted and folded by `fold`, and the same in every block.
    """

    codes: NDArray[np.int32]
    levels: tuple[str, ...]

    def __len__(self) -> int:
        return len(self.codes)

    def __getitem__(self, rows: slice | NDArray[np.bool_] | NDArray[np.intp]) -> "Labels":
        return Labels(self.codes[rows], self.levels)


Values = NDArray[np.float64] | Labels
"""Numbers are finite, or NaN for a blank."""


def is_blank(values: Values) -> NDArray[np.bool_]:
    return values.codes < 0 if isinstance(values, Labels) else np.isnan(values)


def fold(text: str) -> str:
    """The form in which names and text values are compared: letter case and outer spaces don't count."""
    return unicodedata.normalize("NFC", text.strip().lower())


def to_precision(numbers: ArrayLike) -> NDArray[np.floating]:
    """Numbers as tables hold them: in single precision below 2**24, as given above it, and never infinite.

    So 1.1 is one number whether it comes from a CSV file, a 32-bit or 64-bit column, or a condition, and
    whole numbers stay exact.
    """
    given = np.asarray(numbers)
    with np.errstate(over="ignore"):
        single = given.astype(np.float32, copy=False) + np.float32(0)
    if np.fmin.reduce(single, None, initial=0) > -(2**24) and np.fmax.reduce(single, None, initial=0) < 2**24:
        return single
    large = np.abs(single) >= 2**24
    return np.where(np.isinf(given), np.nan, np.where(large, given.astype(np.float64), single))


class Places(Protocol):
    """Each row's place in a list of values, in `width` bytes."""

    @property
    def width(self) -> int: ...

    def read(self, start: int, stop: int, into: NDArray[np.uint8] | None = None) -> NDArray[np.uint8]: ...


class Listed(NamedTuple):
    """A column as a list of values, and a file with each row's place in the list, in one or two bytes."""

    values: Values
    counts: NDArray[np.int64]  # the rows at each place
    places: Places


class Table(Protocol):
    """Rows are sorted by key: a hash of the patient's identifier, or else of the row's content.

    So the order in the file never matters, any prefix is a uniform random sample of patients, and one
    patient's rows are adjacent. Rows share a key only if they share a patient.
    """

    @property
    def rows(self) -> int: ...

    @property
    def kinds(self) -> Mapping[str, Kind]:
        """Every column but the identifier, by its folded name."""

    def keys(self, start: int, stop: int) -> Keys:
        """Keys rise with position, so `exact.random.mix` them before drawing folds."""

    def read(self, column: str, start: int, stop: int) -> Values:
        """Safe to call from several threads. The name is folded first; `stop` may be past the end."""

    def flag(self, column: str, start: int, stop: int) -> NDArray[np.bool_] | None:
        """A short cut past `read` for a column that the table keeps as bits, and None for any other."""

    def listed(self, column: str) -> Listed | None:
        """A short cut for a column that the table keeps dictionary-encoded, and None for any other."""


def read_columns(table: Table, columns: Iterable[str], start: int, stop: int) -> dict[str, Values]:
    """As a condition needs them, with dates and times marked as such."""
    read = {column: table.read(column, start, stop) for column in columns}
    for column, values in read.items():
        if isinstance(values, np.ndarray) and (temporal := TEMPORAL.get(table.kinds.get(column, ""))):
            read[column] = values.view(temporal)
    return read
