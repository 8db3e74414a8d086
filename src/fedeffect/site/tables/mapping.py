"""Gives a source's batches the network's names, codes and units, as plain numbers and folded text."""

import functools
import re
from collections import Counter
from collections.abc import Iterator, Mapping
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fedeffect.site.tables.inference import Tally, to_numbers
from fedeffect.site.tables.readers import is_text, read_batches
from fedeffect.site.tables.source import Source, TableError
from fedeffect.study.keys import fold_texts
from fedeffect.study.model import IDENTIFIER
from fedeffect.study.spelling import unknown
from fedeffect.study.table import fold, to_precision

_SAVED_INDEXES = ("", "__index_level_0__", "unnamed: 0")
_CODE = r"-?\d+(\.\d+)?"


class MappedSource:
    def __init__(self, source: Source) -> None:
        self._source = source
        blanks = ["", *map(fold, source.missing)]
        self._blanks = pa.array(blanks)
        self._blank_words = pa.array([blank for blank in blanks if not re.fullmatch(_CODE, blank)])
        self._blank_numbers = [float(blank) for blank in blanks if re.fullmatch(_CODE, blank)]
        self._text = {IDENTIFIER, *map(fold, source.text)}
        self._codes = {fold(name): codes for name, codes in source.codes.items()}
        self._scale = {fold(name): factor for name, factor in source.scale.items()}
        self._written_numbers: set[str] = set()
        self.problems: dict[str, str] = {}
        """Why a column cannot be used, with no patient's value. The other columns still can be."""

    def batches(self, keep_blank_rows: bool = False) -> Iterator[dict[str, Any]]:
        """Columns by name."""
        if is_text(self._source):
            self._infer_numbers()
        for columns in self._named_batches():
            cleaned = {name: self._clean(name, cells) for name, cells in columns.items()}
            if not keep_blank_rows and all(cells.null_count for cells in cleaned.values()):
                filled = functools.reduce(pc.or_, (cells.is_valid() for cells in cleaned.values()))
                cleaned = {name: cells.filter(filled) for name, cells in cleaned.items()}
            yield cleaned

    def _named_batches(self) -> Iterator[dict[str, Any]]:
        names: Mapping[str, int] = {}
        schema = None
        for batch in read_batches(self._source):
            if batch.schema != schema:
                schema, earlier, names = batch.schema, names, self._positions(batch.schema.names)
                if earlier and (differing := earlier.keys() ^ names.keys()):
                    raise TableError(f"Column {min(differing)!r} is in only some of the table's files.")
            yield {name: batch.column(position) for name, position in names.items()}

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
        if not positions.keys() - {IDENTIFIER}:
            raise TableError("The table has no columns to study.")
        return positions

    def _infer_numbers(self) -> None:
        tallies: dict[str, Tally] = {}
        for columns in self._named_batches():
            for name in columns.keys() - self._text - self._codes.keys():
                tallies.setdefault(name, Tally(self._source.decimal)).add(self._folded(columns[name]))
        self._written_numbers = {name for name, tally in tallies.items() if tally.is_numbers}
        self.problems = {name: doubt for name, tally in tallies.items() if (doubt := tally.doubt())}

    def _clean(self, name: str, cells: Any) -> Any:
        if name == IDENTIFIER:
            return self._identifiers(cells)
        if problem := _unusable(cells.type):
            self.problems[name] = problem
            return pa.nulls(len(cells))
        if name in self._codes:
            cells = self._recoded(name, self._folded(cells))
        elif name in self._written_numbers:
            cells = self._blanked(to_numbers(self._folded(cells), self._source.decimal))
        elif name in self._text:
            return self._folded(cells)
        elif pa.types.is_dictionary(cells.type) and _is_number(cells.type.value_type):
            cells = self._blanked(cells.dictionary_decode())
        elif pa.types.is_dictionary(cells.type):
            levels = self._folded(cells.dictionary)
            cells = pa.DictionaryArray.from_arrays(cells.indices, levels, safe=False)
        else:
            cells = self._blanked(cells) if _is_number(cells.type) else self._folded(cells)
        if name in self._scale:
            if not _is_number(cells.type):
                raise TableError(f"Column {name!r} holds text, so it cannot have a `scale`.")
            cells = pc.multiply(cells.cast(pa.float64(), safe=False), self._scale[name])
        return cells

    def _identifiers(self, cells: Any) -> Any:
        """Patient 999 is a patient, even where 999 means blank."""
        if isinstance(cells.type, pa.BaseExtensionType):
            cells = cells.storage
        if pa.types.is_integer(cells.type):
            return cells.cast(pa.string())
        texts = _in_hexadecimal(cells) if _is_bytes(cells.type) else fold_texts(cells)
        texts = pc.if_else(pc.is_in(texts, self._blank_words), None, texts)
        return _without_zero_decimals(texts) if is_text(self._source) else texts

    def _folded(self, cells: Any) -> Any:
        texts = _moments(cells) if pa.types.is_timestamp(cells.type) else fold_texts(cells)
        return pc.if_else(pc.is_in(texts, self._blanks), None, texts)

    def _blanked(self, numbers: Any) -> Any:
        """A code under `missing` is a blank in a column of numbers too, however it is stored."""
        if not self._blank_numbers:
            return numbers
        rounded = to_precision(numbers.cast(pa.float64(), safe=False).to_numpy(zero_copy_only=False))
        is_code = np.isin(rounded, to_precision(np.array(self._blank_numbers)))
        return pc.if_else(is_code, None, numbers) if is_code.any() else numbers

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


def _column_name(written: str) -> str:
    """The identifier is known by any spelling, so that it is never taken for an ordinary column."""
    return IDENTIFIER if re.fullmatch(r"patient[ _.-]?id", fold(written)) else fold(written)


def _is_number(kind: Any) -> bool:
    tests = (
        pa.types.is_integer,
        pa.types.is_floating,
        pa.types.is_boolean,
        pa.types.is_decimal,
        pa.types.is_null,
    )
    return any(test(kind) for test in tests)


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


def _moments(cells: Any) -> Any:
    """Local times, as a CSV file has them. Many tools store a date as its midnight, which must equal it."""
    written = pc.local_timestamp(cells).cast(pa.string())
    return pc.replace_substring_regex(written, r"( 00:00:00(\.0+)?|\.0+)$", "")


def _without_zero_decimals(texts: Any) -> Any:
    """pandas writes 1 as 1.0 in a column that has a blank."""
    return pc.replace_substring_regex(texts, r"^(-?\d+)\.0+$", r"\1")


def _in_hexadecimal(cells: Any) -> Any:
    return pa.array([cell and cell.hex() for cell in cells.cast(pa.binary()).to_pylist()], pa.string())
