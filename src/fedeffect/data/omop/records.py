"""Reads the cohort's records in one pass over each table, and sums them up in sparse columns.

It leaves the table `records (row, concept, day, windows, domain, value, unit)`. Days count from day 0, and
`windows` has a bit for each of the covariates' windows that holds the record.
"""

from collections.abc import Callable, Iterator
from itertools import pairwise
from typing import NamedTuple

import numpy as np
from msgspec import UNSET
from numpy.typing import NDArray

from fedeffect.data.omop import cdm
from fedeffect.data.omop.census import Tally
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.manifest import ENTRY, PRIOR, Access
from fedeffect.data.omop.matches import in_sets, value_and_unit
from fedeffect.data.omop.patients import EXPOSED
from fedeffect.data.omop.standard import records_of
from fedeffect.data.omop.tables import Tables
from fedeffect.data.omop.vocabulary import Resolved
from fedeffect.study.omop import columns
from fedeffect.study.omop.criteria.base import merged
from fedeffect.study.omop.design import Design
from fedeffect.study.omop.events import DOMAINS, Domain

_BATCH_ROWS = 1 << 18
_PATIENT_BYTES = 4096  # about 140 rows of `records`, before they are compressed
_TAKES = ("any", "count", "latest", "days")
_LATEST = "max((day, value))[2]"
"""Of several values on the last day, the largest, so that the order of rows never matters."""

_Struck = tuple[int, Domain | None]


class Entries(NamedTuple):
    """Part of a sparse column. A column's parts come one after another, with their rows in rising order."""

    column: str
    entries: NDArray[np.void]


def gather(engine: Engine, tables: Tables, design: Design, access: Access) -> None:
    """A window keeps to the observation period of day 0. A concept set's records count wherever they are."""
    [(patients,)] = engine.rows("SELECT count(*) FROM cohort")
    engine.attach_bulk(patients * _PATIENT_BYTES)
    engine.run(
        """CREATE TABLE bulk.records (
            row INTEGER, concept BIGINT, day INTEGER, windows UTINYINT, domain UTINYINT,
            value FLOAT, unit BIGINT
        );
        CREATE TEMP VIEW records AS FROM bulk.records"""
    )
    spans = [window.days for window in design.windows]
    is_near = f"after BETWEEN {min(map(min, spans)):d} AND {max(map(max, spans)):d}"
    for domain in sorted(access.domains):
        table = cdm.EVENTS[domain]
        bits = [
            f"(after BETWEEN {first:d} AND {last:d})::INT * {1 << at}"
            for at, ((first, last), domains) in enumerate(design.windows)
            if domain in domains
        ]
        windows = f"({' + '.join(bits) or 0}) * (after >= observed_from)::INT"
        engine.run(
            f"""INSERT INTO bulk.records
            SELECT row, concept, day - day0 AS after, {windows} AS windows, $domain,
                {value_and_unit(table)}
            FROM {records_of(tables, domain, EXPOSED)} JOIN cohort USING (person)
            WHERE {is_near} AND ({not access.barred} OR concept NOT IN (FROM barred))""",
            domain=DOMAINS.index(domain),
        )
    engine.run(
        """CREATE TEMP TABLE named AS
            SELECT place, row, concept, day - day0 AS day, domain, value, unit, origin
            FROM matches JOIN cohort USING (person) WHERE day <= day0 + at_risk;
        CREATE TEMP VIEW covariates AS FROM records
        WHERE windows > 0 AND concept <> 0 AND concept NOT IN (SELECT concept FROM arms)"""
    )


def sparse_columns(engine: Engine, design: Design) -> Iterator[Entries]:
    """Every set's flag, every outcome, every lookback, and the latest value of every measurement."""
    names = list(design.concepts)
    yield from _entries(
        engine,
        "SELECT DISTINCT place AS id, 0 AS unit, row, 1 AS value FROM named WHERE day < 0",
        lambda place, _: design.flag(names[place]),
    )
    engine.put("outcomes", {"place": [names.index(name) for name in design.outcomes]})
    is_prior = f"day <= {design.landmark:d}"
    washout = design.index.outcome_washout_days
    counts = "true" if washout is UNSET else f"day > {design.landmark - washout:d}"
    counts = f"({counts} AND ({is_prior} OR day > origin)) OR domain IS NULL"  # which is a death
    yield from _entries(
        engine,
        f"""SELECT place AS id, 0 AS unit, row,
            min(CASE WHEN {is_prior} THEN {PRIOR} ELSE greatest(day - origin, 1) END) AS value
        FROM named JOIN outcomes USING (place) WHERE {counts} GROUP BY place, row""",
        lambda place, _: names[place],
    )
    yield from _lookbacks(engine, design)
    yield from _covered_days(engine, design)
    yield from _entries(
        engine,
        f"""SELECT concept AS id, unit, row, {_LATEST} AS value FROM covariates
        WHERE domain = {DOMAINS.index("measurement")} AND value IS NOT NULL
            AND concept BETWEEN 1 AND {columns.LARGEST_ID} AND unit BETWEEN 0 AND {columns.LARGEST_ID}
        GROUP BY concept, unit, row""",
        columns.measurement,
    )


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
        FROM matches SEMI JOIN {tables.read(cdm.PERSON)} USING (person)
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


def people(engine: Engine, tables: Tables) -> int:
    return int(engine.rows(f"SELECT count(DISTINCT person) FROM {tables.read(cdm.PERSON)}")[0][0])


def unmapped(engine: Engine) -> dict[Domain, tuple[int, int]]:
    found = engine.rows(
        """SELECT domain, sum(percent) // 100, count(*) FROM (
            SELECT domain, 100 * count(*) FILTER (concept = 0) // count(*) AS percent
            FROM records WHERE windows > 0 GROUP BY domain, row
        ) GROUP BY domain ORDER BY domain"""
    )
    return {DOMAINS[domain]: (lacking, patients) for domain, lacking, patients in found}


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
        ) WHERE take < 2 OR value IS NOT NULL GROUP BY id, take, row""",
        lambda at, _: names[at],
    )


def _covered_days(engine: Engine, design: Design) -> Iterator[Entries]:
    names = list(design.lookbacks)
    for at, lookback in enumerate(design.lookbacks.values()):
        if lookback.take == "days":
            first, last = lookback.days
            spans = f"""SELECT row AS person, greatest(day - day0, {first:d}) AS first_day,
                    least(matches.last_day - day0, {last:d}, at_risk) AS last_day
                FROM matches JOIN cohort USING (person) WHERE {in_sets(design, [lookback.concepts])}"""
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
