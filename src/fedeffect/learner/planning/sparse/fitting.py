"""One sparse model's progress through the steps."""

import math
from dataclasses import dataclass, replace

import numpy as np

from fedeffect.exact.maths import Floats
from fedeffect.learner.planning.sparse.descent import Descent, Measured
from fedeffect.learner.planning.sparse.penalty import chosen_penalty
from fedeffect.learner.planning.trust import Groups
from fedeffect.messages.learner.regressions import TREATMENT
from fedeffect.messages.learner.sparse.request import COEFFICIENT_UNIT, Request

_STRIDE = 5.0  # as a multiple of the usual change in a patient's chance
_LEAST_STRIDE = 0.125
_LEAST_INFORMATION = 0.001
_PROHIBITIVE = 1e6  # a penalty


@dataclass(frozen=True, eq=False)
class Fit:
    descent: Descent
    penalty: float  # on the mean loss
    rows: float  # the most that have answered one step
    information: float  # of a usual row, on the intercept
    signal: float  # the score's chi-squared, over the rows
    is_relaxed: bool = False
    """Whether the lasso has chosen its columns. Those then have no penalty, and the rest stay at zero."""

    @property
    def penalties(self) -> Floats:
        if self.is_relaxed:
            return np.where(self.descent.at != 0, 0.0, _PROHIBITIVE)
        return np.full(len(self.descent.at), self.penalty)

    def proposal(self) -> tuple[Floats, float]:
        """The next point to try, and the stride of the step to it."""
        point, curvature = self.descent.proposal(self.penalties)
        usual_change = math.sqrt(max(curvature, 0.0) * self.information)
        return point, min(max(_STRIDE * usual_change, _LEAST_STRIDE), 1.0)

    @property
    def optimism(self) -> float:
        """The slope that the score gets on its own rows through chance alone, by Stein's lemma."""
        return int(np.count_nonzero(self.descent.at)) / max(self.signal * self.rows, 1.0)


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
    change = measured("change", request.strides[m])
    if earlier is None:
        descent = Descent.probed(trial, gradient, change, diagonal)
    else:
        known = earlier.descent.gradient
        known = replace(known, variances=known.variances + diagonal * (1 / earlier.rows - 1 / rows))
        descent = replace(earlier.descent, gradient=known, diagonal=diagonal)
        descent = descent.given(trial, gradient, change, earlier.penalties)
        if earlier.is_relaxed:
            return replace(earlier, descent=descent, rows=rows, information=information, signal=signal)
    share = (1.0, 1 - groups.treated_share, groups.treated_share)[m]
    penalty = chosen_penalty(descent, rows, share, signal if earlier and m == TREATMENT else None)
    return Fit(descent, penalty, rows, information, signal)
