"""Counts the cohort's records by date, which shows the months in which mapping failed for some of them.

It leaves the table `firsts (person, day)`, with each patient's earliest record.
"""

import math
from collections.abc import Iterator

import numpy as np
from numpy.typing import NDArray

from fedeffect.data.omop.accounts import ADJUSTING, Count, readings, set_patients
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.matches import in_sets
from fedeffect.data.omop.patients import EXPOSED
from fedeffect.data.omop.standard import records_of
from fedeffect.data.omop.tables import Tables
from fedeffect.data.omop.vocabulary import Resolved
from fedeffect.study.omop.design import Design
from fedeffect.study.omop.events import DOMAINS

_PERIOD_DAYS = 91
# These are judgements.
_BEST_SHARE = 0.1  # of a table's records, whose periods set its usual share of unmapped ones
_WORSE = 1.5  # times that share
_COLLAPSE = 0.6  # of an outcome's usual rate. A smaller fall may well be a true one
_SURE = 3.0  # standard deviations

Counts = NDArray[np.int64]


def look_over(engine: Engine, tables: Tables, design: Design, resolved: Resolved) -> list[Count]:
    """It reads each table that holds a concept set once."""
    engine.run(
        """CREATE TEMP TABLE dated (
            domain UTINYINT, day INTEGER, person BIGINT, earliest INTEGER, at_risk BIGINT,
            unmapped BIGINT
        )"""
    )
    domains = resolved.domains_of(resolved.members)
    for domain in domains:
        engine.run(
            f"""INSERT INTO dated SELECT $domain, day, person, min(day), count(*) FILTER (is_at_risk),
                count(*) FILTER (is_at_risk AND (concept = 0 OR concept IN (FROM unplaced)))
            FROM (
                SELECT person, concept, day, day > day0 AND day <= day0 + at_risk AS is_at_risk
                FROM {records_of(tables, domain, EXPOSED)} SEMI JOIN exposed USING (person)
                    LEFT JOIN cohort USING (person)
                WHERE NOT is_undated(day)
            ) GROUP BY GROUPING SETS (day, person)""",
            domain=DOMAINS.index(domain),
        )
    engine.run(
        """CREATE TEMP TABLE firsts AS SELECT person, min(earliest) AS day FROM dated
        WHERE person IS NOT NULL GROUP BY person"""
    )
    counts = [
        each for domain in domains for each in _unmapped(engine, design, resolved, DOMAINS.index(domain))
    ]
    engine.run("DROP TABLE dated")
    return counts


def _unmapped(engine: Engine, design: Design, resolved: Resolved, domain: int) -> Iterator[Count]:
    """While more records than usual are unmapped, a set loses what the mapped ones fall short by.

    An outcome may lose more, if its own records collapse then.
    """
    periods, records, unmapped = engine.arrays(
        f"""SELECT day // {_PERIOD_DAYS} AS period, sum(at_risk)::BIGINT AS records,
            sum(unmapped)::BIGINT AS lost
        FROM dated WHERE domain = {domain} AND day IS NOT NULL AND at_risk > 0 GROUP BY 1 ORDER BY 1"""
    ).values()
    if not unmapped.any():
        return
    best = np.argsort(unmapped / records, kind="stable")
    best = best[: np.searchsorted(records[best].cumsum(), _BEST_SHARE * records.sum()) + 1]
    usual = records * (unmapped[best].sum() + 1) / records[best].sum()
    is_worse = unmapped > _WORSE * usual + _SURE * np.sqrt(usual + 1)
    if not is_worse.any():
        return
    excess = int(unmapped[is_worse].sum() - np.rint(usual[is_worse]).sum())
    engine.put("worse", {"period": periods[is_worse]})
    [(days, worse_days)] = engine.rows(
        f"""SELECT (SELECT sum(at_risk) FROM cohort),
            sum(greatest(least(day0 + at_risk, eve + {_PERIOD_DAYS}) - greatest(day0, eve), 0))
        FROM cohort, (SELECT {_PERIOD_DAYS} * period - 1 AS eve FROM worse)"""
    )
    odds = worse_days / max(days - worse_days, 1)
    mapped = records - unmapped
    lost = min(_shortfall(int(mapped[is_worse].sum()), int(mapped[~is_worse].sum()), odds, 1), excess)
    lost_share = lost / (int(mapped.sum()) + lost or 1)
    names = [name for name in (*design.outcomes, *design.censoring) if name in resolved.members]
    found = engine.rows(
        f"""SELECT place, count(*) FILTER (period IN (FROM worse)), count(*), count(DISTINCT person) FROM (
            SELECT DISTINCT place, person, day // {_PERIOD_DAYS} AS period FROM matches
                JOIN cohort USING (person)
            WHERE domain = {domain} AND {in_sets(design, names)} AND day > day0 AND day <= day0 + at_risk
        ) GROUP BY place ORDER BY place"""
    )
    engine.run("DROP TABLE worse")
    for place, then, events, patients in found:
        own = min(_shortfall(then, events - then, odds, _COLLAPSE), excess)
        missed = patients * max(own / events, lost_share / (1 - lost_share))
        yield Count("unmapped periods", [*design.concepts][place], missed, patients + int(missed))
        at_most = patients * excess / max(int(mapped.sum()), 1)
        yield Count("unmapped records", [*design.concepts][place], at_most, patients + int(at_most))
    struck = set_patients(engine, design)
    for name, _, column, _ in readings(design, resolved.members):
        if column and DOMAINS[domain] in resolved.tallies[name].homes:
            yield Count("unmapped periods", name, lost_share * struck[name], struck[name], column, ADJUSTING)


def _shortfall(then: int, otherwise: int, odds: float, most: float) -> float:
    """What those periods lack of the others' rate, if they have at `most` that share of it, beyond chance."""
    expected = otherwise * odds
    is_sure = expected - then > _SURE * math.sqrt(expected * (1 + odds))
    return expected - then if is_sure and then <= most * expected else 0.0
