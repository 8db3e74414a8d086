"""Counts the cohort's records by date, which shows the months in which mapping failed for some of them.

It leaves the table `firsts (person, day)`, with each patient's earliest record.
"""

import math
from collections.abc import Iterator
from functools import partial

import numpy as np
from numpy.typing import NDArray

from fedeffect.data.omop import cdm
from fedeffect.data.omop.accounts import ADJUSTING, Count, readings, set_patients
from fedeffect.data.omop.arrays import run_starts
from fedeffect.data.omop.engine import Engine
from fedeffect.data.omop.matches import in_sets
from fedeffect.data.omop.pages import EVER
from fedeffect.data.omop.standard import calendar_of
from fedeffect.data.omop.tables import Flags, Picks, Tables
from fedeffect.data.omop.vocabulary import Resolved
from fedeffect.exact import native
from fedeffect.study.omop.design import Design
from fedeffect.study.omop.domains import DOMAINS

_PERIOD_DAYS = 91
# These are judgements.
_BEST_SHARE = 0.1  # of a table's records, whose periods set its usual share of unmapped ones
_WORSE = 1.5  # times that share
_COLLAPSE = 0.6  # of an outcome's usual rate. A smaller fall may well be a true one
_SURE = 3.0  # standard deviations

Counts = NDArray[np.int64]


def look_over(engine: Engine, tables: Tables, design: Design, resolved: Resolved) -> list[Count]:
    """It reads each table that holds a concept set once."""
    people, day0, last_day = engine.arrays(
        """SELECT person, coalesce(day0, 0), coalesce(day0 + at_risk, 0) FROM exposed
        LEFT JOIN cohort USING (person) ORDER BY person"""
    ).values()
    [unplaced] = engine.arrays("SELECT 0::BIGINT UNION FROM unplaced").values()
    calendar, firsts, counts = calendar_of(tables, resolved.filled), np.full(len(people), EVER), list[Count]()
    for domain in (each for each in resolved.domains_of(resolved.members) if each in resolved.filled):
        table = cdm.EVENTS[domain]
        is_unmapped, span = np.isin(tables.meanings(table).concept, unplaced), tables.days(table)
        days = np.arange(span.start, span.stop)
        count = partial(_count_at_risk, is_unmapped, ~calendar.is_undated(days), days[:1], day0, last_day)
        by_day, dated = np.zeros((2, len(days)), np.int64), np.repeat([[span.start], [EVER]], len(people), 1)
        for places, own, counted in tables.each(count, table, people, days=(*dated,)):
            firsts[places] = np.minimum(firsts[places], own)
            by_day += counted
        days, by_day = days[by_day.any(0)], by_day[:, by_day.any(0)]
        periods = np.sign(days) * (abs(days) // _PERIOD_DAYS)
        mapped, unmapped = np.add.reduceat(by_day, starts := run_starts(periods), 1)
        by_period = np.array([periods[starts], mapped + unmapped, unmapped])
        counts += _unmapped(engine, design, resolved, DOMAINS.index(domain), by_period)
    seen = run_starts(people)
    seen = seen[firsts[seen] < EVER]
    engine.put("firsts", {"person": people[seen], "day": firsts[seen]})
    return counts


def _count_at_risk(
    is_unmapped: Flags, is_dated: Flags, base: Counts, day0: Counts, last_day: Counts, picks: Picks
) -> tuple[Counts, Counts, Counts]:
    """The owners' places and first days, and the mapped and unmapped records of each day from `base`."""
    day0, last_day = day0[picks.places], last_day[picks.places]
    firsts, by_day = np.full(len(day0), EVER), np.zeros((2, len(is_dated)), np.int64)
    if native.kernels:
        given = native.dense(picks.owners, picks.meanings, picks.days)
        native.kernels.count_at_risk(*given, is_unmapped, is_dated, base, day0, last_day, firsts, by_day)
    else:
        picks = picks.only(is_dated[picks.days - base])
        np.minimum.at(firsts, picks.owners, picks.days)
        is_at_risk = (picks.days > day0[picks.owners]) & (picks.days <= last_day[picks.owners])
        np.add.at(by_day, (is_unmapped[picks.meanings].astype(int), picks.days - base), is_at_risk)
    return picks.places, firsts, by_day


def _unmapped(
    engine: Engine, design: Design, resolved: Resolved, domain: int, by_period: Counts
) -> Iterator[Count]:
    """While more records than usual are unmapped, a set loses what the mapped ones fall short by.

    An outcome may lose more, if its own records collapse then.
    """
    periods, records, unmapped = by_period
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
