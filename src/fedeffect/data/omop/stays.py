"""Finds when the entry stay ends. It works on the table `matches`.

A transfer is a new visit in OMOP tables, and is neither a discharge nor a readmission.
"""

from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.near import EMERGENCY_AND_INPATIENT, INPATIENT
from fedeffect.data.omop.vocabulary import Resolved
from fedeffect.study.omop.criteria.base import merged
from fedeffect.study.omop.design import Design
from fedeffect.study.omop.events import DOMAINS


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
    return [event, *alike] if alike or design.from_discharge else []


def find_discharges(engine: Engine, design: Design, resolved: Resolved) -> None:
    """Fills `discharges (person, discharged)`, with the last day of the episode that holds day 0.

    Admissions on consecutive days are one stay. Other visits are one only if they overlap, since a return to
    the emergency room on the next day is an outcome.
    """
    engine.run("CREATE OR REPLACE TEMP TABLE discharges (person BIGINT, discharged BIGINT)")
    if names := stay_sets(design, resolved):
        is_admission = not {INPATIENT, EMERGENCY_AND_INPATIENT}.isdisjoint(
            resolved.members[names[0]].tolist()
        )
        spans = (
            f"""SELECT person, day AS first_day, last_day FROM matches WHERE {_are_stays(design, names)}"""
        )
        engine.run(
            f"""INSERT INTO discharges SELECT person, last_day
            FROM ({merged(spans, "0" if is_admission else "(-1)")}) JOIN starts USING (person)
            WHERE day0 BETWEEN first_day AND last_day"""
        )


def drop_transfers(engine: Engine, design: Design, resolved: Resolved) -> None:
    """No part of the entry episode after day 0 is an outcome. A `next` set has only what comes after it."""
    if names := stay_sets(design, resolved)[1:]:
        later = [name for name in names if design.concepts[name].next]
        engine.run(
            f"""DELETE FROM matches USING (FROM discharges JOIN starts USING (person)) stays
            WHERE matches.person = stays.person AND day <= discharged AND (
                list_contains($later::BIGINT[], place) OR (day > day0 AND {_are_visits(design, names)})
            )""",
            later=design.places(later),
        )


def _are_stays(design: Design, names: list[str]) -> str:
    [entry] = design.places(names[:1])
    return f"(place = {entry} OR {_are_visits(design, names)})"


def _are_visits(design: Design, names: list[str]) -> str:
    places = ", ".join(map(str, design.places(names)))
    return f"(place IN ({places}) AND domain = {DOMAINS.index('visit')})"
