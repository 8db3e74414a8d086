"""Puts a site's sums into its summary, part by part, as far as its size allows.

What is released depends on counts of patients alone, never on their outcomes.
"""

from collections.abc import Iterator

import numpy as np

from fedeffect.estimation import layout
from fedeffect.estimation.cohort.encoded import EncodedCohort
from fedeffect.estimation.cohort.selection import Census
from fedeffect.estimation.disclosure import coarse, fits, rounded
from fedeffect.estimation.nuisance import BIAS_TERMS
from fedeffect.estimation.protocol import Draft, Limits, Part
from fedeffect.estimation.request import ScoreRequest
from fedeffect.estimation.score import checks, off_basis, summary
from fedeffect.estimation.score.basis import UNIT
from fedeffect.estimation.score.estimands import EXPECTED, FOURTH, ROOT_GAIN, SHAPE_ROWS, SQUARED_WEIGHTS
from fedeffect.estimation.score.fixed import ONE
from fedeffect.estimation.score.survey import Survey
from fedeffect.exact.maths import Floats
from fedeffect.exact.message import Message
from fedeffect.study.grammar import parse_condition
from fedeffect.study.roles import uses

_AFTER_VECTORS = {"matrices", "regressions", "off_basis"}
_MEANS, _SPREADS = 3 + BIAS_TERMS, 11
"""An effect is a vector of totals, and a matrix of their products and expected products."""


def _offers(request: ScoreRequest, survey: Survey, census: Census) -> Iterator[tuple[list[str], list[Part]]]:
    """Groups of parts that go together or not at all, most important first."""
    question, size, rows = request.question, request.basis.size, sum(census.rows)
    values = rows * len({column for _, column in uses(question)})

    def effects(label: str, names: list[str]) -> tuple[list[str], list[Part]]:
        means, spreads = len(names) * _MEANS, len(names) * _SPREADS
        return names, [Part(f"{label}: totals", means, rows), Part(f"{label}: products", spreads, values)]

    yield effects("everyone", ["everyone"])
    if request.times:
        yield effects("restricted mean", ["restricted mean"])
        yield effects("time lost", ["time lost"])
    for index in np.flatnonzero(survey.subgroups):
        yield effects(f"subgroup {index}", [f"subgroup {index}"])
    yield ["vectors"], [Part(f"basis vector {index}", size, rows) for index in range(2 + BIAS_TERMS)]
    sources = {
        *question.modifiers,
        *(c for text in question.subgroups.values() for c in parse_condition(text).columns()),
    }
    yield (
        ["matrices"],
        [Part(name, size * (size + 1) // 2, rows * max(len(sources), 1)) for name in ("A", "C")],
    )
    if grids := off_basis.grids(request):
        yield ["off_basis"], [Part("off the basis", 2 * len(grids), rows)]
    if request.basis.by_arm and survey.arms_cross_safely:
        entries = (size + 1) * (size + 2) // 2
        yield (
            ["regressions"],
            [
                Part(f"arm {arm}'s regression", entries, n * (len(sources) + 1))
                for arm, n in enumerate(census.rows)
            ],
        )
    if question.proxies:  # the other three would assume that there is no hidden confounder
        yield ["proxies"], [Part("proxies", checks.PROXY_FIGURES, rows)]
    else:
        yield effects("treated", ["treated"])
        yield effects("overlap", ["overlap"])
        yield (
            ["sensitivity"],
            [Part("sensitivity: totals", 4, rows), Part("sensitivity: products", 10, values)],
        )
    yield ["support", "explained"], [Part("support", 10, rows), Part("explained", 2, rows)]
    yield effects("negative controls", [f"control {index}" for index in np.flatnonzero(survey.controls)])
    yield effects("curve", [name for name in request.effects if name.startswith("curve")])
    terms = len(checks.balance_terms(request.encoding))
    yield ["balance"], [Part(f"balance {when} weighting", terms, rows) for when in ("before", "after")]
    yield ["histogram"], [Part("propensity histogram", 2 * checks.BINS, rows)]


def _choose(
    request: ScoreRequest, survey: Survey, census: Census, limits: Limits
) -> tuple[set[str], list[Part]]:
    """The first group is always offered: if even that is too much for the policy, the gate declines."""
    released: set[str] = set()
    declared: list[Part] = []
    for names, parts in _offers(request, survey, census):
        if not released or (
            fits(parts, limits) and (_AFTER_VECTORS.isdisjoint(names) or "vectors" in released)
        ):
            released.update(names)
            declared += parts
    return released, declared


def draft(
    request: ScoreRequest, cohort: EncodedCohort, survey: Survey, sums: dict[str, Floats], limits: Limits
) -> Draft:
    census, arrays = cohort.census, layout.zeros(summary.shapes(request))
    released, declared = _choose(request, survey, census, limits)
    arrays["released"][:] = [name in released for name in summary.parts(request)]
    arrays["rows"][:], arrays["attrition"][:] = census.rows, census.attrition(limits)
    arrays["unknown"][:] = census.unknown_by_arm(limits)
    arrays["reached"][:] = rounded(census.reached, limits) * bool(request.times)
    arrays["odd"][list(cohort.odd_columns)] = 1
    noise, surprise, explained = np.ones(2), 1.0, checks.explained(sums, census)
    if request.question.outcome_type == "continuous":
        noise = checks.residual_variances(sums, census)
        surprise = min(max(1 - explained[1] / checks.THOUSAND, 0.01), 1.0)  # the square of one event's size
    else:
        arrays["events"][:] = sums["events"]
    for name, effect in zip(request.effects, arrays["effects"], strict=True):
        if name in released:
            effect[:] = sums[name] / ONE
            effect[FOURTH] = min(coarse(effect[FOURTH], 3), 1e100)
            if not name.startswith("control"):
                effect[EXPECTED] *= noise
                effect[SQUARED_WEIGHTS] *= surprise
    gain = max(cohort.rows / SHAPE_ROWS, 1.0) / (ROOT_GAIN * ROOT_GAIN)
    variance = sums["variance"] * (gain * (noise[0] + noise[1]) / 2)
    others = {
        "sensitivity": np.clip(sums["sensitivity"] / ONE, -1e100, 1e100),
        "vectors": np.vstack([sums["gram"][0] / (UNIT * UNIT), sums["vectors"] / (UNIT * ONE)]),
        "matrices": layout.triangle(np.array([sums["gram"], variance])) / (UNIT * UNIT),
        "proxies": sums.get("proxies"),
        "off_basis": sums.get("off_basis"),
        "explained": explained,
        "support": checks.support(sums, limits),
        "histogram": rounded(sums["histogram"], limits),
        "balance": checks.balance(sums, checks.balance_terms(request.encoding), limits),
    }
    if request.basis.by_arm:
        others["regressions"] = layout.triangle(sums["regressions"]) / (UNIT * ONE)
    for name in released.intersection(others):
        arrays[name][:] = others[name]
    arrays["levelled"][list(survey.levelled)] = "vectors" in released
    return Draft(Message({}, arrays), census.cells(limits) | survey.cells, tuple(declared))
