"""A compiled cohort on disk. It never changes, and every read is checked against what was written."""

import bisect
import datetime
from collections.abc import Mapping
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from fedeffect.data.omop import history
from fedeffect.data.omop.manifest import ENTRY, FORMAT, PRIOR, CohortManifest
from fedeffect.exact.message import canonical_json, sha256
from fedeffect.exact.random import Keys
from fedeffect.study.omop import columns
from fedeffect.study.omop.events import Choices, Events
from fedeffect.study.table import Kind, Labels, Listed, Values, fold
from fedeffect.support import checked
from fedeffect.support.caching import cached_property

FILES = ("keys", "dense", "sparse", "members", *history.FILES)

_WHOLE_ENTRIES = 1 << 15  # a column with no more is read whole, which costs less than searching it
_PIECE_BYTES = 1 << 22


class StoredCohort:
    """An `events.CohortTable`. Its `version` is a hash of the rows, and must never leave the site."""

    def __init__(self, folder: Path, has_history: bool = True) -> None:
        """Raises `Damaged`. Without its history, only the folder's name can tell its version."""
        self.folder = folder
        self.has_history = has_history
        try:
            manifest = msgspec.json.decode(checked.read(folder / "manifest").data, type=CohortManifest)
        except msgspec.DecodeError:
            raise checked.Damaged(folder) from None
        if manifest.format != FORMAT:
            raise checked.Damaged(folder)
        self.manifest = manifest
        self.rows = manifest.rows
        self.provenance = manifest.provenance
        self.extract_date = manifest.extract_date
        files = [file for file in FILES if has_history or file != "history"]
        self._sums = {file: checked.Checksums.stored_in(folder / file) for file in files}
        undated = msgspec.structs.replace(manifest, extract_date=datetime.date.min, rules=msgspec.UNSET)
        hashes = [sha256(each.blocks) for each in self._sums.values()]
        self.version = sha256(canonical_json([undated, hashes])) if has_history else folder.name
        design = manifest.design
        self.history = history.StoredHistory(folder, self._sums, len(design.windows))
        usable = [name for name in design.named if name not in manifest.problems]
        numbers = [*manifest.dense, columns.FOLLOWED, *filter(columns.measured, manifest.sparse)]
        numbers += [column for name in usable for column in design.columns_of(name)]
        self._levels = {columns.SEX: columns.SEXES, **(manifest.levels or {})}
        self.kinds: Mapping[str, Kind] = {
            name: "text" if name in self._levels else "number" for name in numbers
        }
        self._first_days = {*map(columns.first_day_of, design.counting or design.outcomes)}
        self._timed = {columns.days_to(outcome): outcome for outcome in design.outcomes}

    def keys(self, start: int, stop: int) -> Keys:
        return self._read("keys", np.dtype(np.uint64), start, min(stop, self.rows))

    def read(self, column: str, start: int, stop: int) -> Values:
        column = fold(column)
        stop = max(min(stop, self.rows), start)
        design = self.manifest.design
        if column in self._levels:
            return Labels(self._dense(column, start, stop).astype(np.int32), self._levels[column])
        if column in self.manifest.dense:
            return self._dense(column, start, stop)
        if column == columns.FOLLOWED:
            return (self._dense(columns.DAYS_AT_RISK, start, stop) > design.landmark).astype(np.float64)
        if column == columns.NO_PRIOR_OUTCOME:
            return (self._sparse(design.outcomes[0], start, stop, 0) != PRIOR).astype(np.float64)
        if column == columns.NO_OUTCOME_BY_DAY_0:
            return self._sparse(column, start, stop, 1)
        if column in design.outcomes:
            days = self._sparse(column, start, stop, 0)
            return np.where(days == PRIOR, np.nan, days > 0)
        if column in self._timed:
            days = self._sparse(self._timed[column], start, stop, 0)
            return np.where(days > 0, days, self._dense(columns.DAYS_AT_RISK, start, stop))
        lookback = design.lookbacks.get(column)
        if column in self._first_days:
            return self._sparse(column, start, stop, np.nan)
        is_value = lookback.take == "latest" if lookback else columns.measured(column)
        values = self._sparse(column, start, stop, np.nan if is_value else 0)
        if lookback and column in design.counting:
            days, died = self.at_risk(start, stop)
            is_settled = died | ((values > 0) & (lookback.take == "any"))
            values[(days < lookback.days[1]) & ~is_settled] = np.nan
        return values

    def flag(self, column: str, start: int, stop: int) -> NDArray[np.bool_] | None:
        return None

    def listed(self, column: str) -> Listed | None:
        return None

    def events(self, outcome: str, start: int, stop: int) -> Events | None:
        if outcome not in self.kinds:
            return None
        entries = self._entries(outcome, start, stop)
        rows = entries["row"].astype(np.intp) - start
        is_prior = entries["value"] == PRIOR
        return Events(rows[~is_prior], entries["value"][~is_prior].astype(np.float64), rows[is_prior])

    def at_risk(self, start: int, stop: int) -> tuple[NDArray[np.float64], NDArray[np.bool_]]:
        return self._dense(columns.DAYS_AT_RISK, start, stop), self._dense(columns.DIED, start, stop) == 1

    def choices(self) -> Choices:
        last, discharged, ending, started = (
            self._dense(name, 0, self.rows).astype(np.int8) for name in (*columns.CHOICES, columns.TREATED)
        )
        return Choices(last, discharged, ending, started == 1)

    def at_choices(self, measurement: str, start: int, stop: int) -> NDArray[np.float64]:
        return self._sparse(measurement, self.rows + start, self.rows + stop, np.nan)

    def measurements(self) -> dict[str, int]:
        return self._measured

    @cached_property
    def _measured(self) -> dict[str, int]:
        spans = {column: span for column, span in self.manifest.sparse.items() if columns.measured(column)}
        if self._patients is None and not self.manifest.design.grace:
            return {column: stop - start for column, (start, stop) in spans.items()}
        rows = ((column, self._read("sparse", ENTRY, *span)["row"]) for column, span in spans.items())
        return {column: len(self.patients_of(each[each < self.rows])) for column, each in rows}

    def patients_of(self, rows: NDArray[np.integer]) -> NDArray[np.integer]:
        """A number for each patient who has one of these rows."""
        return rows if self._patients is None else np.unique(self._patients[rows])

    @cached_property
    def _patients(self) -> NDArray[np.int32] | None:
        """Of each row, unless nobody has two."""
        keys = self.keys(0, self.rows)
        is_new = np.append(True, keys[1:] != keys[:-1])
        return None if is_new.all() else is_new.cumsum(dtype=np.int32)

    def members(self, name: str) -> NDArray[np.int64]:
        """The concepts to which a set resolves here."""
        return self._read("members", np.dtype(np.int64), *self.manifest.members.get(name, (0, 0)))

    def verify(self) -> None:
        """Reads every file. Raises `Damaged`."""
        for file, sums in self._sums.items():
            for start in range(0, sums.size, _PIECE_BYTES):
                sums.read(self.folder / file, start, min(_PIECE_BYTES, sums.size - start))

    def _dense(self, column: str, start: int, stop: int) -> NDArray[np.float64]:
        first = self.manifest.dense.index(column) * self.rows
        return self._read("dense", np.dtype(np.float32), first + start, first + stop).astype(np.float64)

    def _sparse(self, column: str, start: int, stop: int, others: float) -> NDArray[np.float64]:
        entries = self._entries(column, start, stop)
        values = np.full(stop - start, others, np.float64)
        values[entries["row"] - start] = entries["value"]
        return values

    def _entries(self, column: str, start: int, stop: int) -> NDArray[np.void]:
        first, last = self.manifest.sparse.get(column, (0, 0))
        if last - first > _WHOLE_ENTRIES:

            def row_at(place: int) -> int:
                return int(self._read("sparse", ENTRY, place, place + 1)["row"][0])

            first = bisect.bisect_left(range(last), start, first, key=row_at)
            last = min(last, first + stop - start)
        entries = self._read("sparse", ENTRY, first, last)
        return entries[slice(*np.searchsorted(entries["row"], [start, stop]))]

    def _read(self, file: str, kind: np.dtype[Any], start: int, stop: int) -> NDArray[Any]:
        width = kind.itemsize
        return self._sums[file].read(self.folder / file, start * width, (stop - start) * width).view(kind)
