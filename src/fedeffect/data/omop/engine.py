"""An embedded DuckDB that keeps to a site's limits, and can open no file.

Queries are fixed text. Whatever an analyst wrote reaches them as numbers, in tables or as parameters.
"""

import shutil
from collections import deque
from collections.abc import Callable, Iterable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import closing, contextmanager, suppress
from itertools import chain, islice
from pathlib import Path
from threading import current_thread
from typing import Any, TypeVar

import duckdb
import numpy as np
import pyarrow as pa
from numpy.typing import ArrayLike, NDArray

from fedeffect.data.omop.manifest import Allowance, OverDisk
from fedeffect.data.sources.source import TableError, Unreadable
from fedeffect.support import checkpoints
from fedeffect.support.checked import Damaged
from fedeffect.support.threads import Threads

T = TypeVar("T")
U = TypeVar("U")

_FILES, _HELPER = "files", "store"
_HELPER_MB = 150  # of the allowance, for each thread that works ahead
_LOOK_EVERY_S = 0.05  # at whether a running query is still wanted; a judgement


class Engine:
    def __init__(
        self,
        connection: duckdb.DuckDBPyConnection,
        runner: ThreadPoolExecutor,
        allowance: Allowance,
        spill: Path,
    ) -> None:
        self._connection = connection
        self._runner = runner
        self._spill = spill
        self._threads = min(allowance.threads, allowance.memory_mb // _HELPER_MB)
        self._helpers: Threads | None = None
        self.memory_bytes = allowance.memory_mb << 20
        self.disk_bytes = allowance.disk_mb << 20

    def folder(self) -> Path:
        """For files that last as long as the engine does."""
        folder = self._spill / _FILES
        folder.mkdir(parents=True, exist_ok=True)
        return folder

    def run(self, query: str, **parameters: object) -> None:
        self.watched(lambda: self._connection.execute(query, parameters))

    def rows(self, query: str, **parameters: object) -> list[tuple[Any, ...]]:
        self.run(query, **parameters)
        return self.watched(self._connection.fetchall)

    def arrays(self, query: str, **parameters: object) -> dict[str, NDArray[Any]]:
        """A blank number is NaN."""
        return _as_arrays(
            self.watched(lambda: self._connection.sql(query, params=parameters).to_arrow_table())
        )

    def batches(self, query: str, rows: int) -> Iterator[dict[str, NDArray[Any]]]:
        """No other query may run until the last is read."""
        reader: Any = self.watched(lambda: self._connection.sql(query).to_arrow_reader(rows))
        batch = self.watched(lambda: next(reader, None))  # which waits for any sorting
        while batch is not None:
            checkpoints.check()
            yield _as_arrays(batch)
            batch = next(reader, None)

    def put(self, name: str, columns: Mapping[str, ArrayLike]) -> None:
        """Makes a table of whole numbers."""
        self.append(name, pa.table({column: np.asarray(each, np.int64) for column, each in columns.items()}))

    def append(self, name: str, rows: Any) -> None:
        """Adds Arrow's rows to a table, which is made if it is new."""

        def add() -> None:
            given = self._connection.from_arrow(rows)
            try:
                given.insert_into(name)
            except duckdb.CatalogException:
                given.create(name)

        self.watched(add)

    def ahead(self, work: Callable[[T], U], items: Iterable[T]) -> Iterator[U]:
        """As `map`, on threads that keep a few items ahead. The work must run no query."""
        items = iter(items)
        first = [*islice(items, 0 if current_thread().name.startswith(_HELPER) else self._threads)]
        if len(first) < 2:
            for item in chain(first, items):
                checkpoints.check()
                yield work(item)
            return
        helpers = self._helpers = self._helpers or Threads(self._threads, _HELPER)
        begun = deque(helpers.submit(work, item) for item in first)
        del first
        while begun:
            checkpoints.check()
            begun.extend(helpers.submit(work, item) for item in islice(items, 1))
            yield begun.popleft().result()

    def close(self) -> None:
        if self._helpers:
            self._helpers.shutdown(cancel_futures=True)

    def watched(self, work: Callable[[], T]) -> T:
        """Interrupts this engine's query if it is no longer wanted."""
        result = self._runner.submit(work)
        try:
            while not wait([result], _LOOK_EVERY_S).done:
                checkpoints.check()
                self.check_disk()
        finally:
            while not result.done():
                self._connection.interrupt()
                wait([result], _LOOK_EVERY_S)
        return result.result()

    def check_disk(self) -> None:
        """DuckDB's own limit does not count the files of `folder`."""
        with suppress(FileNotFoundError):
            if sum(file.stat().st_size for file in self._spill.rglob("*")) > self.disk_bytes:
                raise OverDisk


@contextmanager
def engine(allowance: Allowance, spill: Path) -> Iterator[Engine]:
    """What does not fit in memory goes to the folder `spill`. No other file opens."""
    settings: dict[str, Any] = {
        "threads": allowance.threads,
        "memory_limit": f"{allowance.memory_mb}MiB",
        "temp_directory": str(spill),
        "max_temp_directory_size": f"{allowance.disk_mb}MiB",
        "autoinstall_known_extensions": False,
        "autoload_known_extensions": False,
        "allow_community_extensions": False,
        "python_enable_replacements": False,
        "preserve_insertion_order": False,
    }
    with _cleared(spill), duckdb.connect(config=settings) as connection, ThreadPoolExecutor(1) as runner:
        connection.execute(
            "SET enable_progress_bar = false; SET TimeZone = 'UTC'; "
            "SET enable_external_access = false; SET lock_configuration = true"
        )
        try:
            with closing(Engine(connection, runner, allowance, spill)) as running:
                yield running
        except (duckdb.Error, pa.ArrowException, OSError) as error:
            raise _explained(error) from None


@contextmanager
def _cleared(spill: Path) -> Iterator[None]:
    """DuckDB removes only what it has spilled itself."""
    try:
        yield
    finally:
        if (spill / _FILES).exists():
            shutil.rmtree(spill)


def _as_arrays(table: Any) -> dict[str, NDArray[Any]]:
    return {name: table[name].to_numpy(zero_copy_only=False) for name in table.column_names}


def _explained(error: Exception) -> Exception:
    """DuckDB's own words may quote a row. Once a result is streaming, they come in Arrow's errors."""
    words = str(error)
    if "max_temp_directory_size" in words:
        return OverDisk()
    if "Out of Memory Error" in words:
        return checkpoints.OverLimit()
    if isinstance(error, Damaged) or (isinstance(error, OSError) and error.errno):
        return error
    is_in_bytes = isinstance(error, duckdb.ProgrammingError | duckdb.DataError) or type(error) is duckdb.Error
    return (Unreadable if is_in_bytes else TableError)(
        f"Cannot read the OMOP tables: {type(error).__name__}.", words
    )
