"""Counts each concept set's patients in the whole database, in whichever tables its records lie."""

from collections.abc import Iterator, Mapping, Sequence
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedeffect.data.omop import cdm
from fedeffect.data.omop.arrays import Places, Whole, is_among, ranges, run_starts
from fedeffect.data.omop.pages import NO_DAY
from fedeffect.data.omop.standard import calendar_of
from fedeffect.data.omop.tables import Picks, Tables
from fedeffect.exact import native
from fedeffect.exact.message import sha256
from fedeffect.study.omop.domains import DOMAINS, Domain

DEATHS = -1
"""The place at which the table of deaths is counted."""
_STRAY_SHARE, _STRAY_PATIENTS = 0.02, 20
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


class _Records(NamedTuple):
    ids: Whole  # in rising order; none if the records have none
    meanings: Places  # among those of all tables
    faults: NDArray[np.uint8]  # bits: dated, undated, resultless

    def part(self, at: slice) -> "_Records":
        return _Records(self.ids[at], self.meanings[at], self.faults[at])


_NONE = _Records(np.zeros(0, np.int64), np.zeros(0, np.int32), np.zeros(0, np.uint8))


def take_census(tables: Tables, sets: Mapping[int, Whole], domains: Sequence[Domain]) -> dict[int, Tally]:
    """`sets` has the concepts at some places. Each is counted once for all studies."""
    counts = tables.store.counts
    read = *domains, tables.bars.listed
    keys = {place: (read, sha256(ids.tobytes())) for place, ids in sets.items()} | {DEATHS: (read, "")}
    found = {place: tally for place, key in keys.items() if (tally := counts.get(key))}
    if places := sorted(keys.keys() - found.keys()):
        found |= zip(places, _counted(tables, [sets.get(place) for place in places], domains), strict=True)
        if len(counts) > _MOST_KEPT:
            counts.clear()
        counts.update({key: found[place] for place, key in keys.items()})
    return found


def _counted(tables: Tables, sets: list[Whole | None], domains: Sequence[Domain]) -> Iterator[Tally]:
    """A set of None stands for the deaths."""
    [people], calendar = tables.store.arrays("people"), calendar_of(tables, domains)
    filled = [domain for domain in DOMAINS if domain in domains]
    sources = [*(cdm.EVENTS[domain] for domain in filled), cdm.DEATH]
    counts, holders = zip(*(_holders(tables, table, sets) for table in sources), strict=True)
    bases = np.cumsum([0, *map(len, counts)]).tolist()
    holding = np.append(0, np.concatenate(counts).cumsum()), np.concatenate(holders)

    def records(table: cdm.CdmTable, count: Whole, base: int) -> Iterator[_Records]:
        needs_days = count.any() and tables.has_rows(table)
        needs_days = needs_days and calendar.is_undated(tables.store.arrays(f"{table.name}.days")[0]).any()

        def judged(picks: Picks) -> _Records:
            faults = np.ones(len(picks.rows), np.uint8)
            if needs_days:
                faults[:] = (picks.days != NO_DAY) | calendar.is_undated(picks.days) << 1
            if "result" in table.fields:
                faults[picks.whole("result") == 0] |= 4
            ids = np.zeros(0, np.int64) if picks.keys is None else picks.keys.take(picks.owners)
            return _Records(ids, picks.meanings + base, faults)

        return tables.each(judged, table, None, count > 0, needs_days=bool(needs_days))

    def tallied(found: list[_Records]) -> _Sums:
        sums, (ids, meanings, faults) = _Sums(*holding, len(sets)), _joined(found)
        edges = np.cumsum([0, *(len(each.faults) for each in found)])
        if len(ids):
            sums.add(ids, meanings, faults, edges, people[people.searchsorted(ids.min()) :], False)
        else:
            sums.add(np.zeros(len(faults), np.int64), meanings, faults, edges, people, True)
        return sums

    sums = _Sums(*holding, len(sets))
    for each in tables.engine.ahead(tallied, _together([*map(records, sources, counts, bases)])):
        sums.held += each.held
        sums.totals += each.totals
    sums.totals[:, 2:4] //= 1000
    for patients, dated, rest in zip(*sums.held.tolist(), sums.totals.tolist(), strict=True):
        by_domain = {
            filled[at]: patients[at]
            for at in sorted(range(len(filled)), key=dated.__getitem__)
            if patients[at]
        }
        yield Tally(tuple(by_domain), _homes(by_domain), tuple(by_domain.values()), *rest)


