"""The sums that a study gives of each column: over whom, and what each costs a patient who is alone in it."""

from collections.abc import Hashable, Iterable, Iterator
from dataclasses import dataclass, replace
from functools import lru_cache, partial
from itertools import count
from typing import NamedTuple

from msgspec import Struct
from xxhash import xxh3_128_hexdigest

from fedeffect.disclosure.cost import Cost
from fedeffect.messages.cohort.criteria import criteria
from fedeffect.study.conditions import Condition, Not, Test, conjuncts
from fedeffect.study.derived import sources
from fedeffect.study.formulas import ColumnReference, Formula, names, nodes
from fedeffect.study.grammar import parse_condition
from fedeffect.study.model import Question
from fedeffect.study.omop.columns import DIED, prior
from fedeffect.study.other_outcomes import for_every_outcome, other_outcomes
from fedeffect.study.roles import condition_of, formulas, measures, worked_out
from fedeffect.support import checkpoints
from fedeffect.support.caching import cached_property

_SUBTRACTED_SHARE = 0.8
"""A sum over a whole group tells only by subtraction, which the counts' noise and the refitted models blur
further. It is the most that a reader was measured to get; see journal/privacy-budget.md."""

Reader = Condition | ColumnReference
Derived = tuple[tuple[str, Formula], ...]


class _Sum(NamedTuple):
    reader: Reader
    within: tuple[Condition, ...]
    cost: float
    is_refitted: bool = False
    """Whether the sum that it could be subtracted from is of another study, with other models."""
    of_outcome: bool = False


class Tests(NamedTuple):
    """A study's tests of other columns, in its sums of one column."""

    each: tuple[tuple[Test, Derived], ...]
    columns: tuple[str, ...]  # that they read
    name: str


class Shape(NamedTuple):
    """The sums of one column, whatever they cost."""

    as_read: tuple["Group", ...]
    groups: tuple["Group", ...]
    """Here a reader of a single column counts as that column itself."""
    is_uneven: bool
    tests: Tests
    name: str
    """Columns that are summed as they are, over the same groups, have one name."""


class Summed(NamedTuple):
    """One study's sums of one column."""

    shape: Shape
    costs: tuple[float, ...]


class _Outline(NamedTuple):
    """All of a study's sums but for their costs, which is the same for every pair of a screen."""

    sums: tuple[_Sum, ...]
    derived: Derived
    most_rows: int
    cohort: tuple[Condition, ...]
    prior_flags: tuple[tuple[str, str], ...]
    """For the columns of a design's other outcomes, the flag of those who had that outcome before."""


class _Shapes:
    def __init__(self, outline: _Outline) -> None:
        derived, self._prior_flags = dict(outline.derived), dict(outline.prior_flags)
        self._shapes: dict[tuple[str, bool], Shape] = {}
        self.places: dict[str, dict[Group, list[int]]] = {}
        """For each column's groups, the sums that are over them."""
        self.shares = []
        """Of each sum's cost."""
        for at, (reader, within, cost, is_refitted, of_outcome) in enumerate(outline.sums):
            checkpoints.check()
            self.shares.append(_SUBTRACTED_SHARE if is_refitted and _is_plain(reader, derived) else 1.0)
            group = Group(reader, within, outline.derived, of_outcome)
            if outline.most_rows:
                group = replace(group, most_rows=outline.most_rows, cohort=outline.cohort)
            for column in sources(names(reader), derived) if cost else ():
                self.places.setdefault(column, {}).setdefault(group, []).append(at)
        self.names = frozenset(self.places)

    def of(self, column: str, at_risk: bool) -> Shape:
        if (shape := self._shapes.get((column, at_risk))) is None:
            flag = self._prior_flags.get(column) if at_risk else None
            also = (Not(parse_condition(flag)),) if flag else ()
            as_read = tuple(replace(each, within=each.within + also) for each in self.places.get(column, ()))
            groups = tuple(group.of_the_column() for group in as_read)
            is_uneven = any(group.is_uneven(column) for group in groups)
            name = _name([(group.name, column if group.reader else None) for group in groups])
            shape = Shape(as_read, groups, is_uneven, _tests(column, groups), name)
            self._shapes[column, at_risk] = shape
        return shape


