"""Finds the records of a design's concept sets, and sets aside each one that is in doubt, with its reason.

It leaves two tables.

- `matches (place, person, concept, day, last_day, domain, value, unit)` has the records that are used. A
  death has no concept or domain.
- `doubts (place, person, day, last_day, reason, is_missed, example)` has those that `accounts` weighs. One
  that `is_missed` is not among the matches, though it may belong there. Any other is read in a way that may
  be wrong. Its `example` is the concept that made it a doubt.
"""

from collections.abc import Collection, Iterable

from fedeffect.data.omop import cdm, near, stays
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.fields import fault_of
from fedeffect.data.omop.manifest import Problem, Unusable
from fedeffect.data.omop.standard import records_of
from fedeffect.data.omop.tables import Among, Tables
from fedeffect.data.omop.vocabulary import Resolved
from fedeffect.study.omop.design import Design
from fedeffect.study.omop.events import DOMAINS, Domain
from fedeffect.study.omop.reasons import REASONS

_HAS_SUPPLY = "supply > 0 AND supply < 1e9"
_LAST_DAYS: dict[Domain, str] = {
    "drug": f"""CASE WHEN (last_day >= day AND NOT is_never(last_day)) OR last_day = {cdm.UNREAD}
        THEN last_day
        WHEN {_HAS_SUPPLY} THEN day + ceil(supply)::BIGINT - 1
        ELSE greatest(day, last_day) END""",
    "visit": "greatest(day, last_day)",
}
_NINES = "(999, 9999, 99999)"  # days, which stand for an unknown supply
_HAS_END: dict[Domain, str] = {
    "drug": f"""coalesce(last_day >= day OR {_HAS_SUPPLY}, false)
        AND {_LAST_DAYS["drug"]} - day + 1 NOT IN {_NINES}""",
    "visit": "coalesce(last_day >= day, false)",
}
_STAY_DAYS = 14  # that a stay may have lasted if its end is not known; a judgement
_DRUG, _VISIT = DOMAINS.index("drug"), DOMAINS.index("visit")


def find_matches(engine: Engine, tables: Tables, design: Design, resolved: Resolved) -> None:
    """In the whole database, for the sets that decide the cohort or need more than a concept and a date."""
    reasons = ", ".join(f"'{reason}'" for reason in (*REASONS, "unclosed visits"))
    engine.run(
        f"""CREATE TEMP TABLE matches (
            place SMALLINT, person BIGINT, concept BIGINT, day INTEGER, last_day BIGINT, domain UTINYINT,
            value FLOAT, unit BIGINT
        );
        CREATE TEMP TABLE doubts (
            place SMALLINT, person BIGINT, day INTEGER, last_day BIGINT, reason ENUM ({reasons}),
            is_missed BOOLEAN, example BIGINT
        )"""
    )
    near.other_visits(engine, tables, design, resolved)
    names = _early(design, resolved)
    _add(engine, tables, design, resolved, names, None)
    _add_deaths(engine, tables, design, [name for name in names if design.concepts[name].death == "during"])
    stays.merge_episodes(engine, design, [name for name in names if not design.concepts[name].during])
    _keep_during(engine, design)
    stays.merge_episodes(engine, design, [name for name in names if design.concepts[name].during])
    _add_deaths(engine, tables, design, [name for name in names if design.concepts[name].death is True])


def find_other_matches(
    engine: Engine, tables: Tables, design: Design, resolved: Resolved, people: Among
) -> None:
    """For the remaining sets, among these people alone."""
    _add(engine, tables, design, resolved, resolved.members.keys() - _early(design, resolved), people)
    stays.drop_transfers(engine, design, resolved)


def _early(design: Design, resolved: Resolved) -> set[str]:
    names = {*design.arms, *design.qualified, *design.censoring, *_lasting(design, resolved)}
    return names - resolved.problems.keys()


def _lasting(design: Design, resolved: Resolved) -> set[str]:
    return design.lasting.union(stays.stay_sets(design, resolved))


