"""Lets the privacy budget read earlier studies, each of which had a table of its own, beside a new one.

Analysts name their own columns, so two columns count as one if their concept sets have a concept in common.
Only the new cohort's patients can be exposed. The earlier cohorts' other patients hide them.
"""

from collections import ChainMap, defaultdict
from collections.abc import Callable, Hashable, Iterable, Iterator, Mapping, Sequence
from functools import cache, lru_cache
from typing import NamedTuple

import numpy as np
from msgspec import UNSET
from msgspec.structs import replace
from numpy.typing import NDArray

from fedeffect.data.omop.manifest import Unusable
from fedeffect.data.omop.stored import StoredCohort
from fedeffect.disclosure.decoys import Decoys
from fedeffect.exact.message import canonical_json
from fedeffect.exact.random import Keys
from fedeffect.site.access.groups import Asked, Counts, Group, Sums, prior_flags
from fedeffect.study.conditions import Condition, Not
from fedeffect.study.formulas import ColumnReference
from fedeffect.study.grammar import parse_condition, renamed
from fedeffect.study.model import Question
from fedeffect.study.omop import columns
from fedeffect.study.omop.checks import unused_sets
from fedeffect.study.omop.design import Design, design_of
from fedeffect.study.other_outcomes import Other, columns_of, other_outcomes
from fedeffect.study.roles import measures, uses
from fedeffect.study.table import Kind, Labels, Listed, Table, Values
from fedeffect.support.caching import cached_property

_ANY_OTHER = "past_other"
_PRESENT = ""  # stands for a column that is 1 for everyone in a cohort's table
_OUTSIDERS = 256  # of each earlier cohort. Any number is safe, and this many hide a patient all but wholly
_SPANS_KEPT = 256  # a judgement: a few blocks of each of some dozens of cohorts


class _Past(NamedTuple):
    """An earlier study's columns. It may have a thousand outcomes, so each is found without a search."""

    asked: Asked  # with its decoys
    names: dict[str, str]  # in this table
    marked: dict[Hashable, list[str]]
    qualified: dict[
        Hashable, list[str]
    ]  # the outcomes' columns, by the marks of the set `during` which they count
    most_events: int
    """The most of those outcomes that any one patient has. That set moves no more of them for her."""
    readers: dict[str, list[Other]]  # the other outcomes that read each
    others: set[str]
    alike: dict[Hashable, Asked]  # the study with one other outcome, which stands for each in turn


class _OtherOutcome(Asked, frozen=True):
    """A study's sums of one other outcome's column. No group depends on that, so it is summed as it is."""

    alike: Asked
    column: str
    prior: str

    def is_main(self, column: str) -> bool:
        return False

    def at_risk(self, column: str) -> tuple[Condition, ...]:
        return (Not(parse_condition(self.prior)),)

    @cached_property
    def columns(self) -> dict[str, float]:
        return {self.column: self.alike.columns[_ANY_OTHER]}

    def groups(self, column: str, *, by_value: bool) -> Iterator[tuple[Group, float]]:
        for group, cost in self.alike.groups(_ANY_OTHER, by_value=False):
            yield (group._replace(reader=ColumnReference(column)) if by_value else group), cost


