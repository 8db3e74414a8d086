"""What a continuous outcome's bounds cut, and what that means for the estimate.

Declared bounds define the outcome, so the result only says how many values they cut. Bounds from the profile
are meant to cut next to none. Every interval allows for what they may have cut.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from fedeffect.combining.estimate.types import OutcomeBounds
from fedeffect.combining.totals.counts import least_shown
from fedeffect.disclosure.counts import least_sure
from fedeffect.exact.linalg import dot
from fedeffect.exact.maths import Z_95, Floats, total
from fedeffect.messages.cohort.distances import FAR_EDGES, FAR_STEP
from fedeffect.messages.cohort.encoding import Outcome
from fedeffect.messages.protocol import SMALLEST_CELL

_TO_SHOW, _TO_ALLOW = 2.0, 3.0
_TO_ALLOW_FAR = np.minimum(4 + np.arange(len(FAR_EDGES)) / 2, 6.0)
"""Standard deviations of a count's noise. The more that a false alarm costs, the more it takes."""
_SHORT_TAIL = 4.0
"""The standard deviations that default bounds reach at the least. A normal outcome loses nothing there."""


@dataclass(frozen=True)
class Cut:
    """The network's noisy `distances.cut_counts` for one outcome, and the variance of the noise in each."""

    outcome: Outcome
    counts: Floats
    variance: float
    min_cell: int

    def allowance(self, rows: Floats) -> float:
        """How far cutting could move the mean of either arm, in standardised units.

        Values that were surely cut are taken to be at their bins' ends, and all in the smaller arm. But a
        long tail always loses a few, whom the noise hides. The longer it is, the further beyond the bound
        they lie.
        """
        if self.outcome.bounds_from != "profile":
            return 0.0
        low, high = self.outcome.standard_bounds
        widths = self._sure(_TO_ALLOW)[0] + dot(self._far(), FAR_EDGES * FAR_STEP)
        hidden = max(float(self.counts[0]), math.sqrt(self.variance))
        beyond = max(self.outcome.reach - _SHORT_TAIL, 0.0)
        return float(max(widths * (high - low) / rows.min(), hidden * beyond / (total(rows) / 2)))

    def bounds(self) -> OutcomeBounds:
        most = max(round(self.counts[0]), 0) + math.ceil(Z_95 * math.sqrt(self.variance))
        most = max(most, self.min_cell - 1) if self.min_cell > SMALLEST_CELL else most
        shown = round(self._sure(_TO_SHOW)[0])
        return OutcomeBounds(
            *self.outcome.bounds, self.outcome.bounds_from, shown if self._may_show(shown) else None, most
        )

    def warnings(self, name: str, *, is_main: bool = True) -> Iterator[str]:
        patients = max(self._sure(_TO_ALLOW)[0], total(self._far()))
        if not patients:
            return
        low, high = self.outcome.bounds
        meaning = "Every figure is for the outcome so limited."
        if self.outcome.bounds_from == "profile":
            key = "outcome_bounds" if is_main else f"secondary_bounds.{name}"
            meaning = f"The intervals allow for that. To narrow them, add `{key} = [lowest, highest]`."
        how_many = f"about {patients:,.0f}" if self._may_show(patients) else "a few"
        yield (
            f"For {how_many} patients, {name!r} lies outside {low:g} to {high:g} and counts as "
            f"the nearer bound. {meaning}"
        )

    def _may_show(self, patients: float | Floats) -> bool:
        return bool(patients >= least_shown(self.variance, self.min_cell))

    def _far(self) -> Floats:
        """The far bins' counts. Those that continue a sure tail need little evidence. Any other's patients
        must show in the count of all who were cut too, which has its own noise."""
        is_likely = self.counts > _TO_SHOW * math.sqrt(self.variance)
        is_in_tail = np.logical_and.accumulate(is_likely)[1:] & (self._sure(_TO_ALLOW)[0] > 0)
        is_apart = is_likely[0] & (self.counts[1:] >= least_sure(self.variance, _TO_ALLOW_FAR))
        return np.where(is_in_tail | is_apart, self.counts[1:], 0.0)

    def _sure(self, deviations: float) -> Floats:
        """The counts, with 0 for each that noise could have made."""
        return np.where(self.counts >= least_sure(self.variance, deviations), self.counts, 0.0)
