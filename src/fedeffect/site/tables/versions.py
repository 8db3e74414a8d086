"""A snapshot's version is a hash of its rows alone: the same rows give the same version from any file."""

import hashlib
from collections.abc import Callable, Iterable, Mapping
from functools import partial
from pathlib import Path
from typing import Any, Final

from fedeffect.exact.message import canonical_json, sha256
from fedeffect.site.tables.columns import KEYS
from fedeffect.site.tables.manifest import SnapshotManifest
from fedeffect.support.checked import Checksums

LAYOUT: Final = 7
"""The snapshot layout. No study begins on an earlier one, which may have misread or misordered the table."""
CHECKSUMMED = 3
"""From this layout a manifest is sealed, and a version hashes the files' block checksums, not the files."""

Map = Callable[..., Iterable[Any]]

_PIECE_BYTES = 1 << 20


def measure(
    folder: Path, manifest: SnapshotManifest, each: Map = map, read: Callable[[str], Checksums] | None = None
) -> tuple[str, Mapping[str, Checksums]]:
    """The version of the rows as they are on disk, and the checksums of each file.

    `read` gives a file's checksums, where the caller has a safer source than the disk.
    """
    read = read or (lambda file: Checksums.of(folder / file))
    files = list(dict.fromkeys(column.file for column in (KEYS, *manifest.columns.values())))
    digests, sums = zip(*each(partial(_measure, folder, manifest.layout, read), files), strict=True)
    version = sha256(canonical_json([manifest.rows, manifest.columns, manifest.problems, digests]))
    return version, dict(zip(files, sums, strict=True))


def _measure(folder: Path, layout: int, read: Callable[[str], Checksums], file: str) -> tuple[str, Checksums]:
    sums = read(file)
    if layout >= CHECKSUMMED:
        return sha256(sums.blocks), sums
    digest = hashlib.sha256()
    for start in range(0, sums.size, _PIECE_BYTES):
        digest.update(sums.read(folder / file, start, min(_PIECE_BYTES, sums.size - start)).data)
    return digest.hexdigest(), sums
