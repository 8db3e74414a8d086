import numpy as np
import pytest
from scipy import special, stats

from fedeffect.exact import linalg, maths
from fedeffect.exact.message import sha256
from fedeffect.exact.random import Stream

GRID = np.linspace(-30, 30, 2001)
CHANCES = np.r_[1e-200, 1e-12, np.linspace(0.001, 0.999, 200)]


@pytest.mark.parametrize(
    ("ours", "reference", "points"),
    [
        (maths.exp, np.exp, GRID * 20),
        (maths.log, np.log, np.exp(GRID * 20)),
        (maths.expit, special.expit, GRID),
        (maths.logit, special.logit, CHANCES),
        (maths.sin, np.sin, GRID),
        (maths.cos, np.cos, GRID),
        (maths.normal_cdf, stats.norm.cdf, GRID),
        (maths.normal_quantile, stats.norm.ppf, CHANCES),
    ],
)
def test_functions_agree_with_the_libraries(ours, reference, points):
    np.testing.assert_allclose(ours(points), reference(points), rtol=1e-10, atol=1e-14)
    assert ours(points[7]) == ours(points)[7]


@pytest.mark.parametrize("degrees", [1, 2, 3, 10, 33, 999])
def test_chi_square_tail(degrees):
    for x in (0, 0.5 * degrees, degrees, 1.3 * degrees + 5):
        assert maths.chi2_tail(x, degrees) == pytest.approx(stats.chi2.sf(x, degrees), rel=1e-9)


def test_student_quantile():
    degrees = np.array([3, 5, 20, 1e6])
    np.testing.assert_allclose(maths.t_quantile(0.975, degrees), stats.t.ppf(0.975, degrees), rtol=2e-3)


def positive_definite(*shape):
    root = Stream("matrix").normal((*shape, shape[-1] + 3))
    return linalg.matmul(root, linalg.transpose(root))


@pytest.mark.parametrize("shape", [(1,), (2,), (70,), (5, 9)])
def test_linear_algebra_agrees_with_lapack(shape):
    a = positive_definite(*shape)
    np.testing.assert_allclose(linalg.cholesky(a), np.linalg.cholesky(a), atol=1e-10)
    np.testing.assert_allclose(linalg.inverse(a), np.linalg.inv(a), atol=1e-9)
    np.testing.assert_allclose(linalg.solve(a, a), np.broadcast_to(np.eye(shape[-1]), a.shape), atol=1e-9)
    values, vectors = linalg.eigh(a)
    np.testing.assert_allclose(values, np.linalg.eigvalsh(a), atol=1e-9)
    np.testing.assert_allclose(a @ vectors, vectors * values[..., None, :], atol=1e-9)


def test_an_eigendecomposition_ignores_the_rest_of_its_stack():
    stack = positive_definite(4, 8)
    stack[1] = np.eye(8)
    assert np.array_equal(linalg.eigh(stack)[1][2], linalg.eigh(stack[2])[1])


def test_an_indefinite_matrix_is_refused():
    with pytest.raises(linalg.NotPositiveDefinite):
        linalg.cholesky([[1, 2], [2, 1]])


def test_the_bits_are_those_that_stored_estimates_used():
    a = positive_definite(40)
    results = [linalg.inverse(a), *linalg.eigh(a), maths.normal_quantile(CHANCES), maths.total(maths.sin(a))]
    assert sha256(b"".join(result.tobytes() for result in results))[:16] == "5788c760a3d63f20"
