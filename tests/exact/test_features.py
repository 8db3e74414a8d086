"""The integer primitives against plain arithmetic on Python's and NumPy's wide types."""

import numpy as np
import pytest

from fedeffect.exact import features as exact
from fedeffect.exact.feature_map import FeatureMap, atom, features
from fedeffect.exact.features import BINS, NUMBER, Shape

rng = np.random.default_rng(0)


def one_atom(shape, start, width, level=NUMBER):
    return FeatureMap(
        covariate=np.array([0], np.int32),
        level=np.array([level], np.int32),
        weights=np.zeros((0, 0), np.int16),
        atoms=np.array([atom(shape, start, width, level != NUMBER)], np.int16),
        source=np.array([0], np.int32),
        factors=np.array([[0] * atoms + [-1] * (5 - atoms) for atoms in (1, 0, 3)], np.int32),
        gain=np.full(3, 127, np.int16),
    )


@pytest.mark.parametrize(
    ("shape", "function", "slack"),
    [
        (Shape.LINE, lambda t: t.clip(-1, 1), 0.51),
        (Shape.RAMP, lambda t: t.clip(0, 1), 0.51),
        (Shape.SINUSOID, lambda t: np.sin(2 * np.pi * t), 0.7),
        (Shape.SIGMOID, lambda t: (1 + np.tanh(t)) / 2, 2.1),
        (Shape.BUMP, lambda t: np.exp(-16.5 * t * t), 2.1),
    ],
)
def test_atoms_have_their_shapes_at_every_code(shape, function, slack):
    codes = np.arange(-2047, 2048, dtype=np.int16)
    single, constant, cube = features(one_atom(shape, 100, -700), codes[None])
    value = function((codes - 100) / -700)
    assert np.abs(single - 127 * value).max() < slack
    assert np.abs(cube - 127 * value**3).max() < 3 * slack
    assert (constant == 127).all()


def test_a_blank_is_zero_as_a_number_and_can_be_indicated():
    codes = np.array([[-32768, 0, 512]], np.int16)
    assert features(one_atom(Shape.LINE, 0, 512), codes)[0].tolist() == [0, 0, 127]
    assert features(one_atom(Shape.RAMP, 0, 512, level=-32768), codes)[0].tolist() == [127, 0, 0]


@pytest.mark.parametrize("extreme", [False, True])
def test_products_are_exact_even_at_the_limits_of_their_types(extreme):
    def draw(shape, dtype, low, high):
        return np.full(shape, low, dtype) if extreme else rng.integers(low, high + 1, shape).astype(dtype)

    block = draw((1500, 2500), np.int8, -127, 127)
    coefficients, residuals = (
        draw((3, 1500), np.int16, -32768, 32767),
        draw((3, 2500), np.int16, -32768, 32767),
    )
    wide = block.astype(np.int64)
    assert (
        exact.predict(block, coefficients, np.ones(len(coefficients))) == coefficients.astype(np.int64) @ wide
    ).all()
    assert (exact.accumulate(block, residuals) == residuals.astype(np.int64) @ wide.T).all()
    few, total = block[:40], np.ones((40, 40), np.int64)
    exact.curvature(few, few, total)
    exact.curvature(few, block[40:80], total)
    assert (total == 1 + wide[:40] @ (wide[:40] + wide[40:80]).T).all()


def test_weighing_rounds_without_bias_and_keeps_whole_weights():
    block, dither = np.tile(np.array([[127], [-127], [3]], np.int8), 256), np.arange(256, dtype=np.int16)
    assert exact.weigh(block, np.full(256, 5, np.int16), dither).sum(axis=1).tolist() == [635, -635, 15]
    assert (exact.weigh(block, np.full(256, -256, np.int16), dither) == -block).all()


def test_histogram_sums_each_feature_by_its_own_covariate():
    codes = np.array([[-2047, 5, 5, -32768], [0, 1, 2, 2047]], np.int16)
    block = np.array([[1, 2, 3, 4], [127, 0, 0, -127]], np.int8)
    residuals, weights = np.array([[10, 20, 30, -32768]], np.int16), np.array([[1, 2, 3, 32767]], np.int16)
    total = np.zeros((2, BINS, 2, 1), np.int64)
    exact.histogram(codes, np.array([0, 1], np.int32), block, residuals, weights, total)
    found = {(f, b - BINS // 2): total[f, b, :, 0].tolist() for f, b in np.argwhere(total.any(axis=(2, 3)))}
    assert found == {
        (0, -2047): [10, 1],
        (0, 5): [130, 35],
        (0, 0): [-131072, 16 * 32767],
        (1, 0): [1270, 127**2],
        (1, 2047): [127 * 32768, 127**2 * 32767],
    }
