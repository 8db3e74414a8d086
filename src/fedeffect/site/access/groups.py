"""The sums that a study gives of each column: over whom, and with what share of the study's cost."""

import math
import threading
from collections import Counter, defaultdict
from collections.abc import Iterator
from functools import partial
from typing import NamedTuple

from cachetools import LRUCache, cached
from msgspec import UNSET, Struct

from fedeffect.disclosure.counts import CRITERIA, SUBGROUP_EVENTS
from fedeffect.disclosure.effects import OTHER_SQUARES, SUBGROUPS
from fedeffect.disclosure.protect import Cell
from fedeffect.disclosure.table_one import PLAIN, WEIGHTED
from fedeffect.messages.cohort.criteria import criteria
from fedeffect.study.conditions import All, Condition, Not, conjuncts
from fedeffect.study.derived import sources
from fedeffect.study.formulas import ColumnReference, Formula, names
from fedeffect.study.model import Question
from fedeffect.study.roles import condition_of, formulas, measures
from fedeffect.support import checkpoints

_SUBGROUPS_SHARE = SUBGROUPS.size + SUBGROUP_EVENTS.size + OTHER_SQUARES.size
"""The subgroups' share of what a study spends. They divide it equally."""
_MEMBER_SHARE = 0.5
"""The share for membership of a group, which moves its count, but its total only if the patient had the
event. journal/privacy-budget.md has the trial."""
FORMULA_SHARE = _MEMBER_SHARE * _SUBGROUPS_SHARE
"""A derived covariate can be written for one patient, as a subgroup can."""
_TABLE_SHARE = PLAIN.size + WEIGHTED.size
"""Table 1's share. Membership of an arm moves all of that table too."""
_MOST_COVARIATE_SHARE, _COVARIATES_SHARE = 0.12, 0.7
"""What Table 1 tells of one covariate, and of them all; see journal/table-one.md. Its noise grows with every
covariate that the study declares, even a constant one."""
_SUBTRACTED_SHARE = 0.8
"""A sum over a whole group tells only by subtraction, which the counts' noise and the refitted models blur
further. It is the most that a reader was measured to get; see journal/privacy-budget.md."""

Reader = Condition | ColumnReference


class Counts(Struct, frozen=True):
    """Counts of a study's patients that each cost the same, such as those behind its decisions."""

    question: Question
    conditions: tuple[str, ...] = ()
    columns: tuple[str, ...] = ()
    cells: tuple[Cell, ...] = ()
    described: tuple[str, ...] = ()  # columns that are summed over the cohort

    @classmethod
    def behind_a_refusal(cls, question: Question) -> "Counts":
        competing = question.follow_up.competing if question.follow_up else None
        event = question.outcome if question.outcome_type != "continuous" else None
        texts = [question.cohort, question.treatment, event, competing, *question.negative_controls]
        columns = (*question.described, *(name for _, name in measures(question)))
        return cls(question, (*filter(None, texts), *question.subgroups.values()), columns)


Asked = Question | Counts


class Group(NamedTuple):
    """The patients whose value in some column can move one sum."""

    reader: Reader | None  # through which the column is read, or None if it is summed as it is
    within: tuple[Condition, ...]  # all of them hold
    subgroup: Condition | None = None  # its sum is those inside it less those outside, which the noise hides
    derived: tuple[tuple[str, Formula], ...] = ()

    @property
    def picks_patients(self) -> bool:
        """Whether it sums, over a cohort, a condition in which other columns decide for whom one counts."""
        if not self.within or not isinstance(self.reader, Condition):
            return False
        return len(sources(names(self.reader), dict(self.derived))) > 1

    def is_uneven(self, column: str) -> bool:
        """Whether one change in the column might move two patients differently, or a second change move
        other patients. Neither can happen if the column is read in one place only, with no arithmetic."""
        derived, parts = dict(self.derived), [*self.within, *filter(None, [self.subgroup, self.reader])]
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


def columns_read(asked: Asked) -> dict[str, float]:
    """The columns that a study reads, each with the largest share of its cost that can expose a patient."""
    most = math.inf if isinstance(asked, Counts) else 1.0
    return {column: min(sum(shares.values()), most) for column, shares in groups(asked, False).items()}


