"""The cohort as the Map and Fit rounds see it; `disclosure/thinning.py` says why."""

from dataclasses import dataclass, replace

import numpy as np

from fedeffect.estimation.disclosure.thinning import is_kept
from fedeffect.estimation.nuisance.inputs import Derived, Problem, Rows
from fedeffect.estimation.protocol import Limits

_LARGEST_LABEL = 6.0
"""In standard deviations, so that no extreme cost draws the shared models towards its patient."""

_DECOYS = 40
"""Among so many, a lone event's traits are guessed in about 56%. See journal/shared-models-privacy.md."""


@dataclass(frozen=True)
class Thinned(Derived):
    """The patients left out have no known label. They are the same in every round with this seed."""

    share: float
    limits: Limits
    seed: int

    def read(self, start: int, stop: int) -> Rows:
        rows = self.cohort.read(start, stop)
        first_rows = start + np.maximum.accumulate(np.arange(len(rows.first)) * rows.first)
        known = rows.known & is_kept(first_rows, self.share, self.limits, self.seed)
        return replace(rows, known=known, labels=rows.labels.clip(-_LARGEST_LABEL, _LARGEST_LABEL))


def with_decoys(rows: Rows, start: int, cohort_rows: int, problem: Problem, limits: Limits) -> Rows:
    """A few secret rows have their yes-or-no labels reversed, so that a network singles out no event."""
    true = is_kept(
        start + np.arange(len(rows.first)), 1 - _DECOYS / cohort_rows, limits, ["decoy", problem.seed]
    )
    logistic = np.array([model.link == "logistic" for model in problem.models])[:, None]
    return replace(rows, labels=np.where(logistic & ~true, 1 - rows.labels, rows.labels))
