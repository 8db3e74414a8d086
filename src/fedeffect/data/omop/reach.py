"""Measures how far each table reaches over a site's people and years.

A table is loaded in the order of its ids or its dates. So one that is half loaded lacks a whole range of
them, and one that has been corrected does not.
"""

import time
from typing import NamedTuple

from fedeffect.data.omop import cdm
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.manifest import Access
from fedeffect.data.omop.tables import Among, Tables

_PEOPLE, _RANGES, _DAYS = 5000, 20, 91  # judgements
_SPARSE = 0.1  # a table with records for a smaller share of people is measured whole, as deaths always are
_PROBED = Among("person", "SELECT person FROM probed")


class Reach(NamedTuple):
    people: int  # that were looked at, and have a record
    ids: float  # the share of the ranges of ids in which it has any
    dates: float  # the share of the observed time that falls in quarters in which it has any
    rows: float  # of all the people
    storage: str | None  # as `Tables.storage`


def measure_reach(engine: Engine, tables: Tables, access: Access) -> tuple[int, dict[str, Reach]]:
    """With the number of people, since no share of them shows that they have dwindled."""
    engine.run(
        f"""CREATE TEMP TABLE probed AS SELECT *, ntile({_RANGES}) OVER (ORDER BY person) AS band FROM (
            SELECT person, count(*) OVER () AS everyone
            FROM (SELECT DISTINCT person FROM {tables.read(cdm.PERSON)}) ORDER BY hash(person) LIMIT {_PEOPLE}
        );
        CREATE TEMP TABLE reached (name VARCHAR, person BIGINT, band BIGINT, quarter INTEGER, n BIGINT)"""
    )
    engine.run(
        f"""CREATE TEMP TABLE quarters AS SELECT unnest(generate_series(
            greatest(first_day, 0) // {_DAYS}, least(last_day, $today) // {_DAYS}
        )) AS quarter FROM {tables.read(cdm.PERIOD, _PROBED)}""",
        today=int(time.time() // 86_400),
    )
    read = [cdm.PERIOD, cdm.DEATH, *(cdm.EVENTS[domain] for domain in access.domains)]
    whole = []
    for table in read:
        if table is not cdm.DEATH:
            _add(engine, table, tables.scan(table, _PROBED))
        seen = "(FROM reached WHERE name = $name)"
        share = f"SELECT count(DISTINCT person) / (SELECT count(*) + 1 FROM probed) FROM {seen}"
        if engine.rows(share, name=table.name)[0][0] < _SPARSE:
            whole.append(table)
            _add(engine, table, f"(FROM {tables.scan(table, None)} ANTI JOIN {seen} USING (person))")
    query = """WITH own AS (FROM reached WHERE name = $name)
        SELECT count(DISTINCT person), count(DISTINCT band) / (SELECT coalesce(max(band), 1) FROM probed), (
            SELECT coalesce(avg((quarter IN (SELECT quarter FROM own))::INT), 0) FROM quarters
        ), coalesce(sum(n), 0) * (SELECT if($is_whole, 1, coalesce(max(everyone) / count(*), 1)) FROM probed)
        FROM own"""
    found = {
        table.name: Reach._make(
            (*engine.rows(query, name=table.name, is_whole=table in whole)[0], tables.storage.get(table.name))
        )
        for table in read
    }
    [(people,)] = engine.rows("SELECT coalesce(max(everyone), 0) FROM probed")
    engine.run("DROP TABLE probed; DROP TABLE reached; DROP TABLE quarters")
    return people, found


def _add(engine: Engine, table: cdm.CdmTable, rows: str) -> None:
    quarter = f"day // {_DAYS}" if "day" in table.fields else "NULL"
    engine.run(
        f"""INSERT INTO reached SELECT $name, person, band, {quarter}, count(*) FROM {rows}
        ASOF JOIN (SELECT band, min(person) AS lowest FROM probed GROUP BY band) ON person >= lowest
        GROUP BY 2, 3, 4""",
        name=table.name,
    )
