"""Finds the records of a design's concept sets, and sets aside each one that is in doubt, with its reason.

It leaves two tables.

- `matches (place, person, concept, day, last_day, domain, value, unit, position)` has each set's episodes. A
  death has no concept or domain.
- `doubts (place, person, day, last_day, reason, is_missed, example)` has those that `accounts` weighs. One
  that `is_missed` is not among the matches, though it may belong there. Any other is read in a way that may
  be wrong. Its `example` is the concept that made it a doubt.
"""

from collections.abc import Collection, Iterable, Mapping

from msgspec.structs import replace

from fedeffect.data.omop import cdm, near, refills
from fedeffect.data.omop.courses import find_courses
from fedeffect.data.omop.ends import HAS_END, LAST_DAYS, check_ends, doubtful_ends
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.episodes import EPISODE, SiteScope, site_scope
from fedeffect.data.omop.standard import records_of, unplaced_among, with_retired
from fedeffect.data.omop.tables import Among, Tables
from fedeffect.data.omop.vocabulary import Resolved
from fedeffect.study.omop.criteria.base import query_of
from fedeffect.study.omop.criteria.filters import PRIMARY, SECONDARY
from fedeffect.study.omop.design import Design
from fedeffect.study.omop.domains import DOMAINS
from fedeffect.study.omop.reasons import REASONS

_READ = ("person", "concept", "day", "value", "unit", "result", "status", "type")
_PRIMARY_STATUSES, _SECONDARY_STATUSES = "BETWEEN 32901 AND 32904", "BETWEEN 32907 AND 32910"
_PRIMARY_TYPES = (
    "38000183, 38000184, 38000199, 38000200, 38000215, 38000230, 44786627, 44786628, 45756835, 45756843"
)
"""Primary and first positions, as tables made before 2020 give them."""
_POSITION = f"""CASE WHEN status {_PRIMARY_STATUSES} OR type IN ({_PRIMARY_TYPES}) THEN {PRIMARY}
    WHEN status {_SECONDARY_STATUSES} OR type BETWEEN 38000185 AND 38000244 OR type = 44786629
    THEN {SECONDARY} END"""
DESTINATION = f"coalesce({', '.join(cdm.DESTINATIONS)})"


def find_matches(engine: Engine, tables: Tables, design: Design, resolved: Resolved) -> None:
    """In the whole database, for the sets that decide the cohort or need more than a concept and a date."""
    reasons = ", ".join(f"'{reason}'" for reason in (*REASONS, "unclosed visits"))
    engine.run(
        f"""CREATE TEMP TABLE matches (
            place SMALLINT, person BIGINT, concept BIGINT, day INTEGER, last_day BIGINT, domain UTINYINT,
            value FLOAT, unit BIGINT, position UTINYINT
        );
        CREATE TEMP TABLE courses AS FROM matches;
        {refills.TABLES};
        CREATE TEMP TABLE doubts (
            place SMALLINT, person BIGINT, day INTEGER, last_day BIGINT, reason ENUM ({reasons}),
            is_missed BOOLEAN, example BIGINT
        )"""
    )
    near.other_visits(engine, tables, design, resolved)
    names = early_sets(design, resolved)
    sets, definitions = design.concepts, design.definitions
    listing = [name for name in names if not (sets[name].is_derived or name in definitions.codesets)]
    _add(engine, tables, design, resolved, listing, None)
    with site_scope(engine, tables, definitions, names) as scope:
        refine(engine, scope, design, names)


def find_other_matches(
    engine: Engine, tables: Tables, design: Design, resolved: Resolved, people: Among
) -> None:
    """For the remaining plain sets, among these people alone."""
    names = resolved.members.keys() - early_sets(design, resolved) - design.definitions.codesets.keys()
    _add(engine, tables, design, resolved, [name for name in names if design.concepts[name].is_plain], people)


def early_sets(design: Design, resolved: Resolved) -> set[str]:
    """Those that are sought in the whole database."""
    names = {name for name in (*design.qualified, *design.lasting) if not design.concepts[name].cohort}
    names.update(design.arms, design.censoring)
    return design.with_settings(names - resolved.problems.keys())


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
    lasting = design.lasting
    ended = lasting | design.definitions.with_origins(design.arms[1:] if design.entry else ())
    is_ranked = any(each.position for each in design.concepts.values())
    discharges = {
        in_sets(design, [name]): ids for name, ids in resolved.destinations.items() if name in names
    }
    for domain in resolved.domains_of(names):
        table = cdm.EVENTS[domain]
        lasts = domain in LAST_DAYS and domain in resolved.domains_of(ended.intersection(names))
        read = [*_READ, *("last_day", "supply") * (lasts or domain == "visit")]
        read += cdm.DESTINATIONS * bool(discharges)
        rows = records_of(tables, domain, Among("concept", "SELECT concept FROM sought"), people, fields=read)
        rows = f"(FROM {rows} JOIN sought USING (concept))"
        if discharges and domain == "visit":
            rows = _as_discharges(tables, rows, discharges)
        last_day, has_end = (LAST_DAYS[domain], HAS_END[domain]) if lasts else ("day", "true")
        result = "coalesce(result, 0)" if "result" in table.fields else "NULL"
        position = _POSITION if domain == "condition" and is_ranked else "NULL"
        is_near = f"reason <> 'unmapped visits' OR {near.IS_LONG}" if domain == "visit" else "false"
        engine.run(
            f"""INSERT INTO found
            SELECT place, person, concept, day, {last_day}, $domain, {value_and_unit(table)}, {position},
                {result}, {has_end}, reason
            FROM {rows} WHERE (reason IS NULL OR {is_near}) AND person NOTNULL""",
            domain=DOMAINS.index(domain),
        )
        if lasts and domain in resolved.domains_of(lasting.intersection(names)):
            check_ends(tables, table)
    for name in sorted(name for name in names if design.concepts[name].results):
        _judge_results(engine, tables, design, name)
    if outcomes := design.definitions.with_origins(design.outcomes).intersection(names).difference(lasting):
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
    engine.run(f"INSERT INTO doubts {doubtful_ends(f'FROM found WHERE {in_sets(design, lasting)}')}")
    engine.run("DROP TABLE found; DROP TABLE sought")


