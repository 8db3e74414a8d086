"""The one way to read a site's events: under their standard concepts, wherever the vocabulary gives those.

A record may keep a concept that has since been retired, or have concept 0 beside a source concept that has
since been mapped. It is read as a fresh conversion would write it, with a row for each concept it maps to.

`prepare` leaves the tables `meanings (stored, source, standard)` for such records, and `unplaced (concept)`
for the concepts that are not standard and map to nothing. It also leaves three macros of a day: `is_never`,
`is_usual_filler`, and `is_undated`, which also knows the dates that this site's own tables write for unknown.
"""

from collections.abc import Iterable, Iterator
from typing import Any, NamedTuple

from numpy.typing import NDArray

from fedeffect.data.omop import cdm
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.tables import Among, Tables
from fedeffect.dictionary.fillers import filler_date
from fedeffect.exact.message import sha256
from fedeffect.study.omop.events import DOMAINS, Domain

_LONG_AGO = "1900-01-01"
_DAYS_ZERO = ("1970-01-01", "1969-12-31", "1960-01-01", "1959-12-31")
"""Of Unix and of SAS, in any time zone."""
_NEVER, _SHIFTED_NEVER = "2099-01-01", "2900-01-01"
_SHIFTED = "2070-01-01"
"""Dates were moved on to hide them, as MIMIC's are, if over one period in 100 starts after this."""


class Unplaced(NamedTuple):
    """The people who have, in one table, a record whose concept no ancestor can reach.

    It is not standard and maps to nothing, or else it has no row in concept_ancestor.
    """

    people: int
    retired: int  # with the commonest such concept that the table concept_relationship might place


class _Mapping(NamedTuple):
    meanings: dict[str, NDArray[Any]]
    concepts: dict[str, NDArray[Any]]
    unplaced: dict[Domain, Unplaced]
    fillers: list[int]


def records_of(
    tables: Tables,
    domain: Domain,
    among: Among | None,
    people: Among | None = None,
    *,
    as_stored: bool = False,
    is_kept: bool = True,
) -> str:
    """A subquery with the fields of that domain's table, and the concept that was `stored`.

    Its `concept` is 0 if it has none. `among` is of concepts, source concepts or people. If they are read
    `as_stored`, no concept is mapped, and each record has one row.
    """
    if among and among.field == "concept" and not as_stored:
        former = f"SELECT stored FROM meanings WHERE standard IN ({among.query})"
        among = Among("concept", f"({among.query}) UNION {former}")
    rows = (tables.read if is_kept else tables.scan)(cdm.EVENTS[domain], among)
    return f"""(SELECT events.* REPLACE (coalesce(standard, concept, 0) AS concept), concept AS stored,
        standard IS NOT NULL AS is_mapped_anew FROM {rows} events
        LEFT JOIN meanings ON NOT {as_stored} AND meanings.stored = coalesce(concept, 0)
            AND meanings.source = coalesce(events.source, 0)
        {f"WHERE person IN ({people.query})" if people else ""})"""


def prepare(engine: Engine, tables: Tables, domains: Iterable[Domain]) -> dict[Domain, Unplaced]:
    """The tables are looked over once for all studies."""
    _define_dates(engine, tables)
    filled = [domain for domain in domains if tables.has_rows(cdm.EVENTS[domain])]
    key = "meanings", state_of(tables, filled)
    if found := tables.counts.get(key):
        engine.put("meanings", found.meanings)
        engine.put("unplaced", found.concepts)
    else:
        found = tables.counts[key] = _mapping(engine, tables, filled)
    fillers = "".join(f" OR day = {day}" for day in found.fillers)
    engine.run(f"CREATE TEMP MACRO is_undated(day) AS is_usual_filler(day){fillers}")
    return dict(found.unplaced)


def describe_people(engine: Engine, tables: Tables, among: Among) -> None:
    """Leaves the table `persons (person, born, births, sex)`. Repeated rows give the least of each value."""
    engine.run(
        f"""CREATE TEMP TABLE persons AS SELECT person, min(born) AS born, count(DISTINCT born) AS births,
            min(coalesce(standard, sex)) FILTER (list_contains($sexes, coalesce(standard, sex))) AS sex
        FROM {tables.read(cdm.PERSON, among)} LEFT JOIN meanings ON stored = sex AND source = 0
        GROUP BY person""",
        sexes=list(cdm.SEX_CONCEPTS),
    )


def state_of(tables: Tables, domains: Iterable[Domain]) -> str:
    """A hash of the parts that decide those domains' records, and whose they are."""
    read = [cdm.PERSON, cdm.PERIOD, cdm.DEATH, cdm.CONCEPT, *(cdm.EVENTS[domain] for domain in domains)]
    return sha256(repr([(table.name, *tables.parts(table)) for table in (*read, cdm.RELATIONSHIP)]).encode())


def maps_to(tables: Tables, concepts: str) -> str:
    """A subquery of each `concept` of that query, and the `standard` ones that have taken its place."""
    return f"""(SELECT DISTINCT concept, other AS standard
        FROM {tables.read(cdm.RELATIONSHIP, Among("concept", concepts))}
        WHERE kind IN ('Maps to', 'Concept replaced by') AND withdrawn IS NULL AND other <> 0
        QUALIFY kind = max(kind) OVER (PARTITION BY concept))"""


def _day(date: str) -> str:
    return f"(DATE '{date}' - DATE '1970-01-01')"


