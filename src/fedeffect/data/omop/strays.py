"""Asks about a file that is not read, if it has records that its table lacks and that a study could miss.

So a copy, an analyst's extract or another database may lie anywhere, under any name.
"""

import csv
import json
import re
import shutil
import zipfile
from collections.abc import Iterable, Iterator
from contextlib import suppress
from pathlib import Path
from typing import Any, NamedTuple

import pyarrow as pa

from fedeffect.data.omop import cdm, fields, folder, glimpses
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.files import FileReader
from fedeffect.data.omop.folder import Stray
from fedeffect.data.omop.tables import Among, Tables
from fedeffect.data.sources.files import existing
from fedeffect.data.sources.source import PARQUET_SUFFIXES, Source, TableError, is_text

_ROWS, _BYTES = 1 << 16, 1 << 23  # that are read of a file, unless it is alongside its table
_HARMLESS_SHARE, _HARMLESS_RECORDS = 0.01, 10  # of a concept's records, and in all; judgements


class _Compared(NamedTuple):
    """A stray's different records."""

    records: int = 0
    matched: int = 0  # that its table has too


def find(source: Source) -> list[Stray]:
    return folder.strays(existing(source), folder.table_files(existing(source)))


def of_this_database(engine: Engine, tables: Tables, strays: list[Stray], source: Source) -> list[Stray]:
    """Without any folder or archive that holds other people, or other dates."""
    whole = set.intersection(
        *({each.top for each in strays if each.table == table.name} for table in (cdm.PERSON, cdm.PERIOD))
    )
    for table in (cdm.PERSON, cdm.PERIOD):
        own = [each for each in strays if each.table == table.name and each.top in whole]
        with suppress(TableError):  # which `check` raises again
            for stray, found in zip(own, _compare(engine, tables, table, own, source), strict=True):
                if 2 * found.matched < found.records:
                    strays = [each for each in strays if each.top != stray.top]
    return strays


def check(engine: Engine, tables: Tables, table: cdm.CdmTable, strays: list[Stray], source: Source) -> None:
    """A file is judged by what it would add to each concept, however much else it repeats."""
    if not (strays := [each for each in strays if each.table == table.name]):
        return
    if table.is_vocabulary:
        _check_vocabulary(engine, tables, table, strays, source)
        return
    compared = _compare(engine, tables, table, strays, source)
    added = Among("concept", "SELECT concept FROM compared WHERE is_known AND NOT is_matched")
    held = _records(table, tables.read(table, added if table.is_coded else None, fields=_identity(table)))
    missed = engine.rows(
        f"""SELECT sum(added), min(stray) FROM (
            SELECT concept, count(*) AS added, min(stray) AS stray FROM compared
            WHERE is_known AND NOT is_matched GROUP BY concept
        ) LEFT JOIN (SELECT concept, count(*) AS kept FROM {held} GROUP BY concept) USING (concept)
        WHERE added > $share * coalesce(kept, 0) HAVING sum(added) > {_HARMLESS_RECORDS}""",
        share=0 if sum(each.records for each in compared) > _ROWS / 8 else _HARMLESS_SHARE,  # a sample
    )
    for _, at in missed:
        raise folder.misplaced(table.name, Path(strays[at].version.path))
    engine.run("DROP TABLE compared")


def _check_vocabulary(
    engine: Engine, tables: Tables, table: cdm.CdmTable, strays: list[Stray], source: Source
) -> None:
    """One row that it lacks may hold a concept of many patients."""
    names = [name for name, field in table.fields.items() if not field.is_optional]
    _load(engine, table, names, strays, source)
    own = tables.read(table, Among(names[0], f"SELECT {names[0]} FROM strayed"), fields=names)
    is_used = (
        f"kind IN {(*cdm.MAPPINGS, cdm.AS_VALUE)}" if table is cdm.RELATIONSHIP else f"{names[0]} IS NOT NULL"
    )
    lacking = f"SELECT stray FROM strayed ANTI JOIN {own} USING ({', '.join(names)}) WHERE {is_used} LIMIT 1"
    for (at,) in engine.rows(lacking):
        raise folder.misplaced(table.name, Path(strays[at].version.path))


