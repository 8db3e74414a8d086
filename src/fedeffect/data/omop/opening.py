"""Opens a site's OMOP tables for queries."""

import tempfile
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path

from fedeffect.data.omop.engine import Engine, engine
from fedeffect.data.omop.loader import load
from fedeffect.data.omop.manifest import Allowance
from fedeffect.data.omop.store import Store
from fedeffect.data.omop.tables import Tables
from fedeffect.data.sources.source import Source


@contextmanager
def opened(tables: Store | Source, allowance: Allowance, spill: Path) -> Iterator[tuple[Engine, Tables]]:
    """A source is first loaded into a scratch folder beside `spill`."""
    with _loaded(tables, allowance, spill.parent) as store, engine(allowance, spill) as running:
        yield running, Tables(store, running)


@contextmanager
def _loaded(tables: Store | Source, allowance: Allowance, parent: Path) -> Iterator[Store]:
    if isinstance(tables, Store):
        yield tables
        return
    with tempfile.TemporaryDirectory(dir=parent) as folder:
        yield load(tables, Path(folder), allowance)[0]
