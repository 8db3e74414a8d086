"""Sums up the cohort's `matches`, and what was `measured`, in sparse columns."""

from collections.abc import Callable, Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from msgspec import UNSET
from numpy.typing import NDArray

from fedeffect.data.omop import cdm
from fedeffect.data.omop.census import Tally
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.manifest import BEFORE_DAY_1, ENTRY, PRIOR
from fedeffect.data.omop.matches import in_sets, value_and_unit
from fedeffect.data.omop.refills import runs_of
from fedeffect.data.omop.tables import Tables
from fedeffect.data.omop.vocabulary import Resolved
from fedeffect.study.omop import columns
from fedeffect.study.omop.criteria.base import merged
from fedeffect.study.omop.design import Design
from fedeffect.study.omop.domains import DOMAINS, Domain
from fedeffect.study.omop.sections import Lookback

_BATCH_ROWS = 1 << 18
_TAKES = ("any", "count", "latest", "days")
_LATEST = "max((day, value))[2]"
"""Of several values on the last day, the largest, so that the order of rows never matters."""
NAMED = """SELECT place, row, concept, day - day0 AS day, domain, value, unit, origin, is_transfer,
    (known - day0)::INT AS known FROM cohort_matches"""

_Struck = tuple[int, Domain | None]


class Entries(NamedTuple):
    """Part of a sparse column. A column's parts come one after another, with their rows in rising order."""

    column: str
    entries: NDArray[np.void]


def sparse_columns(engine: Engine, design: Design) -> Iterator[Entries]:
    """Every set's flag, every outcome, every lookback, and the latest value of every measurement."""
    names = list(design.concepts)
    engine.run(f"CREATE TEMP TABLE named AS {NAMED}")
    known_by = [design.known_by(Lookback(concepts=name)) for name in names]
    yield from _entries(
        engine,
        f"""SELECT DISTINCT place AS id, 0 AS unit, row, 1 AS value FROM named
        WHERE day < 0 AND (known IS NULL OR known <= {known_by}[place + 1])""",
        lambda place, _: design.flag(names[place]),
    )
    soonest = BEFORE_DAY_1 if design.from_discharge or design.grace else 1
    engine.put("outcomes", {"place": [names.index(name) for name in design.outcomes]})
    yield from _entries(
        engine,
        f"""SELECT place AS id, 0 AS unit, row,
            min(CASE WHEN is_prior THEN {PRIOR} ELSE greatest(day - origin, {soonest}) END)::FLOAT AS value
        FROM ({outcome_records(design, "named")}) JOIN outcomes USING (place) GROUP BY place, row""",
        lambda place, _: names[place],
    )
    if design.landmark:
        yield from _entries(
            engine,
            f"""SELECT DISTINCT 0 AS id, 0 AS unit, row, 0 AS value FROM ({outcome_records(design, "named")})
            WHERE {in_sets(design, design.outcomes[:1])} AND day <= 0""",
            lambda *_: columns.NO_OUTCOME_BY_DAY_0,
        )
    yield from _lookbacks(engine, design)
    yield from _first_days(engine, design)
    yield from _covered_days(engine, design)
    yield from _entries(
        engine,
        f"""SELECT concept AS id, unit, row, {_LATEST} AS value
        FROM (SELECT row, concept, day, {value_and_unit(cdm.EVENTS["measurement"])} FROM measured)
            own(row, concept, day, value, unit)
        WHERE value IS NOT NULL
            AND concept BETWEEN 1 AND {columns.LARGEST_ID} AND unit BETWEEN 0 AND {columns.LARGEST_ID}
        GROUP BY concept, unit, row""",
        columns.measurement,
    )


def outcome_records(design: Design, named: str) -> str:
    """A query of those among the `NAMED` that count as an outcome, each with whether it `is_prior`.

    With a grace period, those of day 0 count too, unless they are the entry event, or a visit that led to it.
    """
    eve, washout = -1 if design.grace else design.landmark, design.index.outcome_washout_days
    counts = "true" if washout is UNSET else f"day > {eve - washout:d}"
    if design.grace:
        named += f""" own ANTI JOIN (FROM {named} WHERE day = 0 AND {in_sets(design, design.arms[:1])}) entry
            ON own.row = entry.row AND own.day = 0 AND own.domain = entry.domain
                AND NOT list_contains({design.places(design.discharges)}::BIGINT[], own.place)
                AND (own.concept = entry.concept OR own.domain = {DOMAINS.index("visit")})"""
    return f"""SELECT *, day <= {eve:d} AS is_prior FROM {named}
        WHERE ({counts} AND NOT is_transfer AND (is_prior OR day > origin OR {not design.from_discharge}))
            OR domain IS NULL"""  # which is a death


def set_people(engine: Engine, tables: Tables, design: Design, resolved: Resolved) -> dict[str, _Struck]:
    """The people in the whole database with a record of each set, and the domain that holds most of them."""
    tallies = {name: resolved.tallies.get(name, Tally()) for name in design.concepts}
    found: dict[str, _Struck] = {
        name: (tally.dated, tally.domains[-1] if tally.dated else None) for name, tally in tallies.items()
    }
    return found | _qualified_patients(engine, tables, design, {*design.qualified})


