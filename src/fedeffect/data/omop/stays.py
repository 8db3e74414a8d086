"""Joins the visits of an entry study's patients into stays, by a rule that reads none of its outcomes.

A transfer is a new visit in OMOP tables, and is neither a discharge nor a readmission. The tables are:

- `stays (person, first_day, last_day)`, of the kinds of visit that hold the entry event;
- `hospital_stays`, the same with any other admissions that they lead to or follow;
- `discharges (person, day0, discharged)`, with the last day of the stay that holds each day 0.
"""

from typing import NamedTuple

from fedeffect.data.omop import cdm
from fedeffect.data.omop.ends import HAS_END, LAST_DAYS, check_ends, doubtful_ends
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.manifest import Access, Problem, Unusable
from fedeffect.data.omop.matches import in_sets
from fedeffect.data.omop.near import EMERGENCY, EMERGENCY_AND_INPATIENT, INPATIENT
from fedeffect.data.omop.standard import records_of
from fedeffect.data.omop.tables import Among, Tables
from fedeffect.data.omop.vocabulary import Resolved
from fedeffect.study.omop.criteria.base import merged
from fedeffect.study.omop.design import Design
from fedeffect.study.omop.domains import DOMAINS

_OUTPATIENT = 9202
_VISITS = cdm.EVENTS["visit"]
_SPANS = "(person BIGINT, first_day BIGINT, last_day BIGINT)"
_NO_VISITS = (
    'With `from = "discharge"`, the stay that holds the entry event is read from the table visit_occurrence'
)


class Kinds(NamedTuple):
    """The concepts of the visits that make a stay."""

    sets: set[str]
    """The entry event's sets of visits, and those that it is `during`. With none, stays are admissions."""
    own: set[int]
    overnight: set[int]
    """The kinds of admission, which are one stay if they are on consecutive days."""
    excluded: set[int]
    """Those that the sets leave out, which are no part of any stay."""


def kinds_of(engine: Engine, tables: Tables, design: Design, resolved: Resolved) -> Kinds:
    definitions = design.definitions
    origins = definitions.with_origins(design.arms[:1])
    settings = filter(None, (design.concepts[name].during for name in origins))
    sets = {
        name for name in origins | definitions.with_origins(settings) if "visit" in resolved.domains[name]
    }
    own = {concept for name in sets for concept in resolved.members[name].tolist()}
    sets = sets if own else set()
    excluded = {*engine.arrays(f"FROM excluded WHERE {in_sets(design, sets)}")["concept"].tolist()} - own
    overnight = (_with_descendants(engine, tables, INPATIENT) | {EMERGENCY_AND_INPATIENT}) - excluded
    if own & {INPATIENT, EMERGENCY_AND_INPATIENT}:
        overnight |= own - _with_descendants(engine, tables, EMERGENCY, _OUTPATIENT)
    return Kinds(sets, own or overnight, overnight, excluded)


def _with_descendants(engine: Engine, tables: Tables, *concepts: int) -> set[int]:
    lineage = tables.read(cdm.ANCESTOR, Among("ancestor", f"SELECT unnest({[*concepts]})"))
    return {*concepts, *engine.arrays(f"FROM {lineage}")["descendant"].tolist()}


def outcomes_like(kinds: Kinds, design: Design, resolved: Resolved) -> dict[str, str]:
    """The outcomes that are the same kind of visit as a stay, each with the table of stays that it goes by.

    If the entry event is no visit, a narrower kind, such as intensive care, is an outcome in its own right.
    """
    is_visit, found = design.arms[0] in kinds.sets, {}
    for name in design.outcomes:
        if name in resolved.members and name not in design.discharges:
            members = {*resolved.members[name].tolist()}
            origins = design.definitions.origins(name)
            is_any = any(read.table == "visit" and not read.concepts for read in origins)
            has_admissions = is_any or INPATIENT in members
            if is_any or (members & kinds.own if is_visit else has_admissions or members >= kinds.own):
                found[name] = "hospital_stays" if has_admissions else "stays"
    return found


