"""Finds when the entry stay ends. It works on the table `matches`.

A transfer is a new visit in OMOP tables, and is neither a discharge nor a readmission.
"""

from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.near import EMERGENCY_AND_INPATIENT, INPATIENT
from fedeffect.data.omop.vocabulary import Resolved
from fedeffect.study.omop.criteria.base import merged
from fedeffect.study.omop.design import Design
from fedeffect.study.omop.domains import DOMAINS


def stay_sets(design: Design, resolved: Resolved) -> list[str]:
    """The sets whose records can prolong the entry episode, if the design needs to know when that ends.

    They are the entry event's, and each outcome that is the same kind of visit.
    """
    if not design.entry:
        return []
    event = design.entry.event
    is_visit = "visit" in resolved.domains[event]
    in_days = [name for name in design.measures or () if design.lookbacks[name].take == "days"]
    alike = [
        name
        for name in design.outcomes
        if name in resolved.members
        and not any(design.lookbacks[each].concepts == name for each in in_days)
        and ((is_visit and not design.concepts[name].cohort) or design.concepts[name].next)
        and (
            design.concepts[name].next
            or {*resolved.members[name].tolist()} & {*resolved.members[event].tolist()}
        )
    ]
    return [event, *alike] if alike or design.from_discharge or (design.grace and is_visit) else []


def find_discharges(engine: Engine, design: Design, resolved: Resolved) -> None:
    """Fills `discharges (person, day0, discharged)`, with the last day of the episode that holds each day 0.

    Admissions on consecutive days are one stay. Other visits are one only if they overlap, since a return to
    the emergency room on the next day is an outcome. A transfer is no new day 0.
    """
    engine.run("CREATE OR REPLACE TEMP TABLE discharges (person BIGINT, day0 INTEGER, discharged BIGINT)")
    if names := stay_sets(design, resolved):
        is_admission = not {INPATIENT, EMERGENCY_AND_INPATIENT}.isdisjoint(
            resolved.members[names[0]].tolist()
        )
        spans = (
            f"""SELECT person, day AS first_day, last_day FROM matches WHERE {_are_stays(design, names)}"""
        )
        engine.run(
            f"""INSERT INTO discharges SELECT person, day0, last_day
            FROM ({merged(spans, "0" if is_admission else "(-1)")}) JOIN starts USING (person)
            WHERE day0 BETWEEN first_day AND last_day;
            DELETE FROM starts WHERE (person, day0) IN (
                SELECT person, day0 FROM discharges
                QUALIFY day0 > min(day0) OVER (PARTITION BY person, discharged)
            )"""
        )


def follow_matches(engine: Engine, design: Design, resolved: Resolved) -> None:
    """Makes the view `cohort_matches`, of each row's `matches` up to the end of its follow-up.

    No visit of the entry episode after day 0 is an outcome, but its discharge may be. A `next` set has only
    what comes after it.
    """
    is_transfer = "false"
    if names := [name for name in stay_sets(design, resolved)[1:] if name not in design.discharges]:
        later = design.places(name for name in names if design.concepts[name].next)
        is_transfer = f"""day <= discharged
            AND (list_contains({later}::BIGINT[], place) OR (day > day0 AND {_are_visits(design, names)}))"""
        engine.run(  # what is no outcome for any of her rows must not be accounted for as one
            f"""DELETE FROM matches WHERE rowid IN (
                SELECT matches.rowid FROM matches JOIN discharges USING (person)
                WHERE list_contains({design.places(names)}, place) GROUP BY ALL HAVING bool_and({is_transfer})
            )"""
        )
    engine.run(
        f"""CREATE TEMP VIEW cohort_matches AS FROM matches
        JOIN (FROM cohort LEFT JOIN discharges USING (person, day0)) USING (person)
        WHERE day <= day0 + at_risk AND ({is_transfer}) IS NOT TRUE"""
    )


def _are_stays(design: Design, names: list[str]) -> str:
    [entry] = design.places(names[:1])
    return f"(place = {entry} OR {_are_visits(design, names)})"


def _are_visits(design: Design, names: list[str]) -> str:
    places = ", ".join(map(str, design.places(names)))
    return f"(place IN ({places}) AND domain = {DOMAINS.index('visit')})"
