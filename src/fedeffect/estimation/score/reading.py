"""Decodes a checked Score summary into the types of `view`, on the outcome's own scale."""

from dataclasses import replace

import numpy as np

from fedeffect.estimation import layout
from fedeffect.estimation.disclosure import MASKED
from fedeffect.estimation.request import CURVE_POINTS, ScoreRequest
from fedeffect.estimation.score.checks import THOUSAND, WITHHELD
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
from fedeffect.estimation.score.summary import parts
from fedeffect.estimation.score.view import BasisSums, Checks, SiteSums, Support
from fedeffect.exact.linalg import matmul, matvec
from fedeffect.exact.maths import Floats
from fedeffect.exact.message import Message


def _moments(totals: Floats, products: Floats, units: Floats) -> Moments:
    return Moments(matvec(units, totals), matmul(matmul(units, layout.square(products)), units.T))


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
        arms = layout.square(summary.arrays["regressions"]) * units * units[:, None]
    missed = summary.arrays.get("off_basis")
    return BasisSums(
        off_basis=missed * (scale * scale) if missed is not None and missed.any() else None,
        arms=arms,
        mix=vectors[0],
        scores=vectors[1] * scale,
        bias=vectors[2:] * scale,
        gram=layout.square(gram) if matrices else None,
        variance=layout.square(variance) * (scale * scale) if matrices else None,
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
