"""Runs criteria on a site's tables."""

from collections.abc import Iterable, Iterator
from contextlib import contextmanager

from fedeffect.data.omop import cdm
from fedeffect.data.omop.codesets import fetch_stored
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.tables import Tables
from fedeffect.study.omop.criteria.base import Table
from fedeffect.study.omop.definitions import Definitions
from fedeffect.study.omop.events import DOMAINS

EPISODE = "person, concept, day, last_day, domain, value, unit, position"
"""The columns of `matches` that follow its `place`."""
_PERIODS = f"""SELECT person, first_day AS day, {DOMAINS.index("observation")}::UTINYINT AS domain,
    coalesce(last_day, DATE '9999-12-31' - DATE '1970-01-01') AS last_day FROM {{}}"""


class SiteScope:
    """A `Scope`. A named set's episodes must be in the table `matches` before another reads them."""

    def __init__(self, engine: Engine, tables: Tables, definitions: Definitions) -> None:
        self._engine, self._tables = engine, tables
        self.places = {name: place for place, name in enumerate(definitions.sets)}
        self.tables: dict[str, str] = {}  # by their queries

    def episodes(self, name: str) -> str:
        return f"(SELECT {EPISODE} FROM matches WHERE place = {self.places[name]})"

    def records(self, table: Table, concepts: str, is_by_source: bool) -> str:
        if table == "death":
            return self._once(cdm.DEATH, "FROM {}")
        if table == "observation_period":
            return self._once(cdm.PERIOD, _PERIODS)
        place = self.places.get(concepts, -1)
        return f"(FROM stored_{table} WHERE place = {place} AND is_by_source = {is_by_source})"

    def members(self, name: str) -> str:
        return f"(SELECT concept FROM codesets WHERE place = {self.places[name]})"

    def people(self) -> str:
        return self._once(
            cdm.PERSON, "SELECT person, min(sex) AS sex, min(born) AS born FROM {} GROUP BY person"
        )

    def kept(self, query: str) -> str:
        if query not in self.tables:
            name = f"kept_{len(self.tables)}"
            self._engine.run(f"CREATE TEMP TABLE {name} AS {query}")
            self.tables[query] = name
        return self.tables[query]

    def _once(self, table: cdm.CdmTable, query: str) -> str:
        if table.name not in self.tables:
            self.tables[table.name] = self.kept(query.format(self._tables.read(table)))
        return self.tables[table.name]


@contextmanager
def site_scope(
    engine: Engine, tables: Tables, definitions: Definitions, names: Iterable[str]
) -> Iterator[SiteScope]:
    """For the criteria of these sets. It needs the tables `codesets` and `barred`."""
    scope = SiteScope(engine, tables, definitions)
    fetch_stored(engine, tables, scope.places, {read for name in names for read in definitions.reads(name)})
    yield scope
    if scope.tables:
        engine.run("; ".join(f"DROP TABLE {name}" for name in {*scope.tables.values()}))
