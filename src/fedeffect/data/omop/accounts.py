"""Accounts for the records that a study needs: it counts the patients whom each kind of doubt touches.

There is one rule. A count could move the answer if it passes a share of the patients whom it bears on.
Whether the site then sits out tells of patients, so `cohort/vetting` decides that.
"""

import math
from collections.abc import Collection, Hashable, Iterable, Iterator, Mapping
from typing import NamedTuple

import numpy as np
from msgspec.structs import replace

from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.matches import in_sets
from fedeffect.data.omop.tables import Tables
from fedeffect.data.omop.vocabulary import Resolved, names_of
from fedeffect.dictionary.fillers import MOST_MISREAD, codes_among, has_pile_of_zeros
from fedeffect.study.omop.criteria.base import Read, added, through_origins
from fedeffect.study.omop.definitions import is_helper
from fedeffect.study.omop.design import Design
from fedeffect.study.omop.events import Doubt, Home
from fedeffect.study.omop.reasons import REASONS
from fedeffect.study.omop.sections import LONGEST_DAYS, Lookback, Window

DECIDING, ADJUSTING = 0.02, 0.1
"""The most that may be lost of what decides an outcome, an arm or follow-up, and of anything else."""
_MOST_MOVED = 0.5  # standard errors of a risk, at which its interval covers 92%
_CHECKED_VALUES = 16_384
_OF_ANY_DAY = ("undated records", "unended records", "unclosed visits")
"""Such a record may bear on any day, so it is weighed against all of its set's."""
_OF_LENGTH = ("blank ends", "one-day records")
_READ_ELSEWHERE = "units of other lookbacks"
_COUNTED_AS = {
    "blank results": "results that may be lost",
    "unclosed visits": "unended records",
    _READ_ELSEWHERE: "other units",
}
_OFTEN_SOUND = ("unended records", "blank ends", "blank values", "blank positions", "short periods")
"""Sound tables have many of these, so a site may have more than a harmless share. Results then warn."""
_ROUGH_DATES = {"month": "dayofmonth(date) IN (1, 15)", "year": "dayofyear(date) IN (1, 182, 183)"}
_MANY_ROUGH = 250  # thousandths of a patient's dates, where chance gives under a tenth
ARMS = "(SELECT person, arg_min(treated, day0) AS treated FROM starts WHERE treated NOTNULL GROUP BY person)"
"""A patient counts once, in the arm of her earliest row."""


class Count(NamedTuple):
    """So many `patients`, `among` so many whom it bears on. A risk can be wrong by that share of itself."""

    reason: str
    concept_set: str | None  # None if it bears on the whole cohort
    patients: float
    among: int
    column: str | None = None  # the only one that it bears on
    share: float | None = None  # that may be lost, if not its reason's
    example: tuple[int, int] | None = None  # the commonest concept behind it, and its patients
    unless: tuple[str, ...] = ()  # as for a `Doubt`


class Reading(NamedTuple):
    """A concept set, and the days on which one of a design's rules or columns reads it."""

    concept_set: str
    days: Window | None  # None for anyone's records, at any time
    column: str | None = None
    lookback: Lookback | None = None

    @property
    def source(self) -> str:
        """The set whose records are counted."""
        return self.lookback.concepts if self.lookback else self.concept_set


def readings(design: Design, names: Collection[str]) -> Iterator[Reading]:
    """Each is followed by those of the other sets that it rests on, whose `lookback` names them."""
    for own in _own_readings(design, [name for name in names if not is_helper(name)]):
        yield own
        reads = design.definitions.reads(own.concept_set)
        if own.lookback and own.lookback.take in ("count", "days"):
            reads += (*through_origins(Read(take=own.lookback.take), reads),)
        elif own.days is None and own.concept_set in design.timed:
            reads += (*through_origins(Read(take="days"), reads),)
        for read in reads:  # a doubt about a setting is already one about each record that it may cover
            if read.concepts not in ("", own.concept_set) and read.role not in ("setting", "exit"):
                yield Reading(own.concept_set, own.days and added(own.days, read.days), own.column, read)


def _own_readings(design: Design, names: Collection[str]) -> Iterator[Reading]:
    for name in names:
        yield Reading(name, None)
        if name in design.outcomes or name in design.censoring:
            yield Reading(
                name, (design.landmark + 1, LONGEST_DAYS if design.from_discharge else design.horizon)
            )
        elif name not in design.arms:
            yield Reading(name, (-LONGEST_DAYS, -1), design.flag(name))
    for column, lookback in design.lookbacks.items():
        if lookback.concepts in names:
            yield Reading(lookback.concepts, lookback.days, column, lookback)


