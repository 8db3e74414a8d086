"""Holds each patient's contribution within its bound, where some have many rows. A pilot also counts them."""

from dataclasses import dataclass, field

import numpy as np

from fedeffect.exact.maths import Floats, floats
from fedeffect.exact.row_sums import Whole, rounded, summed
from fedeffect.messages.score.pilot import RUNGS, standing
from fedeffect.messages.score.plan import Measure, SumKind
from fedeffect.scoring.totals.weighted import Named, WeightedRows

_SLIGHT = 1 / 16  # of the least limit


@dataclass(frozen=True)
class Contributions:
    measure: Measure
    rows: WeightedRows
    _counts: Whole = field(default_factory=lambda: np.zeros((len(SumKind), 2, len(RUNGS)), np.int64))

    def kept(self, kind: SumKind, terms: Floats) -> Floats:
        """The share of each row that may count, if it would add these `terms` to each of one or two sums."""
        contributions = self._of(terms)
        if len(terms) == 2:  # the square of their difference is sent too
            wider = np.argmax(self.measure.least_sum_bounds[kind])
            contributions[wider] = np.maximum(contributions[wider], self._of(terms[1] - terms[0]))
        self._count(kind, contributions)
        return self._within(kind, contributions)

    def kept_in_own_arm(self, kind: SumKind, terms: Floats) -> Floats:
        """The same, for a sum of weights. To cut frequent patients in just the arm that has few of them
        would confound it, so one who is never in an arm is measured as if she were."""
        rows = self.rows
        contributions = self._of(terms * rows.arms)
        if self.measure.plan.is_pilot:
            is_ever_in = rows.by_patient(rows.arms * 1) > 0
            self._count(
                kind, np.where(is_ever_in, contributions, self._of(terms * rows.crossing * ~rows.arms))
            )
        return self._within(kind, contributions)

    @property
    def sums(self) -> Named:
        return {"swings": self._counts.ravel()} if self.measure.plan.is_pilot else {}

    def _of(self, terms: Floats) -> Floats:
        """Each patient's rows are added in their own order, which no block changes."""
        patient = self.rows.patient
        sums = floats([np.bincount(patient, each) for each in np.atleast_2d(terms)])
        return np.abs(sums if terms.ndim > 1 else sums[0])

    def _count(self, kind: SumKind, contributions: Floats) -> None:
        if self.measure.plan.is_pilot:
            for arm, relative in enumerate(
                contributions / self.measure.least_sum_bounds[kind, : len(contributions), None]
            ):
                self._counts[kind, arm] = summed(rounded(standing(relative[relative > _SLIGHT])))

    def _within(self, kind: SumKind, contributions: Floats) -> Floats:
        limits = self.measure.sum_bounds[kind, :, None]
        shares: Floats = (limits / np.maximum(contributions, limits)).min(axis=0)
        return shares[self.rows.patient]
