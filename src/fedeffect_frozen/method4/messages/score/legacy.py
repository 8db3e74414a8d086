"""Where a Score summary of methods 1 and 2 differs: its effects are exact sums, and it has no noise.

Stored estimates are recomputed from them bit for bit, so nothing here may change.
"""

import numpy as np

from ...exact.linalg import matmul, matvec
from ...exact.maths import Floats
from ...exact.message import Message
from ...messages import layout
from ...messages.score.moments import Effect, Moments

BALANCE_ROWS = 1 << 18

# An effect's sums, in order. Pairs run (control, treated).
_TOTALS, _PRODUCTS, _FOURTH = slice(0, 3), slice(3, 9), 9
_EXPECTED, _SQUARED_WEIGHTS, _ARM_ROWS, _BIAS = slice(10, 12), slice(12, 14), slice(14, 16), slice(16, 18)


def shapes(effects: int, basis: int) -> layout.Shapes:
    return {
        "effects": ("float64", (effects, _BIAS.stop)),
        "sensitivity": ("float64", (14,)),
        "vectors": ("float64", (4, basis)),
    }


def _moments(totals: Floats, products: Floats, units: Floats) -> Moments:
    return Moments(matvec(units, totals), matmul(matmul(units, layout.square(products)), units.T))


def effect(sums: Floats, centre: float, scale: float) -> Effect:
    """An effect on the outcome's scale, where a score is centre x weight + scale x its standardised form."""
    units, square = np.array([[1.0, 0, 0], [centre, scale, 0], [centre, 0, scale]]), scale * scale
    one_event = np.maximum(sums[_SQUARED_WEIGHTS] / np.maximum(sums[_ARM_ROWS], 1.0), 1e-9)
    return Effect.of(
        int(sums[_ARM_ROWS][0] + sums[_ARM_ROWS][1]),
        _moments(sums[_TOTALS], sums[_PRODUCTS], units),
        sums[_EXPECTED] * square,
        float(sums[_FOURTH]) * square * square,
        sums[_BIAS] * scale,
        one_event * square,
    )


def sensitivity(sums: Floats, scale: float) -> Moments:
    return _moments(sums[:4], sums[4:], np.diag([1.0, scale, scale * scale, 1.0]))


def check(summary: Message, names: tuple[str, ...], *, risk: bool) -> None:
    arrays = summary.arrays
    effects, rows = arrays["effects"], int(arrays["rows"].sum())
    layout.check_range(summary, "events", 0, arrays["rows"])
    layout.require(effects[0, 0] == rows, "it lacks its patients' scores")
    layout.require((effects[0, _ARM_ROWS] == arrays["rows"]).all(), "its arms do not add up")
    for name, sums in zip(names, effects, strict=True):
        if sums.any():
            _check_effect(name, sums, arrays["rows"], risk=risk)
    if arrays["sensitivity"].any():
        _check_moments(arrays["sensitivity"][:4], arrays["sensitivity"][4:], rows)


def _check_effect(name: str, sums: Floats, arm_rows: Floats, *, risk: bool) -> None:
    arms = sums[_ARM_ROWS]
    layout.require(
        ((arms >= 1) & (arms <= arm_rows) & (arms == np.rint(arms))).all(), "an arm's size is out of range"
    )
    rows = float(arms[0] + arms[1])
    least = {"treated": arms[1], "overlap": 0.0}.get(name, rows)
    layout.require(sums[0] >= least and (sums[0] == 0 or sums[0] > 1e-9), "its weights do not add up")
    _check_moments(sums[_TOTALS], sums[_PRODUCTS], rows)
    layout.require((sums[_FOURTH : _SQUARED_WEIGHTS.stop] >= 0).all(), "a variance is negative")
    layout.require(not risk or (np.abs(sums[_TOTALS]) <= 1e6 * rows).all(), "a risk is out of range")


def _check_moments(totals: Floats, products: Floats, rows: float) -> None:
    """Checks that the sums obey the Cauchy-Schwarz inequality for at most `rows` patients."""
    bordered = np.block([[rows, totals], [totals[:, None], layout.square(products)]])
    layout.require(
        0 <= totals[0] <= rows and layout.is_gram(bordered, 1e-6 * rows), "its scores' squares are too small"
    )