_shapes_of = lru_cache(16)(_Shapes)


class Asked(Struct, frozen=True, dict=True, omit_defaults=True):
    """What one answer told of the patients."""

    question: Question

    @cached_property
    def columns(self) -> dict[str, float]:
        """The columns that it reads, each with the most that it can expose of a patient's value."""
        treated = condition_of(self.question, self.question.treatment)
        (shapes, costs), arms, at = self._costed, (treated, Not(treated)), len(self._cohort)

        def outside(arm: Condition, column: str) -> float:
            spent = zip(shapes.places[column], costs[column], strict=True)
            return sum(cost for group, cost in spent if group.within[at : at + 1] != (arm,))

        return {column: max(outside(arm, column) for arm in arms) for column in costs}

    @cached_property
    def pattern(self) -> Hashable:
        """Studies of one pattern have the same sums, and the same columns cost alike in each."""
        shapes, costs = self._costed
        kinds = [
            [*map(dict[object, int]().setdefault, each.values(), count())] for each in (costs, self.columns)
        ]
        return shapes, self.main_columns, _name(kinds)

    @property
    def names(self) -> frozenset[str]:
        """Those of `columns`."""
        return self._costed[0].names

    def summed(self, column: str, *, at_risk: bool = False) -> Summed:
        """With `at_risk`, a design's other outcome is summed without those who have had it before."""
        shapes, costs = self._costed
        return Summed(shapes.of(column, at_risk), costs.get(column, ()))

    @cached_property
    def main_columns(self) -> tuple[str | None, ...]:
        """The main outcome, and its time."""
        return self.question.outcome, self.question.follow_up.time if self.question.follow_up else None

    @cached_property
    def _costed(self) -> tuple[_Shapes, dict[str, tuple[float, ...]]]:
        question, sums = self.question, [*self._sums()]
        others = other_outcomes(question) if question.is_omop and question.follow_up else []
        shapes = _shapes_of(
            _Outline(
                tuple(each._replace(cost=bool(each.cost)) for each in sums),
                (*formulas(question).items(),),
                question.rows_per_patient or 0,
                self._cohort,
                tuple((name, prior(each.text)) for each in others for name in (each.text, each.time) if name),
            )
        )
        spent = [each.cost * share for each, share in zip(sums, shapes.shares, strict=True)]
        distinct: dict[tuple[float, ...], tuple[float, ...]] = {}
        costs = {}
        for column, groups in shapes.places.items():
            its = tuple(sum(spent[at] for at in places) for places in groups.values())
            costs[column] = distinct.setdefault(its, its)
        return shapes, costs

    def _sums(self) -> Iterator[_Sum]:
        raise NotImplementedError

    @property
    def _cohort(self) -> tuple[Condition, ...]:
        return (condition_of(self.question, self.question.cohort),) if self.question.cohort else ()


