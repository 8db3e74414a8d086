"""Asks about sums of dates that are held as numbers such as 20240131, from which the next day is 70 away."""

from functools import cache

import numpy as np

from fedeffect.cohort.vetting.inquiry import Inquiry, asking
from fedeffect.disclosure.decisions import is_enough
from fedeffect.exact.maths import Floats
from fedeffect.study.conditions import Mask
from fedeffect.study.formulas import ColumnReference, Formula, Operation, nodes
from fedeffect.study.model import Question
from fedeffect.study.roles import formulas

_YEARS = 1880, 2100
_LEAST_SHARE = 0.9  # of the values, but for codes for never, such as 0 or 99991231; a judgement
_A_YEAR = 10_000.0
_BEYOND = 32e6  # any date of eight digits, in any order
_CHOOSING = ("least", "greatest", "coalesce", "floor", "abs")


def check(inquiry: Inquiry) -> None:
    for column in sorted(_summed(inquiry.question)):
        if inquiry.table.kinds.get(column) != "number" or inquiry.entry(column).type == "number":
            continue
        days = _as_eight_digits(np.asarray(inquiry.leading(column)))
        dated = max(inquiry.leading_patients(_are_dates(*order)) for order in _orders(days))
        least = _LEAST_SHARE * inquiry.leading_patients((days > 0) & (days < _BEYOND))
        if is_enough(dated, inquiry.limits, "digit dates", column, least=least):
            finding = "seems to hold dates as numbers, such as YYYYMMDD, whose differences are not days"
            raise asking(column, finding, "Save them as YYYY-MM-DD.", "type", "number")


def _summed(question: Question) -> set[str]:
    """The table's columns in a sum or difference. One that is divided by 10,000 gives years, and is right."""
    derived = formulas(question)
    operations = {node for each in derived.values() for node in nodes(each) if isinstance(node, Operation)}
    years = {each.operands[0] for each in operations if (each.operator, each.operands[-1]) == ("/", _A_YEAR)}

    @cache
    def choices(formula: Formula) -> frozenset[Formula]:
        """What its value may be, once derived columns and choices between values are looked through."""
        if isinstance(formula, ColumnReference) and formula.name in derived:
            return choices(derived[formula.name])
        if isinstance(formula, Operation) and formula.operator in _CHOOSING:
            return frozenset().union(*map(choices, formula.operands))
        return frozenset([formula])

    sums = (
        [term for operand in each.operands for term in choices(operand)]
        for each in operations - years
        if each.operator in "+-"
    )
    return {  # a sum with other arithmetic in it may be taking the date apart
        term.name
        for terms in sums
        if not any(isinstance(term, Operation) for term in terms)
        for term in terms
        if isinstance(term, ColumnReference)
    }


def _as_eight_digits(values: Floats) -> Floats:
    """Without any time of day, and with a century for those of six digits."""
    sizes = [values >= 1e13, values >= 1e11, values >= 1e9, (values >= 1e5) & (values < 1e6)]
    return np.select(sizes, [values // 1e6, values // 1e4, values // 100, values + 2e7], values)


def _orders(days: Floats) -> list[tuple[Floats, Floats, Floats]]:
    """The year, month and day, if the year is first, if the day is, and if the month is."""
    first, second, year = days // 1e6, days // _A_YEAR % 100, days % _A_YEAR
    return [(days // _A_YEAR, days // 100 % 100, days % 100), (year, second, first), (year, first, second)]


def _are_dates(year: Floats, month: Floats, day: Floats) -> Mask:
    is_day = np.isin(month, np.arange(1, 13)) & np.isin(day, np.arange(1, 32))
    return is_day & (year >= _YEARS[0]) & (year < _YEARS[1])
