"""Runs criteria on a site's tables."""

from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager

from fedeffect.data.omop import cdm
from fedeffect.data.omop.codesets import cdm_table, fetch_stored
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.standard import with_retired
from fedeffect.data.omop.tables import Among, Tables
from fedeffect.study.omop.criteria.base import Read, Table
from fedeffect.study.omop.definitions import Definitions, is_helper
from fedeffect.study.omop.domains import DOMAINS

EPISODE = "person, concept, day, last_day, domain, value, unit, position"
"""The columns of `matches` that follow its `place`."""
_PERIODS = f"""SELECT person, id, first_day AS day, {DOMAINS.index("observation")}::UTINYINT AS domain,
    coalesce(last_day, DATE '9999-12-31' - DATE '1970-01-01') AS last_day FROM {{}}"""


class SiteScope:
    """A `Scope`. A named set's episodes must be in the table `matches` before another reads them."""

    def __init__(
        self, engine: Engine, tables: Tables, definitions: Definitions, people: Among | None
    ) -> None:
        self._engine, self._tables, self._people = engine, tables, people
        self.places = {name: place for place, name in enumerate(definitions.sets)}
        self.tables: dict[str, str] = {}  # by their queries

    def episodes(self, name: str) -> str:
        return f"(SELECT {EPISODE} FROM matches WHERE place = {self.places[name]})"

    def records(self, table: Table, concepts: str, is_by_source: bool) -> str:
        if table == "death":
            return self._once(cdm.DEATH, "SELECT person, person AS id, day, cause FROM {}", None)
        if table == "observation_period":
            return self._once(cdm.PERIOD, _PERIODS, self._people)
        place = self.places.get(concepts, -1)
        return f"(FROM stored_{table} WHERE place = {place} AND is_by_source = {is_by_source})"

    def members(self, name: str) -> str:
        table = "codesets" if is_helper(name) else "members"
        return f"(SELECT concept FROM {table} WHERE place = {self.places[name]})"

    def causes(self, name: str) -> str:
        stored = f"SELECT DISTINCT cause FROM {self.records('death', '', False)} WHERE cause <> 0"
        return with_retired(self._tables, f"FROM {self.members(name)}", stored)

    def people(self) -> str:
        return self._once(
            cdm.PERSON,
            "SELECT person, min(sex) AS sex, min(born) AS born FROM {} GROUP BY person",
            self._people,
        )

    def kept(self, query: str) -> str:
        if query not in self.tables:
            name = f"kept_{len(self.tables)}"
            self._engine.run(f"CREATE TEMP TABLE {name} AS {query}")
            self.tables[query] = name
        return self.tables[query]

    def _once(self, table: cdm.CdmTable, query: str, people: Among | None) -> str:
        if table.name not in self.tables:
            self.tables[table.name] = self.kept(query.format(self._tables.read(table, people)))
        return self.tables[table.name]


@contextmanager
def site_scope(
    engine: Engine,
    tables: Tables,
    definitions: Definitions,
    names: Iterable[str],
    people: Among | None = None,
) -> Iterator[SiteScope]:
    """For the criteria of these sets, among those people or all. It needs `codesets`."""
    cohorts = [name for name in names if definitions.sets[name].cohort]
    places = {name: place for place, name in enumerate(definitions.sets)}
    origins = {read for name in cohorts for read in definitions.origins(name)}
    people = people or _with_any(tables, places, origins)
    scope = SiteScope(engine, tables, definitions, people)
    reads = {read for name in cohorts for read in definitions.reads(name)}
    stored = fetch_stored(engine, tables, places, reads, people)
    yield scope
    for name in {*stored, *scope.tables.values()}:
        engine.run(f"DROP TABLE {name}")


def _with_any(tables: Tables, places: Mapping[str, int], origins: set[Read]) -> Among | None:
    """Nobody else can have an episode, so nobody else's other records need be read."""
    if not origins or not all(read.concepts for read in origins):
        return None
    parts = []
    for table, is_by_source in {(read.table, read.is_by_source) for read in origins if read.table}:
        own = [
            places[read.concepts]
            for read in origins
            if (read.table, read.is_by_source) == (table, is_by_source)
        ]
        among = Among(
            "source" if is_by_source else "concept",
            f"SELECT concept FROM codesets WHERE list_contains({own}, place)",
        )
        parts.append(f"FROM {tables.read(cdm_table(table), among, fields=['person'])}")
    return Among("person", " UNION ".join(parts))
