"""Turns a site's rows into the terms in which both bridges are linear."""

import math
from dataclasses import dataclass

import numpy as np

from fedeffect.cohort.rows import Block, Cohort
from fedeffect.designs.proxies.moments import HEAVIEST, MomentPlan
from fedeffect.designs.proxies.terms import CONSTANT, KINDS, OUTCOME
from fedeffect.exact.linalg import matmul
from fedeffect.exact.maths import Floats, floats, logit, total
from fedeffect.learner.interface import Fitted, SiteFit
from fedeffect.study.conditions import Mask

# These are judgements. The floors and limits trade a little bias for stable moments.
_LEADING_ROWS = 16_384
_SHARED_ROWS = 50  # for which the network's scale counts, beside the site's own
_FEW_VALUES = 22
_FEW_SHARE = 0.1
"""A site lacks a proxy that has under `_FEW_VALUES` values, unless they are this share of its rows."""
_LEAST_CHANCE = 0.1  # of a value's being recorded, as a share of the usual chance
_LINEAR_REACH = 10.0
_CURVED_REACH = 2.5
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
    even_share: Floats
    """That with which it stands for itself."""
    room: Floats
    """(2, n): its share in each arm's moments, which is the least chance that a proxy is recorded.

    A limit would cut only the rows that have the value, whose terms are magnified, and so skew the moments.
    """


class Expansion:
    """The site's leading rows show which proxies it has, and give the scales of the terms."""

    def __init__(self, plan: MomentPlan, shared: dict[str, float], cohort: Cohort, models: SiteFit) -> None:
        """`shared` has the network's scale of each model's residuals."""
        self.plan = plan
        self._models = ["outcome", *(measure.model for measure in plan.terms.measures)]
        stop = min(cohort.rows, _LEADING_ROWS)
        block = cohort.block(0, stop)
        fitted = models.of_rows(0, stop)
        residuals, known = self._residuals(block, fitted)
        counts = np.count_nonzero(known, axis=1)
        self.usable: Mask = np.append(True, counts[1:] >= min(_FEW_VALUES, _FEW_SHARE * stop))
        self._filled = counts / stop
        self.has_blanks = bool((self._filled[1:] < 1).any())

        squares = total(np.square(in_own_arm(residuals, block.treated)))
        squares += _SHARED_ROWS * np.square([shared[name] for name in self._models])
        self.scales = np.maximum(np.sqrt(squares / (counts + _SHARED_ROWS)), _LEAST_SPREAD)

        control, treated = total(self._means(fitted)) / self.scales
        gaps = (treated - control) * (self.usable & (plan.terms.side_of_owner == 1))
        self._direction = gaps / max(float(np.abs(gaps).max()), 1e-9) / self.scales
        indices = self._indices(fitted)
        self._centres = total(indices)[:, None] / stop
        spreads = np.sqrt(total(np.square(indices - self._centres)) / stop)
        self._spreads = np.maximum(spreads, _LEAST_SPREAD)[:, None]
        self.together = self._together(block, fitted)

    def __call__(self, block: Block, fitted: Fitted) -> BridgeRows:
        layout = self.plan.terms
        treated = block.treated
        residuals, known = self._residuals(block, fitted)
        residuals /= self.scales[:, None]
        recorded, room = np.ones(known.shape), np.ones((2, len(treated)))
        for owner, measure in enumerate(layout.measures, 1):
            chances = self._chances(owner, fitted.means.get(measure.recorded_model))
            recorded[owner] = (known[owner] & self.usable[owner]) / in_own_arm(chances, treated)
            if self.usable[owner]:
                room = np.minimum(room, chances)

        terms = np.empty((2, layout.size, len(treated)))
        terms[:, OUTCOME] = residuals[:, 0]
        terms[:, CONSTANT] = 1.0
        indices = ((self._indices(fitted) - self._centres) / self._spreads).clip(-_INDEX_REACH, _INDEX_REACH)
        for at in range(CONSTANT + 1, layout.size):
            owner = layout.owner[at]
            degree, index = KINDS[layout.kind[at]]
            reach = _CURVED_REACH if layout.kind[at] else _LINEAR_REACH
            factor = recorded[owner] if index is None else recorded[owner] * indices[index]
            terms[:, at] = hermite(residuals[:, owner].clip(-reach, reach), degree) * factor

        outcome_recorded = block.known / in_own_arm(self._chances(0, fitted.means.get("observed")), treated)
        other_chance = np.where(treated, 1 - fitted.propensity, fitted.propensity)
        heaviest = HEAVIEST * in_own_arm(self.plan.usual_odds, treated)
        odds_share = np.minimum(other_chance, heaviest / np.maximum(fitted.weights, heaviest))
        return BridgeRows(
            terms, recorded, outcome_recorded, odds_share, 1 / np.maximum(fitted.weights, 1.0), room
        )

    def _together(self, block: Block, fitted: Fitted) -> Floats:
        """(2, owners, owners): by how much two measures' weights overstate their product, in each arm.

        One blood test may give a proxy on each side, and then they are blank together.
        """
        sides = self.plan.terms.side_of_owner
        if not self.has_blanks:
            return np.ones((2, len(sides), len(sides)))
        rows = self(block, fitted)
        weights = fitted.weights * rows.outcome_recorded * rows.odds_share
        by_arm = np.stack([~block.treated, block.treated]) * weights
        pairs = matmul(by_arm[:, None] * rows.recorded, rows.recorded.T)
        together = pairs / np.maximum(pairs[:, :1, :1], 1e-9)
        return np.where((sides[:, None] != sides) & (pairs > 0), np.maximum(together, _LEAST_CHANCE), 1.0)

    def _chances(self, owner: int, modelled: Floats | None) -> Floats:
        """Of having a value, in each arm."""
        filled = self._filled[owner]
        chances = np.full((2, 1), filled) if modelled is None else modelled
        return np.maximum(chances, max(_LEAST_CHANCE * filled, 0.01))

    def _means(self, fitted: Fitted) -> Floats:
        """(2, owners, n), with the outcome as the first owner."""
        return np.stack([fitted.means[name] for name in self._models], axis=1)

    def _residuals(self, block: Block, fitted: Fitted) -> tuple[Floats, Mask]:
        """From each arm's model, and 0 for a blank; and which values are not blank."""
        proxies = block.design_labels[: len(self._models) - 1]
        known = np.vstack([block.known, ~np.isnan(proxies)])
        return np.where(known, np.vstack([block.outcome, proxies]) - self._means(fitted), 0.0), known

    def _indices(self, fitted: Fitted) -> Floats:
        """Those of `KINDS`. The outcome proxies are added in proportion to their gaps between the arms."""
        means = self._means(fitted)
        control, treated = total(means * self._direction[:, None], 1)
        log_odds = logit(fitted.propensity.clip(1e-6, 1 - 1e-6))
        prognosis = total(means[:, 0], 0) / (2 * self.scales[0])
        return np.stack([treated - control, log_odds, prognosis, (treated + control) / 2])


def in_own_arm(by_arm: Floats, treated: Mask) -> Floats:
    return np.where(treated, by_arm[1], by_arm[0])


def hermite(x: Floats, degree: int) -> Floats:
    """The Hermite polynomial of this degree, scaled to be orthonormal under the normal law."""
    before = floats(1.0)
    value = x
    for order in range(1, degree):
        before, value = value, (x * value - math.sqrt(order) * before) / math.sqrt(order + 1)
    return value
