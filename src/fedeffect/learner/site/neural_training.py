"""Natural gradient steps for the neural network, each on a fresh batch of rows.

As in K-FAC (Martens and Grosse, 2015), a layer's curvature is taken as the Kronecker product of the moments A
of its inputs and G of its errors, so its step is G⁻¹ ∇ A⁻¹. A hidden layer's step is then scaled to move its
units by the learning rate.
"""

import math
from typing import NamedTuple

import numpy as np
from numpy.typing import NDArray

from fedeffect.exact import layers, linalg
from fedeffect.exact.layers import LANES, SHAPES, Singles
from fedeffect.exact.linalg import dot
from fedeffect.exact.logistic import logistic_errors
from fedeffect.exact.maths import Floats, total
from fedeffect.messages.learner.neural_network import (
    BATCH_ROWS,
    PURITY,
    SHAPE_SIZES,
    Activations,
    Architecture,
    NeuralNetwork,
)

# These are judgements, between quick learning and stability. journal/shared-network.md measures the trainer
# as a whole, and does not compare their values.
_RATE, _HEAD_RATE, _CURVE_RATE, _DECAY = 0.045, 0.015, 0.1, 0.002
"""Learning rates for the hidden layers, the heads and the activations; and the weight decay."""
_DAMPING, _HEAD_DAMPING, _ERROR_DAMPING = 0.1, 0.05, 0.5
_ARM_SHARE = 0.25  # of the heads' rate, since effects vary less than risks do
_REFRESH, _ACTIVATION_STEPS = 32, 8  # steps between updates of the curvature, and of the activations
_SETTLING, _SETTLING_RATE = 24, 0.12  # steps in which only the heads are fitted to a new site, and their rate
_WORST_ERROR = 8.0  # the limit on a continuous outcome's residual


class Batch(NamedTuple):
    inputs: Singles
    arm: Singles  # -1 or +1
    labels: Singles  # the treatment's and the outcome's
    known: NDArray[np.bool_]


class Trainer:
    """Changes the network in place. If it must `settle`, its first steps fit the heads alone to the site.

    A step is short, so it works on whole vectors through views that are made once. Each unit's error replaces
    its sum, so that a batch stays in the second-level cache. See journal/training-steps.md.
    """

    def __init__(self, network: NeuralNetwork, *, logistic: bool, settle: bool) -> None:
        self._network, self._logistic, self._settling = network, logistic, _SETTLING * settle
        layout = network.layout
        self._activity = activity = Activations(layout)
        self._changes = np.zeros(layout.size)
        self._layers = list(map(_Layer, activity.values, activity.sums, layout.parts(self._changes)))
        self._hidden = network.numbers[: sum(weights.size for weights in network.weights[:2])]
        self._back = _Backpropagation(layout, activity)
        self._moments = np.zeros((layout.signals, layout.signals))
        self._push_sizes = np.zeros(2)
        self._steps, self._dispersion = 0, 1.0

    def learn(self, batch: Batch, pace: float) -> None:
        """One step. `pace` falls from 1 to 0 over the whole of the training."""
        self._head_errors(batch, self._network.forward(batch.inputs, self._activity))
        self._back.run()
        if self._steps < 3 or not self._steps % _REFRESH:
            self._refresh()
        self._steps += 1
        settling, (first, second, heads) = self._steps <= self._settling, self._layers
        if not settling:
            self._hidden *= 1 - _RATE * pace * _DECAY
            first.step_of_length(_RATE * pace)
            second.step_of_length(_RATE * pace)
        heads.step((_SETTLING_RATE if settling else _HEAD_RATE * max(pace, 0.1)) / BATCH_ROWS)
        self._network.numbers[:] += self._changes
        if not self._steps % _ACTIVATION_STEPS:
            self._update_activations(0.0 if settling else pace)

    def _head_errors(self, batch: Batch, heads: Singles) -> None:
        """Replaces the heads by their errors: minus the loss's slopes.

        A continuous outcome counts by its precision.
        """
        predictors = heads[:2].astype(np.float64)
        outcome = predictors[1]
        outcome += batch.arm * heads[2]
        heads[:2] = logistic_errors(predictors, batch.labels, batch.known)[1]
        if not self._logistic:
            error = (batch.labels[1] - outcome).clip(-_WORST_ERROR, _WORST_ERROR) * batch.known[1]
            seen = (float(dot(error, error)) + 1) / (np.count_nonzero(batch.known[1]) + 1)
            self._dispersion += (seen - self._dispersion) * (0.1 if self._steps else 1.0)
            heads[1] = error / self._dispersion
        np.multiply(batch.arm, heads[1], out=heads[2])

    def _refresh(self) -> None:
        share, signals = max(1 / (self._steps + 1), 0.3), self._activity.signals
        self._moments += share * (layers.products(signals, signals) / BATCH_ROWS - self._moments)
        for at, (layer, errors) in enumerate(zip(self._layers, self._activity.sums, strict=True)):
            layer.spread += share * (layers.products(errors, errors) / BATCH_ROWS - layer.spread)
            reads, variances = self._network.layout.reads[at], linalg.diagonal(layer.spread)
            if at == 2:
                layer.left = np.diag([1.0, 1.0, _ARM_SHARE] / np.maximum(variances, 0.02))
            else:
                layer.left = _inverse(layer.spread, _ERROR_DAMPING * float(total(variances)) / len(variances))
            layer.right = _inverse(self._moments[reads, reads], _HEAD_DAMPING if at == 2 else _DAMPING)

    def _update_activations(self, pace: float) -> None:
        """Steps each layer's mix of |z| and tanh, towards its larger part too: pure ones learn faster."""
        pushes = self._back.pushes() * SHAPE_SIZES
        self._push_sizes += (_squares(pushes) - self._push_sizes) * np.where(self._push_sizes, 0.1, 1.0)
        mixes = self._network.mixes / SHAPE_SIZES
        mixes += _CURVE_RATE * pace * pushes / np.sqrt(self._push_sizes + 1e-12)[:, None]
        mixes *= 1 + PURITY * pace * mixes * mixes
        self._network.mixes[:] = SHAPE_SIZES * mixes / np.sqrt(_squares(mixes) + 1e-12)[:, None]