class WithPastCohorts:
    """A cohort, with the columns of earlier ones under other names. They are blank for a new patient."""

    def __init__(self, cohort: StoredCohort, find: Callable[[Design], StoredCohort]) -> None:
        self._cohort = cohort
        self._find = find
        self._pasts: dict[int, _Past | None] = {}  # by the identity of an entry
        self._entries: list[Asked] = []  # which keeps each identity its own
        self._borrowed: dict[str, tuple[StoredCohort, str]] = {}
        self._keys = cache(lambda past: past.keys(0, past.rows))
        self._shared = lru_cache(_SPANS_KEPT)(
            lambda past, *span: _shared_rows(self.keys(*span), self._keys(past))
        )
        self._marks, self._settings = _marks_of(cohort), _settings_of(cohort)
        self._found: dict[bytes, StoredCohort | None] = {}
        self._times = {*map(columns.days_to, cohort.manifest.design.outcomes[1:])}
        self._outsiders: _Outsiders | None = None
        self.version = cohort.version
        self.rows = cohort.rows
        self.kinds = dict(cohort.kinds)

    def aligned(self, asked: Asked, column: str) -> Iterator[Asked]:
        """An earlier study as a study of this table: once for each of its columns that counts as `column`."""
        if id(asked) not in self._pasts:
            self._entries.append(asked)
            self._pasts[id(asked)] = self._borrow(asked)
        past = self._pasts[id(asked)]
        if past is None:
            return
        akin = {name for mark in self._marks(column) for name in past.marked.get(mark, ())}
        set_alike = {name for mark in self._settings(column) for name in past.qualified.get(mark, ())} - akin
        for name in sorted(akin.union(sorted(set_alike)[: past.most_events]) & asked.columns.keys()):
            if not past.readers[name]:
                yield _renamed(past.asked, ChainMap({name: column}, past.names), past.others, [])
                continue
            kind = name in past.others, asked.columns[name]
            if kind not in past.alike:
                names = ChainMap({name: _ANY_OTHER}, past.names)
                past.alike[kind] = _renamed(asked, names, past.others, past.readers[name])
            yield _OtherOutcome(
                asked.question,
                past.alike[kind],
                column,
                past.names[columns.prior(past.readers[name][0].text)],
            )

    def own(self, asked: Asked) -> Asked:
        """The study that this table was compiled for."""
        return _with_decoys(asked, self._cohort)

    def close_calls(self, question: Question, counts: range) -> list[frozenset[int]]:
        """The concepts of each of a study's sets whose patients number one of these counts.

        A summary says of each such set whether it has enough.
        """
        design = design_of(question)
        cohort = self._cohort if design == self._cohort.manifest.design else self._past(design)
        if cohort is None:
            return []
        close = {name for name, patients in cohort.provenance.set_patients.items() if patients in counts}
        told = close.difference(design.outcomes, unused_sets(question))
        return [frozenset(cohort.members(name).tolist()) for name in told]

    def keys(self, start: int, stop: int) -> Keys:
        return self._cohort.keys(start, stop)

    def read(self, column: str, start: int, stop: int) -> Values:
        if column in self._times:  # patients who were not followed are no kind that never varies
            is_followed = np.asarray(self._cohort.read(columns.OBSERVED, start, stop)) == 1
            days = np.asarray(self._cohort.read(column, start, stop))
            return np.where(is_followed, days, -np.arange(len(days)))
        if column not in self._borrowed:
            return self._cohort.read(column, start, stop)
        past, name = self._borrowed[column]
        return _placed(past, name, *self._shared(past, start, stop), min(stop, self.rows) - start)

    def outsiders(self) -> Table:
        """Some patients of the cohorts that have been aligned, who are not in this one."""
        if self._outsiders is None:
            own, found = self._keys(self._cohort), filter(None, self._found.values())
            others = (np.setdiff1d(self._keys(past), own, True)[:_OUTSIDERS] for past in found)
            keys = np.unique(np.concatenate([own[:0], *others]))
            self._outsiders = _Outsiders(keys, self.kinds, self._borrowed, self._keys)
        return self._outsiders

    def flag(self, column: str, start: int, stop: int) -> NDArray[np.bool_] | None:
        return None

    def listed(self, column: str) -> Listed | None:
        return None

    def _borrow(self, asked: Asked) -> _Past | None:
        question = asked.question
        cohort = self._past(design_of(question))
        if cohort is None:
            return None
        others = other_outcomes(question)
        past = _Past(
            _with_decoys(asked, cohort),
            {},
            defaultdict(list),
            defaultdict(list),
            _most_events(cohort),
            defaultdict(list),
            {other.text for other in others},
            {},
        )
        marks, settings = _marks_of(cohort), _settings_of(cohort)
        flags = prior_flags(question).values()
        for name in dict.fromkeys([_PRESENT, *(name for _, name in uses(question)), *flags]):
            past.names[name] = f"past_{cohort.version[:16]}_{name}"
            for mark in marks(name):
                past.marked[mark].append(name)
            for mark in settings(name):
                past.qualified[mark].append(name)
            if name in cohort.kinds or name == _PRESENT:
                self.kinds[past.names[name]] = cohort.kinds.get(name, "number")
                self._borrowed[past.names[name]] = cohort, name
        if not _compare_the_same(cohort, self._cohort):
            del past.marked[columns.TREATED]
        for other in others:
            for name in columns_of(other):
                past.readers[name].append(other)
        return past

    def _past(self, design: Design) -> StoredCohort | None:
        """None if the cohort is gone, and can no longer be compiled."""
        key = canonical_json(design)
        if key not in self._found:
            self._outsiders = None
            try:
                self._found[key] = self._find(design)
            except Unusable:
                self._found[key] = None
        return self._found[key]


