"""A data dictionary as its operator wrote it. `parse_dictionary` is the way to get a checked one.

Every key is optional. What is left out is drafted from the tables, and a check may ask about it.
"""

from collections.abc import Iterable
from typing import Literal

from msgspec import Struct
from msgspec.structs import replace

ColumnType = Literal["number", "flag", "category", "code", "date", "time"]
System = Literal["ICD-9", "ICD-10", "other"]
Row = Literal["patient", "episode", "interval"]
"""A row is a patient's only one; or one of a patient's visits or stays, each with its own treatment and
outcome; or a piece of one follow-up, from a start to a stop."""
Blank = Literal["unknown", "zero", "none"]
"""`none` says that there was nothing to record, as with the date of death of the living."""
SiteNote = Literal["checked", "other units", "never measured", "left out"]
"""A site's values are right, though unlike the others', or they are in other units. Or it lacks the column:
because nobody there knows it, so that it cannot guide their treatment, or as the extract leaves it out."""


class Entry(Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    """What one column means."""

    type: ColumnType | None = None
    unit: str | None = None
    range: tuple[float, float] | None = None
    """The least and the greatest true value. Both are finite."""
    levels: tuple[str | float, ...] | None = None
    """Every value that it may have. Parsing makes them all text."""
    systems: tuple[System, ...] | None = None
    """The systems that a column of codes draws on."""
    missing: tuple[float, ...] | None = None
    """The numbers that stand for a blank. An empty list says that every number is a true value."""
    blank: Blank | None = None
    blank_at: dict[str, Blank | None] = {}
    """In a study's own entries: the sites at which, by the hospitals' declarations, `blank` does not hold."""
    recorded: Literal["before", "after"] | None = None
    """Whether its value is settled before treatment begins."""
    checked: bool = False
    """Its values are right at every site, though they have the look of a fault."""
    at: dict[str, SiteNote] = {}
    """By site. In a request, each site's name is replaced by its `site_hash`."""

    def blank_for(self, site: str) -> Blank | None:
        return self.blank_at.get(site, self.blank)

    def is_checked_at(self, site: str) -> bool:
        return self.at.get(site) == "checked"


UNDECLARED = Entry()


class Dictionary(Struct, frozen=True, kw_only=True, omit_defaults=True, forbid_unknown_fields=True):
    identifier: str | None = None
    """The column that names the patient."""
    row: Row | None = None
    row_at: dict[str, Row | None] = {}
    """As `Entry.blank_at`."""
    columns: dict[str, Entry] = {}

    def row_for(self, site: str) -> Row | None:
        return self.row_at.get(site, self.row)

    def at_site(self, site: str) -> "Dictionary":
        """With the `row` and each `blank` that hold there."""
        columns = {
            name: replace(entry, blank=entry.blank_for(site), blank_at={}) if entry.blank_at else entry
            for name, entry in self.columns.items()
        }
        return replace(self, row=self.row_for(site), row_at={}, columns=columns)

    def entry(self, column: str) -> Entry:
        return self.columns.get(column, UNDECLARED)

    def about(self, columns: Iterable[str]) -> "Dictionary":
        """All that a study of these columns depends on."""
        wanted = sorted(set(columns))
        entries = {name: self.columns[name] for name in wanted if self.entry(name) != UNDECLARED}
        kept = replace(self, columns=entries)
        return NOTHING_DECLARED if kept == NOTHING_DECLARED else kept


NOTHING_DECLARED = Dictionary()
"""Messages leave out a field that has this very object, and not one that merely equals it."""
