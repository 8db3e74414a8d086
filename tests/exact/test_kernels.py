"""Every compiled path against the NumPy definition, to the bit."""

from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import replace

import numpy as np
import pytest
from hypothesis import assume, given, settings
from hypothesis import strategies as st

from fedeffect.exact import feature_map, linalg, lines, maths, native, row_sums
from fedeffect.exact import features as exact
from fedeffect.exact import whole as products
from fedeffect.exact.cells import CELLS, cell_sums
from fedeffect.exact.feature_map import BinaryGate, FeatureMap, atom
from fedeffect.exact.features import BINS, NUMBER, Shape
from fedeffect.exact.logistic import logistic_errors
from fedeffect.exact.random import drawn_below
from fedeffect.exact.regression import one_pass
from fedeffect.exact.rows import look_up
from fedeffect.exact.table_products import TableProducts

pytestmark = pytest.mark.skipif(native.path == "numpy", reason="the kernels are not in use")

thorough = settings(max_examples=100, deadline=None)
generators = st.integers(0, 2**32).map(np.random.default_rng)


def sizes(*edges):
    """Small sizes, and those on either side of the kernels' tiles."""
    return st.integers(0, 20) | st.builds(int.__add__, st.sampled_from(edges), st.integers(-3, 3))


ROWS, FEATURES, MODELS = (
    sizes(32, 64, 128, 700, 2048, 4096, 8300),
    sizes(32, 64, 130, 256, 520),
    st.integers(0, 7),
)


@contextmanager
def on_path(name):
    before = native.path
    try:
        yield native.use(name)
    finally:
        native.use(before)


def assert_twins(compute):
    with on_path("numpy"):
        expected = compute()
    for name in native.PATHS[:-1]:
        with on_path(name) as runs:
            if runs:
                found = compute()
                assert (found.dtype, found.shape) == (expected.dtype, expected.shape), name
                assert found.tobytes() == expected.tobytes(), name


def whole(rng, shape, dtype, low=None, high=None):
    """Uniform numbers, or the worst cases for overflow: all at one limit, or each at either."""
    low, high = (np.iinfo(dtype).min, np.iinfo(dtype).max) if low is None else (low, high)
    pool = [np.arange(low, high + 1), np.arange(low, high + 1), [low], [high], [low, high]][rng.integers(5)]
    return rng.choice(np.array(pool, dtype), shape)


def sparse(rng, values):
    """The kernels skip zeros."""
    return values * (rng.random(values.shape) < rng.choice([0.02, 0.3, 1, 1]))


def block_of(rng, features, rows):
    return whole(rng, (features, rows), np.int8, -127, 127)


def codes_of(rng, covariates, rows):
    codes = whole(rng, (covariates, rows), np.int16, -2047, 2047)
    codes[::2] %= 3
    codes[rng.random(codes.shape) < 0.1] = -32768
    return codes


