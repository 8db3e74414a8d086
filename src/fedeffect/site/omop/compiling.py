"""What the process that compiles a site's cohorts is asked to do. It imports little, to start sooner."""

from collections.abc import Hashable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from fedeffect.data.omop.manifest import Access, Allowance
from fedeffect.data.omop.store import Index, Store
from fedeffect.data.sources.source import Source
from fedeffect.site.tasks.killable import Lost
from fedeffect.site.tasks.workspaces import RELEASE
from fedeffect.study.omop.design import Design

_last: dict[Path, Store] = {}  # with the arrays that it has read


@dataclass(frozen=True)
class Compilation:
    release: str
    source: Source
    design: Design
    access: Access
    allowance: Allowance
    folder: Path
    stored: Path
    index: Index
    counts: dict[Hashable, Any]

    def run(self) -> dict[Hashable, Any]:
        """Fills the `folder`. Gives the store's counts, with those that this cohort has added."""
        global _last
        from fedeffect.data.omop import compiler  # a site of a flat table never loads DuckDB

        if self.release != RELEASE:
            raise Lost("fedeffect was upgraded under the running site. Restart the site.")
        store = _last.get(self.stored) or Store(self.stored, self.index)
        _last, store.counts = {self.stored: store}, self.counts
        compiler.compile_cohort(self.source, self.design, self.access, self.allowance, self.folder, store)
        return store.counts
