"""Works out, as a store is loaded, whatever depends on no study. It puts these arrays in the store.

| Name | Arrays |
|---|---|
| `people` | The ids in the table person, in rising order |
| `never` | The first day that stands for never |
| `sexes` | Each stored concept of a sex that has been replaced, and its standard one |
| `concepts` | Those of all events, and their ancestors, in the order of their hashes |
| `ancestry` | The places among those of each concept of an event, and of each of its ancestors |
| `TABLE.meanings` | As `Meanings` |
| `TABLE.places` | The place among the `concepts` of each meaning |
| `TABLE.unplaced` | Its concepts that are not standard, and map to nothing |
| `TABLE.orphans` | As `Unplaced` |
| `TABLE.days` | Each of its days, and that day's records. One may be `NO_DAY` |
| `TABLE.fillers` | The days that it seems to write for unknown, by the test that a flat table's columns get |
| `visits` | Each kind of visit, and whether most of those with an end last a night |
"""

import numpy as np

from fedeffect.data.omop import cdm
from fedeffect.data.omop.arrays import Whole, added_up, run_starts
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.history import MOST_CONCEPTS
from fedeffect.data.omop.pages import NO_DAY
from fedeffect.data.omop.standard import Calendar, day_of, maps_to
from fedeffect.data.omop.stretches import Stretch
from fedeffect.data.omop.tables import Among, Tables
from fedeffect.data.sources.source import TableError
from fedeffect.dictionary.fillers import filler_date
from fedeffect.exact.sparse import concept_hashes

_NEVER, _SHIFTED_NEVER = day_of("2099-01-01"), day_of("2900-01-01")
_SHIFTED = day_of("2070-01-01")
"""Dates were moved on to hide them, as MIMIC's are, if over one period in 100 starts after this."""
_ENDS = (_NEVER, day_of("2099-12-31"), day_of("2100-01-01"))


def derive(engine: Engine, tables: Tables) -> None:
    store = tables.store
    filled = [
        table
        for table in cdm.EVENTS.values()
        if table.name not in store.index.faults and tables.has_rows(table)
    ]
    people = np.concatenate([np.zeros(0, np.int64), *(keys for keys, _ in tables.keys(cdm.PERSON))])
    store.put("people", people[run_starts(people)])
    [(is_shifted,)] = engine.rows(
        f"""SELECT 100 * count(*) FILTER (
            first_day BETWEEN {_SHIFTED} AND {_SHIFTED_NEVER} AND first_day NOT IN {_ENDS}
        ) > count(*) FROM {tables.read(cdm.PERIOD, fields=["first_day"])}"""
    )
    calendar = Calendar(_SHIFTED_NEVER if is_shifted else _NEVER)
    store.put("never", np.array([calendar.never]))
    for table in (cdm.DEATH, *filled):
        pages = tables.pages(table)
        whole = [Stretch(store.folder / table.name, pages[at : at + 4]) for at in range(0, len(pages), 4)]
        days, records = added_up(engine.ahead(Stretch.count_days, whole))
        store.put(f"{table.name}.days", days, records)
        is_dated = ~calendar.is_undated(days)
        filler = filler_date(days[is_dated], records[is_dated])
        store.put(f"{table.name}.fillers", np.array([] if filler is None else [filler]))
    _map(engine, tables, filled)
    _place(engine, tables, filled)
    for at, table in enumerate(filled):
        _count_orphans(engine, tables, table, at)
    if cdm.EVENTS["visit"] in filled:
        _sort_visits(tables, calendar)