def _load(
    engine: Engine, table: cdm.CdmTable, names: Iterable[str], strays: list[Stray], source: Source
) -> None:
    """Puts these fields of the strays in the table `strayed`."""
    lenient = cdm.CdmTable(
        table.name, {name: table.fields[name]._replace(is_optional=True) for name in names}
    )
    spelling = fields.Spelling.of(source)

    def add(at: int, batch: dict[str, Any]) -> int:
        rows = fields.typed(lenient, batch, spelling, {}, source.path)
        engine.append("strayed", rows.append_column("stray", pa.repeat(at, len(rows))))
        return len(rows)

    engine.run("DROP TABLE IF EXISTS strayed")
    engine.append("strayed", pa.schema(fields.types(lenient) | {"stray": pa.int64()}).empty_table())
    for at, stray in enumerate(strays):
        place, is_sampled = Path(stray.version.path), table.is_vocabulary or not stray.is_alongside
        for file in _readable(place, engine):
            try:
                added = 0
                for batch in FileReader(file, table, source, place).batches():
                    fields.check_columns(table, batch, place)
                    if (added := added + add(at, batch)) >= _ROWS and is_sampled:
                        break
            except TableError:
                if stray.is_alongside:
                    raise folder.misplaced(table.name, Path(stray.version.path)) from None


def _compare(
    engine: Engine, tables: Tables, table: cdm.CdmTable, strays: list[Stray], source: Source
) -> list[_Compared]:
    """It leaves the table `compared`. A day's difference is none, since the file may be on another clock."""
    if not strays:
        return []
    _load(engine, table, filter(None, _identity(table)), strays, source)
    strayed = Among("person", "SELECT person FROM strayed")
    own = _records(table, tables.read(table, strayed, fields=_identity(table)))
    people = tables.read(cdm.PERIOD if table is cdm.PERSON else cdm.PERSON, strayed, fields=["person"])
    engine.run(
        f"""CREATE OR REPLACE TEMP TABLE compared AS SELECT stray, concept, EXISTS (
                FROM {own} own WHERE own.person = other.person AND own.concept = other.concept
                    AND (other.day = {cdm.UNREAD} OR abs(own.day::BIGINT - other.day) <= 1)
            ) AS is_matched,
            list_contains($alongside::BIGINT[], stray) OR person IN (SELECT person FROM {people}) AS is_known
        FROM (SELECT DISTINCT * FROM {_records(table, "strayed", "stray")}) other""",
        alongside=[at for at, stray in enumerate(strays) if stray.is_alongside],
    )
    engine.run("DROP TABLE strayed")
    counts = "count(*), count(*) FILTER (is_matched)"
    found = {at: rest for at, *rest in engine.rows(f"SELECT stray, {counts} FROM compared GROUP BY stray")}
    return [_Compared(*found.get(at, ())) for at in range(len(strays))]


def _identity(table: cdm.CdmTable) -> list[str | None]:
    """The fields that say whose a record is, what it is and when, and that a refresh leaves alone."""
    choices = ("person",), ("concept", "born"), ("day", "first_day")
    return [next((name for name in names if name in table.fields), None) for names in choices]


def _records(table: cdm.CdmTable, rows: str, *others: str) -> str:
    """Those that a study could use."""
    person, concept, day = (name or "1" for name in _identity(table))
    selected = ", ".join([person, f"{concept} AS concept", f"{day} AS day", *others])
    usable = f"person IS NOT NULL AND concept <> 0 AND day > {cdm.LONG_AGO}"
    return f"(FROM (SELECT {selected} FROM {rows}) WHERE {usable})"


def _readable(file: Path, engine: Engine) -> Iterator[Path]:
    """The file itself, or else the start of what it holds, as Parquet or CSV."""
    name, copy = file.name.lower(), engine.folder() / "stray.csv"
    if name.endswith(".zip"):
        yield from _unpacked(file, engine)
    elif name.endswith(glimpses.JSON_SUFFIXES):
        with file.open("rb") as opened, copy.open("w", newline="") as written, suppress(ValueError):
            records = [json.loads(each) for each in re.findall(rb"\{[^{}]*\}", opened.read(_BYTES))]
            writer = csv.DictWriter(written, sorted({key for each in records for key in each}))
            writer.writeheader()
            writer.writerows(records)
        yield copy
    elif name.endswith(glimpses.LINED_SUFFIXES) and not is_text(file):
        (copy := copy.with_stem("link")).symlink_to(file.resolve())
        yield copy
    else:
        yield file
    copy.unlink(missing_ok=True)


def _unpacked(file: Path, engine: Engine) -> Iterator[Path]:
    with suppress(*glimpses.DAMAGED), zipfile.ZipFile(file) as archive:
        for member in glimpses.members(archive):
            name = member.filename.lower()
            suffix = ".parquet" if name.endswith(PARQUET_SUFFIXES) else ".csv" + ".gz" * name.endswith(".gz")
            copy = engine.folder() / f"member{suffix}"
            with archive.open(member) as opened, copy.open("wb") as written:
                if suffix == ".csv":
                    written.write(opened.read(_BYTES) + opened.readline(_BYTES))
                elif member.file_size < engine.disk_bytes / 4:
                    shutil.copyfileobj(opened, written)
            yield copy
            copy.unlink()
