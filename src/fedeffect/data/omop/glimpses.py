"""What the first bytes of a file that is not read show of its columns, whatever its format or encoding."""

import gzip
import re
import zipfile
import zlib
from collections.abc import Iterable, Iterator
from functools import lru_cache
from itertools import islice
from pathlib import Path

from fedeffect.data.omop import cdm
from fedeffect.data.sources.files import Stamp
from fedeffect.data.sources.folders import partition
from fedeffect.data.sources.source import PARQUET_SUFFIXES, TEXT_SUFFIXES, is_text

JSON_SUFFIXES = (".json", ".jsonl", ".ndjson")
DAMAGED = (EOFError, ValueError, RuntimeError, gzip.BadGzipFile, zipfile.BadZipFile, zlib.error)
LINED_SUFFIXES = (*TEXT_SUFFIXES, ".txt", ".dat", ".psv", ".tab")
_PLAINLY_NAMED = (*JSON_SUFFIXES, ".xls", ".sas7bdat", ".dta", ".sav", ".feather", ".avro")
_BYTES, _MEMBERS = 1 << 18, 64
_NEEDED = {
    table.name: needed
    for table in cdm.TABLES
    if (needed := {field.column for field in table.fields.values() if not field.is_optional})
} | {cdm.CONCEPT.name: {"concept_id", "concept_name", "domain_id"}}  # most tables have some `concept_id`


@lru_cache(maxsize=1 << 14)
def tables_shown(version: Stamp) -> frozenset[str] | None:
    """The tables whose columns it names. None if it may hide any, as a file with no header does."""
    file = Path(version.path)
    try:
        headers = _headers(file)
    except (PermissionError, *DAMAGED):
        return None
    if headers is None:
        return None
    keys = " ".join(partition(file))
    headers = [text for each in headers if "_id" in (text := f"{each} {keys}".lower())]
    return frozenset(
        name for name, needed in _NEEDED.items() for text in headers if all(each in text for each in needed)
    )


def members(archive: zipfile.ZipFile) -> Iterator[zipfile.ZipInfo]:
    return islice((each for each in archive.infolist() if not each.is_dir()), _MEMBERS)


def _headers(file: Path) -> Iterable[str] | None:
    import pyarrow.parquet as pq

    name = file.name.lower()
    if name.endswith((".zip", ".xlsx")):
        with zipfile.ZipFile(file) as archive:
            return [_header_of(archive, member) for member in members(archive)]
    with (gzip.open if name.endswith(".gz") else open)(file, "rb") as opened:
        head = _as_text(opened.read(_BYTES))
    if head.startswith("PAR1") or name.endswith(PARQUET_SUFFIXES):
        return [" ".join(pq.read_schema(file).names)]
    if name.endswith(_PLAINLY_NAMED):
        return [head]
    if not name.endswith(LINED_SUFFIXES):
        return None
    lines = head.strip().splitlines()
    first = re.findall(r"\w+", "".join(lines[:1]))
    is_headless = is_text(file) and sum(map(str.isdigit, first)) > 3 and first[0].isdigit()
    return None if is_headless else lines


def _header_of(archive: zipfile.ZipFile, member: zipfile.ZipInfo) -> str:
    """A member that is packed again, or names its columns at its far end, goes by its own name."""
    name = member.filename.lower()
    if name.endswith((*PARQUET_SUFFIXES, ".gz")):
        return " ".join(column for table in _NEEDED if table in name for column in _NEEDED[table])
    with archive.open(member) as opened:
        return _as_text(opened.read(_BYTES))


def _as_text(head: bytes) -> str:
    return head.replace(b"\0", b"").decode("ascii", "ignore")
