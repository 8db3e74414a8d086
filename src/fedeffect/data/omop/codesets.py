"""Finds the concepts and the records that ATLAS cohort definitions read, by ATLAS's rules.

It makes the table `codesets (place, concept)`, and one called `stored_TABLE` for each table that they read.
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping

import numpy as np

from fedeffect.data.omop import cdm
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.fields import fault_of
from fedeffect.data.omop.manifest import Problem, Unusable
from fedeffect.data.omop.tables import Among, Tables
from fedeffect.study.omop.criteria.base import Read, Table
from fedeffect.study.omop.criteria.sources import domain_of
from fedeffect.study.omop.domains import DOMAINS
from fedeffect.study.omop.sets import Codeset

_ALWAYS = ("person", "concept", "day", "last_day", "supply", "id", "source", "unit")


def cdm_table(table: Table) -> cdm.CdmTable:
    if domain := domain_of(table):
        return cdm.EVENTS[domain] if domain == table else cdm.ERAS[domain]
    return cdm.DEATH if table == "death" else cdm.PERIOD


def lacking_column(tables: Tables, read: Read) -> str | None:
    """One by which records are chosen, and which some part of their table lacks."""
    assert read.table
    table = cdm_table(read.table)
    fields = {*read.fields, *["source"] * (read.is_by_source and read.role != "exit")}
    for field in sorted(fields.intersection(table.fields)) if tables.has_rows(table) else ():
        if not tables.has_throughout(table, field):
            return f"{table.name}.{table.fields[field].column}"
    return None


def expand_codesets(engine: Engine, tables: Tables, codesets: Mapping[int, Codeset]) -> None:
    """An id that the vocabulary lacks stands for nothing, and nor does a descendant that is not valid."""
    engine.put("codesets", {"place": (), "concept": ()})
    items = [
        (place, concept, key.startswith("exclude"), not key.endswith("_only"), lists is not codeset)
        for place, codeset in codesets.items()
        for lists in (codeset, codeset.mapped)
        for key in ("include", "include_only", "exclude", "exclude_only")
        for concept in getattr(lists, key)
    ]
    if not items:
        return
    names = "place", "concept", "is_excluded", "descends", "is_mapped"
    engine.put("items", dict(zip(names, np.array(items).T, strict=True)))
    engine.run(
        f"""CREATE TEMP TABLE reached AS SELECT *, false AS is_descendant FROM items
        UNION ALL SELECT items.* REPLACE (descendant AS concept), true FROM items
            JOIN {tables.read(cdm.ANCESTOR, Among("ancestor", "SELECT concept FROM items"))}
            ON ancestor = concept WHERE descends = 1"""
    )
    if tables.has(cdm.CONCEPT):
        among = Among("concept", "SELECT concept FROM reached")
        engine.run(
            f"""DELETE FROM reached WHERE NOT EXISTS (
                FROM {tables.read(cdm.CONCEPT, among, fields=["concept", "invalid"])} known
                WHERE known.concept = reached.concept AND (invalid IS NULL OR NOT is_descendant)
            )"""
        )
    if any(each.mapped.ids for each in codesets.values()):
        among = Among("other", "SELECT concept FROM reached WHERE is_mapped = 1")
        engine.run(
            f"""INSERT INTO reached SELECT reached.* REPLACE (maps.concept AS concept)
            FROM reached JOIN {tables.read(cdm.RELATIONSHIP, among)} maps ON other = reached.concept
            WHERE is_mapped = 1 AND kind = 'Maps to' AND withdrawn IS NULL"""
        )
    engine.run(
        """INSERT INTO codesets SELECT place, concept FROM reached GROUP BY ALL HAVING max(is_excluded) = 0;
        DROP TABLE items; DROP TABLE reached"""
    )


def fetch_stored(
    engine: Engine, tables: Tables, places: Mapping[str, int], reads: Iterable[Read], people: Among | None
) -> list[str]:
    """Reads each table once for all definitions. The place -1 has all of its records, if any reads those.

    Gives the names of the tables that it makes.
    """
    by_table: dict[Table, list[Read]] = defaultdict(list)
    for read in reads:
        if read.table and domain_of(read.table):
            by_table[read.table].append(read)
    for table, own in by_table.items():
        source, domain = cdm_table(table), domain_of(table)
        assert domain
        wanted = {*_ALWAYS}.union(*(read.fields for read in own))
        fields = ", ".join(f"rows.{field}" for field in source.fields if field in wanted)
        parts, copies = [], []
        for field in ("concept", "source", None):
            names = {read.concepts for read in own if read.is_by_source == (field == "source")}
            sought = [places.get(name, -1) for name in sorted(names) if bool(name) == bool(field)]
            if not sought:
                continue
            members = f"FROM codesets WHERE place IN ({', '.join(map(str, sought))})"
            among = Among(field, f"SELECT concept {members}") if field else None
            rows = tables.read(source, among, people, wanted)
            copies.append(f"DROP TABLE {rows}")
            sets = (
                f"({members}) sets ON sets.concept = rows.{field}"
                if field
                else "(SELECT -1 AS place) ON true"
            )
            parts.append(
                f"""SELECT place::SMALLINT AS place, {field == "source"} AS is_by_source,
                    {DOMAINS.index(domain)}::UTINYINT AS domain, {fields}
                FROM {rows} rows JOIN {sets}"""
            )
        engine.run(f"CREATE TEMP TABLE stored_{table} AS FROM ({' UNION ALL '.join(parts)}) ORDER BY place")
        engine.run("; ".join(copies))
        if any(read.take == "days" for read in own) and tables.has_unread_ends(source):
            raise Unusable(Problem(f"The site's column {fault_of(source, 'last_day')}"))
    return [f"stored_{table}" for table in by_table]
