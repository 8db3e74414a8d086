"""Reads events from copies of those that were asked for before, and scans the tables only for new ids.

So a screen of six drugs scans them five times, and a later study of those drugs not at all.
journal/omop-speed.md compares this with a sorted copy of everything.
"""

import secrets

import numpy as np
from numpy.typing import NDArray

from fedeffect.data.omop import cdm
from fedeffect.data.omop.engine import Engine, quoted
from fedeffect.data.omop.shelf import Extract, Parts, Shelf
from fedeffect.data.omop.store import Store
from fedeffect.data.omop.tables import Among, Tables

LEAST_ROWS = 1 << 18  # a smaller table is read as quickly as a copy is opened
MOST_SHARE = 0.15
"""Of the people. Copying more of their records costs more than scanning Parquet again."""
_DISK_SHARE = 0.25  # of `disk_mb`; a judgement


class Extracts(Tables):
    """Gives the same rows as `Tables`. Each extract is a DuckDB file, whose blocks have checksums."""

    def __init__(self, store: Store, engine: Engine, shelf: Shelf, copies: bool) -> None:
        """Unless it `copies`, it makes no new extract."""
        super().__init__(store)
        self._engine = engine
        self._shelf = shelf
        self._copies = copies
        self.counts = shelf.counts

    def read(self, table: cdm.CdmTable, among: Among | None = None) -> str:
        if among is None or table not in cdm.EVENTS.values() or sum(self.parts(table).values()) <= LEAST_ROWS:
            return super().read(table, among)
        parts = self.parts(table)
        column = table.name, among.field
        ids = self._engine.arrays(f"SELECT DISTINCT id FROM ({among.query}) ids(id)")["id"]
        extracts = self._shelf.lend(column, ids, parts, self._engine.folder())
        for extract in extracts:
            ids = ids[~np.isin(ids, extract.ids)]
        if len(ids) or not extracts:
            if not self._copies or (among.field == "person" and self._are_many(len(ids))):
                return super().read(table, among)
            extracts.append(self._made(table, Extract(column, ids, parts, _new_name())))
        queries = []
        for place, extract in enumerate(extracts):
            earlier = np.concatenate([ids[:0], *(each.ids for each in extracts[:place])])
            rows = self._rows(table, extract, parts)
            if len(repeated := extract.ids[np.isin(extract.ids, earlier)]):
                rows = f"FROM ({rows}) ANTI JOIN {self._listed(repeated)} ids ON ids.id = {among.field}"
            queries.append(rows)
        return f"({' UNION ALL '.join(queries)})"

    def _are_many(self, people: int) -> bool:
        [(everyone,)] = self._engine.rows(f"SELECT count(*) FROM {self.read(cdm.PERSON)}")
        return bool(people > MOST_SHARE * everyone)

    def _made(self, table: cdm.CdmTable, extract: Extract) -> Extract:
        file = self._engine.folder() / extract.name
        rows = super().read(table, self._among(extract))
        self._engine.run(f"ATTACH {quoted(str(file))} AS made")
        self._engine.run(f"CREATE TABLE made.events AS {rows}; CHECKPOINT made; DETACH made")
        self._shelf.add(extract, file, _DISK_SHARE * self._engine.disk_bytes)
        return extract

    def _rows(self, table: cdm.CdmTable, extract: Extract, parts: Parts) -> str:
        """With those of any parts that have been added since."""
        file = quoted(str(self._engine.folder() / extract.name))
        self._engine.run(f"ATTACH IF NOT EXISTS {file} AS {extract.name} (READ_ONLY)")
        rows = f"FROM {extract.name}.events"
        if added := parts.keys() - extract.parts.keys():
            files = tuple(file for file in self.store.files(table) if (file.name, file.checksum) in added)
            newer = Tables(self.store.only({table.name: files}))
            rows += f" UNION ALL FROM {newer.read(table, self._among(extract))}"
        return rows

    def _among(self, extract: Extract) -> Among:
        return Among(extract.column[1], f"FROM {self._listed(extract.ids)}")

    def _listed(self, ids: NDArray[np.int64]) -> str:
        name = _new_name()
        self._engine.put(name, {"id": ids})
        return name


def _new_name() -> str:
    return f"extract_{secrets.token_hex(12)}"
