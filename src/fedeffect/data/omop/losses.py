"""Accounts for the records that a study needs and cannot use.

`site check` counts the trivial losses.
Whether another leaves the site out tells of patients, so `cohort/vetting` decides that.
"""

from collections.abc import Iterator, Mapping
from typing import NamedTuple

from fedeffect.data.omop import cdm
from fedeffect.data.omop.census import Tally
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.outages import Outage
from fedeffect.data.omop.vocabulary import Resolved
from fedeffect.data.sources.source import LossKind
from fedeffect.study.omop.design import Design
from fedeffect.study.omop.events import Loss

_DECIDING, _ADJUSTING, _RESULTS = 0.02, 0.1, 0.5
"""The shares that may be lost: of what decides who has an outcome or an arm, of anything else, and of tests'
coded results, which sound tables often lack. journal/seeing-and-counting.md has the reasons."""
_SOON_DAYS = (30, 180)

_CAUSES: Mapping[LossKind, str] = {
    "undated records": "many of its records have no date, or one that stands for unknown",
    "undated deaths": "many deaths have no date, or one that stands for unknown",
    "records of nobody": "many of its records have a person_id that is blank, or not in the table person",
    "deaths of nobody": "many deaths have a person_id that is blank, or not in the table person",
    "blank results": "most of its records have no value_as_concept_id",
    "late deaths": "many deaths fall just after the patient's observation period ends, and would not count",
    "early deaths": "many deaths are dated long before the patient's treatment or entry event",
    "faulty periods": "many observation periods have no start, or end before they start",
    "absent periods": "many patients have no observation period",
    "shared ids": "many rows of the table person share a person_id, but not a year of birth",
}


class _Lost(NamedTuple):
    kind: LossKind
    concept_set: str | None
    patients: float
    tolerated: float


