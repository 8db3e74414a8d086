"""Accounts for the records that a study needs and cannot use.

`site check` counts the trivial losses.
Whether another leaves the site out tells of patients, so `cohort/vetting` decides that.
"""

import math
from collections.abc import Iterable, Iterator, Mapping
from typing import NamedTuple

from fedeffect.data.omop import cdm
from fedeffect.data.omop.census import Tally
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.matches import in_sets
from fedeffect.data.omop.outages import Outage
from fedeffect.data.omop.patients import EXPOSED
from fedeffect.data.omop.tables import Tables
from fedeffect.data.omop.vocabulary import Resolved
from fedeffect.data.sources.source import LossKind
from fedeffect.study.omop.design import Design
from fedeffect.study.omop.events import DOMAINS, Home, Loss

_DECIDING, _ADJUSTING, _MOST = 0.02, 0.1, 0.5
"""The most that may be lost: of what decides an outcome, an arm or follow-up, of anything else, and of
coded results and ends, which sound tables often lack. journal/seeing-and-counting.md has the reasons."""
_MOST_MOVED = 0.5  # standard errors of a risk, at which its interval covers 92%
_SOON_DAYS = (30, 180)
_ARMS = "(SELECT person, treated FROM starts WHERE treated IS NOT NULL)"
_END_OF_DATA = "SELECT last_day FROM observed GROUP BY last_day ORDER BY count(*) DESC, last_day DESC LIMIT 1"

_CAUSES: Mapping[str, str] = {
    "undated records": "many of its records have no date, or one that stands for unknown",
    "undated deaths": "many deaths have no date, or one that stands for unknown",
    "records of nobody": "many of its records have a person_id that is blank, or not in the table person",
    "deaths of nobody": "many deaths have a person_id that is blank, or not in the table person",
    "blank results": "most of its records have no value_as_concept_id",
    "late deaths": "many deaths fall just after the patient's observation period ends, and would not count",
    "early deaths": "many deaths are dated long before the patient's treatment or entry event",
    "faulty periods": "many observation periods have no start, or end before they start",
    "absent periods": "many patients have no observation period",
    "unended records": "many of its records end on a date that stands for unknown, and would last for ever",
    "absent tables": "other sites have many of its records in {0}, and it has no table {0}, or an empty one",
    "shared ids": "many rows of the table person share a person_id, but not a year of birth",
}


class Lost(NamedTuple):
    """So many `patients`, `among` so many that it bears on. A risk can be wrong by that share of itself."""

    cause: str
    concept_set: str | None
    patients: float
    among: int
    share: float | None = None  # that may be lost, if not the usual one for its set


