"""The proximal score. Arm a's is  h_a(W, x) + 1{T = a} q_a(Z, x) (Y - h_a),  right if either bridge is.

It has the usual form, with h for the outcome model and the residual multiplied by q e_a(x). So sums,
subgroups, borrowing between sites and the audit are those of any other study.
"""

from dataclasses import replace

import numpy as np

from fedeffect.estimation import nuisance
from fedeffect.estimation.cohort.encoded import Block, EncodedCohort
from fedeffect.estimation.disclosure import coarse
from fedeffect.estimation.protocol import Limits, NotEstimable
from fedeffect.estimation.proximal.bridge_round import layout_of
from fedeffect.estimation.proximal.bridges import Bridges, Index, Sides, solve, strength
from fedeffect.estimation.proximal.moments import FOLDS, Moments, site_moments
from fedeffect.estimation.proximal.pooling import Pool, borrow
from fedeffect.estimation.proximal.terms import Expansion, Rows
from fedeffect.estimation.request import ScoreRequest
from fedeffect.estimation.score.scores import Scores, in_own_arm
from fedeffect.exact.linalg import diagonal, dot, matvec
from fedeffect.exact.maths import Z_95, Floats, total

_FIT_ROWS = 1 << 18
_STRENGTH_A_TERM = 40.0
"""With less, the instruments would fit the noise in the outcome proxies."""


class ProximalScorer:
    """Fits both bridges for each fold from the others. Raises NotEstimable if the proxies are too weak."""

    def __init__(self, request: ScoreRequest, cohort: EncodedCohort, limits: Limits) -> None:
        self._layout = layout_of(request.message)
        self._expansion = Expansion(self._layout, nuisance.correct(request.message, cohort), cohort)
        self._usable = self._expansion.recorded * cohort.rows >= 2 * limits.min_cell
        linear, network = self._sides(1), Pool.of(request.message)
        if not len(linear.instruments) or not len(linear.regressors):
            side = "outcome" if len(linear.instruments) else "treatment"
            raise NotEstimable(f"Its {side} proxies are blank for all or nearly all of its patients.")
        self._site = site_moments(self._expansion, cohort, _FIT_ROWS)
        whole, rows = borrow(self._site.whole, network, linear)
        squared = strength(whole.gram, linear)
        if (found := float((squared * whole.gram_rows).min())) < linear.least_strength:
            raise NotEstimable(
                "The proxies are too weak: given the covariates, its treatment proxies say too little about "
                "its outcome proxies. Name stronger proxies, or remove [proxies] and read the sensitivity "
                "bounds."
            )
        self._kinds = 1
        while (
            self._kinds <= self._layout.kind.max()
            and self._width(self._kinds + 1) * _STRENGTH_A_TERM <= found
        ):
            self._kinds += 1
        self._used = self._sides(self._kinds)
        self._bridges = solve(borrow(self._site.held_out, network, linear)[0], self._used)
        overall = solve(whole, self._used)
        self._doubt = _doubt(overall, whole, self._used, squared * rows)
        self._noise = _noise(overall, self._site.whole, self._used)
        own = dot(strength(self._site.whole.gram, linear), self._site.whole.gram_rows)
        correlation = np.sqrt(own / total(self._site.whole.gram_rows))
        self.evidence = coarse(
            np.array([correlation, (squared * rows).min(), _imbalance(overall, whole, linear)]), 5
        )
        """For the diagnostics: the proxies' correlation here, their strength, and the imbalance left."""

    def _sides(self, kinds: int) -> Sides:
        layout = self._layout
        chosen = (layout.kind < kinds) & self._usable[layout.owner]
        return Sides(*(side[chosen[side]] for side in (layout.instruments, layout.regressors)))

    def _width(self, kinds: int) -> int:
        sides = self._sides(kinds)
        return max(len(sides.instruments), len(sides.regressors))

    def __call__(self, block: Block) -> Scores:
        rows, fold = self._expansion(block, self._kinds), (block.lots % FOLDS).astype(np.intp)
        plain, scale = rows.plain, self._expansion.scales[0]
        shifts, tilts = np.zeros((2, 2, *rows.weights.shape))
        for arm in (0, 1):
            self._add(shifts[arm], rows, arm, self._used.regressors, self._bridges.outcome[:, arm].T, fold)
            self._add(tilts[arm], rows, arm, self._used.instruments, self._bridges.treatment[:, arm].T, fold)
        shifts *= scale
        errors = -in_own_arm(shifts, block.treated)  # Y - h, by the value that each part of it needs
        errors[0] = plain.residual
        inverse, residual = in_own_arm(rows.inverse, block.treated), total(errors, 0)
        tilted = self._tilted(in_own_arm(tilts, block.treated), errors, residual, rows, block)
        bias = plain.bias.copy()
        bias[0] += bias[-1]
        bias[-1] = scale * (self._doubt[0] * rows.propensity + self._doubt[1] * (1 - rows.propensity))
        outcome = replace(
            plain,
            means=plain.means + total(shifts, 1),
            residual=residual + tilted * (1 - 1 / inverse),
            variance=plain.variance * self._noise[:, None],
            bias=bias,
        )
        return Scores(rows.propensity, rows.inverse, outcome, {}, plain)

    def _add(self, out: Floats, rows: Rows, arm: int, terms: Index, by_fold: Floats, fold: Index) -> None:
        """Each measure's part of coefficients' x terms."""
        for term, coefficients in zip(terms, by_fold, strict=True):
            centred = rows.terms[arm, term] - self._site.centres[arm, term]
            out[self._layout.owner[term]] += coefficients.take(fold) * centred
        out *= rows.weights

    def _tilted(self, tilts: Floats, errors: Floats, residual: Floats, rows: Rows, block: Block) -> Floats:
        """gamma' psi (Y - h), where a product of two values that tend to be blank together is scaled down."""
        if (self._expansion.recorded == 1).all():
            return total(tilts, 0) * residual
        pairs, tilted = self._site.pairs, np.zeros_like(residual)
        for left in np.unique(self._layout.owner[self._used.instruments]):
            scaled = errors * in_own_arm(pairs[:, left, :, None], block.treated)
            tilted += tilts[left] * total(scaled, 0)
        return tilted