def find_losses(
    engine: Engine,
    design: Design,
    resolved: Resolved,
    gaps: Mapping[str, list[Outage]],
    accepted: tuple[LossKind, ...],
) -> Iterator[Loss]:
    """`gaps` are the outages that only some of the other outcomes have."""
    [(patients, days)] = engine.rows("SELECT count(*), sum(at_risk) FROM cohort")
    for name, domain in resolved.unfilled.items():
        cause = (
            f"some of its concepts belong in {cdm.EVENTS[domain].name}, which is absent, empty or not allowed"
        )
        yield Loss(cause, name, None, 0)
    for name, outages in gaps.items():
        if lost := _days_in(engine, outages):
            cause = "a table that holds it has no records for months, though observation periods go on"
            yield Loss(cause, name, patients * lost // days, int(_DECIDING * patients))
    for each in (*_of_records(design, resolved), *_of_deaths(engine, design, resolved), *_of_people(engine)):
        if each.patients >= max(int(each.tolerated), 1) and each.kind not in accepted:
            cause = (
                f"{_CAUSES[each.kind]}. The hospital must correct that, or else add "
                f'`accept = ["{each.kind}"]` to [source] in site.toml'
            )
            yield Loss(cause, each.concept_set, int(each.patients), int(each.tolerated))


def _days_in(engine: Engine, outages: list[Outage]) -> int:
    query = (
        "SELECT sum(greatest(least(day0 + at_risk, $resumed - 1) - greatest(day0, $paused), 0)) FROM cohort"
    )
    return sum(engine.rows(query, **outage._asdict())[0][0] or 0 for outage in outages)


def _of_records(design: Design, resolved: Resolved) -> Iterator[_Lost]:
    deciding = design.with_settings([*design.arms, *design.outcomes, *design.censoring])
    for name, tally in resolved.tallies.items():
        share = _DECIDING if name in deciding else _ADJUSTING
        yield _Lost("undated records", name, tally.undated, share * tally.patients)
        other = design.outcomes[0] if name in design.openers else design.arms[0]
        like = resolved.tallies[other] if len(resolved.members[other]) else resolved.deaths
        yield _Lost("records of nobody", name, _unjoined(tally, like), share * tally.patients)
        if design.concepts[name].results:
            yield _Lost("blank results", name, tally.resultless, _RESULTS * tally.patients)


def _unjoined(tally: Tally, like: Tally) -> float:
    """A hospital may withhold some people whole. Their ids are then about as common among any records."""
    withheld = tally.patients * (2 * like.strangers + 3) / max(like.patients, 1)
    return tally.nameless + max(tally.strangers - withheld, 0)


def _of_deaths(engine: Engine, design: Design, resolved: Resolved) -> Iterator[_Lost]:
    """Where death only competes, a lost one moves a risk far less than a lost outcome does."""
    [(patients, dead, undated, early)] = engine.rows(
        f"""SELECT count(*), count(deaths.person), count(deaths.person) FILTER ({cdm.IS_UNDATED}),
            count(*) FILTER (day < day0 - {cdm.DAYS_AFTER_DEATH})
        FROM starts LEFT JOIN deaths USING (person)"""
    )
    [(counted,)] = engine.rows(
        "SELECT count(*) FROM cohort JOIN deaths USING (person) WHERE day = day0 + at_risk"
    )
    late = _late_deaths(engine, design)
    unjoined = _unjoined(resolved.deaths, resolved.tallies[design.arms[0]])
    for name in (name for name in resolved.tallies if design.concepts[name].death):
        yield _Lost("undated deaths", name, undated, _DECIDING * dead)
        yield _Lost("early deaths", name, early, _DECIDING * dead)
        yield _Lost("late deaths", name, late, _DECIDING * counted)
        yield _Lost("deaths of nobody", name, unjoined, _DECIDING * resolved.deaths.patients)
    yield _Lost("early deaths", None, early, _DECIDING * patients)
    yield _Lost("undated deaths", None, undated, _ADJUSTING * patients)
    yield _Lost("deaths of nobody", None, 0 if dead else unjoined, _ADJUSTING * patients)
    arms = "SELECT treated, count(*) FROM starts WHERE treated IS NOT NULL GROUP BY treated ORDER BY treated"
    for arm, in_arm in engine.rows(arms):  # a loss in one arm moves the effect, however small that arm is
        yield _Lost("late deaths", None, _late_deaths(engine, design, arm), _ADJUSTING * in_arm)


def _late_deaths(engine: Engine, design: Design, arm: bool | None = None) -> int:
    return max(_bunched(engine, design, days, arm) for days in _SOON_DAYS)


def _bunched(engine: Engine, design: Design, days: int, arm: bool | None) -> int:
    """Those in so many days after observation ends, beyond twice those in as many days after that.

    Patients who leave go on dying at a steady rate, and so do those whose period ends because the data do.
    """
    [(soon, later)] = engine.rows(
        """SELECT count(*) FILTER (day - last_day <= $days AND day <= day0 + $horizon),
            count(*) FILTER (day - last_day BETWEEN $days + 1 AND 2 * $days)
        FROM cohort JOIN observed USING (person) JOIN deaths USING (person)
        JOIN (SELECT person FROM starts WHERE treated = coalesce($arm::BOOLEAN, treated)) USING (person)
        WHERE last_day = day0 + at_risk AND at_risk < $horizon AND day > last_day AND last_day NOT IN (
            SELECT last_day FROM observed GROUP BY last_day ORDER BY count(*) DESC, last_day DESC LIMIT 1
        )""",
        days=days,
        arm=arm,
        horizon=design.horizon,
    )
    return int(soon - 2 * later)


def _of_people(engine: Engine) -> Iterator[_Lost]:
    [(patients, unobserved, faulty, shared)] = engine.rows(
        """SELECT count(*), count(*) FILTER (person NOT IN (SELECT person FROM periods)),
            count(*) FILTER (person NOT IN (SELECT person FROM cohort) AND person IN (
                SELECT person FROM periods WHERE NOT coalesce(first_day <= last_day, false)
            )),
            coalesce(sum(greatest(births - 1, 0)), 0)
        FROM starts JOIN persons USING (person)"""
    )
    yield _Lost("faulty periods", None, faulty, _DECIDING * patients)
    yield _Lost("absent periods", None, unobserved, _ADJUSTING * patients)
    yield _Lost("shared ids", None, shared, _DECIDING * patients)
