"""The final sparse model, which gives the dense learner more covariates: its scores, and the breadth."""

from dataclasses import dataclass
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from ....exact.maths import Floats
from ....exact.message import Message
from ....exact.rows import Shorts
from ....exact.sparse import SparseFlags
from ....exact.typed_message import from_message, to_message
from ....messages.learner.problem import CODE_LIMIT, CODE_UNIT
from ....messages.learner.sparse.columns import Histories, breadth
from ....messages.learner.sparse.request import COEFFICIENT_UNIT

_KEY = "sparse_model"


class NamedFlag(NamedTuple):
    place: int  # among those that are checked
    concept: int
    name: str
    common_among: str  # the domain under which the baseline table lists it, if it does


@dataclass(frozen=True, eq=False)
class SparseModel:
    """All that a site needs to score its patients' histories, even if it missed every round."""

    histories: Histories
    checked: NDArray[np.int32]
    """The flags that are common enough for their balance to be measured, in rising order."""
    shares: NDArray[np.int32]  # of the patients who have each of those, in SHARE_UNITs
    coefficients: NDArray[np.int16]  # (models, flags), in COEFFICIENT_UNITs
    centres: Floats  # (models + 1,)
    scales: Floats
    penalty: float = 0.0
    """The propensity model's, on the sum of its coefficients' sizes. It is 0 if nothing could be fitted."""
    information: float = 0.0
    """The sum of e (1 - e) over the rows that were fitted, for their propensities e."""
    optimism: float = 0.0
    """The slope that chance alone gives the propensity's score on those rows."""
    named: tuple[NamedFlag, ...] = ()

    def message(self) -> Message:
        return to_message(self, _KEY)

    @classmethod
    def of(cls, message: Message) -> "SparseModel | None":
        return from_message(message, _KEY, cls) if _KEY in message.meta else None

    def codes(self, flags: SparseFlags) -> Shorts:
        """(models + 1, rows)."""
        scores = flags.row_sums(self.coefficients.astype(np.int64)) * COEFFICIENT_UNIT
        standard = (np.array([*scores, breadth(flags)]) - self.centres[:, None]) / self.scales[:, None]
        return np.rint(standard * CODE_UNIT).clip(-CODE_LIMIT, CODE_LIMIT).astype(np.int16)