class _Outsiders:
    """Patients for whom every column of the new cohort is blank."""

    def __init__(
        self,
        keys: Keys,
        kinds: Mapping[str, Kind],
        borrowed: Mapping[str, tuple[StoredCohort, str]],
        keys_of: Callable[[StoredCohort], Keys],
    ) -> None:
        self._keys, self._borrowed = keys, borrowed
        self._shared = cache(lambda past: _shared_rows(keys, keys_of(past)))
        self.rows, self.kinds = len(keys), kinds

    def keys(self, start: int, stop: int) -> Keys:
        return self._keys[start:stop]

    def read(self, column: str, start: int, stop: int) -> Values:
        rows = np.arange(self.rows)[start:stop]
        if column in self._borrowed:
            past, name = self._borrowed[column]
            return _placed(past, name, *self._shared(past), self.rows)[rows]
        is_text = self.kinds[column] == "text"
        return Labels(np.full(len(rows), -1, np.int32), ()) if is_text else np.full(len(rows), np.nan)

    def flag(self, column: str, start: int, stop: int) -> NDArray[np.bool_] | None:
        return None

    def listed(self, column: str) -> Listed | None:
        return None


def _with_decoys(asked: Asked, cohort: StoredCohort) -> Asked:
    if isinstance(asked, Sums) and asked.may_have_decoys and (decoys := Decoys.of(asked.question, cohort)):
        return replace(asked, decoys=decoys)
    return asked


def _shared_rows(ours: Keys, theirs: Keys) -> tuple[NDArray[np.intp], NDArray[np.intp]]:
    return np.intersect1d(ours, theirs, True, return_indices=True)[1:]


def _placed(
    past: StoredCohort, name: str, here: NDArray[np.intp], there: NDArray[np.intp], rows: int
) -> Values:
    """So many rows, of which those `here` have the earlier cohort's values from `there`."""
    first = int(there[0]) if len(there) else 0
    values: Values = np.ones(len(there))
    if name != _PRESENT:
        values = past.read(name, first, int(there.max(initial=-1)) + 1)[there - first]
    if isinstance(values, Labels):
        codes = np.full(rows, -1, np.int32)
        codes[here] = values.codes
        return Labels(codes, values.levels)
    numbers = np.full(rows, np.nan)
    numbers[here] = values
    return numbers


def _compare_the_same(first: StoredCohort, second: StoredCohort) -> bool:
    """Whether a patient's arm is one fact in both. Which of two drugs she took is not which of two others.

    With one drug in common, being in the other cohort gives her arm away, and that is charged as membership.
    """
    if not (first.manifest.design.new_users and second.manifest.design.new_users):
        return True
    ours, theirs = ([each.members(arm) for arm in each.manifest.design.arms] for each in (first, second))
    return any(
        all(np.isin(one, other).any() for one, other in zip(ours, order, strict=True))
        for order in (theirs, theirs[::-1])
    )


