"""What a continuous outcome's bounds cut, and what that means for the estimate.

Declared bounds define the outcome, so the result only says how many values they cut. Bounds from the profile
are meant to cut next to none. Every interval allows for what they may have cut.
"""

import math
from collections.abc import Iterator
from dataclasses import dataclass

import numpy as np

from ...combining.estimate.types import OutcomeBounds
from ...combining.totals.counts import least_shown
from ...disclosure.counts import least_sure
from ...exact.linalg import dot
from ...exact.maths import Z_95, Floats, log, ramp, total
from ...messages.cohort.distances import FAR_EDGES, FAR_STEP
from ...messages.cohort.encoding import Outcome
from ...messages.protocol import SMALLEST_CELL

_TO_SHOW, _TO_ALLOW = 2.0, 3.0
_TO_ALLOW_FAR = np.clip(3.5 + np.arange(len(FAR_EDGES)) / 2, 4.0, 6.0)
"""Standard deviations of a count's noise. The more that a false alarm costs, the more it takes."""
_SHORT_TAIL = 4.0
"""The standard deviations that default bounds reach at the least. A normal outcome loses nothing there."""
_NOT_HEAVIER, _HEAVIER = -0.8, 0.2
"""Log ratios of an arm's variance to the other's. Between them, the hidden tail comes to be allowed for in
that arm: journal/allowances-that-fade.md."""


@dataclass(frozen=True)
class Cut:
    """The network's noisy `distances.cut_counts` for one outcome, and the variance of the noise in each."""

    outcome: Outcome
    counts: Floats
    variance: float
    min_cell: int

    def allowances(self, rows: Floats, variances: Floats, noise: Floats) -> Floats:
        """How far below the difference, and how far above it, that of the uncut values may lie.

        Values that were surely cut are taken to be at their bins' ends, and all in the smaller arm. But a
        long tail always loses a few, whom the noise hides. The longer it is, the further beyond the bound
        they lie. They are unlikely to be in an arm whose patients' values have the far smaller of the
        `variances`, beyond the `noise` on those, since each one who is cut still counts at the bound.
        """
        if self.outcome.bounds_from != "profile":
            return np.zeros(2)
        low, high = self.outcome.standard_bounds
        widths = self._evident * self.counts[0] * FAR_EDGES[0] + dot(self._far(), FAR_EDGES * FAR_STEP)
        hidden = max(float(self.counts[0]), math.sqrt(self.variance))
        beyond = max(self.outcome.reach - _SHORT_TAIL, 0.0)
        in_arm = ramp(log((variances + _TO_SHOW * noise) / variances[::-1]), _NOT_HEAVIER, _HEAVIER)
        by_hidden = hidden * beyond / (total(rows) / 2) * (in_arm if high >= -low else in_arm[::-1])
        return np.maximum(widths * (high - low) / rows.min(), by_hidden)

    def bounds(self) -> OutcomeBounds:
        most = max(round(self.counts[0]), 0) + math.ceil(Z_95 * math.sqrt(self.variance))
        most = max(most, self.min_cell - 1) if self.min_cell > SMALLEST_CELL else most
        shown = round(self._sure(_TO_SHOW)[0])
        return OutcomeBounds(
            *self.outcome.bounds, self.outcome.bounds_from, shown if self._may_show(shown) else None, most
        )

    def warnings(self, name: str, *, is_main: bool = True) -> Iterator[str]:
        patients = max(self._sure(_TO_ALLOW)[0], total(self._far() * (self._sure(_TO_ALLOW)[1:] > 0)))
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

    @property
    def _evident(self) -> float:
        """From 0 to 1, as the count of all who were cut goes beyond the noise."""
        doubtful = _TO_SHOW * math.sqrt(self.variance)
        return float(ramp(self.counts[0], doubtful, least_sure(self.variance, _TO_ALLOW)))

    def _far(self) -> Floats:
        """The far bins' counts. Those that continue an evident tail fade in with little evidence. Any other's
        patients must be sure, and show in the count of all who were cut too, which has its own noise."""
        counts, deviation = self.counts[1:], math.sqrt(self.variance)
        likely = ramp(counts, _TO_SHOW * deviation, _TO_ALLOW * deviation + 1)
        in_tail = self._evident * np.append(likely[0], np.multiply.accumulate(likely[1:]))
        is_apart = (self._evident > 0) & (counts >= least_sure(self.variance, _TO_ALLOW_FAR))
        return counts * np.maximum(in_tail, is_apart)

    def _sure(self, deviations: float) -> Floats:
        """The counts, with 0 for each that noise could have made."""
        return np.where(self.counts >= least_sure(self.variance, deviations), self.counts, 0.0)