def _doubt(bridges: Bridges, moments: Moments, sides: Sides, strengths: Floats) -> Floats:
    """By arm, an allowance for each patient of the other arm, for two things that no variance shows.

    What the bridge adds to plain adjustment is a ratio, so Fieller's interval reaches further than Wald's.
    And where only plain adjustment mends an imbalance, it may have mended as little as half.
    """
    added = np.abs(dot(bridges.outcome - bridges.plain, moments.gap[:, sides.regressors]))
    fieller = Z_95 * Z_95 / (strengths - Z_95 * np.sqrt(strengths))
    return added * fieller + np.abs(dot(bridges.plain, bridges.unbalanced))


def _noise(bridges: Bridges, own: Moments, sides: Sides) -> Floats:
    """By arm, the share of the outcome's residual variance that is still in Y - h, if that is under 1."""
    beta, phi = bridges.outcome, sides.regressors
    change = dot(beta, matvec(own.gram[:, phi[:, None], phi], beta) - 2 * own.gram[:, phi, 0])
    return np.clip(1 + change / np.maximum(own.gram[:, 0, 0], 1e-9), 0.01, 1.0)


def _imbalance(bridges: Bridges, moments: Moments, linear: Sides) -> float:
    """The most, in standard deviations, by which an outcome proxy surely differs after weighting."""
    left = np.abs(bridges.unbalanced[:, : len(linear.regressors)])
    errors = np.sqrt(np.abs(diagonal(moments.gram))[:, linear.regressors] / moments.gap_rows[:, None])
    return float(np.clip((left - 3 * errors).max(), 0.0, 100.0))
