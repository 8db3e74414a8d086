"""Loads OMOP tables into a `Store`. A source only gives Arrow's batches, and they are all checked here.

A table's fault is kept in the store and stops only what reads that table, since the hospital's policy may
allow no study to.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import contextmanager
from dataclasses import dataclass, field
from itertools import chain
from pathlib import Path
from typing import Any, Protocol

import msgspec
import pyarrow.parquet as pq
from msgspec.structs import replace

from fedeffect.data.omop import cdm, clocks, exports, fields, files, postgres, strays
from fedeffect.data.omop.engine import engine
from fedeffect.data.omop.manifest import Allowance
from fedeffect.data.omop.store import INDEX, Fault, Index, Store, StoredFile, checksum
from fedeffect.data.omop.tables import Tables
from fedeffect.data.sources import zone_guesses
from fedeffect.data.sources.cells import NO_DECIMAL_MARK, decimal_marks
from fedeffect.data.sources.parts import Part
from fedeffect.data.sources.source import Source, TableError, Unreadable
from fedeffect.data.sources.texts import as_text
from fedeffect.data.sources.zone_evidence import Tally
from fedeffect.dictionary.guesses import Guess
from fedeffect.exact.message import sha256
from fedeffect.support import checked, checkpoints
from fedeffect.support.threads import Threads


class Reader(Protocol):
    """One part of one table, in a source."""

    @property
    def table(self) -> cdm.CdmTable: ...

    @property
    def where(self) -> str:
        """Names it in a message."""

    @property
    def may_have_decimal_commas(self) -> bool:
        """As in `delimited`, once it has been read."""

    def batches(self) -> Iterator[dict[str, Any]]:
        """At least one, with the columns that the table wants, as they are stored. Raises TableError."""

    def finish(self) -> None:
        """Ends a reading that was left half way."""

    def part(self, rows: int | None) -> Part:
        """Its line in the manifest, once it has been read."""


@dataclass
class _Copy:
    reader: Reader
    path: Path
    columns: tuple[str, ...] = ()
    rows: int = 0
    tallies: dict[str, Tally] = field(default_factory=dict)
    marks: set[str] | None = None
    """As `cells.decimal_marks`, where the mark is in question."""

    def write(self, spelling: fields.Spelling, readings: fields.Readings) -> None:
        table, where, batches = self.reader.table, self.reader.where, self.reader.batches()
        first = next(batches)
        fields.check_columns(table, first, where)
        self.columns, self.rows, self.tallies = tuple(sorted(first)), 0, clocks.tallies(table, spelling)
        with pq.ParquetWriter(self.path, fields.schema(table)) as writer:
            for batch in chain([first], batches) if self.columns else ():
                checkpoints.check()
                rows = fields.typed(table, batch, spelling, readings, where)
                for column in self.tallies.keys() & batch.keys():
                    clocks.count(self.tallies[column], batch[column], spelling)
                if self.reader.may_have_decimal_commas and not spelling.decimal:
                    self._note_marks(batch)
                self.columns = tuple(column for column in self.columns if column in batch)
                writer.write_table(rows)
                self.rows += len(rows)

    def _note_marks(self, batch: dict[str, Any]) -> None:
        for each in self.reader.table.fields.values() if self.marks != {"."} else ():
            if each.kind != "number" or each.column not in batch:
                continue
            marks = decimal_marks(as_text(batch[each.column].unique()))
            if marks and not each.is_extra:
                self.marks = marks & (self.marks or marks)
            elif marks and marks != {"."}:
                del batch[each.column]

    def stored(self) -> StoredFile:
        return StoredFile(self.path.name, self.columns, self.rows, checksum(self.path))


def load(source: Source, folder: Path, allowance: Allowance) -> tuple[Store, object | None]:
    """Fills an empty folder. Also gives the source's `sources.state`, of the very rows that were read."""
    faults: dict[str, Fault] = {}
    opened = postgres.opened if source.postgres else files.opened
    with opened(source) as (readers, state, written), Threads(allowance.threads) as pool:
        each = map if source.postgres else pool.map  # a database has one connection
        copies = [_Copy(reader, folder / sha256(reader.where.encode())[:24]) for reader in readers]
        guesses = _write(copies, fields.Spelling.of(source), faults, each)
        sound = [copy for copy in copies if copy.reader.table.name not in faults]
        stored = dict(zip((copy.path for copy in sound), pool.map(_Copy.stored, sound), strict=True))
        parts = pool.map(lambda copy: copy.reader.part(copy.rows if copy.path in stored else None), copies)
        tables = {
            name: tuple(stored[copy.path] for copy in own if copy.path in stored)
            for name, own in _by_table(copies).items()
        }
        store = Store(
            folder,
            Index(tables=tables, faults=dict(faults), parts=tuple(parts), written=written, guesses=guesses),
        )
    for copy in copies:
        if copy.path not in stored:
            copy.path.unlink(missing_ok=True)
    if not source.postgres:
        faults |= _misplaced(store, source, _by_table(sound), allowance)
    for table in cdm.TABLES:
        if table.is_extra and faults.pop(table.name, None) is not None:
            tables.pop(table.name, None)
    index = replace(store.index, tables=tables, faults=faults)
    checked.write(folder / INDEX, [msgspec.json.encode(index)])
    return Store(folder, index), state


