"""What a hospital's bars take out of its tables. `bars` works them out, and `tables` applies them."""

from dataclasses import dataclass, field

import numpy as np
from numpy.typing import NDArray

from fedeffect.data.omop import cdm
from fedeffect.data.omop.arrays import Whole

DECIDING = ("result", "unit", "type", "status")
"""A record is barred if one of these fields holds a barred concept."""
BLANKED = ("sex", "race", "ethnicity", "cause", *cdm.DESTINATIONS)
"""These are read as blank instead, since the patient, her death and her stay are not what is barred."""


def _none() -> Whole:
    return np.zeros(0, np.int64)


@dataclass(frozen=True)
class Bars:
    listed: tuple[int, ...] = ()
    """As the policy has them."""
    standard: Whole = field(default_factory=_none)
    """Those, and their descendants."""
    concepts: Whole = field(default_factory=_none)
    """The same, and every code that maps to one of them, also as its value."""
    spared: frozenset[tuple[int, int]] = frozenset()
    """Each barred code that also maps to another concept, with that one. Its record of that stays."""

    def take_out(self, stored: Whole, source: Whole, concept: Whole) -> NDArray[np.bool_]:
        """Whether each record is barred, from the two codes that it holds and the concept that it means."""
        is_barred = np.isin(concept, self.concepts)
        for codes in (stored, source):
            for at in np.flatnonzero(np.isin(codes, self.concepts) & ~is_barred):
                is_barred[at] = (codes[at], concept[at]) not in self.spared
        return is_barred
