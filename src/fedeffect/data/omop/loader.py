"""Loads OMOP tables into a `Store`. A source only gives Arrow's batches, and they are all checked here.

A table's fault is kept in the store and stops only what reads that table, since the hospital's policy may
allow no study to.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
from contextlib import ExitStack, contextmanager
from dataclasses import dataclass, field
from itertools import chain
from pathlib import Path
from typing import Any, Protocol

import msgspec
import pyarrow as pa
import pyarrow.compute as pc
from msgspec.structs import replace

from fedeffect.data.omop import (
    cdm,
    clocks,
    databases,
    derived,
    exports,
    fields,
    files,
    sorting,
    strays,
)
from fedeffect.data.omop.engine import Engine, engine
from fedeffect.data.omop.manifest import Allowance
from fedeffect.data.omop.sorting import Writer
from fedeffect.data.omop.store import INDEX, Fault, Index, Page, Store, StoredTable
from fedeffect.data.omop.tables import Tables
from fedeffect.data.sources import zone_guesses
from fedeffect.data.sources.cells import NO_DECIMAL_MARK, decimal_marks
from fedeffect.data.sources.parts import Part
from fedeffect.data.sources.source import Room, Source, TableError, Unreadable
from fedeffect.data.sources.texts import as_text
from fedeffect.data.sources.zone_evidence import Tally
from fedeffect.dictionary.guesses import Guess
from fedeffect.support import checked, checkpoints
from fedeffect.support.threads import Threads

_THREAD_MB = 200  # that a thread holds as it reads
_ROW_BYTES = 200  # of a row that is being merged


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
    writer: Writer
    place: int
    columns: tuple[str, ...] = ()
    rows: int = 0
    pages: list[Page] = field(default_factory=list)
    tallies: dict[str, Tally] = field(default_factory=dict)
    marks: set[str] | None = None
    """As `cells.decimal_marks`, where the mark is in question."""

    def write(self, spelling: fields.Spelling, readings: fields.Readings, spare: sorting.Spare) -> None:
        written = self.writer.write(self._typed(spelling, readings, spare), sorting.RUN_ROWS, spare)
        self.pages = [replace(page, part=self.place) for page in written]

    def _typed(
        self, spelling: fields.Spelling, readings: fields.Readings, spare: sorting.Spare
    ) -> Iterator[Any]:
        table, where, batches = self.reader.table, self.reader.where, self.reader.batches()
        first = next(batches)
        if not spelling.is_from_server:  # whose driver may keep to one thread
            batches = _read_ahead(batches, spare)
        fields.check_columns(table, first, where)
        self.columns, self.rows, self.tallies = tuple(sorted(first)), 0, clocks.tallies(table, spelling)
        for batch in chain([first], batches) if self.columns else ():
            checkpoints.check()
            rows = fields.typed(table, batch, spelling, readings, where)
            for column in self.tallies.keys() & batch.keys():
                clocks.count(self.tallies[column], batch[column], spelling)
            if self.reader.may_have_decimal_commas and not spelling.decimal:
                self._note_marks(batch)
            self.columns = tuple(column for column in self.columns if column in batch)
            self.rows += len(rows)
            if table is cdm.RELATIONSHIP:
                rows = rows.filter(pc.is_in(rows["kind"], pa.array([*cdm.MAPPINGS, cdm.AS_VALUE])))
            yield rows

    def _note_marks(self, batch: dict[str, Any]) -> None:
        for each in self.reader.table.fields.values() if self.marks != {"."} else ():
            if each.kind != "number" or each.column not in batch:
                continue
            marks = decimal_marks(as_text(batch[each.column].unique()))
            if marks and not each.is_extra:
                self.marks = marks & (self.marks or marks)
            elif marks and marks != {"."}:
                del batch[each.column]


def _read_ahead(batches: Iterator[dict[str, Any]], spare: sorting.Spare) -> Iterator[dict[str, Any]]:
    future = None
    while (batch := future.result() if future and not future.cancel() else next(batches, None)) is not None:
        future = pool.submit(lambda: next(batches, None)) if (pool := spare()) else None
        yield batch


def load(source: Source, folder: Path, allowance: Allowance) -> tuple[Store, object | None]:
    """Fills an empty folder. Also gives the source's `sources.state`, of the very rows that were read."""
    threads = max(min(allowance.threads, allowance.memory_mb // _THREAD_MB), 1)
    with Threads(threads) as pool, ExitStack() as stack:
        store, writers, copies, state = _read(source, folder, pool, allowance)
        index, running = store.index, stack.enter_context(engine(allowance, folder / "spill"))
        if not source.is_database:
            index.faults.update(_misplaced(store, source, copies, running))
        for name, writer in writers.items():
            if name in index.faults:
                writer.path.unlink()
                index.tables[name] = StoredTable((), ())
                if writer.table.is_extra:
                    del index.tables[name], index.faults[name]
            else:
                most_rows = (allowance.memory_mb << 20) // threads // _ROW_BYTES
                pages = writer.in_order(index.tables[name].pages, most_rows, pool.map)
                index.tables[name] = replace(index.tables[name], pages=tuple(pages))
        if index.faults.keys() <= {table.name for table in cdm.EVENTS.values()}:  # or no study can be made
            derived.derive(running, Tables(store, running))
    checked.write(folder / INDEX, [msgspec.msgpack.encode(index)])
    return Store(folder, index), state


def _read(
    source: Source, folder: Path, pool: Threads, allowance: Allowance
) -> tuple[Store, dict[str, Writer], dict[str, list[_Copy]], object | None]:
    """The store's pages are in the order of the source."""
    faults: dict[str, Fault] = {}
    room = Room(allowance.memory_mb, allowance.disk_mb, folder / "spill")
    opened: Any = databases.opened(source, room) if source.is_database else files.opened(source)

    with opened as (readers, state, written):
        writers = {each.table.name: Writer(each.table, folder / each.table.name) for each in readers}
        copies = [_Copy(reader, writers[reader.table.name], at) for at, reader in enumerate(readers)]
        each = map if source.is_database else pool.map  # a database has one connection
        guesses = _write(copies, fields.Spelling.of(source), faults, each, pool)
        parts = tuple(
            pool.map(
                lambda copy: copy.reader.part(None if copy.reader.table.name in faults else copy.rows), copies
            )
        )
    tables = {
        name: StoredTable(
            tuple(copy.columns for copy in own), tuple(page for copy in own for page in copy.pages)
        )
        for name, own in _by_table(copies).items()
    }
    store = Store(
        folder, Index(tables=tables, faults=faults, parts=parts, written=written, guesses=guesses, arrays={})
    )
    for name, writer in writers.items():
        if writer.table.is_coded and name not in faults:
            store.put(f"{name}.codings", *writer.codings.pairs())
    return store, writers, {name: own for name, own in _by_table(copies).items() if name not in faults}, state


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
    copies: Sequence[_Copy],
    spelling: fields.Spelling,
    faults: dict[str, Fault],
    each: Callable[..., Any],
    pool: Threads,
) -> tuple[Guess, ...]:
    """A part is read again if its times turn out to be on another clock than the settings say."""
    reading: set[int] = set()

    def spare() -> Threads | None:
        return pool if 2 * len(reading) <= pool.count else None

    def write(copy: _Copy) -> dict[str, Fault]:
        found: dict[str, Fault] = {}
        reading.add(copy.place)
        with _noted(found, copy.reader.table.name):
            copy.write(spelling, {}, spare)
        reading.remove(copy.place)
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
                    copy.write(spelling, readings, spare)
    return tuple(zone_guesses.guesses(weighed))


def _misplaced(
    store: Store, source: Source, copies: Mapping[str, Sequence[_Copy]], running: Engine
) -> dict[str, Fault]:
    """The tables that have two exports among their files, or records in a file that is not read."""
    faults: dict[str, Fault] = {}
    others = strays.find(source)
    if {cdm.PERSON.name, cdm.PERIOD.name} - copies.keys():
        return faults
    if not others and all(len(own) == 1 for own in copies.values()):
        return faults
    tables = Tables(store, running)
    others = strays.of_this_database(running, tables, others, source)
    for table in (each for each in cdm.TABLES if each.name not in store.index.faults):
        with _noted(faults, table.name):
            if "repeated parts" not in source.accept:
                places = {
                    Path(each.reader.where): each.place for each in copies.get(table.name, ()) if each.rows
                }
                exports.check_one_export(running, store, table, places)
            strays.check(running, tables, table, others, source)
    return faults
