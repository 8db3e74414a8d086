"""Decides how each column of dates in an OMOP table is read, or asks the hospital."""

from collections.abc import Iterable, Iterator, Mapping, Sequence
from contextlib import suppress
from typing import Any

import pyarrow as pa
import pyarrow.compute as pc

from fedeffect.data.omop.cdm import CdmTable
from fedeffect.data.omop.fields import Readings, Spelling
from fedeffect.data.sources import cells, zones
from fedeffect.data.sources.source import Unreadable
from fedeffect.data.sources.zone_evidence import Finding, Tally, weigh
from fedeffect.data.sources.zone_guesses import Weighed
from fedeffect.dictionary.origins import question_of_clock
from fedeffect.study.table import USUAL_BLANKS

_MOST_REDATED = 0.01  # of a column's records, that may be a day out with no question; a judgement


def tallies(table: CdmTable, spelling: Spelling) -> dict[str, Tally]:
    """An empty one for each column of dates. An extra one goes by its record's start."""
    dated = (field.column for field in table.fields.values() if field.kind == "day" and not field.is_extra)
    return {column: Tally(spelling.reading(column)) for column in dated}


def count(tally: Tally, stored: Any, spelling: Spelling) -> None:
    """Unless no zone is in question."""
    if pa.types.is_date(stored.type) or (tally.has_unzoned and tally.is_empty):
        return
    with suppress(*cells.UNREADABLE):  # which its reader will explain
        stored = stored.dictionary_decode() if pa.types.is_dictionary(stored.type) else stored
        stored = stored.cast(pa.string()) if cells.is_string(stored.type) else stored
        stored, repeats = pc.value_counts(stored).flatten()
        if cells.is_string(stored.type):
            stored = cells.blanked(stored, [*USUAL_BLANKS, *spelling.missing])
        written = zones.Moments(cells.as_dates(stored, spelling.date_order), zones.offsets(stored))
        tally.add(written, zones.ticks(repeats))


def readings(
    table: CdmTable,
    parts: Sequence[Mapping[str, Tally]],
    everywhere: Iterable[Tally],
    where: object,
) -> tuple[list[Readings], list[Weighed]]:
    """For each part of a table, with what was weighed. A part that cannot tell by itself goes by the rest."""

    def known_zones() -> Iterator[str]:
        for tally in everywhere:
            yield from weigh(tally).reading.date_zones

    found: list[Readings] = [{} for _ in parts]
    weighed: list[Weighed] = []
    for column in parts[0]:
        tallied = {at: part[column] for at, part in enumerate(parts) if not part[column].is_empty}
        for at, tally in tallied.items():
            if tally.spans_days() and not (own := weigh(tally)).doubt:
                found[at][column] = own.reading
                weighed.append((column, tally, own))
        if unsure := [at for at in tallied if column not in found[at]]:
            together = Tally(parts[0][column].settings, (tallied[at] for at in unsure))
            if not together.spans_days():
                together = Tally(together.settings, tallied.values())
            _check(finding := weigh(together, known_zones), table, column, where)
            weighed.append((column, together, finding))
            for at in unsure:
                found[at][column] = finding.reading
    return found, weighed


def _check(finding: Finding, table: CdmTable, column: str, where: object) -> None:
    if finding.doubt and finding.doubt.redated > _MOST_REDATED:
        fault = "{}.{} {}. {}".format(table.name, column, *question_of_clock(finding.doubt.kind, column))
        raise Unreadable(f"In {where}, {fault}", reason=f"The site's column {fault}")
