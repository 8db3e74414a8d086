"""The proximal score. Arm a's is  h_a(W, x) + 1{T = a} q_a(Z, x) (Y - h_a),  right if either bridge is.

It has the usual form, with h for the outcome model and the residual multiplied by q e_a(x). So sums,
subgroups, borrowing between sites and the audit are those of any other study.
"""

from dataclasses import replace

import numpy as np
from numpy.typing import NDArray

from fedeffect.cohort.flat.encoded import EncodedCohort
from fedeffect.cohort.model_rows import LOTS
from fedeffect.cohort.rows import Block
from fedeffect.exact.maths import Floats
from fedeffect.exact.tracing import look_up, total
from fedeffect.learner.site.predictor import Predictor
from fedeffect.messages.protocol import Limits
from fedeffect.messages.proximal.bridge_summary import layout_of
from fedeffect.messages.proximal.bridges import Index
from fedeffect.messages.proximal.pooled_moments import PooledMoments
from fedeffect.messages.request import ScoreRequest
from fedeffect.scoring.proximal.expansion import BridgeRows, TermExpansion
from fedeffect.scoring.proximal.fit import fit_bridges
from fedeffect.scoring.proximal.moment_sums import FOLDS
from fedeffect.scoring.score.scores import Means, Scores, in_own_arm

_FOLD_OF_LOT = np.arange(LOTS) % FOLDS


class ProximalScorer:
    """Raises NotEstimable if the proxies are too weak."""

    def __init__(
        self,
        request: ScoreRequest,
        cohort: EncodedCohort,
        predictor: Predictor,
        limits: Limits,
        is_unplanned: bool = False,
    ) -> None:
        self._layout = layout_of(request.message)
        self._expansion = TermExpansion(self._layout, predictor, cohort)
        if (network := PooledMoments.of(request.message)) and is_unplanned:
            network = network.for_a_stranger()
        self._fit = fit_bridges(self._expansion, cohort, network, limits)
        self.evidence = self._fit.evidence

    def __call__(self, block: Block, means: Means) -> Scores:
        fit, treated = self._fit, block.treated
        rows, lots = self._expansion(block, means, fit.kinds), block.lots
        plain, scale, inverse = rows.plain, self._expansion.scales[0], in_own_arm(rows.inverse, treated)
        shifts = scale * self._by_measure(rows, fit.sides.regressors, fit.outcome, lots)
        tilts = in_own_arm(self._by_measure(rows, fit.sides.instruments, fit.treatment, lots), treated)
        tilts *= inverse - 1
        linear = in_own_arm(rows.terms[:, : self._layout.linear], treated) * rows.weights
        tilts += fit.faint[:, None] * linear * np.where(treated, 1.0, -1.0)
        errors = -in_own_arm(shifts, treated)  # Y - h, split by the value that each part of it needs
        errors[0] = plain.residual
        doubt = scale * (fit.doubt[0] * rows.propensity + fit.doubt[1] * (1 - rows.propensity))
        outcome = replace(
            plain,
            means=plain.means + total(shifts, 1),
            residual=total(errors, 0) + self._product(tilts, errors, block) / inverse,
            variance=plain.variance * fit.noise[:, None],
            bias=doubt[None],
        )
        standing = rows.weights[0] * np.abs(1 + total(tilts, 0) / inverse)
        return Scores(rows.propensity, rows.inverse, outcome, {}, standing, plain)

    def _by_measure(
        self, rows: BridgeRows, terms: Index, coefficients: Floats, lots: NDArray[np.uint8]
    ) -> Floats:
        """(2, 1 + measures, n): each measure's part of coefficients' x terms, as if in each arm."""
        parts = 0 * np.stack([rows.weights] * 2)
        for term, by_fold in zip(terms, coefficients.T, strict=True):
            centred = rows.terms[:, term] - self._fit.centres[:, term, None]
            parts[:, self._layout.owner[term]] += (
                np.stack([look_up(arm[_FOLD_OF_LOT], lots) for arm in by_fold]) * centred
            )
        return parts * rows.weights

    def _product(self, tilts: Floats, errors: Floats, block: Block) -> Floats:
        """The sum of the tilts times the sum of the errors, corrected for values that are blank together."""
        if (self._expansion.recorded == 1).all():
            return total(tilts, 0) * total(errors, 0)
        owners = np.unique(self._layout.owner[self._fit.sides.instruments])
        pairs = (in_own_arm(self._fit.pairs[:, owner, :, None], block.treated) for owner in owners)
        return total(tilts[owners] * np.stack([total(errors * pair, 0) for pair in pairs]), 0)
