"""Opens a site's OMOP tables, wherever they are kept."""

from collections.abc import Iterator
from contextlib import contextmanager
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
from fedeffect.data.sources.source import Source, TableError


@contextmanager
def opened(
    source: Source, allowance: Allowance, spill: Path, shelf: Shelf | None = None, copies: bool = False
) -> Iterator[tuple[Engine, Tables]]:
    """Raises TableError if the tables changed meanwhile, so that nothing is made from two versions."""

    def tables(store: Store, running: Engine) -> Tables:
        return Extracts(store, running, shelf, copies) if shelf else Tables(store)

    if source.postgres:
        with postgres.read_only(source) as cursor, engine(allowance, spill) as running:
            yield running, tables(SchemaStore(running, cursor, source), running)
        return
    path = existing(source)
    before = sources.state(source)
    files = folder.table_files(path)
    folders = {file.resolve().parent for parts in files.values() for file in parts}
    with engine(allowance, spill, folders) as running:
        yield running, tables(FileStore(running, files, source), running)
    if sources.state(source) != before:
        raise TableError(f"The tables in {path} changed while they were read. They will be read again.")
