"""A site vets its columns before it answers, so that a miscoded one gives a refusal and not a wrong number.

A refusal names the column, the cause and the remedy. It holds no value from the table.

The thresholds written in the code are judgements, between missing a fault and refusing a sound site.
journal/miscodings.md counts how often sound sites are refused.
"""

from collections.abc import Mapping, Sequence
from functools import partial

import numpy as np

from fedeffect.cohort.flat.encoder import Vetted
from fedeffect.cohort.flat.selection import numbers, truth
from fedeffect.cohort.memo import Memo
from fedeffect.cohort.profile.sample import CHECKED_PATIENTS, PatientSample, in_order
from fedeffect.cohort.vetting import (
    blank_columns,
    code_systems,
    constant_outcome,
    deciding_blanks,
    digit_dates,
    lost_text,
    missing_codes,
    units_and_codes,
)
from fedeffect.cohort.vetting.unrecorded import NOTHING, has_patients, is_exclusion, is_unrecorded
from fedeffect.disclosure.decisions import are_enough, is_enough, lowered, margins, patients_among
from fedeffect.exact.message import canonical_json, sha256
from fedeffect.messages.cohort.conventions import Convention, System
from fedeffect.messages.cohort.fillers import (
    LEAST_EXPECTED,
    SURELY_EXPECTED,
    Filled,
    Positive,
    Recorded,
    Varied,
)
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.messages.request import Header
from fedeffect.study.computing import typed
from fedeffect.study.conditions import Condition, Mask, Test, is_odd
from fedeffect.study.derived import sources
from fedeffect.study.formulas import spelt
from fedeffect.study.model import FollowUp, Question
from fedeffect.study.roles import Role, conditions, every_test, formulas, measures, uses
from fedeffect.study.spelling import some_of
from fedeffect.study.table import Labels, Table, Values, is_blank, read_columns

_YES = {"1": "0", "y": "n", "yes": "no", "t": "f", "true": "false", "x": "no", "present": "absent"}
"""The words that a flag has for yes, each with its no."""


def vet(header: Header, table: Table, limits: Limits, memo: Memo) -> Vetted:
    """Raises NotEstimable, or returns the faults with which the site can stay in the study."""
    if header.question.is_omop:  # the compiler made its columns, so none is miscoded
        return Vetted(frozenset(), frozenset())
    key = "vetted", sha256(canonical_json([header.question, header.conventions])), limits
    return memo.recall(key, lambda: _vet(header.question, header.conventions, table, limits))


def _vet(question: Question, conventions: Sequence[Convention], table: Table, limits: Limits) -> Vetted:
    sample = PatientSample.of_table(table, CHECKED_PATIENTS)
    miscoded = units_and_codes.check(question, conventions, sample, limits)
    stop = min(CHECKED_PATIENTS, table.rows)
    for role, column in measures(question):
        if role == "outcome" or (question.follow_up and column == question.follow_up.time):
            _check_filled(table, column)
    _check_derived_tests(question, table, stop, limits)
    for role, condition in conditions(question):
        _check_condition(question, role, condition, table, stop, limits)
    filled = (each for each in conventions if isinstance(each, Filled))
    blank = blank_columns.check(question, filled, table, limits)
    lost_text.check(question, table, limits)
    digit_dates.check(question, sample, limits)
    deciding_blanks.check(question, table, limits)
    for system in (each for each in conventions if isinstance(each, System)):
        code_systems.check(question, system, table, limits)
    positive = {each.column for each in conventions if isinstance(each, Positive)}
    missing_codes.check(question, table, positive, limits)
    if question.follow_up:
        _check_follow_up(question, question.follow_up, table, stop, limits)
    flags = (each for each in conventions if isinstance(each, Recorded))
    unrecorded = frozenset(each.column for each in flags if _is_unrecorded(each, question, table, limits))
    for varied in (each for each in conventions if isinstance(each, Varied)):
        constant_outcome.check(question, varied, table, stop, limits)
    derived = formulas(question)
    unrecorded |= {name for name in derived if sources([name], derived) & (unrecorded | blank)}
    return Vetted(miscoded, unrecorded)


def _is_unrecorded(recorded: Recorded, question: Question, table: Table, limits: Limits) -> bool:
    """Whether a flag that is the same for everyone here counts as lacking.

    An outcome or a common exclusion raises NotEstimable instead. A site may truly have no such patients, so
    that takes more evidence.
    """
    if not is_unrecorded(recorded, table, LEAST_EXPECTED, any_word=True):
        return False
    roles = {role for role, column in uses(question) if column == recorded.column}
    is_event = not roles.isdisjoint(("outcome", "follow_up"))
    if is_event:
        is_needed = recorded.is_usual and has_patients(question, table, limits)
    else:
        is_needed = "cohort" in roles and is_exclusion(recorded, question, table, limits)
    if is_needed and is_unrecorded(recorded, table, SURELY_EXPECTED, any_word=is_event):
        raise NotEstimable(
            f"Column {recorded.column!r} is the same for every patient here, though not at other sites, so "
            "it seems not to be recorded. Check the site's extract and mapping."
        )
    return is_unrecorded(recorded, table, LEAST_EXPECTED, any_word=False)


def _check_filled(table: Table, column: str) -> None:
    if table.rows and table.kinds[column] == "blank":
        raise NotEstimable(f"Column {column!r} is blank throughout. Check the site's mapping.")