def count_doubts(engine: Engine, design: Design, resolved: Resolved) -> Iterator[Count]:
    """Of the engine's `doubts`, for each reading, in each arm and in all.

    A missed record counts only if its patient has no other that is used, or her records are counted. A
    misread one counts by its share of her records.
    """
    engine.run(
        """INSERT INTO doubts SELECT place, person, day, last_day, 'undated records', false, NULL FROM matches
        WHERE domain IS NOT NULL AND is_undated(day)"""
    )
    _doubt_rough_dates(engine, design)
    read = [
        each for each in readings(design, resolved.members) if each.source not in design.definitions.codesets
    ]
    _put_readings(engine, design, read)
    for at, reason, is_missed, patients, used, example in engine.rows(
        f"""WITH entries AS (
            SELECT id, person, day, coalesce(reason = 'codes for unknown', true) AS is_used,
                reason, NOT is_used AS is_missed, unit AS example
            FROM (
                SELECT id, person, day, unit, CASE
                    WHEN is_ranked = 1 AND position IS NULL THEN 'blank positions'
                    WHEN is_valued = 0 THEN NULL
                    WHEN value IS NULL THEN 'blank values'
                    WHEN (id, unit) NOT IN (SELECT id, unit FROM units) THEN 'other units'
                    WHEN (id, unit) NOT IN (SELECT id, unit FROM units WHERE is_own = 1)
                        THEN '{_READ_ELSEWHERE}'
                    WHEN (id, unit, value) IN (SELECT id, unit, value FROM codes) THEN 'codes for unknown'
                END AS reason
                FROM matches JOIN readings USING (place)
                WHERE is_valued = 1 OR is_ranked = 1 OR place IN (SELECT place FROM doubts)
            )
            UNION ALL SELECT id, person, day, day IS NULL, reason::VARCHAR,
                is_missed AND reason <> 'undated records', example
            FROM doubts JOIN readings USING (place)
        ), by_patient AS (
            SELECT id, person, reason, is_missed, is_counted, count(*) AS records, min(example) AS example,
                sum(count(*) FILTER (is_used)) OVER (PARTITION BY id, person) AS used
            FROM entries JOIN readings USING (id) LEFT JOIN cohort USING (person)
            WHERE is_whole = 1 OR day::BIGINT - day0 BETWEEN first_day AND least(last_day, at_risk)
            GROUP BY id, person, reason, is_missed, is_counted
        ), weighed AS (
            SELECT *, CASE WHEN is_missed THEN 1000 * (used = 0 OR is_counted = 1)::INT
                WHEN reason IN ('unended records', 'unclosed visits') THEN 1000
                ELSE least(1000 * records // greatest(used, 1), 1000) END AS weight
            FROM by_patient LEFT JOIN {ARMS} USING (person)
        ), scopes AS (
            SELECT *, unnest(CASE WHEN treated IS NULL THEN [2] ELSE [2, treated::INT] END) AS scope
            FROM weighed
        )
        SELECT id, reason, is_missed, sum(thousandths) // 1000, coalesce(min(used), 0),
            max((patients, example)) FILTER (example <> 0)
        FROM (
            SELECT id, scope, reason, is_missed, example, sum(weight) AS thousandths, count(*) AS patients
            FROM scopes WHERE reason IS NOT NULL AND weight > 0 GROUP BY ALL
        ) LEFT JOIN (SELECT id, scope, count(DISTINCT person) AS used FROM scopes WHERE used > 0 GROUP BY ALL)
            USING (id, scope)
        GROUP BY id, scope, reason, is_missed ORDER BY id, scope, reason, is_missed"""
    ):
        reading = read[at]
        if _bears_on(design, reading, reason, is_missed):
            yield Count(
                _COUNTED_AS.get(reason, reason),
                reading.concept_set,
                patients,
                used + patients * is_missed,
                reading.column,
                _share_of(reason, is_missed),
                example and example[::-1],
                tuple(_in_other_units(design, reading)) if reason == _READ_ELSEWHERE else (),
            )
    engine.run("DROP TABLE readings; DROP TABLE units; DROP TABLE codes")


