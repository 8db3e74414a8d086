"""Finds each patient's day 0, arm and follow-up.

It leaves the table `cohort (row, person, day0, observed_from, origin, at_risk)` of those who meet the
design's rules, who are at risk after day `origin` and up to day `at_risk`. It also leaves `exposed (person)`,
of all who have a record that could be a day 0, with their `persons`, `deaths` and `starts`. A person
may have several rows, each with its own day 0.
"""

import datetime
from typing import Any, NamedTuple

import numpy as np
import pyarrow as pa
from msgspec import UNSET
from numpy.typing import NDArray

from fedeffect.data.omop import cdm
from fedeffect.data.omop.courses import end_treatment
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.interruptions import Interruptions, note_outages
from fedeffect.data.omop.manifest import BEFORE_DAY_1, Access
from fedeffect.data.omop.matches import in_sets
from fedeffect.data.omop.outages import WITNESSES, Witnesses
from fedeffect.data.omop.periods import observe
from fedeffect.data.omop.standard import describe_people
from fedeffect.data.omop.stays import Kinds, find_discharges, find_stays, keep_entries_in_stays
from fedeffect.data.omop.tables import Among, Tables
from fedeffect.data.omop.vocabulary import Resolved
from fedeffect.exact.random import Keys, mix
from fedeffect.study.keys import identifier_hashes
from fedeffect.study.omop import columns
from fedeffect.study.omop.design import Design
from fedeffect.study.omop.sections import EPOCH

_LEAST_LOOKBACK = 365  # days before day 0 in which outages are sought
IS_AGE = "age BETWEEN 0 AND CASE WHEN born IN (1899, 1900) THEN 100 ELSE 115 END"
"""Any other comes of a year that stands for unknown, as 0, 1900 and 9999 do."""
EXPOSED = Among("person", "FROM exposed")

Dense = dict[str, NDArray[np.float32]]
_Found = dict[str, NDArray[Any]]


class Patients(NamedTuple):
    """Everyone who has a day 0."""

    keys: Keys  # in rising order
    dense: Dense
    has_outage: bool
    interruptions: Interruptions
    kinds: Kinds | None  # of the visits that make an entry study's stays


def find_patients(
    engine: Engine, tables: Tables, design: Design, resolved: Resolved, access: Access
) -> Patients:
    _find_exposed(engine, tables, design)
    observe(engine, tables, EXPOSED, [cdm.DEATH, *(cdm.EVENTS[domain] for domain in access.domains)])
    engine.put("outages", {"paused": (), "resumed": (), "hides_past": (), "ends_follow_up": ()})
    kinds = find_stays(engine, tables, design, resolved, access, EXPOSED)
    keys, found = _placed(engine, design, kinds)
    left = note_outages(engine, tables, design, resolved, access, _witnesses(design, found))
    [(has_outage,)] = engine.rows("SELECT count(*) > 0 FROM outages")
    if has_outage:
        keys, found = _placed(engine, design, kinds)
    first, last = _study_period(design)
    found[columns.IN_PERIOD] = (first <= found["day0"]) & (found["day0"] <= last)
    if design.index.study_period:
        found[columns.STUDY_DAY] = found["day0"] - first
    if design.takes_all_episodes:
        found[columns.DAY_0] = found["day0"]
    is_stay = found[columns.STAYED] if columns.STAYED in design.rules else found.pop(columns.STAYED)
    rows = np.flatnonzero(
        found[columns.ONE_DRUG] & found[columns.OBSERVED] & found[columns.IN_PERIOD] & is_stay
    )
    kept = {name: found.pop(name)[rows] for name in ("person", "day0", "observed_from", "origin", "at_risk")}
    engine.put("cohort", {"row": rows, **kept})
    dense = {name: values.astype(np.float32) for name, values in found.items()}
    return Patients(keys, dense, has_outage, left, kinds)


def _study_period(design: Design) -> tuple[int, int]:
    first, last = design.index.study_period or (datetime.date.min, datetime.date.max)
    return (first - EPOCH).days, (last - EPOCH).days


