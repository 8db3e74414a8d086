"""Rows with their weights in one population, and the limits on what one patient adds to a sum."""

from collections.abc import Iterable
from dataclasses import dataclass, replace
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.rows import Block, Places
from fedeffect.exact.fused import fused
from fedeffect.exact.maths import Floats, expit, floats, logit
from fedeffect.exact.row_sums import ONE, Whole
from fedeffect.learner.interface import Fitted, in_own_arm, members_of
from fedeffect.messages.learner.regressions import tilt
from fedeffect.messages.score.plan import Heaviest
from fedeffect.scoring.totals.intervals import NOBODY_LOST, Uncensored
from fedeffect.study.conditions import Mask
from fedeffect.study.model import Estimand
from fedeffect.support.caching import cached_property

_MOST_CROSSING = 10.0
_TINY = 2.0**-40
"""Less than any chance of treatment or any weight, even if a handful of a billion patients are treated."""

Named = dict[str, Whole]
"""Flat arrays of sums, by name."""


def added(terms: Iterable[Named]) -> Named:
    """A block lists clusters only up to the last that it holds, so its sums may be shorter."""
    totals: Named = {}
    for term in terms:
        for name, sums in term.items():
            if name not in totals:
                totals[name] = sums
                continue
            shorter, longer = sorted((totals[name], sums), key=len)
            totals[name] = longer.copy()
            totals[name][: len(shorter)] += shorter
    return totals


@dataclass(frozen=True)
class Retention:
    """For survival: a further weight in each fine interval, for being the kind of patient who is censored."""

    table: Floats  # (fine intervals, columns)
    columns: Places  # each row's
    most: Floats  # that each row's may be
    uncensored: Uncensored

    @classmethod
    def of(cls, table: Floats, uncensored: Uncensored = NOBODY_LOST) -> "Retention":
        return cls(table, np.arange(table.shape[1]), np.full(table.shape[1], np.inf), uncensored)

    def take(self, rows: Places) -> "Retention":
        return Retention(self.table, self.columns[rows], self.most[rows], self.uncensored)


