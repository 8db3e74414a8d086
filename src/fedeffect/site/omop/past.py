"""Finds the earlier studies that read a column of a new cohort, though each had a table of its own.

Analysts name their own columns, so two columns count as one if their concept sets have a concept in common.
"""

import threading
from collections import defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator, Sequence
from contextlib import suppress
from functools import cache, lru_cache
from typing import Any, NamedTuple

import numpy as np
from cachetools import LRUCache, cached
from msgspec import json
from xxhash import xxh3_128_digest

from fedeffect.data.omop.manifest import Unusable
from fedeffect.data.omop.stored import StoredCohort
from fedeffect.disclosure.account import ACCOUNT_COST, accounted_sets
from fedeffect.site.access.influence import Column
from fedeffect.study.model import Question
from fedeffect.study.omop import columns
from fedeffect.study.omop.checks import unused_sets
from fedeffect.study.omop.criteria.base import Read
from fedeffect.study.omop.design import Design, design_of
from fedeffect.study.omop.events import Doubt
from fedeffect.support.caching import once_for_each

_Concepts = frozenset[Hashable]
_Mark = tuple[str, _Concepts]  # what a column says, and of which concepts

_shared: Callable[[Any], Any] = lru_cache(16_384)(lambda value: value)
"""Cohorts that name one set keep one copy of it, and of its columns' names and marks."""


@cached(LRUCache(1024), key=lambda question: xxh3_128_digest(json.encode(question)), lock=threading.Lock())
def _outline(question: Question) -> tuple[Design, tuple[tuple[str | None, int], ...]]:
    """Its design, and the sets in its account. Cached, since each check reads those of every recent study."""
    return design_of(question), _shared(tuple(map(_shared, accounted_sets(question))))


def free_memory() -> None:
    _outline.cache_clear()


class _Past(NamedTuple):
    question: Question  # which keeps its id in use
    cohort: StoredCohort | None
    """None if it is gone, and can no longer be compiled."""
    accounted: tuple[tuple[str | None, int], ...]


class _Meanings:
    """What a cohort's columns say. It may have a thousand outcomes, so each is found without a search."""

    def __init__(self, cohort: StoredCohort) -> None:
        design = cohort.manifest.design
        self.concepts = {name: _shared(frozenset(cohort.members(name).tolist())) for name in design.concepts}
        self.marks: dict[str, tuple[_Mark, ...]] = {}
        self.settings: dict[str, tuple[_Mark, ...]] = {}
        """The same for the sets during which an outcome counts, such as stays."""
        for column, (says, name) in _of_concept_sets(design).items():
            is_main, is_event = name == design.outcomes[0], says in ("event", "time")
            reads = [*design.definitions.reads(name)]
            if is_main and says == "time":
                reads += (read for each in design.censoring for read in design.definitions.reads(each))
            has_others = any(read.concepts != name and read.table != "visit" for read in reads)
            marks, settings = {}, {}
            for read in reads:
                concepts = self.concepts[read.concepts] if read.concepts else _whole(read.table)
                is_setting = read.role in ("setting", "exit") or (read.table == "visit" and has_others)
                if is_setting and is_event:
                    settings[says, concepts] = True
                if (
                    is_setting and is_event and not is_main
                ):  # to link a screen's outcomes by these would stop it
                    continue
                marks[says, concepts] = True
                if read.role == "neighbour" and (read.days[0] < 0 if is_event else read.days[1] > 0):
                    marks["history" if is_event else "event", concepts] = True
            self.marks[_shared(column)] = _shared((*marks,))
            if settings:
                self.settings[_shared(column)] = _shared((*settings,))
        self.marked, self.qualified = _inverted(self.marks), _inverted(self.settings)
        self.sets = {concepts for _, concepts in (*self.marked, *self.qualified)}
        events = (cohort.events(name, 0, cohort.rows) for name in design.outcomes if name in self.settings)
        rows = np.concatenate(
            [np.zeros(0, np.intp), *(cohort.patients_of(each.rows) for each in events if each)]
        )
        self.most_events = int(np.bincount(rows).max(initial=1))
        """The most outcomes with a setting that any one patient has. It moves no more of them for her."""
        self.rules = tuple(rule for rule in design.rules if rule != columns.NO_PRIOR_OUTCOME)
        self._definitions, self._joined = design.definitions, dict[Hashable, _Concepts]()
        self._of_columns: dict[frozenset[str], Hashable] = {}

    def read_by(self, name: str) -> _Concepts:
        """All that can decide who is in a set."""
        return self._union(self._definitions.reads(name))

    def origins_of(self, name: str) -> _Concepts:
        """Only those whose records become its episodes. A screen's outcomes share much else."""
        return self._union(self._definitions.origins(name))

    def _union(self, reads: Iterable[Read]) -> _Concepts:
        parts = frozenset(
            self.concepts[each.concepts] if each.concepts else _whole(each.table) for each in reads
        )
        if parts not in self._joined:
            self._joined[parts] = _shared(frozenset().union(*parts))
        return self._joined[parts]

    def of_columns(self, names: frozenset[str]) -> Hashable:
        """All that decides which of these columns count as another cohort's."""
        if names not in self._of_columns:
            marks = (each for each in self.marks.items() if each[0] in names or each[0] in self.settings)
            said = _shared(frozenset(marks)), _shared(frozenset(self.settings.items()))
            self._of_columns[names] = *said, self.most_events
        return self._of_columns[names]


