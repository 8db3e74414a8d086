"""Opens a site's OMOP tables, wherever they are kept."""

from collections.abc import Callable, Iterator
from contextlib import contextmanager, nullcontext
from pathlib import Path

from fedeffect.data.omop import folder, sources
from fedeffect.data.omop.engine import Engine, engine
from fedeffect.data.omop.extracts import Extracts
from fedeffect.data.omop.files import FileStore
from fedeffect.data.omop.manifest import Allowance
from fedeffect.data.omop.postgres import SchemaStore
from fedeffect.data.omop.shelf import Shelf
from fedeffect.data.omop.tables import Store, Tables
from fedeffect.data.sources import postgres
from fedeffect.data.sources.files import existing
from fedeffect.data.sources.source import Source, TableError, Verdict


@contextmanager
def opened(
    source: Source, allowance: Allowance, spill: Path, shelf: Shelf | None = None, copies: bool = False
) -> Iterator[tuple[Engine, Tables]]:
    """Raises TableError if the tables changed meanwhile, so that nothing is made from two versions."""

    with (_schema if source.postgres else _files)(source, allowance, spill) as (running, store, state):
        tables = Extracts(store, running, shelf, copies) if shelf and state else Tables(store)
        tables.state = state
        tables.storage = store.storage if isinstance(store, SchemaStore) else {}
        yield running, tables


@contextmanager
def _schema(source: Source, allowance: Allowance, spill: Path) -> Iterator[tuple[Engine, Store, object]]:
    """Another server's table that is truncated meanwhile looks empty, and only a second look can tell."""
    with postgres.read_only(source) as cursor, engine(allowance, spill) as running:
        store = SchemaStore(running, cursor, source)

        def is_same() -> bool:
            with postgres.read_only(source) as later:
                again = SchemaStore(running, later, source)
                again.looked_at = store.looked_at
                return again.filled() == store.filled()

        with nullcontext() if store.state else _unchanged(is_same):
            yield running, store, store.state


@contextmanager
def _files(source: Source, allowance: Allowance, spill: Path) -> Iterator[tuple[Engine, Store, object]]:
    state = sources.state(source)
    files = folder.table_files(existing(source))
    folders = {file.resolve().parent for parts in files.values() for file in parts}
    with _unchanged(lambda: sources.state(source) == state), engine(allowance, spill, folders) as running:
        yield running, FileStore(running, files, source), state


@contextmanager
def _unchanged(is_same: Callable[[], bool]) -> Iterator[None]:
    changed = TableError("The OMOP tables changed while they were read. They will be read again.")
    try:
        yield
    except Verdict:
        if is_same():
            raise
        raise changed from None
    if not is_same():
        raise changed
