"""A site vets its columns before it answers, so that a miscoded one gives a refusal and not a wrong number.

A refusal names the column, the cause and the remedy. It holds no value from the table.

The thresholds written in the code are judgements, between missing a fault and refusing a sound site.
journal/miscodings.md counts how often sound sites are refused.
"""

from collections.abc import Mapping, Sequence
from functools import partial

import numpy as np

from fedeffect.estimation.disclosure.decisions import are_enough, is_enough, lowered, margins, patients_among
from fedeffect.estimation.messages.cohort.conventions import Convention
from fedeffect.estimation.messages.cohort.fillers import LEAST_EXPECTED, Positive, Recorded
from fedeffect.estimation.messages.protocol import Limits, NotEstimable
from fedeffect.estimation.messages.request import Header
from fedeffect.estimation.site.cohort.encoder import Vetted
from fedeffect.estimation.site.cohort.selection import numbers, truth
from fedeffect.estimation.site.memo import Memo
from fedeffect.estimation.site.profile.describing import describe
from fedeffect.estimation.site.profile.sample import CHECKED_PATIENTS, PatientSample, in_order
from fedeffect.estimation.site.vetting import deciding_blanks, digit_dates, lost_text, missing_codes
from fedeffect.estimation.site.vetting.unrecorded import is_unrecorded
from fedeffect.exact.message import canonical_json, sha256
from fedeffect.study.computing import typed
from fedeffect.study.conditions import Condition, Mask, Test, is_odd
from fedeffect.study.derived import sources
from fedeffect.study.formulas import spelt
from fedeffect.study.model import FollowUp, Question
from fedeffect.study.roles import Role, conditions, every_test, feeds_a_formula, formulas, measures, uses
from fedeffect.study.spelling import some_of
from fedeffect.study.table import Table, Values, is_blank, read_columns

_EXACT = Limits(min_cell=1, rows_per_entry=1.0)
_SURELY_EXPECTED, _COMMON_EXCLUSION = 50, 0.05
"""To refuse a constant flag: the patients expected to have it, and for an exclusion, its least share
elsewhere. See journal/miscodings.md."""
_ADAPTABLE = {"covariate", "modifier", "subgroup"}
"""A miscoded covariate with only these roles can still be adjusted for."""


def vet(header: Header, table: Table, limits: Limits, memo: Memo) -> Vetted:
    """Raises NotEstimable, or returns the faults with which the site can stay in the study."""
    key = "vetted", sha256(canonical_json([header.question, header.conventions])), limits
    return memo.recall(key, lambda: _vet(header.question, header.conventions, table, limits))


def _vet(question: Question, conventions: Sequence[Convention], table: Table, limits: Limits) -> Vetted:
    sample, miscoded = PatientSample.of_table(table, CHECKED_PATIENTS), set()
    described = [each for each in conventions if not isinstance(each, Recorded | Positive)]
    own = {name: describe(sample.read(name), _EXACT)[0] for name in {each.column for each in described}}
    for convention in described:
        if fault := convention.fault(own[convention.column]):
            roles = {role for role, column in uses(question) if column == convention.column}
            if (
                "covariate" not in roles
                or not roles <= _ADAPTABLE
                or feeds_a_formula(question, convention.column)
            ):
                raise NotEstimable(fault)
            miscoded.add(convention.column)
    stop = min(CHECKED_PATIENTS, table.rows)
    for role, column in measures(question):
        if role == "outcome" or (question.follow_up and column == question.follow_up.time):
            _check_filled(table, column)
    _check_derived_tests(question, table, stop, limits)
    for role, condition in conditions(question):
        _check_condition(question, role, condition, table, stop, limits)
    lost_text.check(question, table, limits)
    digit_dates.check(question, sample, limits)
    deciding_blanks.check(question, table, limits)
    positive = {each.column for each in conventions if isinstance(each, Positive)}
    missing_codes.check(question, table, positive, limits)
    if question.follow_up:
        _check_follow_up(question, question.follow_up, table, stop, limits)
    flags = (each for each in conventions if isinstance(each, Recorded))
    unrecorded = frozenset(
        each.column for each in flags if _is_unrecorded(each, question, table, stop, limits)
    )
    derived = formulas(question)
    unrecorded |= {name for name in derived if sources([name], derived) & unrecorded}
    return Vetted(frozenset(miscoded), unrecorded)


def _is_unrecorded(recorded: Recorded, question: Question, table: Table, stop: int, limits: Limits) -> bool:
    """Whether a flag that is the same for everyone here counts as lacking.

    An outcome or a common exclusion raises NotEstimable instead. A site may truly have no such patients, so
    that takes more evidence.
    """
    roles = {role for role, column in uses(question) if column == recorded.column}
    is_event = not roles.isdisjoint(("outcome", "follow_up"))
    excludes = "cohort" in roles and recorded.least_share >= _COMMON_EXCLUSION
    if (
        recorded.is_usual
        and (is_event or excludes)
        and is_unrecorded(recorded, table, _SURELY_EXPECTED, any_word=is_event)
        and (not question.cohort or _has_patients(question, question.cohort, table, stop, limits))
    ):
        raise NotEstimable(
            f"Column {recorded.column!r} is the same for every patient here, though not at other sites, so "
            "it seems not to be recorded. Check the site's extract and mapping."
        )
    return is_unrecorded(recorded, table, LEAST_EXPECTED, any_word=False)


def _has_patients(question: Question, cohort: str, table: Table, stop: int, limits: Limits) -> bool:
    patients = patients_among(truth(cohort, table, 0, stop).holds, table.keys(0, stop))
    return is_enough(patients, limits, "any cohort", cohort, question.derived or {})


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
        filled = columns | {name: np.nan_to_num(np.asarray(own[name])) for name in ones}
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
    return isinstance(values, np.ndarray) and bool(
        0 < blank.sum() < len(blank) and (values[~blank] == 1).all()
    )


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
    if is_enough(
        ended := count(last), limits, "last", about, least=max(3 * limits.min_cell, stop / 200)
    ) and (lowered(count(last & event), ended, limits, "at the end", about) > 0.98 * ended):
        raise NotEstimable(
            f"The outcome {question.outcome!r} holds for the patients who reach the end of follow-up, so it "
            "seems to mark censoring and not the event. Recode it in the site's mapping, or reverse the "
            "condition."
        )
