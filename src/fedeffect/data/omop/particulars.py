"""Reads what a hospital must allow by name: race, ethnicity, care site, destinations and causes of death."""

from collections.abc import Iterator, Sequence

import numpy as np

from fedeffect.data.omop import cdm
from fedeffect.data.omop.accounts import ARMS, Count
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.matches import DESTINATION, in_sets
from fedeffect.data.omop.patients import EXPOSED, Dense
from fedeffect.data.omop.standard import maps_to, records_of, unplaced_among
from fedeffect.data.omop.tables import Among, Tables
from fedeffect.data.omop.vocabulary import Resolved
from fedeffect.study.omop import columns
from fedeffect.study.omop.design import Design

_ALL_BUT_FEW = 0.99  # of a set's patients. By the CDM's convention, a discharge to home has no destination


def find_labels(engine: Engine, tables: Tables, design: Design, dense: Dense) -> dict[str, tuple[str, ...]]:
    """Adds the design's columns of text to `dense`, and gives their levels. One that it lacks is left out."""
    found: dict[str, tuple[str, ...]] = {}
    for column in design.labelled:
        table = cdm.EVENTS["visit"] if column == columns.CARE_SITE else cdm.PERSON
        if not tables.has_throughout(table, column):
            continue
        query = _care_sites(tables) if column == columns.CARE_SITE else _grouped(engine, tables, column)
        rows, ids = engine.arrays(query).values()
        if column == columns.CARE_SITE:
            levels, codes = np.unique(ids.astype(str), return_inverse=True)  # in the order of text
            found[column] = tuple(f"id {each}" for each in levels.tolist())  # a numeral would be a number
        else:
            codes, found[column] = ids, tuple(columns.GROUPS[column])
        dense[column] = np.full(len(dense[columns.TREATED]), -1, np.float32)
        dense[column][rows] = codes
    return found


def _care_sites(tables: Tables) -> str:
    """That of the last visit to begin, among those that cover day 0."""
    fields = "person", "day", "last_day", "care_site"
    return f"""SELECT row, max((day, -care_site))[2] * -1
        FROM {records_of(tables, "visit", EXPOSED, fields=fields)} JOIN cohort USING (person)
        WHERE day0 BETWEEN day AND greatest(day, last_day) AND care_site <> 0 GROUP BY row"""


def _grouped(engine: Engine, tables: Tables, column: str) -> str:
    """Each row's place among the groups. A concept of no group is read as blank."""
    groups = columns.GROUPS[column].values()
    people = tables.read(cdm.PERSON, EXPOSED, fields=["person", column])
    lineage = tables.read(cdm.ANCESTOR, Among("ancestor", f"SELECT unnest({[*groups]})"))
    replaced = maps_to(tables, f"SELECT DISTINCT {column} FROM {people} WHERE {column} <> 0")
    return f"""WITH kinds AS (
            SELECT unnest({[*groups]}) AS ancestor, ancestor AS descendant
            UNION SELECT ancestor, descendant FROM {lineage}
        )
        SELECT row, min(list_position({[*groups]}, ancestor)) - 1
        FROM {people} JOIN cohort USING (person) LEFT JOIN {replaced} ON concept = {column}
            JOIN kinds ON descendant = coalesce(standard, {column})
        GROUP BY row"""


def count_unplaced(engine: Engine, tables: Tables, design: Design) -> Iterator[Count]:
    """In each arm, and in both: the patients whose race or ethnicity is blank for want of a mapping."""
    for column in design.labelled:
        if column in columns.GROUPS and tables.has_throughout(cdm.PERSON, column):
            people = tables.read(cdm.PERSON, EXPOSED, fields=["person", column])
            known = *cdm.UNSTATED, *columns.GROUPS[column].values()
            lost = unplaced_among(
                tables, f"SELECT DISTINCT {column} FROM {people} WHERE {column} NOT IN {known}"
            )
            for counts in engine.rows(
                f"""SELECT count(DISTINCT person) FILTER ({column} IN {lost}), count(DISTINCT person)
                FROM {people} JOIN {ARMS} USING (person) GROUP BY ROLLUP (treated) ORDER BY treated"""
            ):
                yield Count("unplaced concepts", None, counts[0], counts[1], column)


def count_blanks(engine: Engine, tables: Tables, design: Design, resolved: Resolved) -> Iterator[Count]:
    """In the whole database: the patients who have no destination or cause, for each set that reads one."""
    for name in design.named:
        for part in sorted(design.with_settings([name])) if name in resolved.members else ():
            if design.concepts[part].cause:
                blank = _blank(engine, tables, tables.read(cdm.DEATH, fields=["person", "cause"]), "cause")
                yield from (Count(why, name, *blank) for why in ("blank results", "results that may be lost"))
            if listed := design.concepts[part].discharged_to:
                among = Among("concept", f"SELECT concept FROM members WHERE {in_sets(design, [part])}")
                visits = records_of(tables, "visit", among, fields=["person", *cdm.DESTINATIONS])
                blank = _blank(engine, tables, visits, DESTINATION, listed)
                yield Count("blank results", name, *blank, share=_ALL_BUT_FEW)


def _blank(
    engine: Engine, tables: Tables, rows: str, field: str, listed: Sequence[int] = ()
) -> tuple[int, int]:
    """A concept that is not `listed`, is not standard and maps to nothing is as good as blank."""
    others = f"SELECT DISTINCT {field} FROM {rows} WHERE {field} NOT IN {(0, *listed)}"
    [(people, told)] = engine.rows(
        f"""SELECT count(DISTINCT person),
            count(DISTINCT person) FILTER ({field} <> 0 AND {field} NOT IN {unplaced_among(tables, others)})
        FROM {rows}"""
    )
    return people - told, people
