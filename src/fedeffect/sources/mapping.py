"""Gives a source's columns the network's names, codes and units, as numbers, dates, times and folded text."""

import re
from collections import Counter
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import Any, TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fedeffect.sources import datetimes, identifier_names
from fedeffect.sources.inference import TypeTally
from fedeffect.sources.readers import RowRange, is_number, is_text, read_parts
from fedeffect.sources.source import Source, TableError
from fedeffect.study.keys import fold_texts
from fedeffect.study.model import IDENTIFIER
from fedeffect.study.spelling import unknown
from fedeffect.study.table import fold, to_precision

_SAVED_INDEXES = ("", "__index_level_0__", "unnamed: 0")
AS_IDENTIFIER = "\0"
"""Prefixes the name of a column that is read as an identifier. Except for `patient_id`, such a column is also
read as ordinary values, under its plain name."""

_CODE = r"-?\d+(\.\d+)?"

T = TypeVar("T")
MappedColumns = Mapping[str, Iterator[Any]]
"""One part of a table: each column's pieces, by name. They are read only when asked for, on any thread."""


class MappedSource:
    def __init__(self, source: Source) -> None:
        self._source = source
        blanks = ["", *map(fold, source.missing)]
        self._blanks = pa.array(blanks)
        self._blank_words = pa.array([blank for blank in blanks if not re.fullmatch(_CODE, blank)])
        self._blank_numbers = [float(blank) for blank in blanks if re.fullmatch(_CODE, blank)]
        self._blank_dates = datetimes.dates_among(blanks)
        self._text = set(map(fold, source.text))
        self._codes = {fold(name): codes for name, codes in source.codes.items()}
        self._scale = {fold(name): factor for name, factor in source.scale.items()}
        self._tallies: dict[str, TypeTally] = {}
        self._converted: set[str] = set()
        self.problems: dict[str, str] = {}
        """Why a column cannot be used, with no patient's value. The other columns still can be."""

    def read(self, consume: Callable[[Iterator[MappedColumns]], T], keep_blank_rows: bool = False) -> T:
        """What `consume` makes of the table's parts.

        Text is taken for numbers or dates wherever it looks like them. If later cells show that to have
        been wrong, as among codes such as 12 and 12a, `consume` is called again, and must start afresh.
        """
        result = consume(self._parts(keep_blank_rows))
        self.problems |= {name: doubt for name, tally in self._tallies.items() if (doubt := tally.doubt())}
        worded = {name for name, tally in self._tallies.items() if tally.is_text}
        if (worded & self._converted) - self.problems.keys():
            self._text |= worded
            return consume(self._parts(keep_blank_rows))
        return result

    def _parts(self, keep_blank_rows: bool) -> Iterator[MappedColumns]:
        positions: Mapping[str, int] = {}
        header, self._tallies = None, {}
        for part in read_parts(self._source):
            if part.names != header:
                header, earlier, positions = part.names, positions, self._positions(part.names)
                if earlier and (differing := earlier.keys() ^ positions.keys()):
                    raise TableError(f"Column {min(differing)!r} is in only some of the table's files.")
                untyped = positions.keys() - self._text - self._codes.keys()
                self._tallies = self._tallies or {name: self._tally(name) for name in untyped}
            blank = np.zeros(0, np.intp) if keep_blank_rows else self._blank_rows(part, positions)
            yield {name: self._column(name, part.column(at), blank) for name, at in positions.items()}

    def _tally(self, name: str) -> TypeTally:
        source = self._source
        return TypeTally(
            source.decimal, source.date_order, typed=not is_text(source), scaled=name in self._scale
        )

    def _blank_rows(self, part: RowRange, positions: Mapping[str, int]) -> NDArray[np.intp]:
        """The rows with no value at all. The first column usually shows that there are none."""
        suspects = None
        for name, position in positions.items():
            found = [np.zeros(0, np.intp)]
            for start, given in _with_starts(part.column(position)):
                cells = self._clean(name, given, self._tally(name))
                cells = cells.dictionary_decode() if pa.types.is_dictionary(cells.type) else cells
                if cells.null_count:
                    rows = start + np.flatnonzero(cells.is_null().to_numpy(zero_copy_only=False))
                    found.append(rows if suspects is None else rows[np.isin(rows, suspects)])
            if not len(suspects := np.concatenate(found)):
                break
        assert suspects is not None
        return suspects

    def _column(self, name: str, pieces: Iterator[Any], blank_rows: NDArray[np.intp]) -> Iterator[Any]:
        for start, given in _with_starts(pieces):
            cells = self._clean(name, given, self._tallies.get(name))
            if len(blank_rows):
                cells = cells.filter(~np.isin(np.arange(start, start + len(cells)), blank_rows))
            yield cells

    def _positions(self, header: list[str]) -> dict[str, int]:
        own = [_column_name(name) for name in header]
        for name, count in Counter(own).items():
            if count > 1 and name not in _SAVED_INDEXES:
                raise TableError(f"The table has two columns named {name!r}.")
        renamed = {fold(ours): _column_name(theirs) for ours, theirs in self._source.columns.items()}
        for theirs in set(renamed.values()) - set(own):
            raise TableError(unknown("column in [columns]", theirs, own))
        dropped = {*_SAVED_INDEXES, *renamed.values()}
        positions = {name: position for position, name in enumerate(own) if name not in dropped}
        positions |= {ours: own.index(theirs) for ours, theirs in renamed.items()}
        for name in {*self._text, *self._codes, *self._scale} - {IDENTIFIER, *positions}:
            raise TableError(unknown("column in the source's settings", name, positions))
        usual = (
            []
            if IDENTIFIER in renamed
            else [name for name in positions if identifier_names.rank(name) is not None]
        )
        as_identifiers = {
            AS_IDENTIFIER + name: positions[name] for name in {*usual, IDENTIFIER} & positions.keys()
        }
        positions.pop(IDENTIFIER, None)
        if not positions:
            raise TableError("The table has no columns to study.")
        return as_identifiers | positions

    def _clean(self, name: str, cells: Any, tally: TypeTally | None) -> Any:
        if name.startswith(AS_IDENTIFIER):
            return self._identifiers(cells)
        if problem := _unusable(cells.type):
            self.problems[name] = problem
            return pa.nulls(len(cells))
        if pa.types.is_dictionary(cells.type) and not _is_string(cells.type.value_type):
            cells = cells.dictionary_decode()
        if name in self._codes:
            cells = self._recoded(name, self._folded(cells))
        elif name in self._text or not tally:
            return self._folded(cells)
        elif datetimes.is_moment(cells.type):
            cells = self._blanked_moments(datetimes.from_typed(cells))
        else:
            cells = self._blanked(cells) if is_number(cells.type) else self._inferred(name, cells, tally)
        if name in self._scale:
            if not is_number(cells.type):
                raise TableError(f"Column {name!r} does not hold numbers, so it cannot have a `scale`.")
            cells = pc.multiply(cells.cast(pa.float64(), safe=False), self._scale[name])
        return cells

    def _inferred(self, name: str, cells: Any, tally: TypeTally) -> Any:
        """Most columns repeat a few values, so each different cell is looked at once."""
        coded = cells if pa.types.is_dictionary(cells.type) else cells.cast(pa.string()).dictionary_encode()
        levels = self._folded(coded.dictionary)
        counts = np.bincount(coded.indices.drop_null().to_numpy(), minlength=len(levels))
        levels = levels if counts.all() else pc.if_else(counts > 0, levels, None)
        if levels.null_count == len(levels):
            return pa.nulls(len(cells))
        read = tally.add(levels, counts)
        if read is None:
            return pa.DictionaryArray.from_arrays(coded.indices, levels, safe=False)
        self._converted.add(name)
        return (self._blanked(read) if is_number(read.type) else read).take(coded.indices)

    def _identifiers(self, cells: Any) -> Any:
        """A column as identifiers. Numeric codes for blanks do not apply: 999 may be a patient's number."""
        if isinstance(cells.type, pa.BaseExtensionType):
            cells = cells.storage
        if pa.types.is_integer(cells.type):
            return cells
        if pa.types.is_nested(cells.type):
            return pa.nulls(len(cells))
        texts = _in_hexadecimal(cells) if _is_bytes(cells.type) else fold_texts(cells)
        texts = pc.if_else(pc.is_in(texts, self._blank_words), None, texts)
        return _without_zero_decimals(texts) if is_text(self._source) else texts

    def _folded(self, cells: Any) -> Any:
        texts = datetimes.as_text(cells) if pa.types.is_timestamp(cells.type) else fold_texts(cells)
        return pc.if_else(pc.is_in(texts, self._blanks), None, texts)

    def _blanked(self, numbers: Any) -> Any:
        """A code under `missing` is a blank in a column of numbers too, however it is stored."""
        if not self._blank_numbers:
            return numbers
        rounded = to_precision(numbers.cast(pa.float64(), safe=False).to_numpy(zero_copy_only=False))
        is_code = np.isin(rounded, to_precision(np.array(self._blank_numbers)))
        return pc.if_else(is_code, None, numbers) if is_code.any() else numbers

    def _blanked_moments(self, cells: Any) -> Any:
        """A date under `missing`, such as 9999-12-31, is a blank in a column of dates too."""
        if cells.type != datetimes.DATE or not len(self._blank_dates):
            return cells
        return pc.if_else(pc.is_in(cells, self._blank_dates), None, cells)

    def _recoded(self, name: str, cells: Any) -> Any:
        codes = self._codes[name]
        theirs = pa.array([fold(code) for code in codes], pa.string())
        position = pc.coalesce(pc.index_in(cells, theirs), pc.index_in(_without_zero_decimals(cells), theirs))
        if position.null_count > cells.null_count:
            self.problems[name] = f"has values that [codes.{name}] does not list"
        ours = [code if code != "" else None for code in codes.values()]
        if any(isinstance(code, str) for code in ours):
            ours = [f"{code:g}" if isinstance(code, float) else code and fold(code) for code in ours]
        return pa.array(ours).take(position)


