"""A numeric column as its few distinct values, and each row's place among them.

Ages, scores and laboratory results are recorded to a fixed precision. So a study can encode a few hundred
values and look each row up, which takes a fifth of the time of encoding every row.
"""

from dataclasses import dataclass
from pathlib import Path

import numpy as np

from fedeffect import checked
from fedeffect.estimation.cohort.common import Common, read_into
from fedeffect.exact.maths import Floats
from fedeffect.exact.random import GOLDEN
from fedeffect.exact.rows import Shorts
from fedeffect.study.table import Labels, Table

MOST_VALUES = 8192
_SLOT_BITS = 18


@dataclass(frozen=True)
class Distinct:
    values: Floats
    _places: Path

    @classmethod
    def of(cls, column: str, common: Common) -> "Distinct | None":
        """None unless `prepare` has found the column suitable."""
        listing = common.path("values", column)
        values = checked.read(listing).view(np.float64) if listing.exists() else np.zeros(0)
        return cls(values, common.path("places", column)) if len(values) else None

    def read(self, start: int, places: Shorts) -> None:
        read_into(places, self._places, start * places.itemsize)


class _Unsuitable(Exception):
    pass


def prepare(column: str, table: Table, common: Common) -> None:
    """The list of values is written last. It is empty for a column of text, or one with too many."""
    if (listing := common.path("values", column)).exists():
        return
    found: dict[int, int] = {0: 0}  # each value's bits, to its place
    likely = np.zeros(1 << _SLOT_BITS, np.intp)  # by a hash of those bits

    def places(start: int, stop: int) -> Shorts:
        if isinstance(values := table.read(column, start, stop), Labels):
            raise _Unsuitable
        bits = values.view(np.uint64)
        slots = (bits * GOLDEN >> np.uint64(64 - _SLOT_BITS)).view(np.int64)
        place = likely.take(slots)
        missed = np.flatnonzero(np.fromiter(found, np.uint64).take(place) != bits)
        others, which = np.unique(bits[missed], return_inverse=True)
        numbered = [found.setdefault(value, len(found)) for value in others[: MOST_VALUES + 1].tolist()]
        if len(found) > MOST_VALUES:
            raise _Unsuitable
        likely[slots[missed]] = place[missed] = np.array(numbered, np.intp)[which]
        return place.astype(np.int16)

    try:
        common.write(common.path("places", column), places)
    except _Unsuitable:
        found.clear()
    common.write(listing, lambda start, _: np.fromiter(() if start else found, np.uint64))
