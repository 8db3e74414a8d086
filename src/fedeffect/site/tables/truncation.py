"""Tells a file that was cut at the end of a row by the longer one that it replaced."""

import hashlib
from collections.abc import Iterable

from msgspec import UNSET, UnsetType

from fedeffect.data.sources.files import files
from fedeffect.data.sources.source import Source, TableError, is_text
from fedeffect.site.tables.manifest import Beginnings, SnapshotManifest

_LENGTHS = [1 << power for power in range(8, 25)]  # in bytes
_MOST_LOST = 0.1  # of a file, as when a few patients opt out; a judgement


def beginnings(source: Source) -> Beginnings | UnsetType:
    """Of a file whose format does not count its rows."""
    paths = files(source)
    if len(paths) != 1 or not (is_text(paths[0]) or paths[0].suffix.lower() == ".xpt"):
        return UNSET
    with paths[0].open("rb") as file:
        start = memoryview(file.read(_LENGTHS[-1]))
    hashes = (hashlib.sha256(start[:each]).hexdigest()[:16] for each in _LENGTHS if each <= len(start))
    return Beginnings(paths[0].stat().st_size, tuple(hashes))


def check_uncut(source: Source, earlier: Iterable[SnapshotManifest]) -> None:
    """A new `extract_date`, or a number of `rows`, is the hospital's word that the file is whole."""
    if source.rows is not None or not (now := beginnings(source)) or not now.hashes:
        return
    for old in (each.beginnings for each in earlier if each.stated_date == source.extract_date):
        if old and now.size < (1 - _MOST_LOST) * old.size and now.hashes == old.hashes[: len(now.hashes)]:
            raise TableError(
                f"{source.path} begins as the last extract did, but is much shorter, so it may be "
                "unfinished. If it is whole, give the source a new `extract_date`."
            )
