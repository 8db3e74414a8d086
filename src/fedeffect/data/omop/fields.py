"""Gives stored rows of an OMOP table the names and types that queries use."""

from collections.abc import Callable, Collection, Iterable, Mapping, Sequence
from contextlib import suppress
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from fedeffect.data.omop.cdm import FILLERS, UNREAD, CdmTable, Field
from fedeffect.data.sources import cells as reading
from fedeffect.data.sources import datetimes, zones
from fedeffect.data.sources.source import Source, Unreadable
from fedeffect.data.sources.texts import as_text
from fedeffect.study.codes import is_numeral
from fedeffect.study.table import USUAL_BLANKS

SQL_TYPES = {"id": "BIGINT", "day": "INTEGER", "number": "DOUBLE", "text": "VARCHAR"}
_TYPES = {"id": pa.int64(), "day": pa.int32(), "number": pa.float64(), "text": pa.string()}
_WANTED = {
    "id": "a whole number",
    "day": "a date that begins with its year",
    "number": "a number",
    "text": "text in the source's `encoding`",
}
_SETTINGS = {"day": "date_order", "number": "decimal"}

Shifts = dict[str, zones.Shift]
"""By column, for those whose dates are not the ones written."""


class Spelling(NamedTuple):
    """The settings that say how values are written."""

    missing: frozenset[str]  # besides the usual blanks
    decimal: str
    date_order: str | None
    encoding: str
    separator: str | None
    skip_lines: int | None
    time_zone: str | None

    @classmethod
    def of(cls, source: Source) -> "Spelling":
        missing = frozenset(source.missing).difference(USUAL_BLANKS)
        return cls(
            missing,
            source.decimal,
            source.date_order,
            source.encoding,
            source.separator,
            source.skip_lines,
            source.time_zone,
        )


def check_columns(table: CdmTable, columns: Collection[str], where: object) -> None:
    for field in table.fields.values():
        if not field.is_optional and field.column not in columns:
            raise Unreadable(
                f"{where} does not name the column {field.column}.",
                reason=f"The site's table {table.name}, or a part of it, has no column {field.column}.",
            )


def dated(table: CdmTable) -> list[str]:
    return [field.column for field in table.fields.values() if field.kind == "day"]


def shifts(
    table: CdmTable,
    parts: Sequence[Mapping[str, zones.Stamps]],
    elsewhere: Callable[[], Iterable[zones.Stamps]],
    spelling: Spelling,
    where: object,
) -> list[Shifts]:
    """For each part of a table. Raises `Unreadable` if neither it nor the columns `elsewhere` can tell."""
    found: list[Shifts] = [{} for _ in parts]
    for column in dated(table):
        stamps = [part.get(column) or zones.Stamps() for part in parts]
        verdicts = zones.shifts(stamps, bool(spelling.time_zone))
        if "unknown" in verdicts:
            verdicts = zones.shifts([*stamps, *(each for each in elsewhere() if each.has_times)], False)
        for of_part, shift in zip(found, verdicts, strict=False):
            if shift == "unknown":
                fault = (
                    f"{table.name}.{column} has all its times at one hour in UTC, which is the next day's "
                    "midnight further east. Give the source the hospital's `time_zone`."
                )
                raise Unreadable(f"In {where}, {fault}", reason=f"The site's column {fault}")
            if shift:
                of_part[column] = shift
    return found


def typed(
    table: CdmTable, stored: Mapping[str, Any], spelling: Spelling, moved: Shifts, where: object
) -> Any:
    """One batch, from its columns by name."""
    rows = max(map(len, stored.values()), default=0)
    columns = {}
    for name, field in table.fields.items():
        try:
            cells = stored.get(field.column, pa.nulls(rows))
            columns[name] = _values(field, cells, spelling, moved.get(field.column))
        except reading.UNREADABLE as error:
            if field.kind == "day" and field.is_optional:
                columns[name] = pa.repeat(pa.scalar(UNREAD, _TYPES["day"]), rows)
                continue
            fault = fault_of(table, name, error)
            raise Unreadable(f"In {where}, {fault}", reason=f"The site's column {fault}") from None
    return pa.table(columns)


def fault_of(table: CdmTable, name: str, error: Exception | None = None) -> str:
    field = table.fields[name]
    holds = f"{table.name}.{field.column} holds"
    if isinstance(error, reading.LostDigits):
        return f"{holds} long numbers that have lost their last digits. Export them as whole numbers or text."
    fault = f"{holds} a value that is not {_WANTED[field.kind]}."
    if setting := _SETTINGS.get(field.kind):
        fault += f" Correct it, set `{setting}`, or list it under `missing` if it means a blank."
    return fault


def _values(field: Field, cells: Any, spelling: Spelling, shift: zones.Shift | None) -> Any:
    if cells.null_count == len(cells):
        return pa.nulls(len(cells), _TYPES[field.kind])
    if pa.types.is_dictionary(cells.type):
        cells = cells.dictionary_decode()
    if not reading.is_string(cells.type):
        return _converted(field, cells, spelling, shift)
    cells = cells.cast(pa.string())
    if field.kind == "id":
        if not pc.ascii_is_decimal(cells).false_count:
            with suppress(pa.ArrowInvalid):
                return cells.cast(pa.int64())
        words = (each for each in spelling.missing if not is_numeral(each))
        return reading.as_ids(reading.blanked(cells, [*USUAL_BLANKS, *words]))
    coded = cells.dictionary_encode()  # so that each different cell is read once
    coded.dictionary.validate(full=True)
    return _converted(field, reading.blanked(coded.dictionary, USUAL_BLANKS), spelling, shift).take(
        coded.indices
    )


def _converted(field: Field, cells: Any, spelling: Spelling, shift: zones.Shift | None) -> Any:
    """The source's codes for a blank do not apply to ids: 999 may be a patient's number."""
    if field.kind == "id":
        return reading.as_ids(cells)
    if field.kind == "text":
        return pc.utf8_trim_whitespace(cells.cast(pa.string()))
    if spelling.missing:
        cells = reading.blanked(cells, spelling.missing)
    if field.kind == "number":
        return reading.as_numbers(
            as_text(cells) if reading.is_string(cells.type) else cells, spelling.decimal
        )
    dates = reading.as_dates(cells, spelling.date_order)
    blanks = datetimes.as_days(datetimes.dates_among(spelling.missing, spelling.date_order))
    in_utc = zones.in_utc(dates, cells)
    if shift and spelling.time_zone:
        dates = datetimes.from_typed(zones.shifted(dates, cells, spelling.time_zone, shift))
    elif shift == "east":
        dates = pc.add(dates, datetimes.FURTHEST_EAST)
    fillers = pa.array([*FILLERS, *blanks.to_pylist()], pa.date32()).cast(datetimes.DATE)
    days = datetimes.as_days(pc.if_else(pc.is_in(in_utc, fillers, skip_nulls=True), in_utc, dates))
    return pc.if_else(pc.is_in(days, blanks), None, days)
