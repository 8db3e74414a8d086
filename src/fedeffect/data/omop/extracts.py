"""Copies of the events that one design read, from which the next with one of its arms reads instead.

A screen of six drugs then scans the site's tables for each drug, and not for each of 15 pairs.
"""

from pathlib import Path

from fedeffect.data.omop import cdm
from fedeffect.data.omop.engine import Engine, quoted
from fedeffect.data.omop.tables import Among, Store, Tables
from fedeffect.exact.message import sha256

EXPOSED = ("SELECT person FROM exposed WHERE is_first", "SELECT person FROM exposed WHERE NOT is_first")
"""The groups of people from whose extracts any part of a cohort is read."""


class Extracts(Tables):
    """Gives the same rows as `Tables`. The folder must serve one state of the source, and go if a use fails.

    Each extract is a DuckDB file, whose blocks have checksums. It is named after the ids that chose its rows.
    """

    def __init__(self, store: Store, engine: Engine, folder: Path) -> None:
        super().__init__(store)
        self._engine = engine
        self._folder = folder

    def read(self, table: cdm.CdmTable, among: Among | None = None) -> str:
        if among is None or table not in cdm.EVENTS.values() or not self.has(table):
            return super().read(table, among)
        groups = among.groups or (among.query,)
        parts = []
        for place, group in enumerate(groups):
            is_new = "".join(f" AND {among.field} NOT IN ({earlier})" for earlier in groups[:place])
            parts.append(f"FROM {self._extract(table, Among(among.field, group))} WHERE true{is_new}")
        return f"({' UNION ALL '.join(parts)})"

    def _extract(self, table: cdm.CdmTable, among: Among) -> str:
        ids = self._engine.arrays(f"SELECT DISTINCT id FROM ({among.query}) ids(id) ORDER BY id")["id"]
        name = f"{table.name}_{among.field}_{sha256(ids.tobytes())}"
        path = self._folder / name
        is_kept = path.exists()
        self._engine.run(f"ATTACH IF NOT EXISTS {quoted(str(path))} AS {name}")
        if not is_kept:
            rows = f"FROM {super().read(table, among)} WHERE {among.field} IN ({among.query})"
            self._engine.run(f"CREATE TABLE {name}.events AS {rows}; CHECKPOINT {name}")
        return f"{name}.events"
