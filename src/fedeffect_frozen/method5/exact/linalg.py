"""Linear algebra in one fixed order of operations, on single matrices or stacks of them.

Every inner product runs from its first term to its last, and rounds each product before adding it.
BLAS and LAPACK choose their order by CPU and thread count, so they cannot be used. Stored estimates
depend on every bit here. The NumPy code is the definition, and the compiled kernels are its twins.
"""

import numpy as np
from numpy.typing import ArrayLike

from ..exact.maths import Floats, floats, log, total
from ..support import checkpoints

_PANEL = 32
_MOST_SWEEPS = 30


class NotPositiveDefinite(ArithmeticError):
    """A Cholesky pivot was not positive."""


def transpose(a: Floats) -> Floats:
    return np.swapaxes(a, -1, -2)


def diagonal(a: Floats) -> Floats:
    return np.diagonal(a, axis1=-2, axis2=-1)


def matmul(a: ArrayLike, b: ArrayLike) -> Floats:
    """(..., m, k) times (..., k, n)."""
    left, right = floats(a), floats(b)
    if left.shape[-1] != right.shape[-2]:
        raise ValueError(f"cannot multiply shapes {left.shape} and {right.shape}")
    alike = left.shape[:-2] == right.shape[:-2]  # asking NumPy takes longer than a small product
    stack = left.shape[:-2] if alike else np.broadcast_shapes(left.shape[:-2], right.shape[:-2])
    product = np.zeros((*stack, left.shape[-2], right.shape[-1]))
    for k in range(left.shape[-1]):
        product += left[..., :, k, None] * right[..., k, None, :]
    return product


def matvec(a: ArrayLike, v: ArrayLike) -> Floats:
    """(..., m, k) times (..., k)."""
    matrix, vector = floats(a), floats(v)
    return total(matrix * vector[..., None, :])


def dot(u: ArrayLike, v: ArrayLike) -> Floats:
    return total(floats(u) * floats(v))


def cholesky(a: ArrayLike) -> Floats:
    """The lower-triangular L with L L' = a. Only the lower triangle of `a` counts."""
    square = floats(a)
    size, stack = square.shape[-1], square.shape[:-2]
    checkpoints.claim(square.nbytes)
    upper = transpose(square).copy()
    for start in range(0, size, _PANEL):  # a panel of rows stays in cache while earlier rows update it
        stop = min(start + _PANEL, size)
        panel = upper[..., start:stop, start:].copy()
        for k in range(start):
            panel -= upper[..., k, start:stop, None] * upper[..., k, None, start:]
        for k in range(stop - start):
            pivot = panel[..., k, k, None]
            if not (pivot > 0).all():
                raise NotPositiveDefinite(f"pivot {start + k} of {size} is not positive")
            panel[..., k, k:] /= np.sqrt(pivot)
            panel[..., k + 1 :, k:] -= panel[..., k, k + 1 : stop - start, None] * panel[..., k, None, k:]
        upper[..., start:stop, start:] = panel
    return transpose(np.triu(upper))


def solve_lower(lower: ArrayLike, b: ArrayLike) -> Floats:
    """X with L X = B, for L (..., n, n) lower triangular and B (..., n, m)."""
    factor, right = floats(lower), floats(b)
    stack = np.broadcast_shapes(factor.shape[:-2], right.shape[:-2])
    x = np.broadcast_to(right, (*stack, *right.shape[-2:])).copy()
    for k in range(factor.shape[-1]):
        x[..., k, :] /= factor[..., k, k, None]
        x[..., k + 1 :, :] -= factor[..., k + 1 :, k, None] * x[..., k, None, :]
    return x


def solve_upper(upper: ArrayLike, b: ArrayLike) -> Floats:
    """X with U X = B, for U (..., n, n) upper triangular and B (..., n, m)."""
    return solve_lower(floats(upper)[..., ::-1, ::-1], floats(b)[..., ::-1, :])[..., ::-1, :]


def solve_factored(lower: Floats, b: ArrayLike) -> Floats:
    """X with L L' X = B. A one-dimensional B is one right-hand side."""
    if np.ndim(b) == 1:
        return solve_factored(lower, floats(b)[:, None])[..., 0]
    return solve_upper(transpose(lower), solve_lower(lower, b))


def solve(a: ArrayLike, b: ArrayLike) -> Floats:
    """X with A X = B, for A symmetric and positive definite."""
    return solve_factored(cholesky(a), b)


def inverse(a: ArrayLike) -> Floats:
    """The exactly symmetric inverse of a positive definite matrix."""
    half = solve_lower(cholesky(a), np.eye(np.shape(a)[-1]))
    return matmul(transpose(half), half)


def log_determinant(lower: Floats) -> Floats:
    """log det(L L'), from the Cholesky factor."""
    return 2 * total(log(diagonal(lower)))


def eigh(a: ArrayLike) -> tuple[Floats, Floats]:
    """Ascending eigenvalues and the eigenvectors (as columns) of symmetric matrices, by Jacobi rotations.

    Each matrix's result is the same whatever else is in the stack.
    """
    shape = np.shape(a)
    size = shape[-1]
    work = floats(a).reshape(-1, size, size).copy()
    rows = np.broadcast_to(np.eye(size), work.shape).copy()
    negligible = 1e-15 * np.abs(work).max(axis=(1, 2), initial=0.0)[:, None]
    for _ in range(_MOST_SWEEPS):
        off_diagonal = np.abs(np.triu(work, 1)).max(axis=(1, 2), initial=0.0)
        live = np.flatnonzero(off_diagonal > negligible[:, 0])
        if len(live) == 0:
            break
        work[live], rows[live] = _sweep(work[live], rows[live], negligible[live])
    order = np.argsort(diagonal(work), axis=-1, kind="stable")
    values = np.take_along_axis(diagonal(work), order, -1)
    vectors = transpose(np.take_along_axis(rows, order[:, :, None], 1))
    return values.reshape(shape[:-1]), vectors.reshape(shape)


def _sweep(work: Floats, rows: Floats, negligible: Floats) -> tuple[Floats, Floats]:
    """Rotate every pair once, in round-robin order so that disjoint pairs go together."""
    size = work.shape[-1]
    index = np.arange(size)
    for shift in range(size):
        partner = (shift - index) % size
        p, q = index[index < partner], partner[index < partner]
        coupling = work[:, p, q]
        active = np.abs(coupling) > negligible
        cotangent = (work[:, q, q] - work[:, p, p]) / (2 * np.where(active, coupling, np.inf))
        tangent = active / (cotangent + np.copysign(np.sqrt(1 + cotangent * cotangent), cotangent))
        cosine = (1 / np.sqrt(1 + tangent * tangent))[:, :, None]
        sine = tangent[:, :, None] * cosine
        for target in (work, transpose(work), rows):
            first, second = target[:, p], target[:, q]
            target[:, p], target[:, q] = cosine * first - sine * second, sine * first + cosine * second
    return work, rows
