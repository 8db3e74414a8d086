"""What every check of a site's columns works from, and how it words a question."""

import math
from collections.abc import Iterable, Iterator, Mapping
from dataclasses import dataclass, field

import numpy as np

from fedeffect.cohort.flat.selection import truth
from fedeffect.cohort.profile.sample import CHECKED_PATIENTS
from fedeffect.dictionary.blanks import zero_among
from fedeffect.dictionary.lines import add, line, site_line
from fedeffect.dictionary.model import Dictionary, Entry
from fedeffect.disclosure.decisions import is_enough, patients_among
from fedeffect.exact.maths import Floats
from fedeffect.exact.random import Keys
from fedeffect.messages.cohort.conventions import site_hash
from fedeffect.messages.cohort.description import Description
from fedeffect.messages.protocol import Limits, NotEstimable
from fedeffect.study.codes import as_number
from fedeffect.study.conditions import Mask
from fedeffect.study.model import Question
from fedeffect.study.table import Labels, Table, Values, read_columns, spans
from fedeffect.support.caching import cached_property

ADJUSTED = ("covariate", "modifier", "proxy")  # in these a code is one more value, and misleads nobody
_ENOUGH_ROWS = 1 << 18  # of the cohort, which are a uniform sample of it


@dataclass(frozen=True)
class Batch:
    """Consecutive rows, which never split a patient."""

    keys: Keys
    columns: Mapping[str, Values]
    cohort: Mask

    def patients(self, marked: Mask | bool = True) -> int:
        """The cohort's patients who have a marked row."""
        marked = self.cohort & marked
        return patients_among(marked, self.keys) if self.has_repeats else int(np.count_nonzero(marked))

    @cached_property
    def has_repeats(self) -> bool:
        return bool((self.keys[1:] == self.keys[:-1]).any())


@dataclass(frozen=True)
class Inquiry:
    """One study's columns at one site."""

    question: Question
    dictionary: Dictionary
    site: str
    table: Table
    """As the study reads it."""
    stored: Table
    """As the site has registered it."""
    limits: Limits
    descriptions: dict[tuple[str, bool], Description] = field(default_factory=dict)
    """Of the stored table's columns, as text or not. They serve every study."""

    def entry(self, column: str) -> Entry:
        return self.dictionary.entry(column)

    def is_checked_here(self, column: str) -> bool:
        return self.entry(column).is_checked_at(site_hash(self.site))

    def leading(self, column: str) -> Values:
        """Its first rows, which are a uniform sample whatever the cohort."""
        return self.table.read(column, 0, CHECKED_PATIENTS)

    def has_a_zero(self, column: str) -> bool:
        """Whether a blank can be read as zero in it."""
        values = self.stored.read(column, 0, 1)
        if isinstance(values, Labels):
            return zero_among(values.levels) is not None
        return self.stored.kinds[column] in ("number", "blank")

    def leading_patients(self, marked: Mask) -> int:
        return patients_among(marked, self.table.keys(0, len(marked)))

    def batches(self, columns: Iterable[str], most_rows: float = _ENOUGH_ROWS) -> Iterator[Batch]:
        """Until so many of the cohort's rows have been read."""
        wanted = set(columns)
        rows = 0
        for span in spans(self.table):
            keys = self.table.keys(*span)
            cohort = self.question.cohort
            inside = truth(cohort, self.table, *span).holds if cohort else np.ones(len(keys), bool)
            yield Batch(keys, read_columns(self.table, wanted, *span), inside)
            rows += int(inside.sum())
            if rows >= most_rows:
                return

    def is_enough(self, patients: int, *about: object, least: float = 0) -> bool:
        """For a count of the cohort's patients. `about` names whatever else decides who is counted."""
        counted_by = self.question.cohort, self.question.derived or {}
        return is_enough(patients, self.limits, about, counted_by, least=least)


def asking(column: str, finding: str, remedy: str, key: str, value: object) -> NotEstimable:
    """A refusal with both ways out: what to do if it is a fault, and the line that says it is none."""
    return NotEstimable(
        f"Column {column!r} {finding}. {remedy} If it is right, {add(line(column, key, value))}."
    )


class UnlikeOthers(NotEstimable):
    """The same, where one site is unlike the others."""

    def __init__(self, column: str, finding: str, site: str) -> None:
        super().__init__(
            f"Column {column!r} {finding}. Check the site's extract and mapping. If its patients truly "
            f"differ, {add(site_line(column, site))}."
        )
        self.column = column


def as_numbers(values: Values) -> Floats | None:
    """The numbers that a condition makes of text such as '01', or None for text that is not all numerals."""
    if not isinstance(values, Labels):
        return np.asarray(values)
    numbers = [*map(as_number, values.levels)]
    return np.array([*numbers, np.nan])[values.codes] if all(map(math.isfinite, numbers)) else None
