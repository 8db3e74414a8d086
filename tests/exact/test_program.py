"""A traced function gives what the same code gives on arrays, with the same bits on every path."""

import numpy as np
import pytest

from fedeffect.exact import native, tracing
from fedeffect.exact.program import ONE, Op, Program
from fedeffect.exact.tracing import Function, Outputs

TABLE = np.sqrt(np.arange(100.0))


def inputs(rows, seed=0):
    random = np.random.default_rng(seed)
    last = random.random(rows) < 0.4
    last[-1] = True
    pair = random.normal(size=(2, rows))
    blanks = np.where(random.random(rows) < 0.2, np.nan, pair[0])
    codes, lots = random.integers(-2047, 2048, (3, rows), np.int16), random.integers(0, 256, rows, np.uint8)
    return {"pair": pair, "blanks": blanks, "codes": codes, "lots": lots, "flag": pair[1] > 0, "last": last}


def arithmetic(given):
    pair, flag, codes = given["pair"], given["flag"], given["codes"]
    own = np.where(flag, pair[1], pair[0])
    return np.stack(
        [
            own * 3 + pair[0] / (1 + np.abs(pair[1])) - 2,
            np.clip(-own, -0.5, 1) + np.sqrt(np.square(own)),
            flag * (flag * own) * flag + 0 * own,
            ((own <= 0) & ~flag | (codes[0] >= codes[1]) | (codes[2] != 5)) * 1.0,
            np.where(np.isnan(given["blanks"]), 7.0, given["blanks"]),
            np.ceil(own * 5) + np.rint(codes[0] / 2),
            tracing.look_up(TABLE, given["lots"]) + tracing.look_up(TABLE[:3], codes[1]),
            tracing.total(np.maximum(pair, 0) * np.array([[2.0], [1.0]]), 0),
        ]
    )


def everything(given):
    values = arithmetic(given)
    curved = np.stack([tracing.exp(100 * given["pair"][0]), tracing.log(np.abs(given["pair"][1]) * 1e-9)])
    totals = tracing.runs(values[:2], given["last"])
    summed = {"values": values, "squares": totals * totals, "rows": given["flag"] * 0 + 1}
    summed |= {"flagged": flags(given) * values[0], "weighed": given["codes"] * values[1]}
    kept = {"values": values, "curved": curved}
    return Outputs(summed, kept, {"codes": given["codes"] * 3}, crossed=given["codes"])


def flags(given):
    return np.stack([given["lots"] < 20 * count for count in range(14)])


@pytest.fixture(params=[path for path in native.PATHS if path != "numpy"])
def path(request):
    before = native.path
    if not native.use(request.param):
        pytest.skip("this path cannot run here")
    yield request.param
    native.use(before)


@pytest.mark.parametrize("rows", [1, 511, 512, 5000])
def test_a_traced_function_does_what_its_code_says(rows):
    given = inputs(rows)
    found, values = Function(everything, inputs(3, 1))(given), arithmetic(given)
    assert (found.kept["values"] == values).all()
    assert (found.kept_short["codes"] == given["codes"] * 3).all()
    assert found.summed["values"].tolist() == np.rint(values * ONE).sum(1).tolist()
    assert found.summed["rows"] == rows * ONE
    assert found.summed["flagged"].tolist() == np.rint(flags(given) * values[0] * ONE).sum(1).tolist()
    assert found.summed["weighed"].tolist() == (given["codes"] @ np.rint(values[1] * ONE)).tolist()
    assert (found.crossed == given["codes"].astype(int) @ given["codes"].T).all()
    patient = np.cumsum(given["last"]) - given["last"]
    squares = [np.square(np.bincount(patient, row)).sum() for row in values[:2]]
    assert found.summed["squares"].astype(float) / ONE == pytest.approx(squares, abs=1e-4)
    curved = np.exp(100 * given["pair"][0]), np.log(np.abs(given["pair"][1]) * 1e-9)
    assert found.kept["curved"] == pytest.approx(np.array(curved), rel=2e-11, abs=0)


@pytest.mark.parametrize("rows", [1, 511, 512, 2049, 5000])
def test_every_path_gives_the_bits_of_numpy(path, rows):
    function, found = Function(everything, inputs(3)), []
    for name in (path, "numpy"):
        native.use(name)
        outputs = function(inputs(rows, rows))
        arrays = (*outputs.kept.values(), *outputs.kept_short.values(), outputs.crossed)
        found.append((str(outputs.summed), [array.tobytes() for array in arrays]))
    assert found[0] == found[1]


@pytest.mark.parametrize("size", [2.0**-27, 1.5 * 2**-26, 2.0**25 - 1, -(2.0**25), 2.0**25, -1e40])
def test_sums_are_exact_at_ties_and_beyond_64_bits(path, size):
    given = {"x": np.full(5000, size)}
    function = Function(lambda rows: Outputs(rows, {}, {}), given)
    assert function(given).summed["x"] == 5000 * round(size * ONE)


@pytest.mark.parametrize("size", [2.0**-27, 2.0**5 + 2**-26, 2.0**13 + 2**-26, 2.0**24, -(2.0**26)])
@pytest.mark.parametrize("largest", [2047, -2048, 3000])
def test_sums_with_a_factor_in_common_are_exact_at_any_size(path, size, largest):
    given = {"x": np.full(5000, size), "codes": np.tile(np.int16([[largest], [1], [-7]]), 5000)}
    function = Function(lambda rows: Outputs({"x": rows["codes"] * rows["x"]}, {}, {}, rows["codes"]), given)
    assert Op.SUM_WHOLE in function.program.steps[:, 0]
    found = function(given)
    assert found.summed["x"].tolist() == [5000 * code * round(size * ONE) for code in (largest, 1, -7)]
    assert found.crossed[0].tolist() == [5000 * code * largest for code in (largest, 1, -7)]


def test_only_the_arrays_that_are_asked_for_are_kept():
    function, given = Function(everything, inputs(3)), inputs(700)
    whole, some = function(given), function(given, only=("curved",))
    assert (list(some.kept), some.kept_short, str(some.summed)) == (["curved"], {}, str(whole.summed))
    assert (some.kept["curved"] == whole.kept["curved"]).all()


@pytest.mark.parametrize("value", [np.nan, np.inf, -np.inf])
def test_a_term_that_is_not_finite_is_refused(value):
    given = {"x": np.array([0.0, value, 1.0])}
    with pytest.raises(OverflowError):
        Function(lambda rows: Outputs(rows, {}, {}), given)(given)


@pytest.mark.parametrize(
    "step",
    [
        (len(Op), 0, -1, -1, -1, 0),
        (Op.NUMBER, 0, -1, -1, -1, 1),
        (Op.BYTE, 0, -1, -1, -1, 0),
        (Op.ADD, 1, -1, -1, -1, 0),
        (Op.ADD, 0, -3, -1, -1, 0),
        (Op.LOOK_UP, 0, -1, -2, -1, 1),
        (Op.LOOK_UP, 0, -1, -1, -1, 0),
    ],
)
def test_a_step_that_reaches_outside_its_arrays_is_refused(path, step):
    program = Program(np.array([step], np.int32), np.array([0.0, 4.0]), np.zeros(4))
    with pytest.raises(IndexError):
        program.run(np.zeros((1, 9)), np.zeros((0, 9), np.int16), np.zeros((0, 9), np.uint8))
