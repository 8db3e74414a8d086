"""Asks about numbers such as 999 or -1 that may stand for "unknown" or "never", and would be read as values.

Only the table's own columns are searched: after arithmetic a code cannot be recognised, and a formula could
make one for any patient. The thresholds are judgements.
"""

import math
from collections.abc import Callable, Collection
from functools import partial

import numpy as np
from msgspec.structs import replace

from fedeffect.cohort.flat.selection import numbers
from fedeffect.cohort.profile.sample import CHECKED_PATIENTS, in_order
from fedeffect.cohort.store import WorkStore
from fedeffect.cohort.vetting.inquiry import ADJUSTED, Batch, Inquiry, as_numbers
from fedeffect.dictionary.fillers import CODES, LEAST_VALUES, MOST_MISREAD, codes_among, has_pile_of_zeros
from fedeffect.dictionary.lines import add, line
from fedeffect.dictionary.model import Dictionary, Entry
from fedeffect.dictionary.origins import Origin, origin_of
from fedeffect.dictionary.usual_codes import NAMEABLE_CODES
from fedeffect.exact.maths import Floats
from fedeffect.messages.protocol import NotEstimable
from fedeffect.study.codes import as_number
from fedeffect.study.conditions import Condition, Mask
from fedeffect.study.formulas import spelt
from fedeffect.study.model import LARGEST_OUTCOME, Question
from fedeffect.study.roles import Role, condition_of, conditions, every_test, formulas, measures, operands
from fedeffect.study.table import Table, Values, spans

_SELECTING = ("cohort", "subgroup")
_FIRST_DAY = -25_566  # 2 January 1900, in days from 1970. A date far ahead already reads as never


def check(inquiry: Inquiry, positive: Collection[str]) -> None:
    """In the `positive` columns, some other sites never have a zero.

    Rows outside the cohort do not count, so an analyst can leave the codes out with a condition.
    """
    question = inquiry.question
    whole = [*conditions(question)]
    seen = {test for _, condition in whole for test in condition.tests()}
    within = [each for each in every_test(question) if each[1] not in seen and each[0] not in ADJUSTED]
    for role, condition in (*whole, *dict.fromkeys(within)):
        _check_condition(inquiry, role, condition, positive)
    for role, column in operands(question):
        if role not in ADJUSTED:
            codes = [*_suspects(inquiry, column, column in positive), *_third_answers(inquiry, column)]
            _ask(inquiry, column, codes, "operand")
    for column in _summed(question, inquiry.table):  # a few codes move a mean, so every row is looked at
        if not is_settled(inquiry.entry(column)):
            codes = [
                *_whole_column_codes(inquiry.table, column, origin_of(inquiry.stored, column)),
                *_suspects(inquiry, column, column in positive),
            ]
            _ask(inquiry, column, codes, "summed", share=0.0)
    if question.follow_up:  # for a patient with no event, a time beyond the horizon is read rightly
        event = condition_of(question, question.outcome)
        codes = [code for code in _suspects(inquiry, question.follow_up.time, False) if code > 0]
        _ask(inquiry, question.follow_up.time, codes, "time", event)


def _check_condition(inquiry: Inquiry, role: Role, condition: Condition, positive: Collection[str]) -> None:
    """A number that the condition names is a value to it, as 0 is in `dose > 0`."""
    for column in condition.columns():
        tests = [test for test in condition.tests() if test.column == column and test.operator != "like"]
        named = {as_number(str(constant)) for test in tests for constant in test.constants}
        is_text = inquiry.table.kinds[column] == "text"
        is_ordered = any(test.operator[0] in "<>" and not (is_text and test.is_of_text) for test in tests)
        codes = _third_answers(inquiry, column) if named and role not in _SELECTING else []
        if is_ordered:
            codes += _suspects(inquiry, column, column in positive or _is_seldom_zero(inquiry, column))
        elif any(test.operator == "blank" for test in tests):
            codes += _suspects(inquiry, column, False)
        unnamed = [code for code in codes if code not in named or abs(code) > 9]
        _ask(inquiry, column, unnamed, spelt(condition), condition if role in _SELECTING else None)


def _ask(
    inquiry: Inquiry,
    column: str,
    codes: list[float],
    use: str,
    among: Condition | None = None,
    share: float = MOST_MISREAD,
) -> None:
    """Refuses if over this share of the cohort has one of the codes, of those who meet `among`."""
    entry = inquiry.entry(column)
    if entry.range:
        codes = [code for code in codes if not entry.range[0] <= code <= entry.range[1] or abs(code) > 9]
    codes = sorted(set(codes) - set(map(as_number, entry.named_levels)))
    if not codes:
        return

    def is_read(batch: Batch) -> Mask | bool:
        return among.evaluate(batch.columns).holds if among else True

    coded, patients = dict.fromkeys(codes, 0), 0
    wanted = {column, *(among.columns() if among else ())}
    for batch in inquiry.batches(wanted, CHECKED_PATIENTS if share else math.inf):
        values, rows = _as_written(inquiry, column, batch.columns[column]), is_read(batch)
        patients += batch.patients(rows)
        for code in codes:
            coded[code] += batch.patients((values == code) & rows)
    if inquiry.is_enough(sum(coded.values()), "codes", use, column, codes, least=share * patients):
        raise _doubt(column, entry, partial(_is_common, inquiry, column, use, coded))


