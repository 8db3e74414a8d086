"""Opens a site's OMOP tables, wherever they are kept."""

from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from fedeffect.data.omop import folder, sources
from fedeffect.data.omop.engine import Engine, engine
from fedeffect.data.omop.manifest import Allowance
from fedeffect.data.omop.postgres import SchemaStore
from fedeffect.data.omop.tables import FileStore, Tables
from fedeffect.data.sources import postgres
from fedeffect.data.sources.files import existing
from fedeffect.data.sources.source import Source, TableError


@contextmanager
def opened(source: Source, allowance: Allowance, spill: Path) -> Iterator[tuple[Engine, Tables]]:
    """Raises TableError if the tables changed meanwhile, so that nothing is made from two versions."""
    if source.postgres:
        with postgres.read_only(source) as cursor, engine(allowance, spill) as running:
            yield running, Tables(SchemaStore(running, cursor, source))
        return
    path = existing(source)
    before = sources.state(source)
    files = {name: [file.resolve() for file in parts] for name, parts in folder.table_files(path).items()}
    with engine(allowance, spill, {file.parent for parts in files.values() for file in parts}) as running:
        yield running, Tables(FileStore(running, files))
    if sources.state(source) != before:
        raise TableError(f"The tables in {path} changed while they were read. They will be read again.")
