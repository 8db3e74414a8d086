"""Turns a site's rows into the terms in which both bridges are linear."""

from dataclasses import dataclass

import numpy as np

from fedeffect.cohort.flat.encoded import EncodedCohort
from fedeffect.cohort.rows import Block
from fedeffect.exact import tracing
from fedeffect.exact.maths import Floats, total
from fedeffect.learner.site.predictor import Predictor
from fedeffect.messages.proximal.terms import KINDS, TermLayout
from fedeffect.scoring.score.scores import Means, Response, in_own_arm, inverse_propensities, plain_response

# These are judgements. The floors and limits trade a little bias for stable moments.
_SCALE_ROWS = 16_384
_LEAST_SCALE, _LEAST_CHANCE = 0.03, 0.1
"""Floors on a standard deviation, and on a value's chance of being recorded, as a share of the usual
chance."""
_LINEAR_REACH, _CURVED_REACH = 10.0, 3.5
"""Standard deviations at which a residual is clipped: in a linear term, and in a polynomial."""


@dataclass(frozen=True)
class BridgeRows:
    """A block as the bridges see it. Pairs run (control, treated)."""

    propensity: Floats
    inverse: Floats  # (2, n): 1 / e_a(x), capped
    plain: Response  # the outcome, adjusted for the covariates alone
    weights: Floats  # (1 + measures, n): 0 for a blank, and otherwise 1 / the chance of being recorded
    terms: Floats  # (2, terms, n): as if in each arm, and before those weights


class TermExpansion:
    """Turns blocks into terms, on scales from the site's leading rows, so that sites' sums are alike."""

    def __init__(self, layout: TermLayout, predictor: Predictor, cohort: EncodedCohort) -> None:
        self.layout, self._predictor, self._cohort = layout, predictor, cohort
        block = cohort.block(0, _SCALE_ROWS)
        means = self.means(block)
        residuals, known = self._residuals(block, means)
        own, counts = in_own_arm(residuals, block.treated), known.sum(1)
        self.scales = np.maximum(np.sqrt(total(own * own) / np.maximum(counts, 1)), _LEAST_SCALE)
        self.recorded = counts / len(block.treated)
        self._direction = np.zeros(len(layout.measures))
        for at, measure in enumerate(layout.measures):
            if measure.outcome_side and counts[1 + at]:
                control, treated = means[measure.model] / self.scales[1 + at]
                self._direction[at] = total(treated - control) / len(treated)
        self._direction /= max(float(np.abs(self._direction).max()), 1e-9)
        indices = self._indices(means)
        self._centres = total(indices)[:, None] / indices.shape[1]
        spreads = np.sqrt(total(np.square(indices - self._centres)) / indices.shape[1])
        self._spreads = np.maximum(spreads, _LEAST_SCALE)[:, None]

    def means(self, block: Block) -> Means:
        return self._predictor.predict(block.labelled(self._cohort.models)).means

    def __call__(self, block: Block, means: Means, kinds: int) -> BridgeRows:
        """This is traced."""
        residuals, known = self._residuals(block, means)
        residuals *= 1 / self.scales[:, None]
        residuals[:, 1:] = np.clip(residuals[:, 1:], -_LINEAR_REACH, _LINEAR_REACH)
        bounded = np.clip(residuals, -_CURVED_REACH, _CURVED_REACH)
        indices = np.clip((self._indices(means) - self._centres) / self._spreads, -3.0, 3.0)
        parts = [residuals]
        for kind, (degree, index) in enumerate(KINDS[1:kinds], 1):
            part = _hermite(bounded[:, self.layout.owner[self.layout.kind == kind]], degree)
            parts.append(part if index is None else part * indices[index])
        plain, chance = plain_response(block, means, self._cohort)
        weights = known.astype(float)
        weights[0] /= in_own_arm(chance, block.treated)
        for at, measure in enumerate(self.layout.measures, 1):
            if self.recorded[at] < 1 and (chances := means.get(measure.recorded_model)) is not None:
                least = max(_LEAST_CHANCE * self.recorded[at], 0.01)
                weights[at] /= np.maximum(in_own_arm(chances, block.treated), least)
        propensity = means["treatment"]
        inverse = inverse_propensities(propensity, self._cohort.census)
        return BridgeRows(propensity, inverse, plain, weights, np.concatenate(parts, axis=1))

    def _residuals(self, block: Block, means: Means) -> tuple[Floats, Floats]:
        """(2, 1 + measures, n), from each arm's model, and zero for a blank; and which are not blank."""
        names = ["outcome", *(measure.model for measure in self.layout.measures)]
        proxies, fitted = block.proxies[: len(names) - 1], np.stack([means[name] for name in names], axis=1)
        known = np.vstack([block.known, ~np.isnan(proxies)])
        return np.where(known, np.vstack([block.outcome, proxies]) - fitted, 0.0), known

    def _indices(self, means: Means) -> Floats:
        """The four functions of the covariates by which terms may be multiplied.

        They are the arms' gap in the outcome proxies, the log odds of treatment, the prognosis, and the
        outcome proxies' level.
        """
        fitted = np.stack([means[measure.model] for measure in self.layout.measures], axis=1)
        control, treated = tracing.total((self._direction / self.scales[1:])[:, None] * fitted, 1)
        chance = np.clip(means["treatment"], 1e-6, 1 - 1e-6)
        prognosis = tracing.total(means["outcome"], 0) / (2 * self.scales[0])
        return np.stack(
            [treated - control, tracing.log(chance / (1 - chance)), prognosis, (treated + control) / 2]
        )


def _hermite(x: Floats, degree: int) -> Floats:
    """The Hermite polynomial of this degree, scaled to be orthonormal under the normal law."""
    before, value = np.ones(()), x
    for order in range(1, degree):
        before, value = value, (x * value - np.sqrt(order) * before) * (1 / np.sqrt(order + 1))
    return value