def _qualified_patients(
    engine: Engine, tables: Tables, design: Design, names: set[str]
) -> dict[str, _Struck]:
    """Deaths do not count towards a composite, or they would hide a site that never codes its other parts."""
    if not names:
        return {}
    engine.run(
        f"""CREATE TEMP TABLE struck AS SELECT DISTINCT place, person, domain
        FROM matches SEMI JOIN {tables.read(cdm.PERSON, fields=["person"])} USING (person)
        WHERE {in_sets(design, names)} AND (domain IS NOT NULL OR place NOT IN (SELECT place FROM members))"""
    )
    commonest_last = engine.rows(
        "SELECT place, domain, count(person) FROM struck GROUP BY ALL ORDER BY count(*), domain"
    )
    patients = {place: count for place, _, count in commonest_last}
    if len(patients) < len(commonest_last):  # a patient may be in two domains
        patients = dict(engine.rows("SELECT place, count(DISTINCT person) FROM struck GROUP BY place"))
    domains = {place: DOMAINS[domain] for place, domain, _ in commonest_last if domain is not None}
    engine.run("DROP TABLE struck")
    places = {name: place for place, name in enumerate(design.concepts) if name in names}
    return {name: (patients.get(place, 0), domains.get(place)) for name, place in places.items()}


def _lookbacks(engine: Engine, design: Design) -> Iterator[Entries]:
    """A record that is stored twice counts once."""
    lookbacks = design.lookbacks.values()
    places = list(design.concepts)
    engine.put(
        "lookbacks",
        {
            "id": range(len(lookbacks)),
            "place": [places.index(each.concepts) for each in lookbacks],
            "first_day": [each.days[0] for each in lookbacks],
            "last_day": [each.days[1] for each in lookbacks],
            "take": [_TAKES.index(each.take) for each in lookbacks],
            "is_measure": [name in (design.measures or ()) for name in design.lookbacks],
            "known_by": [design.known_by(each) for each in lookbacks],
        },
    )
    engine.run("CREATE TEMP TABLE factors (id BIGINT, unit BIGINT, factor DOUBLE)")
    for at, lookback in enumerate(lookbacks):
        for unit, factor in lookback.units.items():
            engine.run("INSERT INTO factors VALUES ($id, $unit, $factor)", id=at, unit=unit, factor=factor)
    names = list(design.lookbacks)
    yield from _entries(
        engine,
        f"""SELECT id, 0 AS unit, row, CASE take WHEN 0 THEN 1 WHEN 1 THEN count(*)
            ELSE {_LATEST} END AS value
        FROM (
            SELECT DISTINCT id, take, row, concept, day, unit,
                try_cast(value * coalesce(factor, 1) AS FLOAT) AS value
            FROM named JOIN lookbacks USING (place) LEFT JOIN factors USING (id, unit)
            WHERE day BETWEEN first_day AND last_day AND (take < 2 OR (take = 2 AND factor IS NOT NULL))
                AND if(is_measure = 1, NOT is_transfer, known IS NULL OR known <= known_by)
        ) WHERE take < 2 OR value IS NOT NULL GROUP BY id, take, row""",
        lambda at, _: names[at],
    )


def _first_days(engine: Engine, design: Design) -> Iterator[Entries]:
    names = list(design.lookbacks)
    if counted := [at for at, name in enumerate(names) if name in design.counting]:
        yield from _entries(
            engine,
            f"""SELECT id, 0 AS unit, row, min(day) AS value FROM named JOIN lookbacks USING (place)
            WHERE list_contains({counted}, id) AND day BETWEEN first_day AND last_day AND NOT is_transfer
            GROUP BY id, row""",
            lambda at, _: columns.first_day_of(names[at]),
        )
    if design.grace and not design.measures:
        sets = list(design.concepts)
        yield from _entries(
            engine,
            f"""SELECT place AS id, 0 AS unit, row, min(day) AS value
            FROM ({outcome_records(design, "named")}) JOIN outcomes USING (place)
            WHERE day <= {design.grace:d} GROUP BY place, row HAVING NOT bool_or(is_prior)""",
            lambda place, _: columns.first_day_of(sets[place]),
        )


def _covered_days(engine: Engine, design: Design) -> Iterator[Entries]:
    names = list(design.lookbacks)
    for at, lookback in enumerate(design.lookbacks.values()):
        if lookback.take == "days":
            (first, last), rows, reached = lookback.days, "cohort", "NULL"
            if names[at] not in (design.measures or ()) and (runs := runs_of(design, lookback.concepts)):
                rows = f"""(SELECT cohort.*, last_day - day0 AS reached FROM cohort ASOF JOIN {runs} runs
                    ON runs.person = cohort.person AND day0 + {design.known_by(lookback):d} >= first_day)"""
                reached = "reached"
            spans = f"""SELECT row AS person, greatest(day - day0, {first:d}) AS first_day,
                    least(matches.last_day - day0, {last:d}, at_risk, {reached}) AS last_day
                FROM matches JOIN {rows} USING (person) WHERE {in_sets(design, [lookback.concepts])}"""
            yield from _entries(
                engine,
                f"""SELECT {at} AS id, 0 AS unit, person AS row, sum(last_day - first_day + 1)::INT AS value
                FROM ({merged(spans, "0")}) GROUP BY person""",
                lambda at, _: names[at],
            )


def _entries(engine: Engine, query: str, name: Callable[[int, int], str]) -> Iterator[Entries]:
    """The query's `id` and `unit` tell its columns apart."""
    for batch in engine.batches(f"FROM ({query}) ORDER BY id, unit, row", _BATCH_ROWS):
        ids, units = batch["id"], batch["unit"]
        entries = np.empty(len(ids), ENTRY)
        entries["row"] = batch["row"]
        entries["value"] = batch["value"]
        changes = np.flatnonzero((ids[1:] != ids[:-1]) | (units[1:] != units[:-1])) + 1
        for start, stop in pairwise([0, *changes.tolist(), len(ids)]):
            yield Entries(name(int(ids[start]), int(units[start])), entries[start:stop])
