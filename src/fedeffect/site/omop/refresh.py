"""Tells a refresh of OMOP files that has stopped half way from one that has finished.

A table that is missing, cut short, or older than the observation periods covers less of patients' observed
time than it did. journal/omop-cohorts.md has the other options.
"""

import datetime
import math
from collections.abc import Callable
from contextlib import AbstractContextManager
from pathlib import Path

import msgspec
from msgspec import Struct

from fedeffect.data.omop import cdm, folder
from fedeffect.data.omop.manifest import Access, Allowance
from fedeffect.data.sources.files import existing
from fedeffect.data.sources.source import Source, TableError
from fedeffect.support.disk import write_text

_MOST_LOST = 0.1  # of a table's coverage, from one sound version to the next; a judgement
_DEVIATIONS = 5  # by which a loss must also pass what two samples of people differ by


class _Table(Struct, frozen=True):
    files: list[folder.Stamp]
    people: int
    coverage: float


class _Finished(Struct, frozen=True):
    """The last version of the tables that was taken as whole."""

    path: str | None
    extract_date: datetime.date | None
    tables: dict[str, _Table]


class Refreshes:
    def __init__(self, file: Path, scratch: Callable[[], AbstractContextManager[Path]]) -> None:
        self._file = file
        self._scratch = scratch
        self._measured: dict[str, _Table] = {}

    def check_finished(self, source: Source, access: Access, allowed: Allowance) -> None:
        """Raises TableError. A new `extract_date` is the hospital's word that the tables are whole."""
        if source.postgres:
            return
        before = self._last_finished(source)
        now = self._measure(source, access, allowed, before)
        for name in sorted(before.keys() & now.keys()):
            is_settled = all(_is_replaced(before[each], now[each]) for each in (name, cdm.PERIOD.name))
            if _has_lost(before[name], now[name]) and not is_settled:
                raise TableError(
                    f"A refresh seems unfinished: the table {name} covers much less of the patients than it "
                    "did. If the tables are whole, give [source] a new `extract_date` in site.toml."
                )
        if now != before:
            finished = _Finished(source.path, source.extract_date, now)
            write_text(self._file, msgspec.json.encode(finished).decode())

    def _last_finished(self, source: Source) -> dict[str, _Table]:
        try:
            last = msgspec.json.decode(self._file.read_bytes(), type=_Finished)
        except (FileNotFoundError, msgspec.DecodeError):
            return {}
        return last.tables if (last.path, last.extract_date) == (source.path, source.extract_date) else {}

    def _measure(
        self, source: Source, access: Access, allowed: Allowance, before: dict[str, _Table]
    ) -> dict[str, _Table]:
        from fedeffect.data.omop import opening, survey  # a site of a flat table never loads DuckDB

        dated = [cdm.DEATH, *(cdm.EVENTS[domain] for domain in access.domains)]
        files = folder.table_files(existing(source))
        names = [table.name for table in (cdm.PERSON, cdm.PERIOD, *dated)]
        stamps = {name: [folder.stamp(file) for file in files.get(name, ())] for name in names}
        for known in (before, self._measured):
            if stamps == {name: table.files for name, table in known.items()}:
                return known
        with self._scratch() as scratch, opening.opened(source, allowed, scratch) as (engine, tables):
            coverages = survey.coverages(engine, tables, dated)
        self._measured = {name: _Table(stamps[name], *coverages[name]) for name in stamps}
        return self._measured


def _has_lost(before: _Table, now: _Table) -> bool:
    chance = _DEVIATIONS / math.sqrt(max(before.people, 1))
    return now.coverage < before.coverage * (1 - max(_MOST_LOST, chance))


def _is_replaced(before: _Table, now: _Table) -> bool:
    """Whether every file is new and none is missing. A Parquet file that was cut short would not open."""
    is_parquet = not any(folder.is_text(Path(name)) for name, *_ in now.files)
    return is_parquet and len(now.files) >= len(before.files) and {*now.files}.isdisjoint(before.files)
