"""Gives stored rows of an OMOP table the names and types that queries use."""

from collections.abc import Collection
from contextlib import suppress
from typing import Any, NamedTuple

import pyarrow as pa
import pyarrow.compute as pc

from fedeffect.data.omop.cdm import UNREAD, CdmTable, Field
from fedeffect.data.sources import cells as reading
from fedeffect.data.sources import datetimes, zones
from fedeffect.data.sources.source import Source, TimesHeld, Unreadable
from fedeffect.data.sources.texts import as_text
from fedeffect.data.sources.unusable import is_bytes, problem_of
from fedeffect.study.codes import is_numeral
from fedeffect.study.table import USUAL_BLANKS, fold

_TYPES = {"id": pa.int64(), "day": pa.int32(), "number": pa.float64(), "text": pa.string()}
_WANTED = {
    "id": "a whole number",
    "day": "a date that begins with its year",
    "number": "a number",
    "text": "text in the source's `encoding`",
}
_SETTINGS = {"day": "date_order", "number": "decimal"}

Readings = dict[str, zones.Reading]
"""By column, for those whose cells have been weighed."""


class Spelling(NamedTuple):
    """The settings that say how values are written."""

    missing: frozenset[str]  # besides the usual blanks
    decimal: str | None
    date_order: str | None
    encoding: str
    separator: str | None
    skip_lines: int | None
    time_zone: str | None
    times: tuple[tuple[str, TimesHeld], ...]
    is_from_server: bool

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
            tuple((fold(column), held) for column, held in source.times.items()),
            source.is_database,
        )

    def reading(self, column: str) -> zones.Reading:
        return zones.Reading(self.time_zone, dict(self.times).get(column), self.is_from_server)


def types(table: CdmTable) -> dict[str, Any]:
    return {name: _TYPES[field.kind] for name, field in table.fields.items()}


def check_columns(table: CdmTable, columns: Collection[str], where: object) -> None:
    for field in table.fields.values():
        if not field.is_optional and field.column not in columns:
            raise Unreadable(
                f"{where} does not name the column {field.column}.",
                reason=f"The site's table {table.name}, or a part of it, has no column {field.column}.",
            )


def typed(
    table: CdmTable, stored: dict[str, Any], spelling: Spelling, readings: Readings, where: object
) -> Any:
    """One batch's columns, from those by name. Ids may keep 32 bits.

    An extra one that cannot be read is taken out of `stored`, unless records would lose their only concept.
    """
    columns = {}
    for name, field in table.fields.items():
        if (cells := stored.get(field.column)) is None:
            continue
        is_on_own_clock = field.kind != "day" or not field.is_extra or field.column in dict(spelling.times)
        clock = (field if is_on_own_clock else table.fields["day"]).column
        try:
            columns[name] = _values(field, cells, spelling, readings.get(clock) or spelling.reading(clock))
        except reading.UNREADABLE as error:
            if field.is_extra and not (name == "source" and _has_unmapped(columns["concept"])):
                del stored[field.column]
            elif field.kind == "day" and field.is_optional:
                columns[name] = pa.repeat(pa.scalar(UNREAD, _TYPES["day"]), len(cells))
            else:
                fault = fault_of(table, name, error)
                raise Unreadable(f"In {where}, {fault}", reason=f"The site's column {fault}") from None
    return pa.table(columns)


def _has_unmapped(concepts: Any) -> bool:
    return bool(pc.equal(concepts.fill_null(0), 0).true_count)


def fault_of(table: CdmTable, name: str, error: Exception | None = None) -> str:
    field = table.fields[name]
    holds = f"{table.name}.{field.column} holds"
    if isinstance(error, reading.LostDigits):
        return f"{holds} long numbers that have lost their last digits. Export them as whole numbers or text."
    fault = f"{holds} a value that is not {_WANTED[field.kind]}."
    if setting := _SETTINGS.get(field.kind):
        fault += f" Correct it, set `{setting}`, or list it under `missing` if it means a blank."
    return fault


def _values(field: Field, cells: Any, spelling: Spelling, clock: zones.Reading) -> Any:
    if cells.null_count == len(cells):
        return pa.nulls(len(cells), _TYPES[field.kind])
    if pa.types.is_dictionary(cells.type):
        cells = cells.dictionary_decode()
    if problem_of(cells.type) and not is_bytes(cells.type):
        raise pa.ArrowInvalid
    if not reading.is_string(cells.type):
        return _converted(field, cells, spelling, clock)
    cells = cells.cast(pa.string())
    if field.kind == "id":
        if not pc.ascii_is_decimal(cells).false_count:
            with suppress(pa.ArrowInvalid):
                return cells.cast(pa.int64())
        words = (each for each in spelling.missing if not is_numeral(each))
        return reading.as_ids(reading.blanked(cells, [*USUAL_BLANKS, *words]))
    coded = cells.dictionary_encode()  # so that each different cell is read once
    coded.dictionary.validate(full=True)
    return _converted(field, reading.blanked(coded.dictionary, USUAL_BLANKS), spelling, clock).take(
        coded.indices
    )


def _converted(field: Field, cells: Any, spelling: Spelling, clock: zones.Reading) -> Any:
    """The source's codes for a blank do not apply to ids: 999 may be a patient's number."""
    if field.kind == "id":
        return cells if cells.type == pa.int32() else reading.as_ids(cells)
    if field.kind == "text":
        return pc.utf8_trim_whitespace(cells.cast(pa.string()))
    if field.kind == "day" and cells.type == pa.date32() and not spelling.missing:
        return datetimes.within_time(cells).view(_TYPES["day"])
    if spelling.missing:
        cells = reading.blanked(cells, spelling.missing)
    if field.kind == "number":
        cells = as_text(cells) if reading.is_string(cells.type) else cells
        numbers = reading.as_numbers(cells, spelling.decimal)
        return reading.without_codes(numbers, spelling.missing, spelling.decimal)
    written = zones.Moments(reading.as_dates(cells, spelling.date_order), zones.offsets(cells))
    blanks = pc.floor_temporal(datetimes.dates_among(spelling.missing, spelling.date_order), unit="day")
    read = zones.read(written, clock, blanks)
    return datetimes.as_days(read.shown)
