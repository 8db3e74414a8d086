"""Finds what an extract writes in place of a value: one answer for everyone, or a pile of zeros.

The limits are judgements. journal/miscodings.md gives their reasons, and tests them on sound sites.
"""

import numpy as np

from fedeffect.cohort.flat.selection import truth
from fedeffect.cohort.profile.sample import CHECKED_PATIENTS, in_order
from fedeffect.disclosure.decisions import is_enough, patients_among
from fedeffect.exact.maths import Floats
from fedeffect.messages.cohort.description import FEW_VALUES
from fedeffect.messages.cohort.fillers import Filled, Recorded
from fedeffect.messages.protocol import Limits
from fedeffect.study.model import Question
from fedeffect.study.table import Labels, Table, Values, is_blank, spans

NOTHING = frozenset(
    ("0", "n", "no", "false", "none", "absent", "negative", "u", "unk", "unknown", "missing", "not recorded")
)
_LEAST_ZEROS, _LEAST_SHARE_OF_ZEROS = 5, 0.001
_COMMON_EXCLUSION = 0.05  # the least share elsewhere of an exclusion for which a site is refused


def is_unrecorded(recorded: Recorded, table: Table, least_expected: float, any_word: bool) -> bool:
    """Whether a flag says no for everyone, where at least `least_expected` patients should have it.

    With `any_word`, any one word for everyone counts, and not only those that mean no.
    """
    filled = 0
    for span in spans(table):
        values = table.read(recorded.column, *span)
        if not _says_nothing(values, any_word):
            return False
        filled += int(np.count_nonzero(~is_blank(values)))
    return recorded.least_share * filled >= least_expected


def is_exclusion(elsewhere: Recorded | Filled, question: Question, table: Table, limits: Limits) -> bool:
    """Whether a cohort's column that says no for everyone lets in patients whom most sites leave out."""
    is_common = elsewhere.is_usual and elsewhere.least_share >= _COMMON_EXCLUSION
    return is_common and has_patients(question, table, limits)


def has_patients(question: Question, table: Table, limits: Limits) -> bool:
    if not question.cohort:
        return True
    stop = min(CHECKED_PATIENTS, table.rows)
    patients = patients_among(truth(question.cohort, table, 0, stop).holds, table.keys(0, stop))
    return is_enough(patients, limits, "any cohort", question.cohort, question.derived or {})


def has_pile_of_zeros(values: Floats) -> bool:
    """Far more zeros than values near zero. A count, or a level below detection, has plenty of those."""
    ordered = in_order(values)
    above = ordered[ordered > 0]
    zeros, distinct = len(ordered) - len(above), np.unique(above)
    if zeros < max(_LEAST_ZEROS, _LEAST_SHARE_OF_ZEROS * len(ordered)) or len(distinct) <= FEW_VALUES:
        return False
    near = max(above[len(above) // 2] / 4, 2.01 * np.median(np.diff(distinct[: FEW_VALUES + 1])))
    return bool(ordered[0] == 0 and zeros > 10 * np.count_nonzero(above <= near))


def _says_nothing(values: Values, any_word: bool) -> bool:
    if isinstance(values, Labels):
        return len(values.levels) == 1 and (any_word or values.levels[0].lower() in NOTHING)
    return not np.nan_to_num(values).any()