def find_stays(
    engine: Engine, tables: Tables, design: Design, resolved: Resolved, access: Access, people: Among
) -> Kinds | None:
    """Among these people, if the design needs any."""
    engine.run(f"CREATE TEMP TABLE stays {_SPANS}; CREATE TEMP TABLE hospital_stays {_SPANS}")
    if not design.entry:
        return None
    kinds = kinds_of(engine, tables, design, resolved)
    judged = outcomes_like(kinds, design, resolved).values()
    is_needed = design.grace or design.takes_all_episodes or design.nexts
    if not (design.from_discharge or judged or (kinds.sets and is_needed)):
        return kinds
    if design.from_discharge and "visit" not in resolved.filled:
        is_denied = "visit" not in access.domains
        cause = "the site's policy does not allow" if is_denied else "is absent or empty here"
        raise Unusable(Problem(f"{_NO_VISITS}, which {cause}.", is_denied))
    if "visit" not in resolved.filled:
        return kinds
    check_ends(tables, _VISITS)
    concepts = sorted(kinds.own | kinds.overnight if "hospital_stays" in judged else kinds.own)
    flags = {"is_own": [each in kinds.own for each in concepts]}
    flags["is_overnight"] = [each in kinds.overnight for each in concepts]
    engine.put("stay_kinds", {"concept": concepts, **flags})
    among, fields = (
        Among("concept", "SELECT concept FROM stay_kinds"),
        ["person", "concept", "day", "last_day"],
    )
    rows = records_of(tables, "visit", among, people, fields=fields)
    visits = f"""(SELECT * REPLACE ({LAST_DAYS["visit"]} AS last_day), {HAS_END["visit"]} AS has_end
        FROM {rows} JOIN stay_kinds USING (concept) WHERE day NOTNULL)"""
    spans = f"SELECT person, day AS first_day, last_day FROM {visits} WHERE"
    own, gap = f"{spans} is_own = 1", design.definitions.longest_gap(kinds.sets)
    runs = merged(f"{own} AND is_overnight = 1", "0") if gap is None else merged(own, f"({gap:d})")
    engine.run(f"INSERT INTO stays {merged(f'({runs}) UNION ALL {own}', '(-1)')}")
    if "hospital_stays" in judged:
        runs = merged(f"{spans} is_overnight = 1", "0")
        engine.run(f"INSERT INTO hospital_stays {merged(f'({runs}) UNION ALL FROM stays', '(-1)')}")
    is_accounted = design.arms[0] in kinds.sets and kinds.sets.isdisjoint(design.definitions.codesets)
    if design.from_discharge and not is_accounted:
        _doubt_discharges(engine, design, f"FROM {visits} WHERE is_own = 1")
    engine.run(f"DROP TABLE {rows}; DROP TABLE stay_kinds")
    return kinds


def _doubt_discharges(engine: Engine, design: Design, visits: str) -> None:
    """The end of a visit that may hold an entry event is accounted for as that event's own."""
    [place] = design.places(design.arms[:1])
    records = f"SELECT {place} AS place, {DOMAINS.index('visit')} AS domain, * {visits}"
    engine.run(
        f"""INSERT INTO doubts SELECT own.* FROM ({doubtful_ends(records)}) own
        SEMI JOIN (FROM matches WHERE place = {place}) entry
            ON entry.person = own.person AND entry.day BETWEEN own.day AND own.last_day"""
    )


def keep_entries_in_stays(engine: Engine) -> None:
    """An event outside a stay has no discharge, so it is none of the `exposures` that can be a day 0."""
    engine.run(
        """DELETE FROM exposures WHERE is_first AND NOT EXISTS (
            FROM stays WHERE stays.person = exposures.person AND day BETWEEN first_day AND stays.last_day
        )"""
    )


def find_discharges(engine: Engine, design: Design, kinds: Kinds | None) -> None:
    """A transfer is no new day 0, and nor is any later event in a stay that is followed from its end."""
    engine.run("CREATE OR REPLACE TEMP TABLE discharges (person BIGINT, day0 INTEGER, discharged BIGINT)")
    if not (kinds and (kinds.sets or design.from_discharge)):
        return
    engine.run(
        """INSERT INTO discharges SELECT person, day0, last_day FROM stays JOIN starts USING (person)
        WHERE day0 BETWEEN first_day AND last_day"""
    )
    if design.from_discharge or design.arms[0] in kinds.sets:
        engine.run(
            """DELETE FROM starts WHERE (person, day0) IN (
                SELECT person, day0 FROM discharges
                QUALIFY day0 > min(day0) OVER (PARTITION BY person, discharged)
            )"""
        )