_meanings_of = once_for_each(_Meanings)


class PastCohorts:
    """A new study's cohort, and a way to find those of earlier ones."""

    def __init__(self, cohort: StoredCohort, find: Callable[[Design], StoredCohort]) -> None:
        self._cohort, self._find = cohort, find
        self._found: dict[int, _Past] = {}
        self.version = cohort.version

    def column(self, name: str) -> Column:
        return _column(self._cohort, name)

    def linking(self, questions: Sequence[Question]) -> Callable[[str], Iterator[tuple[int, Column]]]:
        """Gives, for a column of this cohort, the questions' places and their columns that count as it."""
        ours = _meanings_of(self._cohort)
        cohorts = enumerate(map(self._cohort_of, questions))
        pasts = [(at, cohort, _meanings_of(cohort)) for at, cohort in cohorts if cohort]
        every_set = {concepts for _, _, theirs in pasts for concepts in theirs.sets}
        overlapping = cache(lambda concepts: [each for each in every_set if not each.isdisjoint(concepts)])

        def linked(column: str) -> Iterator[tuple[int, Column]]:
            marks, settings = (
                [(says, each) for says, concepts in own.get(column, ()) for each in overlapping(concepts)]
                for own in (ours.marks, ours.settings)
            )
            for at, cohort, theirs in pasts:
                if len(marks) == 1 and not settings:  # as for most columns, and far quicker
                    for name in theirs.marked.get(marks[0], ()):
                        yield at, Column(cohort, name, cohort.version, theirs.rules)
                elif column in ours.marks:
                    akin = {name for mark in marks for name in theirs.marked.get(mark, ())}
                    alike = {name for mark in settings for name in theirs.qualified.get(mark, ())} - akin
                    for name in (*sorted(akin), *sorted(alike)[: theirs.most_events]):
                        yield at, _column(cohort, name)
                elif column not in theirs.marks and (
                    column != columns.TREATED or _compare_the_same(cohort, self._cohort)
                ):
                    yield at, _column(cohort, column)

        return linked

    def likeness(self, question: Question, names: frozenset[str]) -> tuple[Hashable, Column] | None:
        """What is equal for questions whose columns of these names are linked alike, and its own table."""
        if (cohort := self._cohort_of(question)) is None:
            return None
        return (_meanings_of(cohort).of_columns(names), _compare_the_same(cohort, self._cohort)), _column(
            cohort, ""
        )

    def close_calls(self, question: Question, counts: range) -> list[tuple[int, _Concepts]]:
        """The hash and the concepts of each of a study's sets that has a count among these, or a doubt as
        near to its own threshold. A summary says of each such count whether it is enough."""
        if (cohort := self._cohort_of(question)) is None:
            return []
        stated, outcomes = cohort.provenance, {*cohort.manifest.design.outcomes}
        others = {name for name, patients in stated.set_patients.items() if patients in counts} - outcomes
        close = {name for name, (patients, _) in stated.outcomes.items() if patients in counts}
        close |= {each.concept_set for each in stated.doubts if each.concept_set and _is_close(each, counts)}
        if not (close or others):
            return []
        meanings, told = _meanings_of(cohort), (close | others).difference(unused_sets(question))
        behind = {name: meanings.read_by if name in others else meanings.origins_of for name in told}
        return [(stated.set_hashes.get(name, 0), concepts_of(name)) for name, concepts_of in behind.items()]

    def accounted(self, question: Question) -> dict[Hashable, tuple[_Concepts, float]]:
        """For each draw of noise in a study's account, the concepts that it counts, and the cost."""
        if (cohort := self._cohort_of(question)) is None:
            return {}
        stated, meanings = cohort.provenance, _meanings_of(cohort)
        drawn: dict[Hashable, tuple[_Concepts, float]] = {}
        for name, size in self._past(question).accounted:
            if name in stated.by_design:  # each cohort draws anew
                own = meanings.origins_of(name)
                drawn[cohort.version, stated.set_hashes[name], size] = own, ACCOUNT_COST / size
            elif name in stated.set_hashes:
                drawn[stated.set_hashes[name], size] = meanings.read_by(name), ACCOUNT_COST / size
        return drawn

    def _cohort_of(self, question: Question) -> StoredCohort | None:
        return self._past(question).cohort

    def _past(self, question: Question) -> _Past:
        if id(question) not in self._found:
            (design, accounted), cohort = _outline(question), None
            with suppress(Unusable):
                cohort = self._cohort if design == self._cohort.manifest.design else self._find(design)
            self._found[id(question)] = _Past(question, cohort, accounted)
        return self._found[id(question)]


