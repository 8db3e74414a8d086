"""A data dictionary as its operator wrote it. `parse_dictionary` is the way to get a checked one.

Every key is optional. What is left out is drafted from the tables, and a check may ask about it.
"""

from collections.abc import Iterable
from typing import Literal

from msgspec import Struct

ColumnType = Literal["number", "flag", "category", "code", "date", "time"]
System = Literal["ICD-9", "ICD-10", "other"]
Row = Literal["patient", "episode", "interval"]
"""A row is a patient's only one; or one of a patient's visits or stays, each with its own treatment and
outcome; or a piece of one follow-up, from a start to a stop."""


class DictionaryError(ValueError):
    """A dictionary that cannot be used as written. The message names the cause."""


class Entry(Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    """What one column means at every site."""

    type: ColumnType | None = None
    unit: str | None = None
    range: tuple[float, float] | None = None
    """The least and the greatest true value. Both are finite."""
    levels: tuple[str, ...] | None = None
    """Every value of a category."""
    systems: tuple[System, ...] | None = None
    """The systems that a column of codes draws on."""
    missing: tuple[float, ...] | None = None
    """The numbers that stand for a blank. An empty list says that every number is a true value."""
    blank: Literal["unknown", "none"] | None = None
    """`none` says that there was nothing to record, as with the date of death of the living."""
    never_measured_at: tuple[str, ...] = ()
    """Sites that lack the column because nobody there knows it, so that it cannot guide their treatment."""
    left_out_at: tuple[str, ...] = ()
    """Sites that know it, but left it out of their extract."""


UNDECLARED = Entry()


class Dictionary(Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    identifier: str | None = None
    """The column that names the patient."""
    row: Row | None = None
    columns: dict[str, Entry] = {}

    def entry(self, column: str) -> Entry:
        return self.columns.get(column, UNDECLARED)

    def about(self, columns: Iterable[str]) -> "Dictionary":
        """What a study of these columns depends on. The identifier only shapes the sites' tables."""
        kept = {name: self.columns[name] for name in sorted(set(columns)) if name in self.columns}
        return Dictionary(row=self.row, columns=kept) if kept or self.row else NOTHING_DECLARED


NOTHING_DECLARED = Dictionary()