def in_sets(design: Design, names: Iterable[str]) -> str:
    """A condition on `place`."""
    places = ", ".join(map(str, design.places(names)))
    return f"place IN ({places})" if places else "false"


def value_and_unit(table: cdm.CdmTable) -> str:
    if "value" not in table.fields:
        return "NULL, NULL"
    return "CASE WHEN isfinite(try_cast(value AS FLOAT)) THEN value::FLOAT + 0 END, coalesce(unit, 0)"


def _add(
    engine: Engine,
    tables: Tables,
    design: Design,
    resolved: Resolved,
    names: Collection[str],
    people: Among | None,
) -> None:
    """Each record is `found`, and is then used, set aside, or plainly not what its set asks for."""
    engine.run(
        f"""CREATE TEMP TABLE sought AS SELECT place, concept, reason FROM (
            SELECT place, concept, NULL::VARCHAR AS reason FROM members
            UNION ALL SELECT place, concept, if(is_unmapped = 1, 'unmapped visits', 'other visits') FROM near
        ) WHERE {in_sets(design, names)};
        CREATE TEMP TABLE found AS
            SELECT *, 0::BIGINT AS result, true AS has_end, NULL::VARCHAR AS missed FROM matches LIMIT 0"""
    )
    lasting = _lasting(design, resolved)
    for domain in resolved.domains_of(names):
        table = cdm.EVENTS[domain]
        lasts = domain in _LAST_DAYS and domain in resolved.domains_of(lasting.intersection(names))
        rows = records_of(tables, domain, people or Among("concept", "SELECT concept FROM sought"))
        last_day, has_end = (_LAST_DAYS[domain], _HAS_END[domain]) if lasts else ("day", "true")
        result = "coalesce(result, 0)" if "result" in table.fields else "NULL"
        is_near = f"reason = 'other visits' OR {near.IS_LONG}" if domain == "visit" else "false"
        engine.run(
            f"""INSERT INTO found
            SELECT place, person, concept, day, {last_day}, $domain, {value_and_unit(table)}, {result},
                {has_end}, reason
            FROM {rows} JOIN sought USING (concept)
            WHERE (reason IS NULL OR {is_near})
                AND person {f"IN ({people.query})" if people else "NOTNULL"}""",
            domain=DOMAINS.index(domain),
        )
        is_unread = f"last_day = {cdm.UNREAD} AND missed IS NULL AND {in_sets(design, lasting)}"
        if lasts and engine.rows(f"FROM found WHERE {is_unread} LIMIT 1"):
            raise Unusable(Problem(f"The site's column {fault_of(table, 'last_day')}"))
    for name in sorted(name for name in names if design.concepts[name].results):
        _judge_results(engine, tables, design, name)
    if outcomes := {*design.outcomes}.intersection(names).difference(lasting):
        _miss_posthumous(engine, tables, in_sets(design, outcomes))
    engine.run(
        """INSERT INTO matches SELECT * EXCLUDE (result, has_end, missed) FROM found
            WHERE missed IS NULL AND day IS NOT NULL;
        INSERT INTO doubts SELECT place, person, day, last_day, coalesce(missed, 'undated records'),
            missed IS NOT NULL,
            CASE missed WHEN 'other results' THEN result WHEN 'other visits' THEN concept END
        FROM found WHERE (missed IS NULL AND day IS NULL) OR (missed <> 'ignored' AND day IS NOT NULL);
        DELETE FROM found WHERE missed IS NOT NULL OR day IS NULL"""
    )
    _doubt_ends(engine, design)
    engine.run("DROP TABLE found; DROP TABLE sought")


def _judge_results(engine: Engine, tables: Tables, design: Design, name: str) -> None:
    own = in_sets(design, [name])
    held = engine.arrays(f"SELECT DISTINCT result FROM found WHERE {own} AND result IS NOT NULL")["result"]
    answers = near.answers(engine, tables, design.concepts[name], held.tolist())
    engine.run(
        f"""UPDATE found SET missed = answer
        FROM (SELECT unnest($results::BIGINT[]) AS id, unnest($answers::VARCHAR[]) AS answer)
        WHERE {own} AND result = id AND answer <> 'listed'""",
        results=[*answers],
        answers=[*answers.values()],
    )