@cached(LRUCache(256), key=lambda *arguments: repr(arguments), lock=threading.Lock())
def groups(asked: Asked, by_value: bool) -> dict[str, dict[Group, float]]:
    """For each column, the groups that sum it, each with its share of the study's cost.

    Unless `by_value`, a reader of a single column counts as that column itself.
    """
    question = asked.question if isinstance(asked, Counts) else asked
    derived, found = formulas(question), defaultdict[str, dict[Group, float]](dict)
    for part in [_counted(asked)] if isinstance(asked, Counts) else _parts(question):
        added: dict[tuple[str, Group], float] = defaultdict(float)
        for (reader, within, subgroup, _), share in part.items():
            assert reader is not None
            checkpoints.check()
            columns = sources(names(reader), derived)
            is_plain = len(columns) == 1 and derived.keys().isdisjoint(names(reader))
            group = Group(
                None if is_plain and not by_value else reader, within, subgroup, (*derived.items(),)
            )
            # Neither a study's own subgroups nor cohorts that share their models are blurred by refitting.
            is_blurred = is_plain and subgroup is None and question.fit_cohort is UNSET
            for column in columns:
                added[column, group] += share * (_SUBTRACTED_SHARE if is_blurred else 1.0)
        for (column, group), share in added.items():
            checkpoints.check()
            found[column][group] = max(found[column].get(group, 0.0), share)
    return found


def _counted(counts: Counts) -> dict[Group, float]:
    """A reader of one column can single out a patient only through the cohort, and any other by itself."""
    question, found = counts.question, defaultdict[Group, float](float)
    cohort, derived = (
        (condition_of(question, question.cohort),) if question.cohort else (),
        formulas(question),
    )
    readers: list[Reader] = [condition_of(question, text) for text in counts.conditions]
    for cell in counts.cells:
        sides = (question.treatment, cell.is_treated), (cell.subgroup, cell.is_inside)
        parts = ((condition_of(question, text), holds) for text, holds in sides)
        readers.append(All((*cohort, *(part if holds else Not(part) for part, holds in parts))))
    for reader in (*readers, *map(ColumnReference, counts.columns)):
        is_plain = len({*names(reader)}) == 1 and derived.keys().isdisjoint(names(reader))
        found[Group(reader, cohort if is_plain and reader not in cohort else ())] += 1
    for name in counts.described:
        found[Group(ColumnReference(name), cohort)] += 1
    return found


def _parts(question: Question) -> Iterator[dict[Group, float]]:
    """A study's sums, in parts. Those of one part have separate noise, so coinciding shares add up."""
    parsed = partial(condition_of, question)
    cohort = (parsed(question.cohort),) if question.cohort else ()
    treated, copies = parsed(question.treatment), Counter(map(parsed, question.subgroups.values()))
    arms = [(*cohort, arm) for arm in (treated, Not(treated))]
    subgroups = {each: _SUBGROUPS_SHARE * count / copies.total() for each, count in copies.items()}
    events = [question.outcome] * (question.outcome_type != "continuous")
    events += [question.follow_up.competing] if question.follow_up and question.follow_up.competing else []
    outcomes: list[Reader] = [
        *map(parsed, events),
        *(ColumnReference(name) for _, name in measures(question)),
    ]
    for outcome in outcomes:
        yield {Group(outcome, arm): 1.0 for arm in arms}
        yield {Group(outcome, arm, each): share for arm in arms for each, share in subgroups.items()}
    for text in question.negative_controls:
        yield {Group(parsed(text), arm): 1.0 for arm in arms}
    member = _MEMBER_SHARE + _TABLE_SHARE * bool(question.covariates)
    yield {Group(each, ()): member for each in cohort}
    yield {Group(treated, cohort): member}
    terms = [*map(parsed, criteria(question))]
    yield {Group(term, tuple(terms[:at])): CRITERIA.size for at, term in enumerate(terms)}
    described = min(_MOST_COVARIATE_SHARE, _COVARIATES_SHARE / max(len(question.covariates), 1))
    yield {Group(ColumnReference(name), arm): described for name in question.covariates for arm in arms}
    # Changing sides moves a subgroup's sum twice as far as joining the cohort does.
    yield {Group(each, cohort): 4 * _MEMBER_SHARE * share for each, share in subgroups.items()}
    yield {Group(ColumnReference(name), cohort): FORMULA_SHARE for name in derived_covariates(question)}


def derived_covariates(question: Question) -> tuple[str, ...]:
    return tuple(name for name in question.described if name in (question.derived or {}))