def _doubt_rough_dates(engine: Engine, design: Design) -> None:
    """An outcome that is dated to the start or middle of its month or year may have come once at risk.

    No more patients are doubted than have such dates beyond the usual share, so none can tip the rest.
    """
    at_risk = f"SELECT person, (day0 + {design.landmark + 1})::INT AS first_day FROM cohort"
    dated = f"""(SELECT place, person, day, DATE '1970-01-01' + day AS date FROM matches
        WHERE {in_sets(design, design.outcomes)} AND domain IS NOT NULL AND NOT is_undated(day))"""
    for span, is_rough in _ROUGH_DATES.items():
        engine.run(
            f"""INSERT INTO doubts WITH excess AS (
                SELECT place, sum(share) // 1000 AS patients FROM (
                    SELECT place, 1000 * count(*) FILTER ({is_rough}) // count(*) - {_MANY_ROUGH} AS share
                    FROM {dated} GROUP BY place, person
                ) GROUP BY place HAVING patients > 0
            )
            SELECT place, person, first_day, first_day, 'rough dates', true, NULL
            FROM {dated} JOIN excess USING (place) JOIN ({at_risk}) USING (person)
            WHERE {is_rough} AND day < first_day
                AND date >= date_trunc('{span}', DATE '1970-01-01' + first_day)
            QUALIFY dense_rank() OVER (PARTITION BY place ORDER BY person) <= patients"""
        )


def _bears_on(design: Design, reading: Reading, reason: str, is_missed: bool) -> bool:
    name = reading.concept_set
    if reason in _OF_ANY_DAY:
        return reading.days is None
    is_read = reading.days is not None or name in (*design.arms, *design.outcomes, *design.censoring)
    if reason in _OF_LENGTH and not is_missed:
        if reading.lookback:
            return reading.lookback.take == "days" and is_read
        return reading.days is None and name in design.timed
    return is_read


def _share_of(reason: str, is_missed: bool) -> float | None:
    """A record that is cut short is not lost whole, and a visit that another has followed is not going on."""
    if reason == "unclosed visits":
        return DECIDING
    if reason == "codes for unknown":
        return MOST_MISREAD
    return ADJUSTING if reason == "blank ends" and not is_missed else None


def _put_readings(engine: Engine, design: Design, read: list[Reading]) -> None:
    """Leaves the tables `readings`, `units` with those that the study knows of, and `codes` for unknown."""
    places = {name: place for place, name in enumerate(design.concepts)}
    valued = {at: each.lookback for at, each in enumerate(read) if each.lookback and each.lookback.units}
    engine.put(
        "readings",
        {
            "id": range(len(read)),
            "place": [places[each.source] for each in read],
            "first_day": [each.days[0] if each.days else 0 for each in read],
            "last_day": [each.days[1] if each.days else 0 for each in read],
            "is_whole": [each.days is None for each in read],
            "is_counted": [bool(each.lookback and each.lookback.take == "count") for each in read],
            "is_ranked": [
                isinstance(each.lookback, Read) and "position" in each.lookback.fields for each in read
            ],
            "is_valued": [at in valued for at in range(len(read))],
        },
    )
    units = [
        (at, unit, each is own)
        for at, own in valued.items()
        for each in (own, *_in_other_units(design, read[at]).values())
        for unit in (*each.units, *(each.ignored_units or ()))
    ]
    engine.put("units", dict(zip(("id", "unit", "is_own"), np.reshape(units, (-1, 3)).T, strict=True)))
    engine.run("CREATE TEMP TABLE codes (id BIGINT, unit BIGINT, value FLOAT)")
    for at, lookback in valued.items():
        for unit in lookback.units:
            own = f"matches WHERE place = {places[lookback.concepts]} AND unit = {unit:d}"
            codes = codes_for_unknown(engine, own)
            engine.run(f"INSERT INTO codes SELECT {at}, {unit:d}, unnest($codes::FLOAT[])", codes=codes)


def _in_other_units(design: Design, reading: Reading) -> dict[str, Lookback]:
    """The lookbacks that read the same concepts' values in a unit that this one does not."""
    own = reading.lookback.units if reading.lookback else {}
    return {
        column: each
        for column, each in design.lookbacks.items()
        if design.concepts[each.concepts] == design.concepts[reading.concept_set]
        and reading.source == reading.concept_set
        and each.units.keys() - own.keys()
    }


