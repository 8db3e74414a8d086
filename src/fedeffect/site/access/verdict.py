"""What a site does about a study, given how far it and the recent ones would single out any patient.

There is a limit for each analyst, and a larger one for them all together, since each can read the others'
results. Nobody can plan for the second. So as a patient nears it, the site asks for more noise on the studies
that bear on her, each of which then takes only a share of what she has left. It does the same for the first
limit, in a long programme: from an analyst's 32nd study, or from the first of a screen that has so many.

Past either limit, the site sits out if cohorts or subgroups differ by a few patients, as ordinary ones can.
That reads no outcome. A person is asked only if it is how a study reads its columns that singles someone out.
"""

from collections import Counter, defaultdict
from collections.abc import Callable, Hashable, Iterator, Sequence
from functools import cache
from itertools import product
from typing import Literal, NamedTuple, Protocol, runtime_checkable

import numpy as np

from fedeffect.disclosure.account import MOST_ACCOUNT_COST
from fedeffect.disclosure.decisions import DECISION_COST, always_enough
from fedeffect.messages.protocol import Limits
from fedeffect.site.access.exposure import Exposure, Exposures, Peers, Reading
from fedeffect.site.access.groups import Asked, Sums
from fedeffect.site.access.influence import Column
from fedeffect.site.access.more_noise import CHOICES, MULTIPLES, USUAL, MoreNoise, in_outcomes, in_rows
from fedeffect.site.access.movers import has_repeats
from fedeffect.site.access.patient_sets import PatientSets
from fedeffect.site.access.policy import Policy
from fedeffect.study.model import Question
from fedeffect.study.table import Table

_SHARES = dict(zip(MULTIPLES, (0.025, 0.04, 0.06, 0.07, 0.1), strict=True))
"""With so many times the noise, a study may take this share of what a patient has left.
journal/budget-for-small-hospitals.md has the trials."""

# These are judgements.
_POOLED = 2  # the budgets that all analysts have together
_FREE = 0.4  # the budgets that are spent with no more noise
_FREE_OF_OUTCOME = 0.6  # the same for an outcome, since its noise widens intervals
_USABLE = 0.9  # the share of a limit at which a site sits out, well before a person would be asked
_LONG = 31  # an analyst's own studies of a column, from which her own limit is shared out too
_SLIGHT = 0.02  # of a budget, below which an exposure is not worked out
_NO_RISE, _NO_OWN_RISE = 0.0025, 0.000025  # the shares of a budget that count as nothing

Looks = dict[tuple[str | None, str, bool], tuple[frozenset[str], float]]
"""By analyst or None for all, column, and `by_row`: the entries at the last look, and their exposure."""


class Verdict(NamedTuple):
    action: Literal["answer", "sit out", "ask"]
    noise: MoreNoise = USUAL


class Entry(NamedTuple):
    key: str
    analyst: str
    asked: Asked
    series_size: int = 1


@runtime_checkable
class Cohorts(Protocol):
    """A table that was compiled for one study. Earlier ones had other tables, with other names."""

    version: str

    def column(self, name: str) -> Column: ...

    def linking(self, questions: Sequence[Question]) -> Callable[[str], Iterator[tuple[int, Column]]]: ...

    def likeness(self, question: Question, names: frozenset[str]) -> tuple[Hashable, Column] | None: ...

    def close_calls(self, question: Question, counts: range) -> list[tuple[int, frozenset[Hashable]]]: ...

    def accounted(self, question: Question) -> dict[Hashable, tuple[frozenset[Hashable], float]]: ...


class _Flat(NamedTuple):
    """As `Cohorts`, where every study read the same table."""

    table: Table

    def column(self, name: str) -> Column:
        return Column(self.table, name)

    def linking(self, questions: Sequence[Question]) -> Callable[[str], Iterator[tuple[int, Column]]]:
        return lambda name: enumerate([self.column(name)] * len(questions))

    def likeness(self, question: Question, names: frozenset[str]) -> tuple[Hashable, Column]:
        return None, self.column("")