def _is_close(doubt: Doubt, counts: range) -> bool:
    """The counts begin just under the least threshold, which a doubt's own may pass."""
    if doubt.patients is None or doubt.tolerated is None:
        return False
    return doubt.patients - max(doubt.tolerated - 1 - counts.start, 0) in counts


def _whole(table: str | None) -> _Concepts:
    """Stands for every record of a table."""
    return frozenset([columns.DIED if table == "death" else table])


def _column(cohort: StoredCohort, name: str) -> Column:
    return Column(cohort, name, cohort.version, _meanings_of(cohort).rules)


def _inverted(marks: dict[str, tuple[_Mark, ...]]) -> dict[_Mark, tuple[str, ...]]:
    found = defaultdict(list)
    for column, its in marks.items():
        for mark in its:
            found[mark].append(column)
    return {mark: _shared(tuple(sorted(names))) for mark, names in found.items()}


def _compare_the_same(first: StoredCohort, second: StoredCohort) -> bool:
    """Whether a patient's arm is one fact in both. Which of two drugs she took is not which of two others.

    With one drug in common, being in the other cohort gives her arm away, and that is charged as membership.
    """
    if not (first.manifest.design.new_users and second.manifest.design.new_users):
        return True
    ours, theirs = (
        [_meanings_of(each).concepts[arm] for arm in each.manifest.design.arms] for each in (first, second)
    )
    return any(
        not any(one.isdisjoint(other) for one, other in zip(ours, order, strict=True))
        for order in (theirs, theirs[::-1])
    )


def _of_concept_sets(design: Design) -> dict[str, tuple[str, str]]:
    """What each column says, and of which concept set. Any other column means the same in every design."""
    meanings = dict.fromkeys(
        [columns.NO_PRIOR_OUTCOME, design.baseline_rule], ("history", design.outcomes[0])
    )
    meanings |= {columns.prior(name): ("history", name) for name in design.outcomes}
    meanings |= {columns.days_to(name): ("time", name) for name in design.outcomes}
    meanings |= {name: ("history", name) for name in design.named}
    meanings |= {name: ("event", name) for name in design.outcomes}
    meanings |= {name: ("history", each.concepts) for name, each in design.lookbacks.items()}
    return meanings | {name: ("event", design.lookbacks[name].concepts) for name in design.measures or ()}
