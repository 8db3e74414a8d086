"""Which files of a folder are its table. The same list is signed and read."""

import filecmp
import gzip
import os
import re
import zlib
from collections.abc import Iterator, Sequence
from contextlib import suppress
from itertools import islice
from pathlib import Path
from urllib.parse import unquote

from fedeffect.data.sources import delta
from fedeffect.data.sources.source import PARQUET_SUFFIXES, TableError, Unreadable, is_text

_TABLE_FORMAT_MARKS = (".hoodie", "metadata/*.metadata.json")
COPY_MARK = re.compile(
    r"[ ._-]*(?<![^ ._/-])(copy of|bak|backup|copy|old|orig|new|tmp|\(\d+\))(?![^ ._/-]) ?|~", re.IGNORECASE
)
_PARTS_OF_A_DATE = ("quarter", "month", "week", "day", "hour")
_SAMPLE_ROWS, _ENDING_BYTES = 4096, 1 << 16
_RUN = re.compile(r"[0-9a-f]{8}(-?[0-9a-f]{4}){3}-?[0-9a-f]{12}")
_MOST_COMPARED = 5  # folders; a judgement
_FINISHED = "_SUCCESS"
_BLANK_PARTITION = "__HIVE_DEFAULT_PARTITION__"


def walk(folder: Path, within: tuple[str, ...] = ()) -> Iterator[Path]:
    """Every file, through links, but for those that writers hide with a leading full stop or underscore."""
    if (real := os.path.realpath(folder)) in within:
        raise Unreadable(f"{folder} is a link to a folder that holds it. Remove the link.")
    if (folder / delta.LOG).is_dir():
        yield delta.latest_commit(folder)
        return
    with os.scandir(folder) as listing:  # which tells folders from files with no further call
        entries = {each.name: each for each in listing}
    if (folder / "_temporary" / "0").is_dir() and _FINISHED not in entries:
        raise TableError(
            f"{folder / '_temporary'} is left over from an unfinished job of Spark or Hadoop. If the table "
            "is whole without its files, remove it."
        )
    for name in sorted(name for name in entries if name[0] not in "._" or (name[0] == "_" and "=" in name)):
        yield from walk(folder / name, (*within, real)) if entries[name].is_dir() else [folder / name]


def check(folder: Path, files: Sequence[Path], suffixes: tuple[str, ...] = PARQUET_SUFFIXES) -> None:
    """Refuses a folder whose files are not each a different part of the table as it now is."""
    paths = [file.relative_to(folder) for file in files]
    for inner in {Path(), *(parent for path in paths for parent in path.parents)}:
        if any(next((folder / inner).glob(mark), None) for mark in _TABLE_FORMAT_MARKS):
            raise Unreadable(
                f"{folder / inner} is a Hudi or Iceberg table, whose files also hold deleted and "
                "replaced rows. Export its current rows as plain Parquet."
            )
    if len(files) > 1 and (commit := next(filter(delta.is_commit, files), None)):
        raise Unreadable(f"{commit.parent.parent} is a Delta table, which cannot be a part of another.")
    if not files:
        raise TableError(f"{folder} holds no Parquet file.")
    known, seen, alike = {*paths}, dict[str, Path](), dict[object, Path]()
    endings = [path.suffix.lower() for path in paths if path.name.lower().endswith(suffixes)]
    for path in paths:
        original = Path(COPY_MARK.sub("", path.as_posix()).lstrip("/"))
        if original == path or original not in known:
            original = seen.setdefault(os.path.realpath(folder / path), path)
        if original == path:
            peer = alike.setdefault((_ending(folder / path), *partition(path).items()), path)
            original = peer if peer != path and _is_copy(folder / path, folder / peer) else path
        if original != path:
            raise Unreadable(
                f"{folder / path} seems to be a copy of {original}, whose patients it would repeat. Move it "
                "out of the folder, or rename it if it has other patients."
            )
        if endings and not path.name.lower().endswith(suffixes):  # Hive's files have none
            raise Unreadable(
                f"{folder / path} does not end in {endings[0]}, as the table's other files do. Move it out "
                "of the folder, or begin its name with an underscore."
            )


def check_runs(folder: Path, files: Sequence[Path]) -> None:
    """A second export lands beside the first, as other files or as other partitions."""
    from fedeffect.data.sources.exports import is_repeated

    runs: dict[Path, dict[str, list[Path]]] = {}
    for file in sorted(files, key=os.path.getmtime):
        for depth, name in enumerate(names := file.relative_to(folder).parts):
            run = found[0] if (found := _RUN.search(name)) else name  # as pandas and Spark name a run's files
            runs.setdefault(folder.joinpath(*names[:depth]), {}).setdefault(run, []).append(file)
    several = ((inner, [*each.values()]) for inner, each in runs.items() if len(each) > 1)
    for inner, beside in islice(several, _MOST_COMPARED):
        if is_repeated(beside):
            raise Unreadable(
                f"Files in {inner} repeat most of the rows of older ones, as when a table is "
                "exported twice to one folder. Empty the folder, and export it once. If all its rows are "
                'current, add `accept = ["repeated parts"]` to [source].'
            )


def _ending(file: Path) -> tuple[int, int]:
    """Its size, and a checksum of its end, where Parquet describes its rows."""
    with file.open("rb") as opened:
        opened.seek(max((size := file.stat().st_size) - _ENDING_BYTES, 0))
        return size, zlib.crc32(opened.read())


def _is_copy(file: Path, other: Path) -> bool:
    """Parts that are empty, or whose rows are all alike, can be the same by chance."""
    import pyarrow.parquet as pq

    if not filecmp.cmp(file, other, shallow=False):
        return False
    with suppress(ValueError, EOFError, zlib.error):  # of an unfinished file, which its reader will explain
        if is_text(file):
            return len({*_first_lines(file)[1:]}) > 1
        with pq.ParquetFile(file) as parquet:
            columns = (
                each for batch in islice(parquet.iter_batches(_SAMPLE_ROWS), 1) for each in batch.columns
            )
            return any(len(column) > 1 and column[1:] != column[:-1] for column in columns)
    return False


def _first_lines(file: Path) -> list[bytes]:
    with (gzip.open if file.suffix.lower() == ".gz" else open)(file, "rb") as opened:
        return opened.read(_ENDING_BYTES).splitlines()


def partition(path: Path) -> dict[str, str | None]:
    """The text of each Hive key, such as year=2025, on a file's path within its table."""
    keys = (name.split("=", 1) for name in path.parent.parts if "=" in name)
    return {unquote(key): _value(key, value) for key, value in keys}


def _value(key: str, written: str) -> str | None:
    """Writers pad the parts of a date, as in month=01, so that folders sort. Those are numbers."""
    if key.lower() in _PARTS_OF_A_DATE and re.fullmatch(r"0\d", written):
        return written[1]
    return None if written == _BLANK_PARTITION else unquote(written)
