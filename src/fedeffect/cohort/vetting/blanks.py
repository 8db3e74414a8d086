"""Asks what a blank means, where a study would read it as unknown and it may mean that nothing happened.

A left join gives no flag, date, code or time to the patients who had no event. The shares are judgements.
"""

import math
from collections import Counter
from collections.abc import Mapping, Sequence

import numpy as np

from fedeffect.cohort.vetting.inquiry import Inquiry
from fedeffect.cohort.vetting.unlike import NOTHING
from fedeffect.dictionary.blanks import zero_among
from fedeffect.dictionary.lines import add, line
from fedeffect.exact.maths import Floats, total
from fedeffect.messages.cohort.description import FEW_VALUES
from fedeffect.messages.protocol import NotEstimable
from fedeffect.study.conditions import All, Condition, Mask, conjuncts
from fedeffect.study.derived import behind, sources, written_out
from fedeffect.study.formulas import ColumnReference, Formula, names, nodes, spelt
from fedeffect.study.implication import cannot_fail
from fedeffect.study.roles import Role, condition_of, conditions, formulas, measures
from fedeffect.study.table import Labels, Values, is_blank, read_columns

LOST_SHARE = 0.02
"""The share of one answer's patients that may be unknown. An effect is wrong by that share of itself."""
_OF_A_CATEGORY, _OF_ANY_OTHER = 1 / 2, 1 / 16  # of the cohort, who may be unknown for want of such a column
_SURE = 4.0  # standard deviations, which blanks that fall at random next to never reach
_EVENTS = ("outcome", "negative_control")


def check(inquiry: Inquiry) -> None:
    question = inquiry.question
    for role, column in measures(question):
        if role == "outcome" or (question.follow_up and column == question.follow_up.time):
            _check_filled(inquiry, [column])
        if role == "outcome":
            _check_parts(inquiry, role, ColumnReference(column))
    for role, condition in conditions(question):
        if role == "cohort":
            _check_criteria(inquiry, condition)
        if role in _EVENTS:
            _check_parts(inquiry, role, condition)
        if role in ("treatment", *_EVENTS):
            _check_unknown(inquiry, role, condition)


def doubt(inquiry: Inquiry, column: str, finding: str, if_unknown: str = "") -> NotEstimable:
    """With what to write for each meaning of a blank. `if_unknown` is for where a declaration is no cure."""
    if_nothing = f"write that part as ({column} IS NOT NULL AND ...)"
    if _is_a_flag(inquiry.leading(column)):
        if_nothing = add(line(column, "blank", "zero"))
    if inquiry.entry(column).blank == "none":
        return NotEstimable(f"{finding} By the dictionary, nothing happened to them, so {if_nothing}.")
    if_unknown = if_unknown or add(line(column, "blank", "unknown"))
    return NotEstimable(f"{finding} If a blank means no, {if_nothing}. If it means unknown, {if_unknown}.")


def _is_a_flag(values: Values) -> bool:
    if isinstance(values, Labels):
        zero = zero_among(values.levels)
        return zero is not None and len({*values.levels, zero}) <= 2
    return bool(np.isin(values[~np.isnan(values)], (0, 1)).all())


def _check_filled(inquiry: Inquiry, columns: Sequence[str]) -> None:
    for column in columns:
        if inquiry.table.rows and inquiry.table.kinds[column] == "blank":
            raise NotEstimable(f"Column {column!r} is blank throughout. Check the site's mapping.")


def _allowed_share(inquiry: Inquiry, column: str) -> float:
    """The share of the cohort that its blanks may leave unknown. It is a matter of the whole column, which no
    study can aim at a patient."""
    meaning = inquiry.entry(column).blank
    if meaning:  # where blanks are read as zero, those that remain were codes for unknown
        return float(meaning == "unknown" or (meaning == "zero" and inquiry.has_a_zero(column)))
    return tolerated_blanks(inquiry.leading(column))


def tolerated_blanks(values: Values) -> float:
    """The share of blanks that are taken as unknown unasked, in a column with these values."""
    if isinstance(values, Labels):
        if NOTHING.intersection(values.levels):  # it has a word of its own for no
            return 1.0
        if len(values.levels) == 1:
            return 0.0
        is_category = len(values.levels) <= FEW_VALUES and not any(map(str.isdigit, "".join(values.levels)))
        return _OF_A_CATEGORY if is_category else _OF_ANY_OTHER
    distinct = np.unique(values[~np.isnan(values)])
    if distinct.tolist() == [1]:
        return 0.0
    return 1.0 if np.isin(distinct, np.arange(FEW_VALUES)).all() else _OF_ANY_OTHER  # a flag or a grade


def _check_criteria(inquiry: Inquiry, cohort: Condition) -> None:
    """A blank keeps a patient out of the cohort, which is wrong if it asks for those without a flag."""
    rows = len(inquiry.leading(cohort.columns()[0]))
    columns = read_columns(inquiry.table, cohort.columns(), 0, rows)
    unknown = ~cohort.evaluate(columns).known
    if not inquiry.is_enough(inquiry.leading_patients(~unknown), "known criteria"):
        _check_filled(inquiry, cohort.columns())
    for test, sign in cohort.signed_tests():
        column = test.column
        blank = is_blank(columns[column])
        if column in formulas(inquiry.question) or blank.all() or _allowed_share(inquiry, column) > 0:
            continue
        if sign and isinstance(columns[column], Labels) and NOTHING.isdisjoint(map(str, test.constants)):
            continue  # it asks for another word, which no blank stands for
        wants_others = not (test.evaluate(columns).holds[~blank] == sign).any()
        if wants_others and inquiry.is_enough(inquiry.leading_patients(unknown & blank), "criterion", column):
            finding = (
                f"Column {column!r} is blank for all whom the cohort asks for, as a left join leaves it."
            )
            raise doubt(inquiry, column, finding)


