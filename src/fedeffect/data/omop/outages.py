"""Finds the months in which a table has next to no mapped records, though observation periods go on.

Such time would count as free of events, and of history. Patients are compared at the same stage, in days from
their day 0, so a stage at which records are rare is no outage. journal/seeing-and-counting.md has the limits.
"""

from collections.abc import Iterator
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedeffect.data.omop import cdm
from fedeffect.data.omop.arrays import run_starts
from fedeffect.data.omop.tables import Picks, Tables
from fedeffect.exact import native
from fedeffect.exact.maths import log, total

WITNESSES = 20_000
"""The patients whose records are read for this."""
LEAST_DAYS = 62  # so that holidays, and dates that are rounded to the month, are no outage
_LEAST_EVIDENCE = 20.0  # the logarithm of a likelihood ratio
_SPELL_DAYS = 91  # within which one patient's records count as one piece of evidence
_A_DATE = 2  # the most pieces of evidence that one date gives, since records may come in batches
_TRICKLE, _LULL = 0.1, 0.4  # shares of the usual rate: of a feed that has failed, and of a quiet time
_EDGE_DAYS = 180  # on each side of the start or end of a trickle
_MOST_TRICKLES = 4
_EVER = 2**30
_LOTS = 1_000_003  # this and the days of a spell are in exact/c/events.h too

Days = NDArray[np.int64]


class Outage(NamedTuple):
    paused: int  # the last day with records before it
    resumed: int

    def in_words(self) -> str:
        before, after = (np.datetime64(day, "D") for day in self)
        if self.paused == -_EVER:
            return f"before {after}"
        return f"after {before}" if self.resumed == _EVER else f"between {before} and {after}"


class Witnesses(NamedTuple):
    """A random sample of patients, each with the days of theirs that a study reads."""

    person: Days
    day0: Days
    first_day: Days
    last_day: Days

    def days_in(self, outage: Outage) -> Days:
        first, last = self._within(outage)
        return np.maximum(last - first + 1, 0)

    def at_stages(self, stages: Days, outage: Outage) -> Days:
        """How many are at each stage during the outage."""
        first, last = self._within(outage)
        return _covering((first - self.day0)[first <= last], (last - self.day0)[first <= last], stages)

    def _within(self, outage: Outage) -> tuple[Days, Days]:
        return np.maximum(self.first_day, outage.paused + 1), np.minimum(self.last_day, outage.resumed - 1)


class _Counts(NamedTuple):
    """Of the witnesses' days that have a record, by date or by stage."""

    at: Days  # in rising order
    counts: Days


def find_outages(
    tables: Tables, table: cdm.CdmTable, witnesses: Witnesses, studied: Days | None = None
) -> list[Outage]:
    """In a study, deaths and records of the `studied` concepts may truly come and go, so show no trickle."""
    if not len(witnesses.person) or not tables.has_rows(table):
        return []
    dates, spells, by_date, by_stage = _count(tables, table, witnesses, studied)
    edges = np.concatenate([[-_EVER], dates.at, [_EVER]])
    gaps = (Outage(*edges[at : at + 2].tolist()) for at in np.flatnonzero(np.diff(edges) > LEAST_DAYS))
    found = [gap for gap in gaps if _evidence(witnesses, spells, gap, 0.0) >= _LEAST_EVIDENCE]
    weight = min(spells.counts.sum() / max(by_stage.counts.sum(), 1), 1)
    gaps_found = [*found]
    for trickle in _sudden_drops(witnesses, by_date, weight):
        inside = by_date.counts[(by_date.at > trickle.paused) & (by_date.at < trickle.resumed)].sum()
        failed, quiet = (
            _evidence(witnesses, by_stage, trickle, share) + inside * log(np.array([share]))[0]
            for share in (_TRICKLE, _LULL)
        )
        overlaps = (
            Outage(max(trickle.paused, gap.paused), min(trickle.resumed, gap.resumed)) for gap in gaps_found
        )
        is_known = (
            sum(witnesses.days_in(each).sum() for each in overlaps) > 0.9 * witnesses.days_in(trickle).sum()
        )
        if weight * (failed - quiet) >= _LEAST_EVIDENCE and not is_known:
            found.append(trickle)
    return found


