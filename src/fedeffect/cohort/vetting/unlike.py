"""Asks about a column that is unlike the other sites', as the request's conventions describe them."""

from collections.abc import Sequence
from itertools import chain

import numpy as np

from fedeffect.cohort.flat.selection import truth
from fedeffect.cohort.profile.sample import CHECKED_PATIENTS
from fedeffect.cohort.profile.tallying import own_description
from fedeffect.cohort.table.cache import CachedTable
from fedeffect.cohort.vetting.inquiry import Inquiry, UnlikeOthers, as_numbers
from fedeffect.dictionary.blanks import NOES
from fedeffect.disclosure.decisions import lowered
from fedeffect.messages.cohort.conventions import (
    LEAST_EXPECTED,
    SURELY_EXPECTED,
    Clock,
    Codes,
    Convention,
    Majority,
    Recorded,
    Units,
    site_hash,
)
from fedeffect.messages.cohort.description import Description
from fedeffect.study.derived import sources
from fedeffect.study.roles import feeds_a_formula, formulas, uses
from fedeffect.study.table import Labels, Values, is_blank, spans

NOTHING = NOES | {"0", "u", "unk", "unknown", "missing", "not recorded"}
"""The words that an extract writes for no, or where it has no data."""

_ADAPTABLE = {"covariate", "modifier", "subgroup"}
"""A miscoded covariate with only these roles can still be adjusted for."""


class _NumeralsAsNumbers(CachedTable):
    def read(self, column: str, start: int, stop: int) -> Values:
        values = super().read(column, start, stop)
        numbers = as_numbers(values)
        return values if numbers is None else numbers


def miscoded(inquiry: Inquiry, conventions: Sequence[Convention]) -> frozenset[str]:
    """Raises NotEstimable, or returns the doubted covariates with which the site can stay in the study."""
    found, mark = set(), site_hash(inquiry.site)
    declared = [
        (column, "is declared to be in other units here than the network's")
        for _, column in uses(inquiry.question)
        if inquiry.entry(column).at.get(mark) == "other units"
    ]
    for column, doubt in chain(declared, ((each.column, _doubt(inquiry, each)) for each in conventions)):
        if doubt is None:
            continue
        roles = {role for role, name in uses(inquiry.question) if name == column}
        if feeds_a_formula(inquiry.question, column) or "covariate" not in roles or roles - _ADAPTABLE:
            raise UnlikeOthers(column, doubt, inquiry.site)
        found.add(column)
    return frozenset(found)


def _doubt(inquiry: Inquiry, convention: Convention) -> str | None:
    column = convention.column
    if not isinstance(convention, Clock | Units | Codes | Majority):
        return None
    if inquiry.is_checked_here(column) or inquiry.table.kinds[column] == "blank":
        return None
    if isinstance(convention, Majority) and inquiry.entry(column).blank == "zero":
        return None  # its shares are of the filled rows, and the blanks are the declared other value
    if isinstance(convention, Clock):
        return convention.doubt(inquiry.stored.kinds[column])
    if isinstance(convention, Units):
        events = _event_share(inquiry) if convention.events else 0.0
        return convention.doubt(_described(inquiry, column, as_text=False), events)
    return convention.doubt(_described(inquiry, column, as_text=convention.text))


def _described(inquiry: Inquiry, column: str, *, as_text: bool) -> Description:
    if (column, as_text) not in inquiry.descriptions:
        table = inquiry.stored if as_text else _NumeralsAsNumbers(inquiry.stored, None)
        inquiry.descriptions[column, as_text] = own_description(table, column, inquiry.limits)
    return inquiry.descriptions[column, as_text]


def _event_share(inquiry: Inquiry) -> float:
    question = inquiry.question
    events = truth(question.outcome, inquiry.table, 0, CHECKED_PATIENTS).holds
    patients = inquiry.leading_patients(np.ones_like(events))
    about = "event share", question.outcome, question.derived or {}
    return lowered(inquiry.leading_patients(events), patients, inquiry.limits, *about) / max(patients, 1)


def unrecorded(inquiry: Inquiry, conventions: Sequence[Convention]) -> frozenset[str]:
    """Raises NotEstimable, or returns the columns that say no for everyone, which the site then lacks."""
    noes, empty = set(), set()
    for recorded in conventions:
        if not isinstance(recorded, Recorded) or inquiry.is_checked_here(recorded.column):
            continue
        expected = recorded.least_share * inquiry.table.rows
        if recorded.is_needed and expected >= SURELY_EXPECTED:
            _check_needed(inquiry, recorded)
        if expected >= LEAST_EXPECTED and inquiry.table.kinds[recorded.column] == "blank":
            empty.add(recorded.column)
        elif expected >= LEAST_EXPECTED and _only_value(inquiry, recorded.column) in NOTHING:
            noes.add(recorded.column)
    derived = formulas(inquiry.question)
    for name in derived:
        behind = sources([name], derived)
        if behind & noes or (behind & empty and _hardly_varies(inquiry, name)):
            noes.add(name)
    return frozenset(noes)


def _check_needed(inquiry: Inquiry, recorded: Recorded) -> None:
    """Asks about an outcome that never varies, and an exclusion that would keep nobody out."""
    column = recorded.column
    is_event = any(
        role in ("outcome", "follow_up") for role, name in uses(inquiry.question) if name == column
    )
    value = _only_value(inquiry, column)
    if inquiry.table.kinds[column] == "blank":
        finding = "is blank throughout here"
    elif value in NOTHING or (is_event and value is not None and not is_blank(inquiry.leading(column)).any()):
        finding = "is the same for every patient here"
    elif is_event and recorded.least_share > 0.5 and _hardly_varies(inquiry, column):
        finding = "is the same for nearly every patient here"
    else:
        return
    if inquiry.is_enough(sum(batch.patients() for batch in inquiry.batches((), CHECKED_PATIENTS)), "any"):
        finding += ", though not at other sites, so it seems not to be recorded"
        raise UnlikeOthers(column, finding, inquiry.site)


def _only_value(inquiry: Inquiry, column: str) -> str | None:
    """The text of the one value that the whole column has beside blanks, if it has only one."""
    found: set[float] = set()
    for span in spans(inquiry.table, CHECKED_PATIENTS):
        values = inquiry.table.read(column, *span)
        if isinstance(values, Labels):
            return values.levels[0] if len(values.levels) == 1 else None
        filled = values[~np.isnan(values)]
        found |= {filled.min(), filled.max()} if len(filled) else set()
        if len(found) > 1:
            return None
    return f"{found.pop():g}" if found else None


def _hardly_varies(inquiry: Inquiry, column: str) -> bool:
    """Whether too few patients to tell have any value but the middle one."""
    values = as_numbers(inquiry.leading(column))
    if values is None or np.isnan(values).all():
        return False
    filled = ~np.isnan(values)
    middle = np.sort(values[filled])[filled.sum() // 2]
    return not inquiry.is_enough(inquiry.leading_patients(filled & (values != middle)), "varies", column)
