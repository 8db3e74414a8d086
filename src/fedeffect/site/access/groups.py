"""The sums that a study gives of each column: over whom, and what each costs a patient who is alone in it."""

from collections import defaultdict
from collections.abc import Iterable, Iterator
from functools import partial
from typing import NamedTuple

from msgspec import Struct

from fedeffect.disclosure.cost import PLANNING, Cost
from fedeffect.disclosure.decoys import Decoys
from fedeffect.messages.cohort.criteria import criteria
from fedeffect.study.conditions import Condition, Not, conjuncts
from fedeffect.study.derived import sources
from fedeffect.study.formulas import ColumnReference, Formula, names
from fedeffect.study.grammar import parse_condition
from fedeffect.study.model import Question
from fedeffect.study.omop.columns import prior
from fedeffect.study.other_outcomes import for_every_outcome, other_outcomes
from fedeffect.study.roles import condition_of, formulas, measures
from fedeffect.support import checkpoints
from fedeffect.support.caching import cached_property

_SUBTRACTED_SHARE = 0.8
"""A sum over a whole group tells only by subtraction, which the counts' noise and the refitted models blur
further. It is the most that a reader was measured to get; see journal/privacy-budget.md."""

Reader = Condition | ColumnReference


class _Sum(NamedTuple):
    reader: Reader
    within: tuple[Condition, ...]
    cost: float
    is_refitted: bool = False
    """Whether the sum that it could be subtracted from is of another study, with other models."""
    has_decoys: bool = False


class Asked(Struct, frozen=True, dict=True, omit_defaults=True):
    """What one answer told of the patients."""

    question: Question

    @cached_property
    def columns(self) -> dict[str, float]:
        """The columns that it reads, each with the most that it can expose of a patient's value."""
        treated = condition_of(self.question, self.question.treatment)
        arms, at = (treated, Not(treated)), len(self._cohort)

        def outside(arm: Condition, costs: dict[Group, float]) -> float:
            return sum(cost for group, cost in costs.items() if group.within[at : at + 1] != (arm,))

        return {column: max(outside(arm, costs) for arm in arms) for column, costs in self._groups.items()}

    def groups(self, column: str, *, by_value: bool) -> Iterator[tuple["Group", float]]:
        """Those that sum the column, with their costs.

        Unless `by_value`, a reader of a single column counts as that column itself.
        """
        for group, cost in self._groups.get(column, {}).items():
            is_column = not by_value and _is_plain(group.reader, dict(group.derived))
            yield (group._replace(reader=None) if is_column else group), cost

    def is_main(self, column: str) -> bool:
        """Whether the column is the main outcome, or its time."""
        follow_up = self.question.follow_up
        return column in (self.question.outcome, follow_up and follow_up.time)

    def at_risk(self, column: str) -> tuple[Condition, ...]:
        """What else holds of the patients in its `groups`, if the column is a design's other outcome."""
        flag = prior_flags(self.question).get(column)
        return (Not(parse_condition(flag)),) if flag else ()

    @cached_property
    def _groups(self) -> dict[str, dict["Group", float]]:
        derived = formulas(self.question)
        found: dict[str, dict[Group, float]] = defaultdict(lambda: defaultdict(float))
        for reader, within, cost, is_refitted, has_decoys in self._sums():
            checkpoints.check()
            if is_refitted and _is_plain(reader, derived):
                cost *= _SUBTRACTED_SHARE
            group = Group(reader, within, (*derived.items(),), self._decoys if has_decoys else None)
            for column in sources(names(reader), derived) if cost else ():
                found[column][group] += cost
        return dict(found)

    @property
    def _decoys(self) -> Decoys | None:
        return None

    def _sums(self) -> Iterator[_Sum]:
        raise NotImplementedError

    @property
    def _cohort(self) -> tuple[Condition, ...]:
        return (condition_of(self.question, self.question.cohort),) if self.question.cohort else ()


