"""The sets of patients that a site has ever released sums over, as sketches."""

import json
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedeffect.site.database import Database
from fedeffect.site.sketch import BUCKETS, Sketch

RECENT = 192
"""How many of the latest arms, of cohorts and subgroups, are kept whole to be searched in combination."""

_PAGE = 4096


@dataclass(frozen=True, eq=False)
class Released:
    """A group of patients; or, `within` a named group, those with an outcome defined on `columns`."""

    sketch: Sketch
    within: bytes = b""
    columns: tuple[str, ...] = ()


@dataclass(frozen=True, eq=False)
class Clearance:
    """Leave to answer a study, and what must be remembered before its first summary goes out."""

    key: str
    withheld: frozenset[str]
    sets: tuple[Released, ...] = ()
    arms: tuple[Sketch, ...] = ()


class History:
    def __init__(self, database: Database) -> None:
        self._database = database

    def clearance(self, key: str) -> Clearance | None:
        """The clearance under which the same conditions on the same rows were answered before."""
        withheld = self._database.value("SELECT withheld FROM clearances WHERE key = ?", key)
        return None if withheld is None else Clearance(key, frozenset(json.loads(withheld)))

    def holds(self, candidate: Released) -> bool:
        query = "SELECT 1 FROM sets WHERE within = ? AND size IN (?, ?) AND name = ?"
        below = int(candidate.sketch.size - 0.5)  # a float sum may land on either side of a whole number
        return bool(self._database.value(query, candidate.within, below, below + 1, candidate.sketch.name))

    def of_similar_size(
        self, candidate: Released, patients: int
    ) -> Iterator[tuple[NDArray[np.uint8], list[str]]]:
        """Marks and columns (as JSON) of every set that could be within `patients`, a page at a time."""
        query = (
            "SELECT size, name, marks, columns FROM sets "
            "WHERE within = ? AND (size, name) > (?, ?) AND size <= ? ORDER BY size, name LIMIT ?"
        )
        size = int(candidate.sketch.size)
        after = (size - patients - 1, b"")
        while page := self._database.rows(query, candidate.within, *after, size + patients + 1, _PAGE):
            marks = np.frombuffer(b"".join(row[2] for row in page), np.uint8)
            yield marks.reshape(-1, BUCKETS), [row[3] for row in page]
            after = page[-1][:2]

    def recent(self) -> list[NDArray[np.int64]]:
        rows = self._database.rows("SELECT weights FROM recent_sets ORDER BY rowid")
        return [np.frombuffer(weights, "<i8") for (weights,) in rows]

    def record(self, clearance: Clearance) -> None:
        if not clearance.sets:
            return
        sets = [
            (s.within, int(s.sketch.size), s.sketch.name, json.dumps(s.columns), s.sketch.marks.tobytes())
            for s in clearance.sets
        ]
        arms = [(arm.name, arm.weights.astype("<i8").tobytes()) for arm in clearance.arms]
        with self._database.transaction() as database:
            database.executemany("INSERT OR IGNORE INTO sets VALUES (?, ?, ?, ?, ?)", sets)
            database.executemany("INSERT OR REPLACE INTO recent_sets VALUES (?, ?)", arms)
            database.execute(
                "DELETE FROM recent_sets WHERE rowid NOT IN "
                "(SELECT rowid FROM recent_sets ORDER BY rowid DESC LIMIT ?)",
                (RECENT,),
            )
            withheld = json.dumps(sorted(clearance.withheld))
            database.execute("INSERT OR IGNORE INTO clearances VALUES (?, ?)", (clearance.key, withheld))
