"""The terms in which both bridges are linear.

The shared models take out all that the covariates and the arm explain, however curved. What is left of a
proxy is small enough to expand: in Hermite polynomials, and in products with a few indices of the
covariates that the same models supply. So the terms do not grow with the number of covariates.
"""

from collections.abc import Sequence
from dataclasses import dataclass
from statistics import median_high

import numpy as np

from fedeffect.estimation import nuisance
from fedeffect.estimation.cohort.encoded import Block, EncodedCohort
from fedeffect.estimation.cohort.encoding import Encoding
from fedeffect.estimation.protocol import Limits
from fedeffect.estimation.proximal.measures import Measures
from fedeffect.estimation.score.scores import (
    Means,
    Response,
    in_own_arm,
    inverse_propensities,
    plain_response,
)
from fedeffect.exact import tracing
from fedeffect.exact.maths import Floats, total
from fedeffect.study.model import Question
from fedeffect.study.roles import uses

# The indices: the outcome proxies' gap between the arms, the propensity, the prognosis, those proxies' level.
_GAP, _PROPENSITY, _PROGNOSIS, _LEVEL = range(4)
KINDS: tuple[tuple[int, int | None], ...] = (
    *((1, None), (1, _GAP), (2, None), (1, _PROPENSITY), (3, None), (1, _LEVEL), (1, _PROGNOSIS), (4, None)),
    *(
        (2, _GAP),
        (2, _PROPENSITY),
        (2, _LEVEL),
        (2, _PROGNOSIS),
        (5, None),
        (3, _GAP),
        (3, _PROPENSITY),
        (6, None),
    ),
)
"""A degree and an index, in the order in which the evidence admits them."""

_MOST_A_SIDE = 48
_SCALE_ROWS = 16_384
_LEAST_SCALE, _LEAST_CHANCE = 0.03, 0.1
_LINEAR_REACH, _CURVED_REACH = 10.0, 3.5


class Layout:
    """Term 0 is the outcome. The others are measures' terms, by kind, so that the linear ones come first."""

    def __init__(self, question: Question, encoding: Encoding, kinds: int) -> None:
        self.measures = Measures(question, encoding).all
        pairs = [
            (kind, at)
            for kind, (degree, _) in enumerate(KINDS[:kinds])
            for at, measure in enumerate(self.measures, 1)
            if degree == 1 or measure.level is None
        ]
        self.kind, self.owner = np.array([(0, 0), *pairs]).T
        sides = np.array([-1, *(measure.outcome_side for measure in self.measures)])[self.owner]
        self.instruments, self.regressors = np.flatnonzero(sides == 0), np.flatnonzero(sides == 1)
        self.kinds, self.size, self.linear = kinds, len(self.kind), 1 + len(self.measures)

    @property
    def entries(self) -> int:
        """In the products of all terms, and in those of the linear ones."""
        return (self.size * (self.size + 1) + self.linear * (self.linear + 1)) // 2


def plan_kinds(question: Question, encoding: Encoding, sizes: Sequence[int]) -> int:
    """As many as the site of the middle patient could release for an arm with a quarter of its rows."""
    if not question.proxies:
        return 0
    ordered = np.sort([*sizes, 0])
    rows = max(
        int(ordered[np.searchsorted(np.cumsum(ordered), sum(sizes) / 2)]), median_high(ordered.tolist())
    )
    room = rows / 4 * columns_used(question) / Limits().rows_per_entry
    for kinds in range(len(KINDS), 1, -1):
        layout = Layout(question, encoding, kinds)
        if layout.entries <= room and max(len(layout.instruments), len(layout.regressors)) <= _MOST_A_SIDE:
            return kinds
    return 1


def columns_used(question: Question) -> int:
    return len({column for _, column in uses(question)})


@dataclass(frozen=True)
class Rows:
    """A block as the bridges see it. Pairs run (control, treated)."""

    propensity: Floats
    inverse: Floats  # (2, n): 1 / e_a(x), capped
    plain: Response  # the outcome, adjusted for the covariates alone
    weights: Floats  # (1 + measures, n): 0 for a blank, and otherwise 1 / the chance of being recorded
    terms: Floats  # (2, terms, n): as if in each arm, and before those weights


class Expansion:
    """Turns blocks into terms, on scales from the site's leading rows, so that sites' sums are alike."""

    def __init__(self, layout: Layout, predictor: nuisance.Predictor, cohort: EncodedCohort) -> None:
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

    def __call__(self, block: Block, means: Means, kinds: int) -> Rows:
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
        return Rows(propensity, inverse, plain, weights, np.concatenate(parts, axis=1))

    def _residuals(self, block: Block, means: Means) -> tuple[Floats, Floats]:
        """(2, 1 + measures, n), from each arm's model, and zero for a blank; and which are not blank."""
        names = ["outcome", *(measure.model for measure in self.layout.measures)]
        proxies, fitted = block.proxies[: len(names) - 1], np.stack([means[name] for name in names], axis=1)
        known = np.vstack([block.known, ~np.isnan(proxies)])
        return np.where(known, np.vstack([block.outcome, proxies]) - fitted, 0.0), known

    def _indices(self, means: Means) -> Floats:
        fitted = np.stack([means[measure.model] for measure in self.layout.measures], axis=1)
        control, treated = tracing.total((self._direction / self.scales[1:])[:, None] * fitted, 1)
        chance = np.clip(means["treatment"], 1e-6, 1 - 1e-6)
        prognosis = tracing.total(means["outcome"], 0) / (2 * self.scales[0])
        return np.stack(
            [treated - control, tracing.log(chance / (1 - chance)), prognosis, (treated + control) / 2]
        )


def _hermite(x: Floats, degree: int) -> Floats:
    """Orthonormal under the normal law."""
    before, value = np.ones(()), x
    for order in range(1, degree):
        before, value = value, (x * value - np.sqrt(order) * before) * (1 / np.sqrt(order + 1))
    return value