def _placed(engine: Engine, design: Design, kinds: Kinds | None) -> tuple[Keys, _Found]:
    """Every episode of the two sets that decide the arms is among the `exposures`, if it is known in time."""
    engine.run(
        f"""DROP TABLE IF EXISTS starts; CREATE TEMP TABLE exposures AS
        SELECT person, {in_sets(design, design.arms[:1])} AS is_first, day, last_day, known
        FROM matches LEFT JOIN completions USING (place, person, day)
        WHERE {in_sets(design, design.arms)} AND (known IS NULL OR known <= day + {design.landmark:d})"""
    )
    if design.from_discharge:
        keep_entries_in_stays(engine)
    if design.index.washout_days is not UNSET and not design.takes_all_episodes:
        _skip_to_eligible_start(engine, design)
    if design.entry:
        _start_at_entry(engine, design)
    else:
        _start_new_users(engine, design)
    find_discharges(engine, design, kinds)
    end_treatment(engine, design)
    found = _followed(engine, design)
    engine.run("DROP TABLE exposures; DROP TABLE ends")
    return _in_order(found)


def _seen_from(day: str) -> str:
    """The first day of the unbroken observation that leads up to this one."""
    return f"greatest(first_day, (SELECT max(resumed) FROM outages WHERE hides_past = 1 AND paused < {day}))"


def _in_order(found: _Found) -> tuple[Keys, _Found]:
    keys = identifier_hashes(pa.array(found["person"], pa.int64()))
    lots = mix(keys ^ found["day0"].astype(np.uint64))  # so that a patient's first row is any of hers
    order = np.lexsort((lots, found["person"], keys))
    return keys[order], {name: values[order] for name, values in found.items()}


def _witnesses(design: Design, found: _Found) -> Witnesses:
    rows = np.flatnonzero(found[columns.OBSERVED])
    rows = rows[np.sort(np.unique(found["person"][rows], return_index=True)[1])][:WITNESSES]
    day0 = found["day0"][rows].astype(np.int64)
    lookback = max(design.index.prior_observation_days, _LEAST_LOOKBACK)
    first_day = day0 + np.maximum(found["observed_from"][rows], -lookback)
    return Witnesses(found["person"][rows], day0, first_day, day0 + found["at_risk"][rows])


def _find_exposed(engine: Engine, tables: Tables, design: Design) -> None:
    """Of several dates of death, the earliest ends all observation."""
    openers = in_sets(design, design.openers)
    engine.run(f"CREATE TEMP TABLE exposed AS SELECT DISTINCT person FROM matches WHERE {openers}")
    tables.focus(engine.arrays("FROM exposed ORDER BY person")["person"])
    describe_people(engine, tables, EXPOSED)
    engine.run(
        f"""CREATE TEMP TABLE deaths AS SELECT person, min(day) AS day
        FROM {tables.read(cdm.DEATH, EXPOSED)} GROUP BY person"""
    )


def _after_washout(design: Design) -> str:
    """A query of each `person` and `day` on which a record that could be a day 0 ends a washout."""
    records = f"FROM exposures WHERE is_first OR {design.new_users is not None}"
    if design.index.washout_days is UNSET:
        return f"SELECT DISTINCT person, day {records}"
    return f"""SELECT DISTINCT person, day {records} QUALIFY coalesce(day - max(last_day) OVER (
        PARTITION BY person ORDER BY day RANGE BETWEEN UNBOUNDED PRECEDING AND 1 PRECEDING
    ) > {design.index.washout_days:d}, true)"""


def _skip_to_eligible_start(engine: Engine, design: Design) -> None:
    """Forgets the exposures before the first that ends a washout, in the study period and in observation."""
    first, last = _study_period(design)
    engine.run(
        f"""DELETE FROM exposures USING (
            SELECT person, min(day) AS day0 FROM ({_after_washout(design)}) JOIN observed USING (person)
            WHERE day BETWEEN $first AND $last AND day BETWEEN {_seen_from("day")} + $prior AND last_day
            GROUP BY person
        ) eligible WHERE exposures.person = eligible.person AND day < day0""",
        first=first,
        last=last,
        prior=design.index.prior_observation_days,
    )


def _start_new_users(engine: Engine, design: Design) -> None:
    engine.run(
        """CREATE TEMP TABLE starts AS SELECT person, least(target, comparator) AS day0,
            target IS DISTINCT FROM comparator AS is_one_drug,
            CASE WHEN is_one_drug THEN target IS NOT DISTINCT FROM day0 END AS treated,
            CASE WHEN treated AND $landmark > 0 THEN 0 END AS treated_on
        FROM (
            SELECT person, min(day) FILTER (is_first) AS target, min(day) FILTER (NOT is_first) AS comparator
            FROM exposures GROUP BY person
        )""",
        landmark=design.landmark,
    )


