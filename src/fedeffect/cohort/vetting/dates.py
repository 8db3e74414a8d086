"""Asks about dates that can be read in two ways, where the study would differ between them."""

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.profile.sample import CHECKED_PATIENTS
from fedeffect.cohort.table.absent_columns import WithBlanks
from fedeffect.cohort.table.cache import CachedTable
from fedeffect.cohort.vetting.inquiry import ADJUSTED, Inquiry, asking
from fedeffect.cohort.vetting.missing_codes import MOST_MISREAD, is_settled
from fedeffect.dictionary.origins import origin_of
from fedeffect.exact.maths import Floats
from fedeffect.study.conditions import Mask
from fedeffect.study.derived import behind
from fedeffect.study.formulas import spelt
from fedeffect.study.roles import conditions, every_test, formulas, measures, reads, uses
from fedeffect.study.table import Listed, Table, Values, read_columns

_DAYS_ZERO = np.array(["1970-01-01", "1960-01-01", "1904-01-01", "2000-01-01"], "datetime64[D]").astype(float)
"""Of Unix, of SAS and Stata, of older spreadsheets, and of PostgreSQL."""
_STANDS_OUT = 3  # times as many rows as any other date has
_APART_DAYS = 3653


def check(inquiry: Inquiry) -> None:
    _check_clocks(inquiry)
    for column in sorted({column for role, column in uses(inquiry.question) if role not in ADJUSTED}):
        if inquiry.table.kinds[column] == "date" and not is_settled(inquiry.entry(column)):
            _check_filler(inquiry, column)


def _check_clocks(inquiry: Inquiry) -> None:
    derived = formulas(inquiry.question)
    for name in (name for role, name in reads(inquiry.question) if role not in ADJUSTED and name in derived):
        unchecked = (column for column in behind(name, derived) if not inquiry.entry(column).checked)
        clocks = {origin_of(inquiry.stored, column).clock: column for column in unchecked}
        if "UTC" in clocks and "unstated" in clocks:
            finding = f"states no time zone, and is set against {clocks['UTC']!r}, which is in UTC"
            remedy = "If its times are local ones, export both columns with their zones, or both without."
            raise asking(clocks["unstated"], finding, remedy, "checked", True)


def _check_filler(inquiry: Inquiry, column: str) -> None:
    dates = np.asarray(inquiry.leading(column))
    if (filler := _filler(dates[~np.isnan(dates)])) is None:
        return
    question = inquiry.question
    blanked = WithBlanks(_Without(inquiry.table, column, filler), question)
    misread = inquiry.leading_patients(
        _misread(inquiry, blanked, column, is_last=filler > np.nanmedian(dates[dates != filler]))
    )
    least = MOST_MISREAD * inquiry.leading_patients(_inside(inquiry, blanked))
    asked = [spelt(condition) for _, condition in conditions(question)], [*measures(question)]
    if inquiry.is_enough(misread, "filler", column, asked, least=least):
        finding = "seems to hold one date that stands for 'unknown' or 'never', which would be read as a date"
        remedy = "If it does, list it under `missing` in the site's mapping."
        raise asking(column, finding, remedy, "checked", True)


def _filler(dates: Floats) -> float | None:
    """Much the commonest date, if it is some program's day zero in any zone, or lies far from all others."""
    distinct, counts = np.unique(dates, return_counts=True)
    if len(distinct) < 2:
        return None
    at = counts.argmax()
    is_zero = (np.abs(_DAYS_ZERO - distinct[at]) <= 1).any()
    is_apart = np.median(np.abs(np.delete(distinct, at) - distinct[at])) > _APART_DAYS
    stands_out = counts[at] > _STANDS_OUT * np.delete(counts, at).max()
    return float(distinct[at]) if stands_out and (is_zero or is_apart) else None


def _misread(inquiry: Inquiry, blanked: Table, column: str, *, is_last: bool) -> Mask:
    """A date after all others already reads as never, unless the study looks for a blank or measures it."""
    question, table = inquiry.question, inquiry.table
    differs = np.zeros(min(table.rows, CHECKED_PATIENTS), bool)
    seeks_blank = any(test.column == column and test.operator == "blank" for _, test in every_test(question))
    for _, condition in conditions(question):
        one, other = (
            condition.evaluate(read_columns(each, condition.columns(), 0, len(differs)))
            for each in (table, blanked)
        )
        differs |= (one.holds != other.holds) & (other.known | (seeks_blank or not is_last))
    for role, name in measures(question):
        held, meant = (np.asarray(each.read(name, 0, len(differs))) for each in (table, blanked))
        is_never = is_last and role == "follow_up"
        differs |= (held != meant) & ~np.isnan(meant if is_never else held)
    return differs & _inside(inquiry, blanked)


def _inside(inquiry: Inquiry, blanked: Table) -> NDArray[np.bool_]:
    """The leading rows that are in the cohort by either reading."""
    inside = np.ones(min(blanked.rows, CHECKED_PATIENTS), bool)
    for role, cohort in conditions(inquiry.question):
        if role == "cohort":
            read = (read_columns(each, cohort.columns(), 0, len(inside)) for each in (inquiry.table, blanked))
            inside = np.logical_or.reduce([cohort.evaluate(columns).holds for columns in read])
    return inside


class _Without(CachedTable):
    def __init__(self, table: Table, column: str, date: float) -> None:
        super().__init__(table, None)
        self._column = column
        self._date = date

    def read(self, column: str, start: int, stop: int) -> Values:
        values = super().read(column, start, stop)
        return (
            np.where(values == self._date, np.nan, np.asarray(values)) if column == self._column else values
        )

    def listed(self, column: str) -> Listed | None:
        return None
