"""Functions that are traced and run as one kernel, against the same functions run by NumPy."""

import numpy as np
import pytest
from hypothesis import given
from hypothesis import strategies as st

from fedeffect.exact import native
from fedeffect.exact.fused import fused
from fedeffect.exact.maths import exp, expit, log, total
from fedeffect.exact.row_sums import masked_sums
from tests.exact.test_kernels import assert_twins, generators, sizes, thorough

pytestmark = pytest.mark.skipif(native.path == "numpy", reason="the kernels are not in use")

ROWS = sizes(64, 256, 512, 4100)
BINARY = [np.add, np.subtract, np.multiply, np.divide, np.minimum, np.maximum]
COMPARING = [np.less, np.less_equal, np.greater, np.greater_equal, np.equal, np.not_equal]
UNARY = [np.negative, np.square, np.abs, np.sqrt, np.rint, np.ceil, np.trunc, exp, log, expit]


def as_bits(*results):
    """The signs of zeros and of NaNs are left to the processor, in NumPy too."""
    plain = [np.where(each != each, np.nan, each + 0.0).ravel() for each in map(np.asarray, results)]
    return np.concatenate([*plain, [np.asarray(each).dtype.num for each in results]])


def numbers(rng, *shape):
    special = [0.0, 0.5, -1.5, 1.0, 1e-310, 1e300, np.inf, -np.inf, np.nan]
    return np.where(rng.random(shape) < 0.1, rng.choice(special, shape), rng.normal(0, 3, shape))


@thorough
@given(generators, ROWS, st.integers(0, 2**32))
def test_any_expression_has_numpys_bits(rng, rows, seed):
    @fused
    def expression(pair, single, number, *, column):
        chooser, values = np.random.default_rng(seed), [pair, single, pair[1] * number, single + column]
        for _ in range(30):
            a, b, c = (values[at] for at in chooser.integers(len(values), size=3))
            b = [b, b, b, number, column, 0.25][chooser.integers(6)]
            comparing = [
                COMPARING[at](a, each) for at, each in zip(chooser.integers(6, size=2), (b, c), strict=True)
            ]
            made = [
                BINARY[chooser.integers(6)](a, b),
                UNARY[chooser.integers(10)](a),
                np.where(comparing[0] & ~comparing[1], b, c),
                (comparing[0] | comparing[1]) * c,
                a.clip(-1.0, np.abs(b)),
            ]
            values.append(made[chooser.integers(5)] * 1.0)
        return (*values[-8:], comparing[0])

    arguments, column = (numbers(rng, 2, rows), numbers(rng, rows), rng.normal()), numbers(rng, 2, 1)
    with np.errstate(all="ignore"):
        assert_twins(lambda: as_bits(*expression(*arguments, column=column)))


@fused
def _sums(values, places, flags, *, table):
    by_line = total(values * table[places], 0)
    passed = (table[:3, None] < values[0]).sum(axis=0)
    return (
        masked_sums(np.stack([flags, ~flags]), by_line),
        np.bincount(places, by_line, 9),
        passed,
    )


@thorough
@given(generators, ROWS, st.integers(1, 7))
def test_sums_and_look_ups(rng, rows, lines):
    given = rng.normal(size=(lines, rows)), rng.integers(0, 9, rows), rng.random(rows) < 0.3
    table = rng.normal(size=9)
    assert_twins(lambda: as_bits(*_sums(*given, table=table)))


@fused
def _converted(values, dtype):
    return (values * 0.75).astype(dtype)


@pytest.mark.parametrize("given", [bool, np.uint8, np.int8, np.int16, np.int32, np.int64, np.float64])
@pytest.mark.parametrize("wanted", [bool, np.int8, np.int16, np.int32, np.int64])
def test_every_type_and_layout_is_read_and_written(given, wanted):
    values = np.random.default_rng(0).integers(-120, 120, (3, 2, 700)).astype(given) // given(1)
    values = (np.abs(values) // 2 if given is np.uint8 else values).astype(given)
    for each in (values, values[:, 1, 5:-9], values[::-1, :, ::2], np.broadcast_to(values[0, 0], (2, 700))):
        assert_twins(lambda each=each: _converted(each, wanted))


@pytest.mark.parametrize("rounding", [np.rint, np.ceil, np.trunc, lambda x: x.astype(np.int64)])
def test_rounding_to_zero_keeps_numpys_sign(rounding):
    assert_twins(lambda: fused(lambda x: rounding(x) * 1.0)(np.array([-0.25, 0.25, -0.0])))


def test_a_function_is_traced_once_for_any_rows_and_floats():
    calls = []

    @fused
    def scaled(values, factor, name):
        calls.append(name)
        return values * factor

    for rows, factor, name in [(5, 2.0, "a"), (900, 3.0, "a"), (5, 4.0, "b")]:
        assert scaled(np.ones(rows), factor, name).tolist() == [factor] * rows
    assert calls == ["a", "b"]


@pytest.mark.parametrize(
    "function",
    [
        lambda x: x if x > 0 else -x,
        lambda x: x / len(x),
        lambda x: np.array([x, x]),
        lambda x: np.add.accumulate(x),
        lambda x: x.sum(axis=-1),
        lambda x: x - (x > 0).sum(axis=-1),
        lambda x: x[x > 0],
        lambda x: x.astype(np.float32),
        lambda x: x.astype(np.int64) & 1,
        lambda x: (x > 0) + (x > 1),
        np.sin,
        np.exp,
        np.sort,
    ],
)
def test_what_cannot_be_done_a_row_at_a_time_is_refused(function):
    with pytest.raises(TypeError):
        fused(function)(np.ones(10))


def test_an_argument_is_not_changed_and_has_every_row():
    with pytest.raises(ValueError, match="read-only"):
        fused(lambda x: np.add(x, 1.0, out=x))(np.ones(10))
    with pytest.raises(ValueError, match="does not have 10 rows"):
        fused(lambda x, y: x + y)(np.ones(10), np.ones(9))


@pytest.mark.parametrize("place", [-1, 9, 2**40])
def test_a_place_beyond_its_table_is_refused(place):
    with pytest.raises(IndexError):
        _sums(np.ones((1, 4)), np.array([0, 1, place, 2]), np.ones(4, bool), table=np.ones(9))


@thorough
@given(generators)
def test_a_damaged_program_stays_within_its_arrays(rng):
    """It is either refused or run. The sanitizers' build is what sees a stray read or write."""
    calls, real = [], native.kernels.evaluate
    with pytest.MonkeyPatch.context() as patch:
        patch.setattr(native.kernels, "evaluate", lambda *given: calls.append(given))
        _sums(exp(rng.normal(size=(2, 300))), rng.integers(0, 9, 300), np.ones(300, bool), table=np.ones(9))
        fused(lambda x: log(exp(x)))(np.ones(300))
    for rows, steps, *arrays in calls:
        damaged = steps.copy()
        damaged.flat[rng.integers(steps.size)] = rng.choice([-1, 2**31 - 1, *range(30)])
        try:
            assert real(rows, damaged, *arrays) is None
        except IndexError:
            assert not np.array_equal(damaged, steps)
        with pytest.raises(IndexError):
            real(rows + 1, steps, *arrays)
