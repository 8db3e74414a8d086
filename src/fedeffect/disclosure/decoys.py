"""Decoys, which hide the few patients whom a study leaves out for having had its main outcome.

Studies of one cohort with different main outcomes differ by just those patients, and a week of ordinary work
averages the noise away. So a few other patients count for a quarter more or less in the main outcome's sums.
They are the same in every study of that outcome, and no number of studies averages them away.
journal/budget-over-many-cohorts.md has the trials.
"""

from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact.random import Keys, hash64, mix
from fedeffect.messages.protocol import SMALLEST_CELL
from fedeffect.study.model import Question
from fedeffect.study.omop.events import CohortTable
from fedeffect.study.other_outcomes import other_outcomes

PARTS = 4
"""A decoy counts for one part in so many more or less. There are about the square of that, so together they
move a count by about one patient."""


@dataclass(frozen=True)
class Decoys:
    outcome: int  # the hash of its concepts
    share: float  # of the patients

    @classmethod
    def of(cls, question: Question, table: CohortTable) -> "Decoys | None":
        """None where those who are left out hide each other. A study of one outcome has none either, since
        its models leave them out too."""
        events = table.events(question.outcome, 0, table.rows)
        if events is None or len(events.excluded) >= SMALLEST_CELL or not other_outcomes(question):
            return None
        return cls(table.provenance.set_hashes[question.outcome], PARTS**2 / max(table.rows, PARTS**2))

    @property
    def variance(self) -> float:
        """Of what any one patient counts for."""
        return self.share / PARTS**2

    def signs(self, site: str, keys: Keys) -> NDArray[np.int64]:
        """1 or -1 for a decoy, and 0 for any other patient. No patient's key leaves the site."""
        draws = mix(keys, hash64("decoys", site, self.outcome))
        is_decoy = draws >> np.uint64(11) < np.uint64(self.share * 2**53)
        return np.where(draws & np.uint64(1), 1, -1) * is_decoy
