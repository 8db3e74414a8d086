"""Asks about a cohort whose codes are partly of a system that the study does not name.

A change of system, as from ICD-9 to ICD-10, shows in the codes' shape: some are numerals, and others begin
with a letter.
"""

import re
from collections import defaultdict

import numpy as np

from fedeffect.cohort.vetting.inquiry import Inquiry
from fedeffect.dictionary.lines import add, line
from fedeffect.messages.protocol import NotEstimable
from fedeffect.study.roles import every_test, formulas
from fedeffect.study.table import Labels

_MOST_OTHER = 0.05  # of the patients with a code of either shape; a judgement
_SHAPES = {
    "ICD-9": re.compile(r"(?!(\d)\1+$)\d{3,}(\.\d+)?"),
    "ICD-10": re.compile(r"(?![a-z]\d{4}$)[a-df-uw-z]\d[\w.]+"),
}
"""Both have codes in E and V, 999 may be a filler, and one system of procedures has both 99213 and J1745."""
_STARTS = {"ICD-9": re.compile(r"\d"), "ICD-10": re.compile(r"[a-df-uw-z][\d*]|e[1-7]\d(?!\d)")}
_EITHER = re.compile(r"[ev][\d*]")
"""These two are for the codes and patterns that a study names."""


def check(inquiry: Inquiry) -> None:
    named: dict[str, list[str]] = defaultdict(list)
    for role, test in every_test(inquiry.question):
        if role != "subgroup" and test.column not in formulas(inquiry.question):
            named[test.column] += map(str, test.constants)
    for column, codes in named.items():
        declared = inquiry.entry(column).systems or ()
        if inquiry.table.kinds[column] == "text" and "other" not in declared:
            _check_column(inquiry, column, codes)


def _check_column(inquiry: Inquiry, column: str, codes: list[str]) -> None:
    named = {system for system, start in _STARTS.items() if any(map(start.match, codes))}
    unsure = [code for code in codes if _EITHER.match(code) and not _STARTS["ICD-10"].match(code)]
    declared = inquiry.entry(column).systems
    if not (named or unsure or declared) or (named == _STARTS.keys() and not declared):
        return
    present = _systems_in_cohort(inquiry, column)
    if declared and present - {*declared}:
        raise NotEstimable(
            f"Column {column!r} is partly in another system of codes here than the dictionary's `systems`. "
            "Recode it in the site's mapping, or correct the dictionary."
        )
    if (named or unsure) and len(present - named) > bool(unsure):
        otherwise = f" If its codes are all of one system, {add(line(column, 'systems', ['other']))}."
        raise NotEstimable(
            f"Column {column!r} is partly in another system of codes here than the study's, as after a "
            "change to a newer revision of ICD. Name both systems' codes in the condition, or limit the "
            f"cohort to the years of one.{'' if declared else otherwise}"
        )


def _systems_in_cohort(inquiry: Inquiry, column: str) -> set[str]:
    first = inquiry.table.read(column, 0, 1)
    assert isinstance(first, Labels)
    shaped = {  # the last is for a blank
        system: np.array([*(bool(shape.fullmatch(level)) for level in first.levels), False])
        for system, shape in _SHAPES.items()
    }
    patients = dict.fromkeys(shaped, 0)
    for batch in inquiry.batches([column]):
        values = batch.columns[column]
        assert isinstance(values, Labels)
        for system, is_shaped in shaped.items():
            patients[system] += batch.patients(is_shaped[values.codes])
    least = _MOST_OTHER * sum(patients.values())
    return {system for system in shaped if inquiry.is_enough(patients[system], system, column, least=least)}
