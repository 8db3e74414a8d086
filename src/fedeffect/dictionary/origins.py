"""What a site knows of how a column was stored, which its values no longer show."""

from collections.abc import Mapping
from typing import Literal

import numpy as np
from msgspec import Struct
from numpy.typing import ArrayLike

from fedeffect.dictionary.usual_codes import NAMEABLE_CODES
from fedeffect.exact.maths import Floats
from fedeffect.study.computing import as_written
from fedeffect.study.table import Table, to_precision


class Origin(Struct, frozen=True, omit_defaults=True):
    scale: float = 1.0
    """The factor by which the hospital's numbers were converted."""
    clock: Literal["UTC", "unstated"] | None = None
    """For dates with times of day, unless they state a local zone."""

    def scaled(self, written: ArrayLike) -> Floats:
        """What the table holds where the hospital wrote these numbers."""
        return to_precision(as_written(np.asarray(written, np.float64)) * self.scale).astype(np.float64)

    def unscaled(self, values: Floats) -> Floats:
        """As the hospital wrote them: the usual codes exactly, and other numbers nearly."""
        if self.scale in (0, 1):
            return values
        written = values / self.scale
        codes = to_precision(NAMEABLE_CODES)
        held = self.scaled(codes)
        for at in np.flatnonzero(np.isin(held, values)):
            written[values == held[at]] = codes[at]
        return written


def origin_of(stored: Table, column: str) -> Origin:
    """Only a table that was read from a source has `origins`."""
    origins: Mapping[str, Origin] = getattr(stored, "origins", {})
    return origins.get(column, Origin())
