"""Gives a source's columns the network's names, codes and units, as numbers, dates, times and folded text."""

import difflib
import re
from collections import Counter
from collections.abc import Callable, Collection, Generator, Iterable, Iterator, Mapping
from contextlib import closing
from functools import partial
from typing import Any, TypeVar

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace
from numpy.typing import NDArray

from fedeffect.data.sources import datetimes, identifier_names, zone_evidence, zone_guesses, zones
from fedeffect.data.sources.cells import (
    NO_DECIMAL_MARK,
    NUMERAL,
    UNREADABLE,
    is_among,
    is_string,
    without_codes,
)
from fedeffect.data.sources.inference import TypeTally
from fedeffect.data.sources.readers import RowRange, is_number, read_parts
from fedeffect.data.sources.source import Room, Source, TableError, Unreadable
from fedeffect.data.sources.texts import as_text, count_rounded, without_trailing_zeros, without_zero_decimals
from fedeffect.data.sources.unusable import is_bytes, problem_of
from fedeffect.dictionary.guesses import Guess
from fedeffect.dictionary.origins import Origin
from fedeffect.study.computing import as_written
from fedeffect.study.dates import AS_OFFSETS
from fedeffect.study.model import IDENTIFIER
from fedeffect.study.spelling import unknown
from fedeffect.study.table import fold

_SAVED_INDEXES = ("", "__index_level_0__", "unnamed: 0")
AS_IDENTIFIER = "\0"
"""Prefixes the name of a column that is read as an identifier. If its name may mean something else, as `id`
may, it is also read as ordinary values, under its plain name."""

_NEAR = 0.8  # a judgement: a misspelling, and no chance likeness

T = TypeVar("T")
MappedColumns = Mapping[str, Iterator[Any]]
"""One part of a table: each column's pieces, by name. They are read only when asked for, on any thread."""


