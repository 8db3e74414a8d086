"""Counts the patients whose deaths, observation periods, ages or sexes are in doubt, for `accounts`."""

from collections.abc import Iterator, Mapping

from fedeffect.data.omop import cdm
from fedeffect.data.omop.accounts import ARMS, DECIDING, Count
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.outages import Outage
from fedeffect.data.omop.patients import EXPOSED, IS_AGE
from fedeffect.data.omop.tables import Tables
from fedeffect.data.omop.vocabulary import Resolved
from fedeffect.study.omop import columns
from fedeffect.study.omop.design import Design

_SOON_DAYS = (30, 180)
_END_OF_DATA = "SELECT last_day FROM observed GROUP BY last_day ORDER BY count(*) DESC, last_day DESC LIMIT 1"
_YEAR = "year(DATE '1970-01-01' + {}::INTEGER)"
_START = "cohort.day0 + observed_from"
_DOUBTS = {
    "absent periods": "person NOT IN (SELECT person FROM periods)",
    "faulty periods": """person NOT IN (SELECT person FROM cohort)
        AND person IN (SELECT person FROM periods WHERE NOT coalesce(first_day <= last_day, false))""",
    # Periods may all start with the data, before some patients were born, but no data start so long ago.
    "undated periods": f"""$prior > 0 AND observed_from IS NOT NULL
        AND (is_usual_filler({_START}) OR {_YEAR.format(f"({_START})")} < least(born - 1, 1970))""",
    "shared ids": "greatest(births - 1, 0)",
    "late births": f"born <= year + 1 AND {_YEAR.format('firsts.day')} < born",
    "unknown ages": f"NOT coalesce({IS_AGE}, false)",
    "unknown sexes": "sex IS NULL",
}
_COLUMNS = {"unknown ages": columns.AGE, "unknown sexes": columns.SEX}