def _define_dates(engine: Engine, tables: Tables) -> None:
    fillers = ", ".join(map(_day, (_NEVER, "2099-12-31", "2100-01-01")))
    [(is_shifted,)] = engine.rows(
        f"""SELECT 100 * count(*) FILTER (
            first_day BETWEEN {_day(_SHIFTED)} AND {_day(_SHIFTED_NEVER)} AND first_day NOT IN ({fillers})
        ) > count(*) FROM {tables.read(cdm.PERIOD)}"""
    )
    engine.run(
        f"""CREATE TEMP MACRO is_never(day) AS day >= {_day(_SHIFTED_NEVER if is_shifted else _NEVER)};
        CREATE TEMP MACRO is_usual_filler(day) AS coalesce(
            day <= {_day(_LONG_AGO)} OR day IN ({", ".join(map(_day, _DAYS_ZERO))}) OR is_never(day), true
        )"""
    )


def _mapping(engine: Engine, tables: Tables, domains: list[Domain]) -> _Mapping:
    """A record's own concept decides before its source concept does."""
    engine.run(
        f"""CREATE TEMP TABLE codings AS SELECT DISTINCT NULL::INT AS domain, sex AS stored,
            0::BIGINT AS source
        FROM {tables.read(cdm.PERSON)} WHERE sex <> 0"""
    )
    for domain in domains:
        engine.run(
            f"""INSERT INTO codings SELECT DISTINCT {DOMAINS.index(domain)}, coalesce(concept, 0),
            coalesce(source, 0) FROM {tables.scan(cdm.EVENTS[domain], None)}"""
        )
    coded = "SELECT stored FROM codings UNION SELECT source FROM codings"
    is_told = tables.has(cdm.CONCEPT, "standard")
    engine.run(
        f"""CREATE TEMP TABLE known AS SELECT concept, standard IS NOT NULL AS is_standard
            FROM {tables.read(cdm.CONCEPT, Among("concept", coded))} WHERE concept <> 0 AND {is_told};
        CREATE TEMP TABLE orphans AS SELECT domain, stored AS concept FROM codings
            WHERE stored IN (SELECT concept FROM known WHERE is_standard) AND {tables.has_rows(cdm.ANCESTOR)}
                AND stored NOT IN (SELECT descendant FROM
                    {tables.read(cdm.ANCESTOR, Among("descendant", coded))});
        DELETE FROM codings WHERE stored IN (SELECT concept FROM known WHERE is_standard)
            OR (stored = 0 AND source = 0) OR (stored <> 0 AND NOT {is_told})"""
    )
    engine.run("CREATE TEMP TABLE maps AS SELECT concept, concept AS standard FROM known WHERE is_standard")
    if engine.rows("FROM codings LIMIT 1"):
        engine.run(f"INSERT INTO maps FROM {maps_to(tables, coded)} ANTI JOIN maps USING (concept)")
    engine.run(
        """CREATE TEMP TABLE meanings AS SELECT DISTINCT stored, source, standard FROM codings JOIN maps
            ON concept = CASE WHEN stored IN (SELECT concept FROM maps) THEN stored ELSE source END;
        DELETE FROM codings WHERE stored = 0 OR (stored, source) IN (SELECT stored, source FROM meanings);
        DELETE FROM meanings
            WHERE (stored, source) IN (SELECT stored, source FROM meanings WHERE stored = standard);
        CREATE TEMP TABLE unplaced AS SELECT DISTINCT stored AS concept FROM codings WHERE domain NOTNULL;
        INSERT INTO orphans SELECT domain, stored FROM codings"""
    )
    held = engine.rows("SELECT DISTINCT domain FROM orphans WHERE domain IS NOT NULL ORDER BY domain")
    unplaced = {DOMAINS[at]: _unplaced(engine, tables, DOMAINS[at]) for (at,) in held}
    engine.run("DROP TABLE codings; DROP TABLE known; DROP TABLE maps; DROP TABLE orphans")
    fillers = [*_fillers(engine, tables, [cdm.DEATH, *(cdm.EVENTS[domain] for domain in domains)])]
    return _Mapping(engine.arrays("FROM meanings"), engine.arrays("FROM unplaced"), unplaced, fillers)


def _fillers(engine: Engine, tables: Tables, dated: list[cdm.CdmTable]) -> Iterator[int]:
    """The dates that seem to stand for unknown, by the test that a flat table's columns get."""
    for table in dated:
        days, records = engine.arrays(
            f"""SELECT day, count(*) FROM {tables.scan(table, None)} WHERE NOT is_usual_filler(day)
            GROUP BY day ORDER BY day"""
        ).values()
        if (filler := filler_date(days, records)) is not None:
            yield int(filler)


def _unplaced(engine: Engine, tables: Tables, domain: Domain) -> Unplaced:
    rows = records_of(tables, domain, Among("concept", "SELECT concept FROM orphans"), is_kept=False)
    [(people, retired)] = engine.rows(
        f"""SELECT coalesce(max(people), 0),
            coalesce(max(people) FILTER (concept IN (SELECT concept FROM known WHERE NOT is_standard)), 0)
        FROM (
            SELECT concept, count(DISTINCT person) AS people FROM {rows} SEMI JOIN orphans USING (concept)
            GROUP BY ROLLUP (concept)
        )"""
    )
    return Unplaced(people, 0 if tables.has_rows(cdm.RELATIONSHIP) else retired)