class Sums(Asked, frozen=True):
    """A summary's sums."""

    cost: Cost
    wider: str | None = None
    """`modelled_cohort`, where the question no longer shows it."""
    may_have_decoys: bool = False
    """Dry runs have none, and nor had any summary up to release 0.5.0."""
    by_traits: float = 0.0
    """The part of the cost of membership that is told by a patient's own traits, which decoys lack."""
    decoys: Decoys | None = None
    """Known only beside its table."""

    @property
    def _decoys(self) -> Decoys | None:
        return self.decoys

    @property
    def modelled_cohort(self) -> str | None:
        """The patients behind the models and the other outcomes, whichever outcome is the main one."""
        return self.wider or for_every_outcome(self.question).cohort

    def _sums(self) -> Iterator[_Sum]:
        question, cost, cohort = self.question, self.cost, self._cohort
        parsed = partial(condition_of, question)
        treated = parsed(question.treatment)
        subgroups = [*map(parsed, question.subgroups.values())]
        outcomes = _main_readers(question)
        others = _other_readers(question)
        modelled = (parsed(text),) if (text := self.modelled_cohort) else ()
        arms = (*cohort, treated), (*cohort, Not(treated))
        for arm in arms:
            for outcome in outcomes:
                yield _Sum(outcome, arm, cost.outcome, is_refitted=True)
                yield from (_Sum(outcome, (*arm, each), cost.subgroup) for each in subgroups)
            for other in others:
                yield _Sum(other, (*modelled, arm[-1]), cost.other_outcome, is_refitted=True)
            yield from self._competing(arm, subgroups, modelled)
        planned = min(PLANNING.member, cost.member - cost.whole)
        hidden = max(cost.member - cost.whole - planned - self.by_traits, 0.0)
        for among, member, has_decoys in (
            (cohort, hidden, True),
            (cohort, cost.member - cost.whole - hidden, False),
            (modelled, cost.modelled + cost.whole, False),
        ):
            yield from (_Sum(each, (), member, True, has_decoys) for each in among)
            yield _Sum(treated, among, member, True, has_decoys)
        yield from (_Sum(each, (), cost.lost, is_refitted=True) for each in cohort)
        terms = [*map(parsed, criteria(question))]
        yield from (_Sum(term, tuple(terms[:at]), cost.criterion) for at, term in enumerate(terms))

        traits = [_Sum(each, cohort, cost.side) for each in subgroups]
        for name in question.described:
            in_all = cost.covariate + cost.modifier * (name in question.modifiers)
            traits += [_Sum(ColumnReference(name), arm, in_all, is_refitted=True) for arm in arms]
        # With `age >= 18`, a child's age moves the sums of age too, since it decides whether she is in them.
        # So they are charged with the cohort's count, or else their difference would seem to single her out.
        selecting = {term.columns() for term in terms if _is_plain(term, formulas(question))}
        for each in traits:
            if tuple({*names(each.reader)}) not in selecting:
                yield each._replace(has_decoys=True)
            elif each.within != arms[1]:
                yield _Sum(cohort[0], (), each.cost * _SUBTRACTED_SHARE, has_decoys=True)

    def _competing(
        self, arm: tuple[Condition, ...], subgroups: list[Condition], modelled: tuple[Condition, ...]
    ) -> Iterator[_Sum]:
        question, cost = self.question, self.cost
        if not (question.follow_up and question.follow_up.competing):
            return
        event = condition_of(question, question.follow_up.competing)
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


def prior_flags(question: Question) -> dict[str, str]:
    """For the columns of a design's other outcomes, the flag of those who had that outcome before."""
    others = other_outcomes(question) if question.is_omop else []
    return {name: prior(other.text) for other in others for name in (other.text, other.time) if name}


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


class Group(NamedTuple):
    """The patients whose value in some column can move one sum."""

    reader: Reader | None  # through which the column is read, or None if it is summed as it is
    within: tuple[Condition, ...]  # all of them hold
    derived: tuple[tuple[str, Formula], ...] = ()
    decoys: Decoys | None = None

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