def _marks_of(cohort: StoredCohort) -> Callable[[str], list[Hashable]]:
    """Gives what a column says of each of its concepts, or its name if it has that in every design."""
    design = cohort.manifest.design
    meanings = _meanings(design)

    @cache
    def marks(column: str) -> list[Hashable]:
        if column not in meanings:
            return [column]
        says, name = meanings[column]
        sets = [name]
        if name == design.outcomes[0]:  # to link every outcome of a screen by these would hold it
            sets = [*design.with_settings([name, *design.censoring * (says == "time")])]
        concepts: list[Hashable] = [concept for each in sets for concept in cohort.members(each).tolist()]
        if design.concepts[name].death:
            concepts.append(columns.DIED)
        return [(says, concept) for concept in concepts]

    return marks


def _settings_of(cohort: StoredCohort) -> Callable[[str], list[Hashable]]:
    """The same for the set `during` which an outcome counts."""
    design = cohort.manifest.design
    meanings, members = _meanings(design), cache(lambda name: cohort.members(name).tolist())

    def marks(column: str) -> list[Hashable]:
        says, name = meanings.get(column, ("", ""))
        setting = design.concepts[name].during if says in ("event", "time") else None
        return [(says, concept) for concept in members(setting)] if setting else []

    return marks


def _most_events(cohort: StoredCohort) -> int:
    design = cohort.manifest.design
    events = (cohort.events(name, 0, cohort.rows) for name in design.outcomes if design.concepts[name].during)
    rows = np.concatenate([np.zeros(0, np.intp), *(each.rows for each in events if each)])
    return int(np.bincount(rows).max(initial=1))


def _meanings(design: Design) -> dict[str, tuple[str, str]]:
    """What each column says, and of which concept set."""
    meanings = {columns.NO_PRIOR_OUTCOME: ("history", design.outcomes[0])}
    meanings |= {columns.prior(name): ("history", name) for name in design.outcomes}
    meanings |= {columns.days_to(name): ("time", name) for name in design.outcomes}
    meanings |= {name: ("history", name) for name in design.concepts}
    meanings |= {name: ("event", name) for name in design.outcomes}
    return meanings | {name: ("history", each.concepts) for name, each in design.lookbacks.items()}


def _renamed(asked: Asked, names: Mapping[str, str], others: set[str], kept: Sequence[Other]) -> Asked:
    """Of its other outcomes, it has only those that are `kept`."""

    def each(texts: Iterable[str]) -> tuple[str, ...]:
        return tuple(renamed(text, names) for text in texts)

    def within(cohort: str | None) -> str:
        assert cohort
        return f"{names[_PRESENT]} AND {renamed(cohort, names)}"

    earlier = asked.question
    plan = earlier.follow_up
    assert plan and plan.competing
    times = {renamed(other.text, names): names[other.time] for other in kept if other.time}
    question = Question(
        treatment=names[earlier.treatment],
        outcome=names[earlier.outcome],
        outcome_type=earlier.outcome_type,
        covariates=each(earlier.covariates),
        modifiers=each(earlier.modifiers),
        cohort=within(earlier.cohort),
        negative_controls=each(other.text for other in kept),
        subgroups={name: renamed(text, names) for name, text in earlier.subgroups.items()},
        follow_up=replace(
            plan,
            times=times or UNSET,
            time=names[plan.time],
            competing=names[plan.competing],
            treatment_time=plan.treatment_time and names[plan.treatment_time],
        ),
        derived={name: renamed(text, names) for name, text in (earlier.derived or {}).items()} or UNSET,
    )
    if isinstance(asked, Counts):
        conditions = each(text for text in asked.conditions if text not in others)
        counted = (*question.described, *(name for _, name in measures(question)))
        return Counts(
            question, conditions + question.negative_controls, counted * bool(asked.counted), asked.each
        )
    assert isinstance(asked, Sums)
    return replace(asked, question=question, wider=within(asked.modelled_cohort))
