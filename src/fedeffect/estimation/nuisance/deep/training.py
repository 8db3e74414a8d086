"""Natural gradient steps for a network, each on a fresh batch of rows.

A layer's curvature is taken as the product of two small matrices, the moments A of its inputs and G of its
errors, so its step is G⁻¹ ∇ A⁻¹. A hidden layer's step is then scaled to move its units by the learning rate.
"""

import math
from dataclasses import dataclass

import numpy as np
from numpy.typing import NDArray

from fedeffect.estimation.nuisance.deep.network import BATCH_ROWS, HEADS, Activity, Layout, Network
from fedeffect.exact import layers, linalg
from fedeffect.exact.layers import LANES, SHAPES, Singles
from fedeffect.exact.linalg import dot, matmul
from fedeffect.exact.logistic import logistic_errors
from fedeffect.exact.maths import Floats, total
from fedeffect.exact.random import Stream

_RATE, _HEAD_RATE, _CURVE_RATE, _DECAY = 0.045, 0.015, 0.1, 0.002
_DAMPING, _HEAD_DAMPING, _ERROR_DAMPING = 0.1, 0.05, 0.5
_ARM_SHARE = 0.25  # of the heads' rate, since effects vary less than risks do
_REFRESH, _RECURVE = 32, 8  # steps between changes to the curvature, and to the curves
_SETTLING, _SETTLING_RATE = 24, 0.12
_FIRST_SPREAD, _FIRST_MIX = 0.4, [0.7, 0.7]
_SHAPE_SIZES, _PURITY = np.array([1.0, 1.5]), 0.03
_WORST_ERROR = 8.0


@dataclass(frozen=True)
class Batch:
    inputs: Singles
    arm: Floats  # -1 or +1
    labels: Singles  # the treatment's and the outcome's
    known: NDArray[np.bool_]


def initial(layout: Layout, numbers: int, stream: Stream) -> Network:
    """Random weights, mostly on the first so many inputs, which are numbers."""
    first, second, heads = (stream.normal(shape) for shape in layout.shapes[:3])
    first[:, numbers:-1] *= 0.3
    first /= np.sqrt(numbers + 0.1 * (layout.inputs - numbers))
    first[:, -1] = 0.4 * stream.normal(layout.first)
    heads[:] = heads[0] * 0.5 / np.sqrt(layout.second)
    heads[:, : layout.writes[1].start] = heads[-1] = 0
    weights = [_FIRST_SPREAD * first, _FIRST_SPREAD * second / np.sqrt(layout.first), heads]
    return Network(layout, weights, np.array([_FIRST_MIX] * 2) * _SHAPE_SIZES)