def _check_unknown(inquiry: Inquiry, role: Role, condition: Condition) -> None:
    """A patient is merely lost if a column that has its own way to say no is blank too."""
    question = inquiry.question
    read = sorted(sources(condition.columns(), formulas(question)))
    shares = {column: _allowed_share(inquiry, column) for column in read}
    # A survival study reads an unknown event as none, which `follow_up` checks, unless the time is blank too.
    times = [question.follow_up.time] if question.follow_up and role == "outcome" else []
    unknown, patients, known = Counter[str](), 0, 0
    for batch in inquiry.batches({*read, *times, *condition.columns()}):
        marked = ~condition.evaluate(batch.columns).known
        patients += batch.patients()
        known += batch.patients(~marked)
        for column in times:
            marked &= is_blank(batch.columns[column])
        for column in (name for name in read if shares[name] == 1):
            marked &= ~is_blank(batch.columns[column])
        unknown.update({column: batch.patients(marked & is_blank(batch.columns[column])) for column in read})
    about = spelt(condition), times
    if role != "negative_control" and not inquiry.is_enough(known, "known", about):
        _check_filled(inquiry, read)
    for column in read:
        if inquiry.is_enough(unknown[column], "unknown", column, about, least=shares[column] * patients):
            finding = (
                f"The {role.replace('_', ' ')} is unknown for the many patients whose {column!r} is blank, "
                "which may mean that it never happened, as after a left join."
            )
            raise doubt(inquiry, column, finding)
        if role == "outcome" and not times and shares[column] < 1 and unknown[column]:
            _check_arms(inquiry, condition, column, [name for name in read if shares[name] == 1])


def _check_arms(inquiry: Inquiry, outcome: Condition, column: str, excusing: Sequence[str]) -> None:
    """Even a few blanks decide the effect if they gather in one arm, as when treatment prevents a visit."""
    question = inquiry.question
    treatment = condition_of(question, question.treatment)
    counts = np.zeros((3, 2))
    for batch in inquiry.batches({column, *excusing, *outcome.columns(), *treatment.columns()}):
        event, treated = outcome.evaluate(batch.columns), treatment.evaluate(batch.columns)
        blank = ~event.known & is_blank(batch.columns[column])
        for name in excusing:
            blank &= ~is_blank(batch.columns[name])
        arms = (~treated).holds, treated.holds
        counts += [[batch.patients(each & arm) for arm in arms] for each in (blank, event.holds, event.known)]
    excess, tolerated = _excess_blanks(*counts)
    if inquiry.is_enough(round(excess), "one arm", column, spelt(outcome), spelt(treatment), least=tolerated):
        finding = (
            f"Column {column!r} is blank more often in one arm, so the effect depends on what that means."
        )
        raise doubt(inquiry, column, finding)


def _excess_blanks(blanks: Floats, events: Floats, known: Floats) -> tuple[float, float]:
    """The gap between the arms' shares of blanks, on a scale on which a patient counts for about 1.

    With it comes the widest gap that chance explains, or that moves the effect by under its standard error.
    """
    patients = np.maximum(blanks + known, 1)
    size = 1 / float(total(1 / patients))
    control, treated = blanks / patients
    share, risk = float(total(blanks) / total(patients)), float((total(events) + 1) / (total(known) + 2))
    tolerated = math.sqrt(size * max(_SURE**2 * share * (1 - share), (1 - risk) / risk))
    return size * abs(treated - control), tolerated


def _check_parts(inquiry: Inquiry, role: Role, event: Formula) -> None:
    """Where `b` is blank, `a OR b` is known only for the patients who had `a`. No weighting can mend that."""
    derived = formulas(inquiry.question)
    within = [derived[each] for name in names(event) for each in behind(name, derived) if each in derived]
    joins = (node for formula in (event, *within) for node in nodes(formula) if isinstance(node, All))
    for join in dict.fromkeys(join for join in joins if len(join.columns()) > 1):
        if column := _deciding(inquiry, join, event):
            finding = (
                f"Where {column!r} is blank, the {role.replace('_', ' ')} is known for one answer and "
                "unknown for the other, which would bias it."
            )
            raise doubt(inquiry, column, finding, f"add {column} IS NOT NULL to the cohort")


def _deciding(inquiry: Inquiry, join: All, event: Formula) -> str | None:
    """The column whose blanks leave too many patients unknown, whom another value would have made known."""
    question = inquiry.question
    criteria = [part for role, each in conditions(question) if role == "cohort" for part in conjuncts(each)]
    # A part that the cohort implies decides nothing. One that is merely seldom false still does.
    parts = [
        part for part in join.operands if not cannot_fail(written_out(part, formulas(question)), criteria)
    ]
    if not parts:
        return None
    lost, kept, blanks = 0, 0, Counter[str]()
    for batch in inquiry.batches({*join.columns(), *names(event)}):
        columns = batch.columns
        holds, known = join.evaluate(columns)
        marked = ~known & _is_unknown(event, columns) & _has_a_known_part(parts, columns)
        lost += batch.patients(marked)
        kept += batch.patients(holds)
        blanks.update({name: batch.patients(marked & is_blank(columns[name])) for name in join.columns()})
    is_biased = inquiry.is_enough(
        lost, "deciding", spelt(join), spelt(event), least=LOST_SHARE * (lost + kept)
    )
    return blanks.most_common(1)[0][0] if is_biased else None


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