def _start_at_entry(engine: Engine, design: Design) -> None:
    """An earlier episode of the treatment goes on while a refill would join it, even if none does."""
    entries = "SELECT person, min(day) FROM exposures WHERE is_first GROUP BY person"
    gap = design.definitions.longest_gap(design.definitions.with_origins(design.arms[1:]))
    engine.run(
        f"""CREATE TEMP TABLE starts AS WITH earlier AS (
            SELECT person, day, max(max(last_day)) OVER (PARTITION BY person ORDER BY day) + $reach AS reached
            FROM matches WHERE {in_sets(design, design.arms[1:])} GROUP BY person, day
        ), entries AS (
            SELECT own.person, day0, coalesce(reached < day0, true) AS is_untreated
            FROM ({_after_washout(design) if design.takes_all_episodes else entries}) own(person, day0)
            ASOF LEFT JOIN earlier ON earlier.person = own.person AND day0 > day
        )
        SELECT entries.person, day0, true AS is_one_drug, is_untreated, count(day) > 0 AS treated,
            min(day - day0) AS treated_on
        FROM entries LEFT JOIN (FROM exposures WHERE NOT is_first) given
            ON given.person = entries.person AND day - day0 BETWEEN 0 AND $landmark
                AND coalesce(known, day0) <= day0 + {design.landmark:d}
        GROUP BY entries.person, day0, is_untreated""",
        landmark=design.last_start,
        reach=0 if gap is None else gap + 1,
    )


def _followed(engine: Engine, design: Design) -> _Found:
    return engine.arrays(
        f"""WITH censorings AS (
            SELECT person, day0, min(coalesce(known, day)) AS censored
            FROM matches LEFT JOIN completions USING (place, person, day) JOIN starts USING (person)
            WHERE {in_sets(design, design.censoring)} AND day > day0 GROUP BY ALL
        ), spans AS (
            SELECT person, day0, {_seen_from("day0")} AS first_day, least(last_day, (
                SELECT min(paused) FROM outages WHERE ends_follow_up = 1 AND resumed > day0
            )) AS last_day
            FROM observed JOIN starts USING (person)
            WHERE day0 BETWEEN first_day AND last_day
        ), aged AS (
            SELECT *, year(DATE '1970-01-01' + day0) AS year, year - born AS age
            FROM starts JOIN persons USING (person)
        )
        SELECT person, day0, coalesce(first_day - day0, 0) AS observed_from,
            is_one_drug AS {columns.ONE_DRUG}, {f"is_untreated AS {columns.UNTREATED}," * bool(design.entry)}
            coalesce(day0 BETWEEN first_day + $prior AND least(last_day, death), false) AS {columns.OBSERVED},
            treated::FLOAT AS {columns.TREATED},
            treated_on::FLOAT AS {columns.DAYS_TO_TREATMENT},
            year AS {columns.INDEX_YEAR},
            CASE WHEN {IS_AGE} THEN age::FLOAT END AS {columns.AGE},
            coalesce(list_position($sexes, sex) - 1, -1) AS {columns.SEX},
            CASE WHEN $is_from_discharge THEN least(discharged, death) - day0 ELSE 0
            END AS origin,
            origin > $landmark OR {columns.STAYED not in design.rules} AS {columns.STAYED},
            CASE WHEN {columns.OBSERVED}
                THEN least(day0 + origin + $horizon, last_day, death, stopped, censored) - day0 ELSE 0
            END AS at_risk,
            {columns.OBSERVED} AND death IS NOT DISTINCT FROM day0 + at_risk AS {columns.DIED},
            CASE WHEN ($is_from_discharge OR $has_grace) AND at_risk = origin AND {columns.OBSERVED}
                THEN {BEFORE_DAY_1}::FLOAT ELSE greatest(at_risk - origin, 0)
            END AS {columns.DAYS_AT_RISK}
        FROM aged LEFT JOIN (SELECT person, day AS death FROM deaths) USING (person)
            LEFT JOIN spans USING (person, day0) LEFT JOIN ends USING (person)
            LEFT JOIN censorings USING (person, day0) LEFT JOIN discharges USING (person, day0)""",
        is_from_discharge=design.from_discharge,
        has_grace=bool(design.grace),
        landmark=design.landmark,
        sexes=list(cdm.SEX_CONCEPTS),
        prior=design.index.prior_observation_days,
        horizon=design.horizon,
    )