class Sums(Asked, frozen=True):
    """A summary's sums."""

    cost: Cost

    def _sums(self) -> Iterator[_Sum]:
        question, cost, cohort = self.question, self.cost, self._cohort
        parsed = partial(condition_of, question)
        treated = parsed(question.treatment)
        subgroups = [*map(parsed, question.subgroups.values())]
        outcomes = _main_readers(question)
        others = _other_readers(question)
        modelled = (parsed(text),) if (text := for_every_outcome(question).cohort) else ()
        arms = (*cohort, treated), (*cohort, Not(treated))
        for arm in arms:
            for outcome in outcomes:
                yield _Sum(outcome, arm, cost.outcome, is_refitted=True, of_outcome=True)
                yield from (_Sum(outcome, (*arm, each), cost.subgroup, of_outcome=True) for each in subgroups)
            for other in others:
                yield _Sum(other, (*modelled, arm[-1]), cost.other_outcome, is_refitted=True, of_outcome=True)
            yield from (each._replace(of_outcome=True) for each in self._competing(arm, subgroups, modelled))
        for among, member in (cohort, cost.member - cost.whole), (modelled, cost.modelled + cost.whole):
            yield from (_Sum(each, (), member, is_refitted=True) for each in among)
            yield _Sum(treated, among, member, is_refitted=True)
        yield from (_Sum(each, (), cost.lost, is_refitted=True) for each in cohort)
        terms = [*map(parsed, criteria(question))]
        yield from (_Sum(term, tuple(terms[:at]), cost.criterion) for at, term in enumerate(terms))

        traits, numbers = [_Sum(each, cohort, cost.side) for each in subgroups], worked_out(question)
        for name in question.described:
            in_all = cost.covariate + cost.modifier * (name in question.modifiers)
            in_all += cost.described * (name in numbers)
            traits += [_Sum(ColumnReference(name), arm, in_all, is_refitted=True) for arm in arms]
        # With `age >= 18`, a child's age moves the sums of age too, since it decides whether she is in them.
        # So they are charged with the cohort's count, or else their difference would seem to single her out.
        selecting = {term.columns() for term in terms if _is_plain(term, formulas(question))}
        for each in traits:
            if tuple({*names(each.reader)}) not in selecting:
                yield each
            elif each.within != arms[1]:
                yield _Sum(cohort[0], (), each.cost * _SUBTRACTED_SHARE)

    def _competing(
        self, arm: tuple[Condition, ...], subgroups: list[Condition], modelled: tuple[Condition, ...]
    ) -> Iterator[_Sum]:
        question, cost = self.question, self.cost
        competing = DIED if question.measures else question.follow_up and question.follow_up.competing
        if not competing:
            return
        event = condition_of(question, competing)
        yield _Sum(event, (*modelled, arm[-1]), cost.other_competing, is_refitted=True)
        yield _Sum(event, arm, cost.competing, is_refitted=True)
        for each in subgroups:
            yield _Sum(event, (*arm, each), cost.subgroup_competing)


class Counts(Asked, frozen=True):
    """Counts of a study's patients that each cost the same, such as those behind a refusal."""

    conditions: tuple[str, ...]
    counted: tuple[str, ...]  # columns
    each: float

    @classmethod
    def behind_a_refusal(cls, question: Question, each: float) -> "Counts":
        competing = question.follow_up.competing if question.follow_up else None
        event = question.outcome if question.outcome_type != "continuous" else None
        others = [other.text for other in other_outcomes(question) if other.kind != "continuous"]
        texts = [question.cohort, question.treatment, event, competing, *others]
        columns = dict.fromkeys((*question.described, *(name for _, name in measures(question))))
        return cls(question, (*filter(None, texts), *question.subgroups.values()), (*columns,), each)

    def _sums(self) -> Iterator[_Sum]:
        """A reader of one column can single out a patient only through the cohort, and any other by
        itself."""
        cohort, derived = self._cohort, formulas(self.question)
        readers: list[Reader] = [condition_of(self.question, text) for text in self.conditions]
        for reader in (*readers, *map(ColumnReference, self.counted)):
            yield _Sum(
                reader, cohort if _is_plain(reader, derived) and reader not in cohort else (), self.each
            )


def _tests(column: str, groups: Iterable["Group"]) -> Tests:
    read = {
        (node, group.derived): sources(names(node), dict(group.derived))
        for group in groups
        for part in filter(None, (*group.within, group.reader))
        for node in nodes(part)
        if isinstance(node, Test)
    }
    others = tuple(test for test, columns in read.items() if column not in columns)
    return Tests(others, tuple(sorted({name for test in others for name in read[test]})), _name(others))


