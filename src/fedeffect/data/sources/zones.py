"""Keeps the instants of one row on one clock, so that their differences are the time that passed."""

from collections.abc import Iterable, Mapping
from dataclasses import dataclass, field
from typing import Any

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc

from fedeffect.data.sources import datetimes
from fedeffect.data.sources.cells import is_string
from fedeffect.data.sources.texts import as_text

_OFFSET = r"(?P<sign>[-+])(?P<hours>\d\d):?(?P<minutes>\d\d)?$"
_MINUTE = 60_000_000


def offsets(cells: Any) -> Any:
    """The minutes by which each stored cell's clock is ahead of UTC. Null where it states no zone."""
    if pa.types.is_dictionary(cells.type):
        return offsets(cells.dictionary).take(cells.indices)
    if getattr(cells.type, "tz", None):
        in_utc = datetimes.from_typed(cells.view(pa.timestamp(cells.type.unit)))
        ahead = pc.subtract(datetimes.from_typed(cells), in_utc).cast(pa.int64())
        return pc.divide(ahead, _MINUTE).cast(pa.int16())
    if not is_string(cells.type) or not pc.match_substring(cells.cast(pa.string()), ":").true_count:
        return pa.nulls(len(cells), pa.int16())
    texts = as_text(cells)
    sign, *parts = pc.extract_regex(texts, _OFFSET).flatten()
    hours, minutes = (pc.utf8_lpad(part, 1, "0").cast(pa.int16()) for part in parts)
    ahead = pc.add(pc.multiply(hours, 60), minutes).cast(pa.int16())
    ahead = pc.if_else(pc.equal(sign, "-"), pc.negate(ahead), ahead).fill_null(0)
    return pc.if_else(pc.match_substring_regex(texts, datetimes.ZONED), ahead, None)


@dataclass
class ClockTally:
    """The clocks on which one column's dates have been written so far."""

    stated: set[int] = field(default_factory=set)
    has_times: bool = False
    """A column of midnights holds dates, whatever zone it states."""

    def add(self, dates: Any, stored: Any) -> None:
        self.has_times |= bool((dates.drop_null().view(pa.int64()).to_numpy() % (1440 * _MINUTE)).any())
        self.stated.update(pc.unique(offsets(stored).filter(dates.is_valid())).drop_null().to_pylist())


def to_align(clocks: Mapping[str, ClockTally]) -> list[str]:
    """The columns of instants, unless all are on one clock. Those in local time come first."""
    instants = {name: each.stated for name, each in clocks.items() if each.stated and each.has_times}
    if len(instants) < 2 or len(set[int]().union(*instants.values())) < 2:
        return []
    return sorted(instants, key=lambda name: (instants[name] == {0}, name))


def rows_offsets(columns: Iterable[Iterable[Any]]) -> Any:
    """For each row, the offset of the first of these stored columns that has one."""
    found = (pa.concat_arrays([pa.array(np.zeros(0, np.int16)), *map(offsets, each)]) for each in columns)
    return pc.coalesce(*found)


def on_clock(dates: Any, stored: Any, wanted: Any) -> Any:
    minutes = pc.subtract(wanted, offsets(stored)).fill_null(0).cast(pa.int64())
    return pc.add(dates, pc.multiply(minutes, _MINUTE).cast(datetimes.TIME))