@dataclass(frozen=True)
class WeightedRows:
    """Some patients' rows. The last axis of every array runs over the rows."""

    treated: Mask
    first: Mask  # a patient's first row
    clusters: NDArray[np.int32] | None
    inside: Mask
    members: Floats
    """How much each row counts in the population. It is h + h'(e) (T - e), which allows for e's being
    fitted."""
    weights: Floats
    """Each row's weight in its own arm."""
    propensity: Floats
    estimand: Estimand
    retention: Retention | None = None
    recording: Floats | None = None
    """(2, rows): each row's chance, in either arm, of having the outcome recorded."""

    @classmethod
    def of(cls, block: Block, fitted: Fitted, balanced_for: Estimand) -> "WeightedRows":
        propensity = np.clip(fitted.propensity, _TINY, 1 - _TINY)
        members = members_of(balanced_for, propensity, block.treated)
        inside = np.ones_like(block.treated)
        return cls(
            block.treated,
            block.first,
            block.clusters,
            inside,
            members,
            fitted.weights,
            propensity,
            balanced_for,
        )

    @cached_property
    def arms(self) -> Mask:
        """(2, rows): whether each row is a control, and whether it is treated."""
        return np.array([~self.treated, self.treated])

    @cached_property
    def has_repeats(self) -> bool:
        return not self.first.all()

    def retilting(self, estimand: Estimand) -> Floats:
        return tilt(self.propensity, estimand) / tilt(self.propensity, self.estimand)

    def restated(self, estimand: Estimand) -> "WeightedRows":
        members = members_of(estimand, self.propensity, self.treated) * self.inside
        return replace(
            self, members=members, weights=self.weights * self.retilting(estimand), estimand=estimand
        )

    def take(self, rows: Places) -> "WeightedRows":
        first = np.ones(len(rows), bool)
        if self.has_repeats:
            first[1:] = np.diff(self.patient[rows]) != 0
        return WeightedRows(
            self.treated[rows],
            first,
            None if self.clusters is None else self.clusters[rows],
            self.inside[rows],
            self.members[rows],
            self.weights[rows],
            self.propensity[rows],
            self.estimand,
            self.retention and self.retention.take(rows),
            None if self.recording is None else self.recording.take(rows, axis=1),
        )

    def or_in(self, other: "WeightedRows") -> "WeightedRows":
        """For a sum that compares two weightings, which may have matched different rows."""
        return replace(self, inside=self.inside | other.inside)

    def only(self, kept: Mask) -> "WeightedRows":
        if kept.all():
            return self
        inside = self.inside & kept
        return replace(self, inside=inside, members=self.members * kept, weights=self.weights * kept)

    @cached_property
    def patient(self) -> Places:
        return np.cumsum(self.first) - 1

    @cached_property
    def shares(self) -> Floats:
        """For each row, one over the number of its patient's rows."""
        return 1 / np.bincount(self.patient)[self.patient] if self.has_repeats else np.ones(len(self.first))

    def by_patient(self, whole_values: NDArray[Any]) -> NDArray[Any]:
        """Each patient's sum of whole numbers."""
        if not self.has_repeats:
            return whole_values
        return np.add.reduceat(whole_values, np.flatnonzero(self.first), axis=-1)

    def of_own_arm(self, pair: Floats) -> Floats:
        return in_own_arm(self.treated, pair[:, None])

    def room(self, sizes: Floats, furthest: Floats) -> Floats:
        """For each row, its arm's limit over the sum of its patient's `sizes` in that arm."""
        if self.has_repeats:  # her rows are added in their own order, which no block changes
            sizes = np.bincount(self._patient_in_arm, sizes)[self._patient_in_arm].astype(
                np.float64, copy=False
            )
        return _room(self.treated, sizes, furthest[:, None])

    def held(self, values: Floats, sizes: Floats, furthest: Floats) -> Floats:
        """The values, lowered in proportion where there is too little `room` for their sizes."""
        if not self.has_repeats and sizes.max(initial=_TINY) <= min(furthest):
            return values
        return values * np.minimum(self.room(sizes, furthest), 1.0)

    def share_within(self, most_rows: float) -> Floats | float:
        """For each row, the share of it that counts if no patient is to count for more rows than this."""
        if not self.has_repeats:
            return min(most_rows, 1.0)
        return np.minimum(most_rows / np.bincount(self.patient, self.inside).clip(1.0), 1.0)[self.patient]

    def weighted(self, weights: Floats | None) -> "WeightedRows":
        """With an outcome's own weights, if it has any."""
        return self if weights is None else replace(self, weights=weights)

    def shifted(self, shifts: Floats | None) -> "WeightedRows":
        """With so much added to each row's log odds of treatment."""
        if shifts is None:
            return self
        given = self.treated, self.inside, self.weights, self.propensity, self.recording, shifts
        propensity, members, weights = _shifted(*given, self.estimand)
        return replace(self, propensity=propensity, members=members, weights=weights)

    def recorded(self, chances: Floats) -> "WeightedRows":
        """With weights by which the rows that have an outcome recorded stand for those that do not."""
        return replace(self, weights=self.weights / self._own(chances), recording=chances)

    @cached_property
    def crossing(self) -> Floats:
        """The weight that each row would have in the other arm, over that in its own."""
        return np.minimum(self._own(self._unlimited[::-1]) / self._own(self._unlimited), _MOST_CROSSING)

    def represented(self, heaviest: Heaviest) -> Floats:
        """The share of patients like each row that both arms can stand for, with weights up to these."""
        return np.minimum(self.affordable(heaviest).min(axis=0), 1.0)

    def evened(self, heaviest: Heaviest) -> "WeightedRows":
        """Where one arm's weight would be too heavy, both arms are lowered alike, so they stay comparable."""
        affordable = self.affordable(heaviest)
        if affordable.min(initial=1.0) >= 1:
            return self
        whole = np.where(self._is_cut(heaviest), self._own(self._unlimited) * self.inside, self.weights)
        return replace(self, weights=whole * np.minimum(affordable.min(axis=0), 1.0))

    def limited(self, furthest: Floats) -> "WeightedRows":
        """With lower weights where a patient could move a sum of weights further than her arm's limit."""
        sizes = np.abs(self.weights)
        if self.retention is None:
            return replace(self, weights=self.held(self.weights, sizes, furthest))
        room = self.room(sizes, furthest)
        retention = replace(self.retention, most=np.minimum(self.retention.most, np.maximum(room, 1.0)))
        return replace(self, weights=self.weights * np.minimum(room, 1.0), retention=retention)

    def patients(self, among: Mask) -> Whole:
        """How many in each arm have a row among these, in units of 1 / ONE."""
        has_row = self.arms & among
        if self.has_repeats:
            has_row = np.zeros((len(among), 2), bool).T
            has_row.T.ravel()[self._patient_in_arm[among]] = True
        return np.array([np.count_nonzero(each) * int(ONE) for each in has_row])

    @cached_property
    def _patient_in_arm(self) -> Places:
        return 2 * self.patient + self.treated

    @cached_property
    def _unlimited(self) -> Floats:
        """The inverse probability weight that each row would have in either arm."""
        return _inverses(self.propensity, self.recording, self.estimand)

    def affordable(self, heaviest: Heaviest) -> Floats:
        """(2, rows): the most weight that each row could have in either arm, over what it would need."""
        of_row, of_patient = floats([heaviest.row, heaviest.patient])[..., None]
        shares = self.shares if self.has_repeats and not heaviest.has_room else 1.0
        return np.minimum(of_row, of_patient * shares) / self._unlimited

    def _is_cut(self, heaviest: Heaviest) -> Mask:
        """Whether a row is so heavy that the learner may have limited its weight."""
        return self._own(self._unlimited) > self.of_own_arm(floats(heaviest.row))

    def _own(self, by_arm: Floats) -> Floats:
        return in_own_arm(self.treated, by_arm)


@fused
def _room(treated: Mask, sizes: Floats, furthest: Floats) -> Floats:
    return in_own_arm(treated, furthest) / np.maximum(np.abs(sizes), _TINY)


@fused
def _inverses(propensity: Floats, recording: Floats | None, estimand: Estimand) -> Floats:
    weights = tilt(propensity, estimand) / np.stack([1 - propensity, propensity])
    return weights if recording is None else weights / recording


@fused
def _shifted(
    treated: Mask,
    inside: Mask,
    weights: Floats,
    propensity: Floats,
    recording: Floats | None,
    shifts: Floats,
    estimand: Estimand,
) -> tuple[Floats, Floats, Floats]:
    moved = np.clip(expit(logit(propensity) + shifts), _TINY, 1 - _TINY)
    after, before = (
        in_own_arm(treated, _inverses(each, recording, estimand)) for each in (moved, propensity)
    )
    return moved, members_of(estimand, moved, treated) * inside, weights * after / before
