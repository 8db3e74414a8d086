"""Refuses a table that contradicts the dictionary, in a column that the study uses."""

import numpy as np

from fedeffect.cohort.flat.selection import first_rows
from fedeffect.cohort.profile.sample import CHECKED_PATIENTS
from fedeffect.cohort.vetting.inquiry import ADJUSTED, Inquiry, as_numbers
from fedeffect.dictionary.model import Entry
from fedeffect.disclosure.decisions import is_enough
from fedeffect.messages.protocol import NotEstimable
from fedeffect.study.codes import among, as_number
from fedeffect.study.conditions import Mask, is_odd
from fedeffect.study.roles import feeds_a_formula, uses
from fedeffect.study.table import Labels, Values, is_blank, to_precision

MOST_STRAY = 0.01
"""The share of a column's values that may break its declaration, as slips of the pen do. A judgement."""

_KINDS = {"number": "number", "flag": "number", "date": "date", "time": "time"}
_HELD = {"number": "numbers", "text": "text", "date": "dates", "time": "times of day"}
_REMEDY = "Correct the site's extract or mapping, or else the dictionary."


def check(inquiry: Inquiry) -> None:
    _check_rows(inquiry)
    for column in sorted(
        {column for _, column in uses(inquiry.question)} & inquiry.dictionary.columns.keys()
    ):
        if inquiry.table.kinds[column] != "blank":
            _check_column(inquiry, column, inquiry.entry(column))


def _check_rows(inquiry: Inquiry) -> None:
    if inquiry.dictionary.row == "interval":
        raise NotEstimable(
            "The dictionary says that a row is an interval of follow-up, and a study needs a row for each "
            "whole follow-up. Keep each patient's first covariates and last ending in the extract."
        )
    if inquiry.dictionary.row == "patient":
        repeated = inquiry.leading_patients(~first_rows(inquiry.table.keys(0, CHECKED_PATIENTS)))
        if is_enough(repeated, inquiry.limits, "repeated patients"):
            raise NotEstimable(
                f"It is declared that a row is a patient, but patients have several rows here. {_REMEDY}"
            )


def _check_column(inquiry: Inquiry, column: str, entry: Entry) -> None:
    kind = inquiry.table.kinds[column]
    values = inquiry.leading(column)
    numbers = as_numbers(values) if kind in ("number", "text") else None
    held = "number" if numbers is not None else kind
    wanted = "number" if entry.range else _KINDS.get(entry.type or "", held)
    if held != wanted:
        raise NotEstimable(
            f"Column {column!r} holds {_HELD[kind]} here, but {_HELD[wanted]} by the dictionary. {_REMEDY}"
        )

    def refuse_for(stray: Mask, what: str) -> None:
        least = MOST_STRAY * inquiry.leading_patients(~is_blank(values))
        if is_enough(inquiry.leading_patients(stray), inquiry.limits, what, column, entry, least=least):
            raise NotEstimable(f"Column {column!r} has values here that are {what}. {_REMEDY}")

    if entry.blank == "zero" and not inquiry.has_a_zero(column):
        _check_unfilled(inquiry, column)
    if entry.type == "flag" and numbers is not None:
        refuse_for(is_odd(numbers), "neither 0 nor 1, though the dictionary says that it is a flag")
    if entry.range and numbers is not None:
        low, high = to_precision(entry.range).tolist()
        refuse_for((numbers < low) | (numbers > high), "outside the dictionary's `range`")
    if entry.levels:
        refuse_for(_is_unlisted(values, entry), "not among the dictionary's `levels`")


def _check_unfilled(inquiry: Inquiry, column: str) -> None:
    """Blanks that could not be made zero are one more value in a covariate, but unknown to a condition."""
    question = inquiry.question
    is_read = any(name == column and role not in ADJUSTED for role, name in uses(question))
    blank = inquiry.leading_patients(is_blank(inquiry.leading(column)))
    if (is_read or feeds_a_formula(question, column)) and is_enough(blank, inquiry.limits, "no zero", column):
        raise NotEstimable(
            f"The dictionary says that a blank in {column!r} is zero, but no one value stands for zero in it "
            "here. Fill its blanks in the site's extract, or remove that line and say what a blank means in "
            f"the study, with {column} IS NULL."
        )


def _is_unlisted(values: Values, entry: Entry) -> Mask:
    if isinstance(values, Labels):
        listed = set(among(entry.named_levels, values.levels))
        return np.array([*(level not in listed for level in values.levels), False])[values.codes]
    return ~np.isin(values, [*map(as_number, entry.named_levels)]) & ~np.isnan(values)