class _Limit(NamedTuple):
    """One column's exposure, beside one limit."""

    exposure: Exposure
    budget: float
    is_pooled: bool
    is_shared_out: bool
    """Whether more noise makes it last."""
    of_outcomes: float
    """The share of the study's cost that is in the sums of outcomes."""
    of_rows: float
    """The same for the site's stated rows."""
    of_dearest: float
    """The dearest outcome's cost, as a share of the dearest column's."""

    @property
    def most(self) -> float:
        return self.budget * (_POOLED if self.is_pooled else 1)

    @property
    def no_rise(self) -> float:
        """A study that adds nothing is not stopped for others', or they could stop its analyst."""
        return self.budget * (_NO_RISE if self.is_pooled else _NO_OWN_RISE)

    def is_spared(self, noise: MoreNoise, *, by_design: bool) -> bool:
        """Whether the study takes no more than its share of what any patient has left."""
        is_outcome, cost = self.of_outcomes > 0.5, self._cost(noise)
        # The dearest column stops a campaign first. To spare an outcome must take it no further than that.
        part = self.of_dearest if is_outcome and noise not in (USUAL, CHOICES[-1]) else 1
        free = part * self.budget * (_FREE_OF_OUTCOME if is_outcome else _FREE)
        share = _SHARES[noise.on_outcomes if is_outcome else noise.on_the_rest]
        regression = self.exposure.by_design if by_design else self.exposure.not_aimed
        before, after = regression.above(free, 0), regression.above(free, cost)
        room = np.maximum(share * (part * _USABLE * self.most - before), self.no_rise * cost)
        return bool(np.all(after <= np.maximum(before + room, free)))

    def is_passed(self, noise: MoreNoise, *, by_design: bool) -> bool:
        most, cost = self.most * (_USABLE if by_design and self.is_pooled else 1), self._cost(noise)
        regression = self.exposure.by_design if by_design else self.exposure.of_all
        before, after = regression.above(most, 0), regression.above(most, cost)
        return bool(np.any(after > np.maximum(before + self.no_rise * cost, most)))

    def is_passed_by_values(self, noise: MoreNoise) -> bool:
        after = self.exposure.by_values(cost := self._cost(noise))
        return after > self.most and not (
            self.is_pooled and after <= self.exposure.by_values(0) + self.no_rise * cost
        )

    def _cost(self, noise: MoreNoise) -> float:
        """As a share of that with the usual noise."""
        of_the_rest = 1 - self.of_outcomes - self.of_rows
        return self.of_rows + self.of_outcomes / noise.on_outcomes + of_the_rest / noise.on_the_rest


def judge(
    new: Entry,
    recent: list[Entry],
    table: Table | Cohorts,
    policy: Policy,
    sets: PatientSets,
    looks: Looks,
    noises: Sequence[MoreNoise],
) -> Verdict:
    """The new entry's cost is that with no more noise."""
    if isinstance(table, Cohorts) and (
        _counts_a_concept(new, recent, table, policy) or _averages_an_account(new, recent, table, policy)
    ):
        return Verdict("ask")
    near = [*_near_limits(new, recent, table, policy, sets, looks)]
    lasting = [each for each in near if each.is_shared_out and len(noises) > 1]

    def spares(noise: MoreNoise, by_design: bool) -> bool:
        return all(each.is_spared(noise, by_design=by_design) for each in lasting)

    if not spares(noises[-1], by_design=True):  # so that the studies which take less may go on
        return Verdict("sit out")
    noise = next((each for each in noises if spares(each, True) and spares(each, False)), noises[-1])
    if any(each.is_passed(noise, by_design=True) for each in near):
        return Verdict("sit out")
    if any(each.is_passed(noise, by_design=False) or each.is_passed_by_values(noise) for each in near):
        return Verdict("ask")
    return Verdict("answer", noise)