def _map(engine: Engine, tables: Tables, filled: list[cdm.CdmTable]) -> None:
    """A record's own concept decides before its source concept does. It leaves `known` and `meanings`."""
    engine.run(
        f"""CREATE TEMP TABLE codings AS SELECT DISTINCT -1::BIGINT AS place, 0::BIGINT AS code,
            sex AS stored, 0::BIGINT AS source
        FROM {tables.read(cdm.PERSON, fields=["sex"])} WHERE sex <> 0"""
    )
    for at, table in enumerate(filled):
        code, stored, source, *_ = tables.meanings(table, as_stored=True)
        engine.put(
            "codings", {"place": np.full(len(code), at), "code": code, "stored": stored, "source": source}
        )
    coded = "SELECT stored FROM codings UNION SELECT source FROM codings"
    is_told = tables.has(cdm.CONCEPT, "standard")
    described = tables.read(cdm.CONCEPT, Among("concept", coded), fields=["concept", "standard"])
    engine.run(
        f"""CREATE TEMP TABLE known AS SELECT concept, standard IS NOT NULL AS is_standard
            FROM {described} WHERE concept <> 0 AND {is_told};
        CREATE TEMP TABLE maps AS SELECT concept, concept AS standard FROM known WHERE is_standard;
        CREATE TEMP TABLE doubted AS FROM codings WHERE stored NOT IN (SELECT concept FROM maps)
            AND CASE WHEN stored = 0 THEN source <> 0 ELSE {is_told} END"""
    )
    replaced = maps_to(tables, "SELECT stored FROM doubted UNION SELECT source FROM doubted")
    engine.run(
        f"""INSERT INTO maps FROM {replaced} ANTI JOIN maps USING (concept);
        CREATE TEMP TABLE mapped AS SELECT DISTINCT stored, source, standard FROM doubted JOIN maps
            ON concept = CASE WHEN stored IN (SELECT concept FROM maps) THEN stored ELSE source END;
        DELETE FROM doubted WHERE stored = 0 OR (stored, source) IN (SELECT stored, source FROM mapped);
        DELETE FROM mapped
            WHERE (stored, source) IN (SELECT stored, source FROM mapped WHERE stored = standard);
        CREATE TEMP TABLE meanings AS SELECT place, code, stored, source,
            coalesce(standard, stored) AS concept, standard IS NOT NULL AS is_mapped_anew
        FROM codings LEFT JOIN mapped USING (stored, source)"""
    )
    sexes = "SELECT stored, concept FROM meanings WHERE place = -1 AND is_mapped_anew ORDER BY ALL"
    tables.store.put("sexes", *engine.arrays(sexes).values())
    for at, table in enumerate(filled):
        for name, query in (
            ("meanings", "SELECT * EXCLUDE (place) FROM meanings"),
            ("unplaced", "SELECT DISTINCT stored FROM doubted"),
        ):
            found = engine.arrays(f"{query} WHERE place = {at} ORDER BY ALL")
            tables.store.put(f"{table.name}.{name}", *found.values())


def _place(engine: Engine, tables: Tables, filled: list[cdm.CdmTable]) -> None:
    """It leaves `lineage`. Concept 0 has a place, but no ancestor."""
    held = "SELECT DISTINCT concept FROM meanings WHERE place >= 0"
    engine.run(f"ALTER TABLE {tables.read(cdm.ANCESTOR, Among('descendant', held))} RENAME TO lineage")
    descendants, ancestors = engine.arrays(
        f"""SELECT descendant, ancestor FROM lineage WHERE ancestor <> 0 AND descendant <> 0
        UNION SELECT concept, concept FROM ({held})"""
    ).values()
    concepts = np.unique(ancestors)
    if len(concepts) > MOST_CONCEPTS:
        raise TableError(f"The records have over {MOST_CONCEPTS:,} different concepts.")
    order = np.argsort(concept_hashes(concepts))
    by_id = np.argsort(order)

    def places(ids: Whole) -> Whole:
        return by_id[np.searchsorted(concepts, ids)]

    pairs = np.sort(places(descendants) << 32 | places(ancestors))
    tables.store.put("concepts", concepts[order])
    tables.store.put("ancestry", pairs >> 32, pairs & 0xFFFFFFFF)
    for table in filled:
        tables.store.put(f"{table.name}.places", places(tables.meanings(table).concept))


def _count_orphans(engine: Engine, tables: Tables, table: cdm.CdmTable, at: int) -> None:
    orphans, is_retired = engine.arrays(
        f"""SELECT stored, stored IN (SELECT concept FROM known WHERE NOT is_standard) FROM (
            SELECT stored FROM doubted WHERE place = {at}
            UNION SELECT stored FROM codings WHERE place = {at} AND {tables.has_rows(cdm.ANCESTOR)}
                AND stored IN (SELECT concept FROM known WHERE is_standard)
                AND stored NOT IN (SELECT descendant FROM lineage)
        ) ORDER BY stored"""
    ).values()
    concepts = tables.meanings(table).concept
    places, people, patients = np.searchsorted(orphans, concepts), 0, np.zeros(len(orphans), np.int64)
    for picks in tables.picks(table, wanted=np.isin(concepts, orphans)):
        if picks.keys is not None:
            people += len(run_starts(picks.owners))
            pairs = np.sort(places[picks.meanings] << 32 | picks.owners)
            patients += np.bincount(pairs[run_starts(pairs)] >> 32, minlength=len(orphans))
    retired = 0 if tables.has_rows(cdm.RELATIONSHIP) else patients[is_retired].max(initial=0)
    tables.store.put(f"{table.name}.orphans", np.array([people, retired]))


def _sort_visits(tables: Tables, calendar: Calendar) -> None:
    table = cdm.EVENTS["visit"]
    kinds, places = np.unique(tables.meanings(table).concept, return_inverse=True)
    votes = np.zeros(len(kinds))
    for picks in tables.picks(table):
        ends, filled = picks.stretch.whole("last_day", picks.rows)
        is_never = ends >= calendar.never
        is_told = ((picks.days != NO_DAY) | is_never) & (filled is None or filled)
        lasts = (ends > picks.days) & ~is_never
        votes += np.bincount(places[picks.meanings], is_told * (2 * lasts - 1), len(kinds))
    tables.store.put("visits", kinds, votes > 0)
