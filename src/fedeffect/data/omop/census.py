"""Counts each concept set's patients in the whole database, in whichever tables its records lie."""

from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np

from fedeffect.data.omop import cdm
from fedeffect.data.omop.pages import NO_DAY, Whole, is_among, ranges, run_starts
from fedeffect.data.omop.standard import calendar_of
from fedeffect.data.omop.tables import KEYLESS, Tables
from fedeffect.exact.message import sha256
from fedeffect.study.omop.events import DOMAINS, Domain

DEATHS = -1
"""The place at which the table of deaths is counted."""
_STRAY_SHARE, _STRAY_PATIENTS = 0.02, 20
_PEOPLE = 1 << 14  # who are counted at a time
_MOST_KEPT = 50_000  # tallies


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


def take_census(tables: Tables, sets: Mapping[int, Whole], domains: Sequence[Domain]) -> dict[int, Tally]:
    """`sets` has the concepts at some places. Each is counted once for all studies."""
    counts = tables.store.counts
    keys = {place: (*domains, sha256(ids.tobytes())) for place, ids in sets.items()} | {
        DEATHS: (*domains, "")
    }
    found = {place: tally for place, key in keys.items() if (tally := counts.get(key))}
    if places := sorted(keys.keys() - found.keys()):
        found |= zip(places, _counted(tables, [sets.get(place) for place in places], domains), strict=True)
        if len(counts) > _MOST_KEPT:
            counts.clear()
        counts.update({key: found[place] for place, key in keys.items()})
    return found


def _counted(tables: Tables, sets: list[Whole | None], domains: Sequence[Domain]) -> Iterator[Tally]:
    """A set of None stands for the deaths. Each record becomes a word: its set, person, table and faults."""
    [people], calendar = tables.store.arrays("people"), calendar_of(tables, domains)
    sources = [(DOMAINS.index(each), cdm.EVENTS[each]) for each in domains] + [(len(DOMAINS), cdm.DEATH)]
    holders = {at: _holders(tables, table, sets) for at, table in sources}
    held, held_dated = np.zeros((2, len(sets), 8), np.int64)
    totals = np.zeros((6, len(sets)), np.int64)

    def add(found: list[tuple[Whole, Whole]], has_ids: bool) -> None:
        ids, owners = np.unique(np.concatenate([each[0] for each in found]), return_inverse=True)
        words = np.sort(np.concatenate([each[1] for each in found]) | owners << 6)
        starts = run_starts(words >> 3)
        cells = (words[starts] >> 40) * 8 + (words[starts] >> 3 & 7)
        np.add.at(held.ravel(), cells, 1)
        np.add.at(held_dated.ravel(), cells, np.bitwise_or.reduceat(words, starts) & 1)
        starts = run_starts(words >> 6)
        records = np.diff(starts, append=len(words))
        dates, undated, resultless = (np.add.reduceat(words >> bit & 1, starts) for bit in range(3))
        known = (has_ids & is_among(ids, people))[words[starts] >> 6 & (2**34 - 1)]
        shares = (known * (1000 * each // records) for each in (undated, resultless))
        counts = known, known & (dates > 0), *shares, has_ids & ~known, records * (not has_ids)
        for total, count in zip(totals, counts, strict=True):
            np.add.at(total, words[starts] >> 40, count.astype(np.int64))

    edges = [-(2**63), *people[_PEOPLE::_PEOPLE].tolist(), 2**63]
    for span in (*map(range, edges, edges[1:]), KEYLESS):
        found = []
        for at, table in sources:
            firsts, places = holders[at]
            counts = np.diff(firsts)
            for picks in tables.picks(table, span, counts > 0):
                faults = (picks.days != NO_DAY) | calendar.is_undated(picks.days) << 1 | at << 3
                if "result" in table.fields:
                    faults |= (picks.whole("result") == 0) << 2
                ids = np.zeros(len(faults), np.int64) if picks.keys is None else picks.keys[picks.owners]
                own = counts[picks.meanings]
                words = places[ranges(firsts[picks.meanings], own)] << 40 | np.repeat(faults, own)
                found.append((np.repeat(ids, own), words))
        if found:
            add(found, span is not KEYLESS)
    totals[2:4] //= 1000
    for patients, dated, rest in zip(held.tolist(), held_dated.tolist(), totals.T.tolist(), strict=True):
        order = sorted(range(len(DOMAINS)), key=dated.__getitem__)
        by_domain = {DOMAINS[at]: patients[at] for at in order if patients[at]}
        yield Tally(tuple(by_domain), _homes(by_domain), tuple(by_domain.values()), *rest)


def _holders(tables: Tables, table: cdm.CdmTable, sets: list[Whole | None]) -> tuple[Whole, Whole]:
    """Where the sets of each of the table's meanings start, and their places."""
    concepts = tables.meanings(table).concept
    listed = [
        np.zeros(int(table is cdm.DEATH), np.int64) if ids is None else ids[: len(ids) * table.is_coded]
        for ids in sets
    ]
    members, places = np.concatenate(listed), np.repeat(np.arange(len(sets)), [*map(len, listed)])
    order = np.argsort(members)
    first, stop = (np.searchsorted(members[order], concepts, side) for side in ("left", "right"))
    return np.append(0, (stop - first).cumsum()), places[order][ranges(first, stop - first)]


def _homes(patients: Mapping[Domain, int]) -> tuple[Domain, ...]:
    strays = max(_STRAY_SHARE * sum(patients.values()), _STRAY_PATIENTS)
    return tuple(domain for domain, count in patients.items() if count > strays)