class MappedSource:
    def __init__(
        self,
        source: Source,
        coded: Collection[str] = (),
        expected: Collection[str] = (),
        room: Room | None = None,
    ) -> None:
        """The `coded` columns are read as if they were under `text`, but need not be there.

        A text file's first row is its header if it has one of the `expected` names, whatever lies below.
        Instants that are on several clocks each get a column of their offsets.
        """
        self._source, self._coded, self._room = source, set(coded), room
        self._expected = {*expected, *map(fold, source.header)}
        blanks = ["", *map(fold, source.missing)]
        self._blank_words = pa.array([blank for blank in blanks if not re.fullmatch(NUMERAL, blank)])
        self._blank_dates = datetimes.dates_among(blanks, source.date_order)
        self._text = set(map(fold, source.text))
        self._codes = {fold(name): codes for name, codes in source.codes.items()}
        self._scale = {fold(name): factor for name, factor in source.scale.items()}
        self._tallies: dict[str, TypeTally] = {}
        self._converted: set[str] = set()
        self._may_have_decimal_commas = False
        self._decimal_guesses: dict[str, str] = {}
        self._untyped: set[str] = set()
        self._times = {fold(name): held for name, held in source.times.items()}
        self._clocks: dict[str, zone_evidence.Tally] = {}
        self._findings: dict[str, zone_evidence.Finding] = {}
        self._instants: list[str] = []
        self.problems: dict[str, str] = {}
        """Why a column cannot be used, with no patient's value. The other columns still can be."""
        self.identifying: set[str] = set()
        """The columns that no study is offered, since their names say that they identify patients."""
        self.signature: object = None
        """Of a query's rows, as they were read."""

    def read(self, consume: Callable[[Iterator[MappedColumns]], T], keep_blank_rows: bool = False) -> T:
        """What `consume` makes of the table's parts.

        Text is taken for numbers or dates wherever it looks like them. If later cells show that to have
        been wrong, as among codes such as 12 and 12a, `consume` is called again, and must start afresh.
        So it is if the table's instants turn out to be on several clocks, or to be dates.
        """

        def consumed() -> T:
            with closing(self._parts(keep_blank_rows)) as parts:  # so that no failure leaves a database open
                return consume(parts)

        result = consumed()
        if mark := self._draft_decimal_mark():
            self._source = replace(self._source, decimal=mark)
            self.problems, self._clocks, self._converted = {}, {}, set()
            result = consumed()
        self.problems |= {name: doubt for name, tally in self._tallies.items() if (doubt := tally.doubt())}
        worded = {name for name, tally in self._tallies.items() if tally.is_text}
        clocks = {name: each for name, each in self._clocks.items() if name not in (*worded, *self.problems)}
        self._findings = {name: zone_evidence.weigh(each) for name, each in clocks.items()}
        readings = {name: each.reading for name, each in self._findings.items()}
        self._instants = zone_evidence.on_several_clocks(clocks, readings)
        have_moved = any(each.differs(readings[name], each.settings) for name, each in clocks.items())
        if have_moved or self._instants or (worded & self._converted) - self.problems.keys():
            self._text |= worded
            return consumed()
        return result

    def _draft_decimal_mark(self) -> str | None:
        """A file has one. Gives the one that its numbers show, if reading them with a point has failed.

        If they show none, a column that either would fit is set aside.
        """
        marked = {name: each for name, each in self._tallies.items() if each.marks and not each.words}
        fitting = {".", ","}.intersection(*(each.marks or () for each in marked.values()))
        if not self._may_have_decimal_commas and len(fitting) != 1:
            fitting = {"."}
        read = {name for name, each in marked.items() if not each.is_text}
        if len(fitting) != 1:
            self.problems |= {name: NO_DECIMAL_MARK for name in read if marked[name].marks != {"."}}
            return None
        [mark] = fitting
        moved = [
            name
            for name, each in marked.items()
            if mark in (each.marks or ()) and (mark == "," or each.formatted)
        ]
        self._decimal_guesses = dict.fromkeys(moved, mark)
        return mark if moved else None

    def guesses(self) -> Iterator[Guess]:
        """What the settings left open, once the table has been read."""
        for name, mark in sorted(self._decimal_guesses.items()):
            sentence = f"The decimal mark of column {name!r} is taken to be {mark!r}."
            yield Guess(setting="decimal", value=mark, sentence=sentence, column=name)
        for name in sorted(name for name, problem in self.problems.items() if problem == NO_DECIMAL_MARK):
            yield Guess(setting="decimal", sentence=f"Column {name!r} {NO_DECIMAL_MARK}.", column=name)
        yield from zone_guesses.guesses(
            [(name, self._clocks[name], each) for name, each in sorted(self._findings.items())]
        )

    def origins(self) -> dict[str, Origin]:
        """Once the table has been read."""
        found = {name: Origin(scale=float(factor)) for name, factor in self._scale.items()}
        for name, (_, doubt) in self._findings.items():
            if doubt:
                found[name] = Origin(clock=doubt.kind, shift=doubt.shift, minute=doubt.minute)
        return dict(sorted(found.items()))

    def _parts(self, keep_blank_rows: bool) -> Generator[MappedColumns, None, None]:
        positions: Mapping[str, int] = {}
        header, self._tallies = None, {}
        sign = partial(setattr, self, "signature")
        for part in read_parts(self._source, keep_blank_rows, sign, self._expected, self._room):
            self._may_have_decimal_commas |= part.may_have_decimal_commas
            if part.names != header:
                header, earlier, positions = part.names, positions, self._positions(part.names)
                if earlier and (differing := earlier.keys() ^ positions.keys()):
                    raise Unreadable(f"Column {min(differing)!r} is in only some of the table's files.")
                self._text |= self._coded & positions.keys()
                self._untyped = {name for name, at in positions.items() if part.names[at] in part.untyped}
                inferred = positions.keys() - self._text - self._codes.keys()
                self._tallies = self._tallies or {name: self._tally(name) for name in inferred}
            blank = np.zeros(0, np.intp) if keep_blank_rows else self._blank_rows(part, positions)
            columns = {name: self._column(name, part.column(at), blank) for name, at in positions.items()}
            yield columns | {
                AS_OFFSETS + name: self._column(AS_OFFSETS + name, part.column(positions[name]), blank)
                for name in self._instants
            }

    def _tally(self, name: str) -> TypeTally:
        source = self._source
        return TypeTally(
            source.decimal, source.date_order, typed=name not in self._untyped, scaled=name in self._scale
        )

    def _blank_rows(self, part: RowRange, positions: Mapping[str, int]) -> NDArray[np.intp]:
        """The rows with no value at all. The first column usually shows that there are none."""
        suspects = None
        for name, position in positions.items():
            found = [np.zeros(0, np.intp)]
            for start, given in _with_starts(part.column(position)):
                cells = self._clean(name, given, self._tally(name), recode=False)
                if cells.type == datetimes.DATE and len(self._blank_dates):
                    cells = self._moments(name, cells, given).shown
                is_blank = _is_blank(cells)
                if is_blank.true_count:
                    rows = start + np.flatnonzero(is_blank.to_numpy(zero_copy_only=False))
                    found.append(rows if suspects is None else rows[np.isin(rows, suspects)])
            if not len(suspects := np.concatenate(found)):
                break
        assert suspects is not None
        return suspects

    def _column(self, name: str, pieces: Iterator[Any], blank_rows: NDArray[np.intp]) -> Iterator[Any]:
        own = name.removeprefix(AS_OFFSETS)
        for start, given in _with_starts(pieces):
            cells = self._clean(own, given, self._tallies.get(own) if own == name else self._tally(own))
            if cells.type == datetimes.DATE:
                read = self._moments(own, cells, given, is_counted=own not in self._findings)
                cells = read.shown if own == name else read.offsets
            if len(blank_rows):
                cells = cells.filter(~np.isin(np.arange(start, start + len(cells)), blank_rows))
            yield cells

    def _moments(self, name: str, dates: Any, given: Any, is_counted: bool = False) -> zones.Moments:
        source, found = self._source, self._findings.get(name)
        settings = zones.Reading(source.time_zone, self._times.get(name), source.is_database)
        written = zones.Moments(dates, zones.offsets(given))
        read = zones.read(written, found.reading if found else settings, self._blank_dates)
        if is_counted:
            filled = written._replace(shown=pc.if_else(read.shown.is_valid(), dates, None))
            self._clocks.setdefault(name, zone_evidence.Tally(settings)).add(filled)
        return read

    def _positions(self, header: list[str]) -> dict[str, int]:
        own = [_column_name(name) for name in header]
        renamed = {fold(ours): _column_name(theirs) for ours, theirs in self._source.columns.items()}
        for theirs in set(renamed.values()) - set(own):
            raise _unknown("column in [columns]", theirs, own)
        declared = _column_name(self._source.identifier or "")
        if declared and IDENTIFIER not in renamed and declared in (*renamed, *own):
            renamed[IDENTIFIER] = renamed.pop(declared, declared)
        dropped = {*_SAVED_INDEXES, *renamed.values()}
        positions = {name: position for position, name in enumerate(own) if name not in dropped}
        positions |= {ours: own.index(theirs) for ours, theirs in renamed.items()}
        for name in {*self._text, *self._codes, *self._scale, *self._times} - {IDENTIFIER, *positions}:
            raise _unknown("column in the source's settings", name, positions)
        usual = (
            []
            if IDENTIFIER in renamed
            else [name for name in positions if identifier_names.rank(name) is not None]
        )
        as_identifiers = {
            AS_IDENTIFIER + name: positions[name] for name in {*usual, IDENTIFIER} & positions.keys()
        }
        repeated = {name for name, count in Counter(own).items() if count > 1}
        for name, position in (as_identifiers | positions).items():
            if own[position] in repeated and name.startswith(AS_IDENTIFIER):
                raise Unreadable(f"The table has two columns named {own[position]!r}.")
            if own[position] in repeated:
                self.problems[name] = "is one of two columns with the same name. Rename the other"
        positions.pop(IDENTIFIER, None)
        self.identifying = {name for name in positions if identifier_names.is_sure(name) or name == declared}
        positions = {name: at for name, at in positions.items() if name not in self.identifying}
        if not positions:
            raise TableError("The table has no columns to study.")
        return as_identifiers | positions

    def _clean(self, name: str, cells: Any, tally: TypeTally | None, recode: bool = True) -> Any:
        if name.startswith(AS_IDENTIFIER):
            return self._identifiers(cells, name in self._untyped)
        if problem := problem_of(cells.type):
            return self._set_aside(name, problem, cells)
        try:
            return self._values(name, cells, tally, recode)
        except UNREADABLE:
            return self._set_aside(name, "has cells that cannot be read, as when text is not UTF-8", cells)

    def _set_aside(self, name: str, problem: str, cells: Any) -> Any:
        self.problems[name] = problem
        return pa.nulls(len(cells))

    def _values(self, name: str, cells: Any, tally: TypeTally | None, recode: bool) -> Any:
        if pa.types.is_dictionary(cells.type) and not is_string(cells.type.value_type):
            cells = cells.dictionary_decode()
        if name in self._codes and recode:
            cells = self._recoded(name, as_text(cells))
        elif name in self._text or name in self._codes or not tally:
            texts = self._folded(cells)
            if name in self._scale and name in self._text:
                return self._set_aside(name, "is listed under `text`, so it cannot have a `scale`", cells)
            if pa.types.is_floating(cells.type) and count_rounded(texts):
                return self._set_aside(name, "holds codes too long for its numbers. Save them as text", cells)
            return texts
        elif datetimes.is_moment(cells.type):
            cells = datetimes.from_typed(cells)
        else:
            cells = self._blanked(cells) if is_number(cells.type) else self._inferred(name, cells, tally)
        if name not in self._scale:
            return cells
        if not is_number(cells.type):
            return self._set_aside(name, "does not hold only numbers, so it cannot have a `scale`", cells)
        numbers = cells.cast(pa.float64(), safe=False).to_numpy(zero_copy_only=False)
        with np.errstate(all="ignore"):
            return pa.array(as_written(numbers) * self._scale[name], from_pandas=True)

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

    def _identifiers(self, cells: Any, untyped: bool) -> Any:
        """A column as identifiers. Numeric codes for blanks do not apply: 999 may be a patient's number."""
        if isinstance(cells.type, pa.BaseExtensionType):
            cells = cells.storage
        if pa.types.is_integer(cells.type):
            return cells
        if pa.types.is_nested(cells.type):
            return pa.nulls(len(cells))
        texts = _in_hexadecimal(cells) if is_bytes(cells.type) else as_text(cells)
        texts = pc.if_else(pc.is_in(texts, self._blank_words), None, texts)
        return without_zero_decimals(texts) if untyped else texts

    def _folded(self, cells: Any) -> Any:
        texts = as_text(cells)
        return pc.if_else(is_among(texts, self._source.missing), None, texts)

    def _blanked(self, numbers: Any) -> Any:
        return without_codes(numbers, self._source.missing, self._source.decimal)

    def _recoded(self, name: str, texts: Any) -> Any:
        """A listed code comes before `missing`, and "" stands for an empty cell of any type."""
        codes, texts = self._codes[name], texts.fill_null("")
        theirs = pa.array([fold(code) for code in codes], pa.string())
        whole = pc.index_in(without_trailing_zeros(texts), without_trailing_zeros(theirs))
        position = pc.coalesce(pc.index_in(texts, theirs), whole)
        if pc.and_not(position.is_null(), is_among(texts, self._source.missing)).true_count:
            self.problems[name] = f"has values that [codes.{name}] does not list"
        if len({(fold(code), meaning) for code, meaning in codes.items()}) > len({*map(fold, codes)}):
            self.problems[name] = (
                f"has codes in [codes.{name}] that differ only by letter case, which is not read"
            )
        ours = [code if code != "" else None for code in codes.values()]
        if any(isinstance(code, str) for code in ours):
            ours = [code if code is None else as_text(pa.array([code]))[0].as_py() for code in ours]
        return pa.array(ours).take(position)


def _unknown(what: str, name: str, names: Collection[str]) -> TableError:
    """The names may be a patient's values, if the table has lost its header. A near match is not."""
    if near := difflib.get_close_matches(name, names, 1, _NEAR):
        return TableError(unknown(what, name, near))
    sentence = unknown(what, name, ())
    return TableError(sentence, unknown(what, name, names).removeprefix(sentence).strip())


def _is_blank(cells: Any) -> Any:
    """A dictionary is not decoded, since many rows may share one long note."""
    if pa.types.is_dictionary(cells.type):
        return cells.dictionary.is_null().take(cells.indices).fill_null(True)
    return cells.is_null()


def _with_starts(pieces: Iterable[Any]) -> Iterator[tuple[int, Any]]:
    start = 0
    for piece in pieces:
        yield start, piece
        start += len(piece)


def _column_name(written: str) -> str:
    """The identifier is known by any spelling, so that it is never taken for an ordinary column."""
    return IDENTIFIER if re.fullmatch(r"patient[ _.-]?id", fold(written)) else fold(written)


def _in_hexadecimal(cells: Any) -> Any:
    return pa.array([cell and cell.hex() for cell in cells.cast(pa.binary()).to_pylist()], pa.string())
