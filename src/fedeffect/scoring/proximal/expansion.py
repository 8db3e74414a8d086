"""Turns a site's rows into the terms in which both bridges are linear."""

import math
from dataclasses import dataclass

import numpy as np

from fedeffect.cohort.rows import Block, Cohort
from fedeffect.exact.linalg import matmul
from fedeffect.exact.maths import Floats, floats, logit, total
from fedeffect.learner.interface import Fitted, SiteFit
from fedeffect.messages.proximal.moments import HEAVIEST, MomentPlan
from fedeffect.messages.proximal.terms import CONSTANT, KINDS, OUTCOME
from fedeffect.study.conditions import Mask

# These are judgements. The floors and limits trade a little bias for stable moments.
_LEADING_ROWS = 16_384
_FEW_VALUES = 22
_FEW_SHARE = 0.1
"""A site lacks a proxy that has under `_FEW_VALUES` values, unless they are this share of its rows."""
_LEAST_CHANCE = 0.1  # of a value's being recorded, as a share of the usual chance
_LINEAR_REACH = 10.0
_CURVED_REACH = 3.5
"""Standard deviations at which a residual is clipped: in a linear term, and in a polynomial."""
_INDEX_REACH = 3.0
_LEAST_SPREAD = 0.03


@dataclass(frozen=True)
class BridgeRows:
    """A block as the bridges see it."""

    terms: Floats
    """(2, terms, n): as if in each arm, and times the owner's `recorded`."""
    recorded: Floats
    """(owners, n): 0 for a blank, and otherwise 1 over the chance of a value."""
    outcome_recorded: Floats
    odds_share: Floats
    """The share of a row's weight with which it stands for patients of the other arm."""


class Expansion:
    """The site's leading rows show which proxies it has, and give the scales of the indices."""

    def __init__(self, plan: MomentPlan, scales: dict[str, float], cohort: Cohort, models: SiteFit) -> None:
        self.plan = plan
        self.scales = scales
        stop = min(cohort.rows, _LEADING_ROWS)
        block = cohort.block(0, stop)
        counts = np.count_nonzero(~np.isnan(block.proxies[: len(plan.terms.measures)]), axis=1)
        self.usable: Mask = np.append(True, counts >= min(_FEW_VALUES, _FEW_SHARE * stop))
        self._filled = np.append(np.count_nonzero(block.known), counts) / stop
        fitted = models.predict(cohort.read(0, stop))
        indices = self._indices(fitted)
        self._centres = total(indices)[:, None] / stop
        spreads = np.sqrt(total(np.square(indices - self._centres)) / stop)
        self._spreads = np.maximum(spreads, _LEAST_SPREAD)[:, None]
        self.together = self._together(block, fitted)

    def __call__(self, block: Block, fitted: Fitted) -> BridgeRows:
        layout = self.plan.terms
        treated = block.treated
        recorded = np.ones((len(self.usable), len(treated)))
        residuals = np.zeros((2, *recorded.shape))
        for owner, measure in enumerate(layout.measures, 1):
            values = block.proxies[owner - 1]
            known = ~np.isnan(values) & self.usable[owner]
            recorded[owner] = known / self._chance(owner, fitted.means.get(measure.recorded_model), treated)
            residual = (values - fitted.means[measure.model]) / self.scales[measure.model]
            residuals[:, owner] = np.where(known, residual, 0.0)

        terms = np.empty((2, layout.size, len(treated)))
        terms[:, OUTCOME] = (block.outcome - fitted.means["outcome"]) * block.known / self.scales["outcome"]
        terms[:, CONSTANT] = 1.0
        indices = ((self._indices(fitted) - self._centres) / self._spreads).clip(-_INDEX_REACH, _INDEX_REACH)
        for at in range(CONSTANT + 1, layout.size):
            owner = layout.owner[at]
            degree, index = KINDS[layout.kind[at]]
            reach = _CURVED_REACH if layout.kind[at] else _LINEAR_REACH
            factor = recorded[owner] if index is None else recorded[owner] * indices[index]
            terms[:, at] = hermite(residuals[:, owner].clip(-reach, reach), degree) * factor

        outcome_recorded = block.known / self._chance(0, fitted.means.get("observed"), treated)
        other_chance = np.where(treated, 1 - fitted.propensity, fitted.propensity)
        heaviest = HEAVIEST * in_own_arm(self.plan.usual_odds, treated)
        odds_share = np.minimum(other_chance, heaviest / np.maximum(fitted.weights, heaviest))
        return BridgeRows(terms, recorded, outcome_recorded, odds_share)

    def _together(self, block: Block, fitted: Fitted) -> Floats:
        """(2, owners, owners): by how much two measures' weights overstate their product, in each arm.

        One blood test may give a proxy on each side, and then they are blank together.
        """
        sides = self.plan.terms.side_of_owner
        if (self._filled[1:] == 1).all():
            return np.ones((2, len(sides), len(sides)))
        rows = self(block, fitted)
        weights = fitted.weights * rows.outcome_recorded * rows.odds_share
        by_arm = np.stack([~block.treated, block.treated]) * weights
        pairs = matmul(by_arm[:, None] * rows.recorded, rows.recorded.T)
        together = pairs / np.maximum(pairs[:, :1, :1], 1e-9)
        return np.where((sides[:, None] != sides) & (pairs > 0), np.maximum(together, _LEAST_CHANCE), 1.0)

    def _chance(self, owner: int, modelled: Floats | None, treated: Mask) -> Floats:
        filled = self._filled[owner]
        chance = filled if modelled is None else in_own_arm(modelled, treated)
        return np.maximum(chance, max(_LEAST_CHANCE * filled, 0.01))

    def _indices(self, fitted: Fitted) -> Floats:
        """The log odds of treatment, and the prognosis."""
        prognosis = total(fitted.means["outcome"], 0) / (2 * self.scales["outcome"])
        return np.stack([logit(fitted.propensity.clip(1e-6, 1 - 1e-6)), prognosis])


def in_own_arm(by_arm: Floats, treated: Mask) -> Floats:
    return np.where(treated, by_arm[1], by_arm[0])


def hermite(x: Floats, degree: int) -> Floats:
    """The Hermite polynomial of this degree, scaled to be orthonormal under the normal law."""
    before = floats(1.0)
    value = x
    for order in range(1, degree):
        before, value = value, (x * value - math.sqrt(order) * before) / math.sqrt(order + 1)
    return value
