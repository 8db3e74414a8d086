"""The Score summary's layout, and how a coordinator checks and reads one.

Sums are in the outcome's standardised units. A withheld part is zeros, with a 0 in `released`.
"""

import math
from dataclasses import replace
from functools import lru_cache

import numpy as np

from fedeffect.estimation import layout
from fedeffect.estimation.cohort.selection import STEPS
from fedeffect.estimation.disclosure import MASKED
from fedeffect.estimation.nuisance import BIAS_TERMS
from fedeffect.estimation.request import CURVE_POINTS, ScoreRequest
from fedeffect.estimation.score.checks import BINS, PROXY_FIGURES, THOUSAND, WITHHELD, balance_terms
from fedeffect.estimation.score.estimands import (
    ARM_ROWS,
    BIAS,
    EXPECTED,
    FOURTH,
    PRODUCTS,
    SQUARED_WEIGHTS,
    TOTALS,
)
from fedeffect.estimation.score.moments import Effect, Moments
from fedeffect.estimation.score.view import BasisSums, Checks, SiteSums, Support
from fedeffect.exact.linalg import matmul, matvec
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
    size = request.basis.size
    return {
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


_upper = lru_cache(np.triu_indices)


def _square(triangle: Floats) -> Floats:
    size = math.isqrt(2 * len(triangle))
    rows, columns = _upper(size)
    square = np.empty((size, size))
    square[rows, columns] = square[columns, rows] = triangle
    return square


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
        gram, variance = map(_square, arrays["matrices"])
        layout.require(
            released["vectors"] and (gram[0] == arrays["vectors"][0]).all(), "its basis sums disagree"
        )
        layout.require((np.abs(gram) <= 64 * rows).all(), "its basis sums are out of range")
        layout.require(
            _is_gram(gram, 0.0) and _is_gram(variance, 0.0), "its basis sums are not sums of squares"
        )


def _check_regressions(request: ScoreRequest, summary: Message, rows: int) -> None:
    layout.require(request.basis.by_arm, "it releases a part that was not asked for")
    for arm in map(_square, summary.arrays["regressions"]):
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
    bordered = np.block([[rows, totals], [totals[:, None], _square(products)]])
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


def _moments(totals: Floats, products: Floats, units: Floats) -> Moments:
    return Moments(matvec(units, totals), matmul(matmul(units, _square(products)), units.T))


def _effect(sums: Floats, centre: float, scale: float) -> Effect:
    """On the outcome's own scale, where a score is centre x weight + scale x its standardised form."""
    units, square = np.array([[1.0, 0, 0], [centre, scale, 0], [centre, 0, scale]]), scale * scale
    one_event = np.maximum(sums[SQUARED_WEIGHTS] / np.maximum(sums[ARM_ROWS], 1.0), 1e-9)
    return Effect(
        int(sums[ARM_ROWS][0] + sums[ARM_ROWS][1]),
        _moments(sums[TOTALS], sums[PRODUCTS], units),
        sums[EXPECTED] * square,
        float(sums[FOURTH]) * square * square,
        sums[BIAS] * scale,
        one_event * square,
    )


def read_summary(request: ScoreRequest, summary: Message) -> SiteSums:
    arrays, question, outcome = summary.arrays, request.question, request.encoding.outcome
    released = dict(zip(parts(request), arrays["released"].tolist(), strict=True))
    effects: dict[str, Effect | None] = {}
    for name, sums in zip(request.effects, arrays["effects"], strict=True):
        units = (0.0, 1.0) if name.startswith("control") else (outcome.centre, outcome.scale)
        if name in ("restricted mean", "time lost") and question.follow_up:
            units = (0.0, question.follow_up.horizon - (question.follow_up.landmark or 0.0))
        effects[name] = _effect(sums, *units) if released[name] else None
    everyone, (control, treated) = effects["everyone"], arrays["rows"].tolist()
    assert everyone is not None
    curve = tuple(filter(None, (effects.get(f"curve {index}") for index in range(CURVE_POINTS))))
    sensitivity_units = np.diag([1.0, outcome.scale, outcome.scale * outcome.scale, 1.0])
    sums = SiteSums(
        rows=control + treated,
        arm_rows=(control, treated),
        events=None if question.outcome_type == "continuous" else tuple(arrays["events"].tolist()),
        everyone=everyone,
        subgroups={
            name: effects[f"subgroup {index}"] for index, name in enumerate(sorted(question.subgroups))
        },
        treated=effects["treated"],
        overlap=effects["overlap"],
        sensitivity=None,
        controls={name: effects[f"control {index}"] for index, name in enumerate(question.negative_controls)},
        restricted_mean=effects.get("restricted mean"),
        time_lost=effects.get("time lost"),
        curve=curve if len(curve) == CURVE_POINTS else None,
        basis=_basis(summary, outcome.scale, released) if released["vectors"] else None,
        checks=_checks(request, summary, released),
    )
    if not released["sensitivity"]:
        return sums
    return replace(
        sums, sensitivity=_moments(arrays["sensitivity"][:4], arrays["sensitivity"][4:], sensitivity_units)
    )


def _basis(summary: Message, scale: float, released: dict[str, bool]) -> BasisSums:
    vectors, (gram, variance) = summary.arrays["vectors"], summary.arrays["matrices"]
    matrices, units, arms = released["matrices"], np.r_[np.ones(vectors.shape[1]), scale], None
    if released["regressions"]:
        arms = np.array([_square(arm) for arm in summary.arrays["regressions"]]) * units * units[:, None]
    return BasisSums(
        arms=arms,
        mix=vectors[0],
        scores=vectors[1] * scale,
        bias=vectors[2:] * scale,
        gram=_square(gram) if matrices else None,
        variance=_square(variance) * (scale * scale) if matrices else None,
        levelled=tuple(np.flatnonzero(summary.arrays["levelled"]).tolist()),
    )


def lost_rows(summary: Message) -> tuple[int | None, ...]:
    """At each attrition step, from a Profile or a Score summary."""
    return tuple(None if count == MASKED else count for count in summary.arrays["attrition"].tolist())


def _checks(request: ScoreRequest, summary: Message, released: dict[str, bool]) -> Checks:
    arrays, question = summary.arrays, request.question
    names = [*question.described, question.outcome]
    n = arrays["support"].tolist()
    causes = tuple(names[index] if rows else None for rows, index in zip(n[6:8], n[8:], strict=True))
    support = Support(n[0], n[1], n[2], n[3], (n[4], n[5]), (n[6], n[7]), causes)
    balance = np.where(arrays["balance"] == WITHHELD, np.nan, arrays["balance"] / THOUSAND)
    return Checks(
        lost=lost_rows(summary),
        unknown=tuple(arrays["unknown"].tolist()),
        reached=tuple(arrays["reached"].tolist()),
        odd_columns=tuple(names[index] for index in np.flatnonzero(arrays["odd"])),
        explained=tuple((arrays["explained"] / THOUSAND).tolist()) if released["explained"] else None,
        support=support if released["support"] else None,
        histogram=arrays["histogram"] if released["histogram"] else None,
        proxies=arrays["proxies"] if released["proxies"] and question.proxies else None,
        balance=balance if released["balance"] else None,
    )