def _near_limits(
    new: Entry, recent: list[Entry], table: Table | Cohorts, policy: Policy, sets: PatientSets, looks: Looks
) -> Iterator[_Limit]:
    budget = policy.approval.budget
    exposures = Exposures(sets, policy.release.min_cell, _SLIGHT * budget)
    cohorts = table if isinstance(table, Cohorts) else _Flat(table)
    classes = _in_classes(new.analyst, recent, cohorts)
    firsts = [recent[peers.each[0][0]] for peers in classes]
    linked = cohorts.linking([each.asked.question for each in firsts])
    asked, spent = new.asked, dict[Hashable, float]()

    def unseen(peers: Peers, name: str, seen: frozenset[str]) -> float:
        """What those cost that the last look did not see."""
        if (kind := (peers, peers.each[0][1].columns[name], seen)) not in spent:
            spent[kind] = sum(its.columns[name] for at, its, _ in peers.each if recent[at].key not in seen)
        return spent[kind]

    @cache
    def keys_of(*past: Peers) -> frozenset[str]:
        return frozenset(recent[at].key for peers in past for at, _, _ in peers.each)

    outcomes, rows = (
        Sums(asked.question, part(asked.cost)).columns if isinstance(asked, Sums) else {}
        for part in (in_outcomes, in_rows)
    )
    of_dearest = max(outcomes.values(), default=0.0) / max(asked.columns.values(), default=1.0)
    for name, cost in sorted(new.asked.columns.items()):
        is_outcome = outcomes.get(name, 0.0) > cost / 2
        column = cohorts.column(name)
        pooled = [(at, its) for at, its in linked(name) if its.name in firsts[at].asked.columns]
        own = [(at, its) for at, its in pooled if firsts[at].analyst == new.analyst]
        limits = [(new.analyst, own), (None, pooled)][: 1 + (len(pooled) > len(own))]
        for (whose, links), by_row in product(limits, (False, True)):
            past = [classes[at] for at, _ in links]
            is_shared_out = (
                not whose or max(sum(len(each.each) for each in past), new.series_size - 1) >= _LONG
            )
            near = budget * (
                min(_FREE, _FREE_OF_OUTCOME * of_dearest if is_outcome else 1) if is_shared_out else 1
            )
            seen, found = looks.get((whose, name, by_row), (frozenset(), 0.0))
            # Exposure is at most the sum of the costs, so nothing is read until that comes near the limit.
            since = sum(unseen(classes[at], its.name, seen) for at, its in links)
            if found + cost + since <= near:
                continue
            if by_row and not (has_repeats(column.table) or any(each.has_repeats for each in past)):
                continue
            readings = [
                Reading(firsts[at].asked, its._replace(by_row=by_row), classes[at]) for at, its in links
            ]
            latest = Reading(asked, column._replace(by_row=by_row))
            exposure = exposures.of(latest, readings, extrapolates=whose is not None)
            looks[whose, name, by_row] = keys_of(*past), (found := exposure.largest())
            if found > near:
                shares = outcomes.get(name, 0.0) / cost, rows.get(name, 0.0) / cost, of_dearest
                yield _Limit(exposure, budget, whose is None, is_shared_out, *shares)


def _in_classes(analyst: str, recent: list[Entry], cohorts: Cohorts | _Flat) -> list[Peers]:
    classes: dict[Hashable, Peers] = defaultdict(Peers)
    for at, (_, whose, asked, _) in enumerate(recent):
        if found := cohorts.likeness(asked.question, asked.names):
            classes[whose == analyst, asked.pattern, found[0]].add(at, asked, found[1])
    return [*classes.values()]


def _counts_a_concept(new: Entry, recent: list[Entry], table: Cohorts, policy: Policy) -> bool:
    """Whether too many overlapping concept sets would have been said to have enough patients, or not.

    Each has a threshold of its own, so the share that pass gives their count. A set that a further study
    names again is ordinary work, and tells less than that study's Table 1.
    """
    release = policy.release
    counts = range(release.min_cell - 1, always_enough(Limits(min_cell=release.min_cell, mu=release.mu)) + 1)
    if not (sets := Counter(table.close_calls(new.asked.question, counts))):
        return False
    own, pooled = sets.copy(), sets.copy()
    for each in recent:
        pooled |= (its := Counter(table.close_calls(each.asked.question, counts)))
        if each.analyst == new.analyst:
            own |= its
    most = max(policy.approval.budget / (DECISION_COST * release.mu**2), 1)
    return any(
        sum(copies for (_, each), copies in told.items() if not each.isdisjoint(concepts)) > limit
        for concepts in {each for _, each in sets}
        for told, limit in ((own, most), (pooled, _POOLED * most))
    )


def _averages_an_account(new: Entry, recent: list[Entry], table: Cohorts, policy: Policy) -> bool:
    """Whether the account would have counted a concept's people too often, each time with new noise."""
    most = max(policy.approval.budget / policy.release.mu**2, MOST_ACCOUNT_COST)  # one study averages nothing
    for entries, limit in (
        ([each for each in recent if each.analyst == new.analyst], most),
        (recent, _POOLED * most),
    ):
        if (len(entries) + 1) * MOST_ACCOUNT_COST <= limit:
            continue
        drawn: dict[Hashable, tuple[frozenset[Hashable], float]] = {}
        for each in entries:
            drawn |= table.accounted(each.asked.question)
        fresh = {
            concepts for key, (concepts, _) in table.accounted(new.asked.question).items() if key not in drawn
        }
        drawn |= table.accounted(new.asked.question)
        if any(
            sum(cost for its, cost in drawn.values() if not its.isdisjoint(each)) > limit for each in fresh
        ):
            return True
    return False
