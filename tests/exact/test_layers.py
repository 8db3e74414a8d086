"""The network's layers against calculus, and each compiled path against the NumPy definition."""

import numpy as np
import pytest
from hypothesis import given, settings
from hypothesis import strategies as st

from fedeffect.exact import layers, linalg, native
from tests.exact.test_kernels import assert_twins


def singles(rng, *shape):
    return rng.normal(0, 1, shape).astype(np.float32)


def one_layer(rng, units, inputs, rows, scale=1):
    weights, values, mix = singles(rng, units, inputs) * scale, singles(rng, inputs, rows), singles(rng, 2)
    onward, errors = singles(rng, units, 3), singles(rng, 3, rows)
    sums, curved = (layers.block(units, rows) for _ in range(2))
    pushes = np.zeros((layers.SHAPES, units, layers.LANES), np.float32)
    layers.forward(weights, values, mix, sums, curved)
    layers.backward(onward, errors, mix, sums, pushes)
    return (weights, values, mix, onward @ errors), (curved, layers.products(sums, values), pushes)


def test_the_backward_pass_gives_the_slopes_of_the_forward_one():
    (weights, values, mix, pulls), (curved, gradient, pushes) = one_layer(np.random.default_rng(0), 5, 4, 640)
    z = weights.astype(float) @ values
    slopes = mix[0] * np.sign(z) + mix[1] / np.cosh(z) ** 2
    assert np.abs(curved - mix[0] * np.abs(z) - mix[1] * np.tanh(z)).max() < 0.03 * abs(mix[1])
    assert np.linalg.norm(gradient - (pulls * slopes) @ values.T) < 0.05 * np.linalg.norm(gradient)
    expected = (pulls * np.array([np.abs(z), np.tanh(z)])).sum(axis=2)
    assert np.linalg.norm(pushes.sum(axis=2) - expected) < 0.05 * np.linalg.norm(expected)


@settings(max_examples=40, deadline=None)
@given(
    st.integers(0, 2**32),
    st.integers(1, 13),
    st.integers(1, 40),
    st.integers(1, 5),
    st.sampled_from([0, 1e-40, 1, 1e6]),
)
def test_every_path_gives_the_same_bits(seed, units, inputs, blocks, scale):
    def compute():
        results = one_layer(np.random.default_rng(seed), units, inputs, blocks * layers.ROWS, scale)[1]
        return np.concatenate([result.ravel() for result in results])

    assert_twins(compute)


@pytest.mark.parametrize("units", [1, 3, 4, 7, 18])
def test_every_path_gives_the_same_bits_for_a_blocks_products_with_itself_and_for_a_step(units):
    rng = np.random.default_rng(units)
    values, middle, right = singles(rng, units, 128), rng.normal(size=(units, 37)), rng.normal(size=(37, 37))

    def compute():
        moments, step = layers.products(values, values), np.ones_like(middle)
        size = linalg.two_sided(moments, middle, right, step)
        assert step == pytest.approx(moments @ middle @ right)
        return np.concatenate([moments, step, size], axis=None)

    assert_twins(compute)


def test_every_path_scales_a_range_of_rows_alike():
    features = np.random.default_rng(0).integers(-127, 128, (3, 200), np.int8)[:, 7:140]

    def compute():
        layers.inputs(features, np.float32([[0.5], [0], [-0.3]]), scaled := np.empty((3, 133), np.float32))
        return scaled

    assert_twins(compute)


@pytest.mark.skipif(native.path == "numpy", reason="the kernels are not in use")
def test_a_ragged_block_is_refused():
    with pytest.raises(IndexError):
        one_layer(np.random.default_rng(0), 4, 4, layers.ROWS + layers.LANES)
