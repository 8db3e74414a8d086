"""Tells a refresh of OMOP tables that has stopped half way from one that has finished.

A table that is missing, cut short, or older than the observation periods covers less of patients' observed
time than it did. journal/omop-cohorts.md has the other options.
"""

import datetime
import math
import threading
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from pathlib import Path
from typing import TYPE_CHECKING

import msgspec
from msgspec import Struct

from fedeffect.data.omop import cdm, folder, sources
from fedeffect.data.omop.manifest import Access, Allowance
from fedeffect.data.sources.files import Stamp, existing, stamp
from fedeffect.data.sources.source import Source, TableError, Unreadable, is_text
from fedeffect.site.tables.faults import TableFaults
from fedeffect.site.tasks.workspaces import RELEASE
from fedeffect.support import checked
from fedeffect.support.disk import write_text

if TYPE_CHECKING:
    from fedeffect.data.omop.engine import Engine
    from fedeffect.data.omop.survey import Survey
    from fedeffect.data.omop.tables import Tables

_MOST_LOST = 0.1  # of a table's coverage, from one sound version to the next; a judgement
_DEVIATIONS = 5  # by which a loss must also pass what two samples of people differ by
_FEWEST_ABSENT = 15  # people whom a range must have lost, since by chance it may have none; a judgement
_OF_NEW_PEOPLE = "death, with the people who were added,"


class _Table(Struct, frozen=True, omit_defaults=True):
    files: list[Stamp]
    people: int
    coverage: float
    is_range: bool = False
    """Whether that is a share of ranges, which two samples of people hardly differ in."""
    storage: str | None = None
    """If given, a loss counts only once this has changed. Until then it is a correction."""


class _Finished(Struct, frozen=True):
    """The last version of the tables that was taken as whole."""

    path: str | None
    extract_date: datetime.date | None
    tables: dict[str, _Table]


