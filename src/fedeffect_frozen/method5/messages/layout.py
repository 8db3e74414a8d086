"""The fixed shape of a summary, which its request alone decides."""

from collections.abc import Mapping

import numpy as np
from numpy.typing import ArrayLike

from ..exact.message import Message
from ..messages.protocol import BadSummary

MASKED = -1
"""Stands for a count that is neither zero nor large enough to release."""

Shapes = Mapping[str, tuple[str, tuple[int, ...]]]
"""Each array's dtype and shape."""

MOST_ROWS = 2**40


def check_shapes(shapes: Shapes, summary: Message) -> None:
    require(not summary.meta, "it has fields that the round does not ask for")
    require(set(summary.arrays) == set(shapes), "its arrays are not those that the round asks for")
    for name, (dtype, shape) in shapes.items():
        array = summary.arrays[name]
        require(array.dtype == dtype and array.shape == tuple(shape), f"{name!r} has the wrong shape or type")
        require(array.dtype.kind != "f" or np.isfinite(array).all(), f"{name!r} is not finite")


def check_range(summary: Message, name: str, low: ArrayLike, high: ArrayLike) -> None:
    array = summary.arrays[name]
    require(((array >= low) & (array <= high)).all(), f"{name!r} is out of range")


def require(holds: object, fault: str) -> None:
    if not holds:
        raise BadSummary(f"The summary is refused: {fault}.")
