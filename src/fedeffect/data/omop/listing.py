"""Lists the episodes of one ATLAS cohort definition, with the queries that a study would use."""

from collections.abc import Iterator
from typing import Any

from numpy.typing import NDArray

from fedeffect.data.omop import cdm
from fedeffect.data.omop.codesets import cdm_table, expand_codesets, lacking_column
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.episodes import site_scope
from fedeffect.data.omop.manifest import Access
from fedeffect.data.omop.standard import prepare
from fedeffect.data.omop.tables import Tables
from fedeffect.data.omop.vocabulary import names_of
from fedeffect.data.sources.source import TableError
from fedeffect.study.omop.criteria.base import query_of
from fedeffect.study.omop.definitions import Definitions, with_helpers
from fedeffect.study.omop.sets import Cohort

_NAME = "cohort"
_BATCH_ROWS = 1 << 16


def listed_episodes(engine: Engine, tables: Tables, cohort: Cohort) -> Iterator[dict[str, NDArray[Any]]]:
    """Each `person`, `day` and `last_day`, in order. Raises `TableError` for what the tables cannot tell."""
    definitions = Definitions(with_helpers({_NAME: cohort.as_set()}))
    definitions.check()
    tables.store.check(Access())
    _check(tables, definitions)
    prepare(engine, tables, ())
    places = {name: place for place, name in enumerate(definitions.sets)}
    expand_codesets(engine, tables, {places[name]: each for name, each in definitions.codesets.items()})
    with site_scope(engine, tables, definitions, [_NAME]) as scope:
        episodes = query_of(cohort.criteria, scope)
        engine.run(f"CREATE TEMP TABLE listed AS SELECT person, day, last_day FROM {episodes}")
    return engine.batches("FROM listed ORDER BY ALL", _BATCH_ROWS)


def unknown_concepts(engine: Engine, tables: Tables, cohort: Cohort) -> list[int]:
    """The ids that it lists and the vocabulary lacks. They stand for nothing."""
    ids = sorted({concept for each in cohort.codesets.values() for concept in each.ids})
    return sorted({*ids} - names_of(engine, tables, ids).keys()) if tables.has(cdm.CONCEPT) else []


def _check(tables: Tables, definitions: Definitions) -> None:
    codesets = definitions.codesets.values()
    needed = [cdm.ANCESTOR] * any(each.include or each.exclude for each in codesets)
    needed += [cdm.RELATIONSHIP] * any(each.mapped.ids for each in codesets)
    reads = [read for read in definitions.reads(_NAME) if read.table]
    for table in (*needed, *(cdm_table(read.table) for read in reads if read.table)):
        if not tables.has(table):
            raise TableError(
                f"The definition reads the table {table.name}, which is absent or cannot be read."
            )
    for read in reads:
        if column := lacking_column(tables, read):
            raise TableError(f"The definition reads the column {column}, which is absent or cannot be read.")