class Trainer:
    """Changes the network in place. If it must `settle`, its first steps fit the heads alone to the site."""

    def __init__(self, network: Network, *, logistic: bool, settle: bool) -> None:
        self._network, self._logistic, self._settling = network, logistic, _SETTLING * settle
        layout = network.layout
        self._activity, self._layers = Activity(layout), [_Layer(*shape) for shape in layout.shapes[:3]]
        self._errors = layers.block(layout.first + layout.second + HEADS, BATCH_ROWS)
        self._own_errors = np.split(self._errors, [layout.first, layout.first + layout.second])
        self._moments = np.zeros((layout.signals, layout.signals))
        self._pushes = [np.zeros((SHAPES, units, LANES)) for units in (layout.first, layout.second)]
        self._push_sizes = np.zeros(2)
        self._steps, self._dispersion = 0, 1.0

    def learn(self, batch: Batch, pace: float) -> None:
        """One step. `pace` falls from 1 to 0 over the whole of the training."""
        network, signals = self._network, self._activity.signals
        self._judge(batch, network.forward(batch.inputs, self._activity))
        self._pass_back()
        if self._steps < 3 or not self._steps % _REFRESH:
            self._refresh()
        self._steps += 1
        settling = self._steps <= self._settling
        for at in (2,) if settling else (0, 1, 2):
            gradient = layers.products(self._own_errors[at], signals[network.layout.reads[at]])
            layer, weights = self._layers[at], network.weights[at]
            if at == 2:
                rate = _SETTLING_RATE if settling else _HEAD_RATE * max(pace, 0.1)
                weights += layer.step(gradient) * (rate / BATCH_ROWS)
            else:
                weights *= 1 - _RATE * pace * _DECAY
                weights += layer.step_of_length(gradient, _RATE * pace)
        if not self._steps % _RECURVE:
            self._recurve(0.0 if settling else pace)

    def _judge(self, batch: Batch, heads: Singles) -> None:
        """The heads' errors: minus the loss's slopes. A continuous outcome counts by its precision."""
        predictors = heads[:2].astype(np.float64)
        predictors[1] += batch.arm * heads[2]
        residuals = logistic_errors(predictors, batch.labels, batch.known)[1]
        if not self._logistic:
            error = (batch.labels[1] - predictors[1]).clip(-_WORST_ERROR, _WORST_ERROR) * batch.known[1]
            seen = (float(dot(error, error)) + 1) / (np.count_nonzero(batch.known[1]) + 1)
            self._dispersion += (seen - self._dispersion) * (0.1 if self._steps else 1.0)
            residuals[1] = error / self._dispersion
        self._errors[-HEADS:-1], self._errors[-1] = residuals, batch.arm * residuals[1]

    def _pass_back(self) -> None:
        layout, (_, second, heads) = self._network.layout, self._network.weights
        mixes = self._network.mixes.astype(np.float32)
        onward = np.concatenate([second[:, 1:], heads[:, layout.writes[0]]]), heads[:, layout.writes[1]]
        for at in (1, 0):
            weights, errors = onward[at].T.astype(np.float32, order="C"), self._errors[-len(onward[at]) :]
            sums, passed = self._activity.sums[at], self._own_errors[at]
            self._pushes[at] += layers.backward(weights, errors, mixes[at], sums, passed)

    def _refresh(self) -> None:
        share, signals = max(1 / (self._steps + 1), 0.3), self._activity.signals
        self._moments += share * (layers.products(signals, signals) / BATCH_ROWS - self._moments)
        for at, (layer, errors) in enumerate(zip(self._layers, self._own_errors, strict=True)):
            layer.spread += share * (layers.products(errors, errors) / BATCH_ROWS - layer.spread)
            reads, variances = self._network.layout.reads[at], linalg.diagonal(layer.spread)
            if at == 2:
                layer.left = np.diag([1.0, 1.0, _ARM_SHARE] / np.maximum(variances, 0.02))
            else:
                layer.left = _inverse(layer.spread, _ERROR_DAMPING * float(total(variances)) / len(variances))
            layer.right = _inverse(self._moments[reads, reads], _HEAD_DAMPING if at == 2 else _DAMPING)

    def _recurve(self, pace: float) -> None:
        """Each mix takes a step of a set length, and leans to its larger part: pure curves learn faster."""
        pushes = np.array([total(sums.reshape(SHAPES, -1)) for sums in self._pushes]) * _SHAPE_SIZES
        self._pushes = [np.zeros_like(sums) for sums in self._pushes]
        self._push_sizes += (dot(pushes, pushes) - self._push_sizes) * np.where(self._push_sizes, 0.1, 1.0)
        mixes = self._network.mixes / _SHAPE_SIZES
        mixes += _CURVE_RATE * pace * pushes / np.sqrt(self._push_sizes + 1e-12)[:, None]
        mixes *= 1 + _PURITY * pace * mixes * mixes
        self._network.mixes[:] = _SHAPE_SIZES * mixes / np.sqrt(dot(mixes, mixes) + 1e-12)[:, None]


class _Layer:
    """`spread` is G, `left` is G⁻¹ and `right` is A⁻¹."""

    def __init__(self, units: int, inputs: int) -> None:
        self.spread, self.left, self.right = np.zeros((units, units)), np.eye(units), np.eye(inputs)
        self._size = 0.0

    def step(self, gradient: Floats) -> Floats:
        return matmul(matmul(self.left, gradient), self.right)

    def step_of_length(self, gradient: Floats, length: float) -> Floats:
        """Scaled so that of late such steps have moved a unit by `length`, in the root mean square."""
        pushed = matmul(self.left, gradient)
        step = matmul(pushed, self.right)
        size = float(dot(step.ravel(), pushed.ravel())) / len(step)
        self._size += (size - self._size) * (0.1 if self._size else 1.0)
        return step * (length / math.sqrt(abs(self._size) + 1e-30))


def _inverse(moments: Floats, damping: float) -> Floats:
    """The damping must also outweigh the rounding of sums in single precision."""
    return linalg.inverse(moments + np.diag(damping + 1e-12 + 2e-4 * linalg.diagonal(moments)))