def _by_table(copies: Sequence[_Copy]) -> dict[str, list[_Copy]]:
    found: dict[str, list[_Copy]] = {}
    for copy in copies:
        found.setdefault(copy.reader.table.name, []).append(copy)
    return found


@contextmanager
def _noted(faults: dict[str, Fault], table: str) -> Iterator[None]:
    try:
        yield
    except TableError as error:
        faults.setdefault(table, Fault.of(error))


def _write(
    copies: Sequence[_Copy], spelling: fields.Spelling, faults: dict[str, Fault], each: Callable[..., Any]
) -> tuple[Guess, ...]:
    """A part is read again if its times turn out to be on another clock than the settings say."""

    def write(copy: _Copy) -> dict[str, Fault]:
        found: dict[str, Fault] = {}
        with _noted(found, copy.reader.table.name):
            copy.write(spelling, {})
        copy.reader.finish()
        return found

    for found in each(write, copies):
        faults.update(found | faults)
    if not any(copy.marks == {"."} for copy in copies):
        for reader in (copy.reader for copy in copies if copy.marks):
            fault = f"table {reader.table.name} {NO_DECIMAL_MARK}."
            error = Unreadable(f"In {reader.where}, the {fault}", reason=f"The site's {fault}")
            faults.setdefault(reader.table.name, Fault.of(error))
    weighed: list[zone_guesses.Weighed] = []
    everywhere = [tally for copy in copies for tally in copy.tallies.values()]
    for name, own in _by_table(copies).items():
        if name in faults:
            continue
        with _noted(faults, name):
            reader = own[0].reader
            tallied = [copy.tallies for copy in own]
            found, columns = clocks.readings(reader.table, tallied, everywhere, reader.where)
            weighed += columns
            for copy, readings in zip(own, found, strict=True):
                tallies = copy.tallies
                if any(tallies[at].differs(read, tallies[at].settings) for at, read in readings.items()):
                    copy.write(spelling, readings)
    return tuple(zone_guesses.guesses(weighed))


def _misplaced(
    store: Store, source: Source, copies: Mapping[str, Sequence[_Copy]], allowance: Allowance
) -> dict[str, Fault]:
    """The tables that have two exports among their files, or records in a file that is not read."""
    faults: dict[str, Fault] = {}
    others = strays.find(source)
    if {cdm.PERSON.name, cdm.PERIOD.name} - copies.keys():
        return faults
    if not others and all(len(own) == 1 for own in copies.values()):
        return faults
    with engine(allowance, store.folder / "spill", [store.folder]) as running:
        tables = Tables(store)
        others = strays.of_this_database(running, tables, others, source)
        for table in (each for each in cdm.TABLES if each.name not in store.index.faults):
            with _noted(faults, table.name):
                if "repeated parts" not in source.accept:
                    places = [Path(copy.reader.where) for copy in copies.get(table.name, ())]
                    exports.check_one_export(running, store, table, places)
                strays.check(running, tables, table, others, source)
    return faults