def map_of(rng, covariates, features):
    """Atoms as studies make them, or any numbers at all."""
    columns, directions, atoms = rng.integers(1, 12), rng.integers(0, 6), rng.integers(0, 2 * features + 2)
    weights = whole(rng, (directions, 2 * rng.integers(0, columns // 2 + 1)), np.int16, -1024, 1024)
    table = whole(rng, (atoms, 6), np.int16)
    table[:, 0] = rng.integers(0, max(BinaryGate) + 1, atoms)
    for row in table[: atoms * rng.integers(2)]:
        width = int(rng.choice([1, 2, 3, 256, 512, 700, 2048, 32767]) * rng.choice([-1, 1]))
        row[:] = atom(
            row[0] % len(Shape), int(rng.choice([0, 1, 256, -300, -32768])), width, rng.random() < 0.5
        )
    factors = (rng.integers(0, atoms + 1, (features, 5)) * (rng.random((features, 5)) < 0.6) - 1).astype(
        np.int32
    )
    late = np.append(table[:, 0] >= BinaryGate.ABOVE, 2)[factors]
    return FeatureMap(
        covariate=rng.integers(0, covariates, columns, np.int32),
        level=rng.choice(np.array([NUMBER, NUMBER, NUMBER, 0, 1, -32768], np.int32), columns),
        weights=weights * (rng.random(weights.shape) < 0.6),
        atoms=table,
        source=rng.integers(0, columns + directions, atoms, np.int32),
        factors=np.take_along_axis(factors, late.argsort(1), 1),
        gain=rng.choice(np.array([127, 127, 254, -508, 1, 32767], np.int16), features),
    )


@thorough
@given(generators, FEATURES, sizes(32, 64, 256, 700, 4096, 4400), MODELS)
def test_features(rng, features, rows, models):
    fmap, codes = map_of(rng, 5, features), codes_of(rng, 5, rows + 3)[:, 1:-2]
    coefficients, residuals = (sparse(rng, whole(rng, (models, n), np.int16)) for n in (features, rows))
    assert_twins(lambda: feature_map.features(fmap, codes))
    assert_twins(lambda: feature_map.accumulate_codes(fmap, codes, residuals))
    units, logistic, shares = (
        rng.choice([1e-9, 1e-6, 0.1], models),
        rng.random(models) < 0.5,
        rng.choice([1, 0.3], models),
    )
    labels, known = (
        rng.choice([0, 1, 0.3], (models, rows)).astype(np.float32),
        rng.random((models, rows)) < 0.8,
    )
    assert_twins(lambda: feature_map.predict_codes(fmap, codes, coefficients, units))
    given = fmap, codes, coefficients, units, logistic, shares, labels, known
    assert_twins(lambda: np.concatenate([part.ravel().view(np.int64) for part in one_pass(*given)]))


@thorough
@given(generators, st.integers(0, 11), sizes(64), st.floats(0, 1))
def test_take(rng, covariates, rows, share):
    codes, chosen = codes_of(rng, covariates, rows), np.flatnonzero(rng.random(rows) < share)
    assert_twins(lambda: exact.take(codes, chosen))


@thorough
@given(generators, st.integers(0, 5), sizes(64, 9000), st.floats(0, 1), st.sampled_from([np.int16, np.uint8]))
def test_take_of_any_rows_in_any_order(rng, covariates, rows, share, dtype):
    codes, chosen = whole(rng, (covariates, rows), dtype), np.flatnonzero(rng.random(rows) < share)
    jostled = (chosen + rng.integers(-3, 4, len(chosen))).clip(0, rows - 1)
    for order in (chosen, jostled, rng.permutation(chosen), np.repeat(chosen, 3)):
        assert_twins(lambda order=order: exact.take(codes, order))


@thorough
@given(generators, sizes(64, 700), st.integers(0, 16))
def test_looking_up(rng, rows, bits):
    table, codes = whole(rng, 1 << bits, np.int16), whole(rng, rows, np.int16)
    assert_twins(lambda: look_up(table, codes))


@thorough
@given(generators, st.integers(0, 11), st.integers(0, 7), sizes(256, 700, 4096))
def test_products_of_whole_numbers(rng, lefts, rights, rows):
    left = whole(rng, (lefts, rows), np.int16, -2048, 2048)
    right = rng.integers(-(2**28), 2**28, (rights, rows)).astype(float)
    assert_twins(lambda: products.multiply(left, right))
    assert_twins(lambda: products.gram(left))


@thorough
@given(generators, MODELS, sizes(64, 700))
def test_logistic_errors(rng, models, rows):
    predictor = np.where(
        rng.random((models, rows)) < 0.5, reals(rng, models, rows), rng.integers(-9000, 9000) / 512
    )
    labels, known = (
        rng.choice([0, 1, 0.3], (models, rows)).astype(np.float32),
        rng.random((models, rows)) < 0.8,
    )
    assert_twins(lambda: logistic_errors(predictor, labels, known))


def test_the_logarithm_at_its_ends_and_where_its_fraction_doubles():
    edges = np.array([1e-300, 0.5, np.sqrt(0.5), 1.0, np.sqrt(2), 2.0, 1e308])
    x = np.r_[edges, np.nextafter(edges, 0), np.nextafter(edges, np.inf), 0.0, -0.0, -1.0, 5e-324, -np.inf]
    assert_twins(lambda: maths.log(np.r_[x, np.exp(np.random.default_rng(0).normal(0, 100, 1000))]))
    assert np.isnan(maths.log([np.nan])).all()


def test_the_exponential_at_its_ends():
    x = np.array([0.0, -0.0, 1e-320, 0.3465735902799726, 699.9, 700, 701, 1e300, np.inf])
    assert_twins(lambda: maths.exp(np.r_[x, -x]))
    assert np.isnan(maths.exp([np.nan])).all()


def test_a_table_or_a_value_out_of_range_is_refused():
    shorts = np.ones(3, np.int16)
    for call in (
        lambda: look_up(shorts, shorts),
        lambda: look_up(shorts[:0], shorts),
        lambda: products.gram(4096 * shorts[None]),
        lambda: products.gram(-4096 * shorts[None]),
    ):
        with pytest.raises(IndexError):
            call()


@thorough
@given(generators, FEATURES, ROWS, MODELS)
def test_products_with_shorts(rng, features, rows, models):
    block = block_of(rng, features, rows)
    coefficients, residuals = whole(rng, (models, features), np.int16), whole(rng, (models, rows), np.int16)
    weights, dither = whole(rng, rows, np.int16, -256, 256), whole(rng, rows, np.int16, 0, 255)
    units, places = rng.random(models), rng.permutation(features)[: rng.integers(features + 1)]
    assert_twins(lambda: exact.predict(block, coefficients, units))
    coefficients = sparse(rng, coefficients)
    assert_twins(lambda: exact.predict(block, coefficients, units))
    assert_twins(lambda: exact.predict(block[:, 1:], coefficients[:, : len(places)], units, places))
    assert_twins(lambda: exact.accumulate(block[:, 1:], residuals[:, 1:], places))
    roots = whole(rng, (min(models, 2), rows), np.int16, 0, 256)
    assert_twins(lambda: exact.weighed_grams(block[:, 1:], roots[:, 1:], dither[1:], places[:70]))
    assert_twins(lambda: exact.accumulate(block, residuals))
    assert_twins(lambda: exact.weigh(block, weights, dither))


@pytest.mark.parametrize(
    ("features", "shares"), [(sizes(64, 130), [1]), (sizes(130, 400), [0, 0.01, 0.01, 0.1, 0.2, 0.33, 1])]
)
@thorough
@given(st.data(), generators, sizes(32, 64, 700, 2048, 4096))
def test_curvature(features, shares, data, rng, rows):
    """A feature has one of the `shares` of rows that are not zero. Many sparse ones take another route."""
    lefts, rights = data.draw(features), data.draw(st.none() | features)
    left = block_of(rng, lefts, rows) * (rng.random((lefts, rows)) < rng.choice(shares, (lefts, 1)))
    right = left if rights is None else block_of(rng, rights, rows)
    before = rng.integers(-(2**50), 2**50, (len(left), len(right)))

    def added():
        exact.curvature(left, right, total := before.copy())
        return total

    assert_twins(added)


@thorough
@given(generators, st.integers(0, 5), sizes(64, 700), st.integers(0, 4))
def test_histogram(rng, features, rows, models):
    codes, covariate = codes_of(rng, 4, rows), rng.integers(0, 4, features, np.int32)
    arrays = block_of(rng, features, rows), *(whole(rng, (models, rows), np.int16) for _ in range(2))

    def added():
        exact.histogram(codes, covariate, *arrays, total := np.ones((features, BINS, 2, models), np.int64))
        return total

    assert_twins(added)


@thorough
@given(generators, sizes(8, 64, 150), sizes(32, 300, 4096, 4200), st.integers(0, 3), st.integers(0, 3))
def test_cell_sums(rng, features, rows, models, tables):
    block, weights = block_of(rng, features, rows), whole(rng, (models, rows), np.int16, -256, 256)
    block, dither = np.maximum(block, -127), whole(rng, rows, np.int16, 0, 255)
    steps, strides = sparse(rng, block_of(rng, 7, rows)), sparse(rng, whole(rng, (tables, 7), np.uint8))

    def added():
        total = np.ones((tables, CELLS, models, features), np.int32)
        cell_sums(block, weights, dither, steps, strides, total)
        return total

    assert_twins(added)


STACKS = st.sampled_from([((), ()), ((), ()), ((2,), (2,)), ((), (3,)), ((2, 1), (1, 2)), ((0,), ())])
SIDES = sizes(32, 48, 96, 200)


def reals(rng, *shape):
    """Of many magnitudes, with zeros of both signs, in any layout."""
    values = rng.normal(size=shape) * 2.0 ** rng.integers(-8, 8, shape) * (rng.random(shape) < 0.9)
    return [values, np.asfortranarray(values), values[..., ::-1, ::-1]][rng.integers(3)]


@thorough
@given(generators, STACKS, SIDES, SIDES, SIDES)
def test_matmul(rng, stacks, m, k, n):
    a, b = reals(rng, *stacks[0], m, k), reals(rng, *stacks[1], k, n)
    assert_twins(lambda: linalg.matmul(a, b))


@thorough
@given(generators, STACKS, SIDES, sizes(32, 70))
def test_factors_and_solves(rng, stacks, n, m):
    root, b = reals(rng, *stacks[0], n, n), reals(rng, *stacks[1], n, m)
    a = np.tril(root @ linalg.transpose(root) + np.eye(n)) + np.triu(root, 1)
    assert_twins(lambda: linalg.cholesky(a))
    lower = linalg.cholesky(a) + np.triu(root, 1)
    assert_twins(lambda: linalg.solve_lower(lower, b))
    assert_twins(lambda: linalg.solve_upper(linalg.transpose(lower), b))


@thorough
@given(generators, st.integers(1, 70), st.sampled_from([0.0, -1.0, np.nan]))
def test_the_same_pivot_is_refused(rng, n, pivot):
    a = np.tile(np.eye(n), (3, 1, 1))
    for layer, at in zip(a[1:], rng.integers(0, n, 2), strict=True):
        layer[at, at] = pivot

    def refusal():
        with pytest.raises(linalg.NotPositiveDefinite) as caught:
            linalg.cholesky(a)
        return np.array(str(caught.value))

    assert_twins(refusal)


@thorough
@given(generators, st.integers(0, 3), sizes(64, 1000), st.integers(0, 9))
def test_sums(rng, outer, count, inner):
    x, vector = reals(rng, outer, count, inner), reals(rng, 1, count)[0]
    for axis in (0, 1, -1):
        assert_twins(lambda axis=axis: maths.total(x, axis))
    assert_twins(lambda: maths.total(vector))
    assert_twins(lambda: linalg.matvec(maths.total(x, 0).T, vector))


@thorough
@given(generators, sizes(64, 128), st.sampled_from([maths.exp, maths.log, maths.sin]))
def test_series(rng, count, function):
    x = reals(rng, 2, count)
    assert_twins(lambda: function(x))
    assert_twins(lambda: function(0.3))


@thorough
@given(generators, st.integers(2, 40) | st.just(300), sizes(64, 128))
def test_codes(rng, count, rows):
    knots = np.cumsum(rng.choice([0.1, 1, 2, 1000], count))
    heights = np.sort(rng.integers(-5000, 5000, count)) / 2
    special = [np.nan, np.inf, -np.inf, 1e308, -1e308, -0.0]
    x = rng.choice(np.r_[special, knots, knots + 0.5, rng.uniform(-10, knots[-1] + 10, count)], rows)
    assert_twins(lambda: lines.encode(x, knots, heights))


@thorough
@given(
    generators,
    st.sampled_from(["covariate", "source", "factors"]),
    st.sampled_from([-2, -(2**31), 2**31 - 1, None]),
)
def test_an_index_beyond_its_array_is_refused(rng, name, wrong):
    fmap, codes = map_of(rng, 5, 9), codes_of(rng, 5, 40)
    sources = len(fmap.level) + len(fmap.weights)
    limit = {"covariate": 5, "source": sources, "factors": len(fmap.source)}
    indices = getattr(fmap, name).reshape(-1)
    assume(len(indices))
    indices[rng.integers(len(indices))] = limit[name] if wrong is None else wrong
    with pytest.raises(IndexError):
        feature_map.features(fmap, codes)
    with pytest.raises(IndexError):
        feature_map.predict_codes(fmap, codes, np.ones((1, 9), np.int16), np.ones(1))


@pytest.mark.parametrize(("code", "covariate"), [(2048, 0), (-2049, 0), (0, 1), (0, -1)])
def test_a_code_beyond_the_histogram_is_refused(code, covariate):
    ones, total = np.ones((1, 3), np.int16), np.zeros((1, BINS, 2, 1), np.int64)
    with pytest.raises(IndexError):
        exact.histogram(code * ones, np.array([covariate], np.int32), ones.astype(np.int8), ones, ones, total)


@pytest.mark.parametrize("row", [-1, 3])
def test_a_row_beyond_the_codes_is_refused(row):
    with pytest.raises(IndexError):
        exact.take(np.ones((5, 3), np.int16), np.array([0, row]))
    with pytest.raises(IndexError):
        exact.accumulate(np.ones((3, 5), np.int8), np.ones((1, 5), np.int16), np.array([0, row]))


def test_arrays_of_the_wrong_kind_are_refused():
    block, total = np.ones((4, 8), np.int8), np.zeros((4, 4), np.int64)
    frozen, crooked = np.broadcast_to(total, (4, 4)), np.zeros(129, np.int8)[1:].view(np.int64).reshape(4, 4)
    wrong = [(other, total) for other in (block[:, :7], block[:3], block[0], block.astype(np.uint8))]
    totals = total.T, total.astype(np.int32), total.astype(float), total.astype(">i8"), frozen, crooked
    for right, sums in wrong + [(block, other) for other in totals]:
        with pytest.raises(ValueError, match="wrong type, shape or layout"):
            exact.curvature(block, right, sums)
    fmap = map_of(np.random.default_rng(0), 5, 9)
    with pytest.raises(ValueError, match="wrong type, shape or layout"):
        feature_map.features(replace(fmap, gain=fmap.gain[:8]), np.ones((5, 3), np.int16))
    assert not total.any()


def test_threads_do_not_disturb_one_another():
    rng = np.random.default_rng(0)
    fmap, blocks = map_of(rng, 5, 300), [codes_of(rng, 5, 2000) for _ in range(16)]

    def work(codes):
        block, total = feature_map.features(fmap, codes), np.zeros((300, 300), np.int64)
        exact.curvature(block, block, total)
        return total.tobytes()

    with ThreadPoolExecutor(4) as pool:
        assert list(pool.map(work, blocks)) == list(map(work, blocks))


@pytest.mark.parametrize("bar", [0, 2**62, 2**63 + 2**62, 2**64 - 1])
def test_draws_below_a_bar(bar):
    places = np.random.default_rng(0).integers(0, 2**40, 2002)[::2]
    assert drawn_below(places, 2**64 - 5, bar).mean() == pytest.approx(bar / 2**64, abs=0.05)
    assert_twins(lambda: drawn_below(places, 2**64 - 5, bar))


def test_a_gram_matrix_holds_its_largest_values():
    assert_twins(lambda: products.gram(np.full((5, 9000), -products.GRAM_LIMIT, np.int16)))


@thorough
@given(generators, sizes(64, 256, 700, 2048, 4400), st.sampled_from([1, 0.7, 0.002]), st.integers(1, 300))
def test_row_sums(rng, rows, share_first, size):
    first = (rng.random(rows) < share_first) | (np.arange(rows) == 0)
    masks = rng.random((3, 2, rows)) < 0.4
    treated = masks[0, 0]
    values = rng.normal(0, 5, (6, rows))
    assert_twins(lambda: row_sums.masked_sums(masks, values[0]))
    steps = row_sums.steps_within(rng.lognormal(8, 2, 6))
    assert_twins(lambda: row_sums.moments(first, treated, values[0], values[1:3], tuple(values[3:]), steps))

    bins = rng.integers(size, size=rows)
    held = rng.random(rows), rng.exponential(9, (2, size)), rng.integers(-9999, 9999, (3, size))
    assert_twins(lambda: row_sums.binned_sums(bins.astype(np.int16), treated, values[:2], *held))

    factors = rng.exponential(1, (4, size)), bins, rng.exponential(2, rows)
    timed = treated, values[0], values[1], factors, np.cumsum(rng.exponential(1, 5)), rng.random(4), steps[:2]
    assert_twins(lambda: row_sums.exposures(*timed)[0])
    assert_twins(lambda: row_sums.exposures(*timed)[1])


@thorough
@given(generators, sizes(64, 700), st.integers(1, 200), st.sampled_from([500, 4094, 32000]))
def test_table_products(rng, rows, features, longest):
    tables = [rng.normal(size=rng.integers(1, [90, 9])).astype(np.float32) for _ in range(4)]
    factors = rng.integers(sum(table.shape[1] for table in tables), size=(features, 3))
    made = TableProducts(tables, factors, rng.uniform(0, 300, features))
    bins = np.array([rng.integers(len(table), size=rows) for table in tables], np.int16)
    assert_twins(lambda: made.at(bins, longest)[0])
    assert_twins(lambda: made.at(bins, longest)[1])
