"""Rows with their weights in one population, and sums over them that no order can change."""

from collections.abc import Iterable
from dataclasses import dataclass, replace

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.rows import Block, Places
from fedeffect.exact.maths import Floats, floats
from fedeffect.learner.interface import Fitted
from fedeffect.messages.score.plan import PopulationPlan
from fedeffect.scoring.totals.clock import CONTINUOUS, Clock
from fedeffect.study.conditions import Mask
from fedeffect.study.model import Estimand

ONE = 2.0**20
"""Each row's term is rounded to a whole multiple of one part in this, and only whole numbers are added."""

Whole = NDArray[np.int64]
Named = dict[str, Whole]
"""Flat arrays of sums, by name."""


def rounded(values: Floats) -> Floats:
    """In units of 1 / ONE, still held as floats."""
    return np.rint(values * ONE)


def summed(whole_values: Floats) -> Whole:
    """Along the last axis."""
    return whole_values.astype(np.int64).sum(axis=-1)


def added(terms: Iterable[Named]) -> Named:
    """A block lists clusters only up to the last that it holds, so its sums may be shorter."""
    totals: Named = {}
    for term in terms:
        for name, sums in term.items():
            shorter, longer = sorted((totals.get(name, sums[:0]), sums), key=len)
            totals[name] = longer.copy()
            totals[name][: len(shorter)] += shorter
    return totals


@dataclass(frozen=True)
class WeightedRows:
    """Some whole patients' rows. The last axis of every array runs over the rows."""

    treated: Mask
    first: Mask  # a patient's first row
    clusters: NDArray[np.int32] | None
    inside: Mask
    members: Floats
    """How much each row counts in the population. It is h + h'(e) (T - e), which allows for e's being
    fitted."""
    weights: Floats
    """Each row's weight in its own arm."""
    unlimited: Floats
    """(2, rows): the inverse probability weight that each row would have in either arm."""
    retention: Floats | None = None
    """For survival, (fine intervals, rows): a further weight for being the kind of patient who is
    censored."""
    clock: Clock = CONTINUOUS

    @classmethod
    def of(cls, block: Block, fitted: Fitted, balanced_for: Estimand, whom: PopulationPlan) -> "WeightedRows":
        inside = np.ones_like(block.treated) if whom.subgroup is None else block.subgroups[whom.subgroup]
        weights = fitted.weights
        propensity = np.clip(fitted.propensity, 1 / ONE, 1 - 1 / ONE)
        unlimited = tilt(whom.estimand, propensity) / np.stack([1 - propensity, propensity])
        if whom.estimand != balanced_for:
            weights = weights * (tilt(whom.estimand, propensity) / tilt(balanced_for, propensity))
        members = _members(whom.estimand, fitted.propensity, block.treated)
        return cls(
            block.treated, block.first, block.clusters, inside, members * inside, weights * inside, unlimited
        )

    @property
    def arms(self) -> Mask:
        """(2, rows): whether each row is a control, and whether it is treated."""
        return np.stack([~self.treated, self.treated])

    def take(self, rows: Places) -> "WeightedRows":
        return WeightedRows(
            self.treated[rows],
            self.first[rows],
            None if self.clusters is None else self.clusters[rows],
            self.inside[rows],
            self.members[rows],
            self.weights[rows],
            self.unlimited[:, rows],
            None if self.retention is None else self.retention[:, rows],
            self.clock,
        )

    def only(self, kept: Mask) -> "WeightedRows":
        inside = self.inside & kept
        return replace(self, inside=inside, members=self.members * kept, weights=self.weights * kept)

    def by_patient(self, whole_values: Floats) -> Floats:
        """Each patient's sum of whole numbers."""
        if self.first.all():
            return whole_values
        return np.add.reduceat(whole_values, np.flatnonzero(self.first), axis=-1)

    def by_row(self, of_patients: Floats) -> Floats:
        if self.first.all():
            return of_patients
        return of_patients[..., np.cumsum(self.first) - 1]

    def room(self, sizes: Floats, furthest: Floats) -> Floats:
        """For each row, its arm's limit over the sum of its patient's `sizes` in that arm."""
        reached = self.by_row(self.by_patient(self.arms * rounded(sizes))) / ONE
        ratios = furthest[:, None] / np.maximum(reached, 1 / ONE)
        return np.where(self.treated, ratios[1], ratios[0])

    def share_within(self, most_rows: float) -> Floats:
        """For each row, the share of it that counts if no patient is to count for more rows than this."""
        return np.minimum(most_rows / self.by_row(self.by_patient(floats(self.inside))).clip(1.0), 1.0)

    def represented(self, heaviest: tuple[float, float]) -> Floats:
        """The share of patients like each row that both arms can stand for, with weights up to these."""
        return np.minimum((floats(heaviest)[:, None] / self.unlimited).min(axis=0), 1.0)

    def evened(self, heaviest: tuple[float, float]) -> "WeightedRows":
        """Where one arm's weight would be too heavy, both arms are lowered alike, so they stay comparable."""
        limit = np.where(self.treated, heaviest[1], heaviest[0])
        is_too_heavy = np.where(self.treated, self.unlimited[1], self.unlimited[0]) > limit
        weights = np.where(is_too_heavy, limit * self.inside, self.weights * self.represented(heaviest))
        return replace(self, weights=weights)

    def limited(self, furthest: Floats, values: Floats | float = 0.0) -> "WeightedRows":
        """With lower weights where a patient could move a weighted sum further than her arm's limit.

        The sum is of these values, or of any from 0 to 1.
        """
        room = self.room(np.abs(self.weights) * np.maximum(np.abs(values), 1.0), furthest)
        retention = None if self.retention is None else np.minimum(self.retention, np.maximum(room, 1.0))
        return replace(self, weights=self.weights * np.minimum(room, 1.0), retention=retention)

    def heaviest(self) -> Floats:
        """(2, patients): `limited` changes nothing of a patient unless one of these passes its limit."""
        weights = self.by_patient(self.arms * (rounded(np.abs(self.weights)) + 1)) / ONE
        if self.retention is None:
            return weights
        return weights * np.maximum.reduceat(
            self.retention.max(axis=0, initial=1.0), np.flatnonzero(self.first)
        )

    def patients(self, among: Mask) -> Whole:
        """How many in each arm have a row among these, in units of 1 / ONE."""
        has_row = self.by_patient((self.arms & among).astype(np.float64)) > 0
        return np.count_nonzero(has_row, axis=-1) * np.int64(ONE)


def tilt(estimand: Estimand, propensity: Floats) -> Floats:
    if estimand == "ate":
        return np.ones_like(propensity)
    if estimand == "att":
        return propensity
    return propensity * (1 - propensity)


def _members(estimand: Estimand, propensity: Floats, treated: Mask) -> Floats:
    if estimand == "ate":
        return np.ones_like(propensity)
    if estimand == "att":
        return treated.astype(np.float64)
    return np.square(treated - propensity)