def _name(parsed: object) -> str:
    """It is the same in every process."""
    return xxh3_128_hexdigest(repr(parsed).encode(errors="backslashreplace"))


def _is_plain(reader: Reader | None, derived: Iterable[str]) -> bool:
    read = {*names(reader)} if reader else set()
    return len(read) == 1 and read.isdisjoint(derived)


def _reader(question: Question, text: str, kind: str) -> Reader:
    return ColumnReference(text) if kind == "continuous" else condition_of(question, text)


def _main_readers(question: Question) -> list[Reader]:
    readers = [_reader(question, question.outcome, question.outcome_type)]
    if plan := question.follow_up:
        stops = plan.on_treatment.columns if plan.on_treatment else ()
        times = (plan.time, plan.treatment_time, plan.competing_time or None, *stops)
        readers += [ColumnReference(name) for name in times if name]
    return readers


def _other_readers(question: Question) -> list[Reader]:
    """A time that several outcomes share counts once, since their times at risk have common noise."""
    others = other_outcomes(question)
    times = dict.fromkeys(other.time for other in others if other.time)
    return [*(_reader(question, other.text, other.kind) for other in others), *map(ColumnReference, times)]


@dataclass(frozen=True)
class Group:
    """The patients whose value in some column can move one sum."""

    reader: Reader | None  # through which the column is read, or None if it is summed as it is
    within: tuple[Condition, ...]  # all of them hold
    derived: Derived = ()
    of_outcome: bool = False
    """Whether the reader is an outcome, so that another outcome may decide who can move the sum."""
    most_rows: int = 0
    """The study's `rows_per_patient`, which samples the rows of the `cohort`."""
    cohort: tuple[Condition, ...] = ()

    @cached_property
    def name(self) -> str:
        return _name(self)

    @property
    def formulas(self) -> list[Formula]:
        return [*filter(None, (*self.within, self.reader)), *(formula for _, formula in self.derived)]

    @cached_property
    def whole(self) -> "Group":
        """As if the column were summed as it is."""
        return replace(self, reader=None, of_outcome=False)

    def of_the_column(self) -> "Group":
        return self.whole if _is_plain(self.reader, dict(self.derived)) else self

    @property
    def mixes_columns(self) -> bool:
        """Whether the reader is more than tests of one column each, which must all hold."""
        terms = conjuncts(self.reader) if isinstance(self.reader, Condition) else filter(None, [self.reader])
        return not all(_is_plain(each, dict(self.derived)) for each in terms)

    @property
    def picks_patients(self) -> bool:
        """Whether it sums, over a cohort, a condition in which other columns decide for whom one counts."""
        if not self.within or not isinstance(self.reader, Condition):
            return False
        return len(sources(names(self.reader), dict(self.derived))) > 1

    def is_uneven(self, column: str) -> bool:
        """Whether one change in the column might move two patients differently, or a second change move
        other patients. Neither can happen if the column is read in one place only, with no arithmetic."""
        derived, parts = dict(self.derived), [*self.within, *filter(None, [self.reader])]
        if column in sources((name for part in parts for name in names(part) if name in derived), derived):
            return True
        tests = [each for part in parts if isinstance(part, Condition) for each in conjuncts(part)]
        return _places(tests, column, is_summed=not isinstance(self.reader, Condition)) > 1


def _places(operands: list[Condition], column: str, is_summed: bool = False) -> int:
    """In how many places an AND reads the column. Its operands that read nothing else count as one."""
    mixed = [each for each in operands if column in each.columns() and len(each.columns()) > 1]
    inside = ([each.operand] if isinstance(each, Not) else [*conjuncts(each)] for each in mixed)
    alone = is_summed or any(each.columns() == (column,) for each in operands)
    return alone + sum(_places(each, column) for each in inside)