def _with_starts(pieces: Iterable[Any]) -> Iterator[tuple[int, Any]]:
    start = 0
    for piece in pieces:
        yield start, piece
        start += len(piece)


def _column_name(written: str) -> str:
    """The identifier is known by any spelling, so that it is never taken for an ordinary column."""
    return IDENTIFIER if re.fullmatch(r"patient[ _.-]?id", fold(written)) else fold(written)


def _is_string(kind: Any) -> bool:
    return kind in (pa.string(), pa.large_string())


def _is_bytes(kind: Any) -> bool:
    return bool(kind in (pa.binary(), pa.large_binary()) or pa.types.is_fixed_size_binary(kind))


def _unusable(kind: Any) -> str | None:
    if pa.types.is_dictionary(kind):
        return _unusable(kind.value_type)
    if pa.types.is_duration(kind) or pa.types.is_interval(kind):
        return "holds lengths of time. Save it as a number, such as of days"
    if _is_bytes(kind):
        return "holds bytes. Save it as text"
    if pa.types.is_nested(kind) or isinstance(kind, pa.BaseExtensionType):
        return "holds neither numbers nor text"
    return None


def _without_zero_decimals(texts: Any) -> Any:
    """pandas writes 1 as 1.0 in a column that has a blank."""
    return pc.replace_substring_regex(texts, r"^(-?\d+)\.0+$", r"\1")


def _in_hexadecimal(cells: Any) -> Any:
    return pa.array([cell and cell.hex() for cell in cells.cast(pa.binary()).to_pylist()], pa.string())