def _miss_posthumous(engine: Engine, tables: Tables, is_outcome: str) -> None:
    """Records that bunch just after a death were coded late, or else the death is dated by its month."""
    days = cdm.DAYS_AFTER_DEATH
    engine.run(
        f"""UPDATE found SET missed = 'posthumous records', day = death FROM (
            SELECT found.rowid AS id, death, day::BIGINT - death <= {days} AS is_soon
            FROM found JOIN {_deaths(tables)} USING (person)
            WHERE {is_outcome} AND missed IS NULL AND day::BIGINT - death BETWEEN 1 AND {2 * days}
            QUALIFY avg(is_soon::INT) OVER (PARTITION BY place) > 2 / 3
        ) WHERE found.rowid = id AND is_soon"""
    )


def _doubt_ends(engine: Engine, design: Design) -> None:
    """A record with no end is read as lasting one day, which is in doubt unless most of its like do."""
    is_lasting = f"{in_sets(design, design.lasting)} AND domain IN ({_DRUG}, {_VISIT})"
    may_last = f"(domain = {_DRUG} OR concept IN ({near.INPATIENT}, {near.EMERGENCY_AND_INPATIENT}))"
    engine.run(
        f"""INSERT INTO doubts SELECT place, person, day, day + {_STAY_DAYS}::BIGINT, reason, false, NULL
        FROM (
            SELECT place, person, day, CASE
                WHEN is_never(last_day) AND domain = {_VISIT} AND day < max(day) OVER own
                    THEN 'unclosed visits'
                WHEN is_never(last_day) THEN 'unended records'
                WHEN NOT has_end AND coalesce(longer, 1) > 0.1 THEN 'blank ends'
                WHEN last_day = day AND {may_last} AND longer <= 0.1 THEN 'one-day records'
            END AS reason
            FROM found JOIN (
                SELECT place, avg((last_day > day)::INT) FILTER (has_end) AS longer FROM found
                WHERE {is_lasting} GROUP BY place
            ) USING (place)
            WHERE {is_lasting} WINDOW own AS (PARTITION BY place, person)
        ) WHERE reason IS NOT NULL"""
    )


def _deaths(tables: Tables) -> str:
    return f"(SELECT person, min(day) AS death FROM {tables.read(cdm.DEATH)} GROUP BY person)"


def _add_deaths(engine: Engine, tables: Tables, design: Design, names: list[str]) -> None:
    if names:
        engine.run(
            f"""INSERT INTO matches (place, person, day, last_day)
            SELECT unnest($places), person, death, death FROM {_deaths(tables)} WHERE death IS NOT NULL""",
            places=design.places(names),
        )


def _keep_during(engine: Engine, design: Design) -> None:
    """A record that only a doubtful one of the other set covers is missed, for that one's reason."""
    for outer in sorted({each.during for each in design.concepts.values() if each.during}):
        inner = in_sets(design, (name for name, each in design.concepts.items() if each.during == outer))
        covers = "own.person = spans.person AND own.day BETWEEN spans.day AND spans.last_day"
        outside = f"""(SELECT rowid AS id, place, person, day FROM {{}} WHERE {inner} AND day IS NOT NULL) own
            ANTI JOIN (FROM matches WHERE {in_sets(design, [outer])}) spans ON {covers}"""
        engine.run(
            f"""DELETE FROM doubts WHERE rowid IN (SELECT id FROM {outside.format("doubts")});
            CREATE TEMP TABLE outside AS SELECT own.* FROM {outside.format("matches")};
            INSERT INTO doubts SELECT own.place, own.person, own.day, own.day,
                CASE WHEN is_undated(own.day) THEN 'undated records' ELSE reason END, true, example
            FROM outside own LEFT JOIN (FROM doubts WHERE {in_sets(design, [outer])}) spans ON {covers}
            WHERE is_undated(own.day) OR reason IS NOT NULL;
            DELETE FROM matches WHERE rowid IN (SELECT id FROM outside);
            DROP TABLE outside"""
        )