def _is_common(inquiry: Inquiry, column: str, use: str, coded: dict[float, int], code: float) -> bool:
    return inquiry.is_enough(coded.get(as_number(str(code)), 0), "code", use, column, code)


def _doubt(column: str, entry: Entry, is_common: Callable[[float], bool]) -> NotEstimable:
    """It names a code only from the public list, and only if enough patients have it."""
    codes = sorted(filter(is_common, NAMEABLE_CODES))
    listed = line(column, "missing", codes)
    if not codes:
        remedy = "list it under `missing` in the site's mapping"
    else:
        remedy = f"merge `{listed}` with the dictionary's line" if entry.missing else add(listed)
    otherwise = line(column, "checked", True) if entry.missing else line(column, "missing", [])
    return NotEstimable(
        f"Column {column!r} seems to hold a code for 'unknown' or 'never', which would be read as a value. "
        f"If it does, {remedy}. If every value is a true one, {add(otherwise)}."
    )


def is_settled(entry: Entry) -> bool:
    """A list of some codes does not settle it, since another site may have another."""
    return entry.missing == () or entry.checked


def _values(inquiry: Inquiry, column: str) -> Floats:
    """Its leading numbers in order, or none if it is not in question."""
    if is_settled(inquiry.entry(column)) or column in formulas(inquiry.question):
        return np.zeros(0)
    values = _as_written(inquiry, column, inquiry.leading(column))
    return np.zeros(0) if values is None else in_order(values)


def _as_written(inquiry: Inquiry, column: str, values: Values) -> Floats | None:
    """A code is known by the number that the hospital wrote, before any `scale`."""
    found = as_numbers(values)
    return None if found is None else origin_of(inquiry.stored, column).unscaled(found)


def _suspects(inquiry: Inquiry, column: str, may_zero_be_one: bool) -> list[float]:
    values = _values(inquiry, column)
    if inquiry.table.kinds[column] == "date":
        return [*np.unique(values[values < _FIRST_DAY]).tolist()][:LEAST_VALUES]
    zeros = [0.0] if may_zero_be_one and has_pile_of_zeros(values) else []
    return [*codes_among(values).tolist(), *zeros]


def _is_seldom_zero(inquiry: Inquiry, column: str) -> bool:
    """A number that is 0 for most, as a cost or a dose may be, says that they had none."""
    values = _values(inquiry, column)
    return 2 * int(np.count_nonzero(values == 0)) < len(values)


def _third_answers(inquiry: Inquiry, column: str) -> list[float]:
    """Codes such as a 9 beside 0 and 1, which `died = 1` would count as a survivor."""
    distinct = np.unique(_values(inquiry, column))
    usual = np.isin(distinct, [*CODES, 9])
    return [*distinct[usual].tolist()] if distinct[~usual].tolist() in ([0, 1], [1, 2]) else []


def with_stray_codes(
    dictionary: Dictionary, question: Question, table: Table, store: WorkStore
) -> Dictionary:
    """The dictionary, with a continuous outcome's codes as `missing`, if too few have them to be asked about.

    A few true values of -1 would be lost so, and a few false ones do little harm, so that one is left.
    """
    entries = dict(dictionary.columns)
    for column in _summed(question, table):
        entry = dictionary.entry(column)
        if is_settled(entry):
            continue
        origin = origin_of(table, column)
        codes = store.recall(
            ("codes", column, repr(entry), origin), partial(_whole_column_codes, table, column, origin)
        )
        low, high = entry.range or (0, 0)
        if stray := [code for code in codes if code != -1 and not low <= code <= high]:
            entries[column] = replace(entry, missing=(*(entry.missing or ()), *stray))
    return replace(dictionary, columns=entries)


def _summed(question: Question, table: Table) -> list[str]:
    """The table's columns that a continuous outcome is made of."""
    outcomes = [column for role, column in measures(question) if role == "outcome"]
    read = [*outcomes, *(column for role, column in operands(question) if role == "outcome" and outcomes)]
    return [name for name in read if name not in formulas(question) and table.kinds[name] == "number"]


def _whole_column_codes(table: Table, column: str, origin: Origin) -> list[float]:
    """The leading rows set the range."""
    leading = numbers(table, column, 0, CHECKED_PATIENTS)
    leading = leading[np.abs(leading) < LARGEST_OUTCOME]
    low, high = leading.min(initial=np.inf), leading.max(initial=-np.inf)
    outer = [leading]
    for span in spans(table) if table.rows > CHECKED_PATIENTS else ():
        values = numbers(table, column, *span)
        outer.append(values[((values < low) | (values > high)) & (np.abs(values) < LARGEST_OUTCOME)])
    return list(codes_among(origin.unscaled(np.concatenate(outer))).tolist())
