"""Counts each concept set's patients in the whole database, in whichever tables its records lie."""

from collections.abc import Mapping, Sequence
from typing import Any, NamedTuple

from numpy.typing import NDArray

from fedeffect.data.omop import cdm
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.standard import records_of, state_of
from fedeffect.data.omop.tables import Among, Tables
from fedeffect.exact.message import sha256
from fedeffect.study.omop.events import DOMAINS, Domain

DEATHS = -1
"""The place at which the table of deaths is counted."""
_STRAY_SHARE, _STRAY_PATIENTS = 0.02, 20


class Tally(NamedTuple):
    """In patients. One who has sound records too counts by the share of theirs that have the fault."""

    domains: tuple[Domain, ...] = ()  # that hold any record, the one with most patients last
    homes: tuple[Domain, ...] = ()  # those of them that hold more than strays
    held: tuple[int, ...] = ()  # the patients in each of the `domains`
    patients: int = 0  # who are in `person`
    dated: int = 0  # those of them with any date
    undated: int = 0
    resultless: int = 0  # whose measurements or observations have no coded result
    strangers: int = 0  # ids that are not in `person`
    nameless: int = 0  # records with no id

    def unjoined(self, like: "Tally") -> float:
        """A hospital may withhold some people whole. Their ids are then about as common among any records."""
        withheld = self.patients * (2 * like.strangers + 3) / max(like.patients, 1)
        return self.nameless + max(self.strangers - withheld, 0)


def take_census(
    engine: Engine, tables: Tables, sets: Mapping[int, NDArray[Any]], domains: Sequence[Domain]
) -> dict[int, Tally]:
    """`sets` has the concepts at some places of the table `members`. Each is counted once for all studies."""
    state = state_of(tables, domains)
    keys = {place: (state, sha256(ids.tobytes())) for place, ids in sets.items()} | {DEATHS: (state, "")}
    found = {place: tables.counts[key] for place, key in keys.items() if key in tables.counts}
    if places := sorted(keys.keys() - found.keys()):
        found |= dict.fromkeys(places, Tally()) | _counted(engine, tables, places, domains)
        tables.counts.update({key: found[place] for place, key in keys.items()})
    return found


def _counted(
    engine: Engine, tables: Tables, places: list[int], domains: Sequence[Domain]
) -> dict[int, Tally]:
    engine.run(
        """CREATE TEMP TABLE tallied (
            place SMALLINT, domain UTINYINT, person BIGINT, records INTEGER, dates INTEGER, undated INTEGER,
            resultless INTEGER
        )"""
    )
    counts = "person, count(*), count(day), count(*) FILTER (is_undated(day))"
    if DEATHS in places:
        deaths = tables.read(cdm.DEATH)
        engine.run(f"INSERT INTO tallied SELECT {DEATHS}, NULL, {counts}, 0 FROM {deaths} GROUP BY person")
    members = f"FROM members WHERE place IN ({', '.join(map(str, places))})"
    for domain in domains:
        table = cdm.EVENTS[domain]
        is_resultless = "coalesce(result, 0) = 0" if "result" in table.fields else "false"
        engine.run(
            f"""INSERT INTO tallied SELECT place, $domain, {counts}, count(*) FILTER ({is_resultless})
            FROM {records_of(tables, domain, Among("concept", f"SELECT concept {members}"), is_kept=False)}
                JOIN ({members}) USING (concept) GROUP BY place, person""",
            domain=DOMAINS.index(domain),
        )
    held: dict[int, dict[Domain, int]] = {place: {} for place in places}
    for place, at, patients in engine.rows(
        """SELECT place, domain, count(*) FROM tallied WHERE domain IS NOT NULL GROUP BY place, domain
        ORDER BY count(*) FILTER (dates > 0), domain"""
    ):
        held[place][DOMAINS[at]] = patients
    tallies = engine.rows(
        f"""SELECT place, count(known), count(known) FILTER (dates > 0),
            sum(undated) FILTER (known) // 1000, sum(resultless) FILTER (known) // 1000,
            count(person) - count(known), sum(records) FILTER (person IS NULL)
        FROM (
            SELECT place, person, sum(records) AS records, sum(dates) AS dates,
                1000 * sum(undated) // sum(records) AS undated,
                1000 * sum(resultless) // sum(records) AS resultless
            FROM tallied GROUP BY place, person
        ) LEFT JOIN (SELECT DISTINCT person, true AS known FROM {tables.read(cdm.PERSON)}) USING (person)
        GROUP BY place"""
    )
    engine.run("DROP TABLE tallied")
    return {
        place: Tally(
            tuple(held[place]),
            _homes(held[place]),
            tuple(held[place].values()),
            *(each or 0 for each in rest),
        )
        for place, *rest in tallies
    }


def _homes(patients: Mapping[Domain, int]) -> tuple[Domain, ...]:
    strays = max(_STRAY_SHARE * sum(patients.values()), _STRAY_PATIENTS)
    return tuple(domain for domain, count in patients.items() if count > strays)
