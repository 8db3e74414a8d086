"""Refuses an outcome whose own value decides whether it is known.

Where `b` is blank, `a OR b` is known only for the patients who had `a`. Such an outcome is not missing at
random, and no weighting can mend that. Nor is one whose blanks may well mean that nothing happened.
"""

from collections import Counter
from collections.abc import Iterator, Mapping, Sequence

import numpy as np

from fedeffect.cohort.flat.selection import truth
from fedeffect.disclosure.decisions import is_enough, lowered, patients_among
from fedeffect.exact.random import Keys
from fedeffect.messages.cohort.column_names import is_duration
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.study.codes import as_number
from fedeffect.study.conditions import All, Condition, Mask, conjuncts
from fedeffect.study.dates import TEMPORAL
from fedeffect.study.derived import behind, sources, written_out
from fedeffect.study.formulas import ColumnReference, Formula, names, nodes, spelt
from fedeffect.study.implication import cannot_fail
from fedeffect.study.model import FollowUp, Question
from fedeffect.study.roles import Role, condition_of, conditions, every_test, formulas
from fedeffect.study.table import Table, Values, is_blank, read_columns, spans

_LOST_SHARE = 0.02
"""The share of one answer's patients that may be unknown for this cause. An effect is wrong by about that
share of itself at most. It is a judgement."""
_DATE_SHARE, _CODE_SHARE = 0.1, 0.5
"""With more of the cohort unknown for want of such a column, it is likely an event's own. Judgements."""
_LEAST_CODE = 101  # a number that is tested for a lower value may be a grade, or a full score
_UNTIMED_GAP = 0.1  # between the shares with no time; a judgement
_ENOUGH_ROWS = 1 << 18  # of the cohort, which are a uniform sample of it


def check(question: Question, table: Table, limits: Limits) -> None:
    derived = formulas(question)
    events: list[tuple[Role, Formula]] = [
        (role, each) for role, each in conditions(question) if role in ("outcome", "negative_control")
    ]
    if question.outcome_type == "continuous":
        events.append(("outcome", ColumnReference(question.outcome)))
    for role, event in events:
        within = [derived[each] for name in names(event) for each in behind(name, derived) if each in derived]
        joins = (node for formula in (event, *within) for node in nodes(formula) if isinstance(node, All))
        for join in dict.fromkeys(join for join in joins if len(join.columns()) > 1):
            if column := _deciding(join, event, question, table, limits):
                raise NotEstimable(
                    f"Where {column!r} is blank, the {role.replace('_', ' ')} is known for one answer and "
                    f"unknown for the other, which would bias it. {_remedy(column)}"
                )
        if not isinstance(event, Condition):
            continue
        _check_joined(role, event, question, table, limits)
        if role == "outcome" and question.follow_up:
            _check_endings(event, question, question.follow_up, table, limits)
            _check_times(event, question, question.follow_up, table, limits)


def _remedy(column: str) -> str:
    return (
        f"If a blank means no, write that part as ({column} IS NOT NULL AND ...). If it means unknown, add "
        f"{column} IS NOT NULL to the cohort."
    )


def _check_joined(role: Role, event: Condition, question: Question, table: Table, limits: Limits) -> None:
    """A left join gives no date, code or time to those who had no event, as in `died_on - admitted <= 30`.

    A flag beside it that says no for many such patients was not joined, so its own blanks are merely lost.
    """
    read = sorted(sources(names(event), formulas(question)))
    shares = {name: share for name in read if (share := _joined_share(name, question, table))}
    times = [question.follow_up.time] if question.follow_up and role == "outcome" else []
    flags = [name for name in read if name not in shares or table.kinds.get(name) == "text"]
    lost, unflagged, said, rows = Counter[str](), Counter[str](), Counter[str](), 0
    for keys, columns, cohort in batches(question, table, {*read, *times, *names(event)}) if shares else ():
        unknown = np.all(
            [cohort, _is_unknown(event, columns), *(is_blank(columns[each]) for each in times)], 0
        )
        lacks_flag = np.any([np.zeros_like(cohort), *(is_blank(columns[name]) for name in flags)], 0)
        is_no = cohort & ~_is_unknown(event, columns) & ~event.evaluate(columns).holds
        for counts, among in ((lost, unknown), (unflagged, unknown & lacks_flag), (said, is_no)):
            counts.update({name: patients_among(among & is_blank(columns[name]), keys) for name in shares})
        rows += patients_among(cohort, keys)
    about = "joined blanks", spelt(event), times, question.cohort, question.derived or {}
    for column, share in shares.items():
        doubted = lost[column] - (column not in flags) * min(unflagged[column], said[column])
        if is_enough(doubted, limits, column, *about, least=share * rows):
            raise NotEstimable(
                f"The {role.replace('_', ' ')} is unknown for the many patients whose {column!r} is blank, "
                f"which may mean that it never happened. {_remedy(column)}"
            )


def _joined_share(column: str, question: Question, table: Table) -> float | None:
    """None for a number that may be a measurement, as any is unless its name or its tests say otherwise."""
    kind = table.kinds.get(column)
    if kind in TEMPORAL:
        return _DATE_SHARE
    sought = [
        as_number(str(constant))
        for _, test in every_test(question)
        if test.column == column and test.operator in ("=", "in")
        for constant in test.constants
    ]
    is_coded = bool(sought) and all(each >= _LEAST_CODE for each in sought)
    return _CODE_SHARE if kind == "text" or (kind == "number" and (is_coded or is_duration(column))) else None


