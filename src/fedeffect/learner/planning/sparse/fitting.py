"""One sparse model's progress through the steps."""

import math
from collections.abc import Iterator
from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact import linalg
from fedeffect.exact.maths import Floats, floats, total
from fedeffect.learner.planning.sparse.blend import Blend
from fedeffect.learner.planning.sparse.descent import Descent, Measured, Move
from fedeffect.learner.planning.sparse.penalty import FEW_ROWS, chosen_penalty
from fedeffect.learner.planning.trust import Groups
from fedeffect.messages.learner.regressions import TREATMENT
from fedeffect.messages.learner.sparse.request import COEFFICIENT_UNIT, Request

_STRIDE = 5.0  # as a multiple of the usual change in a patient's chance
_LEAST_STRIDE = 0.125
_LEAST_INFORMATION = 0.001
_ROWS_FOR_INFORMATION = 5.0  # whose chances are near a third
_SETTLED, _SETTLED_IF_FEW, _NEGLIGIBLE = 0.03, 0.01, 3.0
"""A short step's chi-squared, as a share of the score's own, and beyond that. In few rows, further steps
average the noise, and so let the penalty fall."""
_OF_CHANCE = 0.15
"""And in a model of censoring, for each column. Its score is mostly chance's, and need not converge."""
_STEADY, _UNSEEN = 0.1, 30.0  # a share of the score's chi-squared, and what its noise can add
_OF_ABSENCE = 0.5
"""Of the noise that absent sites add, so much is made up for. The score's parts magnify a larger amount."""
_LONGEST_PROBE = 0.5  # in a patient's predictor, were the columns independent


class Proposal(NamedTuple):
    point: Floats
    stride: float  # of the step to it
    is_short: bool
    """Whether that step is so short that it can be the last, and needs no round to check it."""


@dataclass(frozen=True, eq=False)
class Fit:
    descent: Descent
    penalty: float  # on the mean loss
    rows: float  # the most that have answered one step
    information: float  # of a usual row, on the intercept
    signal: float  # the score's chi-squared, over the rows
    is_of_censoring: bool
    noise: Floats
    """The variance that it would add to the gradient, if no site missed a step. That is more than reaches the
    coefficients, and the surplus makes up for the flags that noise keeps out of the model."""
    blend: Blend  # with the further noise of a mean over fewer sites

    def proposal(self) -> "Proposal":
        point, curvature = self.descent.proposal(self.penalty)
        usual_change = math.sqrt(max(curvature, 0.0) * self.information)
        stride = min(max(_STRIDE * usual_change, _LEAST_STRIDE), 1.0)
        share = _SETTLED if self.rows >= FEW_ROWS or self.is_of_censoring else _SETTLED_IF_FEW
        by_chance = _NEGLIGIBLE + _OF_CHANCE * int(np.count_nonzero(point)) * self.is_of_censoring
        return Proposal(point, stride, curvature < share * self.signal + by_chance / self.rows)

    def is_steady(self, earlier: "Fit") -> bool:
        """Whether the last step left the propensity's signal alone. It sets the penalty and the optimism."""
        return (
            self.is_of_censoring
            or abs(self.signal - earlier.signal) < _STEADY * self.signal + _UNSEEN / self.rows
        )

    @property
    def errors(self) -> Floats:
        """(2, columns): the standard deviations that sampling, and the noise, give each coefficient."""
        diagonal = self.descent.diagonal
        return np.sqrt([diagonal / self.rows, self.noise + _OF_ABSENCE * self.blend.noise]) / diagonal

    @property
    def optimism(self) -> float:
        """The slope that the score gets on its own rows through chance alone, by Stein's lemma."""
        return int(np.count_nonzero(self.descent.at)) / max(self.signal * self.rows, 1.0)


def probes(request: Request, groups: Groups, fitted: NDArray[np.int32], spread: Floats) -> Iterator[Floats]:
    """Each model's first step, from the tally. That is only a guess, as no group's sums have been vetted."""
    rows = groups.trusted_rows
    gradients, noise = (
        groups.sum("gradient")[:, fitted] / rows,
        groups.noise("gradient")[:, fitted] / (rows * rows),
    )
    for m, information in enumerate(groups.sum("information")[:, 0] / rows):
        descent = Descent.at_zero(
            Measured(gradients[m], noise[m]), max(information, _LEAST_INFORMATION) * spread
        )
        probe = descent.probe(chosen_penalty(descent, rows, _share(request, groups, m, information), None))
        yield probe / max(math.sqrt(linalg.dot(probe * probe, spread)) / _LONGEST_PROBE, 1.0)


def _share(request: Request, groups: Groups, place: int, information: float) -> float:
    """Of the rows that a model reads. Those of a further one are judged by their `information`."""
    if request.further_at(place):
        return min(_ROWS_FOR_INFORMATION * max(information, _LEAST_INFORMATION), 0.5)
    return (1.0, 1 - groups.treated_share, groups.treated_share)[place]


def stepped(earlier: Fit | None, request: Request, m: int, groups: Groups, spread: Floats) -> Fit:
    """A mean over some of the rows stands for the mean over all, with the variance that the rest add."""
    answered = groups.trusted_rows
    rows = max(earlier.rows, answered) if earlier else answered
    information, signal = (groups.sum("information")[m] / answered).tolist()
    information = max(information, _LEAST_INFORMATION)
    diagonal = information * spread

    def measured(name: str, size: float) -> Measured:
        lacking = size * size * diagonal * (1 / answered - 1 / rows)
        noise = groups.noise(name)[m] / (answered * answered)
        return Measured(groups.sum(name)[m] / answered, noise + lacking)

    trial = request.coefficients[m, 1] * COEFFICIENT_UNIT
    gradient = measured("gradient", 1.0)
    change = measured("change", request.strides[m] / _STRIDE)
    noises = floats([groups.noise(name)[m] for name in ("gradient", "change")])
    noise, of_change = noises / (rows * rows)
    if earlier is None:
        noise = noise + of_change
        blend = Blend.empty(len(spread))
        move = Move(Descent.probed(trial, gradient, change, diagonal), np.ones_like(spread), 0.0, 0.0)
    else:
        blend, known = earlier.blend, earlier.descent.gradient
        known = replace(known, variances=known.variances + diagonal * (1 / earlier.rows - 1 / rows))
        descent = replace(earlier.descent, gradient=known, diagonal=diagonal)
        move = descent.given(trial, gradient, change, earlier.penalty)
        noise = np.square(move.shares) * noise + np.square(1 - move.shares) * (earlier.noise + of_change)
    sites = {site: 1 / answered for group in groups.totals for site in group.sites}
    noises *= 1 / (answered * answered) - 1 / (rows * rows)
    descent, share = move.descent, float(linalg.dot(move.shares, spread) / total(spread))
    blend = blend.given(sites, noises, share, move.fraction, move.progress)
    place = request.moving[m]
    penalty = chosen_penalty(
        descent,
        rows,
        _share(request, groups, place, information),
        signal if earlier and place == TREATMENT else None,
    )
    return Fit(descent, penalty, rows, information, signal, place != TREATMENT, noise, blend)
