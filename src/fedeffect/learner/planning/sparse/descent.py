"""A damped quasi-Newton method for the lasso, on gradients that are noisy and lack some sites.

Every quantity is a mean over patients, so that rounds with different sites can be compared. Sites send the
gradient's change over each step, from the same rows. So no pair of the BFGS model is spoilt by a change of
sites, and every round's gradient can be carried to the latest point and averaged with the others.
"""

from dataclasses import dataclass, replace
from typing import NamedTuple

import numpy as np

from fedeffect.exact import linalg
from fedeffect.exact.maths import Floats, total

_FIRST_DAMPING, _DAMPING = 10.0, 3.0
"""Codes are correlated, so a step by the curvature's plain diagonal overshoots, and the first most of all."""
_FRACTIONS = np.arange(9) / 8  # of a step, that are tried once its gradients are known
_INNER_STEPS = 60
_TINY = 1e-300
_NEAR = 0.7  # a coefficient at zero may move if its gradient is so much of the penalty


@dataclass(frozen=True, eq=False)
class Measured:
    values: Floats
    variances: Floats


@dataclass(frozen=True, eq=False)
class Descent:
    at: Floats
    gradient: Measured
    diagonal: Floats  # of the curvature
    steps: Floats  # (pairs, columns)
    changes: Floats  # of the gradient, over those

    @classmethod
    def at_zero(cls, gradient: Measured, diagonal: Floats) -> "Descent":
        none = np.zeros((0, len(diagonal)))
        return cls(np.zeros_like(diagonal), gradient, diagonal, none, none)

    def probe(self, penalty: float) -> Floats:
        """A short first step, down the gradient."""
        values = self.gradient.values
        return (values.clip(-penalty, penalty) - values) / (_FIRST_DAMPING * self.diagonal)

    @classmethod
    def probed(cls, trial: Floats, gradient: Measured, change: Measured, diagonal: Floats) -> "Descent":
        """At zero, after a first step that served only to learn the curvature."""
        at_zero = Measured(gradient.values - change.values, gradient.variances + change.variances)
        return cls.at_zero(at_zero, diagonal)._taught(trial, change)

    def given(self, trial: Floats, gradient: Measured, change: Measured, penalty: float) -> "Move":
        """After a round at `trial`. It moves only as far towards it as lowers the penalised loss."""
        carried = self.gradient.variances + change.variances
        share = (carried + _TINY) / (carried + gradient.variances + _TINY)
        at_trial = (1 - share) * (self.gradient.values + change.values) + share * gradient.values
        at_start = at_trial - change.values
        step = trial - self.at
        curvature = float(linalg.dot(step, change.values))
        points = self.at + _FRACTIONS[:, None] * step
        losses = _FRACTIONS * (linalg.dot(step, at_start) + _FRACTIONS * curvature / 2)
        costs = penalty * total(np.abs(points))
        best = int(np.argmin(losses + costs))
        fraction = float(_FRACTIONS[best])
        averaged = Measured(at_start + fraction * change.values, share * gradient.variances)
        slope = float(costs[0] - costs[-1] - linalg.dot(step, self.gradient.values))
        progress = min(max(fraction * curvature / max(slope, _TINY), 0.0), 1.0)
        descent = replace(self, at=points[best], gradient=averaged)._taught(step, change)
        return Move(descent, share, fraction, progress)

    def _taught(self, step: Floats, change: Measured) -> "Descent":
        """With the pair, unless its curvature could be noise."""
        if linalg.dot(step, change.values) <= 3 * np.sqrt(linalg.dot(step * step, change.variances)):
            return self
        steps = np.vstack([self.steps, step])
        return replace(self, steps=steps, changes=np.vstack([self.changes, change.values]))

    def proposal(self, penalty: float) -> tuple[Floats, float]:
        """The minimum of the penalised quadratic model, and that model's curvature along the step to it."""
        free = np.flatnonzero((self.at != 0) | (np.abs(self.gradient.values) > _NEAR * penalty))
        trial = np.zeros_like(self.at)
        if not len(free):
            return trial, 0.0
        scales = 1 / np.sqrt(_DAMPING * self.diagonal)
        model = _Bfgs.of(self.steps / scales, self.changes * scales)
        model = replace(model, vectors=model.vectors[:, free])
        scales = scales[free]
        start = self.at[free] / scales
        goal = _minimum(model, start, self.gradient.values[free] * scales, penalty * scales)
        trial[free] = goal * scales
        return trial, float(linalg.dot(goal - start, model.times(goal - start)))


class Move(NamedTuple):
    descent: Descent
    shares: Floats  # of the round's gradient, in the average of all
    fraction: float  # of the step that was tried
    progress: float  # of the way to the minimum, by the gradient that chose the step


@dataclass(frozen=True)
class _Bfgs:
    """A curvature, as the identity plus signed outer products."""

    vectors: Floats
    signs: Floats

    @classmethod
    def of(cls, steps: Floats, changes: Floats) -> "_Bfgs":
        model = cls(steps[:0], np.zeros(0))
        for step, change in zip(steps, changes, strict=True):
            expected = model.times(step)
            added = [each / np.sqrt(linalg.dot(step, each)) for each in (change, expected)]
            model = cls(np.vstack([model.vectors, *added]), np.append(model.signs, [1.0, -1.0]))
        return model

    def times(self, vector: Floats) -> Floats:
        if not len(self.signs):
            return vector
        return vector + total((linalg.matvec(self.vectors, vector) * self.signs)[:, None] * self.vectors, 0)

    def largest_eigenvalue(self) -> float:
        """By power iteration, and at least 1."""
        probe = 1.0 + total(self.vectors, 0) if len(self.signs) else np.ones(self.vectors.shape[1])
        length = 1.0
        for _ in range(16):
            probe = self.times(probe / length)
            length = max(float(np.sqrt(linalg.dot(probe, probe))), _TINY)
        return max(length, 1.0)


def _minimum(model: _Bfgs, start: Floats, gradient: Floats, penalties: Floats) -> Floats:
    """By accelerated proximal gradient."""
    rate = 0.85 / model.largest_eigenvalue()
    point = start
    ahead = start
    for count in range(_INNER_STEPS):
        moved = ahead - rate * (gradient + model.times(ahead - start))
        shrunk = moved - moved.clip(-rate * penalties, rate * penalties)
        ahead = shrunk + count / (count + 3) * (shrunk - point)
        point = shrunk
    return point
