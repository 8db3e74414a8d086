"""Asks about dates that can be read in two ways, where the study would differ between them."""

from collections.abc import Callable, Collection
from functools import partial
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.profile.sample import CHECKED_PATIENTS
from fedeffect.cohort.table.absent_columns import WithBlanks
from fedeffect.cohort.table.cache import CachedTable
from fedeffect.cohort.vetting.inquiry import ADJUSTED, Inquiry, asking
from fedeffect.cohort.vetting.missing_codes import is_settled
from fedeffect.dictionary.fillers import MOST_MISREAD, filler_date
from fedeffect.dictionary.origins import origin_of, question_of_clock
from fedeffect.exact.maths import Floats
from fedeffect.study.conditions import Mask
from fedeffect.study.derived import behind
from fedeffect.study.formulas import spelt
from fedeffect.study.roles import conditions, every_test, formulas, measures, reads, uses
from fedeffect.study.table import Listed, Table, Values, read_columns

_STRAY = 0.01  # of a column's dates
_SLIGHT = 0.01  # of a measure's usual size

_Reading = Callable[[Floats], Floats]


def check(inquiry: Inquiry) -> None:
    _check_clocks(inquiry)
    for column in sorted({column for role, column in uses(inquiry.question) if role not in ADJUSTED}):
        _check_other_clock(inquiry, column)
        if inquiry.table.kinds[column] == "date" and not is_settled(inquiry.entry(column)):
            _check_filler(inquiry, column)


def _check_clocks(inquiry: Inquiry) -> None:
    """Times in UTC move together, so their zone can matter only beside a date that stays."""
    derived = formulas(inquiry.question)
    dated = {column for _, column in uses(inquiry.question) if inquiry.table.kinds[column] == "date"}
    clocks = {column: origin_of(inquiry.stored, column).clock for column in dated}
    in_utc = {column for column in dated if clocks[column] == "UTC"}
    for name in (name for role, name in reads(inquiry.question) if role not in ADJUSTED and name in derived):
        met = dated.intersection(behind(name, derived))
        if not met & in_utc or (met <= in_utc and all(_timed(inquiry, each) > 0.5 for each in met)):
            continue
        column = min(met & in_utc)
        finding, remedy = question_of_clock("UTC", column)
        if any(inquiry.entry(each).checked for each in met if clocks[each]):
            continue
        if unstated := [each for each in sorted(met) if clocks[each] == "unstated"]:
            column, finding = (
                unstated[0],
                f"states no time zone, and is set against {column!r}, which is in UTC",
            )
        moves = (partial(_moved, minutes, None) for minutes in (-720, 720))
        if any(_would_differ(inquiry, column, _Moved(inquiry.table, in_utc, each), "zone") for each in moves):
            raise asking(column, finding, remedy, "checked", True)


def _check_other_clock(inquiry: Inquiry, column: str) -> None:
    origin = origin_of(inquiry.stored, column)
    if origin.clock and origin.shift and not inquiry.entry(column).checked:
        alike = [each for _, each in uses(inquiry.question) if origin_of(inquiry.stored, each) == origin]
        of_days = [each for each in alike if _timed(inquiry, each) < _STRAY]
        moving = of_days if column in of_days else [column]  # columns of midnights alone were saved alike
        other = _ReadAs(inquiry.table, moving, partial(_moved, origin.shift, origin.minute))
        if _would_differ(inquiry, column, other, "zone"):
            raise asking(column, *question_of_clock(origin.clock, column), "checked", True)


def _timed(inquiry: Inquiry, column: str) -> float:
    """The share of its dates that have a time of day."""
    dates = np.asarray(inquiry.leading(column))
    return float(np.sum(dates % 1 > 0) / max(np.sum(~np.isnan(dates)), 1))


def _moved(minutes: int, only_at: int | None, dates: Floats) -> Floats:
    """Those at that minute of the day, or else all that have a time."""
    moves = dates % 1 > 0 if only_at is None else np.rint(dates % 1 * 86_400) == 60 * only_at
    return np.asarray(dates + moves * minutes / 1440)


def _check_filler(inquiry: Inquiry, column: str) -> None:
    dates = np.asarray(inquiry.leading(column))
    if (filler := filler_date(*np.unique(dates[~np.isnan(dates)], return_counts=True))) is None:
        return
    is_last = filler > np.nanmedian(dates[dates != filler])
    other = _ReadAs(inquiry.table, [column], lambda held: np.where(held == filler, np.nan, held))
    if _would_differ(inquiry, column, other, "filler", is_last):
        finding = "seems to hold one date that stands for 'unknown' or 'never', which would be read as a date"
        remedy = "If it does, list it under `missing` in the site's mapping."
        raise asking(column, finding, remedy, "checked", True)


def _would_differ(inquiry: Inquiry, column: str, reread: Table, doubt: str, is_last: bool = False) -> bool:
    """Whether the study would, for enough patients, with that other reading of the column."""
    question = inquiry.question
    other = WithBlanks(reread, question)
    misread = inquiry.leading_patients(_misread(inquiry, other, column, is_last=is_last))
    least = MOST_MISREAD * inquiry.leading_patients(_inside(inquiry, other))
    asked = [spelt(condition) for _, condition in conditions(question)], [*measures(question)]
    return inquiry.is_enough(misread, doubt, column, asked, least=least)


def _misread(inquiry: Inquiry, reread: Table, column: str, *, is_last: bool) -> Mask:
    """A date after all others already reads as never, unless the study looks for a blank or measures it."""
    question, table = inquiry.question, inquiry.table
    differs = np.zeros(min(table.rows, CHECKED_PATIENTS), bool)
    seeks_blank = any(test.column == column and test.operator == "blank" for _, test in every_test(question))
    for _, condition in conditions(question):
        one, other = (
            condition.evaluate(read_columns(each, condition.columns(), 0, len(differs)))
            for each in (table, reread)
        )
        differs |= (one.holds != other.holds) & (other.known | (seeks_blank or not is_last))
    for role, name in measures(question):
        held, meant = (np.asarray(each.read(name, 0, len(differs))) for each in (table, reread))
        is_never = is_last and role == "follow_up"
        slight = _SLIGHT * np.median(np.abs(np.nan_to_num(meant)))
        differs |= ~(np.abs(held - meant) <= slight) & ~np.isnan(meant if is_never else held)
    return differs & _inside(inquiry, reread)


def _inside(inquiry: Inquiry, reread: Table) -> NDArray[np.bool_]:
    """The leading rows that are in the cohort by either reading."""
    inside = np.ones(min(reread.rows, CHECKED_PATIENTS), bool)
    for role, cohort in conditions(inquiry.question):
        if role == "cohort":
            read = (read_columns(each, cohort.columns(), 0, len(inside)) for each in (inquiry.table, reread))
            inside = np.logical_or.reduce([cohort.evaluate(columns).holds for columns in read])
    return inside


class _ReadAs(CachedTable):
    def __init__(self, table: Table, columns: Collection[str], reading: _Reading) -> None:
        super().__init__(table, None)
        self._columns = columns
        self._reading = reading

    def read(self, column: str, start: int, stop: int) -> Values:
        values = super().read(column, start, stop)
        return self._reading(np.asarray(values)) if column in self._columns else values

    def listed(self, column: str) -> Listed | None:
        return None


class _Moved(_ReadAs):
    """The same instants, on another clock."""

    def offsets(self, column: str, start: int, stop: int) -> Any:
        if (offsets := super().offsets(column, start, stop)) is None:
            return None
        moved, held = (np.asarray(each.read(column, start, stop)) for each in (self, self._table))
        return offsets + np.rint(1440 * (moved - held))
