"""What the dictionary changes in a study's plan."""

from collections.abc import Collection, Mapping
from typing import TypeVar

from msgspec.structs import replace

from fedeffect.dictionary.blanks import zero_among
from fedeffect.dictionary.model import Dictionary, Entry
from fedeffect.dictionary.studies import entries_for
from fedeffect.messages.cohort.conventions import site_hash
from fedeffect.messages.cohort.description import Description, Kind
from fedeffect.messages.cohort.standing import ColumnProfile
from fedeffect.planning.cohort.registered import RegisteredSite, RegisteredSites
from fedeffect.study.codes import as_number
from fedeffect.study.model import Question

T = TypeVar("T")


def for_requests(dictionary: Dictionary, question: Question, sites: Collection[str]) -> Dictionary:
    """The entries that travel. A note on a site that is not in the study would only change its digest."""

    def marked(by_site: Mapping[str, T]) -> dict[str, T]:
        return {site_hash(site): each for site, each in by_site.items() if site in sites}

    columns = {
        column: replace(entry, at=marked(entry.at), blank_at=marked(entry.blank_at))
        for column, entry in entries_for(question, dictionary).columns.items()
    }
    return replace(dictionary, row_at=marked(dictionary.row_at), columns=columns).about(columns)


def as_read(registered: RegisteredSites, dictionary: Dictionary) -> RegisteredSites:
    """The sites, with no profile of any column whose values the dictionary changes.

    A site registers its table as it is stored, so only a study's own Profile can describe such a column.
    """
    changed = {name: _changed(name, site, dictionary) for name, site in registered.sites.items()}
    if not any(changed.values()):
        return registered
    return RegisteredSites(
        {name: _without(name, site, changed[name], dictionary) for name, site in registered.sites.items()}
    )


def _changed(name: str, site: RegisteredSite, dictionary: Dictionary) -> set[str]:
    found = set()
    for column, entry in dictionary.columns.items():
        if entry.changes_values_at(name, holds_numbers=True):
            own = site.description(column)
            if entry.changes_values_at(name, holds_numbers=own is None or own.kind != Kind.TEXT):
                found.add(column)
    return found


def _without(
    name: str, site: RegisteredSite, columns: Collection[str], dictionary: Dictionary
) -> RegisteredSite:
    def description(column: str) -> Description | None:
        return None if column in columns else site.description(column)

    def profile(column: str) -> ColumnProfile | None:
        return None if column in columns else site.profile(column)

    declared = {
        column: _as_names(stored, replace(entry, blank=entry.blank_for(name)))
        for column in columns
        if (entry := dictionary.entry(column)).is_coded
        and not entry.is_lacking_at(name)
        and (stored := site.description(column))
        and stored.levels
    }
    return RegisteredSite(site.rows, site.columns, description, profile, declared=declared)


def _as_names(stored: Description, entry: Entry) -> Description:
    missing = entry.missing or ()
    levels = {level: count for level, count in stored.levels.items() if as_number(level) not in missing}
    if entry.blank == "zero" and stored.blanks and (zero := zero_among(levels)):
        levels[zero] = levels.get(zero, 0) + stored.blanks
    return Description(Kind.TEXT, stored.patients, max(stored.blanks, 1), levels)
