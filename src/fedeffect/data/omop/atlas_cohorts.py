"""Finds the episodes of the ATLAS definitions that decide no day 0, and accounts for what all of them miss.

Their criteria cost far more than a plain set does. So they are judged only for the people who could be in the
cohort, and for a sample of the rest, which shows whether the site records such episodes at all.
"""

from collections.abc import Iterator, Sequence
from typing import NamedTuple

import numpy as np

from fedeffect.data.omop.accounts import ADJUSTING, Count, readings
from fedeffect.data.omop.atlas_values import count_values
from fedeffect.data.omop.codesets import cdm_table
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.episodes import SiteScope, site_scope
from fedeffect.data.omop.matches import early_sets, in_sets, refine
from fedeffect.data.omop.standard import records_of
from fedeffect.data.omop.tables import Among, Tables
from fedeffect.data.omop.vocabulary import Resolved
from fedeffect.exact.random import mix
from fedeffect.study.omop.criteria.base import Read, Table
from fedeffect.study.omop.design import Design

LEAST_SAMPLE = 1 << 15  # people; a judgement. A database of up to twice as many is judged whole
_JUDGED = Among("person", "FROM judged")


class Judged(NamedTuple):
    counts: list[Count]
    people: dict[str, int]
    """For each set that was not sought in the whole database, among how many it was."""


def find_atlas_cohorts(engine: Engine, tables: Tables, design: Design, resolved: Resolved) -> Judged:
    names = [name for name in resolved.members if design.concepts[name].cohort]
    if not names:
        return Judged([], {})
    [people] = tables.store.arrays("people")
    one_in = 1 << max((len(people) // LEAST_SAMPLE).bit_length() - 1, 0)
    judged = np.union1d(
        people[mix(people.astype(np.uint64)) % np.uint64(one_in) == 0],
        engine.arrays("FROM exposed")["person"],
    )
    engine.put("judged", {"person": judged})
    late = {*names} - early_sets(design, resolved)
    with site_scope(engine, tables, design.definitions, names, _JUDGED) as scope:
        refine(engine, scope, design, late)
        counts = [*_count_unread(engine, tables, design, resolved, scope, names)]
        counts += count_values(engine, design, resolved, scope)
    return Judged(counts, dict.fromkeys(sorted(late), len(judged)) if one_in > 1 else {})


def _count_unread(
    engine: Engine, tables: Tables, design: Design, resolved: Resolved, scope: SiteScope, names: Sequence[str]
) -> Iterator[Count]:
    """A definition reads only some tables, under stored concepts. It may ask for units, visits or ends."""
    reads = [
        read for name in names for read in design.definitions.reads(name) if read.concepts and read.table
    ]
    if not reads:
        return
    units = {
        (scope.places[read.concepts], unit) for read in reads if "unit" in read.fields for unit in read.ids
    }
    engine.put("sought_units", {"place": [each[0] for each in units], "unit": [each[1] for each in units]})
    parts = [_as_read(design, table, reads) for table in sorted({read.table for read in reads if read.table})]
    codesets = {read.concepts for read in reads}
    members = f"FROM members WHERE {in_sets(design, codesets)}"
    for domain in resolved.domains_of(codesets):
        among = Among("concept", f"SELECT concept {members}")
        rows = records_of(tables, domain, among, _JUDGED, fields=["person", "concept"])
        parts.append(f"SELECT place, person, false, false FROM {rows} JOIN ({members}) USING (concept)")
    found = engine.rows(
        f"""SELECT place, count(*), count(*) FILTER (is_read), count(*) FILTER (is_unended) FROM (
            SELECT place, bool_or(is_read) AS is_read, bool_or(is_unended) AS is_unended
            FROM ({" UNION ALL ".join(parts)}) GROUP BY place, person
        ) GROUP BY place"""
    )
    counted = {place: counts for place, *counts in found}
    for name, days, column, read in readings(design, resolved.members):
        if isinstance(read, Read) and read.table and (days or name in design.arms):
            patients, used, unended = counted.get(scope.places[read.concepts], (0, 0, 0))
            yield Count("unread records", name, patients - used, patients, column)
            if read.take == "days" and read.table == "visit":
                yield Count("blank ends", name, unended, used, column, ADJUSTING)


def _as_read(design: Design, table: Table, reads: Sequence[Read]) -> str:
    is_unended = "NOT coalesce(last_day >= day, false)" if table == "visit" else "false"
    is_read, rows = "true", f"stored_{table}"
    if "unit" in cdm_table(table).fields:
        is_read = "sought_units.unit NOTNULL OR place NOT IN (SELECT place FROM sought_units)"
        rows += " LEFT JOIN sought_units USING (place, unit)"
    linked = [read.concepts for read in reads if read.table == table and "visit" in read.fields]
    if linked and table != "visit" and "visit" in cdm_table(table).fields:
        is_read = f"({is_read}) AND (visit NOTNULL OR NOT {in_sets(design, linked)})"
    return f"SELECT place, person, {is_read} AS is_read, {is_unended} AS is_unended FROM {rows}"
