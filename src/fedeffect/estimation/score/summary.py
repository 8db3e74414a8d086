"""The Score summary's layout, and what makes one well formed.

Sums are in the outcome's standardised units. A withheld part is zeros, with a 0 in `released`.
"""

import numpy as np

from fedeffect.estimation import layout
from fedeffect.estimation.cohort.selection import STEPS
from fedeffect.estimation.disclosure import MASKED
from fedeffect.estimation.nuisance import BIAS_TERMS
from fedeffect.estimation.request import ScoreRequest
from fedeffect.estimation.score import off_basis
from fedeffect.estimation.score.checks import BINS, PROXY_FIGURES, THOUSAND, balance_terms
from fedeffect.estimation.score.estimands import (
    ARM_ROWS,
    BIAS,
    EXPECTED,
    FOURTH,
    PRODUCTS,
    SQUARED_WEIGHTS,
    TOTALS,
)
from fedeffect.exact.maths import Floats
from fedeffect.exact.message import Message

OTHER_PARTS = (
    "sensitivity",
    "vectors",
    "matrices",
    "regressions",
    "proxies",
    "explained",
    "support",
    "histogram",
    "balance",
)
_LARGEST = 1e100


def parts(request: ScoreRequest) -> tuple[str, ...]:
    """What each entry of `released` stands for."""
    return (*request.effects, *OTHER_PARTS)


def shapes(request: ScoreRequest) -> layout.Shapes:
    size, grids = request.basis.size, len(off_basis.grids(request))
    return {
        **({"off_basis": ("float64", (grids, 2))} if grids else {}),
        "released": ("uint8", (len(parts(request)),)),
        "rows": ("int64", (2,)),
        "events": ("int64", (2,)),
        "attrition": ("int64", (len(STEPS),)),
        "unknown": ("int64", (2,)),
        "reached": ("int64", (2,)),
        "odd": ("uint8", (len(request.encoding.described) + 1,)),
        "effects": ("float64", (len(request.effects), BIAS.start + BIAS_TERMS)),
        "sensitivity": ("float64", (14,)),
        "vectors": ("float64", (2 + BIAS_TERMS, size)),  # psi times 1, G and each bias term
        "matrices": ("float64", (2, size * (size + 1) // 2)),  # upper triangles of A and C
        "regressions": ("float64", (2, (size + 1) * (size + 2) // 2 * request.basis.by_arm)),
        "levelled": ("uint8", (size,)),
        "proxies": ("float64", (PROXY_FIGURES * bool(request.question.proxies),)),
        "explained": ("int16", (2,)),
        "support": ("int64", (10,)),
        "histogram": ("int64", (2, BINS)),
        "balance": ("int16", (2, len(balance_terms(request.encoding)))),
    }


def check(request: ScoreRequest, summary: Message) -> None:
    """Refuses sums that no rows could have given, since those could stop an estimate from being computed."""
    arrays = summary.arrays
    layout.check_range(summary, "rows", 1, layout.MOST_ROWS)
    rows = int(arrays["rows"].sum())
    for name, low, high in [
        *((name, 0, 1) for name in ("released", "odd", "levelled")),
        *((name, 0, 2 * rows) for name in ("unknown", "reached", "histogram")),
        *(
            (name, -_LARGEST, _LARGEST)
            for name in ("effects", "sensitivity", "vectors", "matrices", "regressions")
        ),
        ("support", 0, layout.MOST_ROWS),
        ("proxies", 0, layout.MOST_ROWS),
        ("attrition", MASKED, layout.MOST_ROWS),
        ("explained", -9 * THOUSAND, THOUSAND),
    ]:
        layout.check_range(summary, name, low, high)
    if "off_basis" in arrays:
        layout.check_range(summary, "off_basis", [-2 * _LARGEST, 0.0], 2 * _LARGEST)
    layout.check_range(summary, "events", 0, arrays["rows"])
    layout.require((arrays["support"][8:] < len(arrays["odd"])).all(), "it names a column that is not there")
    released, effects = dict(zip(parts(request), arrays["released"], strict=True)), arrays["effects"]
    layout.require(released["everyone"] and effects[0, 0] == rows, "it lacks its patients' scores")
    layout.require((effects[0, ARM_ROWS] == arrays["rows"]).all(), "its arms do not add up")
    for name, sums in zip(request.effects, effects, strict=True):
        layout.require(released[name] or not sums.any(), "a withheld part is not empty")
        if sums.any():
            _check_effect(name, sums, arrays["rows"], risk=request.question.outcome_type != "continuous")
    if released["sensitivity"]:
        _check_moments(arrays["sensitivity"][:4], arrays["sensitivity"][4:], rows)
    if released["vectors"]:
        mix = arrays["vectors"][0]
        layout.require(mix[0] == rows and (np.abs(mix) <= 8 * rows).all(), "its patient mix is out of range")
    if released["regressions"]:
        _check_regressions(request, summary, rows)
    if released["matrices"]:
        gram, variance = map(layout.square, arrays["matrices"])
        layout.require(
            released["vectors"] and (gram[0] == arrays["vectors"][0]).all(), "its basis sums disagree"
        )
        layout.require((np.abs(gram) <= 64 * rows).all(), "its basis sums are out of range")
        layout.require(
            _is_gram(gram, 0.0) and _is_gram(variance, 0.0), "its basis sums are not sums of squares"
        )


def _check_regressions(request: ScoreRequest, summary: Message, rows: int) -> None:
    layout.require(request.basis.by_arm, "it releases a part that was not asked for")
    for arm in map(layout.square, summary.arrays["regressions"]):
        sound = 1 <= arm[0, 0] <= rows and (np.abs(arm[:-1, :-1]) <= 64 * rows).all()
        layout.require(sound and _is_gram(arm, 1e-6 * rows), "its arms' sums are not sums of squares")


def _check_effect(name: str, sums: Floats, arm_rows: Floats, *, risk: bool) -> None:
    arms = sums[ARM_ROWS]
    layout.require(
        ((arms >= 1) & (arms <= arm_rows) & (arms == np.rint(arms))).all(), "an arm's size is out of range"
    )
    rows = float(arms[0] + arms[1])
    least = {"treated": arms[1], "overlap": 0.0}.get(name, rows)
    layout.require(sums[0] >= least and (sums[0] == 0 or sums[0] > 1e-9), "its weights do not add up")
    _check_moments(sums[TOTALS], sums[PRODUCTS], rows)
    layout.require(sums[FOURTH] >= 0 and (sums[EXPECTED] >= 0).all(), "a variance is negative")
    layout.require((sums[SQUARED_WEIGHTS] >= 0).all(), "a variance is negative")
    layout.require(not risk or (np.abs(sums[TOTALS]) <= 1e6 * rows).all(), "a risk is out of range")


def _check_moments(totals: Floats, products: Floats, rows: float) -> None:
    """Cauchy-Schwarz, for at most `rows` patients."""
    bordered = np.block([[rows, totals], [totals[:, None], layout.square(products)]])
    layout.require(
        0 <= totals[0] <= rows and _is_gram(bordered, 1e-6 * rows), "its scores' squares are too small"
    )


def _is_gram(matrix: Floats, rounding: float) -> bool:
    """A verdict, which enters no estimate, so LAPACK may give it."""
    diagonal = np.diag(matrix) + rounding
    if (diagonal < 0).any():
        return False
    scale = np.sqrt(np.maximum(diagonal, 1e-30))
    scaled = (matrix + rounding * np.eye(len(matrix))) / scale / scale[:, None]
    return bool(np.abs(scaled).max() < 2 and np.linalg.eigvalsh(scaled)[0] > -1e-9)
