"""A network of two hidden layers, with heads that also read the inputs and the first layer.

Each layer applies one curve to all its units, and the curve is learned. A network learns a function quickly
only if its units have the form of that function's own parts.
"""

from dataclasses import dataclass

import numpy as np

from fedeffect.caching import cached_property
from fedeffect.exact import layers
from fedeffect.exact.layers import SHAPES, Singles
from fedeffect.exact.maths import Floats
from fedeffect.exact.rows import Shorts

HEADS = 3
"""The treatment's predictor, the outcome's, and half of the outcome's difference between the arms."""

BATCH_ROWS = 15 * layers.ROWS
"""Not a power of two, or all the units' rows would compete for the same places in the cache."""

_WEIGHT_UNIT = 2048  # weights travel as 16-bit multiples of one over this


@dataclass(frozen=True)
class Layout:
    """Signals are stacked as the inputs, a constant, and then each layer's units."""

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
        """Of each layer's weights, the heads', and the curves' mixes."""
        return [
            (self.first, self.inputs + 1),
            (self.second, self.first + 1),
            (HEADS, self.signals),
            (2, SHAPES),
        ]

    @property
    def size(self) -> int:
        return sum(rows * columns for rows, columns in self.shapes)


class Activity:
    """Room for what one batch makes of each unit: its weighted sum, and its signal."""

    def __init__(self, layout: Layout) -> None:
        self.signals = layers.block(layout.signals, BATCH_ROWS)
        self.signals[layout.inputs] = 1
        self.sums = [layers.block(units, BATCH_ROWS) for units, _ in layout.shapes[:3]]
        self.curved = [*(self.signals[units] for units in layout.writes), layers.block(HEADS, BATCH_ROWS)]


@dataclass(frozen=True)
class Network:
    layout: Layout
    weights: list[Floats]  # each layer's, and then the heads'
    mixes: Floats

    @classmethod
    def unpack(cls, layout: Layout, packed: Shorts) -> "Network":
        """Any numbers make a sound network."""
        ends = np.cumsum([rows * columns for rows, columns in layout.shapes])
        parts = zip(np.split(packed / _WEIGHT_UNIT, ends[:-1]), layout.shapes, strict=True)
        *weights, mixes = (part.reshape(shape) for part, shape in parts)
        return cls(layout, weights, mixes)

    def pack(self) -> Shorts:
        numbers = np.concatenate([part.ravel() for part in (*self.weights, self.mixes)])
        return np.rint(numbers * _WEIGHT_UNIT).clip(-32767, 32767).astype(np.int16)

    def forward(self, inputs: Singles, activity: Activity) -> Singles:
        """The heads, for at most one batch of rows. They last until `activity` is used again."""
        activity.signals[: len(inputs), : inputs.shape[1]] = inputs
        mixes = self.mixes.astype(np.float32)
        for at, (weights, reads) in enumerate(zip(self.weights, self.layout.reads, strict=True)):
            values, sums, curved = activity.signals[reads], activity.sums[at], activity.curved[at]
            layers.forward(weights.astype(np.float32), values, mixes[min(at, 1)], sums, curved)
        return activity.sums[2][:, : inputs.shape[1]]

    def __call__(self, inputs: Singles) -> Singles:
        heads, activity = np.empty((HEADS, inputs.shape[1]), np.float32), Activity(self.layout)
        for at in range(0, inputs.shape[1], BATCH_ROWS):
            heads[:, at : at + BATCH_ROWS] = self.forward(inputs[:, at : at + BATCH_ROWS], activity)
        return heads
