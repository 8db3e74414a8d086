"""A snapshot's manifest: its columns, their problems, and its extract date."""

import datetime
from collections.abc import Callable, Mapping
from itertools import starmap
from pathlib import Path
from typing import Literal

import msgspec
from msgspec import UNSET, Struct, UnsetType, structs

from fedeffect.data.sources.files import last_change
from fedeffect.data.sources.source import Source
from fedeffect.dictionary.guesses import Guess
from fedeffect.dictionary.origins import Origin
from fedeffect.exact.message import canonical_json, sha256
from fedeffect.identity.home import write_file
from fedeffect.site.tables.columns import StoredColumn
from fedeffect.study.model import IDENTIFIER

_FORMAT = "encoding", "separator", "decimal", "date_order", "skip_lines"  # which follow how a file was saved

NO_IDENTIFIER = f"There is no {IDENTIFIER} column, so every row counts as a different patient."


class Beginnings(Struct, frozen=True):
    """Release 0.6.0 wrote these, and its manifests' seals cover them."""

    size: int
    hashes: tuple[str, ...]


class SnapshotManifest(Struct, frozen=True, kw_only=True):
    layout: Literal[1, 2, 3, 4, 5, 6, 7] = 1
    """In layout 1 no column has a `bit`: a flag takes a byte, in a file of its own."""
    rows: int
    columns: dict[str, StoredColumn]
    problems: dict[str, str]
    """For each column that cannot be used, a sentence that holds no patient's value."""
    notes: tuple[str, ...]
    extract_date: datetime.date
    stated_date: datetime.date | None = None
    settings: str = ""
    """A hash of the source's settings, but for where it is."""
    content: str | UnsetType = UNSET
    """A hash of the source before any setting is applied, if it has a stated date."""
    mapping: str | UnsetType = UNSET
    """The settings themselves as JSON, if it has a stated date."""
    blanks: tuple[str, ...] = ()
    """The text that was read as a blank."""
    origins: dict[str, Origin] | UnsetType = UNSET
    beginnings: Beginnings | UnsetType = UNSET
    guesses: tuple[Guess, ...] | UnsetType = UNSET
    """What was assumed in order to read the source."""
    seal: str = ""
    """From layout 3, a hash of all the rest. The snapshot's version covers only what describes its rows."""

    def sealed(self) -> "SnapshotManifest":
        return structs.replace(self, seal=sha256(canonical_json(structs.replace(self, seal=""))))


def redated(
    new: SnapshotManifest,
    version: str,
    earlier: Mapping[str, SnapshotManifest],
    source: Source,
    version_of: Callable[[Source], str | None],
) -> SnapshotManifest:
    """Sets the extract date. A stated one holds for the rows that it was first given for, and later rows take
    their file's date."""
    dated = {name: old for name, old in earlier.items() if old.stated_date == new.stated_date is not None}
    if version in dated:
        return structs.replace(new, extract_date=dated[version].extract_date)

    def is_other(old: SnapshotManifest) -> bool:
        is_read_alike = (old.settings, old.layout) == (new.settings, new.layout)
        return is_read_alike or old.rows != new.rows or old.extract_date != old.stated_date

    def reads_as(name: str, old: SnapshotManifest) -> bool:
        """Other bytes have the same rows if the old settings make the old version of them."""
        if (is_same := old.content in (UNSET, new.content)) or old.mapping is UNSET:
            return is_same
        mapping = msgspec.json.decode(old.mapping, type=Source)
        place = {each: getattr(source, each) for each in ("path", "postgres", "adbc", "odbc", "query")}
        moved = structs.replace(mapping, **place)
        resaved = structs.replace(moved, **{each: getattr(source, each) for each in _FORMAT})
        return version_of(moved) == name or (resaved != moved and version_of(resaved) == name)

    if any(map(is_other, dated.values())) or not all(starmap(reads_as, dated.items())):
        return structs.replace(new, extract_date=last_change(source))
    return new


def remember(path: Path, manifests: Mapping[str, SnapshotManifest], stated: datetime.date) -> None:
    """Keeps what `redated` needs, and nothing of any patient, for when the snapshots are lost."""
    kept = {
        version: structs.replace(each, columns={}, problems={}, notes=())
        for version, each in manifests.items()
        if each.stated_date == stated
    }
    write_file(path, msgspec.json.encode(kept))


def remembered(path: Path | None) -> dict[str, SnapshotManifest]:
    try:
        return msgspec.json.decode(path.read_bytes(), type=dict[str, SnapshotManifest]) if path else {}
    except (FileNotFoundError, ValueError):
        return {}