def _count(
    tables: Tables, table: cdm.CdmTable, witnesses: Witnesses, studied: Days | None
) -> Iterator[_Counts]:
    """Every date; one day of each spell, by stage; and the days with other records than those studied.

    Day 0 has a record by definition, so it counts only among the dates.
    """
    order = np.argsort(witnesses.person, kind="stable")
    people, day0, first_day, last_day = (each[order].astype(np.int64) for each in witnesses)
    described = np.array([abs(np.fmod(people, _LOTS)) * 40503, day0, first_day, last_day])
    concepts, dates = tables.meanings(table).concept, tables.days(table)
    is_other = ~np.isin(concepts, () if studied is None else studied if table.is_coded else 0)
    bases = np.array([dates.start, (first_day - day0).min(initial=0)])
    stages, ever = (last_day - day0).max(initial=0) + 1 - bases[1], np.full(len(people), _EVER)

    def count(picks: Picks) -> tuple[Days, Days, Days]:
        counts = np.zeros((2, len(dates)), np.int64), np.zeros(stages, np.int64)
        drawn = _witnessed(picks, is_other, described.take(picks.places, 1), bases, *counts)
        at = drawn & 0xFFFFFFFF
        days = picks.days[at] - bases[0]
        return *counts, days << 41 | drawn >> 32 << 21 | picks.places[picks.owners[at]]

    by_date, by_stage, draws = np.zeros((2, len(dates)), np.int64), np.zeros(stages, np.int64), [people[:0]]
    for own in tables.each(count, table, people, (concepts != 0) | (not table.is_coded), (-ever, ever)):
        by_date += own[0]
        by_stage += own[1]
        draws.append(own[2])
    words = np.sort(np.concatenate(draws))
    is_kept = np.ones(len(words), bool)
    is_kept[_A_DATE:] = words[_A_DATE:] >> 41 != words[:-_A_DATE] >> 41
    spells = np.bincount((words[is_kept] >> 41) + bases[0] - day0[words[is_kept] & (2**21 - 1)] - bases[1])
    for counts, base in zip((by_date[0], spells, by_date[1], by_stage), [*bases, *bases], strict=True):
        yield _Counts(np.flatnonzero(counts) + base, counts[counts > 0])


def _witnessed(
    picks: Picks, is_other: NDArray[np.bool_], witnesses: Days, bases: Days, by_date: Days, by_stage: Days
) -> Days:
    """Adds to the counts of days. It gives each spell's least lot, with a record of the day that drew it."""
    if native.kernels:
        draws = np.empty(len(picks.rows), np.int64)
        given = native.dense(picks.owners, picks.meanings, picks.days, is_other, witnesses, bases)
        return draws[: native.kernels.count_witnessed(*given, by_date, by_stage, draws)]
    shows = is_other[picks.meanings]
    at = np.lexsort((~shows, picks.days, picks.owners))
    at = at[run_starts(picks.owners[at].astype(np.int64) << 32 | picks.days[at] - bases[0])]
    np.add.at(by_date[0], picks.days[at] - bases[0], 1)
    _, day0, first_day, last_day = witnesses[:, picks.owners[at]]
    at = at[(picks.days[at] != day0) & (picks.days[at] >= first_day) & (picks.days[at] <= last_day)]
    owners, days = picks.owners[at].astype(np.int64), picks.days[at].astype(np.int64)
    stages = days - witnesses[1, owners]
    np.add.at(by_date[1], days - bases[0], shows[at])
    np.add.at(by_stage, stages - bases[1], shows[at])
    lots = ((days + 1_000_000) * 2654435761 + witnesses[0, owners]) % _LOTS
    spells = run_starts((owners << 32) + np.sign(stages) * (abs(stages) // _SPELL_DAYS))
    return np.minimum.reduceat(lots << 32 | at, spells)


def _evidence(witnesses: Witnesses, records: _Counts, outage: Outage, share: float) -> float:
    """For a rate of that share of the usual one in the outage, from records that all lie outside it."""
    if not witnesses.days_in(outage).any() or not len(records.at):
        return 0.0
    inside = witnesses.at_stages(records.at, outage) / witnesses.at_stages(records.at, Outage(-_EVER, _EVER))
    return -float(total(records.counts * log(1 - (1 - share) * inside)))


def _sudden_drops(witnesses: Witnesses, by_date: _Counts, weight: float) -> Iterator[Outage]:
    """The longest spans of few records that begin and end at once. A table that grows by degrees has none."""
    dates = np.arange(witnesses.first_day.min(), witnesses.last_day.max() + 1)
    people = _covering(witnesses.first_day, witnesses.last_day, dates)
    records = np.zeros(len(dates), np.int64)
    records[by_date.at - dates[0]] = by_date.counts
    lack = (_TRICKLE + _LULL) / 2 * people * (records.sum() / people.sum()) - records

    def is_drop(outer: slice, inner: slice) -> bool | None:
        """None if too few are observed beyond this edge to tell."""
        if weight * people[outer].sum() * records.sum() < _LEAST_EVIDENCE * people.sum():
            return None
        return bool(
            records[inner].sum() * people[outer].sum()
            <= 2 * _TRICKLE * records[outer].sum() * people[inner].sum()
        )

    for _ in range(_MOST_TRICKLES):
        sums = np.concatenate([[0], lack.cumsum()])
        stop = int((sums - np.minimum.accumulate(sums)).argmax())
        start = int(sums[: stop + 1].argmin())
        if stop - start <= LEAST_DAYS:
            return
        lack[start:stop] = -records.sum()
        begins = is_drop(
            slice(max(start - _EDGE_DAYS, 0), start), slice(start, min(start + _EDGE_DAYS, stop))
        )
        ends = is_drop(slice(stop, stop + _EDGE_DAYS), slice(max(stop - _EDGE_DAYS, start), stop))
        if True in (begins, ends) and False not in (begins, ends):
            paused = int(dates[start]) - 1 if start else -_EVER
            yield Outage(paused, int(dates[stop]) if stop < len(dates) else _EVER)


def _covering(firsts: NDArray[Any], lasts: NDArray[Any], days: Days) -> Days:
    """How many of those spans hold each day."""
    return np.searchsorted(np.sort(firsts), days, "right") - np.searchsorted(np.sort(lasts), days)