def _together(streams: list[Iterator[_Records]]) -> Iterator[list[_Records]]:
    """Each table's records of the same people, some people at a time. Those with no id come last."""
    held, keyless = [_NONE] * len(streams), [[_NONE] for _ in streams]
    reached = dict.fromkeys(range(len(streams)), -(2**63))
    while reached:
        at = min(reached, key=reached.__getitem__)
        if (more := next(streams[at], None)) is None:
            del reached[at]
        elif len(more.ids):
            held[at], reached[at] = _joined([held[at], more]), more.ids[-1]
        else:
            keyless[at].append(more)
        cuts = [each.ids.searchsorted(min(reached.values())) if reached else len(each.ids) for each in held]
        if any(cuts):
            yield [own.part(slice(cut)) for own, cut in zip(held, cuts, strict=True)]
            held = [own.part(slice(cut, None)) for own, cut in zip(held, cuts, strict=True)]
    if any(own[1:] for own in keyless):
        yield [*map(_joined, keyless)]


def _joined(given: list[_Records]) -> _Records:
    return _Records(*map(np.concatenate, zip(*given, strict=True)))


class _Sums:
    def __init__(self, firsts: Whole, holders: Whole, sets: int) -> None:
        """`holders` has the sets of each meaning, from its `firsts` on."""
        self._firsts, self._holders = firsts, holders
        self.held = np.zeros((2, sets, 8), np.int64)  # each table's people, and those of them with a date
        self.totals = np.zeros((sets, 6), np.int64)  # the last fields of a `Tally`; shares are in thousandths

    def add(
        self,
        ids: Whole,
        meanings: Places,
        faults: NDArray[np.uint8],
        edges: Whole,
        people: Whole,
        is_keyless: bool,
    ) -> None:
        """Each table's records lie between two `edges`."""
        if native.kernels and not is_keyless:
            given = ids, meanings, faults, edges, people, self._firsts, self._holders
            native.kernels.tally_sets(*native.dense(*given), self.held, self.totals)
            return
        ids, owners = np.unique(ids, return_inverse=True)
        counts = np.diff(self._firsts)[meanings]
        words = np.repeat(
            owners << 6 | np.repeat(np.arange(len(edges) - 1), np.diff(edges)) << 3 | faults, counts
        )
        words = np.sort(self._holders[ranges(self._firsts[meanings], counts)] << 40 | words)
        starts = run_starts(words >> 3)
        for held, count in zip(
            self.held, (np.ones_like(starts), np.bitwise_or.reduceat(words, starts) & 1), strict=True
        ):
            np.add.at(held, (words[starts] >> 40, words[starts] >> 3 & 7), count)
        starts = run_starts(words >> 6)
        records = np.diff(starts, append=len(words))
        dates, undated, resultless = (np.add.reduceat(words >> bit & 1, starts) for bit in range(3))
        known = is_among(ids, people[:0] if is_keyless else people)[words[starts] >> 6 & (2**34 - 1)]
        shares = (known * (1000 * each // records) for each in (undated, resultless))
        totals = known, known & (dates > 0), *shares, ~known & (not is_keyless), records * is_keyless
        np.add.at(self.totals, words[starts] >> 40, np.transpose(totals))


def _holders(tables: Tables, table: cdm.CdmTable, sets: list[Whole | None]) -> tuple[Whole, Whole]:
    """How many sets hold each of the table's meanings, and their places."""
    if table is cdm.DEATH:
        places = np.flatnonzero([ids is None for ids in sets])
        return np.array([len(places)]), places
    listed = [np.zeros(0, np.int64) if ids is None else ids for ids in sets]
    members, places = np.concatenate(listed), np.repeat(np.arange(len(sets)), [*map(len, listed)])
    order, concepts = np.argsort(members), tables.meanings(table).concept
    first, stop = (np.searchsorted(members[order], concepts, side) for side in ("left", "right"))
    return stop - first, places[order][ranges(first, stop - first)]


def _homes(patients: Mapping[Domain, int]) -> tuple[Domain, ...]:
    strays = max(_STRAY_SHARE * sum(patients.values()), _STRAY_PATIENTS)
    return tuple(domain for domain, count in patients.items() if count > strays)
