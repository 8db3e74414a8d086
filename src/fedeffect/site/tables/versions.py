"""A snapshot's version is a hash of its rows alone: the same rows give the same version from any file."""

import hashlib
from collections.abc import Mapping, Sequence
from concurrent.futures import Executor
from pathlib import Path

from msgspec import UNSET

from fedeffect.exact.message import canonical_json, sha256
from fedeffect.site.tables.columns import Column
from fedeffect.site.tables.ingest import Manifest
from fedeffect.site.tables.ordering import KEYS, RUN_ROWS


def content_version(folder: Path, manifest: Manifest, pool: Executor) -> str:
    files = dict.fromkeys(folder / column.file for column in (KEYS, *manifest.columns.values()))
    return _version(manifest, manifest.columns, list(pool.map(_file_digest, files)))


def first_layout_version(folder: Path, manifest: Manifest) -> str:
    """The version that these rows have in layout 1, to which a study may still be pinned."""
    places = {name: place for place, name in enumerate(sorted([*manifest.columns, *manifest.problems]))}
    columns, digests = dict(manifest.columns), [_file_digest(folder / KEYS.file)]
    for name, column in manifest.columns.items():
        if column.bit is UNSET:
            digests.append(_file_digest(folder / column.file))
            continue
        columns[name], digest = Column(str(places[name]), "int8"), hashlib.sha256()
        for start in range(0, manifest.rows, RUN_ROWS):
            digest.update(
                column.is_set(column.load(folder, start, min(start + RUN_ROWS, manifest.rows))).data
            )
        digests.append(digest.hexdigest())
    return _version(manifest, columns, digests)


def _version(manifest: Manifest, columns: Mapping[str, Column], digests: Sequence[str]) -> str:
    return sha256(canonical_json([manifest.rows, columns, manifest.problems, digests]))


def _file_digest(path: Path) -> str:
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()
