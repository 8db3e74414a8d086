"""Finds, in the whole database, the records of the concept sets that need more than a concept and a date.

It leaves the table `matches (place, person, day, last_day, domain, value, unit)`. A death has no domain.
"""

from collections.abc import Iterable

from fedeffect.data.omop import cdm
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.fields import fault_of
from fedeffect.data.omop.manifest import Problem, Unusable
from fedeffect.data.omop.tables import Among, Tables
from fedeffect.data.omop.vocabulary import Resolved
from fedeffect.study.omop.design import Design
from fedeffect.study.omop.events import DOMAINS, Domain

_LAST_DAYS: dict[Domain, str] = {
    "drug": f"""CASE WHEN last_day BETWEEN day AND {cdm.NEVER - 1} OR last_day = {cdm.UNREAD} THEN last_day
        WHEN supply > 0 AND supply < 1e9 THEN day + ceil(supply)::BIGINT - 1
        ELSE greatest(day, last_day) END""",
    "visit": "greatest(day, last_day)",
}


def find_matches(engine: Engine, tables: Tables, design: Design, resolved: Resolved) -> None:
    lasting = design.lasting
    others = {*design.qualified, *design.censoring, *lasting}.difference(design.arms, resolved.problems)
    names = {*design.arms, *others}
    engine.run(
        """CREATE TEMP TABLE matches (
            place SMALLINT, person BIGINT, day INTEGER, last_day BIGINT, domain UTINYINT,
            value FLOAT, unit BIGINT
        )"""
    )
    for domain in resolved.domains_of(names):
        table = cdm.EVENTS[domain]
        among = Among("concept", f"SELECT concept FROM members WHERE {in_sets(design, names)}")
        last_day = _LAST_DAYS.get(domain, "day") if domain in resolved.domains_of(lasting) else "day"
        engine.run(
            f"""INSERT INTO matches SELECT place, person, day, {last_day}, $domain, {value_and_unit(table)}
            FROM {tables.read(table, among)}
                JOIN (FROM members WHERE {in_sets(design, names)}) USING (concept)
            WHERE day IS NOT NULL AND person IS NOT NULL AND {_has_result(design, table)}""",
            domain=DOMAINS.index(domain),
        )
        if engine.rows(f"FROM matches WHERE last_day = {cdm.UNREAD} AND {in_sets(design, lasting)} LIMIT 1"):
            raise Unusable(Problem(f"The site's column {fault_of(table, 'last_day')}"))
    _add_deaths(engine, tables, design, [name for name in others if design.concepts[name].death == "during"])
    _keep_during(engine, design)
    _add_deaths(engine, tables, design, [name for name in others if design.concepts[name].death is True])


def in_sets(design: Design, names: Iterable[str]) -> str:
    """A condition on `place`."""
    places = ", ".join(map(str, design.places(names)))
    return f"place IN ({places})" if places else "false"


def value_and_unit(table: cdm.CdmTable) -> str:
    if "value" not in table.fields:
        return "NULL, NULL"
    return "CASE WHEN isfinite(try_cast(value AS FLOAT)) THEN value::FLOAT + 0 END, coalesce(unit, 0)"


def _has_result(design: Design, table: cdm.CdmTable) -> str:
    cases = [
        f"WHEN {place} THEN result IN ({', '.join(f'{result:d}' for result in concepts.results)})"
        for place, concepts in enumerate(design.concepts.values())
        if concepts.results
    ]
    return f"CASE place {' '.join(cases)} ELSE true END" if cases and "result" in table.fields else "true"


def _add_deaths(engine: Engine, tables: Tables, design: Design, names: list[str]) -> None:
    if names:
        engine.run(
            f"""INSERT INTO matches (place, person, day, last_day) SELECT unnest($places), person, day, day
            FROM (SELECT person, min(day) AS day FROM {tables.read(cdm.DEATH)} GROUP BY person)
            WHERE day IS NOT NULL""",
            places=design.places(names),
        )


def _keep_during(engine: Engine, design: Design) -> None:
    for outer in sorted({each.during for each in design.concepts.values() if each.during}):
        inner = [name for name, each in design.concepts.items() if each.during == outer]
        engine.run(
            f"""DELETE FROM matches WHERE rowid IN (
                SELECT id FROM (SELECT rowid AS id, person, day FROM matches WHERE {in_sets(design, inner)})
                own ANTI JOIN (FROM matches WHERE {in_sets(design, [outer])}) spans ON own.person =
                spans.person AND own.day BETWEEN spans.day AND spans.last_day )"""
        )