def _check_endings(
    event: Condition, question: Question, plan: FollowUp, table: Table, limits: Limits
) -> None:
    """A blank event is taken for none, which is wrong by the share of blanks that hide one."""
    competing = plan.competing and condition_of(question, plan.competing)
    wanted = {plan.time, *names(event), *(names(competing) if competing else ())}
    ended, blank, blanks = 0, 0, Counter[str]()
    for keys, columns, cohort in batches(question, table, wanted):
        if not isinstance(time := columns[plan.time], np.ndarray):  # which is refused elsewhere
            return
        known = event.evaluate(columns).known
        early = cohort & (time > (plan.landmark or 0)) & (time <= plan.horizon)
        rest = cohort & ~competing.evaluate(columns).holds if competing else cohort
        ended += patients_among(early, keys)
        blank += patients_among(marked := early & rest & ~known, keys)
        blanks.update({name: np.count_nonzero(is_blank(columns[name]) & marked) for name in names(event)})
    about = spelt(event), plan, question.cohort, question.derived or {}
    if is_enough(blank, limits, "blank events", *about, least=_LOST_SHARE * ended):
        column = blanks.most_common(1)[0][0]
        raise NotEstimable(
            f"Where {column!r} is blank, follow-up ended before the horizon, with or without the event. "
            + _remedy(column)
        )


def _check_times(event: Condition, question: Question, plan: FollowUp, table: Table, limits: Limits) -> None:
    """Refuses a time that is blank more often for those with one kind of event than for the rest."""
    competing = condition_of(question, plan.competing) if plan.competing else None
    wanted = {plan.time, *names(event), *(names(competing) if competing else ())}
    counts = np.zeros((2, 4), int)
    for keys, columns, cohort in batches(question, table, wanted):
        holds, blank = event.evaluate(columns).holds, cohort & is_blank(columns[plan.time])
        other = competing.evaluate(columns).holds & ~holds if competing else np.zeros_like(holds)
        counts += [
            [patients_among(among & side, keys) for among in (blank, cohort) for side in (ending, ~ending)]
            for ending in (holds, other)
        ]
    for had, (untimed, untimed_rest, had_it, rest) in zip(
        ("the", "the competing"), counts.tolist(), strict=True
    ):
        about = had, spelt(event), plan, question.cohort, question.derived or {}
        share = lowered(untimed_rest, rest, limits, "untimed others", *about) / max(rest, 1)
        if is_enough(untimed, limits, "untimed", *about, least=(share + _UNTIMED_GAP) * had_it):
            raise NotEstimable(
                f"Column {plan.time!r} gives no time for patients who had {had} event. For each of them it "
                "must hold the time of that event."
            )


def _deciding(join: All, event: Formula, question: Question, table: Table, limits: Limits) -> str | None:
    """The column whose blanks leave too many patients unknown, whom another value would have made known."""
    if not (parts := _parts_that_can_fail(join, question)):
        return None
    lost, kept, blanks = 0, 0, Counter[str]()
    for keys, columns, cohort in batches(question, table, {*join.columns(), *names(event)}):
        holds, known = join.evaluate(columns)
        marked = cohort & ~known & _is_unknown(event, columns) & _has_a_known_part(parts, columns)
        lost, kept = lost + patients_among(marked, keys), kept + patients_among(cohort & holds, keys)
        blanks.update({name: np.count_nonzero(is_blank(columns[name]) & marked) for name in join.columns()})
    about = "deciding blanks", spelt(join), spelt(event), question.cohort, question.derived or {}
    is_biased = is_enough(lost, limits, *about, least=_LOST_SHARE * (lost + kept))
    return blanks.most_common(1)[0][0] if is_biased else None


def _parts_that_can_fail(join: All, question: Question) -> list[Condition]:
    """A part that the cohort implies decides nothing. One that is merely seldom false still does."""
    criteria = [part for role, each in conditions(question) if role == "cohort" for part in conjuncts(each)]
    derived = formulas(question)
    return [part for part in join.operands if not cannot_fail(written_out(part, derived), criteria)]


def batches(
    question: Question, table: Table, wanted: set[str]
) -> Iterator[tuple[Keys, Mapping[str, Values], Mask]]:
    """The keys, the columns and who is in the cohort, until enough of it has been read."""
    rows = 0
    for span in spans(table):
        keys = table.keys(*span)
        cohort = truth(question.cohort, table, *span).holds if question.cohort else np.ones(len(keys), bool)
        yield keys, read_columns(table, wanted, *span), cohort
        if (rows := rows + int(cohort.sum())) >= _ENOUGH_ROWS:
            return


def _is_unknown(event: Formula, columns: Mapping[str, Values]) -> Mask:
    if isinstance(event, Condition):
        return ~event.evaluate(columns).known
    return is_blank(columns[names(event)[0]])


def _has_a_known_part(parts: Sequence[Condition], columns: Mapping[str, Values]) -> Mask:
    """Where a part holds by a recorded value. A patient with nothing recorded is merely lost."""
    found = [
        part.evaluate(columns).holds & ~np.all([is_blank(columns[name]) for name in part.columns()], 0)
        for part in parts
    ]
    return np.logical_or.reduce(found)
