"""The one way to read a site's events: under their standard concepts, wherever the vocabulary gives those.

A record may keep a concept that has since been retired, or have concept 0 beside a source concept that has
since been mapped. It is read as a fresh conversion would write it, with a row for each concept it maps to.

`prepare` leaves the table `unplaced (concept)`, of those that are not standard and map to nothing. It also
leaves three macros of a day: `is_never`, `is_usual_filler`, and `is_undated`, which also knows the dates
that this site's own tables write for unknown.
"""

from collections.abc import Collection, Iterable
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedeffect.data.omop import cdm
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.tables import Among, Tables
from fedeffect.study.omop.domains import Domain


def day_of(date: str) -> int:
    return int(np.datetime64(date, "D").astype(int))


_DAYS_ZERO = tuple(map(day_of, ("1970-01-01", "1969-12-31", "1960-01-01", "1959-12-31")))
"""Of Unix and of SAS, in any time zone."""


class Calendar(NamedTuple):
    never: int  # the first day that stands for it
    fillers: tuple[int, ...] = ()  # which this site's own tables write for unknown

    def is_undated(self, days: NDArray[Any]) -> NDArray[np.bool_]:
        found = (days <= cdm.LONG_AGO) | (days >= self.never)
        for day in (*_DAYS_ZERO, *self.fillers):
            found |= days == day
        return found


class Unplaced(NamedTuple):
    """The people who have, in one table, a record whose concept no ancestor can reach.

    It is not standard and maps to nothing, or else it has no row in concept_ancestor.
    """

    people: int
    retired: int  # with the commonest such concept that the table concept_relationship might place


def records_of(
    tables: Tables,
    domain: Domain,
    among: Among | None,
    people: Among | None = None,
    *,
    fields: Collection[str] | None = None,
) -> str:
    """As `Tables.read`, of that domain's table. `among` is of concepts, source concepts or people."""
    return tables.read(cdm.EVENTS[domain], among, people, fields, as_stored=False)


def calendar_of(tables: Tables, domains: Iterable[Domain]) -> Calendar:
    dated = filter(tables.has_rows, (cdm.DEATH, *(cdm.EVENTS[domain] for domain in domains)))
    fillers = (tables.store.arrays(f"{table.name}.fillers")[0].tolist() for table in dated)
    return Calendar(int(tables.store.arrays("never").item()), tuple(day for own in fillers for day in own))


def prepare(engine: Engine, tables: Tables, domains: Collection[Domain]) -> dict[Domain, Unplaced]:
    never, fillers = calendar_of(tables, domains)
    engine.run(
        f"""CREATE TEMP MACRO is_never(day) AS day >= {never};
        CREATE TEMP MACRO is_usual_filler(day) AS
            coalesce(day <= {cdm.LONG_AGO} OR day IN {_DAYS_ZERO} OR is_never(day), true);
        CREATE TEMP MACRO is_undated(day) AS
            is_usual_filler(day){"".join(f" OR day = {day}" for day in fillers)}"""
    )
    names = {domain: cdm.EVENTS[domain].name for domain in domains if tables.has_rows(cdm.EVENTS[domain])}
    unplaced = (tables.store.arrays(f"{name}.unplaced")[0].tolist() for name in names.values())
    engine.put("unplaced", {"concept": sorted({concept for own in unplaced for concept in own})})
    counted = {domain: tables.store.arrays(f"{name}.orphans")[0].tolist() for domain, name in names.items()}
    return {domain: Unplaced(*counts) for domain, counts in counted.items() if any(counts)}


def describe_people(engine: Engine, tables: Tables, among: Among) -> None:
    """Leaves the table `persons (person, born, births, sex)`. Repeated rows give the least of each value."""
    engine.put("sexes", dict(zip(("stored", "standard"), tables.store.arrays("sexes"), strict=True)))
    engine.run(
        f"""CREATE TEMP TABLE persons AS SELECT person, min(born) AS born, count(DISTINCT born) AS births,
            min(coalesce(standard, sex)) FILTER (coalesce(standard, sex) IN {cdm.SEX_CONCEPTS}) AS sex
        FROM {tables.read(cdm.PERSON, among)} LEFT JOIN sexes ON stored = sex GROUP BY person;
        DROP TABLE sexes"""
    )


def maps_to(tables: Tables, concepts: str) -> str:
    """A subquery of each `concept` of that query, and the `standard` ones that have taken its place."""
    return f"""(SELECT DISTINCT concept, other AS standard
        FROM {tables.read(cdm.RELATIONSHIP, Among("concept", concepts))}
        WHERE kind IN {cdm.MAPPINGS} AND withdrawn IS NULL AND other <> 0
        QUALIFY kind = max(kind) OVER (PARTITION BY concept))"""


def unplaced_among(tables: Tables, concepts: str) -> str:
    """A subquery of those of that query's concepts that are not standard, and map to nothing."""
    if not tables.has(cdm.CONCEPT, "standard"):
        return "(SELECT 0 WHERE false)"
    described = tables.read(cdm.CONCEPT, Among("concept", concepts), fields=["concept", "standard"])
    return f"""({concepts} EXCEPT SELECT concept FROM {described} WHERE standard NOTNULL
        EXCEPT SELECT concept FROM {maps_to(tables, concepts)})"""


def with_retired(tables: Tables, concepts: str, stored: str) -> str:
    """A subquery of the first query's concepts, and of those of the second that map to them."""
    return f"({concepts} UNION SELECT concept FROM {maps_to(tables, stored)} WHERE standard IN ({concepts}))"
