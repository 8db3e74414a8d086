"""Recalibrates the tails of a logistic model on the site's rows.

Real chances level off short of 0 and 1, where a linear predictor keeps going. The few rows that it overshoots
hardly matter to the likelihood, but they get huge weights in the score, and both models overshoot together.
So beyond a few knots, placed by how many events lie past them, the predictor's slope is refitted. It may only
flatten, and the prior flattens it a little. At the very end, where the rows are too few to confirm so small a
chance, it is constant.

journal/nuisance-fit.md measures the gain, and journal/no-overlap.md explains _EVENTS_AT_FLOOR and _MOST_LOSS.
The other constants are judgements, between stable weights and fit in the tails.
"""

from collections.abc import Sequence
from dataclasses import dataclass

import numpy as np

from fedeffect.exact import linalg
from fedeffect.exact.grids import CELLS, tally
from fedeffect.exact.layers import Singles
from fedeffect.exact.maths import Floats, exp, expit, log, total
from fedeffect.exact.rows import Shorts
from fedeffect.learner.site.likelihood import Likelihood

CHANCE_STEPS = 128  # to a logit, in a table of chances

_STEPS, _END = 32, 16  # bins to a logit, and logits either side
_GRID = np.arange(-_END * _STEPS, _END * _STEPS + 1) / _STEPS
_CHANCES = expit(_GRID)
_EVENTS_BEYOND = (2000, 250, 30, 4)  # expected past each knot
_LEAST_EVENTS = 700  # with fewer, a bend would be mostly its prior, and the score's cap on weights is tight
_MOST_BEYOND = 0.25  # a knot is dropped if more than this share of the rarer label lies past it
_PRIOR_MEAN, _PRIOR_VARIANCE = 0.2, 0.09  # of the loss of slope at each knot
_EVENTS_AT_FLOOR = 2.0  # in a smooth tail, that is where about one event is expected further out
_MOST_LOSS = 4.0  # of log likelihood, which the prior may cost; more means that the knots missed a cluster
_LABEL_UNIT = 2**16


@dataclass(frozen=True)
class Bend:
    """A correction to a linear predictor, as a function of that predictor."""

    shift: Floats  # at each point of the grid

    def __call__(self, predictor: Floats) -> Floats:
        held = predictor.clip(-_END, _END)
        return held + self.shift[_bins(held)]

    def chances(self) -> Floats:
        """At every 1 / CHANCE_STEPS of a logit, with 0 in the middle."""
        return expit(self(np.arange(-_END * CHANCE_STEPS, _END * CHANCE_STEPS + 1) / CHANCE_STEPS))


STRAIGHT = Bend(np.zeros(len(_GRID)))


def fit_bends(likelihood: Likelihood, predictors: Sequence[Singles]) -> list[Bend | None]:
    """From the predictors in each of the sample's chunks. None for a model that is not logistic."""
    logistic = np.flatnonzero(likelihood.logistic)
    cells = np.zeros((len(likelihood.models), CELLS, 2))
    for chunk, predictor in zip(likelihood.sample.chunks(), predictors, strict=True):
        for m in logistic:
            places = np.stack([_bins(predictor[m].clip(-_END, _END)), chunk.known[m]])
            labels = np.rint(chunk.labels[m] * _LABEL_UNIT).astype(np.float64)
            tally(places, np.array([[1, len(_GRID)]], np.int16), labels, cells[m : m + 1])
    rows, events = np.moveaxis(
        cells[:, len(_GRID) : 2 * len(_GRID)], -1, 0
    ).copy()  # where the label is known
    bends: list[Bend | None] = [None] * len(rows)
    for m in logistic:
        ones = events[m] / _LABEL_UNIT
        bends[m] = Bend(_lift(rows[m], ones) - _lift(rows[m, ::-1], (rows[m] - ones)[::-1])[::-1])
    return bends


def _bins(predictor: Floats | Singles) -> Shorts:
    return (np.rint(predictor * _STEPS) + _END * _STEPS).astype(np.int16)


def _lift(rows: Floats, events: Floats) -> Floats:
    """How far to raise the lower tail at each point of the grid, from the rows and events in each bin."""
    expected = np.add.accumulate(rows * _CHANCES)
    rarer = min(expected[-1], float(total(rows)) - expected[-1])
    if rarer < _LEAST_EVENTS:
        return np.zeros(len(_GRID))
    lifted = _GRID + _flattening(rows, events, expected, rarer)
    if _loss(rows, events, lifted) > _loss(rows, events, _GRID) + _MOST_LOSS:
        lifted = _GRID
    return np.maximum(lifted, _floor(rows, lifted)) - _GRID


def _flattening(rows: Floats, events: Floats, expected: Floats, rarer: float) -> Floats:
    """Fits the loss of slope past each knot by Newton's method, and gives the shift that follows."""
    knots = _GRID[
        np.searchsorted(expected, [count for count in _EVENTS_BEYOND if count < _MOST_BEYOND * rarer])
    ]
    hinges = np.maximum(knots[:, None] - _GRID, 0)
    beyond = np.flatnonzero(rows * hinges[0])
    rows, events, basis, losses = rows[beyond], events[beyond], hinges[:, beyond], np.zeros(len(knots))
    for _ in range(5):
        risk = expit(_GRID[beyond] + linalg.matvec(basis.T, losses))
        score = linalg.matvec(basis, events - rows * risk) + (_PRIOR_MEAN - losses) / _PRIOR_VARIANCE
        curvature = (
            total(basis[:, None] * basis * (rows * risk * (1 - risk))) + np.eye(len(knots)) / _PRIOR_VARIANCE
        )
        losses = losses + linalg.solve(curvature, score).clip(-0.3, 0.3)
    return linalg.matvec(hinges.T, np.diff(np.add.accumulate(losses).clip(0, 1), prepend=0))


def _floor(rows: Floats, predictor: Floats) -> float:
    """The predictor's floor: the level at which the rows beneath it would expect _EVENTS_AT_FLOOR events."""
    beneath = np.add.accumulate(rows) * expit(predictor)
    return float(predictor[max(int(np.count_nonzero(beneath <= _EVENTS_AT_FLOOR)) - 1, 0)])


def _loss(rows: Floats, events: Floats, predictor: Floats) -> float:
    held = rows > 0
    return float(total(rows[held] * log(1 + exp(predictor[held])) - events[held] * predictor[held]))