def count_people(
    engine: Engine, design: Design, resolved: Resolved, gaps: Mapping[str, list[Outage]]
) -> Iterator[Count]:
    """In each arm, and in both. `gaps` are the outages that only some of the other outcomes have."""
    [(patients, days)] = engine.rows("SELECT count(DISTINCT person), sum(at_risk) FROM cohort")
    for name, outages in gaps.items():
        if lost := _days_in(engine, outages):
            yield Count("outages", name, patients * lost // days, patients)
    yield from _of_deaths(engine, design, resolved)
    for patients, *counts in engine.rows(
        f"""SELECT count(*), {", ".join(f"coalesce(sum(({each})::INT), 0)" for each in _DOUBTS.values())}
        FROM (
            SELECT *, {_YEAR.format("day0")} AS year, year - born AS age FROM {_one_each(design, "ASC")}
                JOIN persons USING (person)
        ) LEFT JOIN cohort USING (person, day0) LEFT JOIN firsts USING (person)
        WHERE treated IS NOT NULL GROUP BY ROLLUP (treated) ORDER BY treated""",
        prior=design.index.prior_observation_days,
    ):
        for reason, count in zip(_DOUBTS, counts, strict=True):
            yield Count(reason, None, count, patients, _COLUMNS.get(reason))


def count_short_periods(
    engine: Engine, tables: Tables, design: Design, resolved: Resolved
) -> Iterator[Count]:
    """If periods end with the last visit, those who are not readmitted are the ones who are censored.

    Each left at some time after that visit, so counts for half the share of her follow-up that was cut.
    Loss at discharge may be by chance. So no more count than came back and left observation with a visit.
    """
    if not (design.from_discharge or design.nexts) or "visit" not in resolved.filled:
        return
    visits = tables.read(cdm.EVENTS["visit"], EXPOSED, fields=["person", "day", "last_day"])
    [(patients, days_cut, returned)] = engine.rows(
        f"""WITH followed AS (
            SELECT *, last_day = ended AND last_day NOT IN ({_END_OF_DATA})
                AND person NOT IN (SELECT person FROM deaths WHERE person NOTNULL) AS is_cut
            FROM cohort JOIN observed USING (person) LEFT JOIN discharges USING (person, day0) LEFT JOIN (
                SELECT person, max(day) AS latest, max(greatest(day, last_day)) AS ended FROM {visits}
                GROUP BY person
            ) USING (person) WHERE day0 BETWEEN first_day AND last_day
        )
        SELECT count(*), coalesce(sum(least(days_cut, $horizon)) FILTER (days_cut > 0), 0),
            count(*) FILTER (has_returned)
        FROM (
            SELECT max(day0 + origin + $horizon - last_day) FILTER (is_cut) AS days_cut,
                bool_or(is_cut AND latest > coalesce(discharged, day0)) AS has_returned
            FROM followed GROUP BY person
        )""",
        horizon=design.horizon,
    )
    engine.run(f"DROP TABLE {visits}")
    for name in [None] if design.from_discharge else design.nexts:
        yield Count("short periods", name, min(days_cut / (2 * design.horizon), returned), patients)


def _one_each(design: Design, order: str) -> str:
    """Each patient's earliest or latest start, since a doubt's noise hides one count of a patient."""
    first = f"(FROM starts QUALIFY row_number() OVER (PARTITION BY person ORDER BY day0 {order}) = 1)"
    return first if design.takes_all_episodes else "starts"


def _days_in(engine: Engine, outages: list[Outage]) -> int:
    query = (
        "SELECT sum(greatest(least(day0 + at_risk, $resumed - 1) - greatest(day0, $paused), 0)) FROM cohort"
    )
    return sum(engine.rows(query, **outage._asdict())[0][0] or 0 for outage in outages)


def _of_deaths(engine: Engine, design: Design, resolved: Resolved) -> Iterator[Count]:
    """In each arm, and in both. A lost death that only competes passes for censoring.

    Deaths of nobody are taken to hide among those who left, or anywhere in an arm that has no death.
    """
    unjoined = resolved.deaths.unjoined(resolved.tallies[design.arms[0]])
    unjoined_share = unjoined / max(unjoined + resolved.deaths.patients, 1)
    fatal = [name for name in resolved.tallies if design.definitions.reads_deaths(name)]
    bunched = _bunched(engine, design)
    for arm, patients, dead, undated, early, counted, followed, left in engine.rows(
        f"""SELECT treated, count(*), count(deaths.person),
            count(deaths.person) FILTER (is_undated(day)),
            count(*) FILTER (day < starts.day0 AND NOT is_undated(day)),
            count(*) FILTER (day = cohort.day0 + at_risk), count(at_risk),
            count(*) FILTER (at_risk - origin < $horizon AND cohort.day0 + at_risk NOT IN ({_END_OF_DATA}))
        FROM {_one_each(design, "DESC")} starts LEFT JOIN deaths USING (person)
            LEFT JOIN cohort ON cohort.person = starts.person AND cohort.day0 = starts.day0
        WHERE treated IS NOT NULL GROUP BY ROLLUP (treated) ORDER BY treated""",
        horizon=design.horizon,
    ):
        late = bunched.get(arm, 0)
        for name in fatal:
            yield Count("undated deaths", name, undated, dead)
            yield Count("early deaths", name, early, dead)
            yield Count("late deaths", name, late, counted)
        yield Count("undated deaths", None, undated, patients)
        yield Count("early deaths", None, early, patients, share=DECIDING)
        yield Count("late deaths", None, late, followed)
        hidden = min(unjoined_share * (left if dead else followed), unjoined)
        yield Count("deaths of nobody", None, hidden, followed)
    for name in fatal:
        yield Count("deaths of nobody", name, unjoined, resolved.deaths.patients)


def _bunched(engine: Engine, design: Design) -> dict[bool | None, int]:
    """By arm: those in so many days after observation ends, beyond twice those in as many days after that.

    Patients who leave go on dying at a steady rate, and so do those whose period ends because the data do.
    """
    excesses = (
        f"""count(DISTINCT person) FILTER (day - last_day <= {days} AND day <= day0 + origin + $horizon)
        - 2 * count(DISTINCT person) FILTER (day - last_day BETWEEN {days + 1} AND {2 * days})"""
        for days in _SOON_DAYS
    )
    return dict(
        engine.rows(
            f"""SELECT treated, greatest({", ".join(excesses)})
            FROM cohort JOIN observed USING (person) JOIN deaths USING (person) JOIN {ARMS} USING (person)
            WHERE last_day = day0 + at_risk AND at_risk - origin < $horizon AND day > last_day
                AND last_day NOT IN ({_END_OF_DATA}) GROUP BY ROLLUP (treated)""",
            horizon=design.horizon,
        )
    )
