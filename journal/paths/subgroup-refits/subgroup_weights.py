"""Weights within a subgroup that the covariates do not decide, and among everyone else.

The shared propensity averages over being in the subgroup. So on each side, a site refits it on its own log
odds, the prognosis, and the chance of being in the subgroup that the covariates give. It also refits each
covariate's line, which moves only on the evidence of many rows.
"""

from collections.abc import Iterator
from dataclasses import dataclass, replace
from itertools import pairwise

import numpy as np

from fedeffect.cohort.model_rows import ModelRows
from fedeffect.cohort.rows import Block, Cohort
from fedeffect.exact.features import FULL_SCALE
from fedeffect.exact.maths import Floats, expit, floats, logit, total
from fedeffect.exact.row_sums import ONE
from fedeffect.learner.interface import Fitted, SiteFit
from fedeffect.learner.site.own_effects import OwnColumns, Regression, newton
from fedeffect.learner.site.passes import Sample
from fedeffect.messages.learner.models import Basis
from fedeffect.scoring.totals.weighted import WeightedRows, members_of, tilt
from fedeffect.study.conditions import Mask
from fedeffect.support import checkpoints

_PAGE_ROWS = 1 << 16
_INTERCEPT_PRECISION, _SLOPE_PRECISION = 0.25, 4.0
_LINE_PRECISION = 50.0
_INDICES = 3
_REACH = 4.0  # standard deviations of an index
_LEAST_SPREAD = 0.01
_LEAST_CHANCE = 0.01  # of an arm, unless the shared propensity gives less


@dataclass(frozen=True)
class SubgroupPropensities:
    subgroups: list[int]
    basis: Basis
    memberships: Floats  # (subgroups, terms)
    centres: Floats  # (subgroups, indices, 1)
    spreads: Floats
    effects: Floats  # (subgroups, outside and inside, 1 + indices + terms)

    @classmethod
    def fit(
        cls, subgroups: list[int], cohort: Cohort, models: SiteFit, basis: Basis
    ) -> "SubgroupPropensities":
        """The first page defines the indices, and the effects are the mean of every page's fit."""
        count = -(-cohort.rows // _PAGE_ROWS)
        found = None
        for span in pairwise(cohort.rows * at // count for at in range(count + 1)):
            checkpoints.check()
            block, read = cohort.block(*span), cohort.read(*span)
            sample, fitted = Sample.of_block(read), models.predict(read)
            found = found or cls._unfitted(subgroups, basis, block, sample, fitted)
            for at, columns in enumerate(found._columns(sample, fitted)):
                for side in (0, 1):
                    among = block.subgroups[subgroups[at]] == side
                    fit = _logistic(sample, columns, block.treated, among, _log_odds(fitted), len(basis))
                    found.effects[at, side] += fit / count
        assert found is not None
        return found

    @classmethod
    def _unfitted(
        cls, subgroups: list[int], basis: Basis, block: Block, sample: Sample, fitted: Fitted
    ) -> "SubgroupPropensities":
        lines, everyone = OwnColumns(sample.features(basis), basis.scales), np.ones(sample.rows, bool)
        memberships = floats(
            [
                _logistic(sample, lines, block.subgroups[at], everyone, np.zeros(sample.rows))
                for at in subgroups
            ]
        )
        indices = _indices(sample, fitted, basis, memberships)
        centres = total(indices)[..., None] / sample.rows
        spreads = np.sqrt(total(np.square(indices - centres)) / sample.rows)[..., None] + _LEAST_SPREAD
        effects = np.zeros((len(subgroups), 2, 1 + _INDICES + len(basis)))
        return cls(subgroups, basis, memberships, centres, spreads, effects)

    def __call__(self, block: Block, read: ModelRows, fitted: Fitted) -> dict[int, Floats]:
        """By subgroup, each row's propensity given its side."""
        found, shared = {}, _log_odds(fitted)
        furthest = np.maximum(np.abs(shared), -logit(_LEAST_CHANCE))
        for at, columns in enumerate(self._columns(Sample.of_block(read), fitted)):
            outside, inside = columns.predict(self.effects[at])
            log_odds = shared + np.where(block.subgroups[self.subgroups[at]], inside, outside)
            found[self.subgroups[at]] = expit(log_odds.clip(-furthest, furthest))
        return found

    def _columns(self, sample: Sample, fitted: Fitted) -> Iterator[OwnColumns]:
        indices = (_indices(sample, fitted, self.basis, self.memberships) - self.centres) / self.spreads
        shares = np.insert(indices.clip(-_REACH, _REACH) / _REACH, 0, 1.0, axis=1)
        scales = np.concatenate([[1.0], np.full(_INDICES, _REACH), self.basis.scales])
        lines = sample.features(self.basis)
        for each in shares:
            yield OwnColumns(np.vstack([np.rint(each * FULL_SCALE).astype(np.int8), lines]), scales)


def reweighted(rows: WeightedRows, propensity: Floats) -> WeightedRows:
    """The rows as if their weights had started from this propensity."""

    def weights(chance: Floats) -> Floats:
        return tilt(rows.estimand, chance) / np.where(rows.treated, chance, 1 - chance)

    return replace(
        rows,
        members=members_of(rows.estimand, propensity, rows.treated) * rows.inside,
        weights=rows.weights * weights(propensity) / weights(rows.propensity),
        propensity=propensity,
    )


def _log_odds(fitted: Fitted) -> Floats:
    return logit(fitted.propensity.clip(1 / ONE, 1 - 1 / ONE))


def _indices(sample: Sample, fitted: Fitted, basis: Basis, memberships: Floats) -> Floats:
    shared = _log_odds(fitted), total(fitted.means["outcome"], 0)
    return floats([(*shared, chance) for chance in expit(sample.predict(basis, memberships))])


def _logistic(
    sample: Sample, columns: OwnColumns, labels: Mask, among: Mask, offset: Floats, lines: int = 0
) -> Floats:
    precisions = np.append(_INTERCEPT_PRECISION, np.full(len(columns.scales) - 1, _SLOPE_PRECISION))
    precisions[len(precisions) - lines :] = _LINE_PRECISION
    regression = Regression(floats(labels), floats(among), "logistic", precisions)
    return newton(sample, regression, columns, offset).effects
