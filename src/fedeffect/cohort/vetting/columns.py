"""A site vets its columns before it answers, so that a miscoded one gives a refusal and not a wrong number.

A table that contradicts the dictionary is refused. Any other check only asks: its refusal gives the line that
would settle it, in the dictionary or in the study. No refusal holds a patient's value.
"""

import numpy as np
from msgspec import msgpack

from fedeffect.cohort.flat.encoder import Vetted
from fedeffect.cohort.profile.sample import CHECKED_PATIENTS
from fedeffect.cohort.store import WorkStore
from fedeffect.cohort.table.study_table import StudyTable
from fedeffect.cohort.vetting import (
    blanks,
    code_systems,
    dates,
    declarations,
    digit_dates,
    follow_up,
    lost_text,
    missing_codes,
    unlike,
)
from fedeffect.cohort.vetting.inquiry import Inquiry
from fedeffect.disclosure.decisions import is_enough
from fedeffect.exact.message import sha256
from fedeffect.messages.cohort.conventions import Positive, site_hash
from fedeffect.messages.protocol import Limits
from fedeffect.messages.request import Header
from fedeffect.study.computing import typed
from fedeffect.study.conditions import is_odd
from fedeffect.study.roles import every_test, formulas, uses
from fedeffect.study.table import Table


def vet(header: Header, table: Table, limits: Limits, store: WorkStore) -> Vetted:
    """Raises NotEstimable, or returns the faults with which the site can stay in the study."""
    if not header.question.intake.is_mapped:
        return Vetted(frozenset(), frozenset())
    site, stored = (table.site, table.stored) if isinstance(table, StudyTable) else ("", table)
    inquiry = Inquiry(
        header.question,
        header.dictionary.at_site(site_hash(site)),
        site,
        table,
        stored,
        limits,
        store.recall(("descriptions", limits), dict),
    )
    key = sha256(msgpack.encode([header.question, header.dictionary, header.conventions, site]))
    return store.recall(("vetted", key, limits), lambda: _vet(header, inquiry))


def _vet(header: Header, inquiry: Inquiry) -> Vetted:
    used = {column for _, column in uses(header.question)}
    conventions = [each for each in header.conventions if each.column in used]
    declarations.check(inquiry)
    code_systems.check(inquiry)
    unrecorded = unlike.unrecorded(inquiry, conventions)  # first, or a filler of ones would look reversed
    miscoded = unlike.miscoded(inquiry, conventions)
    _check_derived_tests(inquiry)
    blanks.check(inquiry)
    lost_text.check(inquiry)
    digit_dates.check(inquiry)
    missing_codes.check(inquiry, {each.column for each in conventions if isinstance(each, Positive)})
    dates.check(inquiry)
    if header.question.follow_up:
        follow_up.check(inquiry, header.question.follow_up)
    checked = frozenset(filter(inquiry.is_checked_here, used))
    return Vetted(miscoded, unrecorded, checked, header.dictionary)


def _check_derived_tests(inquiry: Inquiry) -> None:
    """A test of a derived column must suit its kind, whoever has a value in it.

    A few odd values in a derived flag are read as blank, since a formula could put one in for any patient.
    """
    question, table = inquiry.question, inquiry.table
    derived = formulas(question)
    stop = min(CHECKED_PATIENTS, table.rows)
    for _, test in every_test(question):
        if test.column not in derived or table.kinds[test.column] == "blank":
            continue
        test.check_kind(table.kinds[test.column])
        if test.operator == "flag":
            with np.errstate(all="ignore"):
                values = typed(derived[test.column], table.kinds.__getitem__).values(table, 0, stop)
            odd = inquiry.leading_patients(np.broadcast_to(is_odd(values), stop))
            if is_enough(odd, inquiry.limits, "odd flag", test.column, question.derived or {}):
                raise test.not_a_flag()