class Refreshes:
    def __init__(self, file: Path, scratch: Callable[[], AbstractContextManager[Path]]) -> None:
        self._file = file
        self._scratch = scratch
        self._surveyed: tuple[object, Survey] | None = None
        self._faults = TableFaults()
        self._misfiled = TableFaults()
        self._checking = threading.RLock()
        self._comparing = threading.Lock()

    def survey(self, source: Source, access: Access, allowed: Allowance) -> "Survey":
        """Once for each version of the tables. That of files outlives a restart."""
        from fedeffect.data.omop import opening, survey  # a site of a flat table never loads DuckDB

        kept = self._file.with_name("survey")
        with self._checking:
            key = sources.key_of(sources.state(source), RELEASE, source, access)
            if self._surveyed is None and not source.postgres:
                with suppress(checked.Damaged, msgspec.DecodeError):
                    stored = checked.read(kept).data
                    self._surveyed = msgspec.json.decode(stored, type=tuple[str, survey.Survey])
            if self._surveyed is None or key is None or self._surveyed[0] != key:
                with self._scratch() as scratch, opening.opened(source, allowed, scratch) as (engine, tables):
                    self.check_schema(source, access, engine, tables)
                    found = survey.survey(engine, tables, access)
                self._surveyed = sources.key_of(tables.state, RELEASE, source, access), found
                with suppress(OSError):  # it only saves time
                    checked.write(kept, [msgspec.json.encode(self._surveyed)])
            return self._surveyed[1]

    @contextmanager
    def listing(self, source: Source) -> Iterator[None]:
        """Files that make no set of tables have no state, so such a fault is known by its words."""
        try:
            yield
        except Unreadable as error:
            with self._misfiled.remembered(str(error)):
                raise
        self._misfiled = TableFaults()

    def check_finished(self, source: Source, access: Access, allowed: Allowance) -> object | None:
        """Gives the state of files that are whole, or raises TableError.

        A new `extract_date` is the hospital's word that they are.
        """
        if source.postgres:
            return None
        with self._checking:
            state = sources.state(source)
            with self._faults.remembered(sources.key_of(state, source, access)):
                self._check(source, access, allowed)
            return state

    def _check(self, source: Source, access: Access, allowed: Allowance) -> None:
        before = self._last_finished(source)
        self._compare(source, before, self._measure(source, access, allowed, before))

    def check_schema(
        self, source: Source, access: Access, engine: "Engine", tables: "Tables", is_of_death: bool = False
    ) -> None:
        """The same for a database, within the very transaction that goes on to read it."""
        from fedeffect.data.omop.reach import measure_reach

        if not source.postgres:
            return
        people, reaches = measure_reach(engine, tables, access)
        now = {cdm.PERSON.name: _Table([], people, people)}
        for name, reach in reaches.items():
            now[name] = _Table([], reach.people, reach.ids, is_range=True)
            now[f"{name}, by its dates,"] = _Table([], reach.people, reach.dates, is_range=True)
            now[f"{name}, since it was emptied,"] = _Table(
                [], reach.people, reach.rows, storage=reach.storage
            )
        with self._comparing:
            before = self._last_finished(source)
            if _has_gained_the_living(before, now):
                del before[cdm.DEATH.name]
            # Only a study of death waits for theirs, so the earlier measure is kept for the next one.
            deaths = now[cdm.DEATH.name]
            earlier = before.get(_OF_NEW_PEOPLE, deaths)
            now[_OF_NEW_PEOPLE] = earlier if _has_lost(earlier, deaths) and not is_of_death else deaths
            self._compare(source, before, now)

    def _compare(self, source: Source, before: dict[str, _Table], now: dict[str, _Table]) -> None:
        for name in sorted(before.keys() & now.keys()):
            is_settled = all(_is_replaced(before[each], now[each]) for each in (name, cdm.PERIOD.name))
            if _has_lost(before[name], now[name]) and (source.postgres or not is_settled):
                raise TableError(
                    f"A refresh seems unfinished: the table {name} covers much less of the patients than it "
                    "did. If the tables are whole, give [source] a new `extract_date` in site.toml."
                )
        if now != before:
            finished = _Finished(source.path or source.schema, source.extract_date, now)
            write_text(self._file, msgspec.json.encode(finished).decode())

    def _last_finished(self, source: Source) -> dict[str, _Table]:
        try:
            last = msgspec.json.decode(self._file.read_bytes(), type=_Finished)
        except (FileNotFoundError, msgspec.DecodeError, UnicodeDecodeError):
            return {}
        is_same = (last.path, last.extract_date) == (source.path or source.schema, source.extract_date)
        return last.tables if is_same else {}

    def _measure(
        self, source: Source, access: Access, allowed: Allowance, before: dict[str, _Table]
    ) -> dict[str, _Table]:
        dated = [cdm.DEATH, *(cdm.EVENTS[domain] for domain in access.domains)]
        files = folder.table_files(existing(source))
        names = [table.name for table in (cdm.PERSON, cdm.PERIOD, *dated)]
        stamps = {name: [stamp(file) for file in files.get(name, ())] for name in names}
        if stamps == {name: table.files for name, table in before.items()}:
            return before
        coverages = self.survey(source, access, allowed).coverages
        return {name: _Table(stamps[name], *coverages[name]) for name in stamps}


def _has_lost(before: _Table, now: _Table) -> bool:
    if now.storage and now.storage == before.storage:
        return False
    people = max(before.people, 1)
    chance = _FEWEST_ABSENT / people if now.is_range else _DEVIATIONS / math.sqrt(people)
    return now.coverage < before.coverage * (1 - max(_MOST_LOST, chance))


def _has_gained_the_living(before: dict[str, _Table], now: dict[str, _Table]) -> bool:
    """Whether a schema has more people, and has kept its dead. A range of new ids need have no deaths."""

    def dead(tables: dict[str, _Table]) -> _Table:
        return _Table([], people := tables[cdm.DEATH.name].people, people)

    person = cdm.PERSON.name
    has_grown = person in before and now[person].people > before[person].people
    return has_grown and not _has_lost(dead(before), dead(now))


def _is_replaced(before: _Table, now: _Table) -> bool:
    """Whether every file is new and none is missing. A Parquet file that was cut short would not open."""
    is_parquet = not any(is_text(Path(name)) for name, *_ in now.files)
    return is_parquet and len(now.files) >= len(before.files) and {*now.files}.isdisjoint(before.files)
