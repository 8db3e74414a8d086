"""Accounts for the records that ATLAS cohort definitions pass over, and then drops those that they read."""

from collections.abc import Iterator

from fedeffect.data.omop.accounts import ADJUSTING, Count, readings
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.vocabulary import Resolved
from fedeffect.study.omop.criteria.base import Read
from fedeffect.study.omop.criteria.sources import domain_of
from fedeffect.study.omop.design import Design


def count_unread(engine: Engine, design: Design, resolved: Resolved) -> Iterator[Count]:
    """In the whole database. A definition reads only some tables, and may ask for units or visits' ends."""
    definitions, places = design.definitions, {name: place for place, name in enumerate(design.concepts)}
    usable = [name for name in resolved.members if design.concepts[name].cohort]
    stored = sorted(
        {
            read.table
            for name in usable
            for read in definitions.reads(name)
            if read.table and domain_of(read.table)
        }
    )
    if not stored:
        return
    units = {
        (places[read.concepts], unit)
        for name in definitions.codesets
        for read in definitions.readers[name]
        if "unit" in read.fields
        for unit in read.ids
    }
    engine.put("sought_units", {"place": [each[0] for each in units], "unit": [each[1] for each in units]})
    records = " UNION ALL BY NAME ".join(
        f"SELECT *, {table == 'visit'} AS is_visit FROM stored_{table}" for table in stored
    )
    found = engine.rows(
        f"""SELECT place, count(DISTINCT person) FILTER (
                unit IS NULL OR place NOT IN (SELECT place FROM sought_units)
                OR (place, unit) IN (FROM sought_units)
            ), count(DISTINCT person) FILTER (is_visit AND NOT coalesce(last_day >= day, false))
        FROM ({records} UNION ALL BY NAME SELECT NULL::BIGINT AS unit, NULL::INT AS last_day WHERE false)
        GROUP BY place"""
    )
    engine.run("; ".join(f"DROP TABLE stored_{table}" for table in stored))
    counted = {place: counts for place, *counts in found}
    for reading in readings(design, resolved.members):
        name, days, column, read = reading
        if isinstance(read, Read) and read.table and (days or name in design.arms):
            (used, unended), patients = (
                counted.get(places[read.concepts], (0, 0)),
                resolved.tallies[read.concepts].patients,
            )
            yield Count("unread records", name, patients - used, patients, column)
            if read.take == "days" and read.table == "visit":
                yield Count("blank ends", name, unended, used, column, ADJUSTING)
