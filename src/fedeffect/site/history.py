"""The sets of patients that a site has ever released sums over, as sketches."""

import json
from collections.abc import Iterator
from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from fedeffect.site.database import Database
from fedeffect.site.sketch import BUCKETS, Sketch

RECENT = 192
"""How many of the latest arms on each shelf are kept whole, to be searched in combination."""

_PAGE = 4096


def recorded_shelf(column: str) -> bytes:
    return f"recorded of {column}".encode()


def events_shelf(column: str) -> bytes:
    return f"events of {column}".encode()


@dataclass(frozen=True, eq=False)
class Released:
    """A set of patients, which is compared only with others `within` the same shelf.

    Plain groups are on the unnamed shelf. The rule that fills a shelf decides what its `labels` say.
    """

    sketch: Sketch
    within: bytes = b""
    labels: tuple[str, ...] = ()


@dataclass(frozen=True, eq=False)
class Clearance:
    """Leave to answer a study, and what must be remembered before its first summary goes out."""

    key: str
    withheld: frozenset[str]
    sets: tuple[Released, ...] = ()
    arms: tuple[Released, ...] = ()
    repeats: dict[str, int] = field(default_factory=dict)
    """See `site.losses`."""


class History:
    def __init__(self, database: Database) -> None:
        self._database = database

    def clearance(self, key: str) -> Clearance | None:
        """The clearance under which the same conditions on the same rows were answered before."""
        withheld = self._database.value("SELECT withheld FROM clearances WHERE key = ?", key)
        if withheld is None:
            return None
        repeats = self._database.value("SELECT counts FROM repeats WHERE key = ?", key) or "{}"
        return Clearance(key, frozenset(json.loads(withheld)), repeats=json.loads(repeats))

    def outcome_columns(self) -> set[str]:
        """Every column that a released outcome, negative control or follow-up has read."""
        prefix, query = recorded_shelf(""), "SELECT DISTINCT within FROM recent_sets"
        shelves = (shelf for (shelf,) in self._database.rows(query) if shelf.startswith(prefix))
        return {shelf.removeprefix(prefix).decode() for shelf in shelves}

    def holds(self, candidate: Released) -> bool:
        query = "SELECT 1 FROM sets WHERE within = ? AND size IN (?, ?) AND name = ?"
        below = int(candidate.sketch.size - 0.5)  # a float sum may land on either side of a whole number
        return bool(self._database.value(query, candidate.within, below, below + 1, candidate.sketch.name))

    def of_similar_size(
        self, candidate: Released, patients: int
    ) -> Iterator[tuple[NDArray[np.uint8], list[str]]]:
        """Marks and labels (as JSON) of every set that could be within `patients`, a page at a time."""
        query = (
            "SELECT size, name, marks, labels FROM sets "
            "WHERE within = ? AND (size, name) > (?, ?) AND size <= ? ORDER BY size, name LIMIT ?"
        )
        size = int(candidate.sketch.size)
        after = (size - patients - 1, b"")
        while page := self._database.rows(query, candidate.within, *after, size + patients + 1, _PAGE):
            marks = np.frombuffer(b"".join(row[2] for row in page), np.uint8)
            yield marks.reshape(-1, BUCKETS), [row[3] for row in page]
            after = page[-1][:2]

    def recent(self, within: bytes) -> list[tuple[NDArray[np.int64], list[str]]]:
        """Weights and labels of a shelf's latest arms, oldest first."""
        query = "SELECT weights, labels FROM recent_sets WHERE within = ? ORDER BY rowid"
        rows = self._database.rows(query, within)
        return [(np.frombuffer(weights, "<i8"), json.loads(labels)) for weights, labels in rows]

    def record(self, clearance: Clearance) -> None:
        if not clearance.sets:
            return
        sets = [
            (s.within, int(s.sketch.size), s.sketch.name, json.dumps(s.labels), s.sketch.marks.tobytes())
            for s in clearance.sets
        ]
        arms = [
            (arm.within, arm.sketch.name, json.dumps(arm.labels), arm.sketch.weights.astype("<i8").tobytes())
            for arm in clearance.arms
        ]
        with self._database.transaction() as database:
            database.executemany("INSERT OR IGNORE INTO sets VALUES (?, ?, ?, ?, ?)", sets)
            database.executemany("INSERT OR REPLACE INTO recent_sets VALUES (?, ?, ?, ?)", arms)
            database.executemany(
                "DELETE FROM recent_sets WHERE rowid IN "
                "(SELECT rowid FROM recent_sets WHERE within = ? ORDER BY rowid DESC LIMIT -1 OFFSET ?)",
                [(within, RECENT) for within in {arm.within for arm in clearance.arms}],
            )
            withheld = json.dumps(sorted(clearance.withheld))
            database.execute("INSERT OR IGNORE INTO clearances VALUES (?, ?)", (clearance.key, withheld))
            if clearance.repeats:
                repeats = json.dumps(clearance.repeats)
                database.execute("INSERT OR IGNORE INTO repeats VALUES (?, ?)", (clearance.key, repeats))