def codes_for_unknown(engine: Engine, records: str) -> list[float]:
    """As in a flat table's column. A number that is 0 for most says that they had none."""
    values = engine.arrays(
        f"""SELECT value::DOUBLE AS value FROM (FROM {records})
        WHERE isfinite(value) ORDER BY hash(person, day, value), value LIMIT {_CHECKED_VALUES}"""
    )["value"]
    is_zero_one = has_pile_of_zeros(values) and 2 * np.count_nonzero(values == 0) < len(values)
    return [*codes_among(values).tolist(), *[0.0] * bool(is_zero_one)]


def count_in_database(design: Design, resolved: Resolved) -> Iterator[Count]:
    """What shows only in the whole database, or is surer there than in a small cohort."""
    read = [*readings(design, resolved.members)]
    for name, source in dict.fromkeys((each.concept_set, each.source) for each in read):
        tally = resolved.tallies[source]
        yield Count("undated records", name, tally.undated, tally.patients)
        other = design.outcomes[0] if name in design.openers else design.arms[0]
        like = resolved.tallies[other] if len(resolved.members[other]) else resolved.deaths
        yield Count("records of nobody", name, tally.unjoined(like), tally.patients)
        if design.concepts[source].results:
            yield Count("blank results", name, tally.resultless, tally.patients)
    for reading in read:
        name, tally = reading.concept_set, resolved.tallies[reading.source]
        if reading.days is None and name not in design.arms:
            continue
        for domain in tally.homes or sorted(resolved.domains[reading.source]):
            people, retired = resolved.unplaced.get(domain, (0, 0))
            yield Count("retired concepts", name, retired, tally.patients + retired, reading.column)
            yield Count("unplaced concepts", name, people, tally.patients + people, reading.column)


def weigh(
    engine: Engine,
    tables: Tables,
    design: Design,
    resolved: Resolved,
    counts: Iterable[Count],
    struck: Mapping[str, int],
    accepted: Collection[str],
) -> Iterator[Doubt]:
    """The largest count of each kind, and the largest that passes its share, if that is another."""
    counted = [each for each in counts if each.patients >= 1]
    examples = sorted({each.example[0] for each in counted if each.example})
    names = names_of(engine, tables, examples) if examples else {}
    alike: dict[Hashable, list[Doubt]] = {}
    for each in counted:
        harmless = _harmless(design, each.concept_set, struck)
        share = each.share or REASONS[each.reason].most or harmless
        concept, patients = each.example or (0, 0)
        doubt = Doubt(
            reason=each.reason,
            concept_set=each.concept_set,
            patients=int(each.patients),
            tolerated=None if each.reason in accepted else int(share * each.among),
            column=each.column,
            unless=each.unless,
            example=(names[concept], patients) if names.get(concept) else None,
        )
        kind = each.reason, each.concept_set, each.column, each.unless
        alike.setdefault(kind, []).append(doubt)
        if each.reason in _OFTEN_SOUND and each.reason not in accepted and harmless < share:
            milder = replace(doubt, tolerated=int(harmless * each.among), only_warns=True)
            alike.setdefault((kind, milder.only_warns), []).extend([milder] * milder.could_matter)
    for doubts in filter(None, alike.values()):
        by_size = sorted(doubts, key=lambda each: (each.patients or 0, each.could_matter))
        yield from dict.fromkeys([by_size[-1], *[each for each in by_size if each.could_matter][-1:]])
    for name, domain in resolved.unfilled.items():
        yield Doubt(reason="unseen tables", concept_set=name, patients=None, tolerated=0, domain=domain)
    for name, domains in resolved.unlisted.items() if "absent tables" not in accepted else ():
        for domain in sorted(domains.difference(resolved.filled)):
            yield Doubt(reason="absent tables", concept_set=name, patients=None, tolerated=0, domain=domain)


def set_patients(engine: Engine, design: Design) -> dict[str, int]:
    """The cohort's patients with a record of each set, up to the end of their follow-up."""
    query = "SELECT place, count(DISTINCT person) FROM cohort_matches WHERE NOT is_transfer GROUP BY place"
    found = dict(engine.rows(query))
    return {name: found.get(place, 0) for place, name in enumerate(design.concepts)}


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
        return DECIDING if name in design.with_settings([*design.arms, *design.censoring]) else ADJUSTING
    events = struck[name if name and name in design.outcomes else design.outcomes[0]]
    return min(DECIDING, _MOST_MOVED / math.sqrt(max(events, 1)))
