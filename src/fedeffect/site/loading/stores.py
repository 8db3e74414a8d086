"""The folder of a site's stores of OMOP tables. A study is pinned to its cohort, so one store is enough."""

import shutil
import tempfile
from collections.abc import Collection
from contextlib import suppress
from pathlib import Path

from fedeffect.data.omop.manifest import Access, Allowance
from fedeffect.data.omop.store import Store, held
from fedeffect.data.sources.source import Source
from fedeffect.site.tables.snapshots import Vet
from fedeffect.support.checked import Damaged
from fedeffect.support.disk import sync_path

_SCRATCH = "tmp"


class Stores:
    """Only the holder of the site's lock on loading may `build` or `prune`."""

    def __init__(self, folder: Path) -> None:
        self._folder = folder
        self._open: Store | None = None

    def open(self, version: str) -> Store | None:
        """None if it is gone or damaged."""
        store = self._open
        if not (store and store.version == version and store.folder.exists()):
            try:
                self._open = store = Store.open(self._folder / version)
            except Damaged:
                return None
        return store

    def doubt(self) -> None:
        """Deletes the open store if it is damaged."""
        if store := self._open:
            try:
                store.verify()
            except Damaged:
                self._open = None
                shutil.rmtree(store.folder, ignore_errors=True)

    def build(self, source: Source, access: Access, allowance: Allowance, vet: Vet) -> Store:
        """Keeps what `loader.load` gives, unless `vet` or a table that studies may read raises."""
        from fedeffect.data.omop import loader  # a site of a flat table never loads DuckDB

        self._folder.mkdir(parents=True, exist_ok=True, mode=0o700)
        for left in self._folder.glob(f"{_SCRATCH}*"):  # by a load that was killed
            shutil.rmtree(left)
        with tempfile.TemporaryDirectory(prefix=_SCRATCH, dir=self._folder) as parent:
            (folder := Path(parent, "store")).mkdir()
            new, state = loader.load(source, folder, allowance)
            new.check(access)
            vet(new.index.parts, state)
            target = self._folder / new.version
            self.open(new.version)
            self.doubt()
            if not self.open(new.version):
                for path in (*folder.iterdir(), folder):
                    sync_path(path)
                shutil.rmtree(target, ignore_errors=True)
                folder.rename(target)
        for path in (self._folder, self._folder.parent):
            sync_path(path)
        self._open = store = Store(target, new.index)
        return store

    def prune(self, keep: Collection[str]) -> bool:
        """False if one was left, since a cohort is being compiled from it."""
        others = [path for path in self._folder.glob("*") if path.name not in keep]
        for path in others:
            with suppress(BlockingIOError), held(path, alone=True):
                shutil.rmtree(path)
        return not any(path.exists() for path in others)
