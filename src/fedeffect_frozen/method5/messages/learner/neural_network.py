"""A small neural network that large sites train in turn, for shapes that products of atoms cannot follow.

It has two hidden layers, and its outputs, or heads, also read the inputs and the first layer. Each layer's
activation function is a learned mix of two curves, because a network learns a function quickly only if its
activations suit that function. See journal/shared-network.md.

The trials there favoured small first weights and a push towards one curve. The exact values of the constants
are judgements.
"""

from dataclasses import dataclass
from typing import TypeVar

import numpy as np
from numpy.typing import NDArray

from ...exact import layers
from ...exact.layers import SHAPES, Singles
from ...exact.maths import Floats
from ...exact.rows import Shorts
from ...support.caching import cached_property

Number = TypeVar("Number", bound=np.generic)

HEADS = 3
"""The treatment's predictor, the outcome's, and half of the outcome's difference between the arms."""

BATCH_ROWS = 15 * layers.ROWS
"""Not a power of two, or all the units' rows would compete for the same cache sets."""

_WEIGHT_UNIT = 2048  # weights travel as 16-bit multiples of one over this


@dataclass(frozen=True)
class Architecture:
    """A network's sizes. Its signals are stacked as the inputs, a constant, and then each layer's units."""

    inputs: int
    first: int
    second: int

    @property
    def signals(self) -> int:
        return self.inputs + 1 + self.first + self.second

    @cached_property
    def reads(self) -> tuple[slice, slice, slice]:
        """The signals that feed each layer, and then the heads."""
        return slice(0, self.inputs + 1), slice(self.inputs, self.writes[0].stop), slice(0, self.signals)

    @cached_property
    def writes(self) -> tuple[slice, slice]:
        middle = self.signals - self.second
        return slice(self.inputs + 1, middle), slice(middle, self.signals)

    @property
    def shapes(self) -> list[tuple[int, int]]:
        """The shapes of each layer's weights, the heads' weights, and the activation functions' mixes."""
        return [
            (self.first, self.inputs + 1),
            (self.second, self.first + 1),
            (HEADS, self.signals),
            (2, SHAPES),
        ]

    @property
    def size(self) -> int:
        return sum(rows * columns for rows, columns in self.shapes)

    def parts(self, numbers: NDArray[Number]) -> list[NDArray[Number]]:
        """A vector of all the parameters, split into views with the `shapes`."""
        ends = np.cumsum([rows * columns for rows, columns in self.shapes])
        return [
            part.reshape(shape) for part, shape in zip(np.split(numbers, ends[:-1]), self.shapes, strict=True)
        ]


class Activations:
    """Buffers for one batch: each unit's weighted sum, and its output.

    Every view is made here, once, since making one takes as long as a small matrix product.
    """

    def __init__(self, layout: Architecture) -> None:
        self.signals = layers.block(layout.signals, BATCH_ROWS)
        self.signals[layout.inputs] = 1
        self.values = [self.signals[reads] for reads in layout.reads]
        self.all_sums = layers.block(layout.first + layout.second + HEADS, BATCH_ROWS)
        self.sums = np.split(self.all_sums, [layout.first, layout.first + layout.second])
        self.singles = np.empty(layout.size, np.float32)  # the network's numbers, rounded
        *weights, self.mixes = layout.parts(self.singles)
        curved = [*(self.signals[units] for units in layout.writes), layers.block(HEADS, BATCH_ROWS)]
        self.layers = list(
            zip(weights, self.values, (*self.mixes, self.mixes[1]), self.sums, curved, strict=True)
        )


@dataclass(frozen=True)
class NeuralNetwork:
    layout: Architecture
    numbers: Floats

    @classmethod
    def unpack(cls, layout: Architecture, packed: Shorts) -> "NeuralNetwork":
        """The inverse of `pack`. It needs no check, since any 16-bit weights make a valid network."""
        return cls(layout, packed / _WEIGHT_UNIT)

    @cached_property
    def weights(self) -> list[Floats]:
        """Each layer's weights, and then the heads'."""
        return self.layout.parts(self.numbers)[:-1]

    @cached_property
    def mixes(self) -> Floats:
        return self.layout.parts(self.numbers)[-1]

    def forward(self, inputs: Singles, activity: Activations) -> Singles:
        """The heads, for at most one batch of rows.

        They are a view that the next use of `activity` spoils.
        """
        activity.signals[: len(inputs), : inputs.shape[1]] = inputs
        activity.singles[:] = self.numbers
        for layer in activity.layers:
            layers.forward(*layer)
        return activity.sums[2][:, : inputs.shape[1]]

    def __call__(self, inputs: Singles) -> Singles:
        heads, activity = np.empty((HEADS, inputs.shape[1]), np.float32), Activations(self.layout)
        for at in range(0, inputs.shape[1], BATCH_ROWS):
            heads[:, at : at + BATCH_ROWS] = self.forward(inputs[:, at : at + BATCH_ROWS], activity)
        return heads