class _Backpropagation:
    """Passes the heads' errors back through the layers, and sums the gradients of each layer's mix."""

    def __init__(self, layout: Architecture, activity: Activations) -> None:
        _, second, heads, _ = layout.parts(np.arange(layout.size))
        onward = np.concatenate([second[:, 1:], heads[:, layout.writes[0]]]).T, heads[:, layout.writes[1]].T
        self._singles, self._places = activity.singles, np.concatenate(onward, axis=None)
        self._weights = np.empty(len(self._places), np.float32)
        self._latest = np.empty(SHAPES * (layout.first + layout.second) * LANES, np.float32)
        self._pushes, cut = np.zeros(len(self._latest)), [SHAPES * layout.first * LANES]
        self._by_layer = [pushes.reshape(SHAPES, -1) for pushes in np.split(self._pushes, cut)]
        weights, latest = np.split(self._weights, [onward[0].size]), np.split(self._latest, cut)
        self._layers = [
            (
                weights[at].reshape(onward[at].shape),
                activity.all_sums[-onward[at].shape[1] :],
                activity.mixes[at],
                activity.sums[at],
                latest[at].reshape(SHAPES, -1, LANES),
            )
            for at in (1, 0)
        ]

    def run(self) -> None:
        self._singles.take(self._places, out=self._weights, mode="wrap")  # the default mode makes a copy
        self._latest.fill(0)
        for layer in self._layers:
            layers.backward(*layer)
        self._pushes += self._latest

    def pushes(self) -> Floats:
        """Minus the loss's gradient in each layer's mix, (layers, SHAPES), summed since the last call."""
        sums = np.array([total(pushes) for pushes in self._by_layer])
        self._pushes.fill(0)
        return sums


class _Layer:
    """`spread` is G, `left` is G⁻¹ and `right` is A⁻¹. A step is written to `change`."""

    def __init__(self, values: Singles, errors: Singles, change: Floats) -> None:
        self._values, self._errors, self._change, self._size = values, errors, change, 0.0
        units, inputs = change.shape
        self.spread, self.left, self.right = np.zeros((units, units)), np.eye(units), np.eye(inputs)

    def step(self, rate: float) -> None:
        self._direction()
        self._change *= rate

    def step_of_length(self, length: float) -> None:
        """A step scaled so that recent ones have moved a unit by `length`, in the root mean square."""
        self._size += (self._direction() / len(self._change) - self._size) * (0.1 if self._size else 1.0)
        self._change *= length / math.sqrt(abs(self._size) + 1e-30)

    def _direction(self) -> float:
        """Writes the natural gradient to `change`, and gives its squared length in A's metric."""
        gradient = layers.products(self._errors, self._values)
        return linalg.two_sided(self.left, gradient, self.right, self._change)


def _squares(pairs: Floats) -> Floats:
    squares = pairs * pairs
    return squares[:, 0] + squares[:, 1]


def _inverse(moments: Floats, damping: float) -> Floats:
    """The damping must also outweigh the rounding of sums in single precision."""
    return linalg.inverse(moments + np.diag(damping + 1e-12 + 2e-4 * linalg.diagonal(moments)))
