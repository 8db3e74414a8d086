"""Finds numbers such as 999 that stand for "unknown", where a study would take them for measurements.

The thresholds are judgements, between missing a code and refusing a sound site. journal/miscodings.md counts
how often sound sites are refused.
"""

from collections.abc import Collection, Sequence
from functools import partial

import numpy as np

from fedeffect.cohort.flat.selection import numbers, truth
from fedeffect.cohort.memo import Memo
from fedeffect.cohort.profile.sample import CHECKED_PATIENTS, in_order
from fedeffect.cohort.vetting.numeral_text import as_numbers
from fedeffect.cohort.vetting.unrecorded import has_pile_of_zeros
from fedeffect.disclosure.decisions import counted_by, is_enough, patients_among
from fedeffect.exact.maths import Floats
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.study.codes import as_number
from fedeffect.study.conditions import Condition, Constant, Mask
from fedeffect.study.formulas import spelt
from fedeffect.study.model import LARGEST_OUTCOME, Question
from fedeffect.study.roles import Role, conditions, every_test, formulas, operands, selection_of
from fedeffect.study.table import Labels, Table, Values, read_columns, spans, to_precision

_NINES = [10**digits - 1 for digits in range(2, 10)]
_USUAL = [
    *(nines - less for nines in _NINES for less in (0, 1, 2)),  # 998 and 997 are "not asked" and "refused"
    *(nines // 9 * digit for nines in _NINES for digit in (7, 8)),
    *(nines + tail for nines in _NINES[:4] for tail in (0.9, 0.99)),
]
_CODES = to_precision(np.array([*_USUAL, *(-code for code in _USUAL), -9, -8, -7, -1])).astype(np.float64)

_ADJUSTED = ("covariate", "modifier", "proxy")  # in these a code is one more value, and misleads nobody
_LEAST_VALUES = 20  # other values that are needed to judge a code against
_MOST_UNANSWERED = 0.01  # the share of rows from which a third value in a flag counts as a code
_MOST_MISREAD = 0.005  # of the patients for whom a condition holds; fewer cannot move an estimate noticeably


def check(question: Question, table: Table, positive: Collection[str], limits: Limits) -> None:
    """Rows outside the cohort do not count, so an analyst can leave the codes out with a condition.

    In the `positive` columns, 0 may be such a code too. Only the table's own columns are searched: after
    arithmetic a code cannot be recognised, and a formula could make one for any patient.
    """
    stop, derived = min(CHECKED_PATIENTS, table.rows), formulas(question)
    numeric = {column: as_numbers(table.read(column, 0, stop)) for column in {*positive} - derived.keys()}
    zeroed = {
        column for column, values in numeric.items() if values is not None and has_pile_of_zeros(values)
    }
    whole = [*conditions(question)]
    seen = {test for _, condition in whole for test in condition.tests()}
    within = [each for each in every_test(question) if each[1] not in seen and each[0] not in _ADJUSTED]
    for role, condition in (*whole, *dict.fromkeys(within)):
        _check_condition(question, role, condition, table, stop, zeroed, limits)
    summed, found = _summed(question, table), summed_codes(question, table, Memo())
    for role, column in operands(question):
        if role not in _ADJUSTED and table.kinds[column] == "number":
            values, inside = numbers(table, column, 0, stop), _in_cohort(question, table, 0, stop)
            codes = [*codes_among(values), *_third_answer(values, ()), *[0.0] * (column in zeroed)]
            coded = np.isin(values, codes)
            _refuse_for(coded & inside, inside, column, question, table, limits, "operand")
    for column in summed:  # a few codes are enough to move a mean, so every row is looked at
        codes, patients = [*found.get(column, ()), *[0.0] * (column in zeroed)], 0
        for span in spans(table) if codes else ():
            coded = np.isin(numbers(table, column, *span), codes) & _in_cohort(question, table, *span)
            patients += patients_among(coded, table.keys(*span))
        if is_enough(patients, limits, "summed codes", column, codes, selection_of(question)):
            raise _refusal(column)
    if question.follow_up and (column := question.follow_up.time) not in derived:
        # For a patient with no event, a time beyond the horizon is read rightly.
        times, dated = numbers(table, column, 0, stop), truth(question.outcome, table, 0, stop).holds
        coded = dated & (times > 0) & np.isin(times, codes_among(times[dated]))
        coded &= _in_cohort(question, table, 0, stop)
        _refuse_for(coded, coded, column, question, table, limits, "time")


def summed_codes(question: Question, table: Table, memo: Memo) -> dict[str, list[float]]:
    """The codes in each of the table's columns that a continuous outcome is made of, if it has any."""

    def search(column: str) -> list[float]:
        """The leading rows set the range."""
        leading = numbers(table, column, 0, CHECKED_PATIENTS)
        leading = leading[np.abs(leading) < LARGEST_OUTCOME]
        low, high = leading.min(initial=np.inf), leading.max(initial=-np.inf)
        outer = [leading]
        for start, end in spans(table) if table.rows > CHECKED_PATIENTS else ():
            values = numbers(table, column, start, end)
            outer.append(values[((values < low) | (values > high)) & (np.abs(values) < LARGEST_OUTCOME)])
        return list(codes_among(np.concatenate(outer)).tolist())

    found = {name: memo.recall(("codes", name), partial(search, name)) for name in _summed(question, table)}
    return {name: codes for name, codes in found.items() if codes}


def _summed(question: Question, table: Table) -> list[str]:
    if question.outcome_type != "continuous":
        return []
    if question.outcome not in formulas(question):
        return [question.outcome]
    return [name for role, name in operands(question) if role == "outcome" and table.kinds[name] == "number"]


def codes_among(values: Floats) -> Floats:
    """The values that seem to be codes for unknown.

    A usual code counts if it stands apart from the other values, or is far commoner than its neighbours.

    Any other value counts only if several patients share it, and it lies very far out.
    """
    distinct, counts = np.unique(in_order(values), return_counts=True)
    usual = np.isin(distinct, _CODES)
    if len(rest := distinct[~usual]) < 2 or counts[~usual].sum() < _LEAST_VALUES:
        return distinct[:0]
    low, high = rest[0], rest[-1]
    beyond = np.maximum(low - distinct, distinct - high) / (high - low)
    apart = (beyond > 3) | ((beyond > 0.3) & (counts >= 3)) | ((distinct < 0) & (low >= 0) & (counts >= 3))
    apart &= (np.abs(distinct) > 1) | (len(rest) > 31)  # days free of support in a month are -1 for a death
    found = usual & apart
    for at in np.flatnonzero(usual & (np.abs(distinct) > 900) & (counts >= 11)):
        around = np.r_[counts[max(at - 10, 0) : at], counts[at + 1 : at + 11]]
        found[at] |= counts[at] > 20 * np.median(around) and counts[at] > 3 * around.max()
    if len(distinct) > _LEAST_VALUES:
        for end, inner, other in ((0, 1, -1), (-1, -2, 0)):
            far = abs(distinct[end] - distinct[inner]) > 5 * abs(distinct[inner] - distinct[other])
            found[end] |= far and counts[end] >= 11 and distinct[end] != 0 and not _is_tariff(distinct[end])
    return distinct[found]


def _is_tariff(value: float) -> bool:
    """A round sum, such as 45,000, is a fixed price. As codes, only the powers of ten are used."""
    return value > 0 and value % 100 == 0 and f"{value:.0f}".rstrip("0") != "1"


def _third_answer(values: Floats, named: Sequence[Constant]) -> Floats:
    """Codes such as a 9 beside 0 and 1, which `died = 1` would count as a survivor."""
    distinct, counts = np.unique(in_order(values), return_counts=True)
    usual = (np.isin(distinct, _CODES) | (distinct == 9)) & ~np.isin(
        distinct, [as_number(str(each)) for each in named]
    )
    is_flag = distinct[~usual].tolist() in ([0, 1], [1, 2])
    return distinct[usual & is_flag & (counts >= max(11, _MOST_UNANSWERED * len(values)))]


def _in_cohort(question: Question, table: Table, start: int, stop: int) -> Mask:
    return (
        truth(question.cohort, table, start, stop).holds if question.cohort else np.ones(stop - start, bool)
    )


def _refuse_for(
    misread: Mask, among: Mask, column: str, question: Question, table: Table, limits: Limits, label: str
) -> None:
    """Refuses if enough of the leading rows' patients are misread."""
    patients, others = (patients_among(each, table.keys(0, len(each))) for each in (misread, among))
    about = "codes", label, column, counted_by(question), question.derived or {}
    if is_enough(patients, limits, *about, least=_MOST_MISREAD * others):
        raise _refusal(column)


def _check_condition(
    question: Question,
    role: Role,
    condition: Condition,
    table: Table,
    stop: int,
    zeroed: Collection[str],
    limits: Limits,
) -> None:
    """A code matters only where a blank in its place would change the answer."""
    ordered = {
        test.column
        for test in condition.tests()
        if test.operator[0] in "<>" and not (test.is_of_text and table.kinds[test.column] == "text")
    }
    tested = ordered if role in ("cohort", "subgroup") else set(condition.columns())
    for column in sorted(tested - formulas(question).keys()):
        if table.kinds[column] not in ("number", "text"):
            continue
        if (values := as_numbers(table.read(column, 0, stop))) is None:
            continue
        named = [
            constant
            for test in condition.tests()
            if test.column == column and test.operator != "like"
            for constant in test.constants
        ]
        if not named:  # a bare flag with other values is refused where it is read
            continue
        codes = np.union1d(codes_among(values) if column in ordered else [], _third_answer(values, named))
        codes = np.append(codes, [0.0] * (column in zeroed and column in ordered))
        if -1 in (as_number(str(each)) for each in named):  # it may be the day before, and the study says so
            codes = codes[codes != -1]
        if not len(codes):
            continue
        columns = read_columns(table, condition.columns(), 0, stop)
        read = condition.evaluate(columns)
        meant = condition.evaluate(columns | {column: _blanked(columns[column], np.isin(values, codes))})
        misread = read.holds != meant.holds if role in ("cohort", "subgroup") else read.known != meant.known
        inside = _in_cohort(question, table, 0, stop)
        _refuse_for(misread & inside, read.holds & inside, column, question, table, limits, spelt(condition))


def _blanked(values: Values, where: Mask) -> Values:
    if isinstance(values, Labels):
        return Labels(np.where(where, -1, values.codes), values.levels)
    return np.where(where, np.nan, values)


def _refusal(column: str) -> NotEstimable:
    return NotEstimable(
        f"Column {column!r} seems to hold a code for 'unknown', such as nines or 0, that would be read "
        "as a measurement. List it as missing in the site's mapping, or leave those rows out of the cohort."
    )