def count_losses(
    engine: Engine,
    tables: Tables,
    design: Design,
    resolved: Resolved,
    gaps: Mapping[str, list[Outage]],
    accepted: tuple[LossKind, ...],
) -> Iterator[Lost]:
    """`gaps` are the outages that only some of the other outcomes have."""
    [(patients, days)] = engine.rows("SELECT count(*), sum(at_risk) FROM cohort")
    for name, outages in gaps.items():
        if lost := _days_in(engine, outages):
            cause = "a table that holds it has no records for months, though observation periods go on"
            yield Lost(cause, name, patients * lost // days, patients)
    for each in (
        *_of_records(design, resolved),
        *_undated_in_arms(engine, tables, design, resolved),
        *_unended(engine, design),
        *_of_deaths(engine, design, resolved),
        *_of_people(engine),
    ):
        if each.cause not in accepted:
            yield each._replace(cause=_in_words(each.cause))


def weigh_losses(
    counted: Iterable[Lost],
    design: Design,
    resolved: Resolved,
    struck: Mapping[str, int],
    accepted: tuple[LossKind, ...],
) -> Iterator[Loss]:
    """Those that could move the answer. `struck` has the cohort's patients with a record of each set."""
    for name, domain in resolved.unfilled.items():
        cause = (
            f"some of its concepts belong in {cdm.EVENTS[domain].name}, which is absent, empty or not allowed"
        )
        yield Loss(cause, name, None, 0)
    for name, domains in resolved.unlisted.items() if "absent tables" not in accepted else ():
        for domain in sorted(domains.difference(resolved.filled)):
            yield Loss(_in_words("absent tables").format(cdm.EVENTS[domain].name), name, None, 0, domain)
    for each in counted:
        tolerated = int((each.share or _harmless(design, each.concept_set, struck)) * each.among)
        if each.patients >= max(tolerated, 1):
            yield Loss(each.cause, each.concept_set, int(each.patients), tolerated)


def find_homes(design: Design, resolved: Resolved, struck: Mapping[str, int]) -> Iterator[Home]:
    """What this site would lose without a table, which tells a site that lacks it."""
    for name, tally in resolved.tallies.items():
        tolerated = int(_harmless(design, name, struck) * tally.patients)
        for domain, patients in zip(tally.domains, tally.held, strict=True):
            if domain in resolved.unlisted[name] and patients >= tolerated:
                yield Home(name, domain, patients, tolerated)


def _harmless(design: Design, name: str | None, struck: Mapping[str, int]) -> float:
    """The share that may be lost. A risk's standard error is about itself over the root of its events."""
    if name and name not in design.with_settings(design.outcomes):
        return _DECIDING if name in design.with_settings([*design.arms, *design.censoring]) else _ADJUSTING
    events = struck[name if name and name in design.outcomes else design.outcomes[0]]
    return min(_DECIDING, _MOST_MOVED / math.sqrt(max(events, 1)))


def _in_words(kind: str) -> str:
    return (
        f'{_CAUSES[kind]}. The hospital must correct that, or else add `accept = ["{kind}"]` to [source] in '
        "site.toml"
    )


def _days_in(engine: Engine, outages: list[Outage]) -> int:
    query = (
        "SELECT sum(greatest(least(day0 + at_risk, $resumed - 1) - greatest(day0, $paused), 0)) FROM cohort"
    )
    return sum(engine.rows(query, **outage._asdict())[0][0] or 0 for outage in outages)


def _of_records(design: Design, resolved: Resolved) -> Iterator[Lost]:
    for name, tally in resolved.tallies.items():
        yield Lost("undated records", name, tally.undated, tally.patients)
        other = design.outcomes[0] if name in design.openers else design.arms[0]
        like = resolved.tallies[other] if len(resolved.members[other]) else resolved.deaths
        yield Lost("records of nobody", name, _unjoined(tally, like), tally.patients)
        if design.concepts[name].results:
            yield Lost("blank results", name, tally.resultless, tally.patients, _MOST)


def _undated_in_arms(engine: Engine, tables: Tables, design: Design, resolved: Resolved) -> Iterator[Lost]:
    """A few in the whole database may be many in one arm."""
    names = [name for name, tally in resolved.tallies.items() if tally.undated and name not in design.openers]
    read = [
        f"SELECT person, concept, day FROM {tables.read(cdm.EVENTS[domain], EXPOSED)}"
        for domain in resolved.domains_of(names)
    ]
    query = f"""SELECT place, sum(undated) // 1000, count(*) FROM (
        SELECT place, treated, 1000 * count(*) FILTER ({cdm.IS_UNDATED}) // count(*) AS undated
        FROM ({" UNION ALL ".join(read)}) JOIN members USING (concept) JOIN {_ARMS} USING (person)
        WHERE list_contains($places::BIGINT[], place) GROUP BY place, treated, person
    ) GROUP BY place, treated ORDER BY place, treated"""
    for place, undated, patients in engine.rows(query, places=design.places(names)) if read else ():
        yield Lost("undated records", [*design.concepts][place], undated, patients)


def _unended(engine: Engine, design: Design) -> Iterator[Lost]:
    """Some may truly be going on, but hardly most, nor a visit that another has followed."""
    for place, patients, unended, superseded in engine.rows(
        f"""SELECT place, count(*), count(opened), count(*) FILTER (is_visit AND opened < latest) FROM (
            SELECT place, min(day) FILTER (last_day >= {cdm.NEVER}) AS opened, max(day) AS latest,
                bool_and(domain = $visit) AS is_visit
            FROM matches SEMI JOIN starts USING (person) WHERE {in_sets(design, design.lasting)}
            GROUP BY place, person
        ) GROUP BY place ORDER BY place""",
        visit=DOMAINS.index("visit"),
    ):
        yield Lost("unended records", [*design.concepts][place], unended, patients, _MOST)
        yield Lost("unended records", [*design.concepts][place], superseded, patients)


def _unjoined(tally: Tally, like: Tally) -> float:
    """A hospital may withhold some people whole. Their ids are then about as common among any records."""
    withheld = tally.patients * (2 * like.strangers + 3) / max(like.patients, 1)
    return tally.nameless + max(tally.strangers - withheld, 0)


def _of_deaths(engine: Engine, design: Design, resolved: Resolved) -> Iterator[Lost]:
    """In each arm, and in both. A lost death that only competes passes for censoring.

    Deaths of nobody are taken to hide among those who left, or anywhere in an arm that has no death.
    """
    unjoined = _unjoined(resolved.deaths, resolved.tallies[design.arms[0]])
    unjoined_share = unjoined / max(unjoined + resolved.deaths.patients, 1)
    fatal = [name for name in resolved.tallies if design.concepts[name].death]
    for arm, patients, dead, undated, early, counted, followed, left in engine.rows(
        f"""SELECT treated, count(*), count(deaths.person), count(deaths.person) FILTER ({cdm.IS_UNDATED}),
            count(*) FILTER (day < starts.day0 - {cdm.DAYS_AFTER_DEATH}),
            count(*) FILTER (day = cohort.day0 + at_risk), count(at_risk),
            count(*) FILTER (at_risk < $horizon AND cohort.day0 + at_risk NOT IN ({_END_OF_DATA}))
        FROM starts LEFT JOIN deaths USING (person) LEFT JOIN cohort USING (person)
        WHERE treated IS NOT NULL GROUP BY ROLLUP (treated) ORDER BY treated""",
        horizon=design.horizon,
    ):
        late = max(_bunched(engine, design, days, arm) for days in _SOON_DAYS)
        for name in fatal:
            yield Lost("undated deaths", name, undated, dead)
            yield Lost("early deaths", name, early, dead)
            yield Lost("late deaths", name, late, counted)
        yield Lost("undated deaths", None, undated, patients)
        yield Lost("early deaths", None, early, patients, _DECIDING)
        yield Lost("late deaths", None, late, followed)
        hidden = min(unjoined_share * (left if dead else followed), unjoined)
        yield Lost("deaths of nobody", None, hidden, followed)
    for name in fatal:
        yield Lost("deaths of nobody", name, unjoined, resolved.deaths.patients)


def _bunched(engine: Engine, design: Design, days: int, arm: bool | None) -> int:
    """Those in so many days after observation ends, beyond twice those in as many days after that.

    Patients who leave go on dying at a steady rate, and so do those whose period ends because the data do.
    """
    [(soon, later)] = engine.rows(
        f"""SELECT count(*) FILTER (day - last_day <= $days AND day <= day0 + $horizon),
            count(*) FILTER (day - last_day BETWEEN $days + 1 AND 2 * $days)
        FROM cohort JOIN observed USING (person) JOIN deaths USING (person) JOIN {_ARMS} USING (person)
        WHERE treated = coalesce($arm::BOOLEAN, treated) AND last_day = day0 + at_risk
            AND at_risk < $horizon AND day > last_day AND last_day NOT IN ({_END_OF_DATA})""",
        days=days,
        arm=arm,
        horizon=design.horizon,
    )
    return int(soon - 2 * later)


def _of_people(engine: Engine) -> Iterator[Lost]:
    """In each arm, and in both."""
    for patients, unobserved, faulty, shared in engine.rows(
        """SELECT count(*), count(*) FILTER (person NOT IN (SELECT person FROM periods)),
            count(*) FILTER (person NOT IN (SELECT person FROM cohort) AND person IN (
                SELECT person FROM periods WHERE NOT coalesce(first_day <= last_day, false)
            )),
            coalesce(sum(greatest(births - 1, 0)), 0)
        FROM starts JOIN persons USING (person) WHERE treated IS NOT NULL
        GROUP BY ROLLUP (treated) ORDER BY treated"""
    ):
        yield Lost("faulty periods", None, faulty, patients, _DECIDING)
        yield Lost("absent periods", None, unobserved, patients, _ADJUSTING)
        yield Lost("shared ids", None, shared, patients, _DECIDING)
