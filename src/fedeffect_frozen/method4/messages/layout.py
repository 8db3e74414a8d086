"""The fixed shape of a summary, which its request alone decides."""

import math
from collections.abc import Mapping
from functools import lru_cache

import numpy as np
from numpy.typing import ArrayLike

from ..exact.maths import Floats
from ..exact.message import Message
from ..messages.protocol import BadSummary

MASKED = -1
"""Stands for a count that is neither zero nor large enough to release."""

Shapes = Mapping[str, tuple[str, tuple[int, ...]]]
"""Each array's dtype and shape."""

MOST_ROWS = 2**40


_upper = lru_cache(np.triu_indices)


def square(triangles: Floats) -> Floats:
    size = math.isqrt(2 * triangles.shape[-1])
    squares, (rows, columns) = np.empty((*triangles.shape[:-1], size, size)), _upper(size)
    squares[..., rows, columns] = squares[..., columns, rows] = triangles
    return squares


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


def is_gram(matrix: Floats, rounding: float) -> bool:
    """Whether a matrix is positive semidefinite, allowing for `rounding`.

    The verdict enters no estimate, so it may use LAPACK, whose bits vary between machines.
    """
    diagonal = np.diag(matrix) + rounding
    if (diagonal < 0).any():
        return False
    scale = np.sqrt(np.maximum(diagonal, 1e-30))
    scaled = (matrix + rounding * np.eye(len(matrix))) / scale / scale[:, None]
    return bool(np.abs(scaled).max() < 2 and np.linalg.eigvalsh(scaled)[0] > -1e-9)


def require(holds: object, fault: str) -> None:
    if not holds:
        raise BadSummary(f"The summary is refused: {fault}.")
