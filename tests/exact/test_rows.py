"""The kernels that choose and decode rows give the bits of their definitions."""

import numpy as np
import pytest

from fedeffect.exact import native, rows
from tests.exact.test_kernels import assert_twins

SIZES = [0, 1, 63, 64, 65, 1000, 20_001]


@pytest.mark.parametrize("share", [0.0, 0.05, 0.6, 0.97, 1.0])
@pytest.mark.parametrize("size", SIZES)
def test_decode_and_take_bits(size, share):
    random = np.random.default_rng(size)
    kept = random.random(size) < share
    chosen = np.flatnonzero(kept).astype(np.int32)
    places, tables = random.integers(0, 256, 4 * size, np.uint8), random.integers(-2047, 2048, 1536, np.int16)
    plans = np.array(
        [[0, 1, 0, 256, 1], [size, 2, 256, 1024, 1 + size], [3 * size, 1, 1280, 256, 1 + 2 * size]]
    )

    def decoded():
        out = np.zeros(3 * size + 2, np.int16)
        rows.decode(places, tables, plans, chosen, out)
        return out

    assert_twins(decoded)
    np.testing.assert_array_equal(decoded()[1 : 1 + len(chosen)], tables[places[chosen]])
    masks = random.random((3, size)) < 0.5
    assert_twins(lambda: rows.take_bits(rows.pack(masks), rows.pack(kept)))
    np.testing.assert_array_equal(
        rows.take_bits(rows.pack(masks), rows.pack(kept)), rows.pack(masks[:, kept])
    )


@pytest.mark.parametrize("size", SIZES)
def test_spread_bits(size):
    masks = np.random.default_rng(size).random((2, size + 13)) < 0.5
    words = rows.pack(masks)

    def spread():
        out = np.zeros(2 * size, np.int16)
        rows.spread_bits(words, np.array([[13, size], [64 * words.shape[1] + 5, 0]]), size, out)
        return out

    assert_twins(spread)
    np.testing.assert_array_equal(spread(), np.r_[masks[1, 5 : 5 + size], masks[0, 13:]])


@pytest.mark.parametrize("size", [*SIZES, 70_000])
def test_pair_counts(size):
    masks = np.random.default_rng(size).random((6, size)) < np.array(
        [[0.1], [0.5], [1.0], [1.0], [0.3], [0.9]]
    )
    assert_twins(lambda: rows.pair_counts(rows.pack(masks)))
    np.testing.assert_array_equal(rows.pair_counts(rows.pack(masks)), np.tril(1 * masks @ masks.T))


def test_numbering():
    values = np.r_[np.random.default_rng(0).integers(0, 3000, 9000) / 10, np.nan, np.nan]

    def numbered():
        numbering = rows.Numbering(3001)
        places = np.r_[numbering.places(values[:100]), numbering.places(values[100:])]
        np.testing.assert_array_equal(numbering.values[places], values)
        np.testing.assert_array_equal(numbering.counts, np.bincount(places))
        with pytest.raises(OverflowError):
            rows.Numbering(256).places(values)
        return places

    assert_twins(numbered)


@pytest.mark.skipif(not native.kernels, reason="needs the compiled kernels")
@pytest.mark.parametrize(
    ("plan", "row"),
    [([0, 2, 0, 256, 0], 5), ([0, 1, 1, 256, 0], 0), ([0, 1, 0, 256, 4], 0), ([0, 1, 0, 256, 0], -1)],
)
def test_a_plan_out_of_range_is_refused(plan, row):
    with pytest.raises(IndexError):
        arrays = np.zeros(10, np.uint8), np.zeros(256, np.int16), np.array([plan]), np.array([row], np.int32)
        rows.decode(*arrays, np.zeros(4, np.int16))