def _check_derived_tests(question: Question, table: Table, stop: int, limits: Limits) -> None:
    """A test of a derived column must suit its kind, whoever has a value in it.

    A few odd values in a derived flag are read as blank, since a formula could put one in for any patient.
    """
    derived = formulas(question)
    for _, test in every_test(question):
        if test.column in derived and (kind := table.kinds[test.column]) != "blank":
            test.check_kind(kind)
            if test.operator == "flag":
                with np.errstate(all="ignore"):
                    values = typed(derived[test.column], table.kinds.__getitem__).values(table, 0, stop)
                odd = patients_among(np.broadcast_to(is_odd(values), stop), table.keys(0, stop))
                if is_enough(odd, limits, "odd flag", test.column, question.derived or {}):
                    raise test.not_a_flag()


def _check_condition(
    question: Question, role: Role, condition: Condition, table: Table, stop: int, limits: Limits
) -> None:
    """Refuses a flag that is blank where it should be 0, as after a left join, and so never varies."""
    if role in ("subgroup", "follow_up"):  # for these, unknown is as good as false
        return
    columns, keys, derived = (
        read_columns(table, condition.columns(), 0, stop),
        table.keys(0, stop),
        formulas(question),
    )
    holds, known = condition.evaluate(columns)

    def enough(label: str, marked: Mask, least: float = 0) -> bool:
        about = "left join", label, spelt(condition), question.derived or {}
        return is_enough(patients_among(marked, keys), limits, *about, least=least)

    if (
        role != "negative_control"
        and any(table.kinds[name] == "blank" for name in columns)
        and not enough("known", known)
    ):
        for name in columns:
            _check_filled(table, name)
    everyone = patients_among(np.ones(stop, bool), keys)
    if not enough("unknown", ~known, 0 if enough("many", holds, 300) else everyone / 5):
        return
    # Which columns are suspect is a matter of whole columns, which no study can aim at a patient.
    own = read_columns(table, sorted(sources(columns, derived)), 0, stop)
    ones = [name for name, values in own.items() if _is_one_or_blank(values)]
    suspects = []
    if role != "cohort" and not enough("false", known & ~holds):
        tests = [(test, sign) for test, sign in condition.signed_tests() if test.column in own]
        suspects = [*ones, *(test.column for test, sign in tests if _never_fails(test, sign, own))]
    elif ones and not enough(
        "true", holds
    ):  # an outcome that is 0 or blank is a rare one, with some patients lost
        filled = columns | {name: _with_noes(name, own[name], condition) for name in ones}
        suspects = ones * enough("if filled", condition.evaluate(filled).holds & ~known)
    if suspects:
        raise NotEstimable(
            f"Column {some_of(list(map(repr, dict.fromkeys(suspects))), 3)} is filled in only for one "
            "answer, and blank for the other, as a left join leaves it. A blank is read as unknown, so "
            f"the {role.replace('_', ' ')} never varies. Fill the blanks in the site's mapping, or write the "
            "condition with IS NULL or IS NOT NULL."
        )


def _is_one_or_blank(values: Values) -> bool:
    blank = is_blank(values)
    if not 0 < blank.sum() < len(blank):
        return False
    if isinstance(values, Labels):
        return len(values.levels) == 1 and values.levels[0] in _YES
    return bool((values[~blank] == 1).all())


def _with_noes(column: str, values: Values, condition: Condition) -> Values:
    """A flag that is yes or blank, with no for its blanks, spelt as the condition spells it."""
    if not isinstance(values, Labels):
        return np.nan_to_num(values)
    named = (str(each) for test in condition.tests() if test.column == column for each in test.constants)
    no = next((word for word in named if word in NOTHING), _YES[values.levels[0]])
    return Labels(np.where(is_blank(values), 0, 1).astype(np.int32), (no, values.levels[0]))


def _never_fails(test: Test, sign: bool, columns: Mapping[str, Values]) -> bool:
    holds, known = test.evaluate(columns)
    return bool(0 < known.sum() < len(known) and (holds[known] == sign).all())


def _check_follow_up(question: Question, plan: FollowUp, table: Table, stop: int, limits: Limits) -> None:
    """Refuses a time that is missing for those with no event, or an event flag that marks censoring."""
    time, (event, known) = numbers(table, plan.time, 0, stop), truth(question.outcome, table, 0, stop)
    eventless, about = known & ~event, ("follow-up", question.outcome, plan, question.derived or {})
    if plan.competing:
        eventless &= ~truth(plan.competing, table, 0, stop).holds
    count = partial(patients_among, keys=table.keys(0, stop))
    if is_enough(count(time < 0), limits, "negative", about, least=count(time > 0)):
        raise NotEstimable(
            f"Column {plan.time!r} holds mostly negative times, as if its dates were subtracted the wrong "
            "way round. Check the site's extract, or the study's formula."
        )
    events, others = count(event), count(eventless)
    if not are_enough([events, others], limits, about).all():
        return
    for lacking, usual_gap in ((~(time >= 0), 0.1), (~(time > 0), 0.5)):
        share = lowered(count(lacking & event), events, limits, "events", usual_gap, about) / events
        if is_enough(
            count(lacking & eventless), limits, usual_gap, about, least=(share + usual_gap) * others
        ):
            raise NotEstimable(
                f"Column {plan.time!r} gives no time for patients who had no event. For each of them it must "
                "hold the time at which follow-up ended."
            )
    # Those who are followed to the common end of follow-up are the ones who had no event.
    latest = in_order(time)[-limits.min_cell - margins(1, limits, "end", about)[0] :]
    last = known & np.isin(time, latest[:1])
    least = max(3 * limits.min_cell, stop / 200)
    if is_enough(ended := count(last), limits, "last", about, least=least) and (
        lowered(count(last & event), ended, limits, "at the end", about) > 0.98 * ended
    ):
        raise NotEstimable(
            f"The outcome {question.outcome!r} holds for the patients who reach the end of follow-up, so it "
            "seems to mark censoring and not the event. Recode it in the site's mapping, or reverse the "
            "condition."
        )