def _as_discharges(tables: Tables, visits: str, destinations: Mapping[str, list[int]]) -> str:
    """Where a condition on `place` holds, a visit needs one of its destinations, and starts as it ends.

    One whose destination the vocabulary cannot place may have had one of them.
    """
    stored = f"SELECT DISTINCT {DESTINATION} FROM {visits} WHERE {DESTINATION} <> 0"
    is_lost = f"{DESTINATION} IN {unplaced_among(tables, stored)} AND {DESTINATION} NOT IN {cdm.UNSTATED}"
    is_met = " AND ".join(
        f"(NOT {own} OR {DESTINATION} IN {with_retired(tables, f'SELECT unnest({ids})', stored)})"
        for own, ids in destinations.items()
    )
    ended = f"CASE WHEN last_day >= day AND last_day <> {cdm.UNREAD} THEN last_day END"
    day = f"if({' OR '.join(destinations)}, {ended}, day)"
    return f"""(SELECT * REPLACE ({day} AS day, if({is_met}, reason, 'results that may be lost') AS reason)
        FROM {visits} WHERE ({is_met}) OR (reason IS NULL AND {is_lost}))"""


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
    days, dead = (
        cdm.DAYS_AFTER_DEATH,
        tables.read(cdm.DEATH, Among("person", "SELECT DISTINCT person FROM found")),
    )
    engine.run(
        f"""UPDATE found SET missed = 'posthumous records', day = death FROM (
            SELECT found.rowid AS id, death, day::BIGINT - death <= {days} AS is_soon
            FROM found JOIN (SELECT person, min(day) AS death FROM {dead} GROUP BY person) USING (person)
            WHERE {is_outcome} AND missed IS NULL AND day::BIGINT - death BETWEEN 1 AND {2 * days}
            QUALIFY avg(is_soon::INT) OVER (PARTITION BY place) > 2 / 3
        ) WHERE found.rowid = id AND is_soon"""
    )


def refine(engine: Engine, scope: SiteScope, design: Design, names: Collection[str]) -> None:
    for name in design.definitions.ordered:
        if name in names and not design.concepts[name].is_plain:
            find_courses(engine, scope, design, name)
            refills.find_runs(engine, scope, design, name)
            _refine(engine, scope, design, name)
            refills.find_completions(engine, scope, design, name)


def _refine(engine: Engine, scope: SiteScope, design: Design, name: str) -> None:
    """Puts a set's episodes in place of its records."""
    concepts, place = design.concepts[name], scope.places[name]
    if concepts.during:
        _doubt_uncovered(engine, scope, design, name)
    episodes = query_of(concepts.criteria(name), scope)
    if concepts.is_derived:
        engine.run(f"INSERT INTO matches SELECT {place}, {EPISODE} FROM {episodes}")
        return
    engine.run(
        f"""CREATE TEMP TABLE refined AS SELECT {EPISODE} FROM {episodes};
        DELETE FROM matches WHERE place = {place};
        INSERT INTO matches SELECT {place}, * FROM refined;
        DROP TABLE refined"""
    )


def _doubt_uncovered(engine: Engine, scope: SiteScope, design: Design, name: str) -> None:
    """A record that only a doubtful one of the set `during` which it counts would cover is missed."""
    concepts, place = design.concepts[name], scope.places[name]
    outer, has_deaths = in_sets(design, [concepts.during or ""]), concepts.death == "during"
    loose = replace(
        concepts, during=None, gap_days=None, min_days=None, with_=(), without=(), death=has_deaths
    )
    covers = "own.person = {0}.person AND own.day BETWEEN {0}.day AND {0}.last_day"
    outside = f"own ANTI JOIN (FROM matches WHERE {outer}) sure ON {covers.format('sure')}"
    engine.run(
        f"""DELETE FROM doubts WHERE rowid IN (
            SELECT id FROM (SELECT rowid AS id, * FROM doubts WHERE place = {place} AND day NOTNULL) {outside}
        );
        INSERT INTO doubts SELECT {place}, own.person, own.day, own.day,
            CASE WHEN is_undated(own.day) THEN 'undated records' ELSE reason END, true, example
        FROM {query_of(loose.criteria(name), scope)} {outside}
            LEFT JOIN (FROM doubts WHERE {outer}) spans ON {covers.format("spans")}
        WHERE is_undated(own.day) OR reason IS NOT NULL"""
    )
